package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/summary"
	"panedb/internal/work"
)

// This file evaluates the selectors and range-vector functions that are not
// pushed down: those over subqueries, views and native histograms. Floats go
// through the same kernels as in a partition.

// evaluateSelector evaluates an instant selector over raw samples. node is the
// selector node itself, or the call of timestamp on it.
func (v *evaluation) evaluateSelector(node, selectorNode *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	samples, err := v.readSamples(selectorNode, steps)
	if err != nil {
		return nil, err
	}
	ticket, err := v.admitWindows(selectorNode, samples, steps)
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	spec, isNative := v.getWindowSpec(selectorNode, window.Instant)
	if node != selectorNode {
		spec.Function = window.Timestamp
	}
	if isNative && !hasHistogramSamples(samples) {
		return v.applyKernel(spec, node, &Condensed{Series: samples}, steps)
	}
	source := &fallbackSource{}
	expression := v.newSelectorInput(selectorNode, samples, source)
	if node != selectorNode {
		expression = replaceOperands(node.Expression, []parser.Expr{expression})
	}
	result, err := v.runFallbackToMatrix(expression, source, steps, v.request.getLookbackDelta())
	if selector, _ := v.getSelector(selectorNode); err != nil || !selector.Smoothed {
		return result, err
	}
	return v.correctHistogramWindows(result, node, selectorNode, samples)
}

// getWindowSpec returns the window of a selector or subquery node, and whether
// it has no modifier that the kernels lack.
func (v *evaluation) getWindowSpec(node *compiler.Node, function window.Function) (spec window.Spec, isNative bool) {
	selector, width := v.getSelector(node)
	isNative = node.Shift == compiler.Shift{} && !selector.Anchored && !selector.Smoothed && width%time.Millisecond == 0
	return window.Spec{Function: function, Width: width.Milliseconds(), Offset: selector.OriginalOffset.Milliseconds()}, isNative
}

func getRangeInput(node *compiler.Node) *compiler.Node {
	return node.Inputs[slices.IndexFunc(node.Inputs, isRangeVector)]
}

func (v *evaluation) evaluateRangeFunction(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	input, err := v.readWindows(node, steps)
	if err != nil {
		return nil, err
	}
	return v.applyRangeFunction(node, input, steps)
}

// strictFunctions are those whose float results docs/promql.md defines more
// strictly than Prometheus does: exact sums, and -0 below +0.
var strictFunctions = []window.Function{window.Sum, window.Average, window.Minimum, window.Maximum, window.Quantile}

func (v *evaluation) applyRangeFunction(node *compiler.Node, input *Condensed, steps matrix.Steps) (*matrix.Matrix, error) {
	samples := input.Series
	inputs, err := v.evaluateInputs(node, steps)
	if err != nil {
		return nil, err
	}
	ticket, err := v.admitWindows(getRangeInput(node), samples, steps)
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	if node.IsCallOf(compiler.PooledQuantileFunction) {
		v.checkQuantiles(inputs[0].Values, node.Inputs[0].Expression)
		output := cell.Output{Function: cell.OutputQuantile, Quantile: inputs[0].Values[0]}
		return v.poolWindows(cell.Sketch, output, newGrouper(node.ListTexts(), false), node.Inputs[1], samples, steps)
	}
	function, hasKernel := window.LookUpFunction(node.Expression.(*parser.Call).Func.Name)
	spec, isNative := v.getWindowSpec(getRangeInput(node), function)
	for _, parameter := range inputs {
		if parameter != nil {
			spec.Parameter = parameter.Values[0]
			isNative = isNative && !slices.ContainsFunc(parameter.Values[1:], func(other float64) bool { return other != spec.Parameter })
		}
	}
	isMixed := hasHistogramSamples(samples)
	if !hasKernel || !isNative || isMixed && !slices.Contains(strictFunctions, function) {
		return v.applyGeneralWindows(node, inputs, samples, steps)
	}
	floats, err := v.applyKernel(spec, node, input, steps)
	if err != nil || !isMixed {
		return floats, err
	}
	mixed, err := v.applyGeneralWindows(node, inputs, samples, steps)
	return overlayFloats(mixed, floats), err
}

// applyGeneralWindows evaluates the range-vector function of node over floats and histograms.
func (v *evaluation) applyGeneralWindows(node *compiler.Node, inputs []*matrix.Matrix, samples []summary.Series, steps matrix.Steps) (*matrix.Matrix, error) {
	result, err := v.applyWindowFallback(node, inputs, samples, steps)
	isMean := node.IsCallOf("avg_over_time")
	switch {
	case err != nil || result.Histograms == nil:
	case subtractsSamples(node):
		return v.correctHistogramWindows(result, node, getRangeInput(node), samples)
	case isMean || node.IsCallOf("sum_over_time"):
		return v.overlayWindowHistograms(result, getRangeInput(node), samples, isMean)
	}
	return result, err
}

// applyKernel evaluates node, whose function is spec, over the float samples.
func (v *evaluation) applyKernel(spec window.Spec, node *compiler.Node, input *Condensed, steps matrix.Steps) (*matrix.Matrix, error) {
	samples := input.Series
	if err := v.checkMemory(getMatrixBytes(len(samples), steps.Count)); err != nil {
		return nil, err
	}
	result := matrix.New(steps, make([]labels.Labels, len(samples)))
	err := v.visitSeries(spec, samples, steps, func(row int, kernel *window.Kernel, series *window.Series) {
		evaluateWindows(spec.Function, kernel, series, input.getOmittedCount(row), result.Row(row))
	})
	for row, series := range samples {
		result.Labels[row] = series.Labels
		if !result.IsRowEmpty(row) {
			v.annotateWindow(spec, node, series.Labels.Get(model.MetricNameLabel))
		}
	}
	if err != nil || spec.Function.KeepsName() {
		return result, err
	}
	return vector.Relabel(result, vector.DropName)
}

