package operator_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
)

func TestPassesOfADeepExpressionFitTheBudget(t *testing.T) {
	const seriesCount, depth, stepCount, budgetBytes = 8, 200, 50_000, 128 << 20
	f := newFixture(t, 1, operator.Config{Budget: budget.New(budgetBytes), Workers: 2})
	for series := range seriesCount {
		f.Append(labels.FromStrings("__name__", "x", "instance", fmt.Sprint(series)), start, 1)
	}
	f.Publish(start + minute)
	request := operator.Request{
		Summary: compiler.Summary{Local: "x" + strings.Repeat(" + 1", depth), Merge: cell.Sum},
		Steps:   matrix.Steps{Start: start, Interval: 1, Count: stepCount},
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result := f.evaluate(request)
	runtime.ReadMemStats(&after)
	require.NoError(t, result.Err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(budgetBytes))
	points, err := result.Table.Finalize(cell.Output{})
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]float64{seriesCount * (1 + depth)}, stepCount), points.Values)

	request.Summary.Local = strings.Repeat("(x + 1) + ", 600) + "x"
	require.ErrorIs(t, f.evaluate(request).Err, operator.ErrNeedsGather)
}
