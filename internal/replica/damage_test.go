package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/disk"
	"panedb/internal/longtest"
	"panedb/internal/topology"
)

// verifyFileContents returns a Config.VerifyFile that accepts the files of a listMachine that hold only commands.
func verifyFileContents(commands []string) func(path string) error {
	return func(path string) error {
		data, err := os.ReadFile(path)
		for line := range bytes.SplitSeq(data, []byte("\n")) {
			if err == nil && !slices.Contains(commands, string(line)) {
				err = fmt.Errorf("%s has the invalid line %q", path, line)
			}
		}
		return err
	}
}

// listRelativePaths returns the files and directories below root.
func listRelativePaths(t *testing.T, root string) (paths []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
		if path != "." {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// damageFile applies one kind of damage, and reports false if the kind does not apply to path.
func damageFile(t *testing.T, path, kind string, random *rand.Rand) bool {
	info, err := os.Stat(path)
	require.NoError(t, err)
	switch {
	case kind == "missing":
		require.NoError(t, os.RemoveAll(path))
	case info.IsDir():
		return false
	case kind == "truncated":
		require.NoError(t, os.Truncate(path, random.Int64N(info.Size())))
	case filepath.Ext(path) == "" && filepath.Base(path) != descriptorFileName && filepath.Base(path) != ExtentFileName:
		return false // A state machine checks the contents of its own files.
	case kind == "flipped":
		flipByte(t, path, func(data []byte) int { return random.IntN(len(data)) })
	default:
		flipByte(t, path, func(data []byte) int { return len(data) - 1 })
	}
	return true
}

// TestEachFileMissingOrDamaged requires all commands from a node with peers, and all commands or
// an error from an only voter, also at its next start. Undoing the damage restores the only voter.
func TestEachFileMissingOrDamaged(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	for _, voters := range [][]topology.NodeID{{1}, {1, 2, 3}} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, len(voters), func(config *Config) {
				config.ExtentPath = filepath.Join(config.Directory, ExtentFileName)
				config.Directory = filepath.Join(config.Directory, "replicas")
				config.syncLog = func(*os.File) error { return nil }
			})
			c.createGroup(testGroup, voters...)
			expected := []string{"a", checkpointCommand, "b", "c", "d"}
			c.propose(testGroup, expected[:2]...)
			c.waitForCheckpoint(testGroup, voters...)
			c.propose(testGroup, "b")
			for _, command := range expected[3:] { // Each start adds a segment.
				c.stop(1)
				c.start(1)
				c.propose(testGroup, command)
			}
			c.requireCommands(testGroup, expected, voters...)
			c.stop(1)
			node, random := c.getNode(1), rand.New(rand.NewPCG(1, 2))
			intact := node.directory
			for _, path := range listRelativePaths(t, intact) {
				for _, kind := range []string{"missing", "truncated", "flipped", "flipped at the end"} {
					node.directory = t.TempDir()
					require.NoError(t, os.CopyFS(node.directory, os.DirFS(intact)))
					if damageFile(t, filepath.Join(node.directory, path), kind, random) {
						t.Logf("%s is %s", path, kind)
						c.checkDamagedNode(voters, expected, intact, path)
					}
				}
			}
		})
	}
}

func (c *testCluster) checkDamagedNode(voters []topology.NodeID, expected []string, intactDirectory, path string) {
	startNode := func() {
		c.start(1)
		require.NoError(c.t, c.getHost(1).CreateGroup(testGroup, voters))
	}
	hasFailed := false
	for range 2 {
		startNode()
		if hasFailed = len(voters) == 1 && c.getStatus(1, testGroup).Err != nil; hasFailed {
			require.Error(c.t, c.tryPropose(testGroup, "refused"))
		} else {
			c.requireCommands(testGroup, expected, 1)
		}
		c.stop(1)
		if len(voters) > 1 {
			return
		}
	}
	if !hasFailed {
		return
	}
	source, target := filepath.Join(intactDirectory, path), filepath.Join(c.getNode(1).directory, path)
	require.NoError(c.t, os.RemoveAll(target))
	if data, err := os.ReadFile(source); err == nil {
		require.NoError(c.t, os.WriteFile(target, data, disk.FileMode))
	} else {
		require.NoError(c.t, os.CopyFS(target, os.DirFS(source)))
	}
	startNode()
	c.requireCommands(testGroup, expected, 1)
	c.stop(1)
}

func TestDamagedLogIsReportedAfterOtherGroupsHaveWritten(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"missing", "flipped at the end"} {
		c := newTestCluster(t, 2, useSmallLog)
		c.createGroup(testGroup, 1)
		c.createGroup(2, 1, 2)
		c.propose(testGroup, "a")
		c.stop(1)
		damageFile(t, slices.Max(c.listFiles(1, "wal/*")), kind, nil)
		for range 2 {
			c.start(1)
			require.ErrorIs(t, c.getStatus(1, testGroup).Err, errLogDamaged, kind)
			c.propose(2, makeCommands("a", 10, 10_000)...)
			c.waitForCatchUp(2, 1)
			c.stop(1)
		}
	}
}

func TestOnlyVoterDetectsDamageToItsLastFrameAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	var durableExtent []byte
	c := newTestCluster(t, 1, func(config *Config) {
		config.syncLog = func(file *os.File) (err error) {
			if filepath.Base(file.Name()) == ExtentFileName {
				durableExtent, err = os.ReadFile(file.Name())
			}
			return err
		}
	})
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a")
	c.stop(1)
	require.NoError(t, os.WriteFile(c.listFiles(1, ExtentFileName)[0], durableExtent, disk.FileMode))
	damageFile(t, slices.Max(c.listFiles(1, "wal/*")), "flipped at the end", nil)
	c.start(1)
	require.ErrorIs(t, c.getStatus(1, testGroup).Err, errLogDamaged)
}

