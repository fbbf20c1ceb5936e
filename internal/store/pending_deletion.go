package store

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
)

// A pending deletion selects its samples at one point of the log, and removes them at a later one. In between
// it is a tombstone that hides nothing, but keeps later samples in other heads and blocks than those that it covers.

// BeginDeletion selects the samples that DeleteSeries would remove, for FinishDeletion. It is a writer
// method. It does nothing, and returns false, unless id exceeds that of every earlier call.
func (s *Store) BeginDeletion(id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) (isNew bool) {
	if id <= s.writer.lastPendingID {
		return false
	}
	s.refreshWriterView()
	s.writer.lastPendingID = id
	s.addTombstone(deletion{pendingID: id, isPending: true, ids: s.matchAllSeries(matcherSets), minTime: minTime, maxTime: maxTime}, false)
	return true
}

// FinishDeletion removes the samples that BeginDeletion has selected, and returns their series and
// time range. It is a writer method. wasPending is false for an unknown id, and for a repeated call.
func (s *Store) FinishDeletion(id uint64) (ids runs.List, minTime, maxTime int64, wasPending bool) {
	s.refreshWriterView()
	isSelected := func(d *deletion) bool { return d.isPending && d.pendingID == id }
	index := slices.IndexFunc(s.writer.view.deletions, isSelected)
	if index < 0 {
		return nil, 0, 0, false
	}
	pending := *s.writer.view.deletions[index]
	if len(pending.ids) > 0 && pending.minTime <= pending.maxTime {
		pending.isPending = false
		s.addTombstone(pending, true)
	}
	s.updateView(func(next *view) {
		next.deletions = slices.DeleteFunc(slices.Clone(next.deletions), isSelected)
	})
	s.refreshWriterView()
	return pending.ids, pending.minTime, pending.maxTime, true
}

// ListPendingDeletions returns the IDs of those that have begun and not finished.
func (s *Store) ListPendingDeletions() (ids []uint64) {
	for _, d := range s.current.Load().deletions {
		if d.isPending {
			ids = append(ids, d.pendingID)
		}
	}
	return ids
}

// countSettled returns the greatest deletionCount that a merged block may have, of a Store with deletionCount,
// if every readable epoch has at least minTag. No other tombstone may have selected its samples by then.
func (l deletionList) countSettled(deletionCount, minTag uint64) uint64 {
	for _, d := range l {
		if d.tag >= minTag || d.isPending && len(d.ids) > 0 {
			deletionCount = min(deletionCount, d.selectedAt-1)
		}
	}
	return deletionCount
}

// SelectPendingSamples makes the Reader show only the samples of which the deletion id is the first to be pending or,
// if id is 0, those without a pending deletion. Only the deletions through lastID count. It must precede every read.
// It returns the series and the part of [minTime, maxTime] to which scans must be limited.
func (r *Reader) SelectPendingSamples(id, lastID uint64, minTime, maxTime int64) (_ []SeriesID, _, _ int64) {
	var selected *deletion
	r.store.mutex.Lock()
	for _, d := range r.view.deletions {
		if d.pendingID != 0 && d.pendingID <= cmp.Or(id, lastID) && (d.isPending || d.tag >= r.epoch.Number) {
			applied := *d
			if applied.isPending = false; d.pendingID == id {
				applied.isInverted, selected = true, &applied
			}
			r.addedDeletions = append(r.addedDeletions, &applied)
		}
	}
	r.sources.deletions = slices.Concat(r.sources.deletions, r.addedDeletions)
	r.store.mutex.Unlock()
	switch {
	case id == 0:
		return r.Select(nil, minTime, maxTime), minTime, maxTime
	case selected == nil:
		return nil, minTime, maxTime
	}
	return r.MatchSeries(nil, runs.Intersect(selected.ids, runs.FromRange(0, r.barrier.seriesCount))).Expand(), max(minTime, selected.minTime), min(maxTime, selected.maxTime)
}
