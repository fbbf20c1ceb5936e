package query

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/store"
	"panedb/internal/summary"
)

// pointBytes is the size of a promql.FPoint.
const pointBytes = 16

func isRangeVector(node *compiler.Node) bool {
	return node.Kind == compiler.KindRangeSelector || node.Kind == compiler.KindSubquery
}

// getSelector returns the selector of a selector node, or one that has the
// modifiers of a subquery node, and the node's range.
func (v *evaluation) getSelector(node *compiler.Node) (*parser.VectorSelector, time.Duration) {
	switch expression := node.Expression.(type) {
	case *parser.MatrixSelector:
		return expression.VectorSelector.(*parser.VectorSelector), expression.Range
	case *parser.SubqueryExpr:
		return &parser.VectorSelector{OriginalOffset: expression.OriginalOffset}, expression.Range
	}
	return node.Expression.(*parser.VectorSelector), time.Duration(v.request.getLookbackDelta()) * time.Millisecond
}

// getWindows returns the end of the window of a selector or subquery node at
// each step, and its length. An @ modifier gives one end for all steps.
func (v *evaluation) getWindows(node *compiler.Node, steps matrix.Steps) (ends matrix.Steps, length int64) {
	selector, window := v.getSelector(node)
	ends = v.applyFixedTime(node.Shift, steps)
	ends.Start -= selector.OriginalOffset.Milliseconds()
	return ends, window.Milliseconds()
}

// getSubquerySteps returns the multiples of the subquery's step in its windows.
func (v *evaluation) getSubquerySteps(node *compiler.Node, steps matrix.Steps) (matrix.Steps, error) {
	inputSteps := node.GetSubquery().GetInputSteps(v.applyFixedTime(node.Shift, steps))
	return inputSteps, v.engine.config.Limits.checkSteps("subquery", int64(inputSteps.Count))
}

// readSamples returns, in label order, the samples that a selector or subquery
// node can see from any of the steps. Raw samples include stale markers.
func (v *evaluation) readSamples(node *compiler.Node, steps matrix.Steps) ([]summary.Series, error) {
	if node.Kind == compiler.KindSubquery {
		return v.evaluateSubquery(node, steps)
	}
	selection := v.getSelection(node, steps)
	if v.published.Watermark == 0 || selection.MaxTime < selection.MinTime {
		return nil, nil
	}
	if minTime, maxTime := v.getSampleRange(node, steps.Slice(0, 1)); maxTime < selection.MaxTime && !v.isView(selection.MatcherSets[0]) {
		selection.Stride = store.Stride{Width: maxTime - minTime + 1, Interval: steps.Interval}
	}
	samples, err := v.readSelection(selection)
	if err != nil {
		return nil, err
	}
	if node.KeepsSeriesApart {
		samples = addTypeAndUnitLabel(samples)
	}
	// Twice, for the copy that the fallback or the result may need.
	return samples, v.reserveMemory(2 * pointBytes * countSamples(samples))
}

// getSampleRange returns the inclusive times of the samples that the windows of node read at steps.
func (v *evaluation) getSampleRange(node *compiler.Node, steps matrix.Steps) (minTime, maxTime int64) {
	ends, length := v.getWindows(node, steps)
	var margin int64
	if selector, _ := v.getSelector(node); selector.Anchored || selector.Smoothed {
		margin = v.request.getLookbackDelta()
	}
	return ends.Start - length + 1 - margin, ends.End() + margin
}

func (v *evaluation) getSelection(node *compiler.Node, steps matrix.Steps) summary.Selection {
	minTime, maxTime := v.getSampleRange(node, steps)
	selector, _ := v.getSelector(node)
	return summary.Selection{
		Tenant:      v.engine.config.Tenant,
		MatcherSets: [][]*labels.Matcher{selector.LabelMatchers},
		MinTime:     minTime,
		MaxTime:     min(maxTime, v.published.Watermark),
		MaxBytes:    max(1, (v.engine.config.Limits.MaxMemoryBytes-v.memory.GetBytes())/2),
	}
}

func (v *evaluation) isView(matchers []*labels.Matcher) bool {
	return v.engine.config.Views != nil && !v.request.ignoresViews && v.engine.config.Views.IsView(matchers)
}

func (v *evaluation) readSelection(selection summary.Selection) (samples []summary.Series, err error) {
	if v.isView(selection.MatcherSets[0]) {
		samples, err = v.engine.config.Views.ReadSamples(v.ctx, v.published, selection)
	} else {
		samples, err = v.engine.config.Summaries.ReadSamples(v.ctx, v.published.Epoch, selection)
	}
	// selection.MaxBytes is only a part of the flag's value.
	return samples, fanout.ExplainLimit(err, "the selection", v.engine.config.Limits.MaxMemoryBytes)
}

func (v *evaluation) evaluateSubquery(node *compiler.Node, steps matrix.Steps) ([]summary.Series, error) {
	inputSteps, err := v.getSubquerySteps(node, steps)
	if err != nil {
		return nil, err
	}
	if v.slicesSubqueries {
		return v.collectSubqueryPoints(node.Inputs[0], inputSteps)
	}
	input, err := v.evaluate(node.Inputs[0], inputSteps)
	if err != nil {
		return nil, err
	}
	return viewAsSamples(input.SortRows()), v.reserveMemory(pointBytes * int64(len(input.Values)))
}

// clearResetHints makes counter resets be detected again in the result of a
// subquery: a hint refers to the previous raw sample, not to the previous step.
func clearResetHints(samples promql.Matrix) {
	for _, series := range samples {
		for i, point := range series.Histograms {
			if point.H.CounterResetHint != histogram.GaugeType {
				cleared := *point.H
				cleared.CounterResetHint = histogram.UnknownCounterReset
				series.Histograms[i].H = &cleared
			}
		}
	}
}

// evaluateRangeVector returns the result of an instant query whose root is a
// range selector or a subquery.
func (v *evaluation) evaluateRangeVector(node *compiler.Node, steps matrix.Steps) (promql.Matrix, error) {
	samples, err := v.readSamples(node, steps)
	if err != nil {
		return nil, err
	}
	if selector, _ := v.getSelector(node); !selector.Anchored && !selector.Smoothed {
		return slices.DeleteFunc(convertSamples(samples, isPoint), func(series promql.Series) bool { return len(series.Floats)+len(series.Histograms) == 0 }), nil
	}
	source := &fallbackSource{}
	result, err := v.runFallback(v.newSelectorInput(node, samples, source), source, steps, v.request.getLookbackDelta())
	if err != nil {
		return nil, err
	}
	return result.(promql.Matrix), nil
}
