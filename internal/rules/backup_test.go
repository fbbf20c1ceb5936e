package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/summary"
)

func TestUnstoredPointsThatDoNotFitAreVisitedInParts(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`)
	node := f.startNode()
	var expected, visited []float64
	for step := range int64(30) {
		f.write("load", "a", startTime+step*pane, float64(step))
		node.advance(startTime + step*pane)
		expected = append(expected, float64(step))
	}
	visitPoints := func(maxPointCount int) error {
		return node.VisitUnstoredPoints(t.Context(), f.getPublished(), func(points []summary.Series) error {
			if len(points[0].Values) > maxPointCount {
				return budget.ErrExhausted
			}
			visited = append(visited, points[0].Values...)
			return nil
		})
	}
	require.ErrorIs(t, visitPoints(0), budget.ErrExhausted)
	require.NoError(t, visitPoints(4))
	require.Equal(t, expected, visited)
}
