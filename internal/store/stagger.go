package store

import (
	"sync"
	"time"

	"panedb/internal/store/source"
)

// sealSchedule spreads the seals of a node's stores over time. Their heads fill at one rate,
// and a history load, a backlog or a log truncation seals them together. They would then
// stay in phase, with a higher peak of memory, a burst of CPU, and page faults for every slab.
type sealSchedule struct {
	mutex      sync.Mutex
	storeCount int
	// times holds the recent seals, oldest first.
	times []time.Time
}

// burstWindowDivisor gives the window in which seals are counted, as a part of a head's lifetime.
const burstWindowDivisor = 8

func (s *sealSchedule) addStores(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.storeCount += count
}

// recordSeal reports whether the window before now has well over its even share of seals.
func (s *sealSchedule) recordSeal(startedAt, now time.Time) (isInBurst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	burstCount := 2 + 3*s.storeCount/(2*burstWindowDivisor)
	s.times = s.times[max(len(s.times)-burstCount, 0):]
	isInBurst = len(s.times) == burstCount && now.Sub(s.times[0]) < now.Sub(startedAt)/burstWindowDivisor
	s.times = append(s.times, now)
	return isInBurst && s.storeCount > burstCount
}

// getStaggerSamples maps a random fraction in [0, 1) to a writerState.staggerSamples.
func getStaggerSamples(fraction float64) float64 {
	const minSamples, fullSamples = 2, 2 * source.ChunkLength
	return minSamples + fraction*(fullSamples-minSamples)
}
