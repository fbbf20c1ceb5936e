package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeGCPercent(t *testing.T) {
	const mebibyte, gibibyte = 1 << 20, 1 << 30
	for name, test := range map[string]struct {
		liveBytes, allocationRate, collectionSeconds float64
		expected                                     int
	}{
		"before the first collection": {0, 0, 0, 100},
		"small heap":                  {40 * mebibyte, mebibyte, 0.01, 80},
		"quiet after a burst":         {400 * mebibyte, mebibyte, 0.05, 10},
		"during the burst":            {400 * mebibyte, 200 * mebibyte, 0.05, 100},
		"large heap":                  {5 * gibibyte, gibibyte / 4, 1, 40},
		"large heap of few pointers":  {5 * gibibyte, gibibyte / 4, 0.25, 20},
		"large and busy heap":         {5 * gibibyte, gibibyte, 1, 80},
		"heap near its share":         {10 * gibibyte, gibibyte, 4, 50},
		"heap over its share":         {16 * gibibyte, gibibyte, 4, 30},
	} {
		require.Equal(t, test.expected, computeGCPercent(test.liveBytes, test.allocationRate, test.collectionSeconds, 30*gibibyte), name)
	}
}

func TestComputeFileExcess(t *testing.T) {
	for name, test := range map[string]struct{ recentBytes, machineMemory, expected int64 }{
		"within the allowance":        {100, 1000, 0},
		"over the allowance":          {300, 1000, 200},
		"partly outside the limit":    {300, 1150, 50},
		"machine with spare memory":   {3000, 5000, 0},
		"more than can stay resident": {3000, 1000, 250},
		"limit above the machine":     {300, 500, 200},
	} {
		require.Equal(t, test.expected, computeFileExcess(test.recentBytes, 1000, test.machineMemory), name)
	}
}
