package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"panedb/internal/disk"
	"panedb/internal/store/arena"
	"panedb/internal/store/index"
	"panedb/internal/store/source"
)

const (
	// A head is full when it has chunksPerSeriesEighths/8 chunks for each series:
	// when series start to need a third chunk.
	chunksPerSeriesEighths = 17
	// maxBytesPerSeries bounds a head of histograms or of unshared timestamps.
	maxBytesPerSeries = 1024
	// maxHeadBytes keeps a sealed block far below the format's 4 GiB sections.
	maxHeadBytes = 1 << 30
	// maxMemtableSeries and maxMemtableBytes bound the part of the index that is on the Go heap.
	maxMemtableSeries = 64 << 10
	maxMemtableBytes  = 32 << 20
	// maxUnsealedParts is the number of heads, or of memtables, above which the store is overloaded.
	maxUnsealedParts = 3
	// maxCheckpointAge is the advance of the watermark that causes a checkpoint.
	maxCheckpointAge = int64(time.Hour / time.Millisecond)
)

// checkpointState is the writer's state at a checkpoint.
type checkpointState struct {
	sequence                        uint64
	nextID                          SeriesID
	epochs                          epochHistory
	pendingCutoff, retirementCutoff int64
	retired                         *retiredSet
	deletions                       source.DeletionList
	deletionCount, lastPendingID    uint64
	savepointCount                  uint64
	hasPendingLoss, isVersion4      bool
}

// getActiveSeries estimates the number of series that receive samples.
func (s *Store) getActiveSeries() int {
	return max(s.writer.head.SeriesCount, int(s.sealedActiveSeries.Load()))
}

// activeWidth exceeds the usual scrape intervals.
const activeWidth = int64(2 * time.Minute / time.Millisecond)

// countSealedActiveSeries counts by time and not by head, because a head that receives
// many samples of each series at once is full before it has seen all series.
func (s *Store) countSealedActiveSeries(watermark int64) {
	current := s.acquireView()
	defer current.Release()
	defer s.guardFaults(current).finish(nil)
	now := max(current.sealedMaxTime, minTimestamp+activeWidth)
	if watermark != 0 {
		now = min(now, watermark)
	}
	s.sealedActiveSeries.Store(int64(listBlockSeries(current.blocks, now-activeWidth).Count()))
}

// hasReached reports whether the head or the memtable is at a loadLevel, by its own size or
// because those of all stores take too much of the node's memory.
func (s *Store) hasReached(level loadLevel) bool {
	w, memory, factor := &s.writer, s.options.Memory, 1+int(level)
	headSize, memtableSize, seriesCount := w.head.GetUnsharedSize(), w.memtable.charge.Size, s.getActiveSeries()
	isHeadFull := 8*w.head.ChunkCount >= factor*chunksPerSeriesEighths*seriesCount || headSize >= factor*min(maxBytesPerSeries*seriesCount, maxHeadBytes)
	isMemtableFull := int(w.nextID-w.memtable.GetFirstID()) >= maxMemtableSeries<<(2*level) || memtableSize >= maxMemtableBytes<<(2*level)
	minHeadSize := s.options.MinHeadBytes << (3 * level)
	if w.head.MaxImportedTime != minTimestamp {
		minHeadSize *= 8 // An import would otherwise cause several checkpoints a second.
	}
	return (isHeadFull && headSize >= minHeadSize) || isMemtableFull ||
		(headSize >= s.options.MinHeadBytes && memory.exceedsShare(memory.heads, headSharePercent[level])) ||
		(memtableSize >= s.options.MinHeadBytes && memory.exceedsShare(memory.memtables, memtableSharePercent[level]))
}

// publishLoad updates what Stats and Overloaded read.
func (s *Store) publishLoad() {
	w := &s.writer
	if size := int64(w.head.GetSize()); size != w.head.PublishedSize.Load() {
		w.head.PublishedSize.Store(size)
		w.head.Charge.SetSize(int(size))
	}
	if count := int64(s.getActiveSeries()); count != s.activeSeries.Load() {
		s.activeSeries.Store(count)
	}
	if overloaded := s.hasReached(levelOverloaded); overloaded != s.overloaded.Load() {
		s.overloaded.Store(overloaded)
	}
}

// Overloaded reports that checkpoints are failing or not keeping up with appends.
// The caller should then refuse or delay new writes before they enter the log.
func (s *Store) Overloaded() bool {
	current := s.current.Load()
	return s.overloaded.Load() || len(current.heads) > maxUnsealedParts || len(current.memtables) > maxUnsealedParts
}

