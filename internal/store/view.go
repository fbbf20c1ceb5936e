package store

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"panedb/internal/store/index"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// view is an immutable list of the parts of a Store. Only the last head and the
// last memtable grow. A view keeps its parts open until it is released.
type view struct {
	source.Resource

	// blocks ascend by maxTime, and heads are in creation order. They may overlap in time,
	// but no two of them hold an undeleted sample of one series at one timestamp.
	blocks []*source.Block
	heads  []*source.Head
	// segments descend by size, memtables ascend by ID and archives by MaxEndTime: see tiers.go.
	segments, archives []*segment
	memtables          []*memtable
	// version is unique in the process. tierVersion is the version of the last view that
	// changed the archives or activated a series, and activationVersion counts only the latter.
	version, tierVersion, activationVersion uint64
	retired                                 *retiredSet
	deletions                               source.DeletionList
	// deletionCount includes the deletions that have been dropped.
	deletionCount uint64
	// savepointCount is the part of deletionCount that savepoints have caused.
	savepointCount uint64

	// The remaining fields are derived by activate.
	// archiveFilter is shared by the views with the same archives.
	archiveFilter *index.ArchiveFilter
	// hasRetiredSeries is true if the active tier may still hold a retired series.
	hasRetiredSeries bool
	// sealedMaxTime is the newest timestamp outside the last head.
	sealedMaxTime int64
	// firstBlockStart and firstBlockEnd are the least MinTime and MaxTime of the blocks, or math.MaxInt64.
	firstBlockStart, firstBlockEnd int64
	// firstMemtableID and activeSegments spare each write some dependent cache misses.
	firstMemtableID    SeriesID
	activeSegments     []*index.Segment
	activeSegmentArray [6]*index.Segment
}

var lastViewVersion atomic.Uint64

// resetView gives v no files, an empty head and an empty memtable.
func (s *Store) resetView(v *view, state checkpointState) {
	version := lastViewVersion.Add(1)
	*v = view{
		heads: []*source.Head{source.NewHead(s.options.Memory.heads, 0, state.deletionCount)}, memtables: []*memtable{s.newMemtable(state.nextID)},
		retired: state.retired, deletions: state.deletions, deletionCount: state.deletionCount, savepointCount: state.savepointCount, version: version, tierVersion: version, activationVersion: version,
	}
}

func (v *view) addSegment(added *segment) {
	if added.IsArchive {
		v.archives = append(v.archives, added)
	} else {
		v.segments = append(v.segments, added)
	}
}

// clone returns a copy to modify and activate.
func (v *view) clone() *view {
	return &view{
		blocks: slices.Clone(v.blocks), heads: slices.Clone(v.heads),
		segments: slices.Clone(v.segments), memtables: slices.Clone(v.memtables), retired: v.retired, deletions: v.deletions, deletionCount: v.deletionCount, savepointCount: v.savepointCount,
		archives: slices.Clone(v.archives), archiveFilter: v.archiveFilter, version: lastViewVersion.Add(1), tierVersion: v.tierVersion, activationVersion: v.activationVersion,
	}
}

// activate derives the lookup fields, retains the parts and takes the first reference.
func (v *view) activate() *view {
	slices.SortStableFunc(v.blocks, func(a, b *source.Block) int { return cmp.Compare(a.MaxTime, b.MaxTime) })
	v.sealedMaxTime, v.firstBlockStart, v.firstBlockEnd = math.MinInt64, math.MaxInt64, math.MaxInt64
	for _, block := range v.blocks {
		v.sealedMaxTime, v.firstBlockStart, v.firstBlockEnd = max(v.sealedMaxTime, block.MaxTime), min(v.firstBlockStart, block.MinTime), min(v.firstBlockEnd, block.MaxTime)
	}
	for _, head := range v.heads[:len(v.heads)-1] {
		v.sealedMaxTime = max(v.sealedMaxTime, head.MaxTime.Load())
	}
	slices.SortStableFunc(v.segments, func(a, b *segment) int { return cmp.Compare(b.CountSeries(), a.CountSeries()) })
	slices.SortStableFunc(v.archives, func(a, b *segment) int { return cmp.Compare(a.MaxEndTime, b.MaxEndTime) })
	v.firstMemtableID, v.activeSegments = v.memtables[0].GetFirstID(), v.activeSegmentArray[:0]
	for _, active := range v.segments {
		v.activeSegments = append(v.activeSegments, active.Segment)
	}
	if v.archiveFilter == nil || !slices.EqualFunc(v.archives, v.archiveFilter.Archives, func(a *segment, b *index.Segment) bool { return a.Segment == b }) {
		v.archiveFilter = new(index.ArchiveFilter)
		for _, archive := range v.archives {
			v.archiveFilter.Archives = append(v.archiveFilter.Archives, archive.Segment)
		}
	}
	v.hasRetiredSeries = runs.Overlap(v.retired.ids, runs.FromRange(v.firstMemtableID, NoSeries)) ||
		slices.ContainsFunc(v.segments, func(g *segment) bool { return len(g.FilterSeries(v.retired.ids)) > 0 })
	v.visitResources((*source.Resource).Retain)
	v.Free = func() { v.visitResources((*source.Resource).Release) }
	v.Retain()
	return v
}

func (v *view) visitResources(visit func(*source.Resource)) {
	for _, head := range v.heads {
		visit(&head.Resource)
	}
	for _, memtable := range v.memtables {
		visit(&memtable.Resource)
	}
	for _, file := range v.listFiles() {
		visit(&file.Resource)
	}
}

func (v *view) listFiles() []*source.StoredFile {
	files := make([]*source.StoredFile, 0, len(v.blocks)+len(v.segments))
	for _, block := range v.blocks {
		files = append(files, &block.StoredFile)
	}
	for _, segment := range slices.Concat(v.segments, v.archives) {
		files = append(files, &segment.StoredFile)
	}
	return files
}

// findIndexPart returns a part that holds id if any does. It may otherwise return nil.
func (v *view) findIndexPart(id SeriesID) index.Part {
	for position := len(v.memtables) - 1; id >= v.firstMemtableID; position-- {
		if active := v.memtables[position]; id >= active.GetFirstID() {
			return active.Memtable
		}
	}
	for _, active := range v.activeSegments {
		if active.Contains(id) {
			return active
		}
	}
	for _, archive := range slices.Backward(v.archives) {
		if archive.Contains(id) {
			archive.Map()
			return archive.Segment
		}
	}
	return nil
}

// FindMetric returns the metric hash of a series.
func (v *view) FindMetric(id SeriesID) (metric uint32, found bool) {
	if part := v.findIndexPart(id); part != nil {
		return part.FindMetric(id)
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
