package consensus

import (
	"slices"

	"panedb/internal/topology"
)

// SetLegacyPeers sets the nodes that cannot read KindInquiry, which exist only before
// topology.ClusterVersion3. They get none.
func (g *Group) SetLegacyPeers(nodes []topology.NodeID) { g.legacyPeers = nodes }

func (g *Group) isLegacyPeer(id ReplicaID) bool { return slices.Contains(g.legacyPeers, id.Node()) }

// isLegacyWitness reports whether a voter that cannot be asked counts as a witness of every fault.
// It does not if its link is impaired too, since this replica is then the more likely cause.
func (g *Group) isLegacyWitness(id ReplicaID) bool {
	return g.isLegacyPeer(id) && !g.isLinkImpaired(id.Node())
}

// handOverToLegacyPeer stands in for replaceImpairedLeader, which a legacy follower neither calls nor supports.
func (g *Group) handOverToLegacyPeer() {
	isTarget := func(node topology.NodeID) bool { return slices.Contains(g.legacyPeers, node) }
	if len(g.legacyPeers) > 0 && !g.reachesQuorum() && g.TransferLeadership(isTarget) {
		g.degradation.nextTransferTick = g.ticks + handoverRetryTicks
	}
}
