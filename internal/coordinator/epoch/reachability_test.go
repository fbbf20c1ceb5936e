package epoch

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestIsolatedNodes(t *testing.T) {
	type nodes = []topology.NodeID
	a, b, c := nodes{1, 2, 3}, nodes{4, 5, 6}, nodes{7, 8, 9}
	for name, test := range map[string]struct {
		// Each node of one side of a cut has a faulty link to each of the other.
		cuts     [][2]nodes
		expected nodes
	}{
		"the uplink of a zone":             {[][2]nodes{{b, a}, {b, c}}, b},
		"all links of a zone":              {[][2]nodes{{b, a}, {b, c}, {b[:1], b[1:]}}, b},
		"one node, with few measurements":  {[][2]nodes{{{5}, {1, 9}}}, nodes{5}},
		"one node in each of two zones":    {[][2]nodes{{{1}, slices.Concat(b, c)}, {{5}, slices.Concat(a, c)}}, nodes{1, 5}},
		"an uplink and an unrelated link":  {[][2]nodes{{b, a}, {b, c}, {{1}, {7}}}, b},
		"the links between two zones":      {[][2]nodes{{a, b}}, nil},
		"the links between all zone pairs": {[][2]nodes{{a, b}, {b, c}, {a, c}}, nil},
	} {
		graph := linkGraph{peers: map[topology.NodeID]map[topology.NodeID]bool{}, zones: map[topology.NodeID]int{}}
		for index, id := range slices.Concat(a, b, c) {
			graph.zones[id] = index / len(a)
		}
		for _, cut := range test.cuts {
			for _, first := range cut[0] {
				for _, second := range cut[1] {
					graph.addLink(first, second)
				}
			}
		}
		require.Equal(t, test.expected, slices.Sorted(maps.Keys(graph.findIsolatedNodes(nil))), name)
	}
}

func TestIsolatedNodeIsNotAliveAndDoesNotLead(t *testing.T) {
	for name, faultyPeers := range map[string][4][]topology.NodeID{"inbound": {1: {2}, 3: {2}}, "outbound": {2: {1, 3}}} {
		s := newScenario(t)
		for _, isIsolated := range []bool{true, false} {
			if s.faultyPeers = faultyPeers; !isIsolated {
				clear(s.faultyPeers[:])
			}
			s.wait(2 * heartbeatInterval)
			for _, node := range s.driver.describeCluster(s.now).Nodes {
				isHealthy := node.ID != 2 || !isIsolated
				require.Equal(t, []bool{isHealthy, isHealthy, isHealthy}, []bool{s.state.Catalog.Nodes[node.ID].Alive, node.CanLead, !node.Slow}, name)
			}
		}
	}
}
