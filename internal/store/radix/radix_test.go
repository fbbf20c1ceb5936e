package radix

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeySorterEqualsComparisonSort(t *testing.T) {
	random, sorter := rand.New(rand.NewPCG(1, 2)), Sorter{}
	for range 50 {
		sorter.Keys = sorter.Keys[:0]
		for value := range random.Uint32N(2000) {
			sorter.Keys = append(sorter.Keys, NewKey(random.Uint32()>>random.IntN(32), value))
		}
		expected := slices.Sorted(slices.Values(sorter.Keys))
		sorter.SortKeys()
		require.True(t, slices.Equal(expected, sorter.Keys))
	}
}
