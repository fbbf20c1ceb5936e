package store

import (
	"slices"

	"panedb/internal/sliceutil"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/codec"
)

const (
	// locatedLength is the number of series whose cache misses are overlapped.
	locatedLength = 256
	// maxBatchValueCount keeps the values of a batch of several series in the L1 cache.
	maxBatchValueCount = 4096
)

// scannedSeries holds the samples of one batch from all sources, whatever their
// late tags. Samples.Histograms is not set. A series with histograms is a batch by itself.
type scannedSeries struct {
	Samples
	// histograms is nil, or holds the encoded histograms parallel to Timestamps.
	histograms [][]byte
	// late holds the samples with a tag of at least scanner.minTag, in no order.
	late []blockfile.LateSample
}

// sources are the inputs of a scan, and the deletions to apply to them. index resolves metrics.
type sources struct {
	index     *view
	blocks    []*block
	heads     []*head
	deletions deletionList
	// filter applies only to blocks.
	filter windowFilter
}

// scanner reads series from blocks and heads and merges them. Queries, duplicate
// checks, sealing and compaction all read through it. The zero value is ready for reset.
type scanner struct {
	index            *view
	minTime, maxTime int64
	minTag           uint64
	filter           windowFilter
	// skipValues leaves Values and histograms undefined.
	skipValues bool
	// skipsLongHistogramRows leaves them undefined for a series with histograms in a block and over
	// maxMergedHistograms samples. hasSkippedValues is set for such a batch.
	skipsLongHistogramRows, hasSkippedValues bool
	histogramMemory                          histogramMemory
	blocks                                   []blockCursor
	heads                                    []headCursor
	deletions                                deletionFilter
	err                                      error

	batch scannedSeries
	// windows holds the non-empty windows of the current batch, in source order.
	windows []*timelineWindow
	merged  mergedTimeline
	// values holds each series of the batch in source order.
	values, sortedValues []float64
	decoder              codec.BatchDecoder
	positions            [locatedLength]uint32

	// For each located series, consecutiveCounts has the number of consecutive IDs from it
	// on, and metrics what a block has found out about it.
	consecutiveCounts [locatedLength]uint16
	metrics           [locatedLength]knownMetric
}

type knownMetric struct {
	hash    uint32
	isKnown bool
}

