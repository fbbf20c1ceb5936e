package store

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"panedb/internal/sliceutil"
	"panedb/internal/store/cpu"
)

// The samples of a write come in runs of nearby series, and each run starts with a chain of cache misses in
// every table that is indexed by series. A loop over the samples meets those chains one after another.
// A short loop over only the first series of each run overlaps them.

// IDWord is a set of series among the 64 from FirstID on, which share a page of cells and a word of a bitmap.
type IDWord struct {
	FirstID SeriesID // a multiple of 64
	// Mask has bit i set for the series FirstID+i. It is not 0.
	Mask uint64
}

// GetLowestID returns the lowest series of the set.
func (w IDWord) GetLowestID() SeriesID { return w.FirstID + SeriesID(bits.TrailingZeros64(w.Mask)) }

// ListIDWords returns, in the memory of buffer, one IDWord for each run of ids that fits one.
func ListIDWords(buffer []IDWord, ids []SeriesID) []IDWord {
	words, last, current := sliceutil.Resize(buffer, len(ids)), -1, IDWord{FirstID: 1}
	for _, id := range ids {
		if id&^63 != current.FirstID { // compiled without a branch
			last, current.Mask = last+1, 0
		}
		current = IDWord{id &^ 63, current.Mask | 1<<(id%64)}
		words[last] = current
	}
	return words[:last+1]
}

// PrefetchCells starts to load what an append of ids reads first. It is a writer method.
func (s *Store) PrefetchCells(ids []SeriesID) {
	var cells [64]*atomic.Uint64
	for batch := range slices.Chunk(ids, len(cells)) {
		for index, id := range batch {
			cells[index] = s.writer.head.FindCell(id)
		}
		cpu.PrefetchAll(cells[:len(batch)])
	}
}
