package blockfile

import (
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
