package known

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Outside the fault model. The two nodes with the sample are removed by force, and the survivor was down during its write.
func TestForcedRemovalOfAMajorityLosesASample(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 2, "admin-token-file": harness.WriteFile(t, "token", "test-admin-token")})
	survivor, timestamp := cluster.Nodes[0], time.Now().Add(-time.Minute).UnixMilli()
	survivor.Kill()
	harness.Import(t, cluster.Nodes[1].URL, fmt.Sprintf("up 1 %d\n", timestamp))
	for _, member := range cluster.Nodes[1:] {
		member.Kill()
	}
	require.NoError(t, survivor.Start())
	adminURL := strings.Replace(survivor.URL, "//", "//admin:test-admin-token@", 1)
	reply := harness.SendUntilAvailable(t, http.MethodPost, adminURL+"/api/v1/admin/nodes/force_remove?node=2&node=3&confirm=true", "")
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	harness.WaitReady(t, survivor)
	harness.Import(t, survivor.URL, "other 1\n") // An empty cluster has no watermark.
	expectBug(t, 1, 0, harness.Query(t, survivor.URL, "count(up)", timestamp)["{}"])
}

// Outside the fault model. The two nodes that acknowledged the sample return with older disks, and the third was down.
func TestTwoOldDisksLoseASample(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 2})
	first, timestamp := cluster.Nodes[0], time.Now().Add(-time.Minute).UnixMilli()
	cluster.Stop()
	oldCopies := []string{t.TempDir(), t.TempDir()}
	for index, oldCopy := range oldCopies {
		require.NoError(t, os.CopyFS(oldCopy, os.DirFS(cluster.Nodes[index].DataDirectory())))
	}
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	cluster.Nodes[2].Kill()
	harness.Import(t, first.URL, fmt.Sprintf("up 1 %d\n", timestamp))
	for index, oldCopy := range oldCopies {
		cluster.Nodes[index].Kill()
		require.NoError(t, os.RemoveAll(cluster.Nodes[index].DataDirectory()))
		require.NoError(t, os.Rename(oldCopy, cluster.Nodes[index].DataDirectory()))
	}
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	harness.Import(t, first.URL, "other 1\n") // An empty cluster has no watermark.
	expectBug(t, 1, 0, harness.Query(t, first.URL, "count(up)", timestamp)["{}"])
}
