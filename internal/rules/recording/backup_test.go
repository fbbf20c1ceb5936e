package recording

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
)

func TestUnstoredPointsThatDoNotFitAreVisitedInParts(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`)
	node := startNode(f)
	var expected, visited []float64
	for step := range int64(30) {
		f.Write("load", "a", startTime+step*pane, float64(step))
		node.Advance(startTime + step*pane)
		expected = append(expected, float64(step))
	}
	visitPoints := func(maxPointCount int) error {
		return node.VisitUnstoredPoints(t.Context(), f.GetPublished(), func(points []summary.Series) error {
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

// The recorder caches the markers before it saves a boundary at the same watermark.
func TestComputedFilterSeesTheBoundaryOfTheCurrentPane(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`))
	for step := int64(0); step == 0 || node.ownedRecordings["r"].boundary <= startTime; step++ {
		require.Less(t, step, int64(100), "no point is stored")
		node.WriteSteps(step, step)
	}
	require.NoError(t, node.RefreshBoundaries(t.Context()))
	isComputed, err := node.NewComputedFilter(t.Context(), labels.FromStrings("__name__", "r"))
	require.NoError(t, err)
	boundary := node.ownedRecordings["r"].boundary
	require.Equal(t, []bool{false, true}, []bool{isComputed(boundary, false), isComputed(boundary+pane, false)})
}

// A backup has the stored samples too, and must not have two values for one time.
func TestUnstoredPointsOmitThoseThatAStoredSampleHides(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.Cluster.Append(labels.FromStrings("__name__", "r"), startTime+pane, 100)
	node.WriteSteps(0, 2)
	var times []int64
	require.NoError(t, node.VisitUnstoredPoints(t.Context(), node.GetPublished(), func(points []summary.Series) error {
		times = append(times, points[0].Timestamps...)
		return nil
	}))
	require.Equal(t, []int64{startTime, startTime + 2*pane}, times)
}

func TestBackupOmitsTheSelectedPointsOnlyIfAllTheirInputsAreDeleted(t *testing.T) {
	for isStillWritten, expectedCount := range map[bool]int{false: 0, true: 6} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`))
		node.Write("load", "b", startTime, 10)
		node.WriteSteps(0, 4)
		require.False(t, node.commitDeletion(`{instance="b"}`))
		if isStillWritten {
			node.Write("load", "b", startTime+5*pane, 20)
		}
		node.WriteSteps(5, 10)
		count := 0
		require.NoError(t, node.VisitUnstoredPoints(t.Context(), node.GetPublished(), func(points []summary.Series) error {
			for _, series := range ruleeval.SliceSeries(points, startTime+4*pane, startTime+10*pane) {
				if series.Labels.Get("instance") == "b" {
					count += len(series.Timestamps)
				}
			}
			return nil
		}))
		require.Equal(t, expectedCount, count)
	}
}

// Host b goes on writing, also a late sample, and has one in an open pane when the deletion begins.
func TestBackupHasThePointsThatTheSourceStoresAfterAPendingDeletion(t *testing.T) {
	const ruleFile = `groups: [{name: g, rules: [
		{record: r, expr: sum(load)}, {record: window, expr: 'sum by (instance) (sum_over_time(load[2m]))'}, {record: reader, expr: 'sum(sum_over_time(window[1m]))'},
		{record: accumulated, expr: (sum(accumulated) or vector(0)) + sum(load)}, {record: unrelated, expr: vector(1)}]}]`
	node := startNode(rulestest.NewFixture(t, ruleFile))
	node.Write("load", "b", startTime, 10)
	node.Write("load", "c", startTime+pane, 100)
	node.Write("load", "b", startTime+5*pane, 20)
	node.WriteSteps(0, 4)
	require.False(t, node.commitDeletion(`{instance="b"}`))
	node.Write("load", "b", startTime+3*pane, 40)
	node.WriteSteps(5, 8)
	require.False(t, node.commitDeletion(`load{instance="c"}`))
	node.Write("load", "b", startTime+10*pane, 80)
	node.WriteSteps(9, 12)
	shown := node.QueryRange("r")
	actual := map[string][]float64{}
	require.NoError(t, node.VisitUnstoredPoints(t.Context(), node.GetPublished(), func(points []summary.Series) error {
		for _, series := range ruleeval.SliceSeries(points, startTime+4*pane, startTime+12*pane) {
			actual[series.Labels.String()] = append(actual[series.Labels.String()], slices.DeleteFunc(slices.Clone(series.Values), math.IsNaN)...)
		}
		return nil
	}))
	require.Equal(t, shown, node.QueryRange("r"), "the preview changes no answer")
	node.WriteSteps(13, 90)
	require.Empty(t, node.deletions.getValue().Pending)
	stored, err := node.Config.Summaries.ReadSamples(t.Context(), node.Epoch(), summary.Selection{
		Tenant:      node.Tenant,
		MatcherSets: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", "r|window|reader|accumulated|unrelated")}}, MinTime: startTime + 5*pane, MaxTime: startTime + 12*pane,
	})
	require.NoError(t, err)
	expected := map[string][]float64{}
	for _, series := range stored {
		expected[series.Labels.String()] = slices.DeleteFunc(slices.Clone(series.Values), math.IsNaN)
	}
	require.Equal(t, []float64{141, 141, 141, 141, 41, 81, 81, 81}, expected[`{__name__="r"}`])
	require.Equal(t, expected, actual)
}

// The preview gathers the raw inputs, which a query of the rule does not. The last assertion is an expected failure.
func TestBackupNamesThePointsThatKeepTheDeletedShare(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, rules: [{record: r, expr: sum(load)}, {record: unrelated, expr: vector(1)}]}]`))
	node.Write("load", "b", startTime, 10)
	node.WriteSteps(0, 4)
	require.False(t, node.commitDeletion(`{instance="b"}`))
	node.WriteSteps(5, 8)
	node.Engine = rulestest.InterceptedEngine{Engine: node.Engine, Intercept: func(ctx context.Context, _ []query.BatchQuery) error {
		if len(getPreview(ctx)) > 0 {
			return query.ErrMemoryLimit.Errorf("injected failure")
		}
		return nil
	}}
	lastValues := map[string]float64{}
	err := node.VisitUnstoredPoints(t.Context(), node.GetPublished(), func(points []summary.Series) error {
		lastValues[points[0].Labels.Get("__name__")] = points[0].Values[len(points[0].Values)-1]
		return nil
	})
	require.ErrorIs(t, err, ErrPointsOmitted)
	require.ErrorContains(t, err, "r: its points keep the share of a pending deletion")
	require.NotContains(t, err.Error(), "unrelated")
	require.Equal(t, map[string]float64{"r": 11, "unrelated": 1}, lastValues, "the correct value of r is 1")
}
