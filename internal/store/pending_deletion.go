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
	if isNew = s.AdvanceDeletionID(id); isNew {
		s.AddPendingDeletion(id, SampleRange{IDs: s.MatchSeries(matcherSets), MinTime: minTime, MaxTime: maxTime})
	}
	return isNew
}

// AdvanceDeletionID is the first step of BeginDeletion, and has its result. It is a writer method.
func (s *Store) AdvanceDeletionID(id uint64) (isNew bool) {
	isNew = id > s.GetLastDeletionID()
	if isNew {
		s.lastPendingID.Store(id)
	}
	return isNew
}

// GetLastDeletionID returns the greatest argument of AdvanceDeletionID.
func (s *Store) GetLastDeletionID() uint64 { return s.lastPendingID.Load() }

// AddPendingDeletion is the second step of BeginDeletion. It is a writer method.
func (s *Store) AddPendingDeletion(id uint64, selection SampleRange) {
	s.refreshWriterView()
	added := s.newTombstone(selection)
	added.PendingID, added.IsPending = id, true
	s.addTombstone(added, false)
}

// SampleSet is source.SampleSet.
type SampleSet = source.SampleSet

// KeepSamples excludes samples from the selection of each pending deletion and savepoint. It returns those that a
// deletion still selects, because it keeps too many. It is a writer method, and needs topology.ClusterVersion6.
func (s *Store) KeepSamples(samples SampleSet) (selected SampleSet) {
	s.refreshWriterView()
	selected, timestamps := SampleSet{}, samples.ListTimestamps()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.writer.view.deletions {
		for _, timestamp := range timestamps {
			if !d.IsPending || timestamp < d.MinTime || timestamp > d.MaxTime {
				continue
			}
			if ids := runs.Intersect(samples[timestamp], d.IDs); len(ids) > 0 && !d.Kept.AddSamples(timestamp, ids) && d.PendingID != 0 {
				selected[timestamp] = runs.Unite([]runs.List{selected[timestamp], ids})
			}
		}
	}
	return selected
}

// HasPendingSelections reports whether KeepSamples can have an effect.
func (s *Store) HasPendingSelections() bool {
	return slices.ContainsFunc(s.current.Load().deletions, func(d *source.Deletion) bool { return d.IsPending && len(d.IDs) > 0 })
}

// snapshotDeletions returns a copy of deletions that KeepSamples does not change.
func snapshotDeletions(deletions source.DeletionList) source.DeletionList {
	snapshot := slices.Clone(deletions)
	for index, d := range snapshot {
		if d.IsPending {
			snapshot[index] = new(*d)
			snapshot[index].SetKept(d.Kept)
		}
	}
	return snapshot
}

func (s *Store) removeTombstones(isRemoved func(*source.Deletion) bool) {
	s.updateView(func(next *view) { next.deletions = slices.DeleteFunc(slices.Clone(next.deletions), isRemoved) })
	s.refreshWriterView()
}

// FinishDeletion removes the samples that BeginDeletion has selected, and returns their series and
// time range. It is a writer method. wasPending is false for an unknown id, and for a repeated call.
func (s *Store) FinishDeletion(id uint64) (ids runs.List, minTime, maxTime int64, wasPending bool) {
	s.refreshWriterView()
	isSelected := func(d *source.Deletion) bool { return d.IsPending && d.PendingID == id && id != 0 }
	index := slices.IndexFunc(s.writer.view.deletions, isSelected)
	if index < 0 {
		return nil, 0, 0, false
	}
	pending := *s.writer.view.deletions[index]
	if len(pending.IDs) > 0 && pending.MinTime <= pending.MaxTime {
		pending.IsPending = false
		s.addTombstone(pending, true)
	}
	s.removeTombstones(isSelected)
	return pending.IDs, pending.MinTime, pending.MaxTime, true
}

// ListPendingDeletions returns the IDs of those that have begun and not finished.
func (s *Store) ListPendingDeletions() (ids []uint64) {
	for _, d := range s.current.Load().deletions {
		if d.IsPending && d.PendingID != 0 {
			ids = append(ids, d.PendingID)
		}
	}
	return ids
}

// SelectPendingSamples makes the Reader show only the samples of which the deletion id is the first to be pending or,
// if id is 0, those without a pending deletion. Only the deletions through lastID count. It must precede every read.
// It returns the series and the part of [minTime, maxTime] to which scans must be limited.
func (r *Reader) SelectPendingSamples(id, lastID uint64, minTime, maxTime int64) (_ []SeriesID, _, _ int64) {
	switch selected := r.applyPendingDeletions(id, lastID); {
	case id == 0:
		return r.Select(nil, minTime, maxTime), minTime, maxTime
	case selected == nil:
		return nil, minTime, maxTime
	default:
		return r.MatchSeries(nil, runs.Intersect(selected.IDs, runs.FromRange(0, r.barrier.seriesCount))).Expand(), max(minTime, selected.MinTime), min(maxTime, selected.MaxTime)
	}
}

// HidePendingSamples is SelectPendingSamples with the id 0, for a caller that selects its own series.
func (r *Reader) HidePendingSamples(lastID uint64) { r.applyPendingDeletions(0, lastID) }

// applyPendingDeletions returns the deletion id, or nil.
func (r *Reader) applyPendingDeletions(id, lastID uint64) (selected *source.Deletion) {
	r.store.mutex.Lock()
	for _, d := range r.view.deletions {
		if d.PendingID != 0 && d.PendingID <= cmp.Or(id, lastID) && (d.IsPending || d.Tag >= r.epoch.Number) {
			applied := *d
			applied.SetKept(d.Kept)
			if applied.IsPending = false; d.PendingID == id {
				applied.IsInverted, selected = true, &applied
			}
			r.addedDeletions = append(r.addedDeletions, &applied)
		}
	}
	r.sources.Deletions = slices.Concat(r.sources.Deletions, r.addedDeletions)
	r.store.mutex.Unlock()
	return selected
}
