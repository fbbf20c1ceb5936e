package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
)

func TestLeaderThatReceivesOneLaneLateHandsOver(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	congested := c.waitForLeader(testGroup)
	others := slices.DeleteFunc([]topology.NodeID{1, 2, 3}, func(id topology.NodeID) bool { return id == congested })
	c.createGroup(testGroup+1, others...) // The others must exchange frames, to compare with.
	receiver := c.getNode(congested).transport
	receiver.HandleMessage("bulk.block", func([]byte) { <-t.Context().Done() })
	c.getNode(others[0]).transport.Send(receiver.Address(), "bulk.block", nil)
	c.waitUntil("another node leads", func() bool {
		// A write that the scheduler has delayed counts until three more follow, and these groups are idle.
		for _, id := range others {
			host := c.getHost(id)
			host.update(func() { clear(host.writer.finishedTicks[:]) })
		}
		return slices.Contains(others, c.findLeader(testGroup))
	})
	c.propose(testGroup, "a")
}

func TestOnlyAMinorityOfRunningPeersIsToldOfCongestion(t *testing.T) {
	for name, test := range map[string]struct {
		peerCount, overdueCount, silentCount, expectedCount int
	}{
		"healthy":             {2, 0, 0, 0},
		"one of two":          {2, 1, 0, 1},
		"both":                {2, 2, 0, 0},
		"only peer":           {1, 1, 0, 0},
		"stopped":             {2, 1, 1, 0},
		"only running peer":   {2, 2, 1, 0},
		"two of four":         {4, 2, 0, 2},
		"three of four":       {4, 3, 0, 0},
		"beside stopped ones": {4, 3, 2, 1},
	} {
		n, toldCount := network{peers: map[topology.NodeID]*peer{}}, 0
		for index := range test.peerCount {
			if p := n.getPeer(topology.NodeID(index)); index < test.silentCount {
				p.silentTicks = silenceTicks + 1
			}
		}
		for range consensus.DegradedDelay {
			toldCount += len(n.tickCongestion(func(p *peer) bool { return int(p.node) < test.overdueCount }))
		}
		require.Equal(t, test.expectedCount, toldCount, name)
	}
}
