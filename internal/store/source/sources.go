// Package source has the sources of a store's samples, which are heads in memory and blocks on disk,
// and the scans that merge them under tombstones and late tags.
//
// A Head has one writer, and its readers take no lock. A scan panics as mapped.Array does if a block
// is damaged. Package store decides which sources an epoch shows, and keeps them open during a scan.
package source

import (
	"math"
	"slices"
	"sync/atomic"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
)

// Set is the inputs of a scan, and the deletions to apply to them. Index resolves metrics.
type Set struct {
	Index MetricFinder
	// Blocks ascend by MaxTime.
	Blocks    []*Block
	Heads     []*Head
	Deletions DeletionList
	// Filter applies only to blocks.
	Filter WindowFilter
}

// MetricFinder is the part of the index that a scan needs.
type MetricFinder interface {
	FindMetric(id uint64) (metric uint32, found bool)
}

// ListBlocksSince returns the blocks whose MaxTime is at least minTime. It reads no others, so old blocks cost a recent read nothing.
func ListBlocksSince(blocks []*Block, minTime int64) []*Block {
	start := len(blocks)
	for start > 0 && blocks[start-1].MaxTime >= minTime {
		start--
	}
	return blocks[start:]
}

// FilterByTime returns the candidates that a block or a head may hold in the range.
func (s Set) FilterByTime(candidates runs.List, minTime, maxTime int64) runs.List {
	return runs.Subtract(candidates, s.FindAbsentSeries(candidates, minTime, maxTime))
}

// FindAbsentSeries returns the other candidates.
func (s Set) FindAbsentSeries(candidates runs.List, minTime, maxTime int64) runs.List {
	if minTime > maxTime {
		return candidates
	}
	// The input and the output of a block alternate between two buffers.
	var input, output runs.List
	for _, block := range slices.Backward(ListBlocksSince(s.Blocks, minTime)) {
		if len(candidates) > 0 && block.Overlaps(minTime, maxTime) {
			input, output = block.AppendSeries(output[:0], candidates, minTime, blockfile.AbsentSeries), input
			candidates = input
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	for _, head := range s.Heads {
		if head.Overlaps(minTime, maxTime) {
			candidates = head.FilterSeries(candidates, blockfile.AbsentSeries)
		}
	}
	return candidates
}

// Block is a file of samples in a view.
type Block struct {
	StoredFile
	blockfile.Block
	// DeletionCount is the number of deletions that the block does not need. It is in the manifest.
	DeletionCount uint64
	// AgeSamples caches Store.getAgeSamples.
	AgeSamples atomic.Pointer[[]int64]
}

// SampleTimestamps returns count ascending timestamps, each of which stands for an equal part of the bytes of b.
func (b *Block) SampleTimestamps(count int64) []int64 {
	var totalSize, visitedSize int64
	b.VisitRuns(0, b.RowCount, func(run blockfile.RowRun) { totalSize += run.GetSize() })
	samples := make([]int64, 0, count)
	reader, cursor := &Scanner{minTime: math.MinInt64, maxTime: math.MaxInt64}, blockCursor{block: b, timelinePages: mapped.NewCursor(&b.Timelines)}
	var window timelineWindow
	b.VisitRuns(0, b.RowCount, func(run blockfile.RowRun) {
		visitedSize += run.GetSize()
		for int64(len(samples)) < count*visitedSize/totalSize {
			if len(samples) == 0 || window.key != uint64(run.Timeline) {
				cursor.loadWindow(reader, &window, run.Timeline)
			}
			// Multiples of the golden ratio are evenly spread over the timeline, whatever their number.
			fraction := uint64(len(samples)+1) * 0x9e3779b97f4a7c15 >> 32
			samples = append(samples, window.timestamps[fraction*uint64(len(window.timestamps))>>32])
		}
	})
	slices.Sort(samples)
	return samples
}
