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

// previousRelease is the oldest commit from which nodes upgrade one at a time.
const previousRelease = "7a90b46"

// buildRelease returns the binary of commit, after edits of its source. Without that commit it
// skips the test, or fails it when the CI variable is set.
func buildRelease(t *testing.T, commit string, edits ...func(t *testing.T, sourceDirectory string)) string {
	directory := t.TempDir()
	archive, path := filepath.Join(directory, "source.tar"), filepath.Join(directory, "panedb")
	if output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", archive, commit).CombinedOutput(); err != nil {
		require.Empty(t, os.Getenv("CI"), "the repository's history lacks commit %s: %v: %s", commit, err, output)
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
	// With an empty cache, over a dozen of these builds run at once. At normal priority they starve the nodes' workers, which have a low one.
	runCommand("nice", "-n", "19", "go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/panedb")
	return path
}

func TestRollingUpgradeFailsNoWriteAndIsReversibleUntilItsLastNode(t *testing.T) {
	t.Parallel()
	next := buildNextRelease(t)
	verifyRollingUpgrade(t, release{harness.Executable, topology.GetMaxClusterVersion()}, release{next, topology.GetMaxClusterVersion() + 1})
}

func TestRollingUpgradeFromEachSupportedRelease(t *testing.T) {
	t.Parallel()
	for commit, version := range map[string]topology.ClusterVersion{
		previousRelease: topology.ClusterVersion2, "67b4063": topology.ClusterVersion3, "3be9870": topology.ClusterVersion4, "bbeab1f": topology.ClusterVersion5,
		"4df59eb": topology.ClusterVersion6, "518354f": topology.ClusterVersion7, "60c1749": topology.ClusterVersion8,
	} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			previous := buildRelease(t, commit)
			t.Run("writes", func(t *testing.T) {
				verifyRollingUpgrade(t, release{previous, version}, release{harness.Executable, topology.GetMaxClusterVersion()})
			})
			t.Run("senders and rules", func(t *testing.T) { verifyUpgradeOfSendersAndRules(t, previous, version) })
		})
	}
}

// release is a binary, and the highest cluster version that it supports.
type release struct {
	executable string
	version    topology.ClusterVersion
}

// upgradeNodes restarts one node at a time, and takes one back to previous halfway. beforeRestart gets the index of a node that stays up.
func upgradeNodes(t *testing.T, cluster *localcluster.Cluster, previous, next release, beforeRestart func(servingIndex int64), afterRestart func(*localcluster.Node)) {
	for _, step := range []struct {
		index           int
		started, oldest release
	}{{0, next, previous}, {1, next, previous}, {0, previous, previous}, {2, next, previous}, {0, next, next}} {
		member := cluster.Nodes[step.index]
		beforeRestart(int64(step.index+1) % 3)
		restartWith(t, member, step.started.executable)
		harness.WaitReady(t, member)
		require.Equal(t, step.oldest.version, getClusterVersion(t, member))
		afterRestart(member)
	}
}

func verifyRollingUpgrade(t *testing.T, previous, next release) {
	var serving atomic.Int64
	cluster := harness.StartClusterOf(t, previous.executable, 3, nil)
	load := startWriteLoad(t, func() []string { return []string{cluster.Nodes[serving.Load()].URL} })
	upgradeNodes(t, cluster, previous, next, func(servingIndex int64) {
		serving.Store(servingIndex)
		load.waitProgress(t)
	}, func(*localcluster.Node) {})
	load.stopAndVerify(t, cluster.URLs())
	require.Zero(t, load.failureCount.Load())

	member := cluster.Nodes[1]
	restartWith(t, member, previous.executable)
	err := member.WaitExit()
	require.ErrorIs(t, err, localcluster.ErrNodeFailed)
	require.ErrorContains(t, err, fmt.Sprintf("the cluster has moved to version %d", next.version))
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
