package recording

import (
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
)

// The paused node has computed its points of steps 0 to 8 before the other deletes those of host b.
func TestPointsThatPrecedeADeletionAreNotWrittenAfterIt(t *testing.T) {
	const deleted = `{instance="b"}`
	for name, runDuringPause := range map[string]func(other *testNode){
		"a pending deletion": func(other *testNode) {
			other.commitDeletion(deleted)
			other.writeUntilApplied()
		},
		"an immediate deletion": func(other *testNode) { require.NoError(other.T, other.tryDeletion(deleted, 0, math.MaxInt64, true)) },
		"points that another node has stored": func(other *testNode) {
			other.WriteSteps(9, 170)
			require.True(other.T, other.deleteTimeRange(deleted, 0, startTime+8*pane))
			require.Zero(other.T, other.deletions.getValue().AppliedEpoch, "the deletion is direct, and sets no store limit")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
			paused, other := startNode(f), startNode(f)
			paused.Write("load", "b", startTime, 10)
			paused.WriteSteps(0, 8)
			var points []summary.Series
			computedAt := paused.GetPublished()
			require.NoError(t, paused.VisitUnstoredPoints(t.Context(), computedAt, func(visited []summary.Series) error {
				points = ruleeval.MergeSeries(points, visited)
				return nil
			}))
			pause := sync.OnceFunc(func() { runDuringPause(other) })
			paused.Appender = observedAppender{f, func([]ingest.Sample) error { pause(); return nil }}
			for range 2 { // The second write begins after the deletion.
				if err := paused.savePoints(t.Context(), points, false, paused.newLimitCheck(computedAt, computedAt.Watermark)); err != nil {
					require.ErrorIs(t, err, errStoringPaused)
				}
				f.Publish(f.Epoch().Watermark)
				require.Equal(t, []float64{9}, other.QueryAt("count_over_time(r[1h])", startTime+8*pane), "only host a has points")
			}
		})
	}
}

// The paused node has not noticed that another has stored its name, whose input is deleted afterwards.
func TestResumedRecorderDoesNotComputeStoredStepsAgain(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'absent(load{instance="a"})'}]}]`)
	paused, other := startNode(f), startNode(f)
	paused.WriteSteps(0, 8)
	other.WriteSteps(9, 100)
	f.DeleteSeries("load")
	f.DeletionCount.Store(0) // The series of r is in a partition that the deletion has not matched.
	paused.WriteSteps(101, 110)
	require.Empty(t, paused.QueryAt("count_over_time(r[5m])", startTime+30*pane))
}
