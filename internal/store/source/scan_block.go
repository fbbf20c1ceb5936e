package source

import (
	"slices"

	"panedb/internal/sliceutil"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/codec"
	"panedb/internal/store/histogramframe"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
)

const (
	// prefetchedSeriesCount is how far a scan prefetches ahead in a block.
	prefetchedSeriesCount = 16
	// maxValuePrefetchBytes bounds one prefetch, so that a long row does not evict the others.
	maxValuePrefetchBytes = 8 << 10
	timelinePrefetchBytes = 192
)

// blockCursor reads one block for a scanner.
type blockCursor struct {
	block *Block
	// keyBase makes the window keys of this source distinct.
	keyBase uint64
	// extents divides the located series. The current batch starts in extents[current],
	// and the first prefetchedCount have been prefetched.
	extents                  []rowExtent
	current, prefetchedCount int
	// metrics has a cursor for each recent metric, because a join alternates between a few.
	metrics                        [4]blockfile.RunCursor
	metricCount, recentMetricIndex uint
	// gap holds IDs that the block is known to lack. It precedes the span with spanIndex.
	gap       runs.Run
	spanIndex int

	valuePages, timelinePages mapped.Cursor[byte]
	cache                     windowCache
	// window is that of the current batch, or nil if it has no sample here.
	window *timelineWindow
}

// rowExtent is the located series [start, end). They are the rows of run after the first
// skipCount or, if its timeline is noTimeline, series that the block lacks.
type rowExtent struct {
	start, end, skipCount uint32
	// lateList is noLateList if the scanner lists no late sample of the rows.
	lateList uint32
	run      blockfile.RowRun
}

const noTimeline = ^uint32(0)

func (c *blockCursor) reset(source *Block, keyBase uint64) {
	source.File.Map()
	c.block, c.keyBase, c.gap, c.spanIndex = source, keyBase, runs.Run{}, 0
	c.cache.reset(source.DeletionCount)
}

// startScan selects the metric of the first series. It forgets the verified pages, so
// that a merge trusts a page only for one of its scans.
func (c *blockCursor) startScan(metric uint32, id uint64) {
	c.valuePages, c.timelinePages, c.metricCount = mapped.NewCursor(&c.block.Values), mapped.NewCursor(&c.block.Timelines), 0
	c.addMetric(metric, id)
}

// locate sets the extents of ids.
func (c *blockCursor) locate(s *Scanner, ids []uint64) {
	extents, count, late := sliceutil.Resize(c.extents, len(ids)), 0, blockfile.LateRows{List: blockfile.NoLateList}
	for offset := uint32(0); int(offset) < len(ids); count++ {
		id, extent := ids[offset], &extents[count]
		length := uint32(s.consecutiveCounts[offset])
		if run := c.findRun(s, id, &s.metrics[offset]); run != nil {
			if c.block.MaxTag >= s.minTag && (run.Row < late.Start || run.Row >= late.End) {
				late = c.block.FindLateRows(run.Row)
			}
			// Copying the whole struct would wait for the stores that have just written its fields.
			extent.run.Row, extent.run.RowCount, extent.run.Timeline = run.Row, run.RowCount, run.Timeline
			extent.run.ValuesStart, extent.run.ValuesEnd = run.ValuesStart, run.ValuesEnd
			extent.skipCount, extent.lateList = uint32(id-run.ID), late.List
			length = min(length, run.RowCount-extent.skipCount)
		} else {
			extent.run.Timeline, extent.lateList = noTimeline, blockfile.NoLateList
			length = max(uint32(min(uint64(length), c.gap.End-id)), 1)
		}
		extent.start, extent.end = offset, offset+length
		offset += length
	}
	c.extents, c.current, c.prefetchedCount = extents[:count], 0, 0
	c.prefetchRows(s, 0)
}

