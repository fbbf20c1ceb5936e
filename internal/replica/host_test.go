package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
)

func useSmallLog(config *Config) { config.MaxLogBytes = 256 << 10 }

func TestSingleNodeSurvivesRestart(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewPedanticRegistry()
	c := newTestCluster(t, 1, func(config *Config) { config.Registerer = registry })
	c.createGroup(testGroup, 1)
	result, err := c.getHost(1).Propose(t.Context(), testGroup, []byte("a"))
	require.NoError(t, err)
	require.Equal(t, 1, result)
	c.propose(testGroup, checkpointCommand)
	c.waitForCheckpoint(testGroup, 1)
	c.propose(testGroup, "", "b")
	problems, err := testutil.GatherAndLint(registry)
	require.NoError(t, err)
	require.Empty(t, problems)

	host := c.getHost(1)
	c.stop(1)
	_, err = host.Propose(t.Context(), testGroup, []byte("c"))
	require.ErrorIs(t, err, ErrClosed)

	registry = prometheus.NewRegistry()
	c.start(1)
	require.NoError(t, c.getHost(1).CreateGroup(testGroup, []topology.NodeID{1}))
	c.waitForCatchUp(testGroup, 1)
	require.Equal(t, []string{"a", checkpointCommand, "", "b"}, c.getNode(1).getCommands(testGroup))
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, func(config *Config) { config.TickInterval = 0 })
	c.createGroup(testGroup, 2, 1, 3)
	leader := c.waitForLeader(testGroup)

	_, err := c.getHost(leader%3+1).Propose(t.Context(), testGroup, []byte("a"))
	require.ErrorIs(t, err, ErrNotLeader)
	require.ErrorContains(t, err, fmt.Sprint("is node ", leader))
	_, err = c.getHost(1).Propose(t.Context(), 9, []byte("a"))
	require.ErrorIs(t, err, ErrNoReplica)
	_, err = c.getHost(leader).Propose(t.Context(), testGroup, make([]byte, MaxCommandBytes+1))
	require.ErrorIs(t, err, ErrCommandTooLarge)
	require.Error(t, c.getHost(1).CreateGroup(2, []topology.NodeID{1, 1}))

	c.stop(1)
	_, err = Open(Config{Node: 7, Directory: c.getNode(1).directory, Transport: c.getNode(1).transport, Factory: c.getNode(1).openMachine})
	require.ErrorContains(t, err, "belongs to node 1")
}

func TestOtherClusterIsIgnored(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, func(config *Config) { config.ClusterID = fmt.Sprint(config.Node / 3) })
	require.NoError(t, c.getHost(1).CreateGroup(testGroup, []topology.NodeID{1, 2, 3}))
	c.waitForAwaitedNodes(1, 3)
	c.waitForAwaitedNodes(2, 3)
	require.Empty(t, c.getHost(3).Statuses())
}

func TestEnqueueCoalescesInOrder(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, func(config *Config) { config.FlushInterval = time.Hour })
	c.createGroup(testGroup, 1)
	host, commands := c.getHost(1), makeCommands("a", 500, 10)
	startIndex := c.getStatus(1, testGroup).CommitIndex
	var finished sync.WaitGroup
	for i, command := range commands {
		finished.Add(1)
		require.NoError(t, host.Enqueue(testGroup, []byte(command), func(result any, err error) {
			assert.NoError(t, err)
			assert.Equal(t, i+1, result)
			finished.Done()
		}))
	}
	host.Flush()
	finished.Wait()
	c.requireCommands(testGroup, commands, 1)
	require.Less(t, c.getStatus(1, testGroup).CommitIndex-startIndex, uint64(10))
}

func TestLargestCommandReplicates(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, func(config *Config) { config.TickInterval = 0 })
	c.createGroup(testGroup, 1, 2)
	c.propose(testGroup, "a", string(make([]byte, MaxCommandBytes)))
	require.Equal(t, MaxCommandBytes, len(c.readCommands(2, testGroup)[1]))
}

func TestStalledApplyCausesBackpressure(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	host, command := c.getHost(1), make([]byte, 1<<20)
	c.getNode(1).applyGate.Lock()
	var finished sync.WaitGroup
	acceptedCount := 0
	for ; ; acceptedCount++ {
		finished.Add(1)
		if err := host.Enqueue(testGroup, command, func(_ any, err error) { assert.NoError(t, err); finished.Done() }); err != nil {
			assert.ErrorIs(t, err, ErrOverloaded)
			finished.Done()
			break
		}
	}
	c.getNode(1).applyGate.Unlock()
	finished.Wait()
	require.Equal(t, maxGroupPendingBytes>>20, acceptedCount)
	c.propose(testGroup, "a")
	require.Len(t, c.readCommands(1, testGroup), acceptedCount+1)
}

