package store

import (
	"math"
	"slices"
	"time"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// minRetirementInterval is the least advance of the cutoff between two searches
// for expired series.
const minRetirementInterval = int64(10 * time.Minute / time.Millisecond)

// horizon is what no readable epoch needs any longer. It follows checkpoints, not
// barriers: a file must still hold what a replay from its manifest will look at.
type horizon struct {
	// cutoff is the oldest timestamp to keep.
	cutoff int64
	// minTag is the lowest late tag to keep. It is at least 1.
	minTag uint64
	// retiredIDs holds the series that the index may drop.
	retiredIDs runs.List
	// deletions are visible at every readable epoch. They are those with a selectedAt up to deletionCount.
	deletions     source.DeletionList
	deletionCount uint64
}

// advance returns the horizon at a checkpoint.
func (h horizon) advance(state checkpointState) horizon {
	h.cutoff, h.minTag = state.epochs.getOldestCutoff(), state.epochs.expiredNumber+1
	h.deletionCount = state.deletions.CountSettled(state.deletionCount, h.minTag)
	h.deletions = slices.DeleteFunc(slices.Clone(state.deletions), func(d *source.Deletion) bool { return d.SelectedAt > h.deletionCount })
	if len(state.epochs.barriers) > 0 && state.retired.epoch <= state.epochs.barriers[0].number {
		h.retiredIDs = state.retired.ids
	}
	return h
}

// getDeletionCount returns the deletionCount for b, which must stay before each savepoint that follows it.
func (h horizon) getDeletionCount(b *source.Block) uint64 {
	for _, d := range h.deletions {
		if d.IsSavepoint() && len(d.IDs) > 0 && d.SelectedAt > b.DeletionCount {
			return d.SelectedAt - 1
		}
	}
	return h.deletionCount
}

// listDeletions returns the deletions that a merge of b applies.
func (h horizon) listDeletions(b *source.Block) source.DeletionList {
	count := h.getDeletionCount(b)
	if count == h.deletionCount {
		return h.deletions
	}
	return slices.DeleteFunc(slices.Clone(h.deletions), func(d *source.Deletion) bool { return d.SelectedAt > count })
}

// SetRetentionCutoff hides the samples before cutoff from the epoch of the next
// accepted barrier on, and deletes them later. It ignores a cutoff below the current one.
func (s *Store) SetRetentionCutoff(cutoff int64) {
	s.writer.pendingCutoff = max(s.writer.pendingCutoff, cutoff)
}

// LowerRetentionCutoff admits the samples from cutoff on after the next barrier, unless the
// current cutoff does already. That barrier must follow at once. Samples that have expired
// are deleted, because replicas differ in which of them are still on disk.
func (s *Store) LowerRetentionCutoff(cutoff int64) {
	w := &s.writer
	if cutoff >= w.pendingCutoff {
		return
	}
	s.refreshWriterView()
	// Retired series are included: their samples would otherwise count as within retention again.
	s.addDeletion(runs.FromRange(0, w.nextID), minTimestamp, w.pendingCutoff-1, true)
	w.pendingCutoff, w.retirementCutoff = cutoff, cutoff
}

// dropExpiredBlocks removes the blocks that end before cutoff. Those that cannot be pinned
// for older views, as when a year expires at once, make the next checkpoint due.
func (s *Store) dropExpiredBlocks(cutoff int64) {
	current := s.acquireView()
	defer current.Release()
	expired := slices.DeleteFunc(slices.Clone(current.blocks), func(b *source.Block) bool { return b.MaxTime >= cutoff || !b.File.TryPin() })
	s.updateView(func(next *view) {
		next.blocks = slices.DeleteFunc(next.blocks, func(b *source.Block) bool { return slices.Contains(expired, b) })
	})
}

// trimDivisor gives the part of a block that must have expired before it is rewritten.
const trimDivisor = 8

// needsTrimming reports whether b is rewritten without its expired samples. Most blocks expire only
// as a whole. The exceptions are those that a size limit has sampled, and those that span more
// than merges allow, as imported ones do.
func needsTrimming(b *source.Block, watermark, cutoff int64) bool {
	if samples := b.AgeSamples.Load(); samples != nil {
		return getTrimTime(*samples) < cutoff
	}
	span := uint64(b.MaxTime - b.MinTime)
	return b.MinTime < cutoff && span > uint64(getBlockSpanLimit(watermark, b.MinTime)) && uint64(cutoff-b.MinTime) > span/trimDivisor
}

// getTrimTime returns the timestamp whose expiry causes the rewrite of a block with ageSamples.
func getTrimTime(ageSamples []int64) int64 { return ageSamples[ageSampleCount/trimDivisor] }

// hasBlockToTrim reports whether a checkpoint would let compaction rewrite a block that it cannot rewrite now.
// It requires Store.mutex.
func (s *Store) hasBlockToTrim() bool {
	watermark, cutoff := s.epochs.getLast().watermark, s.epochs.getOldestCutoff()
	// Sampling can make a block due under a cutoff that compaction has already seen.
	isNewlySampled := s.hasNewAgeSamples.Swap(false)
	return slices.ContainsFunc(s.writer.view.blocks, func(b *source.Block) bool {
		return needsTrimming(b, watermark, cutoff) && (isNewlySampled || !needsTrimming(b, watermark, s.horizon.cutoff))
	})
}

// retireExpiredSeries removes the series without a sample at or after the cutoff
// of next, each time the cutoff has advanced by an eighth of the retention. The
// result depends only on the log, so all replicas keep assigning equal IDs.
func (s *Store) retireExpiredSeries(next barrier) {
	w := &s.writer
	if w.retirementCutoff == math.MinInt64 {
		w.retirementCutoff = next.cutoff
	}
	if next.cutoff-w.retirementCutoff < max((next.watermark-next.cutoff)/8, minRetirementInterval) {
		return
	}
	w.retirementCutoff = next.cutoff
	defer s.guardFaults(w.view).finish(nil)
	s.verified.Reset()
	expired := runs.FromRange(0, w.nextID)
	for _, head := range w.view.heads {
		expired = runs.Subtract(expired, head.ListSeries(next.cutoff))
	}
	for _, block := range w.view.blocks {
		expired = runs.Subtract(expired, block.ListSeries(next.cutoff))
	}
	// Replicas apply a deletion to their files at different times, so its series are scanned.
	deleted := w.view.deletions.ListSeries(0, next.cutoff, math.MaxInt64)
	w.sealedScanner.Reset(w.view.selectSources(math.MaxUint64), next.cutoff, math.MaxInt64, math.MaxUint64)
	w.sealedScanner.SkipValues = true
	var remaining runs.List
	// The deletion of LowerRetentionCutoff covers every ID ever used.
	ids := runs.Subtract(deleted, w.view.retired.ids).Expand()
	err := w.sealedScanner.ScanBatches(ids, func(first int, batch *source.Batch) {
		batch.Split(func(index int) { remaining = remaining.AppendID(ids[first+index]) })
	})
	if s.recordError(err) != nil {
		return
	}
	expired = runs.Unite([]runs.List{expired, runs.Subtract(deleted, remaining)})
	if slices.Equal(expired, w.view.retired.ids) {
		return
	}
	// Appends check the retired set only for a series that is not in the head.
	if added := runs.Subtract(expired, w.view.retired.ids); !slices.Equal(w.head.FilterSeries(added, blockfile.AbsentSeries), added) {
		s.freezeHead()
	}
	s.updateView(func(updated *view) { updated.retired = &retiredSet{epoch: next.number, ids: expired} })
	s.refreshWriterView()
}
