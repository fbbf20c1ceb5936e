package operator

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/nativehistogram"
	"panedb/internal/operator/window"
	"panedb/internal/panics"
	"panedb/internal/store"
)

// This file sums rate, increase and delta over native histograms: the form that
// nearly every query on them has. Prometheus's own function computes each window,
// as it does for raw samples, so both give the same bits. Any other expression,
// and any window that Prometheus annotates, fails with ErrNeedsRawSamples.

// findSummedRate returns the call at the root of a summary if addHistogramRates
// can evaluate it, or nil.
func (x *expression) findSummedRate(tree parser.Expr) *parser.Call {
	if x.spec.Merge != cell.Sum || x.root.kind != relabelNode || x.root.inputs[0].kind != leafNode || !x.root.shape.isPerSeries() {
		return nil
	}
	call, _ := compiler.UnwrapParentheses(tree).(*parser.Call)
	if call == nil || !slices.Contains([]string{"rate", "increase", "delta"}, call.Func.Name) {
		return nil
	}
	return call
}

// addHistogramRates adds the value of call for every series of the shard, float
// or histogram, to a sink.
func (w *worker) addHistogramRates(j *job, call *parser.Call, s *sink, u *unit, reader *store.Reader, steps matrix.Steps) error {
	selector, spec := w.binder.getBinding(j.selectorIndexes[0]), j.leaves[0].window
	w.ids = w.ids[:0]
	for row := range selector.rowCount {
		w.ids = append(w.ids, u.shard.ids[selector.getPosition(row)])
	}
	a := s.acquireAccumulator(j, w)
	defer s.releaseAccumulator(a)
	resolver, firstStep := w.newGroupResolver(j, a), j.steps.CountThrough(steps.Start)-1
	points := make([]float64, steps.Count)
	w.kernel.Reset(spec, steps)
	var err error
	scanErr := w.scanSeries(reader, spec, histogramRateCost, steps, func(row int, samples *store.Samples) {
		var group int32
		if err == nil {
			group, err = resolver.resolveGroup(row)
		}
		switch {
		case err != nil || group < 0:
		case samples.Histograms == nil:
			w.series.Reset(samples.Timestamps, samples.Values, samples.Token, samples.MayHaveNaN)
			w.kernel.Evaluate(&w.series, points)
			a.table.AddRange(int(group), firstStep, points)
		default:
			err = visitHistogramRates(j.call.ctx, call, spec, samples, steps, func(step int, point promql.Sample) error {
				a.table.AddHistogram(int(group), firstStep+step, point.H)
				return j.checkGrowth(a, len(point.H.PositiveBuckets)+len(point.H.NegativeBuckets))
			})
		}
	})
	return cmp.Or(scanErr, err, j.checkMemory(a))
}

// visitHistogramRates calls visit with each point of call over one series.
func visitHistogramRates(ctx context.Context, call *parser.Call, spec window.Spec, samples *store.Samples, steps matrix.Steps, visit func(step int, point promql.Sample) error) error {
	var all []promql.HPoint
	var previous *histogram.FloatHistogram
	for i, sample := range samples.Histograms {
		if sample == nil && !promvalue.IsStaleNaN(samples.Values[i]) {
			return newHistogramError()
		}
		if sample != nil && !promvalue.IsStaleNaN(sample.Sum) {
			previous = matrix.NormalizeHistogram(sample, previous)
			all = append(all, promql.HPoint{T: samples.Timestamps[i], H: previous})
		}
	}
	// The offset is applied here, because the engine has not prepared call.
	arguments := parser.Expressions{&parser.MatrixSelector{
		VectorSelector: &parser.VectorSelector{}, Range: compiler.UnwrapParentheses(call.Args[0]).(*parser.MatrixSelector).Range,
	}}
	function, input, helper := promql.FunctionCalls[call.Func.Name], promql.Matrix{{}}, &promql.EvalNodeHelper{}
	from, to, needsAlignment := 0, 0, nativehistogram.NeedsAlignment(samples.Histograms)
	for step := range steps.Count {
		if err := ctx.Err(); err != nil {
			return err
		}
		helper.Ts, helper.Out = steps.Time(step)-spec.Offset, helper.Out[:0]
		for to < len(all) && all[to].T <= helper.Ts {
			to++
		}
		for from < to && all[from].T <= helper.Ts-spec.Width {
			from++
		}
		input[0].Histograms = all[from:to]
		var result promql.Vector
		var notes annotations.Annotations
		// Over raw samples, a panic of the library fails only its own query.
		err := panics.CatchCall(func() {
			if result, notes = function(nil, input, arguments, helper); !needsAlignment || len(result) == 0 {
				return
			}
			if input[0].Histograms = nativehistogram.AlignWindow(all[from:to], result[0].H); input[0].Histograms != nil {
				result, _ = function(nil, input, arguments, helper)
			}
		})
		if err != nil || len(notes) > 0 {
			return newHistogramError()
		}
		helper.Out = result
		if len(result) == 0 {
			continue
		}
		if err := visit(step, result[0]); err != nil {
			return err
		}
	}
	return nil
}
