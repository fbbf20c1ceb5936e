package lifecycle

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

// These tests show the limits that journal/limits-of-replication.md proves.

// The two nodes with the sample are removed by force, and the survivor was down during its write.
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
	require.Empty(t, harness.Query(t, survivor.URL, "count(up)", timestamp))
}

// The two nodes that acknowledged the sample return with older disks, and the third was down.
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
		replaceDirectory(t, cluster.Nodes[index].DataDirectory(), oldCopy)
	}
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	harness.Import(t, first.URL, "other 1\n") // An empty cluster has no watermark.
	require.Empty(t, harness.Query(t, first.URL, "count(up)", timestamp))
}

// The two nodes that return lack an acknowledged sample: one was down during its write, and the other has
// an old disk. They see what they would after a power loss without that write, so they must wait for the third.
func TestMajorityWaitsForTheNodeThatMissesTheReturnFromAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 2})
	restored, lagging, missing := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	oldCopy, timestamp := t.TempDir(), time.Now().Add(-time.Minute).UnixMilli()
	for _, member := range cluster.Nodes {
		member.Kill()
	}
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(restored.DataDirectory())))
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	lagging.Kill()
	harness.Import(t, restored.URL, fmt.Sprintf("up 1 %d\n", timestamp))
	restored.Kill()
	missing.Kill()
	replaceDirectory(t, restored.DataDirectory(), oldCopy)
	require.NoError(t, restored.Start())
	require.NoError(t, lagging.Start())
	require.Never(t, func() bool {
		reply, err := harness.Send(http.MethodPost, lagging.URL+"/api/v1/import/prometheus", "other 1\n")
		return err == nil && reply.Status == http.StatusNoContent
	}, 10*time.Second, 100*time.Millisecond)

	require.NoError(t, missing.Start())
	harness.WaitReady(t, cluster)
	require.EqualValues(t, 1, harness.Query(t, lagging.URL, "count(up)", timestamp)["{}"])
}

func replaceDirectory(t *testing.T, directory, replacement string) {
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(replacement, directory))
}

func TestSingleNodeServesFromAnOldCopyOfItsDirectory(t *testing.T) {
	t.Parallel()
	single, oldCopy := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0], t.TempDir()
	timestamp := time.Now().Add(-time.Minute).UnixMilli()
	harness.Import(t, single.URL, fmt.Sprintf("up{instance=\"a\"} 1 %d\n", timestamp))
	single.Stop()
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(single.DataDirectory())))
	require.NoError(t, single.Start())
	harness.WaitReady(t, single)
	harness.Import(t, single.URL, fmt.Sprintf("up{instance=\"b\"} 1 %d\n", timestamp))
	single.Stop()
	replaceDirectory(t, single.DataDirectory(), oldCopy)
	require.NoError(t, single.Start())
	harness.WaitReady(t, single)
	require.EqualValues(t, 1, harness.Query(t, single.URL, "count(up)", timestamp)["{}"])
}
