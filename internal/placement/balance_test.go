package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// newHotMetricSimulation has one metric with summaries of 186 MB in eight windows, and 20 small metrics.
func newHotMetricSimulation(t *testing.T, nodeCount int) *simulation {
	s := newSimulation(t, ModeAuto, nodeCount, 3<<30)
	s.planner.defaultResources.coreCount = 4
	s.sizeFunction = getHistogramSize
	for window := 1; window <= 8; window++ {
		s.addPanel(`sum by (le, handler, service) (rate(h[%dm]))`, window).RequestCount = 10
		s.addPanel(`sum by (le, cluster) (rate(h[%dm]))`, window)
	}
	for metric := range 20 {
		s.addPanel(`sum by (zone) (rate(m%d[1m]))`, metric)
		s.addPanel(`sum by (zone) (rate(m%d[5m]))`, metric)
	}
	s.runColdStart()
	return s
}

// listOwners returns the distinct first owners of the summaries whose text contains part.
func (s *simulation) listOwners(part string) (owners []topology.NodeID) {
	for _, placement := range s.plan {
		if strings.Contains(placement.Summary.Local, part) {
			owners = append(owners, placement.Owners[0])
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(owners)))
}

func TestHotMetricIsSplitBetweenWindows(t *testing.T) {
	s := newHotMetricSimulation(t, 40)
	s.run(12)
	require.GreaterOrEqual(t, len(s.listOwners("(h[")), 2)
	require.LessOrEqual(t, len(s.listOwners("(h[")), 4)
	for _, part := range []string{"(h[1m]", "(h[4m]", "(h[8m]", "(m0[", "(m19["} {
		require.Len(t, s.listOwners(part), 1, part)
	}
	for _, node := range s.planner.last.nodes {
		require.LessOrEqual(t, node.load, overloadFactor*node.loadLimit)
	}
	before := s.plan
	s.run(20)
	require.Empty(t, subtractPlans(s.plan, before).placements)
}

func TestSlowNodeShedsPartOfALargeLoadAndAllOfASmallOne(t *testing.T) {
	s := newHotMetricSimulation(t, 40)
	s.run(2)
	busy, idle := s.listOwners("(h[8m]")[0], s.listOwners("(m0[")[0]
	load := s.planner.last.findNode(busy).load
	s.planner.setSlowNodes([]topology.NodeID{busy, idle})
	s.run(1)
	require.InDelta(t, 0.45*load, s.planner.last.findNode(busy).load, 0.15*load)
	require.Zero(t, s.countByOwner()[idle])

	s.planner.setSlowNodes(nil)
	s.run(12)
	require.LessOrEqual(t, s.planner.last.findNode(busy).load, keptLoadShare*load)
}

func TestReturningNodeGetsNothingWhileItRecovers(t *testing.T) {
	s := newSimulation(t, ModeAuto, 2, 1<<30)
	s.cluster.Nodes[2] = topology.Node{ID: 2}
	s.addPanel(`sum(rate(m0[5m]))`)
	s.run(2)
	s.cluster.Nodes[2] = topology.Node{ID: 2, Alive: true}
	s.addPanel(`sum(rate(m1[5m]))`)
	s.run(2)
	require.Equal(t, map[topology.NodeID]int{1: 2}, s.countByOwner())
}

func TestLargeClusterUsesEveryOwnerButNoMetadataReplica(t *testing.T) {
	s := newHotMetricSimulation(t, 100)
	s.cluster.MetadataReplicas = []topology.NodeID{1, 2, 3}
	s.run(12)
	require.GreaterOrEqual(t, len(s.listOwners("(h[")), 8)
	require.GreaterOrEqual(t, len(s.listOwners("")), 28)
	require.Greater(t, s.listOwners("")[0], topology.NodeID(3))
}
