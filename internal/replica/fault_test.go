package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/disk"
	"panedb/internal/longtest"
	"panedb/internal/topology"
)

func (c *testCluster) waitForAwaitedNodes(id topology.NodeID, expected ...topology.NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d waits for %v", id, expected), func() bool {
		status := c.getStatus(id, testGroup)
		return status.Recovering && slices.Equal(status.WaitingFor, expected)
	})
}

func TestOldDiskLosesNothing(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	c.propose(testGroup, "a")
	c.stop(2)
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(c.getNode(2).directory)))
	c.start(2)
	c.waitForCatchUp(testGroup, 2)
	c.stop(3)
	c.propose(testGroup, "b")

	// Only node 1 has "b" now. Nodes 2 and 3 are a majority, but must not use it.
	c.stop(1, 2)
	c.getNode(2).directory = backup
	c.start(2, 3)
	c.waitForAwaitedNodes(2, 1)
	c.waitForAwaitedNodes(3, 1)
	_, err := c.getHost(2).Propose(t.Context(), testGroup, []byte("c"))
	require.ErrorIs(t, err, ErrNotLeader)
	require.ErrorIs(t, err, ErrRecovering)
	require.ErrorContains(t, err, "waits for nodes [1]")
	require.False(t, c.getStatus(2, testGroup).CaughtUp)

	c.start(1)
	c.requireCommands(testGroup, []string{"a", "b"}, 1, 2, 3)
}

func TestOldDiskWhosePeersAreAllGoneCatchesUp(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.createGroup(testGroup, 1, 2, 3)
	c.propose(testGroup, "a")
	c.stop(2)
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(c.getNode(2).directory)))
	c.start(2)
	c.reconcile(testGroup, 2, 4, 5)
	c.stop(1, 2, 3)
	// With a leader, nodes 4 and 5 send no probe that would tell node 2 about them.
	c.propose(testGroup, "b")
	c.requireCommands(testGroup, []string{"a", "b"}, 4, 5)

	c.getNode(2).directory = backup
	c.start(2)
	c.requireCommands(testGroup, []string{"a", "b"}, 2)
}

func TestForceRecover(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]topology.NodeID{{3}, {2, 3}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 5, nil)
			c.createGroup(testGroup, 1, 2, 3)
			c.propose(testGroup, "a")
			c.requireCommands(testGroup, []string{"a"}, 1, 2, 3)
			c.stop(lost...)
			c.stop(1)
			c.start(1)
			c.waitForAwaitedNodes(1, lost...)
			require.NoError(t, c.getHost(1).ForceRecover(testGroup, lost, c.listRunning()))
			c.propose(testGroup, "b")
			c.reconcile(testGroup, 1, 4, 5)
			c.requireCommands(testGroup, []string{"a", "b"}, 1, 4, 5)

			// Nodes that return after all learn of their removal.
			c.start(lost...)
			for _, id := range lost {
				c.waitUntil("the replica is deleted", func() bool { return len(c.getHost(id).Statuses()) == 0 })
			}
		})
	}
}

func TestForceRecoverOfRemovedReplicaDoesNotForkTheGroup(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.createGroup(testGroup, 1, 2, 3)
	c.stop(1)
	c.reconcile(testGroup, 4, 5)
	c.propose(testGroup, "a")
	c.stop(2, 3)
	c.start(1)
	require.NoError(t, c.getHost(1).ForceRecover(testGroup, []topology.NodeID{2, 3}, c.listRunning()))
	c.waitUntil("the replica is deleted", func() bool { return len(c.getHost(1).Statuses()) == 0 })
	c.requireCommands(testGroup, []string{"a"}, 4, 5)
}

func TestTornLogTail(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a")
	extentPath := c.listFiles(1, ExtentFileName)[0]
	extent, err := os.ReadFile(extentPath)
	require.NoError(t, err)
	c.propose(testGroup, "torn")
	c.stop(1)
	// A frame is torn before its fsync, and so before the extent covers it.
	require.NoError(t, os.WriteFile(extentPath, extent, disk.FileMode))
	path := slices.Max(c.listFiles(1, "wal/*"))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, int64(bytes.Index(data, []byte("torn")))))
	for range 2 {
		c.start(1)
		c.propose(testGroup, "b")
		c.requireCommands(testGroup, []string{"a", "b"}, 1)
		c.stop(1)
	}
}

func (c *testCluster) corruptLog(id topology.NodeID, command string) {
	flipByte(c.t, slices.Min(c.listFiles(id, "wal/*")), func(data []byte) int { return bytes.LastIndex(data, []byte(command)) })
}

func TestCorruptLogIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	commands := []string{"a", "corrupted", "b", "c"}
	c.propose(testGroup, commands...)
	c.requireCommands(testGroup, commands, 1, 2, 3)
	c.stop(1, 2, 3)
	c.corruptLog(1, "corrupted")
	for range 2 {
		c.start(1, 2, 3)
		c.requireCommands(testGroup, commands, 1, 2, 3)
		c.stop(1, 2, 3)
	}
}

