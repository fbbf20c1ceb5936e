package replica

import (
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/replica/consensus"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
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
	requirePanic(t, "nil pointer dereference", func() {
		c := newTestCluster(t, 1, nil)
		c.createGroup(testGroup, 1)
		c.propose(testGroup, "a")
		machine, _ := c.getNode(1).machines.Load(testGroup)
		machine.(*listMachine).node = nil
		_ = c.tryPropose(testGroup, "b") // The process ends first.
	})
}

// The original of node 3 is cut off while a copy of its directory takes part, and then takes over from that copy.
// The correct result is that the original refuses to continue, with an error that names the copy.
func TestOriginalPanicsAfterItsCopyHasAcknowledgedEntries(t *testing.T) {
	t.Parallel()
	requirePanic(t, "is out of range [lastIndex(", func() {
		var network rpctest.Network
		c := newTestCluster(t, 3, func(config *Config) {
			var transport *rpc.Transport
			transport, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: rpctest.ClusterKey, Dial: network.NewDialer(func() string { return transport.Address() })})
			require.NoError(t, err)
			config.Transport = transport
		})
		c.createGroup(testGroup, 1, 2, 3)
		c.propose(testGroup, "a")
		c.requireCommands(testGroup, []string{"a"}, 3)
		original := c.getNode(3)
		getAddress := func(node *testNode) string { return node.host.Load().config.Transport.Address() }
		for _, peer := range c.nodes[:2] {
			network.Cut(getAddress(original), getAddress(peer))
			network.Cut(getAddress(peer), getAddress(original))
		}
		c.nodes[2] = &testNode{id: 3, directory: t.TempDir()}
		require.NoError(t, os.CopyFS(c.nodes[2].directory, os.DirFS(original.directory)))
		c.start(3)
		c.waitForCatchUp(testGroup, 3)
		c.propose(testGroup, "b")
		c.requireCommands(testGroup, []string{"a", "b"}, 3)
		c.stop(3)
		c.nodes[2] = original
		network.Heal()
		c.requireCommands(testGroup, []string{"a", "b"}, 3) // The process ends first.
	})
}

// requirePanic runs the test again in a child process, in which it calls trigger.
func requirePanic(t *testing.T, expected string, trigger func()) {
	const childVariable = "PANEDB_TEST_EXPECTS_PANIC"
	if os.Getenv(childVariable) != "" {
		trigger()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
	output, err := child.CombinedOutput()
	require.Error(t, err, "unexpected pass")
	require.Contains(t, string(output), expected)
}
