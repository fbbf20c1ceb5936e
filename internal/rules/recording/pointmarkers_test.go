package recording

import (
	"context"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// smallSummaries has memory for only two panes of the samples of r.
type smallSummaries struct{ query.Summaries }

func (s smallSummaries) ReadSamples(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]summary.Series, error) {
	if selection.IsForRules && selection.MatcherSets[0][0].Value == "r" && selection.MaxTime-selection.MinTime > 2*pane {
		return nil, budget.ErrExhausted.Errorf("the samples do not fit")
	}
	return s.Summaries.ReadSamples(ctx, epoch, selection)
}

func TestDeletionEndsAlthoughItsLastPointsExceedTheMemory(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	for step := range int64(20) {
		node.Write("r", "client", startTime+step*pane, 1)
	}
	node.WriteSteps(0, 19)
	node.Config.Summaries = smallSummaries{node.Config.Summaries}
	require.NoError(t, node.tryDeletion("r", startTime+10*pane, math.MaxInt64, true))
	markers, err := node.readPointMarkers(t.Context(), node.GetPublished(), "r", startTime+19*pane)
	require.NoError(t, err)
	require.Equal(t, map[string]bool{topology.HashSeries(labels.FromStrings("__name__", "r", "instance", "client")): true}, markers)
}

func TestRecordedSeriesOfADeletedInputEndsAlthoughItsNameHasOtherWriters(t *testing.T) {
	for name, otherGroup := range map[string]string{"a client": "", "another interval": ", {name: b, interval: 2m, rules: [{record: r, expr: other + 0}]}"} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load + 0}]}`+otherGroup+`]`))
		for step := range int64(10) {
			if node.Write("load", "deleted", startTime+step*pane, 1000); otherGroup == "" {
				node.Write("r", "client", startTime+step*pane, 10)
			} else {
				node.Write("other", "client", startTime+step*pane, 10)
			}
			node.WriteSteps(step, step)
		}
		require.False(t, node.commitDeletion(`load{instance="deleted"}`), name)
		last := node.writeUntilApplied()
		for _, through := range []int64{last + 1, last + 50} {
			node.WriteSteps((node.Epoch().Watermark-startTime)/pane+1, through)
			require.Equal(t, []float64{1011, 11}, append(node.QueryAt("sum(r)", startTime+9*pane), node.QueryAt("sum(r)", startTime+11*pane)...), "%s, at step %d", name, through)
		}
	}
}
