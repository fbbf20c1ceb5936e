package store

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortByIDEqualsAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for idBits := range 33 {
		samples := make([]lateSeriesSample, 500)
		for i := range samples {
			samples[i] = lateSeriesSample{int64(i), random.Uint32() >> (32 - idBits)}
		}
		expected := slices.SortedStableFunc(slices.Values(samples), func(a, b lateSeriesSample) int { return cmp.Compare(a.id, b.id) })
		require.Equal(t, expected, sortByID(samples))
	}
}
