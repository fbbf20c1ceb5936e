package node

import "panedb/internal/topology"

func (n *Node) mayPrecedeVersion4() bool {
	return !n.started.Load() || n.coordinator.Map().ClusterVersion < topology.ClusterVersion4
}
