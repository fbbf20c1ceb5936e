package summary

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestWeightsAndAssignmentsMoveOnlyTheirShards(t *testing.T) {
	owners := []topology.NodeID{1, 2, 3}
	equal, weighted := Routing{Owners: owners}, Routing{Owners: owners, Weights: map[topology.NodeID]float64{2: 0.5}}
	shardCounts := map[topology.NodeID]int{}
	for metric := range 5000 {
		d := &descriptor{scanKey: fmt.Sprint("metric", metric)}
		before, after := equal.rankNodes(d, slices.Clone(owners)), weighted.rankNodes(d, slices.Clone(owners))[0]
		require.True(t, after == before[0] || before[0] == 2)
		shardCounts[after]++

		assigned := Routing{Owners: owners, Assignments: map[Shard]topology.NodeID{equal.getShard(d): before[2]}}
		require.Equal(t, []topology.NodeID{before[2], before[0], before[1]}, assigned.rankNodes(d, slices.Clone(owners)))
	}
	require.InDeltaMapValues(t, map[topology.NodeID]int{1: 2000, 2: 1000, 3: 2000}, shardCounts, 100)
}
