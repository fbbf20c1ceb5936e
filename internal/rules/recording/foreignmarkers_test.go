package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
)

// This is an expected failure: the correct result has the point in both cases. A release before cluster version 6 has saved the marker from a client.
func TestStoredMarkerOfAnotherClusterHidesPoints(t *testing.T) {
	for hasMarker, expectedCount := range map[bool]int{false: 1, true: 0} {
		fixture := rulestest.NewFixture(t, `groups: [{name: g, rules: [{record: total, expr: sum(load)}]}]`)
		node := startNode(fixture)
		node.WriteSteps(0, 10)
		if hasMarker {
			fixture.Cluster.Append(ruleeval.NewMarker(BoundaryMetric, "total", 0, 0).Labels, startTime+10*pane, 1)
		}
		node.WriteSteps(11, 12)
		node.StopNode()
		node = startNode(fixture)
		node.WriteSteps(13, 14)
		require.Len(t, node.QueryAt("total", startTime+5*pane), expectedCount, hasMarker)
	}
}
