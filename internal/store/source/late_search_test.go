package source

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateRunsCombineIntoOneChangePerSeries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for idBits := range 63 {
		var runs []timedRun
		expected := map[uint64]LateChange{}
		for range 100 {
			first, timestamp, ids := random.Uint64()>>(64-idBits), random.Int64N(4), make([]uint64, 1+random.IntN(20))
			for i := range ids {
				ids[i] = first + uint64(i)
			}
			if random.IntN(2) == 0 {
				slices.Reverse(ids)
			}
			for _, id := range ids {
				runs = appendTimedID(runs, id, TimeRange{timestamp, timestamp})
				if change, found := expected[id]; found {
					expected[id] = LateChange{id, min(change.MinTime, timestamp), max(change.MaxTime, timestamp)}
				} else {
					expected[id] = LateChange{id, timestamp, timestamp}
				}
			}
		}
		require.LessOrEqual(t, len(runs), 200)
		require.Equal(t, slices.SortedFunc(maps.Values(expected), func(a, b LateChange) int { return cmp.Compare(a.ID, b.ID) }), combineLateRuns(runs))
	}
}
