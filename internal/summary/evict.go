package summary

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// leaseTime is how long tiles that exceed the budget stay after a read. The other panels of a dashboard,
// and the request after a prefetch, then need no second scan.
const leaseTime = 1500 * time.Millisecond

// The functions of this file require o.mutex.

// removeExpired removes the sets and entries that nothing uses any more.
func (o *owner) removeExpired(now time.Time) {
	isOwnerless := o.service.isOwnerless()
	for key, e := range o.entries {
		e.isInUse = !isOwnerless && e.hasRepeated && now.Sub(e.readAt) < useTime
		isIdle := !e.isLive() && (isOwnerless || now.Sub(e.readAt) > o.getIdleTimeout(e))
		for _, t := range slices.Backward(e.sets) {
			if len(t.waiters) == 0 && (isIdle || t.isSuperseded() && now.Sub(t.supersededAt) > supersededTime) {
				o.evictSet(t)
			}
		}
		if now.Sub(e.failedAt) > demotionTime {
			e.failure = nil
		}
		if len(e.sets) > 0 || e.retainedPanes > 0 || e.failure != nil {
			continue
		}
		e.isRemoved.Store(true)
		delete(o.entries, key)
		o.families[e.family] = slices.DeleteFunc(o.families[e.family], func(other *entry) bool { return other == e })
		if len(o.families[e.family]) == 0 {
			delete(o.families, e.family)
		}
	}
}

// countBytes returns the size of all tiles, and reports it to the node's budget. A set
// that a read holds cannot give way, and a long read holds all its sets until its last scan.
func (o *owner) countBytes() int64 {
	var liveBytes, cachedBytes int64
	for t := range o.iterateSets {
		if t.isEvictable() && len(t.waiters) == 0 {
			cachedBytes += t.bytes
		} else {
			liveBytes += t.bytes
		}
	}
	o.liveAccount.Set(liveBytes)
	o.cacheAccount.Set(cachedBytes)
	return liveBytes + cachedBytes
}

func (t *tileSet) isPinned() bool { return t.isBusy() || len(t.waiters) > 0 }

func (t *tileSet) isEvictable() bool { return t.retainedPanes == 0 || t.isSuperseded() }

// enforceBudget gives up, as far as necessary and in this order: the tiles outside the
// plan, the tiles behind the plan's retained panes, and the least valuable placements.
func (o *owner) enforceBudget() {
	limit := o.service.GetTileBudget()
	excess := o.countBytes() - limit
	if excess <= 0 {
		return
	}
	defer o.countBytes()
	excess -= o.evictCachedSets(excess, leaseTime)
	for _, e := range slices.Backward(o.planned) {
		for _, t := range e.sets {
			if excess > 0 && !t.isPinned() {
				excess -= t.bytes
				t.history.DropPanesBefore(t.epoch.Watermark - e.getRetainedAge() - e.PaneWidth)
				t.publishState(nil)
				excess += t.bytes
			}
		}
	}
	for _, e := range o.planned {
		// A set that is in use gives up its older tiles when that ends.
		for _, t := range e.sets {
			if t.isPinned() {
				excess -= t.bytes
			}
		}
	}
	for _, e := range slices.Backward(o.planned) {
		if excess > 0 && len(e.sets) > 0 && !slices.ContainsFunc(e.sets, (*tileSet).isPinned) {
			bytes := e.getBytes()
			o.demoteEntry(e, fmt.Errorf("it needs %d bytes, and the plan exceeds --summary-memory=%d, or what --memory-limit leaves of it, by %d", bytes, o.service.config.SummaryMemory, excess))
			excess -= bytes
		}
	}
}

func (e *entry) getBytes() (bytes int64) {
	for _, t := range e.sets {
		bytes += t.bytes
	}
	return bytes
}

// evictCachedSets removes sets outside the plan, least recently read first, and returns
// their bytes. Those that reads wait for come last, and are counted but stay until minIdleTime after they are read.
func (o *owner) evictCachedSets(bytes int64, minIdleTime time.Duration) (freedBytes int64) {
	victims := slices.DeleteFunc(slices.Collect(o.iterateSets), func(t *tileSet) bool { return !t.isEvictable() })
	slices.SortFunc(victims, func(a, b *tileSet) int {
		return cmp.Or(len(a.waiters)-len(b.waiters), b.supersededAt.Compare(a.supersededAt), a.readAt.Compare(b.readAt))
	})
	for _, t := range victims {
		if freedBytes >= bytes {
			break
		}
		freedBytes += t.bytes
		if len(t.waiters) == 0 && !t.isFilling && (t.isSuperseded() || time.Since(t.readAt) >= minIdleTime) {
			o.evictSet(t)
		}
	}
	return freedBytes
}
