package exactsum

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

// generateHistogram returns small integer counts, which Prometheus adds exactly.
func generateHistogram(random *rand.Rand) *histogram.FloatHistogram {
	generateSide := func() (spans []histogram.Span, buckets []float64) {
		for i := range random.IntN(4) {
			span := histogram.Span{Offset: random.Int32N(6), Length: 1 + random.Uint32N(5)}
			if i == 0 {
				span.Offset -= 6
			}
			for range span.Length {
				buckets = append(buckets, float64(random.IntN(4)))
			}
			spans = append(spans, span)
		}
		return spans, buckets
	}
	term := &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Schema: random.Int32N(3), ZeroThreshold: 1e-9,
		Count: float64(random.IntN(100)), Sum: float64(random.IntN(100) - 50), ZeroCount: float64(random.IntN(3)),
	}
	term.PositiveSpans, term.PositiveBuckets = generateSide()
	term.NegativeSpans, term.NegativeBuckets = generateSide()
	return term
}

func TestHistogramEqualsPrometheusAfterRetraction(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	for range 2000 {
		var total, retracted Histogram
		retracted.Add(generateHistogram(random))
		total.Merge(&retracted)
		var expected *histogram.FloatHistogram
		termCount := 1 + random.IntN(4)
		for range termCount {
			term := generateHistogram(random)
			if random.IntN(2) == 0 {
				total.Add(term)
			} else {
				var part Histogram
				var encoder wire.Encoder
				part.Add(term)
				part.Encode(&encoder)
				decoder := wire.NewDecoder(encoder.Bytes)
				total.Decode(decoder)
				require.NoError(t, decoder.Finish())
			}
			if expected == nil {
				expected = term.Copy()
			} else {
				_, _, _, err := expected.Add(term)
				require.NoError(t, err)
			}
		}
		total.Retract(&retracted)
		actual, isRegular := total.Divide(2)
		require.True(t, isRegular)
		require.Equal(t, termCount, total.Count())
		require.True(t, expected.Div(2).Compact(0).Equals(actual), "expected %v, got %v", expected, actual)
	}
}

func TestHistogramIsExactAndRejectsIncompatibleLayouts(t *testing.T) {
	newTerm := func(count float64, bounds ...float64) *histogram.FloatHistogram {
		return &histogram.FloatHistogram{
			CounterResetHint: histogram.GaugeType, Schema: histogram.CustomBucketsSchema, CustomValues: bounds, Count: count, Sum: count,
			PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{count},
		}
	}
	var total Histogram
	for _, count := range []float64{1e100, 1e50, 1, -1e100, -1e50} {
		total.Add(newTerm(count, 1, 2))
	}
	actual, _ := total.Divide(1)
	require.Equal(t, newTerm(1, 1, 2), actual)
	total.Add(newTerm(1, 1, 3))
	_, isRegular := total.Divide(1)
	require.False(t, isRegular)
}

func FuzzHistogramDecode(f *testing.F) {
	var seed Histogram
	var encoder wire.Encoder
	random := rand.New(rand.NewPCG(7, 7))
	seed.Add(generateHistogram(random))
	seed.Add(generateHistogram(random))
	seed.Encode(&encoder)
	f.Add(encoder.Bytes)
	f.Fuzz(func(_ *testing.T, data []byte) {
		var total Histogram
		total.Decode(wire.NewDecoder(data))
		total.Divide(3)
	})
}
