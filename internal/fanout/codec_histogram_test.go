package fanout

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

func TestEncodedHistogramKeepsNegativeZeros(t *testing.T) {
	zero := math.Copysign(0, -1)
	var encoder wire.Encoder
	encodeHistograms(&encoder, []*histogram.FloatHistogram{{Count: zero, Sum: zero, ZeroThreshold: zero, ZeroCount: zero}})
	decoded := decodeHistograms(wire.NewDecoder(encoder.Bytes), 1)[0]
	for _, value := range []float64{decoded.Count, decoded.Sum, decoded.ZeroThreshold, decoded.ZeroCount} {
		require.Equal(t, math.Float64bits(zero), math.Float64bits(value))
	}
}
