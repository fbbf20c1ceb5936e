package matrix

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtendKeepsElementsAndAppendsZeros(t *testing.T) {
	var extended, expected []int32
	for _, count := range []int{0, 3, extendChunkLength, 1, 2*extendChunkLength + 5, 7, 9} {
		extended, expected = Extend(extended, count), append(expected, make([]int32, count)...)
		require.True(t, slices.Equal(expected, extended), "after %d more elements", count)
		for index := range extended {
			extended[index], expected[index] = int32(index+1), int32(index+1)
		}
	}
}
