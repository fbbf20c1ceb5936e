package store

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"panedb/internal/tenant"

	"github.com/stretchr/testify/require"
)

func TestLateRunsCombineIntoOneChangePerSeries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for idBits := range 63 {
		var runs []timedRun
		expected := map[SeriesID]LateChange{}
		for range 100 {
			first, timestamp, ids := random.Uint64()>>(64-idBits), random.Int64N(4), make([]SeriesID, 1+random.IntN(20))
			for i := range ids {
				ids[i] = first + SeriesID(i)
			}
			if random.IntN(2) == 0 {
				slices.Reverse(ids)
			}
			for _, id := range ids {
				runs = appendTimedID(runs, id, timeRange{timestamp, timestamp})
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

// BenchmarkLateChanges lists a backlog of 20 scrapes of 100,000 series.
func BenchmarkLateChanges(b *testing.B) {
	s := openTestStore(b, Options{})
	s.advance(testStartTime + 9*minute)
	from := s.epoch
	for host := range int64(2000) {
		ids := s.createHost(fmt.Sprint(host), 50)
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(ids), reflect.Swapper(ids))
		for scrape := range int64(20) {
			s.appendScrape(testStartTime+scrape*15_000+host, ids, Saved)
		}
	}
	s.advance(from.Watermark)
	for _, source := range []string{"head", "block"} {
		b.Run(source, func(b *testing.B) {
			reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
			require.NoError(b, err)
			defer reader.Close()
			for b.Loop() {
				changes, err := reader.ListLateChanges("", from, reader.Epoch())
				require.True(b, err == nil && len(changes) == 100_000)
			}
		})
		s.checkpoint()
	}
}
