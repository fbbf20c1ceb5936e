package lifecycle

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// growToThreeNodes follows docs/cluster.md. It returns the cluster, and a copy of the first node's data directory from before the growth.
func growToThreeNodes(t *testing.T) (cluster *localcluster.Cluster, oldDirectory string) {
	single := harness.StartCluster(t, 1, map[string]any{"partitions": 4}).Nodes[0]
	harness.Import(t, single.URL, "before_growth 1")
	single.Stop()
	oldDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(single.DataDirectory())))

	cluster = configureThreeNodes(t, filepath.Dir(single.Directory))
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	return cluster, oldDirectory
}

func configureThreeNodes(t *testing.T, directory string) *localcluster.Cluster {
	cluster, err := localcluster.Configure(localcluster.Config{
		Executable: harness.Executable, Directory: directory, NodeCount: 3, BasePort: harness.ReservePorts(t), Options: map[string]any{"partitions": 4},
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

func waitForInitRemedy(t *testing.T, member *localcluster.Node) {
	harness.WaitUntil(t, func() error {
		if reply, err := harness.Send(http.MethodGet, member.URL+"/-/ready", ""); !strings.Contains(reply.Body, "panedb init") {
			return errors.Join(fmt.Errorf("/-/ready does not name `panedb init`: %q", reply.Body), err)
		}
		return nil
	})
}

func TestIsolatedFirstNodeWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	for name, hasOldDisk := range map[string]bool{"empty disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, oldDirectory := growToThreeNodes(t)
			first := cluster.Nodes[0]
			for _, added := range cluster.Nodes[1:] {
				added.Signal(syscall.SIGSTOP)
			}
			first.Kill()
			require.NoError(t, os.RemoveAll(first.DataDirectory()))
			if hasOldDisk {
				require.NoError(t, os.Rename(oldDirectory, first.DataDirectory()))
			}
			require.NoError(t, first.Start())
			waitForInitRemedy(t, first)
			require.Never(t, func() bool {
				reply, _ := harness.Send(http.MethodPost, first.URL+"/api/v1/import/prometheus", "up 1")
				return reply.Status == http.StatusNoContent
			}, 15*time.Second, 100*time.Millisecond)

			for _, added := range cluster.Nodes[1:] {
				added.Signal(syscall.SIGCONT)
			}
			harness.WaitReady(t, cluster)
			require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, first.URL, "count_over_time(before_growth[1h])", time.Now().UnixMilli()))
		})
	}
}

func TestInitFoundsAClusterWithoutASilentPeer(t *testing.T) {
	t.Parallel()
	cluster := configureThreeNodes(t, t.TempDir())
	for _, member := range cluster.Nodes[1:] {
		require.NoError(t, member.Start())
		waitForInitRemedy(t, member)
	}
	runInit := func(token string) string {
		output, _ := harness.NewCommand(t, cluster.Nodes[2].URL, token, "init").CombinedOutput()
		return string(output)
	}
	require.Contains(t, runInit("another token"), "admin token")
	require.Contains(t, runInit(cluster.AdminToken), "has stopped waiting")
	harness.WaitReady(t, cluster.Nodes[1])
	require.Contains(t, runInit(cluster.AdminToken), "does not wait to found a cluster")

	harness.Import(t, cluster.Nodes[1].URL, "up 1")
	require.NoError(t, cluster.Nodes[0].Start())
	harness.WaitReady(t, cluster)
	require.Equal(t, map[string]float64{"up": 1}, harness.Query(t, cluster.Nodes[0].URL, "up", time.Now().UnixMilli()))
}
