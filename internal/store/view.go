package store

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"panedb/internal/store/runs"
)

// resource counts the views that use a head or a file, and frees it after the last.
type resource struct {
	references atomic.Int32
	free       func()
}

func (r *resource) retain() { r.references.Add(1) }

func (r *resource) release() {
	if r.references.Add(-1) == 0 {
		r.free()
	}
}

// view is an immutable list of the parts of a Store. Only the last head and the
// last memtable grow. A view keeps its parts mapped until it is released.
type view struct {
	resource

	// blocks ascend by maxTime, and heads are in creation order. They may overlap in time,
	// but no two of them hold an undeleted sample of one series at one timestamp.
	blocks []*block
	heads  []*head
	// segments, then memtables, cover disjoint ascending ranges of series IDs.
	segments  []*segment
	memtables []*memtable
	retired   *retiredSet
	deletions deletionList

	// The remaining fields are derived by activate.
	indexParts []indexPart
	// lookupOrder holds the segments, those most likely to hold an active series first.
	lookupOrder []*segment
	// sealedMaxTime is the newest timestamp outside the last head.
	sealedMaxTime int64
	// firstBlockEnd is the least maxTime of the blocks, or math.MaxInt64.
	firstBlockEnd int64
}

// clone returns a copy to modify and activate.
func (v *view) clone() *view {
	return &view{
		blocks: slices.Clone(v.blocks), heads: slices.Clone(v.heads),
		segments: slices.Clone(v.segments), memtables: slices.Clone(v.memtables), retired: v.retired, deletions: v.deletions,
	}
}

// activate derives the lookup fields, retains the parts and takes the first reference.
func (v *view) activate() *view {
	slices.SortStableFunc(v.blocks, func(a, b *block) int { return cmp.Compare(a.maxTime, b.maxTime) })
	v.sealedMaxTime, v.firstBlockEnd = math.MinInt64, math.MaxInt64
	for _, block := range v.blocks {
		v.sealedMaxTime, v.firstBlockEnd = max(v.sealedMaxTime, block.maxTime), min(v.firstBlockEnd, block.maxTime)
	}
	for _, head := range v.heads[:len(v.heads)-1] {
		v.sealedMaxTime = max(v.sealedMaxTime, head.maxTime.Load())
	}
	for _, segment := range v.segments {
		v.indexParts = append(v.indexParts, segment)
	}
	for _, memtable := range v.memtables {
		v.indexParts = append(v.indexParts, memtable)
	}
	// Large segments come first, and among them the newest.
	v.lookupOrder = slices.Clone(v.segments)
	slices.SortFunc(v.lookupOrder, func(a, b *segment) int {
		const large = maxMergedSeries / 8
		return cmp.Or(cmp.Compare(min(len(b.hashes), large), min(len(a.hashes), large)), cmp.Compare(b.firstID, a.firstID))
	})
	v.visitResources((*resource).retain)
	v.free = func() { v.visitResources((*resource).release) }
	v.retain()
	return v
}

func (v *view) visitResources(visit func(*resource)) {
	for _, head := range v.heads {
		visit(&head.resource)
	}
	for _, file := range v.listFiles() {
		visit(&file.resource)
	}
}

func (v *view) listFiles() []*storedFile {
	files := make([]*storedFile, 0, len(v.blocks)+len(v.segments))
	for _, block := range v.blocks {
		files = append(files, &block.storedFile)
	}
	for _, segment := range v.segments {
		files = append(files, &segment.storedFile)
	}
	return files
}

// findIndexPart returns the only part that can hold id, or nil.
func (v *view) findIndexPart(id SeriesID) indexPart {
	for index := len(v.memtables) - 1; index >= 0; index-- {
		if id >= v.memtables[index].firstID {
			return v.memtables[index]
		}
	}
	for _, segment := range v.segments {
		if id < segment.endID {
			return segment
		}
	}
	return nil
}

// findMetric returns the metric hash of a series.
func (v *view) findMetric(id SeriesID) (metric uint32, found bool) {
	if part := v.findIndexPart(id); part != nil {
		return part.findMetric(id)
	}
	return 0, false
}

// retiredSet is the immutable set of the series that retention has removed.
type retiredSet struct {
	// epoch is the number of the barrier that produced the set.
	epoch uint64
	ids   runs.List
}

func (r *retiredSet) contains(id SeriesID) bool { return len(r.ids) > 0 && r.ids.Contains(id) }
