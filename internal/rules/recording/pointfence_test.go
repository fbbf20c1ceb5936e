package recording

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
)

// unfencedAppender fails FenceWrites.
type unfencedAppender struct{ ruleeval.Appender }

func (unfencedAppender) FenceWrites(context.Context) error {
	return ingest.ErrUnavailable.Errorf("partition 0 has no leader")
}

// The paused node has computed and filtered its points of steps 0 to 8 before the other deletes those of host b.
func TestPointsThatPrecedeADeletionAreNotWrittenAfterIt(t *testing.T) {
	const deleted = `r{instance="b"}`
	for name, runDuringPause := range map[string]func(other *testNode){
		"unstored points": func(other *testNode) { other.deleteKeepingPoints(deleted) },
		"the first attempt fails before its fence": func(other *testNode) {
			other.Appender = unfencedAppender{other.Fixture}
			require.Error(other.T, other.tryDeletion(deleted))
			other.Appender = other.Fixture
			other.deleteKeepingPoints(deleted)
		},
		"points that another node has stored": func(other *testNode) {
			other.WriteSteps(9, 110)
			other.deleteKeepingPoints(deleted)
		},
		"points that a deletion of their input has stored": func(other *testNode) {
			other.deleteKeepingPoints(`load{instance="b"}`)
			other.deleteKeepingPoints(deleted)
		},
		"the record of the deletion has expired": func(other *testNode) {
			other.deleteKeepingPoints(deleted)
			other.WriteSteps(9, 110)
			other.Write("load", "c", startTime+110*pane, 1)
			other.WriteSteps(111, 111)
			other.deleteKeepingPoints(`load{instance="c"}`)
			require.Len(other.T, other.GetRuleSet().CurrentRules[0].Frozen, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
				f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
				paused, other := startNode(f), startNode(f)
				paused.Write("load", "b", startTime, 10)
				paused.WriteSteps(0, 8)
				var points []summary.Series
				require.NoError(t, paused.VisitUnstoredPoints(t.Context(), paused.GetPublished(), func(visited []summary.Series) error {
					points = ruleeval.MergeSeries(points, visited)
					return nil
				}))
				paused.Appender = observedAppender{f, sync.OnceFunc(func() { runDuringPause(other) })}
				for range 2 { // The second write begins after the deletion.
					require.NoError(t, paused.savePoints(t.Context(), points, false))
					f.Publish(f.Epoch().Watermark)
					require.Empty(t, other.QueryAt("count_over_time("+deleted+"[1h])", startTime+8*pane))
				}
				other.DeleteSeries("load")
				f.Publish(f.Epoch().Watermark)
				require.Equal(t, []float64{9}, other.QueryAt("count_over_time(r[1h])", startTime+8*pane), "the points of host a are stored")
			})
		})
	}
}

func TestDeletionStoresNoPointThatAConcurrentOneHasDeleted(t *testing.T) {
	f := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node, other := startNode(f), startNode(f)
	node.WriteSteps(0, 8)
	other.Appender = observedAppender{f, sync.OnceFunc(func() { node.deleteKeepingPoints("r") })}
	other.deleteKeepingPoints("load")
	require.Empty(t, node.QueryInstant("count_over_time(r[1h])"))
}
