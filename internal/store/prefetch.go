package store

import (
	"slices"
	"sync/atomic"

	"panedb/internal/store/cpu"
	"panedb/internal/store/source"
)

// The samples of a write come in runs of nearby series, and each run starts with a chain of cache misses in
// every table that is indexed by series. A loop over the samples meets those chains one after another.
// A short loop over only the first series of each run overlaps them.

// runSpan series share a page of cells, and a word of a bitmap.
const runSpan = 64

// AppendRunStarts appends the first of each run of ids within one runSpan.
func AppendRunStarts(starts, ids []SeriesID) []SeriesID {
	count, previousPage := len(starts), NoSeries
	starts = slices.Grow(starts, len(ids)+1)[:count+len(ids)+1]
	for _, id := range ids {
		starts[count] = id
		if id/runSpan != previousPage { // compiled without a branch
			count++
		}
		previousPage = id / runSpan
	}
	return starts[:count]
}

// PrefetchRuns starts to load what FindProducers and an append read for the result of AppendRunStarts. It is a writer method.
func (s *Store) PrefetchRuns(starts []SeriesID) {
	var cells [source.AppendBatchLength]*atomic.Uint64
	var producers [source.AppendBatchLength]ProducerID
	for batch := range slices.Chunk(starts, source.AppendBatchLength) {
		for index, id := range batch {
			cells[index] = s.writer.head.FindCell(id)
		}
		cpu.PrefetchAll(cells[:len(batch)])
		s.FindProducers(batch, producers[:])
	}
}
