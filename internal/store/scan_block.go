package store

import (
	"slices"

	"panedb/internal/sliceutil"
	"panedb/internal/store/codec"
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
	block *block
	// keyBase makes the window keys of this source distinct.
	keyBase uint64
	// extents divides the located series. The current batch starts in extents[current],
	// and the first prefetchedCount have been prefetched.
	extents                  []rowExtent
	current, prefetchedCount int
	// metrics has a cursor for each recent metric, because a join alternates between a few.
	metrics                        [4]runCursor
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
	run      rowRun
}

const noTimeline = ^uint32(0)

func (c *blockCursor) reset(source *block, keyBase uint64) {
	source.file.Map()
	c.block, c.keyBase, c.gap, c.spanIndex = source, keyBase, runs.Run{}, 0
	c.cache.reset(source.deletionCount)
}

// startScan selects the metric of the first series. It forgets the verified pages, so
// that a merge trusts a page only for one of its scans.
func (c *blockCursor) startScan(metric uint32, id SeriesID) {
	c.valuePages, c.timelinePages, c.metricCount = mapped.NewCursor(&c.block.values), mapped.NewCursor(&c.block.timelines), 0
	c.addMetric(metric, id)
}

// locate sets the extents of ids.
func (c *blockCursor) locate(s *scanner, ids []SeriesID) {
	extents, count, late := sliceutil.Resize(c.extents, len(ids)), 0, lateRows{list: noLateList}
	for offset := uint32(0); int(offset) < len(ids); count++ {
		id, extent := ids[offset], &extents[count]
		length := uint32(s.consecutiveCounts[offset])
		if run := c.findRun(s, id, &s.metrics[offset]); run != nil {
			if c.block.maxTag >= s.minTag && (run.row < late.start || run.row >= late.end) {
				late = c.block.findLateRows(run.row)
			}
			// Copying the whole struct would wait for the stores that have just written its fields.
			extent.run.row, extent.run.rowCount, extent.run.timeline = run.row, run.rowCount, run.timeline
			extent.run.valuesStart, extent.run.valuesEnd = run.valuesStart, run.valuesEnd
			extent.skipCount, extent.lateList = uint32(id-run.id), late.list
			length = min(length, run.rowCount-extent.skipCount)
		} else {
			extent.run.timeline, extent.lateList = noTimeline, noLateList
			length = max(uint32(min(SeriesID(length), c.gap.End-id)), 1)
		}
		extent.start, extent.end = offset, offset+length
		offset += length
	}
	c.extents, c.current, c.prefetchedCount = extents[:count], 0, 0
	c.prefetchRows(s, 0)
}

// findRun returns the run of id, or nil with id in c.gap. The blocks of a scan share metric.
func (c *blockCursor) findRun(s *scanner, id SeriesID, metric *knownMetric) *rowRun {
	if id >= c.gap.Start && id < c.gap.End {
		return nil
	}
	// A scan mostly stays within a few metrics, so the index is read only after a miss.
	for attempt := range min(c.metricCount, uint(len(c.metrics))) {
		if attempt > 0 {
			c.recentMetricIndex = (c.recentMetricIndex + 1) % min(c.metricCount, uint(len(c.metrics)))
		}
		cursor := &c.metrics[c.recentMetricIndex]
		if (!metric.isKnown || metric.hash == cursor.metric) && id < c.block.endID && cursor.seek(id) {
			metric.hash, metric.isKnown = cursor.metric, true
			return &cursor.run
		}
	}
	c.gap, c.spanIndex = c.block.findGap(id, c.spanIndex)
	if id < c.gap.End || id == NoSeries {
		return nil
	}
	if !metric.isKnown {
		metric.hash, metric.isKnown = s.index.findMetric(id)
	}
	// The index drops a series only once no epoch shows its samples.
	if !metric.isKnown {
		c.gap.End = id + 1
		return nil
	}
	cursor := c.addMetric(metric.hash, id)
	if !cursor.seek(id) {
		panic(c.block.file.Errorf("the row of series %d is missing", id))
	}
	return &cursor.run
}

