package lifecycle

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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
	return buildWithFlags(t, fmt.Sprintf("-X panedb/internal/buildinfo.Version=next -X panedb/internal/topology.maxClusterVersion=%d", topology.GetMaxClusterVersion()+1))
}

// buildWithFlags returns this release, built with the flags of the linker and further arguments of go build.
func buildWithFlags(t *testing.T, flags string, arguments ...string) string {
	path := filepath.Join(t.TempDir(), "panedb")
	output, err := exec.CommandContext(t.Context(), "go", slices.Concat([]string{"build", "-ldflags", flags, "-o", path}, arguments, []string{"panedb/cmd/panedb"})...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// previousRelease is the commit from which nodes upgrade one at a time.
const previousRelease = "7a90b46"

// buildRelease returns the binary of commit, after edits of its source.
func buildRelease(t *testing.T, commit string, edits ...func(t *testing.T, sourceDirectory string)) string {
	directory := t.TempDir()
	archive, path := filepath.Join(directory, "source.tar"), filepath.Join(directory, "panedb")
	if output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", archive, commit).CombinedOutput(); err != nil {
		t.Skipf("the repository's history lacks commit %s: %v: %s", commit, err, output)
	}
	runCommand := func(arguments ...string) {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runCommand("tar", "-xf", archive)
	for _, edit := range edits {
		edit(t, directory)
	}
	runCommand("go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/panedb")
	return path
}

func TestRollingUpgradeFailsNoWriteAndIsReversibleUntilItsLastNode(t *testing.T) {
	t.Parallel()
	next := buildNextRelease(t)
	verifyRollingUpgrade(t, harness.StartCluster(t, 3, nil), harness.Executable, next, topology.GetMaxClusterVersion())
}

func TestRollingUpgradeFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, previousRelease)
	verifyRollingUpgrade(t, harness.StartClusterOf(t, previous, 3, nil), previous, harness.Executable, topology.ClusterVersion2)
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
		restartWith(t, member, step.executable)
		harness.WaitReady(t, member)
		require.Equal(t, step.expectedVersion, getClusterVersion(t, member))
	}
	load.stopAndVerify(t, cluster.URLs())
	require.Zero(t, load.failureCount.Load())

	member := cluster.Nodes[1]
	restartWith(t, member, previous)
	err := member.WaitExit()
	require.ErrorIs(t, err, localcluster.ErrNodeFailed)
	require.ErrorContains(t, err, fmt.Sprintf("the cluster has moved to version %d", version+1))
}

func TestClusterVersion1UpgradesOnlyWithAllNodesStopped(t *testing.T) {
	t.Parallel()
	legacy := buildRelease(t, "f86673b")
	cluster := harness.StartClusterOf(t, legacy, 3, nil)
	load := startWriteLoad(t, cluster.URLs)
	load.waitProgress(t)

	first := cluster.Nodes[0]
	restartWith(t, first, harness.Executable)
	harness.WaitUntil(t, func() error {
		if log, _ := os.ReadFile(first.LogPath()); !strings.Contains(string(log), "stop all nodes and start them with this release") {
			return errors.New("the log does not name the remedy")
		}
		return nil
	})
	reply, err := harness.Send(http.MethodPost, first.URL+"/api/v1/import/prometheus", "up 1")
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	load.waitProgress(t)
	restartWith(t, first, legacy)
	harness.WaitReady(t, cluster)

	verifyStoppedUpgrade(t, cluster, load)
}

func TestClustersOfEarlierReleasesUpgradeWithAllNodesStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("builds two releases")
	}
	t.Parallel()
	for _, commit := range []string{"da79500", "b936e8a"} {
		t.Run(commit, func(t *testing.T) {
			cluster := harness.StartClusterOf(t, buildRelease(t, commit), 3, nil)
			verifyStoppedUpgrade(t, cluster, startWriteLoad(t, cluster.URLs))
		})
	}
}

func verifyStoppedUpgrade(t *testing.T, cluster *localcluster.Cluster, load *writeLoad) {
	load.waitProgress(t)
	cluster.Stop()
	for _, member := range cluster.Nodes {
		restartWith(t, member, harness.Executable)
	}
	harness.WaitReady(t, cluster)
	require.Equal(t, topology.GetMaxClusterVersion(), getClusterVersion(t, cluster.Nodes[0]))
	load.waitProgress(t)
	load.stopAndVerify(t, cluster.URLs())
}

func restartWith(t *testing.T, member *localcluster.Node, executable string) {
	member.Stop()
	member.Executable = executable
	require.NoError(t, member.Start())
}

func getClusterVersion(t *testing.T, member *localcluster.Node) topology.ClusterVersion {
	var status coordinator.Status
	harness.GetData(t, member.URL, node.StatusPath, nil, &status)
	return status.ClusterVersion
}
