package store

import (
	"slices"
	"unsafe"

	"panedb/internal/store/codec"
	"panedb/internal/store/cpu"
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
	// rows holds the row, or -1, of each located series. Those rows, and the ones after them, are verified.
	rows [locatedLength]int32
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
	c.cache.reset(source.deletionCount)
}

// locate finds and verifies the rows of ids, and prefetches their timelines.
func (c *blockCursor) locate(s *scanner, ids []SeriesID, metrics []uint32) {
	rows, rowCount, located := c.block.rows.Unverified, c.block.getRowCount(), c.rows[:len(ids)]
	isPrefetched := false
	for index, id := range ids {
		row := c.nextRow
		if row >= rowCount || rows[row].id != id {
			row = c.searchRow(s.index, id, metrics[min(index, len(metrics)):])
		}
		if row >= 0 && !isPrefetched {
			// The other rows are probably near, but not in an order that the hardware would follow.
			isPrefetched = true
			c.block.rows.Prefetch(row, min(row+(len(ids)-index)*3/2, rowCount))
		}
		located[index] = int32(row)
		if row < 0 {
			continue
		}
		if timeline := int(rows[row].timeline); timeline < c.block.timelines.Len() &&
			(index == 0 || located[index-1] < 0 || rows[row].timeline != rows[located[index-1]].timeline) {
			cpu.PrefetchRange(unsafe.Pointer(&c.block.timelines.Unverified[timeline]), timelinePrefetchBytes)
		}
		c.nextRow = row + 1
	}
	for index := 0; index < len(located); index++ {
		if first := located[index]; first >= 0 {
			index = findRunEnd(located, index) - 1
			c.block.rows.Slice(int(first), int(located[index])+2)
		}
	}
	if !s.skipValues {
		c.locatedCount, c.prefetchedCount = len(ids), 0
		c.prefetchValues(0)
	}
}

// findRunEnd returns the end of the consecutive rows from index on.
func findRunEnd(rows []int32, index int) int {
	for index++; index < len(rows) && rows[index] == rows[index-1]+1; {
		index++
	}
	return index
}

// prefetchValues starts to load the values of the located series that follow those
// before offset. The hardware prefetcher stops at the end of a 4 KiB page.
func (c *blockCursor) prefetchValues(offset int) {
	rows, located := c.block.rows.Unverified, c.rows[:min(offset+prefetchedSeriesCount, c.locatedCount)]
	if c.prefetchedCount+prefetchedSeriesCount/4 > offset+prefetchedSeriesCount {
		return
	}
	for index := c.prefetchedCount; index < len(located); index++ {
		if first := located[index]; first >= 0 {
			index = findRunEnd(located, index) - 1
			start, end := rows[first].valuesStart, rows[located[index]+1].valuesStart
			c.block.values.Prefetch(int(start), min(int(end), int(start)+maxValuePrefetchBytes))
		}
	}
	c.prefetchedCount = len(located)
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
		if row := c.block.findRow(id, c.metricStart, c.metricEnd, c.nextRow); row >= 0 {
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
	row := c.block.findRow(id, c.metricStart, c.metricEnd, c.nextRow)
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
	row := int(c.rows[offset])
	if c.window = nil; row < 0 {
		return
	}
	timeline := c.block.rows.Unverified[row].timeline
	window, found := c.cache.find(c.keyBase | uint64(timeline))
	if !found {
		c.loadWindow(s, window, timeline)
	}
	if c.window = s.addWindow(window); c.window != nil && c.block.maxTag >= s.minTag {
		c.readLateSamples(s, row)
	}
}

// countSimilar returns how many series from offset on, up to limit, can be one batch.
func (c *blockCursor) countSimilar(s *scanner, offset, limit int) int {
	b, located := c.block, c.rows[offset:][:limit]
	if located[0] < 0 {
		for count, row := range located {
			if row >= 0 {
				return count
			}
		}
		return limit
	}
	timeline := b.rows.Unverified[located[0]].timeline
	mayBeSpecial := c.window != nil && (b.hasHistograms || b.maxTag >= s.minTag)
	for count, row := range located {
		if row < 0 || b.rows.Unverified[row].timeline != timeline || mayBeSpecial && c.isSpecial(s, int(row)) {
			return max(count, 1)
		}
	}
	return limit
}

// isSpecial reports whether a row has histograms, or late samples that the scanner may list.
func (c *blockCursor) isSpecial(s *scanner, row int) bool {
	if c.block.maxTag >= s.minTag {
		if _, found := c.block.findLateList(row); found {
			return true
		}
	}
	return !s.skipValues && c.block.hasHistogramRow(row)
}

func (b *block) hasHistogramRow(row int) bool {
	if !b.hasHistograms {
		return false
	}
	frame, _ := codec.NextFrame(b.getFrames(row))
	return frame.Count > 0 && frame.IsOpaque()
}

func (b *block) getFrames(row int) []byte {
	return b.values.Slice(int(b.rows.Unverified[row].valuesStart), int(b.rows.Unverified[row+1].valuesStart))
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
	if len(rows) == 1 && b.hasHistogramRow(int(rows[0])) {
		err = decodeHistogramFrames(b.getFrames(int(rows[0])), c.window.skipCount, s.values[column:][:length], s.getHistograms()[column:])
	} else {
		positions := s.positions[:len(rows)]
		for index, row := range rows {
			positions[index] = b.rows.Unverified[row].valuesStart
		}
		for index := 0; index < len(rows); {
			start := positions[index]
			index = findRunEnd(rows, index)
			b.values.Slice(int(start), int(b.rows.Unverified[rows[index-1]+1].valuesStart))
		}
		mayHaveNaN, err = s.decoder.DecodeFloats(b.values.Unverified, positions, c.window.skipCount, length, s.values[column:], len(s.batch.Timestamps))
	}
	if s.batch.MayHaveNaN = s.batch.MayHaveNaN || mayHaveNaN; err != nil {
		s.setError(b.file.Errorf("one of %d series from %d on: %v", len(rows), b.rows.Unverified[rows[0]].id, err))
	}
	return length
}

func (c *blockCursor) readLateSamples(s *scanner, row int) {
	if list, found := c.block.findLateList(row); found {
		c.block.visitLateList(list, s.minTag, func(sample lateSample) {
			if sample.timestamp >= s.minTime && sample.timestamp <= s.maxTime {
				s.batch.late = append(s.batch.late, sample)
			}
		})
	}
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
		if frame, frames = codec.NextFrame(frames); frame.Count == 0 || !frame.IsOpaque() {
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
