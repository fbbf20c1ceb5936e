package store

import "slices"

// scanBatchLength is the number of series whose cache misses are overlapped.
const scanBatchLength = 256

// scannedSeries holds the samples of one series from all sources, whatever their
// late tags. Samples.Histograms is not set.
type scannedSeries struct {
	Samples
	// histograms is nil, or holds the encoded histograms parallel to Timestamps.
	histograms [][]byte
	// late holds the samples with a tag of at least scanner.minTag, in no order.
	late []lateSample
}

// scanner reads series from blocks and heads and merges them. Queries, duplicate
// checks, sealing and compaction all read through it. The zero value is ready for reset.
type scanner struct {
	index            *view
	minTime, maxTime int64
	minTag           uint64
	// skipValues leaves Values and histograms undefined.
	skipValues bool
	blocks     []blockCursor
	heads      []headCursor
	err        error

	series scannedSeries
	// windows holds the non-empty windows of the current series, in source order.
	windows []*timelineWindow
	merged  mergedTimeline
	// values holds the current series in source order.
	values, sortedValues []float64
}

// timelineWindow is the part of one source's timeline that is in the scanned range.
type timelineWindow struct {
	// key identifies the source and the timeline within a scan. It is 0 for none.
	key        uint64
	timestamps []int64
	buffer     []int64

	// skipCount is, in a block, the number of samples before the window.
	skipCount int

	// slots locates, in a head, the value of each timestamp as chunk * 8 + slot,
	// counting chunks back from the newest. chunkCount chunks are needed.
	slots      []uint32
	chunkCount int
	// histogramIndexes and late describe the special samples of a head.
	histogramIndexes []int
	late             []lateSample
}

// windowCache holds the most recently used windows of one source. Neighboring
// series mostly share a timeline, but a gap or a late sample interrupts the run.
type windowCache struct {
	entries [2]timelineWindow
	recent  int
}

// find returns the window with key, or else the one to overwrite.
func (c *windowCache) find(key uint64) (window *timelineWindow, found bool) {
	if c.entries[c.recent&1].key != key {
		c.recent ^= 1
	}
	window = &c.entries[c.recent&1]
	return window, window.key == key
}

func (c *windowCache) clear() { c.entries[0].key, c.entries[1].key = 0, 0 }

// reset selects the sources that overlap [minTime, maxTime]. index resolves metrics.
func (s *scanner) reset(index *view, blocks []*block, heads []*head, minTime, maxTime int64, minTag uint64) {
	s.index, s.minTime, s.maxTime, s.minTag, s.skipValues, s.err = index, minTime, maxTime, minTag, false, nil
	s.blocks, s.heads, s.merged.keys = s.blocks[:0], s.heads[:0], s.merged.keys[:0]
	for _, source := range blocks {
		if minTime <= maxTime && source.overlaps(minTime, maxTime) {
			s.blocks = slices.Grow(s.blocks, 1)[:len(s.blocks)+1]
			s.blocks[len(s.blocks)-1].reset(source, uint64(len(s.blocks))<<32)
			s.setError(source.verifyDirectory())
		}
	}
	for _, source := range heads {
		if minTime <= maxTime && source.overlaps(minTime, maxTime) {
			s.heads = slices.Grow(s.heads, 1)[:len(s.heads)+1]
			s.heads[len(s.heads)-1].reset(source, uint64(len(s.blocks)+len(s.heads))<<32)
		}
	}
}

func (s *scanner) hasSources() bool { return len(s.blocks)+len(s.heads) > 0 }

func (s *scanner) setError(err error) {
	if err != nil && s.err == nil {
		s.err = err
	}
}

// scan calls visit for each ids[index] with samples in the range. metrics is nil,
// or holds the metric hashes parallel to ids.
func (s *scanner) scan(ids []SeriesID, metrics []uint32, visit func(index int, series *scannedSeries)) error {
	for start := 0; start < len(ids) && s.err == nil && s.hasSources(); start += scanBatchLength {
		batch := ids[start:min(start+scanBatchLength, len(ids))]
		for index := range s.blocks {
			s.blocks[index].locate(s, batch, metrics[min(start, len(metrics)):])
		}
		for index := range s.heads {
			s.heads[index].locate(batch)
		}
		for offset := range batch {
			if s.readSeries(offset) && s.err == nil {
				visit(start+offset, &s.series)
			}
		}
	}
	return s.err
}