func (v *evaluation) annotateWindow(spec window.Spec, node *compiler.Node, metricName string) {
	switch spec.Function {
	case window.Rate, window.Increase:
		if !compiler.MayBeCounter(metricName) {
			v.annotations.Add(annotations.NewPossibleNonCounterInfo(metricName, node.Inputs[0].Expression.PositionRange()))
		}
	case window.Quantile:
		v.checkQuantiles([]float64{spec.Parameter}, node.Inputs[0].Expression)
	}
}

// visitSeries calls visit with the float samples of each series that has any.
func (v *evaluation) visitSeries(spec window.Spec, samples []summary.Series, steps matrix.Steps, visit func(row int, kernel *window.Kernel, series *window.Series)) error {
	return work.RunWithProgress(v.ctx, 1, func(ctx context.Context, progress *work.Progress) error {
		var series window.Series
		var finishedCount, sampleCount float64
		part, totalCount := progress.BeginPart(1), float64(countSamples(samples))
		kernel := window.Kernel{Interrupt: ctx.Done(), ReportProgress: func(fraction float64) {
			part.ReportProgress((finishedCount + fraction*sampleCount) / totalCount)
		}}
		kernel.Reset(spec, steps)
		for row := 0; row < len(samples) && ctx.Err() == nil; row++ {
			finishedCount, sampleCount = finishedCount+sampleCount, float64(len(samples[row].Timestamps))
			if floats := dropHistogramSamples(samples[row]); len(floats.Timestamps) > 0 {
				series.Reset(floats.Timestamps, floats.Values, 0, true)
				visit(row, &kernel, &series)
			}
		}
		return ctx.Err()
	})
}

// poolWindows merges the floats in the windows of rangeNode, across the series
// of each group, with no intermediate rounding.
func (v *evaluation) poolWindows(merge cell.Merge, output cell.Output, getGroup func(labels.Labels) labels.Labels, rangeNode *compiler.Node, samples []summary.Series, steps matrix.Steps) (*matrix.Matrix, error) {
	table := cell.NewTable(cell.Spec{Merge: merge}, steps)
	groups := make([]int, len(samples))
	for row, series := range samples {
		groups[row] = table.Group(getGroup(series.Labels))
		if err := v.checkMemory(4 * getMatrixBytes(table.GroupCount(), steps.Count)); err != nil {
			return nil, err
		}
	}
	spec, _ := v.getWindowSpec(rangeNode, window.Sum) // The compiler has hoisted any shift.
	var growth cell.GrowthCounter
	var memoryErr error
	var reservedBytes int64
	err := v.visitSeries(spec, samples, steps, func(row int, kernel *window.Kernel, series *window.Series) {
		// Unlike a sketch, sum_over_time has no float result for a window with a histogram.
		hasHistogram := func(int) bool { return false }
		if merge == cell.Sum && samples[row].Histograms != nil {
			hasHistogram = newHistogramFinder(spec, samples[row], steps)
		}
		kernel.VisitWindows(series, func(step int, values []float64) {
			if memoryErr != nil || hasHistogram(step) {
				return
			}
			table.AddSamples(groups[row], step, values)
			if growth.AddBuckets(len(values)) {
				bytes := max(int64(table.Bytes()), reservedBytes)
				memoryErr, reservedBytes = v.reserveMemory(bytes-reservedBytes), bytes
			}
		})
	})
	if err := cmp.Or(err, memoryErr); err != nil {
		return nil, err
	}
	return table.Finalize(output)
}

// newHistogramFinder returns a function that reports whether the window of a step holds a histogram of series.
func newHistogramFinder(spec window.Spec, series summary.Series, steps matrix.Steps) func(step int) bool {
	var timestamps []int64
	for i, sample := range series.Histograms {
		if sample != nil && isPoint(0, sample) {
			timestamps = append(timestamps, series.Timestamps[i])
		}
	}
	return func(step int) bool {
		minTime, maxTime := spec.GetSampleRange(steps.Slice(step, step+1))
		index, _ := slices.BinarySearch(timestamps, minTime)
		return index < len(timestamps) && timestamps[index] <= maxTime
	}
}

// evaluateSumOfWindowSums rounds sum(sum_over_time(...)) once. The two operators
// also run one after the other, for their errors and their histograms.
func (v *evaluation) evaluateSumOfWindowSums(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	aggregation, rangeNode := node.Expression.(*parser.AggregateExpr), node.Inputs[0].Inputs[0]
	input, err := v.readWindows(node.Inputs[0], steps)
	if err != nil {
		return nil, err
	}
	windowSums, err := v.applyRangeFunction(node.Inputs[0], input, steps)
	if err != nil {
		return nil, err
	}
	result, err := v.applyAggregation(node, []*matrix.Matrix{windowSums.SortRows()})
	if err != nil {
		return nil, err
	}
	dropName, regroup := newGrouper(nil, true), newGrouper(aggregation.Grouping, aggregation.Without)
	getGroup := func(set labels.Labels) labels.Labels { return regroup(dropName(set)) }
	exact, err := v.poolWindows(cell.Sum, cell.Output{}, getGroup, rangeNode, input.Series, steps)
	if err != nil {
		return nil, err
	}
	return overlayFloats(result, exact), nil
}
