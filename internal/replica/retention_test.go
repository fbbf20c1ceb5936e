package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// stopCleanly returns the size of the log that the node leaves.
func (c *testCluster) stopCleanly(id topology.NodeID) (logBytes int64) {
	host := c.getHost(id)
	host.releaseSegments()
	require.NoError(c.t, host.TransferAllLeadership(c.t.Context()))
	host.CompactLog(testTimeout)
	for _, segment := range host.log.ListSegments() {
		logBytes += segment.Size
	}
	c.stop(id)
	return logBytes
}

func TestCleanStopOfTheOnlyVoterLeavesAnEmptyLog(t *testing.T) {
	c := newTestCluster(t, 1, nil)
	c.createGroup(testGroup, 1)
	var expected []string
	for _, prefix := range []string{"a", "b"} {
		commands := makeCommands(prefix, 20, 1<<10)
		c.propose(testGroup, commands...)
		expected = append(expected, commands...)
		require.Less(t, c.stopCleanly(1), int64(100))
		c.start(1)
		c.waitForCatchUp(testGroup, 1)
		c.requireCommands(testGroup, expected, 1)
	}
}

func TestFailedCheckpointOfACleanStopKeepsTheLog(t *testing.T) {
	c, commands := newTestCluster(t, 1, nil), makeCommands("a", 20, 1<<10)
	c.createGroup(testGroup, 1)
	c.propose(testGroup, commands...)
	c.getNode(1).checkpointError.Store(new(ErrStorageFailed.Errorf("injected fault")))
	c.stopCleanly(1)
	c.start(1)
	c.waitForCatchUp(testGroup, 1)
	c.requireCommands(testGroup, commands, 1)
}

func TestCleanStopsNeedNoSnapshot(t *testing.T) {
	const maxLogBytes = 1 << 20
	c := newTestCluster(t, 3, func(config *Config) { config.MaxLogBytes = maxLogBytes })
	c.createGroup(testGroup, 1, 2, 3)
	listGenerations := func() []string {
		return slices.Concat(c.listFiles(1, "groups/*/state-*"), c.listFiles(2, "groups/*/state-*"), c.listFiles(3, "groups/*/state-*"))
	}
	expected, generations := makeCommands("a", 32, maxLogBytes/64), listGenerations()
	require.Len(t, generations, 3)
	c.propose(testGroup, expected...)
	c.requireCommands(testGroup, expected, 1, 2, 3)

	// Each node misses more than the part of the log that is kept for unknown followers.
	for id := range topology.NodeID(3) {
		// A follower can apply entries before its acknowledgement reaches the leader, which keeps them until then.
		c.waitUntil("no follower needs the log", func() (isAcknowledged bool) {
			host := c.getHost(id + 1)
			host.update(func() { isAcknowledged = host.getGroup(testGroup).touch().GetRetention().FollowerSegment == 0 })
			return isAcknowledged
		})
		require.Less(t, c.stopCleanly(id+1), int64(maxLogBytes/8))
		missed := makeCommands(string('b'+rune(id)), 12, maxLogBytes/64)
		c.propose(testGroup, missed...)
		expected = append(expected, missed...)
		c.start(id + 1)
		c.waitForCatchUp(testGroup, id+1)
		c.requireCommands(testGroup, expected, 1, 2, 3)
	}

	// When all nodes stop, the first is behind the checkpoints of the others.
	c.stopCleanly(1)
	c.propose(testGroup, "last")
	c.stopCleanly(2)
	c.stopCleanly(3)
	c.start(1, 2, 3)
	c.waitForCatchUp(testGroup, 1, 2, 3)
	c.requireCommands(testGroup, append(expected, "last"), 1, 2, 3)
	require.Equal(t, generations, listGenerations(), "a snapshot starts a new generation")
}
