package store

import (
	"math"
	"runtime"
	"slices"
	"time"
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
	// A long read searches, and may have to map, each block. While a store has more than
	// targetBlockCount blocks, as after a year, its oldest merge up to maxArchivedBlockSpan.
	targetBlockCount     = 256
	maxArchivedBlockSpan = 64 * maxBlockSpan
	// recentWidth is the range that most queries read. A read verifies whole rows, so
	// blocks in that range stay short.
	recentWidth = int64(70 * time.Minute / time.Millisecond)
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

	hasMerged, err := s.mergeNext(current, limit, watermark)
	if !hasMerged && err == nil {
		return s.stopCompaction(current)
	}
	if err == nil {
		s.compactedAt.CompareAndSwap(nil, new(time.Now()))
	} else if s.lifetime.Err() == nil {
		s.options.Logger.Warn("compaction failed and will be retried after the next checkpoint", "directory", s.directory, "error", s.recordError(err))
	}
	return (err == nil && s.lifetime.Err() == nil) || s.stopCompaction(nil)
}

// mergeNext runs the next merge of segments or of blocks, if one is due.
func (s *Store) mergeNext(current *view, limit horizon, watermark int64) (hasMerged bool, err error) {
	defer s.guardFaults(current).finish(&err)
	s.verified.Reset()
	if plan := planSegmentMerge(current, limit.retiredIDs, watermark); len(plan.inputs) > 0 {
		return true, s.mergeSegments(plan, limit.retiredIDs)
	}
	// A merge of the blocks that dropExpiredBlocks has left would pin them without a bound.
	retained := slices.DeleteFunc(slices.Clone(current.blocks), func(b *block) bool { return b.MaxTime < limit.cutoff })
	if blocks := planBlockMerge(retained, limit, s.compactionPhase, watermark); len(blocks) > 0 {
		return true, s.mergeBlocks(current, blocks, limit)
	}
	return false, nil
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
// limits, or else one block with deleted or many expired samples that no epoch shows, or a recent one of an older format.
//
// The first merge of a level takes 2 to 5 blocks, chosen by two bits of phase.
// Otherwise all partitions would merge in the same minutes, and the inputs, which
// stay on disk until the next checkpoint, would double the node's disk use.
func planBlockMerge(blocks []*block, limit horizon, phase uint64, watermark int64) []*block {
	var topLevel uint32
	for _, member := range blocks {
		topLevel = max(topLevel, member.Level)
	}
	// Only blocks that need the same deletions can merge.
	type class struct {
		level         uint32
		deletionCount uint64
	}
	spanLimit := getBlockSpanLimit(watermark, limit.cutoff)
	if len(blocks) > targetBlockCount {
		spanLimit = max(spanLimit, min((watermark-blocks[0].MinTime)/16, maxArchivedBlockSpan))
	}
	groups := map[class][]*block{}
	for _, member := range blocks {
		fanIn, key := blockFanIn, class{member.Level, max(member.deletionCount, limit.deletionCount)}
		if member.Level == topLevel {
			fanIn = 2 + int(phase>>(2*topLevel)%blockFanIn)
		}
		group := append(groups[key], member)
		if len(group) == fanIn {
			if canMergeBlocks(group, watermark, spanLimit) {
				return group
			}
			group = group[1:]
		}
		groups[key] = group
	}
	needsRewrite := func(b *block) bool {
		return limit.deletions.affectsBlock(b) || b.needsTrimming(watermark, limit.cutoff) || (b.Legacy != nil && watermark-b.MaxTime < recentWidth)
	}
	if index := slices.IndexFunc(blocks, needsRewrite); index >= 0 {
		return blocks[index : index+1]
	}
	return nil
}

func canMergeBlocks(group []*block, watermark, spanLimit int64) bool {
	size, minTime, maxTime := int64(0), group[0].MinTime, group[0].MaxTime
	for _, member := range group {
		size, minTime, maxTime = size+member.file.Size(), min(minTime, member.MinTime), max(maxTime, member.MaxTime)
	}
	span, isRecent := uint64(maxTime-minTime), max(watermark-maxTime, maxTime-watermark) < recentWidth
	return size <= smallBlockBytes ||
		(size <= maxMergedBytes && span <= uint64(spanLimit) && (!isRecent || span <= uint64(2*recentWidth)))
}

func (s *Store) mergeBlocks(source *view, inputs []*block, limit horizon) error {
	var output newFiles
	defer output.discard()
	err := s.writeBlock(&output, sources{index: source, blocks: inputs, deletions: limit.deletions}, timeRange{limit.cutoff, math.MaxInt64},
		limit.minTag, max(inputs[0].deletionCount, limit.deletionCount))
	if err == nil {
		for _, input := range inputs {
			input.file.Pin()
		}
		s.updateView(func(next *view) {
			next.blocks = slices.DeleteFunc(next.blocks, func(b *block) bool { return slices.Contains(inputs, b) })
			output.moveTo(next)
		})
	}
	return err
}
