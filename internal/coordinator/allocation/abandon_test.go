package allocation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// After a forced removal of nodes 1 and 2, node 3 has the only copies, and node 4 is empty.
func TestOnlyCopyIsRepairedBeforeItIsBalanced(t *testing.T) {
	group := Group{Replicas: []topology.NodeID{3}, Desired: []topology.NodeID{1, 2, 3}, Leader: 3}
	plan := ComputePlan(Cluster{
		Nodes:  []Node{{ID: 1, Lost: true}, {ID: 2, Lost: true}, {ID: 3, CanLead: true}, {ID: 4, CanLead: true}},
		Groups: slices.Repeat([]Group{group}, 7), ReplicaCount: 3, ReplaceAfter: time.Hour,
	})
	require.NotEmpty(t, plan.Moves)
	for _, move := range plan.Moves {
		require.Contains(t, move.Desired, topology.NodeID(3), "group %d", move.Group)
	}
}

func TestDrainReplacesAnUnreachableMemberFirst(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount         int
		desired, expected []topology.NodeID
	}{
		"at rest":            {5, []topology.NodeID{1, 2, 3}, []topology.NodeID{2, 3, 4}},
		"during the move":    {5, []topology.NodeID{1, 2, 4}, []topology.NodeID{2, 3, 4}},
		"with too few nodes": {4, []topology.NodeID{1, 2, 3}, []topology.NodeID{1, 2, 4}},
	} {
		cluster := newCluster(3, 1, 1)
		addNodes(cluster, test.nodeCount-3, 1)
		cluster.Nodes[0].UnreachableFor, cluster.Nodes[2].Draining, cluster.Groups[1].Desired = 2*abandonMoveAfter, true, test.desired
		require.Contains(t, ComputePlan(*cluster).Moves, Move{Group: 1, Desired: test.expected}, name)
	}
}
