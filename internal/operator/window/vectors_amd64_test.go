package window

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVectorKernelsEqualPortableKernels(t *testing.T) {
	if !useAVX2 {
		t.Skip("the CPU has no AVX2")
	}
	hasAVX512 := useVectors
	defer func() { useVectors, useAVX2 = hasAVX512, true }()
	random := rand.New(rand.NewPCG(3, 3))
	for range 20000 {
		c := generateCase(random, Rate, Rate, Increase, Delta, Minimum, Maximum, Derivative, PredictLinear, StandardDeviation, StandardVariance)
		useVectors, useAVX2 = false, false
		expected := c.evaluate()
		useAVX2 = true
		requireEqualPoints(t, c, expected, c.evaluate())
		useVectors = hasAVX512
		requireEqualPoints(t, c, expected, c.evaluate())
	}
}

func TestRowKernelsEqualPortableKernels(t *testing.T) {
	if !useVectors {
		t.Skip("the CPU has no AVX-512")
	}
	random := rand.New(rand.NewPCG(4, 4))
	for range 20000 {
		count, divisor := minRowCount+random.IntN(30), packingDivisors[random.IntN(len(packingDivisors))]
		lasts, firsts := make([]float64, count), make([]float64, count)
		for i := range count {
			firsts[i], lasts[i] = float64(random.IntN(110)-30)/divisor, float64(random.IntN(1000)-100)/divisor
		}
		x := newExtension(0, 1+random.Int64N(30_000), 60_000, 60_000+random.Int64N(30_000), 1+random.Int32N(5), 90)
		points := make([]float64, count+1)
		require.Equal(t, count, x.extrapolateRowVectors(points[:count], firsts, lasts, 90))
		for i, first := range firsts {
			if math.Float64bits(points[i]) != math.Float64bits(x.extrapolate(first, lasts[i]-first, 90)) {
				t.Fatalf("row %d of %d: first %v, last %v, point %v", i, count, first, lasts[i], points[i])
			}
		}
		require.Zero(t, points[count])
	}
}

func TestPortablePackingKeepsEveryBit(t *testing.T) {
	defer func(hasAVX512 bool) { useVectors = hasAVX512 }(useVectors)
	useVectors = false
	TestPackingKeepsEveryBit(t)
}

func BenchmarkPortableKernel(b *testing.B) {
	defer func(hasAVX512, hasAVX2 bool) { useVectors, useAVX2 = hasAVX512, hasAVX2 }(useVectors, useAVX2)
	useVectors, useAVX2 = false, false
	BenchmarkKernel(b)
}