// NeedsCheckpoint reports whether a checkpoint would free enough memory or disk.
// It may keep reporting true while a checkpoint is being written.
func (s *Store) NeedsCheckpoint() bool {
	s.refreshWriterView()
	w := &s.writer
	if s.hasReached(levelFull) || s.epochs.getLast().watermark-w.checkpointWatermark >= maxCheckpointAge {
		return true
	}
	if w.staggerSamples > 0 && s.hasStaggerSamples() && w.head.GetUnsharedSize() >= s.options.MinHeadBytes {
		return true
	}
	// Retirement and deletion freeze heads between checkpoints, and SkipSeriesIDs memtables.
	if len(w.view.heads) >= maxUnsealedParts || (skipsSeriesIDs && len(w.view.memtables) > 1) {
		return true
	}
	// The search for a duplicate is linear in the head and logarithmic in a block.
	if w.head.SearchSteps > 1<<24+64*w.head.SampleCount {
		return true
	}
	// A busy store releases the inputs of a compaction at its next regular checkpoint.
	if compactedAt := s.compactedAt.Load(); compactedAt != nil && time.Since(*compactedAt) > s.options.EpochRetention {
		return true
	}
	return w.isTrimDue || w.view.firstBlockEnd < s.epochs.getOldestCutoff()
}

// Checkpoint freezes the current state. The returned function writes it, on any
// goroutine, and returns the manifest and the file names within the directory.
// After an error, the next Checkpoint covers the same data again.
func (s *Store) Checkpoint() func() (manifest []byte, files []string, err error) {
	s.refreshWriterView()
	w := &s.writer
	s.staggerNextHead()
	w.checkpointSequence++
	w.checkpointWatermark, w.isTrimDue = s.epochs.getLast().watermark, false
	s.freezeHead()
	if w.nextID > w.memtable.GetFirstID() {
		s.updateView(func(next *view) { next.memtables = append(next.memtables, s.newMemtable(w.nextID)) })
		s.refreshWriterView()
	}
	s.publishLoad()
	state := checkpointState{
		sequence: w.checkpointSequence, nextID: w.nextID, epochs: s.epochs,
		pendingCutoff: w.pendingCutoff, retirementCutoff: w.retirementCutoff, retired: w.view.retired, savepointCount: w.view.savepointCount,
		deletions: snapshotDeletions(w.view.deletions), deletionCount: w.deletionCount, lastPendingID: s.GetLastDeletionID(), hasPendingLoss: w.changes.hasLoss,
	}
	state.epochs.changes = s.epochs.changes.Clone()
	w.changes.addTo(&state.epochs.changes)
	w.hasManifest4 = w.hasManifest4 || !s.needsLegacyManifest() || state.needsManifest5()
	state.isVersion4 = w.hasManifest4
	return func() ([]byte, []string, error) {
		manifest, files, err := s.writeCheckpoint(state)
		return manifest, files, s.recordError(err)
	}
}

func (s *Store) hasStaggerSamples() bool {
	return float64(s.writer.head.SampleCount) >= max(s.writer.staggerSamples*float64(s.getActiveSeries()), 1)
}

// staggerNextHead keeps a limit that the sealed head has not reached. It draws another if the
// head has passed it by a scrape, as in a replay of the log, since it then staggered nothing.
func (s *Store) staggerNextHead() {
	w, now := &s.writer, time.Now()
	if s.hasStaggerSamples() {
		isInBurst := s.options.Memory.seals.recordSeal(w.headStartedAt, now)
		isLate := w.staggerSamples > 0 && float64(w.head.SampleCount) > (w.staggerSamples+1)*float64(s.getActiveSeries())
		w.staggerSamples = 0
		if isInBurst || isLate {
			w.staggerSamples = getStaggerSamples(rand.Float64())
		}
	}
	w.headStartedAt = now
}

// freezeHead starts a new head.
func (s *Store) freezeHead() {
	w := &s.writer
	frozen := w.head
	s.sealedActiveSeries.Store(int64(s.getActiveSeries()))
	frozen.Branches, w.deletedIDs = nil, nil
	started := source.NewHead(s.options.Memory.heads, w.checkpointSequence, w.deletionCount)
	if s.options.Memory.allowsHugePages() {
		started.CellPages.StartsHuge = frozen.CellPages.Size() >= arena.HugeThreshold
		started.Chunks.StartsHuge = frozen.Chunks.Size() >= arena.HugeThreshold
	}
	s.updateView(func(next *view) {
		if frozen.SampleCount == 0 {
			next.heads = next.heads[:len(next.heads)-1]
		}
		next.heads = append(next.heads, started)
	})
	s.refreshWriterView()
}

func (s *Store) writeCheckpoint(state checkpointState) (manifest []byte, files []string, err error) {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if err := s.checkUsable(); err != nil {
		return nil, nil, err
	}
	if state.sequence < s.writtenSequence {
		return nil, nil, fmt.Errorf("checkpoint %d is superseded by checkpoint %d", state.sequence, s.writtenSequence)
	}
	s.writtenSequence = state.sequence
	defer s.guardFaults(nil).finish(&err)
	s.verified.Reset()
	limit := s.horizon.advance(state)
	// If the cutoff was lowered, the new blocks can hold samples that compaction would still discard.
	s.mutex.Lock()
	s.horizon.cutoff = min(s.horizon.cutoff, limit.cutoff)
	s.mutex.Unlock()
	if err := s.flushMemtables(state); err != nil {
		return nil, nil, fmt.Errorf("write an index segment: %w", err)
	}
	if err := s.sealHeads(state, limit); err != nil {
		return nil, nil, fmt.Errorf("write a block: %w", err)
	}
	if err := s.saveRetiredSet(state.retired); err != nil {
		return nil, nil, fmt.Errorf("write the retired series: %w", err)
	}
	s.countSealedActiveSeries(state.epochs.getLast().watermark)
	s.releaseOldPages(state.epochs.getLast().watermark)
	s.dropAppliedDeletions(limit.deletionCount)
	names := s.listCheckpointFiles(limit)
	files = names.listAll()
	if len(files) > 0 {
		if err := disk.SyncDirectory(s.directory); err != nil {
			return nil, nil, err
		}
	}
	s.startCompaction()
	return encodeManifest(state, names), files, nil
}

