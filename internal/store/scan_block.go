package store

import (
	"slices"

	"panedb/internal/store/codec"
	"panedb/internal/store/runs"
)

const (
	// prefetchedSeriesCount is how far a scan prefetches ahead in the values of a block.
	prefetchedSeriesCount = 16
	// maxValuePrefetchBytes bounds one prefetch, because a scan may skip most frames of long rows.
	maxValuePrefetchBytes = 8 << 10
	timelinePrefetchBytes = 128
)

// blockCursor reads one block for a scanner.
type blockCursor struct {
	block *block
	// keyBase makes the window keys of this source distinct.
	keyBase uint64
	rows    [locatedLength]locatedRow
	groups  rowCache
	// The values of the first prefetchedCount of the locatedCount series have been prefetched.
	locatedCount, prefetchedCount int
	// gap holds IDs that the block is known to lack.
	gap runs.Run
	// nextRow follows the last located row.
	nextRow int
	// The rows [metricStart, metricEnd) are those of metric, if hasMetric.
	hasMetric              bool
	metric                 uint32
	metricStart, metricEnd int
	cache                  windowCache
	// window is that of the current batch, or nil if it has no sample here.
	window *timelineWindow
}

func (c *blockCursor) reset(source *block, keyBase uint64) {
	c.block, c.keyBase, c.nextRow, c.hasMetric, c.gap = source, keyBase, 0, false, runs.Run{}
	c.groups.reset()
	c.cache.reset(source.deletionCount)
}

// locatedRow is the verified row of a located series. index is -1 if the block lacks it.
type locatedRow struct {
	index                            int32
	timeline, valuesStart, valuesEnd uint32
	// lateList is noLateList if the scanner lists no late sample of the row.
	lateList uint32
}

// locate finds the rows of ids, and prefetches their timelines.
func (c *blockCursor) locate(s *scanner, ids []SeriesID, metrics []uint32) {
	group, prefetchedTimeline := c.groups.getRecent(), ^uint32(timelinePrefetchBytes)
	late := lateRows{list: noLateList}
	for index, id := range ids {
		row := c.nextRow
		if row < group.start || row >= group.end || group.rows[row-group.start].id != id {
			row = c.searchRow(s.index, id, metrics[min(index, len(metrics)):])
			group = c.groups.getRecent()
		}
		if row < 0 {
			c.rows[index] = locatedRow{index: -1}
			continue
		}
		if c.block.maxTag >= s.minTag && (uint32(row) < late.start || uint32(row) >= late.end) {
			late = c.block.findLateRows(uint32(row))
		}
		found := group.rows[row-group.start:]
		// A composite literal would be built on the stack and stall the copy that follows.
		located := &c.rows[index]
		located.index, located.timeline, located.lateList, c.nextRow = int32(row), found[0].timeline, late.list, row+1
		located.valuesStart, located.valuesEnd = found[0].valuesStart, found[1].valuesStart
		if found[0].timeline-prefetchedTimeline >= timelinePrefetchBytes {
			prefetchedTimeline = found[0].timeline
			c.block.timelines.Prefetch(int(prefetchedTimeline), int(prefetchedTimeline)+timelinePrefetchBytes)
		}
	}
	if !s.skipValues {
		c.locatedCount, c.prefetchedCount = len(ids), 0
		c.prefetchValues(0)
	}
}

// cutAdjacentValues returns the range of the values of the leading rows that are adjacent, and the other rows.
func cutAdjacentValues(rows []locatedRow) (start, end int, rest []locatedRow) {
	count := 1
	for count < len(rows) && rows[count].valuesStart == rows[count-1].valuesEnd {
		count++
	}
	return int(rows[0].valuesStart), int(rows[count-1].valuesEnd), rows[count:]
}

// prefetchValues starts to load the values of the located series that follow those
// before offset. The hardware prefetcher stops at the end of a 4 KiB page.
func (c *blockCursor) prefetchValues(offset int) {
	count := min(offset+prefetchedSeriesCount, c.locatedCount)
	if c.prefetchedCount+prefetchedSeriesCount/4 > offset+prefetchedSeriesCount {
		return
	}
	for rows := c.rows[c.prefetchedCount:count]; len(rows) > 0; {
		var start, end int
		start, end, rows = cutAdjacentValues(rows)
		c.block.values.Prefetch(start, min(end, start+maxValuePrefetchBytes))
	}
	c.prefetchedCount = count
}

// searchRow returns the row of id, or -1. knownMetric is empty or starts with its metric.
func (c *blockCursor) searchRow(index *view, id SeriesID, knownMetric []uint32) int {
	if id >= c.gap.Start && id < c.gap.End {
		return -1
	}
	// A scan mostly stays within one metric, so the index is read only after a miss.
	if len(knownMetric) > 0 {
		c.selectMetric(knownMetric[0])
	}
	if c.hasMetric {
		if row := c.block.findRow(&c.groups, id, c.metricStart, c.metricEnd); row >= 0 {
			return row
		}
	}
	c.gap = c.block.findGap(id)
	if id < c.gap.End || id == NoSeries {
		return -1
	}
	// The index drops a series only once no epoch shows its samples.
	metric, found := index.findMetric(id)
	if !found {
		return -1
	}
	c.selectMetric(metric)
	row := c.block.findRow(&c.groups, id, c.metricStart, c.metricEnd)
	if row < 0 {
		panic(c.block.file.Errorf("the row of series %d is missing", id))
	}
	return row
}