// addMetric replaces the oldest element of c.metrics.
func (c *blockCursor) addMetric(metric uint32, id SeriesID) *runCursor {
	c.recentMetricIndex, c.metricCount = c.metricCount%uint(len(c.metrics)), c.metricCount+1
	cursor := &c.metrics[c.recentMetricIndex]
	cursor.reset(c.block, metric, id)
	return cursor
}

// prefetchRows starts to load the timelines and values of the located series that follow
// those before offset. The hardware prefetcher stops at the end of a 4 KiB page.
func (c *blockCursor) prefetchRows(s *scanner, offset int) {
	for ; c.prefetchedCount < len(c.extents) && int(c.extents[c.prefetchedCount].start) < offset+prefetchedSeriesCount; c.prefetchedCount++ {
		run := &c.extents[c.prefetchedCount].run
		if run.timeline == noTimeline {
			continue
		}
		c.timelinePages.Prefetch(int(run.timeline), int(run.timeline)+timelinePrefetchBytes)
		if !s.skipValues {
			c.valuePages.Prefetch(int(run.valuesStart), min(int(run.valuesEnd), int(run.valuesStart)+maxValuePrefetchBytes))
		}
	}
}

// selectWindow adds the window of a located series to the scanner's batch.
func (c *blockCursor) selectWindow(s *scanner, offset int) {
	for int(c.extents[c.current].end) <= offset {
		c.current++
	}
	extent := &c.extents[c.current]
	c.window = nil
	if extent.run.timeline == noTimeline {
		return
	}
	window, found := c.cache.find(c.keyBase | uint64(extent.run.timeline))
	if !found {
		c.loadWindow(s, window, extent.run.timeline)
	}
	c.window = s.addWindow(window)
	if c.window != nil && extent.lateList != noLateList {
		c.readLateSamples(s, extent.lateList)
	}
	if c.window == nil || s.skipValues {
		c.prefetchRows(s, offset)
	}
}

// countSimilar returns how many series from offset on, up to limit, can be one batch.
func (c *blockCursor) countSimilar(s *scanner, offset, limit int) int {
	first, readsHistograms := &c.extents[c.current], c.window != nil && c.block.hasHistograms && !s.skipValues
	for index := c.current; ; index++ {
		extent := &c.extents[index]
		if extent.run.timeline != first.run.timeline || extent.lateList != first.lateList || (readsHistograms && c.hasHistogramRow(&extent.run)) {
			return max(int(extent.start)-offset, 1)
		}
		if int(extent.end) >= offset+limit {
			return limit
		}
	}
}

func (c *blockCursor) hasHistogramRow(run *rowRun) bool {
	if run.rowCount > 1 {
		return false
	}
	var frame codec.Frame
	_, err := frame.Parse(c.block.frameVersion, c.getFrames(run), c.window.totalCount)
	return err == nil && frame.IsOpaque
}

func (c *blockCursor) getFrames(run *rowRun) []byte {
	return c.valuePages.Slice(int(run.valuesStart), int(run.valuesEnd))
}

// readValues fills the scanner's values from column on, and returns the number of columns.
func (c *blockCursor) readValues(s *scanner, offset, column int) int {
	b, window := c.block, c.window
	if window == nil {
		return 0
	}
	first, length := &c.extents[c.current].run, len(window.timestamps)
	c.prefetchRows(s, offset+s.batch.SeriesCount)
	var err error
	mayHaveNaN := true
	if b.hasHistograms && c.hasHistogramRow(first) {
		err = c.decodeHistogramFrames(s, c.getFrames(first), s.values[column:][:length], s.getHistograms()[column:])
	} else {
		positions := s.positions[:s.batch.SeriesCount]
		c.readPositions(positions, uint32(offset))
		s.decoder.SetInput(b.frameVersion, b.values.Unverified, positions, window.totalCount)
		mayHaveNaN, err = s.decoder.DecodeRanges(window.ranges, s.values[column:], len(s.batch.Timestamps))
	}
	s.batch.MayHaveNaN = s.batch.MayHaveNaN || mayHaveNaN
	if err != nil {
		s.setError(b.file.Errorf("one of %d rows from %d on: %v", s.batch.SeriesCount, first.row, err))
	}
	return length
}

