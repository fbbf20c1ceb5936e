package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"panedb/internal/store/source"

	"github.com/stretchr/testify/require"
)

// The stores start in phase. A full head takes one second for each sample of a series.
func TestSealsOfSynchronizedStoresSpreadOut(t *testing.T) {
	const storeCount, lifetime, lastCycle = 64, 2 * source.ChunkLength * time.Second, 5
	for seed := range uint64(50) {
		random, schedule := rand.New(rand.NewPCG(seed, 0)), sealSchedule{storeCount: storeCount}
		var origin time.Time
		startTimes, dueTimes := make([]time.Duration, storeCount), slices.Repeat([]time.Duration{lifetime}, storeCount)
		sealCounts, shortHeadCount := make([]int, burstWindowDivisor), 0
		for now := lifetime; now < (lastCycle+1)*lifetime; now = slices.Min(dueTimes) {
			index, duration := slices.Index(dueTimes, now), lifetime
			if schedule.recordSeal(origin.Add(startTimes[index]), origin.Add(now)) {
				duration = time.Duration(getStaggerSamples(random.Float64()) * float64(time.Second))
			}
			if now >= lastCycle*lifetime {
				sealCounts[now%lifetime*burstWindowDivisor/lifetime]++
				if duration < lifetime {
					shortHeadCount++
				}
			}
			startTimes[index], dueTimes[index] = now, now+duration
		}
		require.LessOrEqual(t, slices.Max(sealCounts), 2*storeCount/burstWindowDivisor, "seed %d", seed)
		require.LessOrEqual(t, shortHeadCount, storeCount/8, "seed %d", seed)
	}
}

func TestCheckpointsInABurstShortenTheNextHeads(t *testing.T) {
	memory := NewMemory(nil)
	var stores []*testStore
	for range 6 {
		stores = append(stores, openTestStore(t, Options{Memory: memory}))
	}
	var isStaggered []bool
	for index, s := range stores {
		s.writer.staggerSamples, s.writer.headStartedAt = 0, time.Now().Add(-1000*time.Hour)
		s.appendScrape(1, s.createHost(fmt.Sprint(index), 1), Saved)
		s.checkpoint()
		isStaggered = append(isStaggered, s.writer.staggerSamples > 0)
	}
	require.Equal(t, []bool{false, false, false, true, true, true}, isStaggered)
}

func TestLateCheckpointOfAStaggeredHeadStaggersTheNext(t *testing.T) {
	for scrapeCount, expected := range map[int64]bool{3: false, 5: true} {
		s := openTestStore(t, Options{})
		s.writer.staggerSamples = 2.5
		for timestamp := range scrapeCount {
			s.appendScrape(timestamp, s.createHost("host", 1), Saved)
		}
		s.checkpoint()
		require.Equal(t, expected, s.writer.staggerSamples > 0, "%d scrapes", scrapeCount)
	}
}
