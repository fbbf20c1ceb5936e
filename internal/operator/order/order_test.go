package order

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortRangeEqualsFullSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		keys, distinctCount := make([]Key, 1+random.IntN(600)), 1<<random.IntN(12)
		for i := range keys {
			keys[i] = NewKey(float64(random.IntN(distinctCount) - 5))
		}
		from := random.IntN(len(keys))
		to, expected := from+1+random.IntN(min(len(keys)-from, 100)), slices.Sorted(slices.Values(keys))
		SortRange(keys, from, to)
		require.Equal(t, expected[from:to], keys[from:to])
	}
}

func TestOrderKeys(t *testing.T) {
	values := []float64{math.NaN(), math.Inf(-1), -1, math.Copysign(0, -1), 0, 5e-324, 1, math.Inf(1)}
	for i, value := range values {
		require.Equal(t, math.Float64bits(value), math.Float64bits(NewKey(value).getValue()))
		require.True(t, i == 0 || NewKey(values[i-1]) < NewKey(value))
	}
}