// readPositions verifies the rows of the located series from offset on, and sets positions to their offsets.
func (c *blockCursor) readPositions(positions []uint32, offset uint32) {
	for index := c.current; len(positions) > 0; index++ {
		extent := &c.extents[index]
		run, count := &extent.run, min(extent.end-offset, uint32(len(positions)))
		c.valuePages.Verify(int(run.valuesStart), int(run.valuesEnd))
		positions[0] = run.valuesStart
		if run.rowCount > 1 {
			run.readPositions(positions[:count], c.block.values.Unverified, extent.skipCount+offset-extent.start)
		}
		positions, offset = positions[count:], offset+count
	}
}

func (c *blockCursor) readLateSamples(s *scanner, list uint32) {
	c.block.visitLateList(list, s.minTag, func(sample lateSample) {
		if sample.timestamp >= s.minTime && sample.timestamp <= s.maxTime {
			s.batch.late = append(s.batch.late, sample)
		}
	})
}

func (c *blockCursor) loadWindow(s *scanner, window *timelineWindow, timeline uint32) {
	b := c.block
	record := b.readTimeline(&c.timelinePages, timeline)
	window.key, window.timestamps, window.totalCount = c.keyBase|uint64(timeline), window.timestamps[:0], record.count
	if record.maxTime < s.minTime {
		return
	}
	// Decoding one frame takes no longer than skipping it.
	if record.count > 2*codec.MaxFrameLength && s.minTime > b.minTime {
		record = b.skipTimelineFrames(record, s.minTime)
	}
	window.buffer, s.positions[0] = sliceutil.Resize(window.buffer, record.count), record.frames
	start, end := 0, 0
	for ; end < record.count && (end == 0 || window.buffer[end-1] < s.maxTime); end = min(end+codec.MaxFrameLength, record.count) {
		s.decoder.SetInput(b.frameVersion, b.timelines.Unverified, s.positions[:1], record.count-end)
		b.requireValidTimeline(record, s.decoder.DecodeIntegers(window.buffer[end:min(end+codec.MaxFrameLength, record.count)]))
	}
	if record.maxTime > s.maxTime {
		end, _ = slices.BinarySearch(window.buffer[:end], s.maxTime+1)
	}
	if b.minTime < s.minTime {
		start, _ = slices.BinarySearch(window.buffer[:end], s.minTime)
	}
	window.timestamps, window.ranges = s.filter.selectSamples(window.buffer[start:end], window.totalCount-record.count+start, window.ranges[:0])
}

// decodeHistogramFrames fills values and histograms with the current window of a row. It stops
// at an error of s, such as a lack of memory.
func (c *blockCursor) decodeHistogramFrames(s *scanner, frames []byte, values []float64, histograms [][]byte) (err error) {
	var frame codec.Frame
	var selected []codec.Range
	ranges := c.window.ranges
	for start := 0; len(values) > 0 && err == nil && s.err == nil; start += frame.Count {
		frames, err = frame.Parse(c.block.frameVersion, frames, c.window.totalCount-start)
		if err != nil || !frame.IsOpaque {
			return codec.ErrMalformed
		}
		var count int
		if selected, ranges, count = codec.CutRanges(selected[:0], ranges, start, start+frame.Count); count > 0 {
			err = decodeHistogramFrame(frame.Payload, selected, values[:count], histograms)
			s.setError(s.histogramMemory.addBytes(sumLengths(histograms[:count])))
			values, histograms = values[count:], histograms[count:]
		}
	}
	return err
}
