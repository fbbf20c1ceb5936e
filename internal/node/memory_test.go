package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeGCPercent(t *testing.T) {
	const mebibyte, gibibyte = 1 << 20, 1 << 30
	for name, test := range map[string]struct {
		liveBytes, allocationRate float64
		expected                  int
	}{
		"before the first collection": {0, 0, 100},
		"small heap":                  {40 * mebibyte, mebibyte, 100},
		"quiet after a burst":         {300 * mebibyte, mebibyte, 40},
		"during the burst":            {400 * mebibyte, 200 * mebibyte, 50},
		"large heap":                  {3 * gibibyte, 64 * mebibyte, 40},
		"large and busy heap":         {3 * gibibyte, gibibyte, 80},
		"heap near its share":         {10 * gibibyte, gibibyte, 50},
		"heap over its share":         {16 * gibibyte, gibibyte, 30},
	} {
		require.Equal(t, test.expected, computeGCPercent(test.liveBytes, test.allocationRate, 30*gibibyte), name)
	}
}
