package consensus

import (
	"slices"

	"panedb/internal/topology"
)

// SetLegacyPeers sets the nodes that cannot read KindInquiry, which exist only before
// topology.ClusterVersion3. They get none, and count as witnesses of every fault, as they do among themselves.
func (g *Group) SetLegacyPeers(nodes []topology.NodeID) { g.legacyPeers = nodes }

func (g *Group) isLegacyPeer(id ReplicaID) bool { return slices.Contains(g.legacyPeers, id.Node()) }
