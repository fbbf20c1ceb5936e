package replica

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
)

func TestInterruptedSnapshotContinuesWithinAFile(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	// The limit leaves a second between two chunks.
	c := newTestCluster(t, 2, func(config *Config) { config.SnapshotBytesPerSecond = chunkBytes })
	c.createGroup(testGroup, 1)
	commands := append(makeCommands("a", 1, 3*chunkBytes), checkpointCommand)
	c.propose(testGroup, commands...)
	c.waitForCheckpoint(testGroup, 1)
	sender, receivedBytes := c.getHost(1), c.getHost(2).metrics.snapshotBytes.WithLabelValues("received")
	group := sender.getGroup(testGroup)
	// Without the start of its log, the leader must send a snapshot.
	sender.update(func() { group.touch().ReleaseSegments(sender.log.GetLastSegmentNumber() + 1) })
	_, err := sender.Reconcile(testGroup, []topology.NodeID{1, 2})
	require.NoError(t, err)
	c.waitUntil("a chunk has arrived", func() bool { return testutil.ToFloat64(receivedBytes) > 0 })
	sender.update(func() {
		for _, cancel := range group.transfers {
			cancel()
		}
	})
	c.reconcile(testGroup, 1, 2)
	c.requireCommands(testGroup, commands, 2)
	require.EqualValues(t, group.directory.getDescriptor().files[0].size, testutil.ToFloat64(receivedBytes))
	require.Empty(t, c.listFiles(2, "groups/1/*/*"+partialSuffix))
}
