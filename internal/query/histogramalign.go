package query

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/nativehistogram"
	"panedb/internal/operator/vector"
	"panedb/internal/summary"
)

// This file repeats, over aligned terms, the points in which Prometheus may have counted a bucket twice.

// correctHistogramJoin corrects result, which is Prometheus's sum or difference of two vectors.
func correctHistogramJoin(result *matrix.Matrix, join *parser.BinaryExpr, left, right *matrix.Matrix) (*matrix.Matrix, error) {
	if result.Histograms == nil || !nativehistogram.NeedsAlignment(left.Histograms, right.Histograms) {
		return result, nil
	}
	// The same join over row numbers finds the two terms of each point.
	pairs, err := vector.Binary(parser.ADD, join.VectorMatching, false, numberHistogramRows(left, right.RowCount()), numberHistogramRows(right, 1))
	if err != nil {
		return nil, err
	}
	combine := (*histogram.FloatHistogram).Add
	if join.Op == parser.SUB {
		combine = (*histogram.FloatHistogram).Sub
	}
	result = result.SortRows()
	for pairRow, set := range pairs.Labels {
		row, found := slices.BinarySearchFunc(result.Labels, set, labels.Compare)
		for step, pair := range pairs.Row(pairRow) {
			if !found || matrix.IsAbsent(pair) || result.Histogram(row, step) == nil {
				continue
			}
			terms := []*histogram.FloatHistogram{left.Histogram(int(pair)/right.RowCount(), step), right.Histogram(int(pair)%right.RowCount(), step)}
			if !nativehistogram.NeedsAlignment(terms) {
				continue
			}
			terms = nativehistogram.AlignZeroThresholds(terms)
			corrected, _, _, err := combine(terms[0].Copy(), terms[1])
			if err != nil {
				return nil, ErrEvaluation.Errorf("%w", err)
			}
			corrected.CounterResetHint = result.Histogram(row, step).CounterResetHint
			result.SetHistogram(row, step, corrected.Compact(0))
		}
	}
	return result, nil
}

// numberHistogramRows returns a matrix that has, for each histogram of input, its row times factor.
func numberHistogramRows(input *matrix.Matrix, factor int) *matrix.Matrix {
	numbers := matrix.New(input.Steps, input.Labels)
	for index, point := range input.Histograms {
		if point != nil {
			numbers.Values[index] = float64(index / input.Steps.Count * factor)
		}
	}
	return numbers
}

// subtractsSamples reports whether the range-vector function of node returns differences of histograms.
func subtractsSamples(node *compiler.Node) bool {
	return slices.ContainsFunc([]string{"rate", "increase", "delta", "irate", "idelta"}, node.IsCallOf)
}

// correctHistogramWindows corrects result, which is Prometheus's value of node over the samples of selectorNode.
// node is a function with one operand, or selectorNode itself.
func (v *evaluation) correctHistogramWindows(result *matrix.Matrix, node, selectorNode *compiler.Node, samples []summary.Series) (*matrix.Matrix, error) {
	result = result.SortRows()
	repetition, dropName := *v, newGrouper(nil, true)
	repetition.annotations = nil // The first run has given them.
	for index, series := range samples {
		if !nativehistogram.NeedsAlignment(series.Histograms) {
			continue
		}
		if node != selectorNode {
			series.Labels = dropName(series.Labels)
		}
		row, found := slices.BinarySearchFunc(result.Labels, series.Labels, labels.Compare)
		for step := 0; found && step < result.Steps.Count; step++ {
			if point := result.Histogram(row, step); point != nil {
				corrected, err := repetition.repeatWindow(point, node, selectorNode, samples[index:index+1], result.Steps.Slice(step, step+1))
				if err != nil {
					return nil, err
				}
				result.SetHistogram(row, step, corrected)
			}
		}
	}
	return result, nil
}

// repeatWindow returns the corrected point of one series at one step.
func (v *evaluation) repeatWindow(point *histogram.FloatHistogram, node, selectorNode *compiler.Node, series []summary.Series, step matrix.Steps) (*histogram.FloatHistogram, error) {
	minTime, maxTime := v.getSampleRange(selectorNode, step)
	source := &fallbackSource{}
	expression := v.newSelectorInput(selectorNode, selectTimeRange(series, minTime, maxTime), source)
	window := &source.inputs[0][0]
	isCounter := slices.ContainsFunc([]string{"rate", "increase", "irate"}, node.IsCallOf)
	if window.Histograms = nativehistogram.AlignWindow(window.Histograms, point, isCounter); window.Histograms == nil {
		return point, v.ctx.Err()
	}
	if node != selectorNode {
		expression = replaceOperands(node.Expression, []parser.Expr{expression})
	}
	repeated, err := v.runFallbackToMatrix(expression, source, step, v.request.getLookbackDelta())
	if err != nil || repeated.Histograms == nil {
		return point, err
	}
	corrected := new(*repeated.Histogram(0, 0))
	corrected.CounterResetHint = point.CounterResetHint
	return corrected, nil
}
