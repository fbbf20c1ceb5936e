package known

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator"
	"panedb/internal/localcluster"
	"panedb/internal/node"
	"panedb/test/harness"
)

// addTwoNodes grows a single node into a cluster with three copies of every group.
func addTwoNodes(t *testing.T, first *localcluster.Node, keyPath string) *localcluster.Cluster {
	added, err := localcluster.Configure(localcluster.Config{
		Executable: harness.Executable, Directory: t.TempDir(), NodeCount: 2, BasePort: harness.ReservePorts(t),
		Options: map[string]any{"initial-peers": []string{}, "join": []string{first.PeerAddress}, "cluster-key-file": keyPath},
	})
	require.NoError(t, err)
	t.Cleanup(added.Stop)
	require.NoError(t, added.Start())
	harness.WaitUntil(t, func() error {
		var status coordinator.Status
		harness.GetData(t, first.URL, node.StatusPath, nil, &status)
		if slices.ContainsFunc(append(status.Partitions, status.Metadata), func(group coordinator.GroupStatus) bool { return group.Copies < 3 }) {
			return fmt.Errorf("a group has fewer than 3 copies: %v", status.Problems)
		}
		return nil
	})
	return added
}

// A single node without --join grows to three. It then starts with an empty disk, or with one from
// before the growth, while both other nodes are paused, and acknowledges a write as a cluster of its own.
func TestIsolatedFirstNodeServesAlone(t *testing.T) {
	t.Parallel()
	for name, hasOldDisk := range map[string]bool{"empty disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keyPath, restoredDirectory := harness.WriteFile(t, "key", "the key of the test cluster"), t.TempDir()
			first := harness.StartCluster(t, 1, map[string]any{"partitions": 4, "cluster-key-file": keyPath}).Nodes[0]
			if hasOldDisk {
				first.Stop()
				require.NoError(t, os.CopyFS(restoredDirectory, os.DirFS(first.DataDirectory())))
				require.NoError(t, first.Start())
				harness.WaitReady(t, first)
			}
			for _, added := range addTwoNodes(t, first, keyPath).Nodes {
				added.Signal(syscall.SIGSTOP)
			}
			first.Kill()
			require.NoError(t, os.RemoveAll(first.DataDirectory()))
			require.NoError(t, os.Rename(restoredDirectory, first.DataDirectory()))
			require.NoError(t, first.Start())

			isAcknowledged := false
			for deadline := time.Now().Add(time.Minute); !isAcknowledged && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				reply, err := harness.Send("POST", first.URL+"/api/v1/import/prometheus", "up 1\n")
				isAcknowledged = err == nil && reply.Status == http.StatusNoContent
			}
			expectBug(t, false, true, isAcknowledged)
		})
	}
}