func (c *blockCursor) selectMetric(metric uint32) {
	if !c.hasMetric || metric != c.metric {
		c.hasMetric, c.metric = true, metric
		c.metricStart, c.metricEnd = c.block.findMetricRows(metric)
	}
}

// selectWindow adds the window of a located series to the scanner's batch.
func (c *blockCursor) selectWindow(s *scanner, offset int) {
	row := &c.rows[offset]
	c.window = nil
	if row.index < 0 {
		return
	}
	window, found := c.cache.find(c.keyBase | uint64(row.timeline))
	if !found {
		c.loadWindow(s, window, row.timeline)
	}
	c.window = s.addWindow(window)
	if c.window != nil && row.lateList != noLateList {
		c.readLateSamples(s, row.lateList)
	}
}

// countSimilar returns how many series from offset on, up to limit, can be one batch.
func (c *blockCursor) countSimilar(s *scanner, offset, limit int) int {
	b, rows := c.block, c.rows[offset:][:limit]
	readsHistograms := c.window != nil && b.hasHistograms && !s.skipValues
	for count := range rows {
		row := &rows[count]
		if (row.index < 0) != (rows[0].index < 0) || row.timeline != rows[0].timeline || row.lateList != rows[0].lateList ||
			readsHistograms && b.hasHistogramRow(*row) {
			return max(count, 1)
		}
	}
	return limit
}

func (b *block) hasHistogramRow(row locatedRow) bool {
	if !b.hasHistograms {
		return false
	}
	frame, _ := codec.NextFrame(b.getFrames(row))
	return frame.Count > 0 && frame.IsOpaque()
}

func (b *block) getFrames(row locatedRow) []byte {
	return b.values.Slice(int(row.valuesStart), int(row.valuesEnd))
}

// readValues fills the scanner's values from column on, and returns the number of columns.
func (c *blockCursor) readValues(s *scanner, offset, column int) int {
	if c.window == nil {
		return 0
	}
	b, rows, length := c.block, c.rows[offset:][:s.batch.SeriesCount], len(c.window.timestamps)
	c.prefetchValues(offset + len(rows))
	var err error
	mayHaveNaN := true
	if len(rows) == 1 && b.hasHistogramRow(rows[0]) {
		err = decodeHistogramFrames(b.getFrames(rows[0]), c.window.skipCount, s.values[column:][:length], s.getHistograms()[column:])
	} else {
		positions := s.positions[:len(rows)]
		for index := range rows {
			positions[index] = rows[index].valuesStart
		}
		for unverified := rows; len(unverified) > 0; {
			var start, end int
			start, end, unverified = cutAdjacentValues(unverified)
			b.values.Slice(start, end)
		}
		mayHaveNaN, err = s.decoder.DecodeFloats(b.values.Unverified, positions, c.window.skipCount, length, s.values[column:], len(s.batch.Timestamps))
	}
	s.batch.MayHaveNaN = s.batch.MayHaveNaN || mayHaveNaN
	if err != nil {
		s.setError(b.file.Errorf("one of %d rows from %d on: %v", len(rows), rows[0].index, err))
	}
	return length
}

func (c *blockCursor) readLateSamples(s *scanner, list uint32) {
	c.block.visitLateList(list, s.minTag, func(sample lateSample) {
		if sample.timestamp >= s.minTime && sample.timestamp <= s.maxTime {
			s.batch.late = append(s.batch.late, sample)
		}
	})
}

func (c *blockCursor) loadWindow(s *scanner, window *timelineWindow, timeline uint32) {
	window.key, window.timestamps, window.skipCount = c.keyBase|uint64(timeline), nil, 0
	count, maxTime, frames := c.block.readTimelineHeader(timeline)
	if maxTime < s.minTime {
		return
	}
	timestamps, skipCount := c.block.readTimeline(&s.decoder, window.buffer, count, frames, s.minTime, s.maxTime)
	window.buffer = timestamps
	if maxTime > s.maxTime {
		end, _ := slices.BinarySearch(timestamps, s.maxTime+1)
		timestamps = timestamps[:end]
	}
	if len(timestamps) > 0 && timestamps[0] < s.minTime {
		window.skipCount, _ = slices.BinarySearch(timestamps, s.minTime)
	}
	window.timestamps, window.skipCount = timestamps[window.skipCount:], window.skipCount+skipCount
}

// decodeHistogramFrames fills values and histograms from the samples after the first skipCount.
func decodeHistogramFrames(frames []byte, skipCount int, values []float64, histograms [][]byte) (err error) {
	for len(values) > 0 && err == nil {
		var frame codec.Frame
		frame, frames = codec.NextFrame(frames)
		if frame.Count == 0 || !frame.IsOpaque() {
			return codec.ErrMalformed
		}
		if skipCount >= frame.Count {
			skipCount -= frame.Count
			continue
		}
		count := min(frame.Count-skipCount, len(values))
		err = decodeHistogramFrame(frame.Payload(), skipCount, values[:count], histograms)
		values, histograms, skipCount = values[count:], histograms[count:], 0
	}
	return err
}
