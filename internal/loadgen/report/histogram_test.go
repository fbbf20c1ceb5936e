package report

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMergedQuantilesAreWithinOnePercent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		durations := rapid.SliceOfN(rapid.Int64Range(1000, int64(time.Hour)), 1, 500).Draw(t, "durations")
		var parts [2]Histogram
		for i, duration := range durations {
			parts[i%2].Observe(time.Duration(duration))
		}
		parts[0].Merge(&parts[1])
		slices.Sort(durations)
		for _, quantile := range []float64{0.5, 0.99, 1} {
			exact := float64(durations[int(math.Ceil(quantile*float64(len(durations))))-1]) / 1e6
			require.InDelta(t, 1.005, parts[0].Quantile(quantile)/exact, 0.00501)
		}
	})
}
