package store

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
	"panedb/internal/store/source"
	"panedb/internal/tenant"
)

// DeleteSeries removes the stored samples in [minTime, maxTime] of the series that match
// any of matcherSets, which are results of tenant.ID.QualifyMatchers, from the epoch of the next barrier on. It is a writer method.
// Compaction frees their disk space once no readable epoch shows them. It reports whether
// any series matches, with or without samples in the range.
func (s *Store) DeleteSeries(matcherSets [][]*labels.Matcher, minTime, maxTime int64) (hasMatches bool) {
	return s.DeleteRange(SampleRange{IDs: s.MatchSeries(matcherSets), MinTime: minTime, MaxTime: maxTime})
}

// SampleRange describes the samples of IDs in [MinTime, MaxTime].
type SampleRange struct {
	IDs              runs.List
	MinTime, MaxTime int64
	// Savepoint, unless it is 0, excludes the samples that were appended, or passed to KeepSamples, after it.
	Savepoint Savepoint
	// Kept excludes samples.
	Kept SampleSet
}

// newTombstone requires a current view of the writer.
func (s *Store) newTombstone(selection SampleRange) source.Deletion {
	created := source.Deletion{IDs: selection.IDs, MinTime: selection.MinTime, MaxTime: selection.MaxTime, Kept: selection.Kept}
	if index := slices.IndexFunc(s.writer.view.deletions, selection.Savepoint.matches); index >= 0 {
		saved := s.writer.view.deletions[index]
		created.IDs, created.SelectedAt, created.Kept = runs.Intersect(created.IDs, saved.IDs), saved.SelectedAt, maps.Clone(saved.Kept)
		for timestamp, ids := range selection.Kept {
			created.Kept[timestamp] = runs.Unite([]runs.List{created.Kept[timestamp], ids})
		}
	}
	return created
}

// DeleteRange is DeleteSeries for a SampleRange.
func (s *Store) DeleteRange(selection SampleRange) (hasMatches bool) {
	s.refreshWriterView()
	return s.addUnlessEmpty(s.newTombstone(selection), true)
}

func (s *Store) addDeletion(ids runs.List, minTime, maxTime int64, isRewrite bool) (isAdded bool) {
	return s.addUnlessEmpty(source.Deletion{IDs: ids, MinTime: minTime, MaxTime: maxTime}, isRewrite)
}

func (s *Store) addUnlessEmpty(added source.Deletion, isRewrite bool) (isAdded bool) {
	if isAdded = len(added.IDs) > 0 && max(added.MinTime, minDeletedTime) <= min(added.MaxTime, maxDeletedTime); isAdded {
		s.addTombstone(added, isRewrite)
	}
	return isAdded
}

// These bounds of a deletion leave room for callers to add a window or an offset without overflow.
const minDeletedTime, maxDeletedTime = math.MinInt64 / 2, math.MaxInt64 / 2

// addTombstone sets the sequence and the tag of added, and its selectedAt if that is 0.
func (s *Store) addTombstone(added source.Deletion, isRewrite bool) {
	w := &s.writer
	w.deletionCount++
	added.SetKept(added.Kept)
	added.Sequence, added.SelectedAt, added.Tag = w.deletionCount, cmp.Or(added.SelectedAt, w.deletionCount), s.epochs.getLast().number
	added.MinTime, added.MaxTime = max(added.MinTime, minDeletedTime), min(added.MaxTime, maxDeletedTime)
	if !added.IsPending { // A pending one keeps its range, because the newest timestamp on disk differs between replicas.
		if isRewrite {
			s.recordChanges(added.IDs, added.MinTime, added.MaxTime, true)
		}
		// A tombstone that ends at the newest sample does not cover the next scrape.
		added.MaxTime = min(added.MaxTime, max(added.MinTime, w.view.sealedMaxTime, w.head.MaxTime.Load()))
	}
	w.deletedIDs = runs.Unite([]runs.List{w.deletedIDs, added.IDs})
	s.updateView(func(next *view) {
		next.deletions, next.deletionCount = append(slices.Clone(next.deletions), &added), w.deletionCount
		if added.IsSavepoint() {
			next.savepointCount++
		}
	})
	s.refreshWriterView()
}

// freezeHeadIfDeleted starts a new head if a deletion would hide ids[i] at timestamps[i*stride] in the last one.
func (s *Store) freezeHeadIfDeleted(timestamps []int64, stride int, ids []SeriesID) {
	w := &s.writer
	for index := 0; index < len(ids) && len(w.deletedIDs) > 0; index++ {
		id, timestamp := ids[index], timestamps[index*stride]
		if w.deletedIDs.Contains(id) && slices.ContainsFunc(w.view.deletions, func(d *source.Deletion) bool {
			return d.Sequence > w.head.DeletionCount && timestamp >= d.MinTime && timestamp <= d.MaxTime && d.IDs.Contains(id)
		}) {
			s.freezeHead()
		}
	}
}

// maxDeletionBlocks bounds the blocks that recent deletions keep apart. A read searches each of them.
const maxDeletionBlocks = 128

// HasTooManyDeletions reports that the caller should refuse deletions before they enter the log,
// until the epochs before earlier ones have expired.
func (s *Store) HasTooManyDeletions() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.current.Load()
	settledCount := current.deletions.CountSettled(current.deletionCount, s.epochs.expiredNumber+1)
	classes := map[uint64]bool{}
	for _, b := range current.blocks {
		if b.DeletionCount > settledCount {
			classes[b.DeletionCount] = true
		}
	}
	return len(classes) >= maxDeletionBlocks
}

func (s *Store) matchAllSeries(matcherSets [][]*labels.Matcher, firstID SeriesID) runs.List {
	w := &s.writer
	defer s.guardFaults(w.view).finish(nil)
	s.verified.Reset()
	var matched []runs.List
	for _, matchers := range matcherSets {
		tenantID, matchers := tenant.SplitMatchers(matchers)
		matched = append(matched, matchParts(w.view.listParts(runs.Run{Start: firstID, End: w.nextID}, minTimestamp), tenantID, matchers, nil))
	}
	return runs.Subtract(runs.Unite(matched), w.view.retired.ids)
}

// dropAppliedDeletions removes the deletions up to settledCount that no source needs.
func (s *Store) dropAppliedDeletions(settledCount uint64) {
	current := s.acquireView()
	defer current.Release()
	defer s.guardFaults(current).finish(nil)
	applied := slices.DeleteFunc(slices.Clone(current.deletions), func(d *source.Deletion) bool {
		return d.IsPending || d.Sequence > min(settledCount, current.heads[0].DeletionCount) || slices.ContainsFunc(current.blocks, source.DeletionList{d}.AffectsBlock)
	})
	if len(applied) > 0 {
		s.updateView(func(next *view) {
			next.deletions = slices.DeleteFunc(slices.Clone(next.deletions), func(d *source.Deletion) bool { return slices.Contains(applied, d) })
		})
	}
}
