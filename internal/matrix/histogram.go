package matrix

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// NormalizeHistogram returns sample, or a copy, that is safe to pass to Prometheus's functions.
// previous is the result for the preceding histogram of the series that is not a stale marker, or nil.
//
// Those functions trust a reset hint, but a sender's hint may refer to another predecessor. So, as in
// Prometheus's storage, the counts decide. A ZeroThreshold of NaN, which earlier releases
// saved, would make them loop forever. It counts as 0. An empty span can make them panic, and is removed.
func NormalizeHistogram(sample, previous *histogram.FloatHistogram) *histogram.FloatHistogram {
	isEmpty := func(span histogram.Span) bool { return span.Length == 0 }
	if slices.ContainsFunc(sample.PositiveSpans, isEmpty) || slices.ContainsFunc(sample.NegativeSpans, isEmpty) {
		sample = sample.Copy()
		sample.PositiveSpans, sample.NegativeSpans = removeEmptySpans(sample.PositiveSpans), removeEmptySpans(sample.NegativeSpans)
	}
	hint := sample.CounterResetHint
	if (hint == histogram.UnknownCounterReset || hint == histogram.GaugeType) && !math.IsNaN(sample.ZeroThreshold) {
		return sample
	}
	normalized := *sample
	if math.IsNaN(sample.ZeroThreshold) {
		normalized.ZeroThreshold = 0
	}
	if hint != histogram.GaugeType {
		normalized.CounterResetHint = histogram.UnknownCounterReset
	}
	// No function looks for a reset before the first sample of a window.
	if hint == histogram.NotCounterReset && (previous == nil || !normalized.DetectReset(previous)) {
		normalized.CounterResetHint = hint
	}
	return &normalized
}

// removeEmptySpans overwrites spans. Unlike Compact, it keeps the empty buckets, which Prometheus compares.
func removeEmptySpans(spans []histogram.Span) []histogram.Span {
	kept, offset := spans[:0], int32(0)
	for _, span := range spans {
		if offset += span.Offset; span.Length > 0 {
			kept, offset = append(kept, histogram.Span{Offset: offset, Length: span.Length}), 0
		}
	}
	return kept
}
