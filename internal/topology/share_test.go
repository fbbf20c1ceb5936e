package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func countEvaluators(m *Map) map[NodeID]int {
	m.AssignEvaluators()
	counts := map[NodeID]int{}
	for _, partition := range m.Partitions {
		counts[partition.Evaluator]++
	}
	return counts
}

func TestEvaluatorsAreBalancedAndIgnoreLeadersAndLiveness(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 5, 16, 40} {
		m := NewStaticMap(make([]string, nodeCount), 64, 3)
		for _, count := range countEvaluators(m) {
			require.Less(t, float64(count), 64/float64(nodeCount)+1.5)
		}
		expected := slices.Clone(m.Partitions)
		m.Nodes[1] = Node{ID: 1, WithheldSlots: WithheldSlots{SlotCount, SlotCount}}
		for index := range m.Partitions {
			m.Partitions[index].Leader, expected[index].Leader = 0, 0
		}
		m.AssignEvaluators()
		require.Equal(t, expected, m.Partitions)
	}
}

func TestEvaluatorsFollowRolesAndShedLevels(t *testing.T) {
	m := NewStaticMap(make([]string, 3), 60, 3)
	m.Nodes[1], m.Nodes[2] = Node{ID: 1, Role: RoleOwner}, Node{ID: 2, ShedLevel: MaxShedLevel}
	require.Equal(t, map[NodeID]int{2: 12, 3: 48}, countEvaluators(m))
}

func TestWithholdingNodesComeLastInTheirSlots(t *testing.T) {
	m := NewStaticMap(make([]string, 3), 1, 3)
	m.Nodes[1] = Node{WithheldSlots: DecodeWithheldSlots(WithheldSlots{2, 1}.Encode())}
	m.Nodes[2] = Node{WithheldSlots: WithheldSlots{1, 1}}
	require.Equal(t, []NodeID{3, 1, 2}, m.DeferWithholdingNodes([]NodeID{1, 2, 3}, 0, CurrentStage))
	require.Equal(t, []NodeID{2, 3, 1}, m.DeferWithholdingNodes([]NodeID{1, 2, 3}, SlotCount+1, CurrentStage))
	require.Equal(t, []NodeID{1, 2, 3}, m.DeferWithholdingNodes([]NodeID{1, 2, 3}, SlotCount+1, TargetStage))
}
