package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/rulestest"
)

// The two names are two series in the window, and so duplicates once a function drops them.
func TestUnionInASubqueryKeepsRecordedNamesApart(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: low, expr: 'sum(load) < 5'}, {record: high, expr: 'sum(load) >= 5'}]}]`)
	node := startNode(f)
	for step := range int64(10) {
		f.Write("load", "a", startTime+step*pane, float64(step))
		node.Advance(startTime + step*pane)
	}
	_, err := querytest.Run(t.Context(), node.Queries, query.Request{Query: `max_over_time((low or high)[2m:15s])`})
	require.ErrorContains(t, err, "same labelset")
	require.Equal(t, map[string]float64{"{}": 9}, node.QueryInstant(`max_over_time((low or high)[1m:15s])`))
	for aggregation, expected := range map[string]float64{"sum": 13, "count": 2, "min": 4} {
		require.Equal(t, map[string]float64{"{}": expected}, node.QueryInstant(aggregation+`(last_over_time((low or high)[2m:15s]))`), aggregation)
	}
}
