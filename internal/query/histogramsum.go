package query

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/operator/nativehistogram"
	"panedb/internal/summary"
)

// overlayHistograms replaces the histogram points of result, which may be nil, by
// the exact sums or means that a pushed-down summary gives. It keeps Prometheus's
// point where the terms have different custom buckets.
func overlayHistograms(result *matrix.Matrix, aggregation *parser.AggregateExpr, input *matrix.Matrix) *matrix.Matrix {
	if result == nil || result.Histograms == nil {
		return result
	}
	result = result.SortRows()
	groupLabels, members := groupRows(aggregation, input)
	for group, set := range groupLabels {
		row, found := slices.BinarySearchFunc(result.Labels, set, labels.Compare)
		for step := 0; found && step < result.Steps.Count; step++ {
			inexact := result.Histogram(row, step)
			if inexact == nil {
				continue
			}
			var terms []*histogram.FloatHistogram
			for _, member := range members[group] {
				if term := input.Histogram(member, step); term != nil {
					terms = append(terms, term)
				}
			}
			result.SetHistogram(row, step, sumHistograms(terms, aggregation.Op == parser.AVG, inexact))
		}
	}
	return result
}

// overlayWindowHistograms corrects the points of result, the sums or means of the windows of
// rangeNode, where the histograms of a window differ in their zero threshold.
func (v *evaluation) overlayWindowHistograms(result *matrix.Matrix, rangeNode *compiler.Node, samples []summary.Series, isMean bool) (*matrix.Matrix, error) {
	result = result.SortRows()
	ends, width := v.getWindows(rangeNode, result.Steps)
	dropName := newGrouper(nil, true)
	for index, series := range samples {
		if !hasSeveralZeroThresholds(listHistogramPoints(series)) {
			continue
		}
		row, found := slices.BinarySearchFunc(result.Labels, dropName(series.Labels), labels.Compare)
		for step := 0; found && step < result.Steps.Count; step++ {
			if err := v.ctx.Err(); err != nil {
				return nil, err
			}
			end := ends.Time(min(step, ends.Count-1))
			terms := listHistogramPoints(selectTimeRange(samples[index:index+1], end-width+1, end)[0])
			if inexact := result.Histogram(row, step); inexact != nil && hasSeveralZeroThresholds(terms) {
				result.SetHistogram(row, step, sumHistograms(terms, isMean, inexact))
			}
		}
	}
	return result, nil
}

func listHistogramPoints(series summary.Series) []*histogram.FloatHistogram {
	return slices.DeleteFunc(slices.Clone(series.Histograms), func(sample *histogram.FloatHistogram) bool { return sample == nil || !isPoint(0, sample) })
}

func hasSeveralZeroThresholds(terms []*histogram.FloatHistogram) bool {
	return slices.ContainsFunc(terms, func(term *histogram.FloatHistogram) bool { return term.ZeroThreshold != terms[0].ZeroThreshold })
}

// sumHistograms returns the exact sum or mean of terms. If they have different
// custom buckets, it returns inexact, which is Prometheus's result.
func sumHistograms(terms []*histogram.FloatHistogram, isMean bool, inexact *histogram.FloatHistogram) *histogram.FloatHistogram {
	var sum exactsum.Histogram
	for _, term := range nativehistogram.AlignZeroThresholds(terms) {
		sum.Add(term)
	}
	divisor := int64(1)
	if isMean {
		divisor = int64(sum.Count())
	}
	exact, isRegular := sum.Divide(divisor)
	if !isRegular {
		return inexact
	}
	exact.CounterResetHint = inexact.CounterResetHint
	return exact
}
