package keeping

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Node 1 is down during the first run, which finishes one block and fails at the second.
func TestImportRepeatsFinishedUnitsAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	for name, isMajorityLost := range map[string]bool{"metadata group is recovered": true, "metadata group continues": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 2})
			directory, stateFile, start := t.TempDir(), filepath.Join(t.TempDir(), "state"), new(fleet).startBeforeNow(day).start
			writeBlock(t, directory, start, start+6*hour)
			chunkPath := filepath.Join(writeBlock(t, directory, start+6*hour, start+7*hour), "chunks", "000001")
			var intactContent string
			editFile(t, chunkPath, func(content string) string {
				intactContent = content
				return content[:len(content)-1] + string([]byte{^content[len(content)-1]})
			})
			runImportAt := func(nodeURL string) ([]byte, error) {
				return exec.CommandContext(t.Context(), harness.Executable, harness.AddTenantFlag([]string{
					"import", directory, "--state-file", stateFile, "--url", nodeURL, "--token-file", harness.WriteFile(t, "token", cluster.AdminToken),
				})...).CombinedOutput()
			}
			cluster.Nodes[0].Kill()
			output, err := runImportAt(cluster.Nodes[1].URL)
			require.Error(t, err, string(output))
			require.FileExists(t, stateFile, string(output))

			survivor, removedNodes := cluster.Nodes[1], "node=1"
			if isMajorityLost {
				cluster.Nodes[1].Kill()
				cluster.Nodes[2].Kill()
				survivor, removedNodes = cluster.Nodes[0], "node=2&node=3"
				require.NoError(t, survivor.Start())
			}
			adminURL := strings.Replace(survivor.URL, "//", "//admin:"+cluster.AdminToken+"@", 1)
			reply := harness.SendUntilAvailable(t, http.MethodPost, adminURL+"/api/v1/admin/nodes/force_remove?confirm=true&"+removedNodes, "")
			require.Equal(t, http.StatusOK, reply.Status, reply.Body)
			harness.WaitReady(t, survivor)

			editFile(t, chunkPath, func(string) string { return intactContent })
			output, err = runImportAt(survivor.URL)
			require.NoError(t, err, string(output))
			require.EqualValues(t, 2*420, harness.Query(t, survivor.URL, "sum(count_over_time(load[1d]))", start+7*hour-minute)["{}"], string(output))
			require.NotContains(t, string(output), "An earlier run")
		})
	}
}
