package summary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

func TestRouteThatRetainsEveryStepComesFirst(t *testing.T) {
	const minute = 60_000
	needed := compiler.Summary{Local: "load", Merge: compiler.MergeSum}
	r, cluster := newRouter(), &topology.Map{PartitionLabel: "instance"}
	r.setPlan([]Placement{
		{Summary: needed, PaneWidth: topology.PaneWidth, RetainedPanes: 241, Owners: []topology.NodeID{1}},
		{Summary: needed, PaneWidth: 30_000, RetainedPanes: 200, Owners: []topology.NodeID{2}},
		{Summary: needed, PaneWidth: minute, RetainedPanes: 61, Owners: []topology.NodeID{3}},
	}, time.Now())
	for stepCount, expected := range map[int]topology.NodeID{61: 3, 100: 2} {
		routes := r.findRoutes(cluster, r.getNeed(cluster, needed), matrix.Steps{Start: 1000 * minute, Interval: minute, Count: stepCount})
		require.Equal(t, []topology.NodeID{expected}, routes[0].owners, "%d steps", stepCount)
	}
}