func TestReadIndexSeesEveryAcknowledgedCommand(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(MetadataGroup, 1, 2, 3)
	for i := range 100 {
		command := fmt.Sprint(i)
		c.propose(MetadataGroup, command)
		require.Contains(t, c.readCommands(topology.NodeID(i%3+1), MetadataGroup), command)
	}
}

func TestMinorityServesNeitherReadsNorWrites(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	leader := c.waitForLeader(testGroup)
	others := slices.DeleteFunc(c.listRunning(), func(id topology.NodeID) bool { return id == leader })
	c.stop(others...)

	_, err := c.getHost(leader).Propose(t.Context(), testGroup, []byte("a"))
	require.True(t, errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrNotLeader), "%v", err)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = c.getHost(leader).ReadIndex(ctx, testGroup)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	c.waitUntil("the status names the dead peers", func() bool { return slices.Equal(others, c.getStatus(leader, testGroup).WaitingFor) })
}

func TestLeaderFailover(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	c.propose(testGroup, "a")
	leader := c.waitForLeader(testGroup)
	c.stop(leader)
	c.propose(testGroup, "b")
	c.start(leader)
	c.waitForCatchUp(testGroup, leader)
	require.Equal(t, []string{"a", "b"}, slices.Compact(c.getNode(leader).getCommands(testGroup)))
}

func TestLeadershipTransfer(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	for group := range GroupID(4) {
		c.createGroup(group, 1, 2, 3)
	}
	c.waitUntil("node 3 leads", func() bool {
		if leader := c.findLeader(testGroup); leader != 0 {
			_ = c.getHost(leader).TransferLeadership(testGroup, 3)
		}
		return c.findLeader(testGroup) == 3
	})
	require.NoError(t, c.getHost(1).TransferAllLeadership(t.Context()))
	for group := range GroupID(4) {
		c.waitUntil("another node leads", func() bool { return c.findLeader(group) > 1 })
	}
}

func TestLogIsBoundedAndSnapshotRepairsFollower(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := newTestCluster(t, 3, useSmallLog)
	c.createGroup(testGroup, 1, 2, 3)
	c.createGroup(2, 1, 2, 3)
	c.propose(2, "idle")
	c.stop(3)
	commands := makeCommands("a", 200, 10_000)
	c.propose(testGroup, commands...)
	for _, id := range c.listRunning() {
		c.waitUntil("the log is within its limit", func() bool {
			var size int64
			for _, segment := range c.getHost(id).log.ListSegments() {
				size += segment.Size
			}
			return size <= 256<<10
		})
	}
	c.start(3)
	c.requireCommands(testGroup, commands, 3)
	require.Positive(t, testutil.ToFloat64(c.getHost(3).metrics.snapshotBytes.WithLabelValues("received")))

	c.stop(1, 2, 3)
	c.start(1, 2, 3)
	c.requireCommands(testGroup, commands, 1, 2, 3)
	c.requireCommands(2, []string{"idle"}, 1, 2, 3)
	require.Len(t, c.listFiles(3, "groups/1/state-*"), 1)
}

func TestReconcileMovesGroupToOtherNodes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6, nil)
	c.createGroup(testGroup, 1)
	c.propose(testGroup, "a", checkpointCommand)
	c.reconcile(testGroup, 1, 2, 3)
	c.propose(testGroup, "b")
	c.reconcile(testGroup, 4, 5, 6)
	c.requireCommands(testGroup, []string{"a", checkpointCommand, "b"}, 4, 5, 6)
	for id := topology.NodeID(1); id <= 3; id++ {
		c.waitUntil("the replica is deleted", func() bool {
			return len(c.getHost(id).Statuses()) == 0 && len(c.listFiles(id, "groups/1/state-*")) == 0
		})
	}

	// A founder that was removed does not found the group again, but it can rejoin.
	c.stop(1)
	c.start(1)
	require.NoError(t, c.getHost(1).CreateGroup(testGroup, []topology.NodeID{1}))
	require.Empty(t, c.getHost(1).Statuses())
	c.reconcile(testGroup, 1)
	c.requireCommands(testGroup, []string{"a", checkpointCommand, "b"}, 1)
}

func TestReconcileReplacesDeadNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, nil)
	c.createGroup(testGroup, 1, 2, 3)
	c.propose(testGroup, "a")
	c.stop(1)
	c.reconcile(testGroup, 2, 3, 4)
	c.requireCommands(testGroup, []string{"a"}, 4)
	c.start(1)
	c.waitUntil("the returning node deletes its replica", func() bool { return len(c.getHost(1).Statuses()) == 0 })
}
