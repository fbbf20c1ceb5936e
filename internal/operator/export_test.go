package operator

import "time"

// SweepCache runs the sweep that would run after elapsed, and returns the size of the cache.
func (e *Evaluator) SweepCache(elapsed time.Duration) (familyCount int, bytes int64) {
	e.cache.sweep(time.Now().Add(elapsed), e.cache.limit)
	e.cache.mutex.Lock()
	defer e.cache.mutex.Unlock()
	return len(e.cache.states), e.GetCacheBytes()
}

// GetCacheBytes returns the size of the cache without lookaheads, which every new binding increases.
func (e *Evaluator) GetCacheBytes() int64 {
	return e.cache.account.GetUsedBytes() - e.GetLookaheadBytes()
}

// GetTableBytes returns the memory that running calls hold.
func (e *Evaluator) GetTableBytes() int64 {
	return e.queryTables.GetUsedBytes() + e.reservedTables.GetUsedBytes()
}

// GetLookaheadBytes returns the size of the lookaheads.
func (e *Evaluator) GetLookaheadBytes() int64 { return e.cache.lookaheadBytes.Load() }