func TestOpenIsRetriedAfterAFullDisk(t *testing.T) {
	t.Parallel()
	for _, voters := range [][]topology.NodeID{{1}, {1, 2, 3}} {
		c := newTestCluster(t, len(voters), nil)
		c.createGroup(testGroup, voters...)
		commands := []string{"a", checkpointCommand, "b"}
		c.propose(testGroup, commands...)
		c.stop(voters...)
		for _, n := range c.nodes {
			n.openError.Store(new(error(&fs.PathError{Op: "write", Path: "index", Err: syscall.ENOSPC})))
		}
		c.start(voters...)
		for _, n := range c.nodes {
			require.ErrorIs(t, c.getStatus(n.id, testGroup).Err, syscall.ENOSPC)
			n.openError.Store(nil)
		}
		c.requireCommands(testGroup, commands, voters...)
		require.Zero(t, testutil.ToFloat64(c.getHost(1).metrics.corruptions))
	}
}

func TestFileDamagedBeforeItsCheckpointIsRepaired(t *testing.T) {
	t.Parallel()
	commands := []string{"intact", checkpointCommand}
	var isDamaged atomic.Bool
	c := newTestCluster(t, 3, func(config *Config) {
		config.VerifyFile = func(path string) error {
			if config.Node == 1 && !isDamaged.Swap(true) {
				flipByte(t, path, func([]byte) int { return 0 })
			}
			return verifyFileContents(commands)(path)
		}
	})
	c.createGroup(testGroup, 1, 2, 3)
	c.propose(testGroup, commands...)
	c.waitUntil("a snapshot is installed", func() bool { return testutil.ToFloat64(c.getHost(1).metrics.snapshotInstalls) > 0 })
	c.requireCommands(testGroup, commands, 1, 2, 3)
}

// An earlier release could list a damaged file with the hash of its damaged contents.
func TestDamagedFileWithAMatchingHashIsNotCopied(t *testing.T) {
	t.Parallel()
	errInvalid := errors.New("the file fails its own checksum")
	var isInvalid atomic.Bool
	c := newTestCluster(t, 2, func(config *Config) {
		config.VerifyFile = func(string) error {
			if isInvalid.Load() {
				return errInvalid
			}
			return nil
		}
	})
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a", checkpointCommand)
	c.waitForCheckpoint(testGroup, 1)
	isInvalid.Store(true)
	host := c.getHost(1)
	host.getGroup(testGroup).scrub(context.Background(), host.snapshots.sendLimiter)
	c.waitUntil("the scrub reports the file", func() bool { return testutil.ToFloat64(host.metrics.corruptions) == 1 })
	_, err := host.Reconcile(testGroup, []topology.NodeID{1, 2})
	require.NoError(t, err)
	c.waitUntil("the receiver reports the file", func() bool { return testutil.ToFloat64(host.metrics.corruptions) > 1 })
	require.Zero(t, testutil.ToFloat64(c.getHost(2).metrics.snapshotInstalls))
}

func TestSenderOutOfDescriptorsKeepsItsReplica(t *testing.T) {
	t.Parallel()
	var receiverError, senderError atomic.Pointer[error]
	var senderFailureCount atomic.Int64
	c := newTestCluster(t, 3, func(config *Config) {
		config.VerifyFile = func(string) error {
			if err := receiverError.Load(); config.Node == 3 && err != nil {
				return *err
			}
			if err := senderError.Load(); config.Node != 3 && err != nil {
				senderFailureCount.Add(1)
				return *err
			}
			return nil
		}
	})
	c.createGroup(testGroup, 1, 2)
	commands := []string{"a", checkpointCommand}
	c.propose(testGroup, commands...)
	c.waitForCheckpoint(testGroup, 1, 2)
	receiverError.Store(new(errFileChecksum))
	senderError.Store(new(error(syscall.EMFILE)))
	c.waitUntil("the sender has checked its files twice", func() bool {
		if leader := c.findLeader(testGroup); leader != 0 {
			_, _ = c.getHost(leader).Reconcile(testGroup, []topology.NodeID{1, 2, 3}) // It fails if the leader has changed.
		}
		return senderFailureCount.Load() >= 2
	})
	receiverError.Store(nil)
	c.reconcile(testGroup, 1, 2, 3)
	c.requireCommands(testGroup, commands, 1, 2, 3)
	require.Zero(t, testutil.ToFloat64(c.getHost(1).metrics.corruptions)+testutil.ToFloat64(c.getHost(2).metrics.corruptions))
}

func TestReplicasThatAwaitEachOthersRepairKeepTheirLogs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, useSmallLog)
	c.createGroup(testGroup, 1, 2)
	c.createGroup(2, 1, 2)
	c.propose(testGroup, "a")
	c.requireCommands(testGroup, []string{"a"}, 1, 2)
	for _, n := range c.nodes {
		host := n.host.Load()
		host.update(func() { host.getGroup(testGroup).repair(syscall.EIO, false) })
	}
	c.propose(2, append(makeCommands("b", 10, 10_000), checkpointCommand)...)
	c.waitForCheckpoint(2, 1, 2)
	for _, n := range c.nodes {
		host := n.host.Load()
		var firstKept uint32
		host.update(func() { firstKept = host.planRetention(host.log.ListSegments()) })
		require.EqualValues(t, 1, firstKept)
	}
	c.stop(1, 2)
	c.start(1, 2)
	c.requireCommands(testGroup, []string{"a"}, 1, 2)
}
