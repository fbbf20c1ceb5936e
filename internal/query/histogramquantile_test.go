package query

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

func compileHistogramQuantile(t testing.TB) *compiler.Node {
	plan, err := compiler.Compile(`histogram_quantile(0.99, x)`, compiler.Options{})
	require.NoError(t, err)
	return plan.Root
}

// generateBuckets returns histograms whose counts grow by what getNext returns.
func generateBuckets(groupCount, stepCount int, bounds []float64, getNext func(previous float64) float64) *matrix.Matrix {
	input := matrix.New(matrix.Steps{Start: 15_000, Interval: 15_000, Count: stepCount}, nil)
	for group := range groupCount {
		previous := make([]float64, stepCount)
		for _, bound := range bounds {
			points := input.AppendRow(labels.FromStrings("service", fmt.Sprintf("service-%03d", group), "le", strconv.FormatFloat(bound, 'g', -1, 64)))
			for step := range points {
				points[step] = getNext(previous[step])
				if !math.IsNaN(points[step]) {
					previous[step] = points[step]
				}
			}
		}
	}
	return input
}

func TestHistogramQuantileHasPrometheusBits(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("Prometheus fuses multiply-adds on this architecture, and panedb keeps the bits of amd64")
	}
	random := rand.New(rand.NewPCG(1, 2))
	getNext := func(previous float64) float64 {
		if random.IntN(5) > 0 {
			return previous + float64(random.IntN(3))*[]float64{1, random.Float64(), 1e-320}[random.IntN(3)]
		}
		return []float64{
			matrix.Absent, math.NaN(), math.Inf(1), -1, math.Copysign(0, -1), previous / 2, math.MaxFloat64,
			previous * (1 + 1e-12*4*random.Float64()), previous * (1 - 1e-13), previous * (1 + 2e-11*random.Float64()),
		}[random.IntN(10)]
	}
	infinity := math.Inf(1)
	for _, bounds := range [][]float64{{0.1, 1, 10, infinity}, {-1, 0, infinity}, {0, 5, infinity}, {1, 1, 2, infinity}, {1, 2}, {infinity}, {-infinity, 1, infinity}} {
		input, quantiles := generateBuckets(1, 20_000, bounds, getNext), make([]float64, 20_000)
		for step := range quantiles {
			quantiles[step] = []float64{0, math.Copysign(0, -1), 0.5, 0.5, random.Float64(), random.Float64(), 1, 2, -1, math.NaN()}[random.IntN(10)]
		}
		result, err := (&evaluation{}).applyHistogramQuantile(compileHistogramQuantile(t), quantiles, input)
		require.NoError(t, err)
		for step, quantile := range quantiles {
			var buckets promql.Buckets
			for row, bound := range bounds {
				if input.HasPoint(row, step) {
					buckets = append(buckets, promql.Bucket{UpperBound: bound, Count: input.Row(row)[step]})
				}
			}
			require.Equal(t, len(buckets) > 0, result.HasPoint(0, step))
			if expected, _, _, _, _, _ := promql.BucketQuantile(quantile, buckets); len(buckets) > 0 && fmt.Sprint(expected) != fmt.Sprint(result.Values[step]) {
				require.Failf(t, "wrong quantile", "%g of %v: expected %g, actual %g", quantile, buckets, expected, result.Values[step])
			}
		}
	}
}

// BenchmarkHistogramQuantile has 50 groups of 12 buckets at 241 steps.
func BenchmarkHistogramQuantile(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	bounds := []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, math.Inf(1)}
	input := generateBuckets(50, 241, bounds, func(previous float64) float64 { return previous + float64(random.IntN(3))*random.Float64() }).SortRows()
	node, quantiles := compileHistogramQuantile(b), newScalar(input.Steps, func(int) float64 { return 0.99 })
	engine := NewEngine(Config{})
	for name, apply := range map[string]func(*evaluation) (*matrix.Matrix, error){
		"native": func(v *evaluation) (*matrix.Matrix, error) {
			return v.applyHistogramQuantile(node, quantiles.Values, input)
		},
		"fallback": func(v *evaluation) (*matrix.Matrix, error) {
			return v.applyFallback(node, []*matrix.Matrix{quantiles, input}, nil, input.Steps)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				v := engine.newEvaluation(context.Background(), Request{}, topology.Published{})
				_, err := apply(v)
				require.NoError(b, err)
				v.memory.Close()
			}
		})
	}
}

func TestVectorizedBucketScanEqualsPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for stepCount := range 40 {
		lower, upper := make([]float64, stepCount), make([]float64, stepCount)
		portable, vectorized := newBucketScan(stepCount), newBucketScan(stepCount)
		for step := range lower {
			bits := random.Uint64()
			lower[step], upper[step] = math.Float64frombits(bits), math.Float64frombits(bits+random.Uint64()>>random.IntN(65))
			portable.ranks[step] = random.Int64()
		}
		copy(vectorized.ranks, portable.ranks)
		portable.compareBuckets(lower, upper, 0)
		vectorized.compareBuckets(lower, upper, vectorized.compareBucketsVectorized(lower, upper))
		require.Equal(t, portable, vectorized)
	}
}
