package store

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// ageSampleCount is the number of timestamps that describe how the bytes of a block are distributed in time.
const ageSampleCount = 512

// CutoffForSize returns the retention cutoff that would reduce the files of stores to maxBytes in
// total, or math.MinInt64 if they are within it. It never gives up samples within the lateness
// window, so that writes keep being accepted.
func CutoffForSize(stores []*Store, maxBytes int64) int64 {
	type storedBlock struct {
		*source.Block
		store *Store
		view  *view
		// size includes the index of the series that end in the block.
		size int64
	}
	var blocks []storedBlock
	excessBytes, maxCutoff := -maxBytes, int64(math.MinInt64)
	for _, s := range stores {
		current := s.acquireView()
		defer current.Release()
		watermark := s.LastBarrier().Watermark
		for _, file := range current.listFiles() {
			excessBytes += file.File.Size()
		}
		indexBytes, expiredIndexBytes := s.divideIndexBytes(current)
		excessBytes -= expiredIndexBytes
		for position, b := range current.blocks {
			deletedBytes := s.estimateDeletedBytes(current, b)
			excessBytes -= deletedBytes
			blocks = append(blocks, storedBlock{b, s, current, b.File.Size() - deletedBytes + indexBytes[position]})
		}
		if len(current.blocks) > 0 {
			// An import into a new cluster precedes the first watermark.
			maxCutoff = max(maxCutoff, cmp.Or(watermark, current.blocks[len(current.blocks)-1].MaxTime)-s.lateness.Load())
		}
	}
	parts := make([]timedBytes, len(blocks))
	for index, b := range blocks {
		parts[index] = timedBytes{b.MaxTime, float64(b.size)}
	}
	// Whole blocks expire without a rewrite, which is preferred if that costs at most a quarter of maxBytes more.
	maxCutoff = min(maxCutoff, findCutoff(parts, excessBytes))
	blocks = slices.DeleteFunc(blocks, func(b storedBlock) bool { return b.MinTime >= maxCutoff })
	var affectedBytes int64
	for _, b := range blocks {
		affectedBytes += b.size
	}
	if affectedBytes <= max(excessBytes, 0)+maxBytes/4 {
		return maxCutoff
	}
	parts = parts[:0]
	for _, b := range blocks {
		samples := b.store.getAgeSamples(b.view, b.Block)
		for _, timestamp := range samples {
			parts = append(parts, timedBytes{max(timestamp, getTrimTime(samples)), float64(b.size) / ageSampleCount})
		}
	}
	return min(maxCutoff, findCutoff(parts, excessBytes))
}

// estimateDeletedBytes returns the bytes of the series of b that have a deletion which compaction
// has yet to apply. It errs high for a deletion of a time range, because expiry cannot be undone.
func (s *Store) estimateDeletedBytes(current *view, b *source.Block) int64 {
	ids := current.deletions.ListSeries(b.DeletionCount, b.MinTime, b.MaxTime)
	if len(ids) == 0 {
		return 0
	}
	defer s.guardFaults(current).finish(nil)
	var deletedSize, totalSize float64
	b.VisitRuns(0, b.RowCount, func(run blockfile.RowRun) {
		deletedCount := runs.Intersect(ids, runs.FromRange(run.ID, run.ID+SeriesID(run.RowCount))).Count()
		deletedSize, totalSize = deletedSize+float64(run.GetSize())*float64(deletedCount)/float64(run.RowCount), totalSize+float64(run.GetSize())
	})
	return int64(float64(b.File.Size()) * deletedSize / max(totalSize, 1))
}

// divideIndexBytes returns, for each block, the index bytes of the series that end in it, and those
// of the series that no longer have samples, or only deleted ones. Retirement and compaction free both some time after the blocks.
func (s *Store) divideIndexBytes(current *view) (byBlock []int64, expiredBytes int64) {
	byBlock = make([]int64, len(current.blocks))
	defer s.guardFaults(current).finish(nil)
	var lists []runs.List
	var size int64
	for _, member := range slices.Concat(current.segments, current.archives) {
		lists, size = append(lists, member.FilterSeries(allSeries)), size+member.File.Size()
	}
	remaining := runs.Unite(lists)
	seriesBytes := float64(size) / float64(max(remaining.Count(), 1))
	for _, h := range current.heads {
		remaining = runs.Subtract(remaining, runs.Subtract(h.ListSeries(minTimestamp), current.deletions.ListSeries(h.DeletionCount, minTimestamp, math.MaxInt64)))
	}
	for position, b := range slices.Backward(current.blocks) {
		ended := runs.Subtract(b.FilterSeries(remaining, minTimestamp, blockfile.PresentSeries), current.deletions.ListSeries(b.DeletionCount, b.MinTime, b.MaxTime))
		byBlock[position], remaining = int64(seriesBytes*float64(ended.Count())), runs.Subtract(remaining, ended)
	}
	return byBlock, int64(seriesBytes * float64(remaining.Count()))
}

// timedBytes is disk space that a cutoff after timestamp frees.
type timedBytes struct {
	timestamp int64
	size      float64
}

// findCutoff returns the lowest cutoff that frees excessBytes, or else all of parts. It sorts parts.
func findCutoff(parts []timedBytes, excessBytes int64) int64 {
	slices.SortFunc(parts, func(a, b timedBytes) int { return cmp.Compare(a.timestamp, b.timestamp) })
	cutoff := int64(math.MinInt64)
	for remaining := float64(excessBytes); remaining > 0 && len(parts) > 0; parts = parts[1:] {
		remaining, cutoff = remaining-parts[0].size, parts[0].timestamp+1
	}
	return cutoff
}

// getAgeSamples returns ageSampleCount ascending timestamps of b, each of which stands for an equal part of
// its bytes. It returns nil if b is damaged. An imported block can span years, and unevenly.
func (s *Store) getAgeSamples(current *view, b *source.Block) []int64 {
	if cached := b.AgeSamples.Load(); cached != nil {
		return *cached
	}
	defer s.guardFaults(current).finish(nil)
	samples := b.SampleTimestamps(ageSampleCount)
	b.AgeSamples.Store(&samples)
	s.hasNewAgeSamples.Store(true)
	return samples
}
