package store

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
	"panedb/internal/store/source"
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
	s.addTombstone(source.Deletion{PendingID: id, IsPending: true, IDs: s.matchAllSeries(matcherSets), MinTime: minTime, MaxTime: maxTime}, false)
	return true
}

// FinishDeletion removes the samples that BeginDeletion has selected, and returns their series and
// time range. It is a writer method. wasPending is false for an unknown id, and for a repeated call.
func (s *Store) FinishDeletion(id uint64) (ids runs.List, minTime, maxTime int64, wasPending bool) {
	s.refreshWriterView()
	isSelected := func(d *source.Deletion) bool { return d.IsPending && d.PendingID == id }
	index := slices.IndexFunc(s.writer.view.deletions, isSelected)
	if index < 0 {
		return nil, 0, 0, false
	}
	pending := *s.writer.view.deletions[index]
	if len(pending.IDs) > 0 && pending.MinTime <= pending.MaxTime {
		pending.IsPending = false
		s.addTombstone(pending, true)
	}
	s.updateView(func(next *view) {
		next.deletions = slices.DeleteFunc(slices.Clone(next.deletions), isSelected)
	})
	s.refreshWriterView()
	return pending.IDs, pending.MinTime, pending.MaxTime, true
}

// ListPendingDeletions returns the IDs of those that have begun and not finished.
func (s *Store) ListPendingDeletions() (ids []uint64) {
	for _, d := range s.current.Load().deletions {
		if d.IsPending {
			ids = append(ids, d.PendingID)
		}
	}
	return ids
}

// SelectPendingSamples makes the Reader show only the samples of which the deletion id is the first to be pending or,
// if id is 0, those without a pending deletion. Only the deletions through lastID count. It must precede every read.
// It returns the series and the part of [minTime, maxTime] to which scans must be limited.
func (r *Reader) SelectPendingSamples(id, lastID uint64, minTime, maxTime int64) (_ []SeriesID, _, _ int64) {
	var selected *source.Deletion
	r.store.mutex.Lock()
	for _, d := range r.view.deletions {
		if d.PendingID != 0 && d.PendingID <= cmp.Or(id, lastID) && (d.IsPending || d.Tag >= r.epoch.Number) {
			applied := *d
			if applied.IsPending = false; d.PendingID == id {
				applied.IsInverted, selected = true, &applied
			}
			r.addedDeletions = append(r.addedDeletions, &applied)
		}
	}
	r.sources.Deletions = slices.Concat(r.sources.Deletions, r.addedDeletions)
	r.store.mutex.Unlock()
	switch {
	case id == 0:
		return r.Select(nil, minTime, maxTime), minTime, maxTime
	case selected == nil:
		return nil, minTime, maxTime
	}
	return r.MatchSeries(nil, runs.Intersect(selected.IDs, runs.FromRange(0, r.barrier.seriesCount))).Expand(), max(minTime, selected.MinTime), min(maxTime, selected.MaxTime)
}
