package query

import (
	"context"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/operator/window"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Condenser is an optional interface of Views, for long windows.
type Condenser interface {
	// ReadCondensed is Views.ReadSamples with fewer samples. It may return nil to decline.
	ReadCondensed(ctx context.Context, published topology.Published, request CondensedRead) (*Condensed, error)
}

// CondensedRead allows the samples of a series in (After, Through], which is in every window, to be
// replaced by others with the same exact result of Function: window.Sum, window.Minimum or window.Maximum.
type CondensedRead struct {
	summary.Selection
	After, Through int64
	Function       window.Function
}

// Condensed is the result of a CondensedRead.
type Condensed struct {
	Series []summary.Series
	// OmittedCounts is parallel to Series, or nil if no sample is omitted.
	OmittedCounts []int64
}

func (c *Condensed) getOmittedCount(row int) int64 {
	if c.OmittedCounts == nil {
		return 0
	}
	return c.OmittedCounts[row]
}

// condensingFunctions gives the CondensedRead.Function of each function that has one.
var condensingFunctions = map[window.Function]window.Function{
	window.Sum: window.Sum, window.Average: window.Sum, window.Count: window.Sum, window.Present: window.Sum,
	window.Minimum: window.Minimum, window.Maximum: window.Maximum,
}

// readWindows returns the input of a call of a range-vector function.
func (v *evaluation) readWindows(call *compiler.Node, steps matrix.Steps) (*Condensed, error) {
	node := getRangeInput(call)
	function, hasKernel := window.LookUpFunction(call.Expression.(*parser.Call).Func.Name)
	condensing, canCondense := condensingFunctions[function]
	condenser, hasCondenser := v.engine.config.Views.(Condenser)
	_, isNative := v.getWindowSpec(node, function)
	selector, _ := v.getSelector(node)
	if hasKernel && canCondense && hasCondenser && isNative && node.Kind == compiler.KindRangeSelector &&
		v.published.Watermark != 0 && v.isView(selector.LabelMatchers) {
		ends, length := v.getWindows(node, steps)
		condensed, err := condenser.ReadCondensed(v.ctx, v.published, CondensedRead{v.getSelection(node, steps), ends.End() - length, ends.Start, condensing})
		if err != nil {
			return nil, err
		} else if condensed != nil && !hasHistogramSamples(condensed.Series) {
			return condensed, v.reserveMemory(pointBytes * countSamples(condensed.Series))
		}
	}
	samples, err := v.readSamples(node, steps)
	return &Condensed{Series: samples}, err
}

// evaluateWindows is kernel.Evaluate for windows that each lack omittedCount samples.
func evaluateWindows(function window.Function, kernel *window.Kernel, series *window.Series, omittedCount int64, results []float64) {
	switch {
	case omittedCount != 0 && function == window.Count:
		kernel.VisitWindows(series, func(step int, values []float64) { results[step] = float64(int64(len(values)) + omittedCount) })
	case omittedCount != 0 && function == window.Average:
		var sum exactsum.Sum
		kernel.VisitWindows(series, func(step int, values []float64) {
			sum.Reset()
			sum.AddAll(values)
			results[step] = sum.Mean(int64(len(values)) + omittedCount)
		})
	default:
		kernel.Evaluate(series, results)
	}
}