// findRun returns the run of id, or nil with id in c.gap. The blocks of a scan share metric.
func (c *blockCursor) findRun(s *Scanner, id uint64, metric *knownMetric) *blockfile.RowRun {
	if id >= c.gap.Start && id < c.gap.End {
		return nil
	}
	// A scan mostly stays within a few metrics, so the index is read only after a miss.
	for attempt := range min(c.metricCount, uint(len(c.metrics))) {
		if attempt > 0 {
			c.recentMetricIndex = (c.recentMetricIndex + 1) % min(c.metricCount, uint(len(c.metrics)))
		}
		cursor := &c.metrics[c.recentMetricIndex]
		if (!metric.isKnown || metric.hash == cursor.Metric) && id < c.block.EndID && cursor.Seek(id) {
			metric.hash, metric.isKnown = cursor.Metric, true
			return &cursor.Run
		}
	}
	c.gap, c.spanIndex = c.block.FindGap(id, c.spanIndex)
	if id < c.gap.End || id == noSeries {
		return nil
	}
	if !metric.isKnown {
		metric.hash, metric.isKnown = s.index.FindMetric(id)
	}
	// The index drops a series only once no epoch shows its samples.
	if !metric.isKnown {
		c.gap.End = id + 1
		return nil
	}
	cursor := c.addMetric(metric.hash, id)
	if !cursor.Seek(id) {
		panic(c.block.File.Errorf("the row of series %d is missing", id))
	}
	return &cursor.Run
}

// addMetric replaces the oldest element of c.metrics.
func (c *blockCursor) addMetric(metric uint32, id uint64) *blockfile.RunCursor {
	c.recentMetricIndex, c.metricCount = c.metricCount%uint(len(c.metrics)), c.metricCount+1
	cursor := &c.metrics[c.recentMetricIndex]
	cursor.Reset(&c.block.Block, metric, id)
	return cursor
}

// prefetchRows starts to load the timelines and values of the located series that follow
// those before offset. The hardware prefetcher stops at the end of a 4 KiB page.
func (c *blockCursor) prefetchRows(s *Scanner, offset int) {
	for ; c.prefetchedCount < len(c.extents) && int(c.extents[c.prefetchedCount].start) < offset+prefetchedSeriesCount; c.prefetchedCount++ {
		run := &c.extents[c.prefetchedCount].run
		if run.Timeline == noTimeline {
			continue
		}
		c.timelinePages.Prefetch(int(run.Timeline), int(run.Timeline)+timelinePrefetchBytes)
		if !s.SkipValues {
			c.valuePages.Prefetch(int(run.ValuesStart), min(int(run.ValuesEnd), int(run.ValuesStart)+maxValuePrefetchBytes))
		}
	}
}

// selectWindow adds the window of a located series to the scanner's batch.
func (c *blockCursor) selectWindow(s *Scanner, offset int) {
	for int(c.extents[c.current].end) <= offset {
		c.current++
	}
	extent := &c.extents[c.current]
	c.window = nil
	if extent.run.Timeline == noTimeline {
		return
	}
	window, found := c.cache.find(c.keyBase | uint64(extent.run.Timeline))
	if !found {
		c.loadWindow(s, window, extent.run.Timeline)
	}
	c.window = s.addWindow(window)
	if c.window != nil && extent.lateList != blockfile.NoLateList {
		c.readLateSamples(s, extent.lateList)
	}
	if c.window == nil || s.SkipValues {
		c.prefetchRows(s, offset)
	}
}

// countSimilar returns how many series from offset on, up to limit, can be one batch.
func (c *blockCursor) countSimilar(s *Scanner, offset, limit int) int {
	first, readsHistograms := &c.extents[c.current], c.window != nil && c.block.HasHistograms && !s.SkipValues
	for index := c.current; ; index++ {
		extent := &c.extents[index]
		if extent.run.Timeline != first.run.Timeline || extent.lateList != first.lateList || (readsHistograms && c.hasHistogramRow(&extent.run)) {
			return max(int(extent.start)-offset, 1)
		}
		if int(extent.end) >= offset+limit {
			return limit
		}
	}
}

func (c *blockCursor) hasHistogramRow(run *blockfile.RowRun) bool {
	return c.block.HasHistogramRow(&c.valuePages, run, c.window.totalCount)
}

func (c *blockCursor) getFrames(run *blockfile.RowRun) []byte {
	return c.valuePages.Slice(int(run.ValuesStart), int(run.ValuesEnd))
}

// readValues fills the scanner's values from column on, and returns the number of columns.
func (c *blockCursor) readValues(s *Scanner, offset, column int) int {
	b, window := c.block, c.window
	if window == nil {
		return 0
	}
	first, length := &c.extents[c.current].run, len(window.timestamps)
	c.prefetchRows(s, offset+s.Batch.SeriesCount)
	var err error
	mayHaveNaN := true
	if b.HasHistograms && c.hasHistogramRow(first) {
		err = c.decodeHistogramFrames(s, c.getFrames(first), column, s.values[column:][:length], s.getHistograms()[column:])
	} else {
		positions := s.positions[:s.Batch.SeriesCount]
		c.readPositions(positions, uint32(offset))
		s.decoder.SetInput(b.FrameVersion, b.Values.Unverified, positions, window.totalCount)
		mayHaveNaN, err = s.decoder.DecodeRanges(window.ranges, s.values[column:], len(s.Batch.Timestamps))
	}
	s.Batch.MayHaveNaN = s.Batch.MayHaveNaN || mayHaveNaN
	if err != nil {
		s.SetError(b.File.Errorf("one of %d rows from %d on: %v", s.Batch.SeriesCount, first.Row, err))
	}
	return length
}