func TestCorruptLogWithoutPeersNeedsForce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a", "corrupted", "b")
	c.stop(1)
	c.corruptLog(1, "corrupted")
	c.start(1)
	status := c.getStatus(1, testGroup)
	require.ErrorIs(t, status.Err, errLogDamaged)
	require.True(t, status.Recovering)

	require.NoError(t, c.getHost(1).ForceRecover(testGroup, nil, nil))
	c.propose(testGroup, "c")
	c.stop(1)
	c.start(1)
	c.requireCommands(testGroup, []string{"a", "c"}, 1)
}

func TestFormerVoterDoesNotHideALostLog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, nil)
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a", checkpointCommand)
	c.waitForCheckpoint(testGroup, 1)
	c.reconcile(testGroup, 2) // The checkpoint of node 2 is that of node 1, and names it as the voter.
	c.propose(testGroup, "b")
	c.stop(2)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getNode(2).directory, "wal")))
	c.start(2)
	require.Never(t, func() bool { return c.findLeader(testGroup) != 0 }, time.Second, 10*time.Millisecond)
	c.waitUntil("the damage is reported", func() bool { return c.getStatus(2, testGroup).IsLogDamaged })
	require.NoError(t, c.getHost(2).ForceRecover(testGroup, nil, []topology.NodeID{1, 2}))
	c.propose(testGroup, "c")
}

func TestCorruptFilesAreRepairedFromPeers(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	findMiddle := func(data []byte) int { return len(data) / 2 }
	faults := map[string]func(c *testCluster){
		"missing file": func(c *testCluster) {
			c.stop(1)
			require.NoError(c.t, os.Remove(c.listFiles(1, "groups/1/state-*/*")[0]))
			c.start(1)
		},
		"descriptor": func(c *testCluster) {
			c.stop(1)
			flipByte(c.t, c.listFiles(1, "groups/1/checkpoint")[0], findMiddle)
			c.start(1)
			require.NoError(c.t, c.getHost(1).CreateGroup(testGroup, []topology.NodeID{1, 2, 3}))
		},
		"reported while running": func(c *testCluster) {
			flipByte(c.t, c.listFiles(1, "groups/1/state-*/*")[0], findMiddle)
			c.getHost(1).ReportCorruption(testGroup, errors.New("checksum mismatch"))
			metrics := c.getHost(1).metrics
			c.waitUntil("a snapshot is installed", func() bool { return testutil.ToFloat64(metrics.snapshotInstalls) > 0 })
			// Each of the two files has 5,014 bytes, and only one was corrupt.
			require.Equal(c.t, 5014.0, testutil.ToFloat64(metrics.snapshotBytes.WithLabelValues("reused")))
			require.Equal(c.t, 5014.0, testutil.ToFloat64(metrics.snapshotBytes.WithLabelValues("received")))
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, func(config *Config) { config.TickInterval = 0 })
			c.createGroup(testGroup, 1, 2, 3)
			var commands []string
			for _, prefix := range []string{"a", "b"} {
				commands = append(commands, makeCommands(prefix, 1, 4999)[0], checkpointCommand)
				c.propose(testGroup, commands[len(commands)-2:]...)
				c.waitForCheckpoint(testGroup, 1, 2, 3)
			}
			injectFault(c)
			c.requireCommands(testGroup, commands, 1)
			require.NoError(t, c.getStatus(1, testGroup).Err)
			c.stop(1)
			c.start(1)
			c.requireCommands(testGroup, commands, 1)
		})
	}
}

func TestSenderDetectsItsCorruptFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, nil)
	c.createGroup(testGroup, 1, 2, 3)
	commands := []string{"a", checkpointCommand}
	c.propose(testGroup, commands...)
	c.waitForCheckpoint(testGroup, 1, 2, 3)
	flipByte(t, c.listFiles(c.waitForLeader(testGroup), "groups/1/state-*/*")[0], func([]byte) int { return 0 })
	c.reconcile(testGroup, 1, 2, 3, 4)
	c.requireCommands(testGroup, commands, 1, 2, 3, 4)
}

func TestMissingFileWithoutPeersIsNotDiscarded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a", checkpointCommand)
	c.waitForCheckpoint(testGroup, 1)
	c.propose(testGroup, "b")
	c.stop(1)
	path, hiddenPath := c.listFiles(1, "groups/1/state-*/*")[0], filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.Rename(path, hiddenPath))
	c.start(1)
	require.ErrorIs(t, c.getStatus(1, testGroup).Err, os.ErrNotExist)
	require.Error(t, c.tryPropose(testGroup, "c"))
	c.stop(1)
	require.NoError(t, os.Rename(hiddenPath, path))
	c.start(1)
	c.requireCommands(testGroup, []string{"a", checkpointCommand, "b"}, 1)
}

