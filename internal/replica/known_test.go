package replica

import (
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
)

// These tests are expected failures: each requires the wrong result of an open bug, and fails once that is fixed.

// Only the link between nodes 1 and 2 is congested. The correct result is that at most one of them is degraded.
func TestOneCongestedLinkDegradesBothOfItsEnds(t *testing.T) {
	t.Parallel()
	var degraded []topology.NodeID
	for _, otherEnd := range []topology.NodeID{1, 2} {
		n := network{peers: map[topology.NodeID]*peer{}}
		n.getPeer(otherEnd)
		n.getPeer(3)
		for range consensus.DegradedDelay {
			for _, p := range n.tickCongestion(func(p *peer) bool { return p.node == otherEnd }) {
				degraded = append(degraded, p.node)
			}
		}
	}
	require.Equal(t, []topology.NodeID{1, 2}, degraded, "unexpected pass")
}

// The correct result is that the transfer continues with the partial file.
func TestRestartOfItsReceiverDiscardsAPartialSnapshot(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, func(config *Config) { config.SnapshotBytesPerSecond = chunkBytes })
	c.createGroup(testGroup, 1)
	commands := append(makeCommands("a", 1, 3*chunkBytes), checkpointCommand)
	c.propose(testGroup, commands...)
	c.waitForCheckpoint(testGroup, 1)
	countReceivedBytes := func() float64 {
		return testutil.ToFloat64(c.getHost(2).metrics.snapshotBytes.WithLabelValues("received"))
	}
	sender := c.getHost(1)
	group := sender.getGroup(testGroup)
	sender.update(func() { group.touch().ReleaseSegments(sender.log.GetLastSegmentNumber() + 1) })
	_, err := sender.Reconcile(testGroup, []topology.NodeID{1, 2})
	require.NoError(t, err)
	c.waitUntil("a chunk has arrived", func() bool { return countReceivedBytes() > 0 })
	c.stop(2)
	if len(c.listFiles(2, "groups/1/incoming/*"+partialSuffix)) == 0 {
		t.Skip("the transfer ended before the restart")
	}
	c.start(2)
	c.reconcile(testGroup, 1, 2)
	c.requireCommands(testGroup, commands, 2)
	require.GreaterOrEqual(t, countReceivedBytes(), float64(group.directory.getDescriptor().files[0].size), "unexpected pass")
}

// No command is known to panic. The correct result is that only its group stops.
func TestPanicInApplyEndsTheProcess(t *testing.T) {
	t.Parallel()
	const childVariable = "PANEDB_TEST_PANIC_IN_APPLY"
	if os.Getenv(childVariable) != "" {
		c := newTestCluster(t, 1, nil)
		c.createGroup(testGroup, 1)
		c.propose(testGroup, "a")
		machine, _ := c.getNode(1).machines.Load(testGroup)
		machine.(*listMachine).node = nil
		_ = c.tryPropose(testGroup, "b") // The process ends first.
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
	output, err := child.CombinedOutput()
	require.Error(t, err, "unexpected pass")
	require.Contains(t, string(output), "nil pointer dereference")
}
