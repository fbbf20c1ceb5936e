package ingest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func collectResults(ctx context.Context, set *completionSet, expectedCount int) map[int]any {
	results := map[int]any{}
	set.setExpectedCount(expectedCount)
	set.waitUntilComplete(ctx.Done(), nil)
	set.takeCompletions(func(index int, outcome completion) { results[index] = outcome.result })
	set.release()
	return results
}

func TestCompletionSetWaitsForEveryCallback(t *testing.T) {
	for range 1000 {
		set := acquireCompletionSet(4)
		set.callbacks[3]("early", nil)
		go set.callbacks[0]("first", nil)
		go set.callbacks[2]("second", nil)
		require.Equal(t, map[int]any{0: "first", 2: "second", 3: "early"}, collectResults(t.Context(), set, 3))
	}
}

func TestLateCallbackDoesNotReachAnotherRequest(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	abandoned := acquireCompletionSet(2)
	abandoned.callbacks[0]("in time", nil)
	lateCallback := abandoned.callbacks[1]
	require.Equal(t, map[int]any{0: "in time"}, collectResults(canceled, abandoned, 2))

	next := acquireCompletionSet(2)
	lateCallback("late", nil)
	require.Empty(t, collectResults(canceled, next, 1))
}
