package lifecycle

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator"
	"panedb/internal/localcluster"
	"panedb/internal/node"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// buildNextRelease returns a binary that supports one more cluster version than this one.
func buildNextRelease(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "panedb")
	flags := fmt.Sprintf("-X panedb/internal/buildinfo.Version=next -X panedb/internal/topology.maxClusterVersion=%d", topology.GetMaxClusterVersion()+1)
	output, err := exec.CommandContext(t.Context(), "go", "build", "-ldflags", flags, "-o", path, "panedb/cmd/panedb").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// previousRelease is the commit from which nodes upgrade one at a time.
const previousRelease = "f86673b"

func buildPreviousRelease(t *testing.T) string {
	directory := t.TempDir()
	archive, path := filepath.Join(directory, "source.tar"), filepath.Join(directory, "panedb")
	if output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", archive, previousRelease).CombinedOutput(); err != nil {
		t.Skipf("the repository's history lacks commit %s: %v: %s", previousRelease, err, output)
	}
	for _, arguments := range [][]string{{"tar", "-xf", archive}, {"go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/panedb"}} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return path
}

func TestRollingUpgradeFailsNoWriteAndIsReversibleUntilItsLastNode(t *testing.T) {
	t.Parallel()
	next := buildNextRelease(t)
	verifyRollingUpgrade(t, harness.StartCluster(t, 3, nil), harness.Executable, next, topology.GetMaxClusterVersion())
}

func TestRollingUpgradeFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	previous := buildPreviousRelease(t)
	verifyRollingUpgrade(t, harness.StartClusterOf(t, previous, 3, nil), previous, harness.Executable, 1)
}

// verifyRollingUpgrade takes a cluster that runs previous, at version, to next and the version after it.
func verifyRollingUpgrade(t *testing.T, cluster *localcluster.Cluster, previous, next string, version topology.ClusterVersion) {
	var serving atomic.Int64
	load := startWriteLoad(t, func() []string { return []string{cluster.Nodes[serving.Load()].URL} })
	for _, step := range []struct {
		index           int
		executable      string
		expectedVersion topology.ClusterVersion
	}{{0, next, version}, {1, next, version}, {0, previous, version}, {2, next, version}, {0, next, version + 1}} {
		member := cluster.Nodes[step.index]
		serving.Store(int64(step.index+1) % 3)
		load.waitProgress(t)
		member.Stop()
		member.Executable = step.executable
		require.NoError(t, member.Start())
		harness.WaitReady(t, member)
		var status coordinator.Status
		harness.GetData(t, member.URL, node.StatusPath, nil, &status)
		require.Equal(t, step.expectedVersion, status.ClusterVersion)
	}
	load.stopAndVerify(t, cluster.URLs())
	require.Zero(t, load.failureCount.Load())

	member := cluster.Nodes[1]
	member.Stop()
	member.Executable = previous
	require.NoError(t, member.Start())
	err := member.WaitExit()
	require.ErrorIs(t, err, localcluster.ErrNodeFailed)
	require.ErrorContains(t, err, fmt.Sprintf("the cluster has moved to version %d", version+1))
}
