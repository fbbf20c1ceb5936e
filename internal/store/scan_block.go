package store

import (
	"slices"
	"unsafe"

	"panedb/internal/store/codec"
	"panedb/internal/store/cpu"
)

// valuePrefetchBytes is how far a scan prefetches ahead in the values of a block.
const valuePrefetchBytes = 1024

// blockCursor reads one block for a scanner.
type blockCursor struct {
	block *block
	// keyBase makes the window keys of this source distinct.
	keyBase uint64
	// rows holds the row, or -1, of each series of the located batch.
	rows [scanBatchLength]int32
	// nextRow follows the last located row.
	nextRow int
	// The rows [metricStart, metricEnd) are those of metric, if hasMetric.
	hasMetric              bool
	metric                 uint32
	metricStart, metricEnd int
	cache                  windowCache
}

func (c *blockCursor) reset(source *block, keyBase uint64) {
	c.block, c.keyBase, c.nextRow, c.hasMetric = source, keyBase, 0, false
	c.cache.clear()
}

// locate finds the rows of ids, verifies their values and starts to prefetch them.
func (c *blockCursor) locate(s *scanner, ids []SeriesID, metrics []uint32) {
	rows, rowCount := c.block.rows, c.block.getRowCount()
	for index, id := range ids {
		row := c.nextRow
		if row >= rowCount || rows[row].id != id {
			row = c.searchRow(s.index, id, metrics[min(index, len(metrics)):])
		}
		if c.rows[index] = int32(row); row >= 0 {
			c.nextRow = row + 1
		}
	}
	if s.skipValues {
		return
	}
	located := c.rows[:len(ids)]
	for index := 0; index < len(located); index++ {
		first := located[index]
		if first < 0 {
			continue
		}
		for index+1 < len(located) && located[index+1] == located[index]+1 {
			index++
		}
		start, end := int(rows[first].valuesStart), int(rows[located[index]+1].valuesStart)
		s.setError(c.block.file.VerifyRange(blockValues, start, end))
		// read prefetches the rest of a long run of rows.
		for timeline := &c.block.timelines[rows[first].timeline]; start < min(end, int(rows[first].valuesStart)+valuePrefetchBytes); start += 64 {
			cpu.Prefetch(unsafe.Pointer(&c.block.values[start]), unsafe.Pointer(timeline))
		}
	}
}

// searchRow returns the row of id, or -1. knownMetric is empty or starts with its metric.
func (c *blockCursor) searchRow(index *view, id SeriesID, knownMetric []uint32) int {
	var metric uint32
	if len(knownMetric) > 0 {
		metric = knownMetric[0]
	} else {
		// A scan mostly stays within one metric, so the index is read only after a miss.
		if c.hasMetric {
			if row := c.block.findRow(id, c.metricStart, c.metricEnd); row >= 0 {
				return row
			}
		}
		var found bool
		if metric, found = index.findMetric(id); !found || (c.hasMetric && metric == c.metric) {
			return -1
		}
	}
	if !c.hasMetric || metric != c.metric {
		c.hasMetric, c.metric = true, metric
		c.metricStart, c.metricEnd = c.block.findMetricRows(metric)
	}
	return c.block.findRow(id, c.metricStart, c.metricEnd)
}

// read adds the samples of a row to the scanner's current series.
func (c *blockCursor) read(s *scanner, row int) {
	b := c.block
	timeline := b.rows[row].timeline
	window, found := c.cache.find(c.keyBase | uint64(timeline))
	if !found {
		c.loadWindow(s, window, timeline)
	}
	if len(window.timestamps) == 0 {
		return
	}
	output := s.addWindow(window)
	if b.maxTag >= s.minTag {
		c.readLateSamples(s, row)
	}
	if s.skipValues || s.err != nil {
		return
	}
	frames := b.values[b.rows[row].valuesStart:b.rows[row+1].valuesStart]
	// The hardware prefetcher stops at the end of a 4 KiB page.
	cpu.Prefetch(unsafe.Pointer(&b.values[min(int(b.rows[row].valuesStart)+valuePrefetchBytes, len(b.values)-1)]),
		unsafe.Pointer(&b.values[min(int(b.rows[row+1].valuesStart)+valuePrefetchBytes-64, len(b.values)-1)]))
	if err := s.decodeValues(frames, window.skipCount, output); err != nil {
		s.setError(b.file.Errorf("series %d: %v", b.rows[row].id, err))
	}
}

func (c *blockCursor) readLateSamples(s *scanner, row int) {
	if list, found := c.block.findLateList(row); found {
		c.block.visitLateList(list, s.minTag, func(sample lateSample) {
			if sample.timestamp >= s.minTime && sample.timestamp <= s.maxTime {
				s.series.late = append(s.series.late, sample)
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
	timestamps, err := c.block.readTimeline(window.buffer, count, frames, s.maxTime)
	if window.buffer = timestamps; err != nil {
		s.setError(err)
		return
	}
	if maxTime > s.maxTime {
		end, _ := slices.BinarySearch(timestamps, s.maxTime+1)
		timestamps = timestamps[:end]
	}
	if len(timestamps) > 0 && timestamps[0] < s.minTime {
		window.skipCount, _ = slices.BinarySearch(timestamps, s.minTime)
	}
	window.timestamps = timestamps[window.skipCount:]
}

// decodeValues fills output, the end of s.values, from the values after the first skipCount.
func (s *scanner) decodeValues(frames []byte, skipCount int, output []float64) (err error) {
	for len(output) > 0 && err == nil {
		var frame codec.Frame
		if frame, frames = codec.NextFrame(frames); frame.Count == 0 {
			return codec.ErrMalformed
		}
		if skipCount >= frame.Count {
			skipCount -= frame.Count
			continue
		}
		count, mayHaveNaN := min(frame.Count-skipCount, len(output)), true
		switch {
		case frame.IsOpaque():
			histograms := s.extendHistograms()[len(s.values)-len(output):]
			err = decodeHistogramFrame(frame.Payload(), skipCount, output[:count], histograms)
		case skipCount == 0:
			mayHaveNaN, err = frame.DecodeFloats(output[:count])
		default:
			s.sortedValues = resize(s.sortedValues, skipCount+count)
			mayHaveNaN, err = frame.DecodeFloats(s.sortedValues)
			copy(output, s.sortedValues[skipCount:])
		}
		s.series.MayHaveNaN = s.series.MayHaveNaN || mayHaveNaN
		output, skipCount = output[count:], 0
	}
	return err
}
