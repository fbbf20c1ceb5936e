package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
	"panedb/internal/tenant"
)

// deletion is a tombstone. It hides samples in the blocks and heads that are older than
// it, so a sample that is appended afterwards stays, whatever its timestamp. The last head is
// frozen only before such a sample, because blocks on both sides of a deletion cannot merge until no epoch needs them.
type deletion struct {
	// sequence counts the deletions of a Store from 1. A deletion applies to the blocks and heads whose
	// deletionCount is below selectedAt. That is its sequence, or that of the pending deletion that it finishes.
	sequence, selectedAt uint64
	// pendingID is the argument of BeginDeletion, or 0. While isPending, the deletion hides nothing.
	pendingID uint64
	isPending bool
	// isInverted makes a Reader's copy hide the other samples of its series instead.
	isInverted bool
	// tag is the number of the last barrier before it. It is visible at later epochs.
	tag              uint64
	ids              runs.List
	minTime, maxTime int64
}

// appliesTo reports whether d can hide samples of a source with deletionCount.
func (d *deletion) appliesTo(deletionCount uint64) bool {
	return !d.isPending && d.selectedAt > deletionCount
}

// deletionList is immutable and ascends by sequence.
type deletionList []*deletion

// split separates the deletions that are visible at an epoch from the later ones.
func (l deletionList) split(epochNumber uint64) (visible, later deletionList) {
	count := 0
	for count < len(l) && l[count].tag < epochNumber {
		count++
	}
	return l[:count], l[count:]
}

// listSeries returns the series that l may hide in a source with deletionCount.
func (l deletionList) listSeries(deletionCount uint64, minTime, maxTime int64) runs.List {
	var lists []runs.List
	for _, d := range l {
		if d.appliesTo(deletionCount) && d.minTime <= maxTime && d.maxTime >= minTime {
			lists = append(lists, d.ids)
		}
	}
	return runs.Unite(lists)
}

// affectsBlock is false only if l hides no sample of b.
func (l deletionList) affectsBlock(b *block) bool {
	ids := l.listSeries(b.deletionCount, b.MinTime, b.MaxTime)
	return len(ids) > 0 && len(b.FilterSeries(ids, minTimestamp, blockfile.PresentSeries)) > 0
}

// DeleteSeries removes the stored samples in [minTime, maxTime] of the series that match
// any of matcherSets, from the epoch of the next barrier on. It is a writer method.
// Compaction frees their disk space once no readable epoch shows them. It reports whether
// any series matches, with or without samples in the range.
func (s *Store) DeleteSeries(matcherSets [][]*labels.Matcher, minTime, maxTime int64) (hasMatches bool) {
	s.refreshWriterView()
	return s.addDeletion(s.matchAllSeries(matcherSets), minTime, maxTime, true)
}

func (s *Store) addDeletion(ids runs.List, minTime, maxTime int64, isRewrite bool) (isAdded bool) {
	if isAdded = len(ids) > 0 && max(minTime, minDeletedTime) <= min(maxTime, maxDeletedTime); isAdded {
		s.addTombstone(deletion{ids: ids, minTime: minTime, maxTime: maxTime}, isRewrite)
	}
	return isAdded
}

// These bounds of a deletion leave room for callers to add a window or an offset without overflow.
const minDeletedTime, maxDeletedTime = math.MinInt64 / 2, math.MaxInt64 / 2

// addTombstone sets the sequence and the tag of added, and its selectedAt if that is 0.
func (s *Store) addTombstone(added deletion, isRewrite bool) {
	w := &s.writer
	w.deletionCount++
	added.sequence, added.selectedAt, added.tag = w.deletionCount, cmp.Or(added.selectedAt, w.deletionCount), s.epochs.getLast().number
	added.minTime, added.maxTime = max(added.minTime, minDeletedTime), min(added.maxTime, maxDeletedTime)
	if !added.isPending { // A pending one keeps its range, because the newest timestamp on disk differs between replicas.
		if isRewrite {
			s.recordChanges(added.ids, added.minTime, added.maxTime, true)
		}
		// A tombstone that ends at the newest sample does not cover the next scrape.
		added.maxTime = min(added.maxTime, max(added.minTime, w.view.sealedMaxTime, w.head.maxTime.Load()))
	}
	w.deletedIDs = runs.Unite([]runs.List{w.deletedIDs, added.ids})
	s.updateView(func(next *view) {
		next.deletions, next.deletionCount = append(slices.Clone(next.deletions), &added), w.deletionCount
	})
	s.refreshWriterView()
}

