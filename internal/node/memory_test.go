package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeGCPercent(t *testing.T) {
	const mebibyte, gibibyte = 1 << 20, 1 << 30
	for name, test := range map[string]struct {
		liveBytes      uint64
		allocationRate float64
		expected       int
	}{
		"before the first collection": {0, 0, 100},
		"small heap":                  {40 * mebibyte, mebibyte, 100},
		"quiet after a burst":         {400 * mebibyte, mebibyte, 30},
		"during the burst":            {400 * mebibyte, 200 * mebibyte, 50},
		"large heap":                  {4 * gibibyte, 64 * mebibyte, 30},
		"large heap under rebuilds":   {4 * gibibyte, gibibyte, 50},
		"large and quiet heap":        {8 * gibibyte, mebibyte, 20},
	} {
		require.Equal(t, test.expected, computeGCPercent(test.liveBytes, test.allocationRate), name)
	}
}
