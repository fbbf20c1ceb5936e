package sketch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

func buildSketch(values []float64) Sketch {
	var s Sketch
	for _, value := range values {
		s = s.Add(value)
	}
	return s
}

func requireWithinError(t *testing.T, expected, actual float64) {
	t.Helper()
	if expected == actual || math.IsNaN(expected) && math.IsNaN(actual) {
		return
	}
	if relativeError := math.Abs(actual/expected - 1); math.IsNaN(relativeError) || relativeError > RelativeError {
		t.Fatalf("expected %v within %v, got %v", expected, RelativeError, actual)
	}
}

func TestEveryFloatIsWithinErrorOfItsBucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	values := []float64{0, math.MaxFloat64, math.Inf(1), math.NaN(), 1, math.Nextafter(2, 0)}
	for i := range 200_000 {
		values = append(values, math.Float64frombits(uint64(i)), math.Float64frombits(random.Uint64()>>random.IntN(64)))
	}
	for _, value := range values {
		requireWithinError(t, value, getValue(getKey(value)))
		requireWithinError(t, -value, getValue(getKey(-value)))
	}
	slices.Sort(values)
	require.True(t, slices.IsSortedFunc(values, func(a, b float64) int { return getKey(a) - getKey(b) }))
	require.Less(t, keyCount, 1<<(64-countBits))
	require.Equal(t, keyCount-1, getKey(math.Inf(1)))
}

func TestQuantileAfterMergesAndRetractions(t *testing.T) {
	distributions := map[string]func(*rand.Rand) float64{
		"pareto":    func(r *rand.Rand) float64 { return math.Pow(1-r.Float64(), -1/0.6) },
		"lognormal": func(r *rand.Rand) float64 { return math.Exp(5 * r.NormFloat64()) },
		"bimodal":   func(r *rand.Rand) float64 { return (1 + r.NormFloat64()/20) * []float64{0.002, 30}[r.IntN(2)] },
		"signed": func(r *rand.Rand) float64 {
			return r.NormFloat64() * []float64{0, 1, 1, 1, 1e9, math.Inf(1), math.NaN()}[r.IntN(7)]
		},
	}
	for name, draw := range distributions {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(2, 2))
			for range 60 {
				var total Sketch
				parts := make([][]float64, 2+random.IntN(8))
				for i := range parts {
					for range 1 + random.IntN(400) {
						parts[i] = append(parts[i], draw(random))
					}
					var encoder wire.Encoder
					buildSketch(parts[i]).Encode(&encoder)
					total = total.Merge(Decode(wire.NewDecoder(encoder.Bytes)))
				}
				total = total.Retract(buildSketch(parts[0]))
				remaining := slices.Concat(parts[1:]...)
				slices.Sort(remaining)
				require.Equal(t, buildSketch(remaining), total)
				for _, q := range []float64{0, 0.01, 0.5, 0.9, 0.99, 0.999, 1, random.Float64()} {
					requireWithinError(t, remaining[int(q*float64(len(remaining)-1))], total.Quantile(q))
				}
			}
		})
	}
}

func TestQuantileOutsideUnitInterval(t *testing.T) {
	s := buildSketch([]float64{1})
	require.Equal(t, math.Inf(-1), s.Quantile(-0.1))
	require.Equal(t, math.Inf(1), s.Quantile(1.1))
	require.True(t, math.IsNaN(s.Quantile(math.NaN())))
	require.True(t, math.IsNaN(Sketch(nil).Quantile(0.5)))
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{2, 5, 1, 0, 3})
	f.Fuzz(func(t *testing.T, data []byte) {
		s := Decode(wire.NewDecoder(data))
		require.True(t, slices.IsSorted(s))
		s.Quantile(1)
	})
}

func BenchmarkAdd(b *testing.B) {
	random, values := rand.New(rand.NewPCG(3, 3)), make([]float64, 100_000)
	for i := range values {
		values[i] = math.Exp(random.NormFloat64())
	}
	s := buildSketch(values)
	for i := 0; b.Loop(); i++ {
		s = s.Add(values[i%len(values)])
	}
}