// readSeries sets s.series to the series at offset in the located batch. It
// returns false if that series has no sample in the range.
func (s *scanner) readSeries(offset int) bool {
	series := &s.series
	series.histograms, series.late, series.MayHaveNaN = nil, series.late[:0], false
	s.windows, s.values = s.windows[:0], s.values[:0]
	for index := range s.blocks {
		if cursor := &s.blocks[index]; cursor.rows[offset] >= 0 {
			cursor.read(s, int(cursor.rows[offset]))
		}
	}
	for index := range s.heads {
		cursor := &s.heads[index]
		cursor.prefetch(cursor.states[offset+2*prefetchDistance], cursor.states[offset+prefetchDistance])
		if cursor.states[offset] != 0 {
			cursor.read(s, cursor.states[offset])
		}
	}
	if len(s.windows) == 0 {
		return false
	}
	if !s.merged.matches(s.windows) {
		s.merged.rebuild(s.windows)
	}
	series.Timestamps, series.Token, series.Values = s.merged.timestamps, s.merged.token, s.values
	if series.histograms != nil {
		s.extendHistograms()
	}
	if order := s.merged.order; len(order) > 0 && !s.skipValues {
		s.sortedValues = permute(s.sortedValues, s.values, order)
		series.Values = s.sortedValues
		if series.histograms != nil {
			series.histograms = permute(nil, series.histograms, order)
		}
	}
	return true
}

// addWindow adds a non-empty window to the current series and returns the buffer for its values.
func (s *scanner) addWindow(window *timelineWindow) []float64 {
	s.windows = append(s.windows, window)
	start := len(s.values)
	s.values = resize(s.values, start+len(window.timestamps))
	return s.values[start:]
}

// extendHistograms makes the histograms of the current series as long as its values.
func (s *scanner) extendHistograms() [][]byte {
	s.series.histograms = append(s.series.histograms, make([][]byte, len(s.values)-len(s.series.histograms))...)
	return s.series.histograms
}

// mergedTimeline is the union of the windows of a series.
type mergedTimeline struct {
	keys       []uint64
	timestamps []int64
	// order is empty if the windows follow each other. Otherwise it holds, for each
	// timestamp, its index in the concatenation of the windows.
	order []int32
	// token changes whenever timestamps does.
	token    uint64
	previous []int64
}

func (m *mergedTimeline) matches(windows []*timelineWindow) bool {
	if len(windows) != len(m.keys) {
		return false
	}
	for index, window := range windows {
		if window.key != m.keys[index] {
			return false
		}
	}
	return true
}

func (m *mergedTimeline) rebuild(windows []*timelineWindow) {
	m.previous, m.timestamps, m.keys, m.order = m.timestamps, m.previous[:0], m.keys[:0], m.order[:0]
	for _, window := range windows {
		m.keys = append(m.keys, window.key)
		start := len(m.timestamps)
		m.timestamps = append(m.timestamps, window.timestamps...)
		if len(m.order) > 0 || (start > 0 && m.timestamps[start-1] > window.timestamps[0]) {
			m.mergeTail(start, window.timestamps)
		}
	}
	if !slices.Equal(m.timestamps, m.previous) {
		m.token++
	}
}

// mergeTail merges tail, a copy of m.timestamps[start:], into the sorted prefix.
func (m *mergedTimeline) mergeTail(start int, tail []int64) {
	for len(m.order) < len(m.timestamps) {
		m.order = append(m.order, int32(len(m.order)))
	}
	for left, right := start-1, len(tail)-1; right >= 0; {
		output := left + right + 1
		if left >= 0 && m.timestamps[left] > tail[right] {
			m.timestamps[output], m.order[output] = m.timestamps[left], m.order[left]
			left--
		} else {
			m.timestamps[output], m.order[output] = tail[right], int32(start+right)
			right--
		}
	}
}

func permute[T any](output, input []T, order []int32) []T {
	output = resize(output, len(order))
	for index, source := range order {
		output[index] = input[source]
	}
	return output
}

// resize returns buffer with the given length. It keeps the existing elements and
// does not clear the others.
func resize[T any](buffer []T, length int) []T {
	if length > cap(buffer) {
		buffer = append(buffer, make([]T, length-len(buffer))...)
	}
	return buffer[:length]
}
