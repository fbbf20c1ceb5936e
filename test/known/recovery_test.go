package known

import (
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// KB5. Two nodes of three run with intact disks. Each node that restarts waits for the dead one.
func TestMajorityStopsIfOneNodeMissesTheReturnFromAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 2})
	harness.Import(t, cluster.URLs()[0], "up 1\n")
	for _, member := range cluster.Nodes {
		member.Signal(syscall.SIGSTOP)
	}
	for _, member := range cluster.Nodes {
		member.Kill()
	}
	for _, member := range cluster.Nodes[:2] {
		require.NoError(t, member.Start())
	}
	isAcknowledged := false
	for deadline := time.Now().Add(30 * time.Second); !isAcknowledged && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		reply, err := harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import/prometheus", "up 1\n")
		isAcknowledged = err == nil && reply.Status == http.StatusNoContent
	}
	expectBug(t, true, false, isAcknowledged)
}

// The rest of KB26. The node should refuse to answer.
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
	require.NoError(t, os.RemoveAll(single.DataDirectory()))
	require.NoError(t, os.Rename(oldCopy, single.DataDirectory()))
	require.NoError(t, single.Start())
	harness.WaitReady(t, single)
	expectBug(t, 2, 1, harness.Query(t, single.URL, "count(up)", timestamp)["{}"])
}
