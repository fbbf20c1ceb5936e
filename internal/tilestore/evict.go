package tilestore

import (
	"cmp"
	"os"
	"slices"
	"time"
)

const (
	// The tiles take at most 1/diskShareDivisor of the space that other files and reservedDiskBytes
	// leave. So all tiles are gone before the disk is full.
	diskShareDivisor, reservedDiskBytes = 10, 256 << 20
	budgetInterval                      = time.Second
	// The entries, of entryBytes each, take at most 1/memoryShareDivisor of the node's budget.
	entryBytes, memoryShareDivisor, maxTileCount = 160, 256, 1 << 18
	// The value of a tile has halved after halfValueIdleTime without a use. It is deleted after maxIdleTime,
	// which also bounds how long the results of deleted samples stay on disk.
	halfValueIdleTime, maxIdleTime = time.Hour, 8 * 24 * time.Hour
)

// fitsBudget admits a file that enforceBudget can make room for.
func (s *Store) fitsBudget(bytes int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return bytes < s.limitBytes/2 && s.usedBytes+bytes < 2*s.limitBytes
}

// enforceBudget measures the free space, and evicts what exceeds the budget.
func (s *Store) enforceBudget() {
	freeBytes, err := s.config.GetFreeBytes(s.config.Directory)
	if err != nil { // An operator may have deleted the directory. Until the next call, no space counts as free.
		_ = os.MkdirAll(s.config.Directory, 0o700)
	}
	victims := s.chooseVictims(freeBytes, time.Now())
	s.Remove(victims...)
	s.metrics.evictions.Add(float64(len(victims)))
}

// chooseVictims returns the idle tiles and, if the budget is exceeded, those with the least cost per byte.
func (s *Store) chooseVictims(freeBytes int64, now time.Time) (victims []Tile) {
	type valuedEntry struct {
		*entry
		value float64
	}
	s.mutex.Lock()
	s.limitBytes = max(freeBytes+s.usedBytes-reservedDiskBytes, 0) / diskShareDivisor
	s.account.Set(entryBytes*int64(s.tileCount) + s.queuedBytes.Load())
	limitCount := min(s.config.Budget.GetLimit()/memoryShareDivisor/entryBytes, maxTileCount)
	excessBytes, excessCount := getExcess(s.usedBytes, s.limitBytes), getExcess(int64(s.tileCount), limitCount)
	var candidates []valuedEntry
	if excessBytes > 0 || excessCount > 0 || now.Sub(s.sweptAt) > halfValueIdleTime {
		s.sweptAt = now
		for _, entries := range s.entries {
			for _, e := range entries {
				candidates = append(candidates, valuedEntry{e, e.getValue(now)})
			}
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(candidates, func(a, b valuedEntry) int { return cmp.Compare(a.value, b.value) })
	for _, candidate := range candidates {
		if excessBytes > 0 || excessCount > 0 || candidate.value < 0 {
			victims, excessBytes, excessCount = append(victims, candidate.Tile), excessBytes-candidate.bytes, excessCount-1
		}
	}
	return victims
}

// getExcess returns 0 within limit. Otherwise it includes an eighth of limit, so that evictions are rare.
func getExcess(used, limit int64) int64 {
	if used <= limit {
		return 0
	}
	return used - limit + limit/8
}

// getValue is negative after maxIdleTime. It requires the mutex.
func (e *entry) getValue(now time.Time) float64 {
	idleTime := max(now.Sub(time.Unix(e.usedAt, 0)), 0)
	if idleTime > maxIdleTime {
		return -1
	}
	return e.Cost.Seconds() / float64(e.bytes) / (halfValueIdleTime + idleTime).Seconds()
}
