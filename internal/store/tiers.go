package store

import (
	"slices"
	"sync/atomic"
	"time"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/index"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// The index has two tiers. The active tier, the segments and memtables, holds the series
// with recent samples. Compaction moves the others to archives, which a read skips if
// their MaxEndTime is not after the start of its range. That is safe because each series is
//
//   - in the active tier, or
//   - in an archive whose MaxEndTime is after all its samples in blocks. If a head has it
//     too, it has returned: reads find it through view.listReturnedSeries, and sealing that
//     head copies it to the active tier.
//
// A series is in at most one part of the active tier, and in any number of archives.

const (
	// archiveAge is how long a series stays active after its last sample.
	archiveAge = int64(30 * time.Minute / time.Millisecond)
	// A segment is rewritten once 1/rewriteDivisor of its series have ended or are retired.
	rewriteDivisor = 4
	// activeSizeRatio and archiveSizeRatio are the least ratios between the sizes of neighboring
	// segments. A higher one gives fewer segments to search, and more rewrites of each series.
	activeSizeRatio, archiveSizeRatio = 4.0, 1.5
	// maxMergedSeries and maxMergedNames bound the memory of a segment merge.
	maxMergedSeries, maxMergedNames = 2 << 20, 1 << 16
	// Archives merge up to smallArchiveSeries whatever their sizes and ages: a read spends more on each file than on so few series.
	smallArchiveSeries = 4096
)

var allSeries = runs.FromRange(0, NoSeries)

// segment is an index segment, active or archived, and its file.
type segment struct {
	source.StoredFile
	*index.Segment
	// returnEndSequence follows the sequence of the last head into which a series of an archive has returned.
	returnEndSequence atomic.Uint64
}

// loadSegment leaves an active segment mapped, because every write reads it.
func (s *Store) loadSegment(file *mapped.File) *segment {
	loaded := &segment{Segment: index.LoadSegment(file)}
	loaded.SetFile(file)
	if loaded.IsArchive {
		file.MakeEvictable(&s.evictableFiles)
	}
	return loaded
}

// memtable indexes the series created since a checkpoint.
type memtable struct {
	source.Resource
	*index.Memtable
	charge source.MemoryCharge
}

func (s *Store) newMemtable(firstID SeriesID) *memtable {
	m := &memtable{Memtable: index.NewMemtable(firstID), charge: source.MemoryCharge{Account: s.options.Memory.memtables}}
	m.Free = m.charge.Release
	return m
}

// writeSegment adds a file with the series of inputs to output, unless there are none.
func (s *Store) writeSegment(output *newFiles, inputs []index.Input, tier index.Tier) error {
	seriesCount := 0
	for _, input := range inputs {
		seriesCount += input.IDs.Count()
	}
	if seriesCount == 0 {
		return nil
	}
	defer s.options.Memory.chargeWriter(seriesCount * index.WriteBytesPerSeries).Release()
	writer, err := s.createFile("index", s.selectFormat(index.Format, index.FormatV2))
	if err != nil {
		return err
	}
	defer writer.Abort()
	if err := index.WriteSegment(writer, inputs, tier); err != nil {
		return err
	}
	file, err := output.finishFile(writer)
	if err == nil {
		output.segments = append(output.segments, s.loadSegment(file))
	}
	return err
}

// isActive reports whether the active tier holds a series that exists.
func (v *view) isActive(id SeriesID) bool {
	return id >= v.firstMemtableID || slices.ContainsFunc(v.segments, func(g *segment) bool { return g.Contains(id) })
}

// findArchivedSeries divides those of ids that are only in archives among the archives.
func (v *view) findArchivedSeries(ids runs.List) (found []partSeries) {
	ids = runs.Intersect(ids, runs.FromRange(0, v.firstMemtableID))
	for _, active := range v.segments {
		ids = runs.Subtract(ids, active.FilterSeries(ids))
	}
	for position := len(v.archives) - 1; position >= 0 && len(ids) > 0; position-- {
		archive := v.archives[position].Segment
		if held := archive.FilterSeries(ids); len(held) > 0 {
			archive.Map()
			found, ids = append(found, partSeries{archive, held}), runs.Subtract(ids, held)
		}
	}
	return found
}

// returnedSeries caches view.findArchivedSeries for the series of a head.
type returnedSeries struct {
	tierVersion, returnCount uint64
	parts                    []partSeries
}

// listReturnedSeries returns the series of h that are only in archives.
func (v *view) listReturnedSeries(h *source.Head) []partSeries {
	if len(v.archives) == 0 {
		return nil
	}
	cached, _ := h.Returned.Load().(*returnedSeries)
	returnCount := h.ReturnCount.Load()
	if cached == nil || cached.tierVersion != v.tierVersion || cached.returnCount != returnCount {
		cached = &returnedSeries{v.tierVersion, returnCount, v.findArchivedSeries(h.ListSeries(minTimestamp))}
		h.Returned.Store(cached)
	}
	return cached.parts
}

// activateSeries writes an active segment with the series of output's blocks that are only
// in archives. The caller holds tierMutex until it has installed output.
func (s *Store) activateSeries(output *newFiles) (err error) {
	current := s.acquireView()
	defer current.Release()
	defer s.guardFaults(current).finish(&err)
	if len(current.archives) == 0 {
		return nil
	}
	var inputs []index.Input
	for _, found := range current.findArchivedSeries(listBlockSeries(output.blocks, minTimestamp)) {
		inputs = append(inputs, index.Input{Source: found.part, IDs: found.ids})
	}
	return s.writeSegment(output, inputs, index.Tier{})
}

// listBlockSeries returns the series that may have a sample at or after minTime in blocks.
func listBlockSeries(blocks []*source.Block, minTime int64) runs.List {
	var lists []runs.List
	for _, b := range blocks {
		if b.MaxTime >= minTime {
			lists = append(lists, b.FilterSeries(allSeries, minTime, blockfile.PresentSeries))
		}
	}
	return runs.Unite(lists)
}

// segmentMerge replaces segments of one tier.
type segmentMerge struct {
	inputs []*segment
	// ended holds the series to move from the active tier to an archive with endTime.
	ended   runs.List
	endTime int64
}

// planSegmentMerge returns the next rewrite of the index. It has no inputs if there is none.
func planSegmentMerge(v *view, retiredIDs runs.List, watermark int64) segmentMerge {
	plan := segmentMerge{endTime: watermark - archiveAge}
	live := listBlockSeries(v.blocks, plan.endTime)
	listEnded := func(segments []*segment) runs.List {
		var lists []runs.List
		for _, member := range segments {
			lists = append(lists, member.FilterSeries(allSeries))
		}
		ids := runs.Unite(lists)
		ended := runs.Subtract(ids, live)
		for _, h := range v.heads {
			ended = h.FilterSeries(ended, blockfile.AbsentSeries)
		}
		if rewriteDivisor*ended.Count() < ids.Count() {
			return nil
		}
		return ended
	}
	plan.inputs = findSimilarSegments(v.segments, activeSizeRatio, watermark)
	if len(plan.inputs) > 0 {
		plan.ended = listEnded(plan.inputs)
		return plan
	}
	for _, candidate := range slices.Concat(v.segments, v.archives) {
		plan.inputs = []*segment{candidate}
		if !candidate.IsArchive {
			plan.ended = listEnded(plan.inputs)
		}
		if len(plan.ended) > 0 || rewriteDivisor*candidate.FilterSeries(retiredIDs).Count() >= candidate.CountSeries() {
			return plan
		}
	}
	plan.inputs = findSimilarSegments(v.archives, archiveSizeRatio, watermark)
	return plan
}

// findSimilarSegments returns neighbors of similar size. Archives merge only while their
// end times differ by less than their age, so a query of the last n hours matches only
// series that ended in the last 2n.
func findSimilarSegments(segments []*segment, sizeRatio float64, watermark int64) []*segment {
	for end := len(segments); end > 1; end-- {
		start, last := end-1, segments[end-1]
		seriesCount, nameCount, size := last.CountSeries(), last.CountNames(), last.File.Size()
		for ; start > 0; start-- {
			previous := segments[start-1]
			if nameCount += previous.CountNames(); nameCount > maxMergedNames {
				break
			}
			isSmall := last.IsArchive && previous.CountSeries()+seriesCount <= smallArchiveSeries
			if !isSmall && (float64(previous.CountSeries()) > sizeRatio*float64(seriesCount) || previous.CountSeries()+seriesCount > maxMergedSeries ||
				previous.File.Size()+size > maxMergedBytes/4 || (last.IsArchive && last.MaxEndTime-previous.MinEndTime > watermark-last.MaxEndTime)) {
				break
			}
			seriesCount, size = seriesCount+previous.CountSeries(), size+previous.File.Size()
		}
		if end-start > 1 {
			return segments[start:end]
		}
	}
	return nil
}

func (s *Store) mergeSegments(plan segmentMerge, retiredIDs runs.List) error {
	selectInputs := func(ids runs.List) (inputs []index.Input) {
		ids = runs.Subtract(ids, retiredIDs)
		for _, input := range plan.inputs {
			held := input.FilterSeries(ids)
			inputs, ids = append(inputs, index.Input{Source: input.Segment, IDs: held}), runs.Subtract(ids, held)
		}
		return inputs
	}
	tier := plan.inputs[0].Tier
	for _, input := range plan.inputs {
		input.Map()
		tier.MinEndTime, tier.MaxEndTime = min(tier.MinEndTime, input.MinEndTime), max(tier.MaxEndTime, input.MaxEndTime)
	}
	var output newFiles
	defer output.discard()
	if err := s.writeSegment(&output, selectInputs(runs.Subtract(allSeries, plan.ended)), tier); err != nil {
		return err
	}
	if err := s.writeSegment(&output, selectInputs(plan.ended), index.Tier{MinEndTime: plan.endTime, MaxEndTime: plan.endTime, IsArchive: true}); err != nil {
		return err
	}
	s.tierMutex.Lock()
	defer s.tierMutex.Unlock()
	returned, err := s.filterSealedSeries(plan.ended, plan.endTime)
	if err != nil {
		return err
	}
	// A series that was sealed again since the plan must stay active.
	if err := s.writeSegment(&output, selectInputs(returned), index.Tier{}); err != nil {
		return err
	}
	for _, input := range plan.inputs {
		input.File.Pin()
	}
	s.updateView(func(next *view) {
		isInput := func(g *segment) bool { return slices.Contains(plan.inputs, g) }
		next.segments, next.archives = slices.DeleteFunc(next.segments, isInput), slices.DeleteFunc(next.archives, isInput)
		output.moveTo(next)
		if tier.IsArchive || len(plan.ended) > 0 {
			next.tierVersion = next.version
		}
	})
	return nil
}

// filterSealedSeries returns the ids that may now have a sample at or after minTime in a block.
func (s *Store) filterSealedSeries(ids runs.List, minTime int64) (_ runs.List, err error) {
	current := s.acquireView()
	defer current.Release()
	defer s.guardFaults(current).finish(&err)
	return runs.Intersect(ids, listBlockSeries(current.blocks, minTime)), nil
}
