package replica

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
)

func (c *testCluster) waitForStorageError(id topology.NodeID, expected error) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the storage error of node %d is %v", id, expected), func() bool { return errors.Is(c.getHost(id).CheckStorage(), expected) })
}

func (c *testCluster) waitForOtherLeader(previous topology.NodeID) {
	c.t.Helper()
	c.waitUntil("another node leads", func() bool { leader := c.findLeader(testGroup); return leader != 0 && leader != previous })
}

func TestStalledDiskMovesLeadership(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	stalled := c.waitForLeader(testGroup)
	c.getNode(stalled).syncGate.Lock()
	resume := sync.OnceFunc(c.getNode(stalled).syncGate.Unlock)
	defer resume()
	_ = c.getHost(stalled).Enqueue(testGroup, []byte("a"), func(any, error) {}) // It fails if the leader has changed.
	c.waitForOtherLeader(stalled)
	c.propose(testGroup, "a", "b")
	c.waitForStorageError(stalled, ErrStorageSlow)
	resume()
	c.requireCommands(testGroup, []string{"a", "b"}, 1, 2, 3)
}

func TestFailingCheckpointsMoveLeadership(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	faulty := c.waitForLeader(testGroup)
	c.getNode(faulty).checkpointError.Store(new(error(syscall.ENOSPC)))
	c.propose(testGroup, checkpointCommand)
	c.waitForStorageError(faulty, syscall.ENOSPC)
	c.waitForOtherLeader(faulty)
	c.getNode(faulty).checkpointError.Store(nil)
	c.waitForStorageError(faulty, nil)
}

func TestOnlyVoterWithFailingCheckpointsKeepsLeading(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	c.getNode(1).checkpointError.Store(new(error(syscall.ENOSPC)))
	c.propose(testGroup, checkpointCommand)
	c.waitForStorageError(1, syscall.ENOSPC)
	require.NoError(t, c.tryPropose(testGroup, "a"))
}

// The backlog is replayed from the node's own log, or arrives from a leader.
func TestCatchUpWaitsForCheckpoints(t *testing.T) {
	t.Parallel()
	for _, voters := range [][]topology.NodeID{{1}, {2, 3, 1}} {
		c := newTestCluster(t, len(voters), nil)
		c.createGroup(testGroup, voters...)
		// A batch of applies has at most 1 MiB, so 2 of these commands.
		commands := makeCommands("a", 40, 512<<10)
		if len(voters) > 1 {
			c.stop(1)
			c.propose(testGroup, commands...)
		} else {
			c.propose(testGroup, commands...)
			c.stop(1)
		}
		node := c.getNode(1)
		node.maxUnfrozenCount.Store(4)
		node.peakUnfrozenCount.Store(0)
		c.start(1)
		c.propose(testGroup, "last")
		c.requireCommands(testGroup, append(commands, "last"), 1)
		require.LessOrEqual(t, node.peakUnfrozenCount.Load(), int64(4+2+1))
	}
}

func TestRecoveredDiskStaysDegradedButAnnouncesNoLongDelay(t *testing.T) {
	h := &Host{}
	h.config.setDefaults()
	h.groups.Store(&map[GroupID]*group{})
	writeFrame := func(durationTicks int) {
		h.writer.enqueue(testGroup, consensus.Record{})
		h.writer.takeFrame(nil)
		for range durationTicks {
			h.tickCount++
			h.tickStorage()
		}
	}
	writeFrame(200)
	require.EqualValues(t, 200, h.storage.delay)
	for range 4 {
		writeFrame(1)
	}
	require.EqualValues(t, consensus.DegradedDelay, h.storage.delay)
	require.ErrorIs(t, h.CheckStorage(), ErrStorageSlow)
	require.True(t, IsTransientDelay(h.CheckStorage().Error()))
	for range slowHoldTicks + peakBucketTicks {
		writeFrame(1)
	}
	require.EqualValues(t, 1, h.storage.delay)
	require.NoError(t, h.CheckStorage())
	writeFrame(slowHoldTicks)
	require.False(t, IsTransientDelay(h.CheckStorage().Error()))
}

func TestNodeLowOnSpaceHandsOver(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	leader := c.waitForLeader(testGroup)
	c.getHost(leader).SetLowOnSpace(true)
	c.waitForOtherLeader(leader)
	c.propose(testGroup, "a")
}

func TestOnlyVoterLowOnSpaceTakesOnlyReservedCommands(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	host := c.getHost(c.waitForLeader(testGroup))
	host.SetLowOnSpace(true)
	require.ErrorIs(t, host.CheckCapacity(testGroup), ErrStorageFailed)
	require.NoError(t, host.EnqueueReserved(testGroup, []byte("barrier"), func(any, error) {}))
	host.SetLowOnSpace(false)
	c.propose(testGroup, "a")
	c.requireCommands(testGroup, []string{"barrier", "a"}, 1)
}

func TestConsecutiveSlowWritesDegradeANodeWhileTheyLast(t *testing.T) {
	h := &Host{}
	h.config.setDefaults()
	h.groups.Store(&map[GroupID]*group{})
	var delays []uint64
	for _, durationTicks := range []int{3, 3, 12, 12, 12, 1, 1, 1, 30, 30} {
		h.writer.enqueue(testGroup, consensus.Record{})
		h.writer.takeFrame(nil)
		for range durationTicks {
			h.tickCount++
			h.tickStorage()
		}
		delays = append(delays, h.storage.delay)
	}
	const degraded = consensus.DegradedDelay
	require.Equal(t, []uint64{3, 3, 12, degraded, degraded, degraded, 12, 12, 30, 30}, delays)
}