func TestLeftoversOfACrashAreDeleted(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a", checkpointCommand)
	c.waitForCheckpoint(testGroup, 1)
	c.stop(1)
	expected := c.listFiles(1, "groups/1/*/*")
	for _, name := range []string{"incoming/partial", "state-2/uninstalled", "state-1/unlisted", "checkpoint.tmp"} {
		path := filepath.Join(c.getNode(1).directory, "groups/1", name)
		require.NoError(t, disk.CreateDirectory(filepath.Dir(path)))
		require.NoError(t, os.WriteFile(path, []byte("leftover"), disk.FileMode))
	}
	c.start(1)
	require.Equal(t, expected, c.listFiles(1, "groups/1/*/*"))
	c.requireCommands(testGroup, []string{"a", checkpointCommand}, 1)
}

func TestFullDiskOnOnlyNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a")
	c.getNode(1).diskError.Store(new(error(syscall.ENOSPC)))
	require.ErrorIs(t, c.tryPropose(testGroup, "b"), ErrOutcomeUnknown)
	c.waitUntil("the status has the error", func() bool { return errors.Is(c.getStatus(1, testGroup).Err, syscall.ENOSPC) })
	require.ErrorIs(t, c.tryPropose(testGroup, "refused"), ErrStorageFailed)

	c.getNode(1).diskError.Store(nil)
	c.propose(testGroup, "c")
	c.stop(1)
	c.start(1)
	c.requireCommands(testGroup, []string{"a", "b", "c"}, 1)
}

func TestFailedFsyncMovesLeadership(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	leader := c.waitForLeader(testGroup)
	c.getNode(leader).diskError.Store(new(error(syscall.EIO)))
	c.propose(testGroup, "a", "b")
	require.NotEqual(t, leader, c.waitForLeader(testGroup))
	c.getNode(leader).diskError.Store(nil)
	c.requireCommands(testGroup, []string{"a", "b"}, 1, 2, 3)
}

func TestStuckGroupDoesNotHoldTheLog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, useSmallLog)
	c.createGroup(testGroup, 1, 2)
	c.createGroup(2, 1)
	c.propose(testGroup, "a")
	c.stop(2)
	_ = c.tryPropose(testGroup, "uncommitted")
	c.propose(2, makeCommands("a", 100, 10_000)...)
	c.waitUntil("the first segments are deleted", func() bool { return c.getHost(1).log.ListSegments()[0].Number > 50 })
	c.stop(1)
	c.start(1, 2)
	require.Equal(t, "a", c.readCommands(2, testGroup)[0])
	require.Equal(t, c.readCommands(1, testGroup), c.readCommands(2, testGroup))
}

// TestRestartsAndMovesUnderLoad checks that every acknowledged command is applied
// exactly once and no refused one at all, in the same order on all replicas.
func TestRestartsAndMovesUnderLoad(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const groupCount, nodeCount = 4, 4
	c := newTestCluster(t, nodeCount, func(config *Config) { config.MaxLogBytes = 64 << 10 })
	var isDone atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isDone.Store(true)
	outcomes := make([][]error, groupCount)
	for group := range GroupID(groupCount) {
		c.createGroup(group, 1, 2, 3)
		writers.Go(func() {
			for !isDone.Load() {
				outcomes[group] = append(outcomes[group], c.tryPropose(group, fmt.Sprintf("%0100d", len(outcomes[group]))))
				time.Sleep(time.Millisecond)
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		order := random.Perm(nodeCount)
		ids := []topology.NodeID{topology.NodeID(order[0] + 1), topology.NodeID(order[1] + 1), topology.NodeID(order[2] + 1)}
		stopped := ids[:1+random.IntN(3)]
		c.stop(stopped...)
		time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		c.start(stopped...)
		c.reconcile(GroupID(random.IntN(groupCount)), ids...)
	}
	isDone.Store(true)
	writers.Wait()
	for group := range GroupID(groupCount) {
		c.reconcile(group, 1, 2, 3)
		c.propose(group, "last")
		commands, counts := c.readCommands(1, group), map[string]int{}
		c.requireCommands(group, slices.Compact(slices.Clone(commands)), 2, 3)
		for _, command := range commands {
			counts[command]++
		}
		for i, err := range outcomes[group] {
			switch count := counts[fmt.Sprintf("%0100d", i)]; {
			case err == nil:
				require.Equal(t, 1, count, "acknowledged command %d", i)
			case errors.Is(err, ErrOutcomeUnknown):
				require.LessOrEqual(t, count, 1, "command %d", i)
			default:
				require.Zero(t, count, "command %d was refused with %v", i, err)
			}
		}
	}
}

func TestRestartedLeaderCatchesUpAFollowerFromBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	c.stop(3)
	commands := []string{"a", "b", "checkpoint"}
	c.propose(testGroup, commands...)
	c.waitForCheckpoint(testGroup, 1, 2)
	c.stop(1, 2)
	c.start(1, 2, 3)
	c.requireCommands(testGroup, commands, 3)
	require.Zero(t, testutil.ToFloat64(c.getHost(3).metrics.snapshotInstalls))
}
