package source

import (
	"maps"
	"math"
	"slices"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
)

// Deletion is a tombstone. It hides samples in the blocks and heads that are older than
// it, so a sample that is appended afterwards stays, whatever its timestamp. The last head is
// frozen only before such a sample, because blocks on both sides of a deletion cannot merge until no epoch needs them.
type Deletion struct {
	// Sequence counts the deletions of a Store from 1. A deletion applies to the blocks and heads whose
	// DeletionCount is below SelectedAt. That is its sequence, or that of the pending deletion that it finishes.
	Sequence, SelectedAt uint64
	// PendingID is the argument of BeginDeletion, or 0. While IsPending, the deletion hides nothing. With 0, it is then a savepoint.
	PendingID uint64
	IsPending bool
	// IsInverted makes a Reader's copy hide the other samples of its series instead.
	IsInverted bool
	// Tag is the number of the last barrier before it. It is visible at later epochs.
	Tag              uint64
	IDs              runs.List
	MinTime, MaxTime int64
	// Kept holds the samples that it does not hide. While IsPending, the writer adds to it under the mutex of the Store.
	Kept SampleSet
	// keptIDs holds the series of Kept, unless IsPending.
	keptIDs runs.List
}

// IsSavepoint reports a pending tombstone that belongs to no deletion.
func (d *Deletion) IsSavepoint() bool { return d.IsPending && d.PendingID == 0 }

// SetKept gives d a copy of kept.
func (d *Deletion) SetKept(kept SampleSet) {
	d.Kept, d.keptIDs = SampleSet{}, runs.Unite(slices.Collect(maps.Values(kept)))
	maps.Copy(d.Kept, kept)
}

// appliesTo reports whether d can hide samples of a source with DeletionCount.
func (d *Deletion) appliesTo(deletionCount uint64) bool {
	return !d.IsPending && d.SelectedAt > deletionCount
}

// DeletionList is immutable and ascends by sequence.
type DeletionList []*Deletion

// Split separates the deletions that are visible at an epoch from the later ones.
func (l DeletionList) Split(epochNumber uint64) (visible, later DeletionList) {
	count := 0
	for count < len(l) && l[count].Tag < epochNumber {
		count++
	}
	return l[:count], l[count:]
}

// ListSeries returns the series that l may hide in a source with DeletionCount.
func (l DeletionList) ListSeries(deletionCount uint64, minTime, maxTime int64) runs.List {
	var lists []runs.List
	for _, d := range l {
		if d.appliesTo(deletionCount) && d.MinTime <= maxTime && d.MaxTime >= minTime {
			lists = append(lists, d.IDs)
		}
	}
	return runs.Unite(lists)
}

// AffectsBlock is false only if l hides no sample of b.
func (l DeletionList) AffectsBlock(b *Block) bool {
	ids := l.ListSeries(b.DeletionCount, b.MinTime, b.MaxTime)
	return len(ids) > 0 && len(b.FilterSeries(ids, math.MinInt64, blockfile.PresentSeries)) > 0
}

// CountSettled returns the greatest DeletionCount that a merged block may have, of a Store with DeletionCount,
// if every readable epoch has at least MinTag. No other tombstone, except for savepoints, may have selected its samples by then.
func (l DeletionList) CountSettled(deletionCount, minTag uint64) uint64 {
	for _, d := range l {
		if !d.IsSavepoint() && (d.Tag >= minTag || d.IsPending && len(d.IDs) > 0) {
			deletionCount = min(deletionCount, d.SelectedAt-1)
		}
	}
	return deletionCount
}

// deletionFilter removes the deleted samples from the batches of a scanner.
type deletionFilter struct {
	// candidates overlap the scanned range. matching are those that hold the current batch.
	candidates, matching DeletionList
	// keptID is the only series of the current batch if isKept, that is, if one of matching keeps samples of it.
	keptID        uint64
	isKept        bool
	hiddenIndexes []int
	isHidden      []bool
	Visible       Batch
}

func (f *deletionFilter) reset(deletions DeletionList, minTime, maxTime int64) {
	f.candidates, f.matching = f.candidates[:0], f.matching[:0]
	for _, d := range deletions {
		if !d.IsPending && d.MinTime <= maxTime && d.MaxTime >= minTime {
			f.candidates = append(f.candidates, d)
		}
	}
}

// selectDeletions finds the deletions of ids[0], and returns how many of the leading ids have the same.
func (f *deletionFilter) selectDeletions(ids []uint64) int {
	f.matching, f.keptID, f.isKept = f.matching[:0], ids[0], false
	for _, d := range f.candidates {
		isMember := d.IDs.Contains(ids[0])
		if isMember {
			f.matching = append(f.matching, d)
		}
		if isMember && len(d.keptIDs) > 0 {
			if end := slices.IndexFunc(ids, d.keptIDs.Contains); end >= 0 {
				ids, f.isKept = ids[:max(end, 1)], f.isKept || end == 0
			}
		}
		if end := slices.IndexFunc(ids, func(id uint64) bool { return d.IDs.Contains(id) != isMember }); end >= 0 {
			ids = ids[:end]
		}
	}
	return len(ids)
}

// hideDeletedSamples returns the current batch without the samples of its deletions.
func (s *Scanner) hideDeletedSamples() *Batch {
	f := &s.Deletions
	f.isHidden, f.hiddenIndexes = f.isHidden[:0], f.hiddenIndexes[:0]
	for _, window := range s.windows {
		for _, timestamp := range window.timestamps {
			f.isHidden = append(f.isHidden, slices.ContainsFunc(f.matching, func(d *Deletion) bool {
				return d.IsInverted != (d.appliesTo(window.deletionCount) && timestamp >= d.MinTime && timestamp <= d.MaxTime &&
					(!f.isKept || !d.Kept[timestamp].Contains(f.keptID)))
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
	f.Visible.Timestamps, f.Visible.Token = appendExcept(f.Visible.Timestamps[:0], s.Batch.Timestamps, f.hiddenIndexes), s.merged.lastToken
	f.Visible.copyValuesExcept(&s.Batch, f.hiddenIndexes)
	// A deleted sample is older than its deletion, so its tag is below Scanner.MinTag.
	f.Visible.Late = s.Batch.Late
	return &f.Visible
}
