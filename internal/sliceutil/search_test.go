package sliceutil

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountThroughEqualsBinarySearchForAnyGuess(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		timestamps := make([]int64, random.IntN(20))
		for i := range timestamps {
			timestamps[i] = random.Int64N(60) - 30
		}
		slices.Sort(timestamps)
		limit := random.Int64N(70) - 35
		expected, _ := slices.BinarySearch(timestamps, limit+1)
		require.Equal(t, expected, CountThrough(timestamps, limit))
		for guess := range len(timestamps) + 3 {
			require.Equal(t, expected, CountThroughNear(timestamps, limit, guess))
		}
	}
}