// freezeHeadIfDeleted starts a new head if a deletion would hide ids[i] at timestamps[i*stride] in the last one.
func (s *Store) freezeHeadIfDeleted(timestamps []int64, stride int, ids []SeriesID) {
	w := &s.writer
	for index := 0; index < len(ids) && len(w.deletedIDs) > 0; index++ {
		id, timestamp := ids[index], timestamps[index*stride]
		if w.deletedIDs.Contains(id) && slices.ContainsFunc(w.view.deletions, func(d *deletion) bool {
			return d.sequence > w.head.deletionCount && timestamp >= d.minTime && timestamp <= d.maxTime && d.ids.Contains(id)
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
	settledCount := current.deletions.countSettled(current.deletionCount, s.epochs.expiredNumber+1)
	classes := map[uint64]bool{}
	for _, b := range current.blocks {
		if b.deletionCount > settledCount {
			classes[b.deletionCount] = true
		}
	}
	return len(classes) >= maxDeletionBlocks
}

func (s *Store) matchAllSeries(matcherSets [][]*labels.Matcher) runs.List {
	w := &s.writer
	defer s.guardFaults(w.view).finish(nil)
	s.verified.Reset()
	var matched []runs.List
	for _, matchers := range matcherSets {
		matched = append(matched, matchParts(w.view.listParts(runs.Run{End: w.nextID}, minTimestamp), tenant.Anonymous, matchers, nil))
	}
	return runs.Subtract(runs.Unite(matched), w.view.retired.ids)
}

// dropAppliedDeletions removes the deletions up to settledCount that no source needs.
func (s *Store) dropAppliedDeletions(settledCount uint64) {
	current := s.acquireView()
	defer current.release()
	defer s.guardFaults(current).finish(nil)
	applied := slices.DeleteFunc(slices.Clone(current.deletions), func(d *deletion) bool {
		return d.isPending || d.sequence > min(settledCount, current.heads[0].deletionCount) || slices.ContainsFunc(current.blocks, deletionList{d}.affectsBlock)
	})
	if len(applied) > 0 {
		s.updateView(func(next *view) {
			next.deletions = slices.DeleteFunc(slices.Clone(next.deletions), func(d *deletion) bool { return slices.Contains(applied, d) })
		})
	}
}

// deletionFilter removes the deleted samples from the batches of a scanner.
type deletionFilter struct {
	// candidates overlap the scanned range. matching are those that hold the current batch.
	candidates, matching deletionList
	hiddenIndexes        []int
	isHidden             []bool
	visible              scannedSeries
}

func (f *deletionFilter) reset(deletions deletionList, minTime, maxTime int64) {
	f.candidates, f.matching = f.candidates[:0], f.matching[:0]
	for _, d := range deletions {
		if !d.isPending && d.minTime <= maxTime && d.maxTime >= minTime {
			f.candidates = append(f.candidates, d)
		}
	}
}

// selectDeletions finds the deletions of ids[0], and returns how many of the leading ids have the same.
func (f *deletionFilter) selectDeletions(ids []SeriesID) int {
	f.matching = f.matching[:0]
	for _, d := range f.candidates {
		isMember := d.ids.Contains(ids[0])
		if isMember {
			f.matching = append(f.matching, d)
		}
		if end := slices.IndexFunc(ids, func(id SeriesID) bool { return d.ids.Contains(id) != isMember }); end >= 0 {
			ids = ids[:end]
		}
	}
	return len(ids)
}

// hideDeletedSamples returns the current batch without the samples of its deletions.
func (s *scanner) hideDeletedSamples() *scannedSeries {
	f := &s.deletions
	f.isHidden, f.hiddenIndexes = f.isHidden[:0], f.hiddenIndexes[:0]
	for _, window := range s.windows {
		for _, timestamp := range window.timestamps {
			f.isHidden = append(f.isHidden, slices.ContainsFunc(f.matching, func(d *deletion) bool {
				return d.isInverted != (d.appliesTo(window.deletionCount) && timestamp >= d.minTime && timestamp <= d.maxTime)
			}))
		}
	}
	for index := range f.isHidden {
		sourceIndex := index
		if len(s.merged.order) > 0 {
			sourceIndex = int(s.merged.order[index])
		}
		if f.isHidden[sourceIndex] {
			f.hiddenIndexes = append(f.hiddenIndexes, index)
		}
	}
	s.merged.lastToken++
	f.visible.Timestamps, f.visible.Token = appendExcept(f.visible.Timestamps[:0], s.batch.Timestamps, f.hiddenIndexes), s.merged.lastToken
	f.visible.copyValuesExcept(&s.batch, f.hiddenIndexes)
	// A deleted sample is older than its deletion, so its tag is below scanner.minTag.
	f.visible.late = s.batch.late
	return &f.visible
}
