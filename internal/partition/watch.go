package partition

import (
	"math/bits"

	"panedb/internal/store"
	"panedb/internal/topology"
)

// WatchMetrics makes each replica report on list, which may be nil, from its next barrier on.
func (s *Set) WatchMetrics(list *topology.WatchList) { s.watchList.Store(list) }

// MergeWatchedTimes adds a partition to times, and reports false if its local replica has none for the epoch.
func (s *Set) MergeWatchedTimes(times *topology.WatchedTimes, partition topology.PartitionID, epochNumber uint64) bool {
	local := s.findReplica(partition)
	return local != nil && local.Err() == nil && local.watcher.MergeInto(times, epochNumber)
}

// watchSamples follows the appending of a write. activeSeries.observeWrite, which visits the same words, continues it for all but imports.
func (r *Replica) watchSamples(write *writeCommand, outcomes []store.Outcome) {
	a, list := &r.active, r.watcher.GetList()
	a.watcher, a.hasListedSeries = nil, false
	switch {
	case list == nil:
	case write.flags&store.Imported != 0:
		r.watcher.ObserveSamples(r.store, write.references, write.timestamps, outcomes)
	case write.flags&store.BypassLateness == 0: // Any other is a rule's.
		if a.watcher = &r.watcher; list != a.watchList {
			a.setWatchList(list)
		}
	}
}

func (a *activeSeries) setWatchList(list *topology.WatchList) {
	a.pagesMutex.Lock()
	defer a.pagesMutex.Unlock()
	a.watchList = list
	for _, page := range a.pages.All {
		for index := range page {
			page[index].unlisted = 0
		}
	}
}

// findListedSeries updates hasListedSeries, for the arguments of markActive and their word.
func (a *activeSeries) findListedSeries(word *activeWord, firstID store.SeriesID, mask uint64) {
	for mask &^= word.unlisted; mask != 0 && a.watcher != nil && !a.hasListedSeries; mask &= mask - 1 {
		offset := bits.TrailingZeros64(mask)
		if a.hasListedSeries = a.watcher.IsListed(a.store, firstID+store.SeriesID(offset)); !a.hasListedSeries {
			word.unlisted |= 1 << offset
		}
	}
}