// timelineWindow is the part of one source's timeline that is in the scanned range.
type timelineWindow struct {
	// key identifies the source and the timeline within a scan. It is 0 for none.
	key        uint64
	timestamps []int64
	buffer     []int64
	// deletionCount is that of the source.
	deletionCount uint64

	// ranges locates, in a block, the samples of the window among totalCount.
	ranges     []codec.Range
	totalCount int

	// spans locates, in a head, the values, newest first.
	spans []chunkSpan
	// histogramIndexes and late describe the special samples of a head.
	histogramIndexes []int
	late             []blockfile.LateSample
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

func (c *windowCache) reset(deletionCount uint64) {
	for index := range c.entries {
		c.entries[index].key, c.entries[index].deletionCount = 0, deletionCount
	}
}

// reset selects the sources that overlap [minTime, maxTime].
func (s *scanner) reset(inputs sources, minTime, maxTime int64, minTag uint64) {
	s.index, s.minTime, s.maxTime, s.minTag, s.skipValues, s.err = inputs.index, minTime, maxTime, minTag, false, nil
	s.filter = inputs.filter
	s.deletions.reset(inputs.deletions, minTime, maxTime)
	s.blocks, s.heads, s.merged.keys = s.blocks[:0], s.heads[:0], s.merged.keys[:0]
	for _, source := range inputs.blocks {
		if minTime <= maxTime && source.Overlaps(minTime, maxTime) {
			s.blocks = slices.Grow(s.blocks, 1)[:len(s.blocks)+1]
			s.blocks[len(s.blocks)-1].reset(source, uint64(len(s.blocks))<<32)
		}
	}
	for _, source := range inputs.heads {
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

// scanBatches calls visit for the series with samples in the range. A batch is the series
// from ids[first] on that have the same timestamps.
func (s *scanner) scanBatches(ids []SeriesID, visit func(first int, batch *scannedSeries)) error {
	if len(ids) > 0 && len(s.blocks) > 0 && s.err == nil {
		s.selectMetric(ids[0])
	}
	for start := 0; start < len(ids) && s.err == nil && s.hasSources(); start += locatedLength {
		located := ids[start:min(start+locatedLength, len(ids))]
		s.locate(located)
		for offset := 0; offset < len(located) && s.err == nil; offset += s.batch.SeriesCount {
			if batch := s.readBatch(located, offset); batch != nil && len(batch.Timestamps) > 0 && s.err == nil {
				visit(start+offset, batch)
			}
		}
	}
	return s.err
}

// selectMetric leaves each block with only the metric of id. It takes each step in all blocks
// in turn, so that their cache misses overlap.
func (s *scanner) selectMetric(id SeriesID) {
	metric, _ := s.index.findMetric(id)
	for index := range s.blocks {
		b := s.blocks[index].block
		b.Metrics.Prefetch(b.EstimateMetricIndex(metric), b.EstimateMetricIndex(metric)+1)
	}
	for index := range s.blocks {
		s.blocks[index].startScan(metric, id)
	}
}

// locate finds up to locatedLength series in every source. The cells of the heads load during the search of the blocks.
func (s *scanner) locate(ids []SeriesID) {
	count, nextID := uint16(0), NoSeries
	for index := len(ids) - 1; index >= 0; index-- {
		if ids[index]+1 != nextID {
			count = 0
		}
		count, nextID = count+1, ids[index]
		s.consecutiveCounts[index] = count
	}
	clear(s.metrics[:len(ids)])
	for index := range s.heads {
		s.heads[index].findCells(s, ids)
	}
	for index := range s.blocks {
		s.blocks[index].locate(s, ids)
	}
	for index := range s.heads {
		s.heads[index].loadCells(s)
	}
}

// readBatch returns the batch that starts at located[offset], or nil if no source has it.
func (s *scanner) readBatch(located []SeriesID, offset int) *scannedSeries {
	s.selectBatch(offset, len(located)-offset)
	if len(s.windows) == 0 || s.err != nil {
		return nil
	}
	if len(s.deletions.candidates) > 0 {
		s.batch.SeriesCount = s.deletions.selectDeletions(located[offset:][:s.batch.SeriesCount])
	}
	s.readValues(offset)
	if len(s.deletions.matching) > 0 {
		return s.hideDeletedSamples()
	}
	return &s.batch
}

// selectBatch sets the windows, timestamps and length of the batch that starts at
// offset in the located series and has at most limit of them.
func (s *scanner) selectBatch(offset, limit int) {
	batch := &s.batch
	batch.histograms, batch.late, batch.MayHaveNaN = nil, batch.late[:0], false
	s.windows = s.windows[:0]
	for index := range s.blocks {
		s.blocks[index].selectWindow(s, offset)
	}
	for index := range s.heads {
		s.heads[index].selectWindow(s, offset)
	}
	if len(s.windows) > 0 {
		if !s.merged.matches(s.windows) {
			s.merged.rebuild(s.windows)
		}
		batch.Timestamps, batch.Token = s.merged.timestamps, s.merged.token
		if limit*len(batch.Timestamps) > maxBatchValueCount {
			limit = max(maxBatchValueCount/len(batch.Timestamps), 1)
		}
	}
	for index := 0; index < len(s.heads) && limit > 1; index++ {
		limit = s.heads[index].countSimilar(offset, limit)
	}
	for index := 0; index < len(s.blocks) && limit > 1; index++ {
		limit = s.blocks[index].countSimilar(s, offset, limit)
	}
	batch.SeriesCount = limit
}

// readValues sets the values of the selected batch, one source at a time.
func (s *scanner) readValues(offset int) {
	batch := &s.batch
	s.values = sliceutil.Resize(s.values, batch.SeriesCount*len(batch.Timestamps))
	batch.Values = s.values
	s.hasSkippedValues = s.skipsLongHistogramRows && len(batch.Timestamps) > maxMergedHistograms && s.hasHistogramRow()
	if s.skipValues || s.hasSkippedValues {
		return
	}
	s.histogramMemory.seriesBytes = 0
	column := 0
	for index := range s.blocks {
		column += s.blocks[index].readValues(s, offset, column)
	}
	for index := range s.heads {
		column += s.heads[index].readValues(s, offset, column)
	}
	if order := s.merged.order; len(order) > 0 {
		s.sortedValues = permute(s.sortedValues, s.values, order)
		batch.Values = s.sortedValues
		if batch.histograms != nil {
			batch.histograms = permute(nil, batch.histograms, order)
		}
	}
}

// hasHistogramRow reports whether a block has histograms of the selected batch.
func (s *scanner) hasHistogramRow() bool {
	for index := range s.blocks {
		if c := &s.blocks[index]; c.window != nil && c.block.HasHistograms && c.hasHistogramRow(&c.extents[c.current].run) {
			return true
		}
	}
	return false
}

// addWindow adds window to the batch and returns it, or returns nil if it is empty.
func (s *scanner) addWindow(window *timelineWindow) *timelineWindow {
	if len(window.timestamps) == 0 {
		return nil
	}
	s.windows = append(s.windows, window)
	return window
}

// getHistograms returns the histograms of a batch of one series, in source order.
func (s *scanner) getHistograms() [][]byte {
	if s.batch.histograms == nil {
		s.batch.histograms = make([][]byte, len(s.values))
	}
	return s.batch.histograms
}

// mergedTimeline is the union of the windows of a series.
type mergedTimeline struct {
	keys       []uint64
	timestamps []int64
	// order is empty if the windows follow each other. Otherwise it holds, for each
	// timestamp, its index in the concatenation of the windows.
	order []int32
	// token changes whenever timestamps does.
	token, lastToken uint64
	previous         []int64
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
		m.lastToken++
		m.token = m.lastToken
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

// permute applies order to each len(order) elements of input.
func permute[T any](output, input []T, order []int32) []T {
	output = sliceutil.Resize(output, len(input))
	for start := 0; start < len(input); start += len(order) {
		to, from := output[start:][:len(order)], input[start:]
		for index, source := range order {
			to[index] = from[source]
		}
	}
	return output
}
