package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchNearFindsEveryIndexFromEveryHint(t *testing.T) {
	for end := 2; end < 40; end++ {
		for expected := 2; expected <= end; expected++ {
			for hint := range end + 3 {
				require.Equal(t, expected, searchNear(hint, 2, end, func(index int) bool {
					require.True(t, index >= 2 && index < end)
					return index >= expected
				}))
			}
		}
	}
}

func TestKeySorterEqualsComparisonSort(t *testing.T) {
	random, sorter := rand.New(rand.NewPCG(1, 2)), keySorter{}
	for range 50 {
		sorter.keys = sorter.keys[:0]
		for value := range random.Uint32N(2000) {
			sorter.keys = append(sorter.keys, newSortKey(random.Uint32()>>random.IntN(32), value))
		}
		expected := slices.Sorted(slices.Values(sorter.keys))
		sorter.sortKeys()
		require.True(t, slices.Equal(expected, sorter.keys))
	}
}
