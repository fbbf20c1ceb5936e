package rules

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/summary"
)

// unfencedAppender fails FenceWrites.
type unfencedAppender struct{ Appender }

func (unfencedAppender) FenceWrites(context.Context) error {
	return ingest.ErrUnavailable.Errorf("partition 0 has no leader")
}

// The paused node has computed and filtered its points of steps 0 to 8 before the other deletes those of host b.
func TestPointsThatPrecedeADeletionAreNotWrittenAfterIt(t *testing.T) {
	const deleted = `r{instance="b"}`
	for name, runDuringPause := range map[string]func(other *testNode){
		"unstored points": func(other *testNode) { other.deleteKeepingPoints(deleted) },
		"the first attempt fails before its fence": func(other *testNode) {
			other.appender = unfencedAppender{other.fixture}
			require.Error(other.t, other.tryDeletion(deleted))
			other.appender = other.fixture
			other.deleteKeepingPoints(deleted)
		},
		"points that another node has stored": func(other *testNode) {
			other.writeSteps(9, 110)
			other.deleteKeepingPoints(deleted)
		},
		"points that a deletion of their input has stored": func(other *testNode) {
			other.deleteKeepingPoints(`load{instance="b"}`)
			other.deleteKeepingPoints(deleted)
		},
		"the record of the deletion has expired": func(other *testNode) {
			other.deleteKeepingPoints(deleted)
			other.writeSteps(9, 110)
			other.write("load", "c", startTime+110*pane, 1)
			other.writeSteps(111, 111)
			other.deleteKeepingPoints(`load{instance="c"}`)
			require.Len(other.t, other.getRuleSet().rules[0].frozen, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
				f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
				paused, other := f.startNode(), f.startNode()
				paused.write("load", "b", startTime, 10)
				paused.writeSteps(0, 8)
				var points []summary.Series
				require.NoError(t, paused.VisitUnstoredPoints(t.Context(), paused.getPublished(), func(visited []summary.Series) error {
					points = mergeSeries(points, visited)
					return nil
				}))
				paused.appender = observedAppender{f, sync.OnceFunc(func() { runDuringPause(other) })}
				for range 2 { // The second write begins after the deletion.
					require.NoError(t, paused.savePoints(t.Context(), points, false))
					f.Publish(f.Epoch().Watermark)
					require.Empty(t, other.queryAt("count_over_time("+deleted+"[1h])", startTime+8*pane))
				}
				other.deleteSeries("load")
				f.Publish(f.Epoch().Watermark)
				require.Equal(t, []float64{9}, other.queryAt("count_over_time(r[1h])", startTime+8*pane), "the points of host a are stored")
			})
		})
	}
}

func TestDeletionStoresNoPointThatAConcurrentOneHasDeleted(t *testing.T) {
	f := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node, other := f.startNode(), f.startNode()
	node.writeSteps(0, 8)
	other.appender = observedAppender{f, sync.OnceFunc(func() { node.deleteKeepingPoints("r") })}
	other.deleteKeepingPoints("load")
	require.Empty(t, node.queryInstant("count_over_time(r[1h])"))
}
