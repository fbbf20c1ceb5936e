package store

import (
	"math"
	"runtime"
	"slices"
	"time"

	"panedb/internal/panics"
	"panedb/internal/store/runs"
)

const (
	// blockFanIn blocks of one level merge into one of the next.
	blockFanIn = 4
	// maxMergedBytes keeps a merged file far below the format's 4 GiB sections.
	maxMergedBytes = 1 << 30
	// maxBlockSpan limits the time range of a merged block, unless it is below
	// smallBlockBytes. Retention deletes whole blocks.
	maxBlockSpan    = int64(36 * time.Hour / time.Millisecond)
	smallBlockBytes = 256 << 10

	// segmentSizeRatio is the least ratio between the sizes of neighboring segments.
	segmentSizeRatio = 4
	// maxMergedSeries and maxMergedIDRange bound the memory of a segment merge.
	maxMergedSeries  = 2 << 20
	maxMergedIDRange = 64 << 20
)

// compactionSlots limits the compactions of all stores in the process to a quarter
// of its CPUs, so that they do not delay writes and queries.
var compactionSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))

// startCompaction starts the compaction goroutine if there is work and it is not
// running. After an error it stops, and the next checkpoint starts it again.
func (s *Store) startCompaction() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCompacting || s.lifetime.Err() != nil {
		return
	}
	s.isCompacting = true
	s.background.Go(func() {
		for s.compactOnce() {
		}
	})
}

// compactOnce runs one merge. If it returns false, it has cleared isCompacting.
func (s *Store) compactOnce() bool {
	select {
	case compactionSlots <- struct{}{}:
		defer func() { <-compactionSlots }()
	case <-s.lifetime.Done():
		return s.stopCompaction(nil)
	}
	s.mutex.Lock()
	current, limit, watermark := s.current.Load(), s.horizon, s.epochs.getLast().watermark
	current.retain()
	s.mutex.Unlock()
	defer current.release()

	var err error
	if segments := planSegmentMerge(current.segments, limit.retiredIDs); len(segments) > 0 {
		err = panics.Catch(func() error { return s.mergeSegments(segments, limit) })
	} else if blocks := planBlockMerge(current.blocks, limit, s.compactionPhase, getBlockSpanLimit(watermark, limit.cutoff)); len(blocks) > 0 {
		err = panics.Catch(func() error { return s.mergeBlocks(current, blocks, limit) })
	} else {
		return s.stopCompaction(current)
	}
	if err == nil {
		s.compactedAt.CompareAndSwap(nil, new(time.Now()))
	} else if s.lifetime.Err() == nil {
		s.options.Logger.Warn("compaction failed and will be retried after the next checkpoint", "directory", s.directory, "error", s.recordError(err))
	}
	return (err == nil && s.lifetime.Err() == nil) || s.stopCompaction(nil)
}

// stopCompaction clears isCompacting and returns false, unless planned is not nil
// and no longer the current view.
func (s *Store) stopCompaction(planned *view) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCompacting = planned != nil && planned != s.current.Load()
	return s.isCompacting
}

// getBlockSpanLimit keeps blocks within a quarter of the retention.
func getBlockSpanLimit(watermark, cutoff int64) int64 {
	if cutoff == math.MinInt64 {
		return maxBlockSpan
	}
	return min(max((watermark-cutoff)/4, maxCheckpointAge), maxBlockSpan)
}

// planBlockMerge returns the oldest blockFanIn neighbors in time of one level within the
// limits, or else one block with deleted samples that no epoch shows.
//
// The first merge of a level takes 2 to 5 blocks, chosen by two bits of phase.
// Otherwise all partitions would merge in the same minutes, and the inputs, which
// stay on disk until the next checkpoint, would double the node's disk use.
func planBlockMerge(blocks []*block, limit horizon, phase uint64, spanLimit int64) []*block {
	var topLevel uint32
	for _, member := range blocks {
		topLevel = max(topLevel, member.level)
	}
	// Only blocks that need the same deletions can merge.
	type class struct {
		level         uint32
		deletionCount uint64
	}
	groups := map[class][]*block{}
	for _, member := range blocks {
		fanIn, key := blockFanIn, class{member.level, max(member.deletionCount, limit.deletionCount)}
		if member.level == topLevel {
			fanIn = 2 + int(phase>>(2*topLevel)%blockFanIn)
		}
		group := append(groups[key], member)
		if len(group) == fanIn {
			if canMergeBlocks(group, spanLimit) {
				return group
			}
			group = group[1:]
		}
		groups[key] = group
	}
	if index := slices.IndexFunc(blocks, limit.deletions.affectsBlock); index >= 0 {
		return blocks[index : index+1]
	}
	return nil
}

func canMergeBlocks(group []*block, spanLimit int64) bool {
	size, minTime, maxTime := int64(0), group[0].minTime, group[0].maxTime
	for _, member := range group {
		size, minTime, maxTime = size+member.file.Size(), min(minTime, member.minTime), max(maxTime, member.maxTime)
	}
	return size <= maxMergedBytes && (uint64(maxTime-minTime) <= uint64(spanLimit) || size <= smallBlockBytes)
}

// planSegmentMerge returns neighbors of similar size, or else one segment of which
// a quarter is retired.
func planSegmentMerge(segments []*segment, retiredIDs runs.List) []*segment {
	for end := len(segments); end > 1; end-- {
		start := end - 1
		seriesCount, size := len(segments[start].hashes), segments[start].file.Size()
		for ; start > 0; start-- {
			older := segments[start-1]
			if len(older.hashes) > segmentSizeRatio*seriesCount || len(older.hashes)+seriesCount > maxMergedSeries ||
				older.file.Size()+size > maxMergedBytes/4 || segments[end-1].endID-older.firstID > maxMergedIDRange {
				break
			}
			seriesCount, size = seriesCount+len(older.hashes), size+older.file.Size()
		}
		if end-start > 1 {
			return segments[start:end]
		}
	}
	for index, candidate := range segments {
		if 4*runs.Intersect(candidate.idRuns, retiredIDs).Count() >= len(candidate.hashes) {
			return segments[index : index+1]
		}
	}
	return nil
}

func (s *Store) mergeSegments(inputs []*segment, limit horizon) error {
	parts := make([]indexPart, len(inputs))
	for index, input := range inputs {
		parts[index] = input
	}
	merged, err := writeSegment(s.directory, parts, limit.retiredIDs)
	if err == nil {
		s.updateView(func(next *view) { next.segments = replaceInputs(next.segments, inputs, merged) })
	}
	return err
}

func (s *Store) mergeBlocks(source *view, inputs []*block, limit horizon) error {
	merged, err := writeBlock(s.lifetime, s.directory, sources{source, inputs, nil, limit.deletions}, limit.cutoff, math.MaxInt64, limit.minTag)
	if merged != nil {
		merged.deletionCount = max(inputs[0].deletionCount, limit.deletionCount)
	}
	if err == nil {
		s.updateView(func(next *view) { next.blocks = replaceInputs(next.blocks, inputs, merged) })
	}
	return err
}

// replaceInputs replaces inputs in list by output, unless it is nil. Retention may
// have removed some of the inputs meanwhile.
func replaceInputs[T any](list, inputs []*T, output *T) []*T {
	isInput := func(element *T) bool { return slices.Contains(inputs, element) }
	position := max(slices.IndexFunc(list, isInput), 0)
	if list = slices.DeleteFunc(list, isInput); output != nil {
		list = slices.Insert(list, position, output)
	}
	return list
}
