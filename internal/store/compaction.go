package store

import (
	"math"
	"runtime"
	"slices"
	"time"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/source"
)

const (
	// blockFanIn blocks of one level merge into one of the next. Most queries read the recent
	// ones, and a short row is slow to decode, so only recentFanIn of those do.
	blockFanIn, recentFanIn = 12, 4
	// minFinalFanIn blocks merge if the limits allow no more.
	minFinalFanIn = 5
	// maxMergedBytes keeps a merged file far below the format's 4 GiB sections.
	maxMergedBytes = 1 << 30
	// maxBlockSpan limits the time range of a merged block, unless it is below
	// smallBlockBytes. Retention deletes whole blocks.
	maxBlockSpan    = int64(7 * 24 * time.Hour / time.Millisecond)
	smallBlockBytes = 256 << 10
	// maxRowLength limits the mean samples of a row, 36 hours at 15 s, since a read of any verifies them all.
	maxRowLength = 8640
	// A long read searches, and may have to map, each block. While a store has more than
	// targetBlockCount blocks, as after a year, its oldest merge up to maxArchivedBlockSpan.
	targetBlockCount     = 256
	maxArchivedBlockSpan = 14 * maxBlockSpan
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
	current.Retain()
	s.mutex.Unlock()
	defer current.Release()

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
	retained := slices.DeleteFunc(slices.Clone(current.blocks), func(b *source.Block) bool { return b.MaxTime < limit.cutoff })
	if blocks := planBlockMerge(retained, limit, s.compactionPhase, watermark); len(blocks) > 0 {
		return true, s.mergeBlocks(current, blocks, limit)
	}
	if index := slices.IndexFunc(retained, (*source.Block).LacksRollups); index >= 0 && s.selectBlockFormat() == blockfile.Format {
		return true, s.mergeBlocks(current, retained[index:index+1], limit)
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

// getBlockSpanLimit keeps blocks within an eighth of the retention or, up to 36 hours, a quarter.
func getBlockSpanLimit(watermark, cutoff int64) int64 {
	if cutoff == math.MinInt64 {
		return maxBlockSpan
	}
	retention := watermark - cutoff
	return min(max(retention/8, min(retention/4, (36*time.Hour).Milliseconds()), maxCheckpointAge), maxBlockSpan)
}

// planBlockMerge returns the oldest neighbors in time of one level within the
// limits, or else one block with deleted or many expired samples that no epoch shows, or a recent one of an older format.
//
// The first merge of a level takes from 2 blocks to one more than usual, chosen by four bits of phase.
// Otherwise all partitions would merge in the same minutes, and the inputs, which
// stay on disk until the next checkpoint, would double the node's disk use.
func planBlockMerge(blocks []*source.Block, limit horizon, phase uint64, watermark int64) []*source.Block {
	var topLevel uint32
	for _, member := range blocks {
		topLevel = max(topLevel, member.Level)
	}
	// Only blocks that need the same deletions can merge.
	type class struct {
		level         uint32
		deletionCount uint64
	}
	limits := mergeLimits{watermark, getBlockSpanLimit(watermark, limit.cutoff), maxRowLength}
	if len(blocks) > targetBlockCount {
		limits.span, limits.rowLength = max(limits.span, min((watermark-blocks[0].MinTime)/16, maxArchivedBlockSpan)), math.MaxInt64
	}
	groups := map[class][]*source.Block{}
	for _, member := range blocks {
		getFanIn := func(usual int) int {
			if member.Level == topLevel {
				return 2 + int(phase>>(4*topLevel)%uint64(usual))
			}
			return usual
		}
		key := class{member.Level, max(member.DeletionCount, limit.getDeletionCount(member))}
		group := append(groups[key], member)
		for len(group) > 1 && !limits.allowMerge(group) {
			if len(group) > minFinalFanIn && limits.isDue(group[:len(group)-1]) {
				return group[:len(group)-1]
			}
			group = group[1:]
		}
		fanIn := getFanIn(blockFanIn)
		if limits.isRecent(member) {
			fanIn = getFanIn(recentFanIn)
		}
		if len(group) >= fanIn && limits.isDue(group[len(group)-fanIn:]) {
			return group[len(group)-fanIn:]
		}
		groups[key] = group
	}
	needsRewrite := func(b *source.Block) bool {
		return limit.listDeletions(b).AffectsBlock(b) || needsTrimming(b, watermark, limit.cutoff) || (b.Legacy != nil && watermark-b.MaxTime < recentWidth)
	}
	if index := slices.IndexFunc(blocks, needsRewrite); index >= 0 {
		return blocks[index : index+1]
	}
	return nil
}

// mergeLimits bound the result of a merge of blocks, which ascend by MaxTime.
type mergeLimits struct{ watermark, span, rowLength int64 }

func measureBlocks(group []*source.Block) (size, rowLength int64, span uint64) {
	for _, member := range group {
		size, rowLength = size+member.File.Size(), rowLength+member.SampleCount/int64(member.RowCount)
		span = max(span, uint64(group[len(group)-1].MaxTime-member.MinTime))
	}
	return size, rowLength, span
}

func (l mergeLimits) allowMerge(group []*source.Block) bool {
	size, rowLength, span := measureBlocks(group)
	return size <= smallBlockBytes || size <= maxMergedBytes && span <= uint64(l.span) && rowLength <= l.rowLength
}

func (l mergeLimits) isRecent(b *source.Block) bool {
	return max(l.watermark-b.MaxTime, b.MaxTime-l.watermark) < recentWidth
}

// isDue postpones a merge that would give a long recent block.
func (l mergeLimits) isDue(group []*source.Block) bool {
	_, _, span := measureBlocks(group)
	return !l.isRecent(group[len(group)-1]) || span <= uint64(3*recentWidth/2)
}

func (s *Store) mergeBlocks(current *view, inputs []*source.Block, limit horizon) error {
	var output newFiles
	defer output.discard()
	err := s.writeBlock(&output, source.Set{Index: current, Blocks: inputs, Deletions: limit.listDeletions(inputs[0])}, source.TimeRange{MinTime: limit.cutoff, MaxTime: math.MaxInt64},
		limit.minTag, max(inputs[0].DeletionCount, limit.getDeletionCount(inputs[0])))
	if err == nil {
		for _, input := range inputs {
			input.File.Pin()
		}
		s.updateView(func(next *view) {
			next.blocks = slices.DeleteFunc(next.blocks, func(b *source.Block) bool { return slices.Contains(inputs, b) })
			output.moveTo(next)
		})
	}
	return err
}
