package lifecycle

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"panedb/internal/localcluster"
	"panedb/test/harness"

	"github.com/stretchr/testify/require"
)

// Hosts a, b and c have the loads 1, 10 and 100 at one step. Its recorded sum stays 111 while each release deletes a host.
func TestRecordedPointsSurviveDeletionsAndBackupsAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, previousRelease)
	options := map[string]any{"partitions": 2, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: total, expr: sum(load)}]}]")}}
	cluster, end := harness.StartClusterOf(t, previous, 3, options), time.Now().Add(-12*time.Hour).Truncate(time.Minute).UnixMilli()
	deleteHost := func(nodeIndex int, host string) harness.Reply {
		form := url.Values{"match[]": {`load{instance="` + host + `"}`}}
		reply, err := harness.Send(http.MethodPost, cluster.URLs()[nodeIndex]+"/api/v1/admin/tsdb/delete_series?"+form.Encode(), "", "Authorization", "Bearer "+cluster.AdminToken)
		require.NoError(t, err)
		return reply
	}
	requireSums := func(target *localcluster.Cluster, load float64) {
		for _, nodeURL := range target.URLs() {
			require.Equal(t, []float64{111, load}, []float64{harness.Query(t, nodeURL, "sum(total)", end)["{}"], harness.Query(t, nodeURL, "sum(load)", end)["{}"]})
		}
	}
	copyCluster := func(backupExecutable, restoreExecutable string) *localcluster.Cluster {
		directory, target := t.TempDir(), harness.StartCluster(t, 1, options)
		runCommand := func(executable, name string, member *localcluster.Cluster) {
			output, err := exec.CommandContext(t.Context(), executable, name, directory, "--url", member.URLs()[0], "--token-file", harness.WriteFile(t, "token", member.AdminToken)).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		runCommand(backupExecutable, "backup", cluster)
		runCommand(restoreExecutable, "restore", target)
		return target
	}
	upgradeNode := func(index int) {
		restartWith(t, cluster.Nodes[index], harness.Executable)
		harness.WaitReady(t, cluster)
	}
	harness.Import(t, cluster.URLs()[0], fmt.Sprintf("load{instance=\"a\"} 1 %[1]d\nload{instance=\"b\"} 10 %[1]d\nload{instance=\"c\"} 100 %[1]d\n", end))
	requireSums(cluster, 111)

	upgradeNode(0)
	require.Equal(t, http.StatusNoContent, deleteHost(0, "c").Status, "the upgraded node forwards the deletion")
	requireSums(cluster, 11)
	output, err := exec.CommandContext(t.Context(), harness.Executable, "backup", t.TempDir(), "--url", cluster.URLs()[0], "--token-file", harness.WriteFile(t, "token", cluster.AdminToken)).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "run the command of their release")
	requireSums(copyCluster(previous, harness.Executable), 11)
	requireSums(copyCluster(previous, previous), 11)

	upgradeNode(1)
	upgradeNode(2)
	require.Contains(t, deleteHost(2, "b").Body, "the deletion is committed")
	requireSums(copyCluster(harness.Executable, harness.Executable), 1)
	requireSums(copyCluster(previous, previous), 11)
	requireSums(copyCluster(previous, harness.Executable), 11)
	// Only writes move the watermark. After the restarts, it first waits for the senders.
	newestTime := end
	writeSample := func() {
		newestTime = min(newestTime+30_000, end+10*3600_000)
		harness.Import(t, cluster.URLs()[0], fmt.Sprintf("other 1 %d\n", newestTime))
	}
	harness.WaitUntil(t, func() error {
		writeSample()
		header := harness.SendUntilAvailable(t, http.MethodGet, cluster.URLs()[0]+"/api/v1/query?query=1&time=1", "").Header.Get("X-Panedb-Watermark")
		if watermark, _ := strconv.ParseInt(header, 10, 64); watermark < end+1800_000 {
			return fmt.Errorf("the watermark is %q, expected at least %d", header, end+1800_000)
		}
		return nil
	})
	harness.WaitUntil(t, func() error {
		writeSample()
		if reply := deleteHost(0, "b"); reply.Status != http.StatusNoContent {
			return errors.New(reply.Body)
		}
		return nil
	})
	requireSums(cluster, 1)
}
