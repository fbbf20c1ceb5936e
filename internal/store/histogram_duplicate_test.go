package store

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

func TestHistogramWithEmptyBucketsOrAnotherHintIsADuplicate(t *testing.T) {
	s := openTestStore(t, Options{})
	id := s.createHost("host", 1)[0]
	appendBuckets := func(hint histogram.CounterResetHint, buckets ...float64) Outcome {
		return s.AppendHistogram(id, testStartTime, &histogram.FloatHistogram{
			CounterResetHint: hint, Count: 3, Sum: 5, PositiveSpans: []histogram.Span{{Length: uint32(len(buckets))}}, PositiveBuckets: buckets,
		}, 0)
	}
	require.Equal(t, Saved, appendBuckets(histogram.NotCounterReset, 1, 2))
	for range 2 { // In the head, and in a block.
		require.Equal(t, Duplicate, appendBuckets(histogram.UnknownCounterReset, 1, 2, 0))
		require.Equal(t, Conflict, appendBuckets(histogram.NotCounterReset, 1, 0, 2))
		require.Equal(t, Conflict, appendBuckets(histogram.GaugeType, 1, 2))
		s.checkpoint()
	}
}
