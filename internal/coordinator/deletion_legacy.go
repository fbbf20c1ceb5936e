package coordinator

import "panedb/internal/topology"

// ListNodesOfVersion2 returns the live nodes that run release 0.4.0.
func (s *Service) ListNodesOfVersion2() (nodes []topology.Node) {
	cluster := s.Map()
	for _, node := range s.getCatalog().ListNodes() {
		if member := cluster.Nodes[node.ID]; member.Alive && node.MaxVersion == topology.ClusterVersion2 {
			nodes = append(nodes, member)
		}
	}
	return nodes
}
