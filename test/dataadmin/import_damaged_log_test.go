package dataadmin

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// interruptedImport is an import of hourly files whose first run was killed after 10 lines of its state file.
type interruptedImport struct {
	arguments   []string
	end         int64
	sampleCount float64
}

func interruptImport(t *testing.T, nodeURL, token string) interruptedImport {
	const fileCount, hostCount = 40, 50
	stateFile := filepath.Join(t.TempDir(), "state")
	run := interruptedImport{
		arguments: []string{"import", "--state-file", stateFile}, end: harness.GetPaneEnd() - minute,
		sampleCount: float64(fileCount * hostCount * hour / topology.PaneWidth),
	}
	harness.Import(t, nodeURL, fmt.Sprintf("heartbeat{job=\"a\",instance=\"h\"} 1 %d\n", run.end))
	harness.Query(t, nodeURL, "heartbeat", run.end)
	for index := range int64(fileCount) {
		var text strings.Builder
		start := run.end - (index+2)*hour
		for host := range hostCount {
			for timestamp := start; timestamp < start+hour; timestamp += topology.PaneWidth {
				fmt.Fprintf(&text, "load{job=\"a\",instance=\"h%d\"} 1 %d\n", host, timestamp/1000)
			}
		}
		run.arguments = append(run.arguments, harness.WriteFile(t, fmt.Sprintf("hour-%d.om", index), text.String()+"# EOF\n"))
	}

	// The proxy blocks the later requests, so the import cannot finish before it is killed.
	hasProgressed := func() bool {
		content, _ := os.ReadFile(stateFile) // It is missing until a unit has finished.
		return bytes.Count(content, []byte("\n")) > 10
	}
	target, err := url.Parse(nodeURL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hasProgressed() {
			<-t.Context().Done()
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	command := harness.NewCommand(t, proxy.URL, token, run.arguments...)
	require.NoError(t, command.Start())
	require.Eventually(t, hasProgressed, harness.Timeout, 5*time.Millisecond)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	return run
}

// requireRepeatedUnits repeats the import, which must not trust its state file.
func (run interruptedImport) requireRepeatedUnits(t *testing.T, cluster *localcluster.Cluster) {
	output := harness.RequireCommand(t, cluster, run.arguments...)
	require.Equal(t, run.sampleCount, countLoadSamples(t, cluster, run.end), output)
	require.NotContains(t, output, "An earlier run")
}

// startWithDamagedLog inverts the byte at offsetPercent of the last log segment of the stopped node of
// cluster, starts the node, and returns the preview of its forced recovery.
func startWithDamagedLog(t *testing.T, cluster *localcluster.Cluster, offsetPercent int) (preview string) {
	segments, err := filepath.Glob(filepath.Join(cluster.Nodes[0].DataDirectory(), "replicas/wal/*.wal"))
	require.NoError(t, err)
	editFile(t, slices.Max(segments), func(content string) string {
		damaged := []byte(content)
		damaged[len(strings.TrimRight(content, "\x00"))*offsetPercent/100] ^= 0xFF
		return string(damaged)
	})
	require.NoError(t, cluster.Nodes[0].Start())
	readPreview := func() error {
		if preview, _ = harness.RunCommand(t, cluster, "node", "remove", "--force"); !strings.Contains(preview, "from the damage on") {
			return fmt.Errorf("the node reports no damaged log: %s", preview)
		}
		return nil
	}
	harness.WaitUntil(t, readPreview)
	time.Sleep(2 * time.Second) // The preview lists the groups as they stop waiting for their peers.
	harness.WaitUntil(t, readPreview)
	return preview
}

func TestImportRepeatsFinishedUnitsAfterTheRecoveryOfADamagedLogBesideTheCoordinator(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 6, "replicas": 1})
	coordinatorIndex := slices.Index(cluster.Nodes, harness.FindCoordinator(t, cluster))
	damagedIndex := (coordinatorIndex + 1) % 3
	coordinator, damaged := selectNodes(cluster, coordinatorIndex, coordinatorIndex+1), selectNodes(cluster, damagedIndex, damagedIndex+1)
	run := interruptImport(t, coordinator.Nodes[0].URL, cluster.AdminToken)
	time.Sleep(2 * time.Second) // The node logs further epochs, but writes no checkpoint.
	damaged.Nodes[0].Kill()     // A clean stop would leave no log.

	startWithDamagedLog(t, damaged, 50)
	harness.RequireCommand(t, damaged, "node", "remove", "--force", "--confirm")
	harness.WaitReady(t, cluster)
	run.requireRepeatedUnits(t, coordinator)
}

func TestImportRepeatsFinishedUnitsAfterTheRecoveryOfADamagedPartitionLog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 4})
	node, intactDirectory := cluster.Nodes[0], t.TempDir()
	run := interruptImport(t, node.URL, cluster.AdminToken)
	time.Sleep(20 * time.Second) // The node logs further epochs.
	node.Kill()
	require.NoError(t, os.CopyFS(intactDirectory, os.DirFS(node.DataDirectory())))

	// A frame can hold the entries of several groups, and this test needs one without the metadata group's.
	for _, offsetPercent := range []int{50, 40, 60, 30, 70} {
		if !strings.Contains(startWithDamagedLog(t, cluster, offsetPercent), "metadata group") {
			break
		}
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory()))
		require.NoError(t, os.CopyFS(node.DataDirectory(), os.DirFS(intactDirectory)))
	}
	require.NotContains(t, harness.RequireCommand(t, cluster, "node", "remove", "--force", "--confirm"), "metadata group")
	harness.WaitReady(t, cluster)
	run.requireRepeatedUnits(t, cluster)
}
