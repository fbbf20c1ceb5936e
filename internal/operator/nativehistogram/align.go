// Package nativehistogram prepares native histograms for Prometheus's arithmetic, which counts a
// bucket twice if it has to lower the schema of a term and to raise its zero threshold at once.
package nativehistogram

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// NeedsAlignment reports whether terms have several schemas and several zero thresholds. It skips nil terms and stale markers.
func NeedsAlignment(terms ...[]*histogram.FloatHistogram) bool {
	var first *histogram.FloatHistogram
	var hasOtherSchema, hasOtherThreshold bool
	for _, part := range terms {
		for _, term := range part {
			if term == nil || value.IsStaleNaN(term.Sum) {
				continue
			} else if first == nil {
				first = term
			}
			hasOtherSchema = hasOtherSchema || term.Schema != first.Schema
			hasOtherThreshold = hasOtherThreshold || term.ZeroThreshold != first.ZeroThreshold
		}
	}
	return hasOtherSchema && hasOtherThreshold
}

// AlignWindow returns the points over which to repeat a function that has given result over window,
// or nil if result is right. They have result's zero threshold. Since a lower threshold than the previous
// one is a counter reset, each states whether its original was a reset. With isCounter, as for rate, that includes gauges.
func AlignWindow(window []promql.HPoint, result *histogram.FloatHistogram, isCounter bool) []promql.HPoint {
	aligned := slices.Clone(window)
	var terms []*histogram.FloatHistogram
	var termIndexes []int
	var previous *histogram.FloatHistogram
	for index, point := range window {
		if value.IsStaleNaN(point.H.Sum) {
			continue
		}
		term := new(*point.H)
		if previous != nil && (isCounter || term.CounterResetHint != histogram.GaugeType) {
			if term.CounterResetHint = histogram.NotCounterReset; point.H.DetectReset(previous) {
				term.CounterResetHint = histogram.CounterReset
			}
		}
		previous, aligned[index].H = point.H, term
		if term.ZeroThreshold <= result.ZeroThreshold { // The others are no terms of result.
			terms, termIndexes = append(terms, term), append(termIndexes, index)
		}
	}
	if !NeedsAlignment(terms, []*histogram.FloatHistogram{result}) {
		return nil
	}
	for i, term := range AlignZeroThresholds(terms) {
		aligned[termIndexes[i]].H = term
	}
	return aligned
}

// AlignZeroThresholds replaces the elements of terms by copies with the least common zero threshold that splits
// no populated bucket. Each keeps its schema.
func AlignZeroThresholds(terms []*histogram.FloatHistogram) []*histogram.FloatHistogram {
	threshold := 0.0
	for _, term := range terms {
		threshold = max(threshold, term.ZeroThreshold)
	}
	for index := 0; index < len(terms); index++ {
		term := terms[index]
		if term.UsesCustomBuckets() || math.IsNaN(term.ZeroThreshold) {
			break
		}
		if term.ZeroThreshold < threshold {
			empty := &histogram.FloatHistogram{CounterResetHint: term.CounterResetHint, Schema: term.Schema, ZeroThreshold: threshold}
			terms[index], _, _, _ = empty.Add(term) // It fails only for different schemas.
		}
		if terms[index].ZeroThreshold > threshold {
			threshold, index = terms[index].ZeroThreshold, -1
		}
	}
	return terms
}
