package vector

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"panedb/internal/operator/order"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

func TestBucketQuantileEqualsPrometheus(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		var buckets []Bucket
		var reference promql.Buckets
		for i, bound := range []float64{-1, 0, 0.1, 0.1, 0.7, 30, math.Inf(1)} {
			count := []float64{float64(i) + 2*random.Float64(), float64(i), 3, 3 + 1e-13, 0, math.NaN(), math.Inf(1)}[max(random.IntN(14)-7, 0)]
			if random.IntN(6) > 0 || i == 4 {
				buckets, reference = append(buckets, Bucket{bound, count}), append(reference, promql.Bucket{UpperBound: bound, Count: count})
			}
		}
		quantile := 1.2*random.Float64() - 0.1
		expected, isRepaired, _, minBound, maxBound, maxDeficit := promql.BucketQuantile(quantile, reference)
		actual, repair := ComputeBucketQuantile(quantile, buckets)
		if order.NewKey(expected) != order.NewKey(actual) {
			require.NotEqual(t, "amd64", runtime.GOARCH, "expected %v, actual %v", expected, actual)
			require.InDelta(t, expected, actual, 1e-12)
		}
		if isRepaired {
			require.Equal(t, BucketRepair{minBound, maxBound, maxDeficit}, repair)
		} else {
			require.Zero(t, repair)
		}
	}
}

func TestInterpolationIsNotFused(t *testing.T) {
	require.NotZero(t, math.FMA(3, 1.0/3, -1))
	require.Zero(t, InterpolateBuckets(Bucket{-1, 0}, Bucket{2, 3}, 1))
}
