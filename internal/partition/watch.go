package partition

import (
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

// watchSamples follows the appending of a write that is not a rule's.
func (r *Replica) watchSamples(write *writeCommand, outcomes []store.Outcome) {
	if r.watcher.GetList() != nil && (write.flags&store.Imported != 0 || r.hasListedSeries(write.references, outcomes)) {
		r.watcher.ObserveSamples(r.store, write.references, write.timestamps, outcomes)
	}
}

// hasListedSeries reports whether a saved sample has a watched metric. It looks up that of an active series only once.
func (r *Replica) hasListedSeries(ids []store.SeriesID, outcomes []store.Outcome) bool {
	a := &r.active
	a.pagesMutex.Lock()
	defer a.pagesMutex.Unlock()
	if list := r.watcher.GetList(); list != a.watchList {
		a.watchList = list
		for _, page := range a.pages.All {
			for index := range page {
				page[index].unlisted = 0
			}
		}
	}
	var word *activeWord
	firstID := store.NoSeries
	for index, id := range ids {
		if outcomes[index] != store.Saved {
			continue
		} else if id&^63 != firstID {
			firstID, word = id&^63, a.getWord(id)
		}
		if bit := uint64(1) << (id % 64); word.unlisted&bit == 0 {
			if r.watcher.IsListed(r.store, id) {
				return true
			}
			word.unlisted |= bit
		}
	}
	return false
}