// readPositions verifies the rows of the located series from offset on, and sets positions to their offsets.
func (c *blockCursor) readPositions(positions []uint32, offset uint32) {
	for index := c.current; len(positions) > 0; index++ {
		extent := &c.extents[index]
		run, count := &extent.run, min(extent.end-offset, uint32(len(positions)))
		c.valuePages.Verify(int(run.ValuesStart), int(run.ValuesEnd))
		positions[0] = run.ValuesStart
		if run.RowCount > 1 {
			run.ReadPositions(positions[:count], c.block.Values.Unverified, extent.skipCount+offset-extent.start)
		}
		positions, offset = positions[count:], offset+count
	}
}

func (c *blockCursor) readLateSamples(s *Scanner, list uint32) {
	c.block.VisitLateList(list, s.minTag, func(sample blockfile.LateSample) {
		if sample.Timestamp >= s.minTime && sample.Timestamp <= s.maxTime {
			s.Batch.Late = append(s.Batch.Late, sample)
		}
	})
}

func (c *blockCursor) loadWindow(s *Scanner, window *timelineWindow, timeline uint32) {
	b := c.block
	record := b.ReadTimeline(&c.timelinePages, timeline)
	window.key, window.timestamps, window.totalCount = c.keyBase|uint64(timeline), window.timestamps[:0], record.Count
	if record.MaxTime < s.minTime {
		return
	}
	// Decoding one frame takes no longer than skipping it.
	if record.Count > 2*codec.MaxFrameLength && s.minTime > b.MinTime {
		record = b.SkipTimelineFrames(record, s.minTime)
	}
	window.buffer, s.positions[0] = sliceutil.Resize(window.buffer, record.Count), record.Frames
	start, end, length := 0, 0, codec.MaxFrameLength
	if record.MaxTime <= s.maxTime { // Every frame is needed.
		length = record.Count
	}
	for ; end < record.Count && (end == 0 || window.buffer[end-1] < s.maxTime); end = min(end+length, record.Count) {
		s.decoder.SetInput(b.FrameVersion, b.Timelines.Unverified, s.positions[:1], record.Count-end)
		b.RequireValidTimeline(record, s.decoder.DecodeIntegers(window.buffer[end:min(end+length, record.Count)]))
	}
	if record.MaxTime > s.maxTime {
		end, _ = slices.BinarySearch(window.buffer[:end], s.maxTime+1)
	}
	if b.MinTime < s.minTime {
		start, _ = slices.BinarySearch(window.buffer[:end], s.minTime)
	}
	window.timestamps, window.ranges = s.filter.selectSamples(window.buffer[start:end], window.totalCount-record.Count+start, window.ranges[:0])
}

// decodeHistogramFrames fills values and histograms with the current window of a row. It stops
// at an error of s, such as a lack of memory.
func (c *blockCursor) decodeHistogramFrames(s *Scanner, frames []byte, column int, values []float64, histograms [][]byte) (err error) {
	var frame codec.Frame
	var selected []codec.Range
	ranges := c.window.ranges
	for start := 0; len(values) > 0 && err == nil && s.Err == nil; start += frame.Count {
		frames, err = frame.Parse(c.block.FrameVersion, frames, c.window.totalCount-start)
		if err != nil || !frame.IsOpaque {
			return codec.ErrMalformed
		}
		var count int
		if selected, ranges, count = codec.CutRanges(selected[:0], ranges, start, start+frame.Count); count > 0 {
			if s.Splitter != nil && histogramframe.HasColumns(frame.Payload) && len(s.merged.order)+len(s.Batch.Late)+len(s.Deletions.matching) == 0 {
				var size int
				size, err = s.Splitter.AddFrame(frame.Payload, selected, column)
				s.SetError(s.HistogramMemory.AddBytes(size))
			} else {
				err = histogramframe.Decode(frame.Payload, selected, values[:count], histograms)
				s.SetError(s.HistogramMemory.AddBytes(SumLengths(histograms[:count])))
			}
			column += count
			values, histograms = values[count:], histograms[count:]
		}
	}
	return err
}
