package sparse

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableMatchesAMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 1)), map[uint64]*int{}
	var table Table[int]
	for range 2000 {
		number := random.Uint64N(32) << random.IntN(60)
		require.Same(t, expected[number], table.Find(number))
		expected[number] = table.GetOrCreate(number)
		if random.IntN(100) == 0 {
			isDeleted := func(other uint64, _ *int) bool { return other%3 == number%3 }
			table.DeleteFunc(isDeleted)
			maps.DeleteFunc(expected, isDeleted)
		}
		var numbers []uint64
		for number, page := range table.All {
			if page == expected[number] {
				numbers = append(numbers, number)
			}
		}
		require.True(t, slices.Equal(slices.Sorted(maps.Keys(expected)), numbers))
		require.Len(t, expected, table.CountPages())
	}
}

func TestReadersSeeEveryCompletedInsertion(t *testing.T) {
	const pageCount = 5000
	var table Table[int]
	var insertedCount atomic.Uint64
	go func() {
		for number := range uint64(pageCount) {
			table.GetOrCreate(number)
			insertedCount.Add(1)
		}
	}()
	for count := uint64(0); count < pageCount; {
		count = insertedCount.Load()
		var consecutiveCount uint64
		for number, page := range table.All {
			if number == consecutiveCount && table.Find(number) == page {
				consecutiveCount++
			}
		}
		require.GreaterOrEqual(t, consecutiveCount, count)
	}
}
