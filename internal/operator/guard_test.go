package operator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/operator"
)

func TestPanicFailsTheCallAndDiscardsTheCache(t *testing.T) {
	f := newFixture(t, 1, operator.Config{Workers: 2})
	f.appendHosts(start, 0, 10)
	request := operator.Request{Summary: compiler.Summary{Local: "m", Merge: cell.Sum}, Steps: f.listLastPanes(1), Recurring: true}
	// More panics than the pool has slots, so that a leaked slot or lock would block.
	for range 6 {
		require.Equal(t, []float64{10}, f.evaluateValues(request))
		require.Positive(t, f.evaluator.GetCacheBytes())
		results := f.evaluator.EvaluateRequests(t.Context(), []operator.Partition{{Reader: nil}}, []operator.Request{request})
		require.ErrorIs(t, results[0].Err, errid.ErrInternal)
		require.Zero(t, f.evaluator.GetCacheBytes())
	}
}