// releaseOldPages keeps the blocks that only long queries read from accumulating in the resident set.
func (s *Store) releaseOldPages(watermark int64) {
	current := s.acquireView()
	defer current.Release()
	for _, b := range current.blocks {
		if b.MaxTime < watermark-recentWidth {
			b.File.ReleasePages()
		}
	}
}

// flushMemtables replaces the memtables of a checkpoint by one segment.
func (s *Store) flushMemtables(state checkpointState) error {
	var inputs []index.Input
	for _, frozen := range s.current.Load().memtables {
		if frozen.GetFirstID() < state.nextID {
			inputs = append(inputs, index.Input{Source: frozen.Memtable, IDs: frozen.FilterSeries(allSeries)})
		}
	}
	var output newFiles
	defer output.discard()
	if err := s.writeSegment(&output, inputs, index.Tier{}); err != nil || len(inputs) == 0 {
		return err
	}
	s.updateView(func(next *view) {
		next.memtables = slices.Delete(next.memtables, 0, len(inputs))
		output.moveTo(next)
	})
	return nil
}

// sealHeads replaces the heads of a checkpoint by blocks, and drops expired blocks.
func (s *Store) sealHeads(state checkpointState, limit horizon) error {
	for s.current.Load().heads[0].Sequence < state.sequence {
		if err := s.sealOldestHeads(state, limit); err != nil {
			return err
		}
	}
	s.dropExpiredBlocks(limit.cutoff)
	return nil
}

// sealOldestHeads seals the leading heads that no deletion separates. Imported samples
// get a block of their own, so that no block spans from their time to the present.
func (s *Store) sealOldestHeads(state checkpointState, limit horizon) (err error) {
	current := s.acquireView()
	defer current.Release()
	defer s.guardFaults(current).finish(&err)
	deletionCount := current.heads[0].DeletionCount
	count := slices.IndexFunc(current.heads, func(h *source.Head) bool { return h.Sequence >= state.sequence || h.DeletionCount != deletionCount })
	ends := []int64{math.MinInt64, math.MaxInt64}
	for _, frozen := range current.heads[:count] {
		ends[0] = max(ends[0], frozen.MaxImportedTime)
	}
	var output newFiles
	defer output.discard()
	start := limit.cutoff
	for _, end := range ends {
		if end <= start {
			continue
		}
		if err := s.writeBlock(&output, source.Set{Index: current, Heads: current.heads[:count]}, source.TimeRange{MinTime: start, MaxTime: end}, limit.minTag, deletionCount); err != nil {
			return err
		}
		start = end + 1
	}
	s.tierMutex.Lock()
	defer s.tierMutex.Unlock()
	if err := s.activateSeries(&output); err != nil {
		return err
	}
	s.updateView(func(next *view) {
		if len(output.segments) > 0 {
			next.tierVersion, next.activationVersion = next.version, next.version
		}
		next.heads = slices.Delete(next.heads, 0, count)
		output.moveTo(next)
	})
	return nil
}

// saveRetiredSet writes retired unless it is the set of the last checkpoint.
func (s *Store) saveRetiredSet(retired *retiredSet) error {
	if retired == s.savedRetired {
		return nil
	}
	writer, err := s.createFile("retired", s.selectFormat(retiredFormat, retiredFormatV1))
	if err != nil {
		return err
	}
	writer.EndSection(encodeRetiredIDs(retired.ids, writer.GetFormat()))
	file, err := writer.Finish()
	if err != nil {
		return err
	}
	defer file.Close()
	s.savedRetired, s.retiredFileName = retired, filepath.Base(file.Path())
	return nil
}

// listCheckpointFiles passes the current files to the caller of Checkpoint, and
// lets compaction advance to limit.
func (s *Store) listCheckpointFiles(limit horizon) fileNames {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.horizon = limit
	s.compactedAt.Store(nil)
	current, names := s.current.Load(), fileNames{retired: s.retiredFileName}
	for _, block := range current.blocks {
		block.Listed, names.blocks = true, append(names.blocks, block.GetName())
		names.deletionCounts = append(names.deletionCounts, block.DeletionCount)
	}
	for _, segment := range slices.Concat(current.segments, current.archives) {
		segment.Listed, names.segments = true, append(names.segments, segment.GetName())
	}
	return names
}
