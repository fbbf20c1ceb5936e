package consensus

// SetLegacyPeers sets whether a peer may be unable to read KindInquiry, as before
// topology.ClusterVersion3. The replica then sends none, and as a leader demotes on its own evidence.
func (g *Group) SetLegacyPeers(hasLegacyPeers bool) { g.hasLegacyPeers = hasLegacyPeers }
