package source

import (
	"slices"

	"panedb/internal/sliceutil"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/codec"
	"panedb/internal/store/histogramframe"
)

const (
	// LocatedLength is the number of series whose cache misses are overlapped.
	LocatedLength = 256
	// maxBatchValueCount keeps the values of a batch of several series in the L1 cache.
	maxBatchValueCount = 4096
)

// Batch holds the samples of one batch from all sources, whatever their
// late tags. Samples.Histograms is not set. A series with histograms is a batch by itself.
type Batch struct {
	Samples
	// EncodedHistograms is nil, or holds the encoded histograms parallel to Timestamps.
	EncodedHistograms [][]byte
	// Late holds the samples with a tag of at least Scanner.MinTag, in no order.
	Late []blockfile.LateSample
}

// Scanner reads series from blocks and heads and merges them. Queries, duplicate
// checks, sealing and compaction all read through it. The zero value is ready for reset.
type Scanner struct {
	index            MetricFinder
	minTime, maxTime int64
	minTag           uint64
	filter           WindowFilter
	// SkipValues leaves Values and histograms undefined.
	SkipValues bool
	// SkipsLongHistogramRows leaves them undefined for a series with histograms in a block and over
	// MaxMergedHistograms samples. HasSkippedValues is set for such a batch.
	SkipsLongHistogramRows, HasSkippedValues bool
	HistogramMemory                          histogramMemory
	blocks                                   []blockCursor
	heads                                    []headCursor
	Deletions                                deletionFilter
	Err                                      error

	// Splitter, unless it is nil, is reset for each batch. It takes the frames of columns of a batch whose samples
	// need no filter or sort, and those samples are undefined in the batch.
	Splitter *histogramframe.Splitter

	Batch Batch
	// windows holds the non-empty windows of the current batch, in source order.
	windows []*timelineWindow
	merged  mergedTimeline
	// values holds each series of the batch in source order.
	values, sortedValues []float64
	histograms           [][]byte // nil beyond its length
	decoder              codec.BatchDecoder
	positions            [LocatedLength]uint32

	// For each located series, consecutiveCounts has the number of consecutive IDs from it
	// on, and metrics what a block has found out about it.
	consecutiveCounts [LocatedLength]uint16
	metrics           [LocatedLength]knownMetric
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
	// DeletionCount is that of the source.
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

// Reset selects the sources that overlap [MinTime, MaxTime].
func (s *Scanner) Reset(inputs Set, minTime, maxTime int64, minTag uint64) {
	s.index, s.minTime, s.maxTime, s.minTag, s.SkipValues, s.Err = inputs.Index, minTime, maxTime, minTag, false, nil
	s.filter, s.Splitter = inputs.Filter, nil
	s.Deletions.reset(inputs.Deletions, minTime, maxTime)
	s.blocks, s.heads, s.merged.keys = s.blocks[:0], s.heads[:0], s.merged.keys[:0]
	for _, source := range ListBlocksSince(inputs.Blocks, minTime) {
		if minTime <= maxTime && source.Overlaps(minTime, maxTime) {
			s.blocks = slices.Grow(s.blocks, 1)[:len(s.blocks)+1]
			s.blocks[len(s.blocks)-1].reset(source, uint64(len(s.blocks))<<32)
		}
	}
	for _, source := range inputs.Heads {
		if minTime <= maxTime && source.Overlaps(minTime, maxTime) {
			s.heads = slices.Grow(s.heads, 1)[:len(s.heads)+1]
			s.heads[len(s.heads)-1].reset(source, uint64(len(s.blocks)+len(s.heads))<<32)
		}
	}
}

func (s *Scanner) HasSources() bool { return len(s.blocks)+len(s.heads) > 0 }

func (s *Scanner) SetError(err error) {
	if err != nil && s.Err == nil {
		s.Err = err
	}
}

// ScanBatches calls visit for the series with samples in the range. A batch is the series
// from ids[first] on that have the same timestamps.
func (s *Scanner) ScanBatches(ids []uint64, visit func(first int, batch *Batch)) error {
	if len(ids) > 0 && len(s.blocks) > 0 && s.Err == nil {
		s.selectMetric(ids[0])
	}
	for start := 0; start < len(ids) && s.Err == nil && s.HasSources(); start += LocatedLength {
		located := ids[start:min(start+LocatedLength, len(ids))]
		s.locate(located)
		for offset := 0; offset < len(located) && s.Err == nil; offset += s.Batch.SeriesCount {
			if batch := s.readBatch(located, offset); batch != nil && len(batch.Timestamps) > 0 && s.Err == nil {
				visit(start+offset, batch)
			}
		}
	}
	return s.Err
}

// selectMetric leaves each block with only the metric of id. It takes each step in all blocks
// in turn, so that their cache misses overlap.
func (s *Scanner) selectMetric(id uint64) {
	metric, _ := s.index.FindMetric(id)
	for index := range s.blocks {
		b := s.blocks[index].block
		b.Metrics.Prefetch(b.EstimateMetricIndex(metric), b.EstimateMetricIndex(metric)+1)
	}
	for index := range s.blocks {
		s.blocks[index].startScan(metric, id)
	}
}

// locate finds up to LocatedLength series in every source. The cells of the heads load during the search of the blocks.
func (s *Scanner) locate(ids []uint64) {
	count, nextID := uint16(0), noSeries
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
func (s *Scanner) readBatch(located []uint64, offset int) *Batch {
	s.selectBatch(offset, len(located)-offset)
	if len(s.windows) == 0 || s.Err != nil {
		return nil
	}
	if len(s.Deletions.candidates) > 0 {
		s.Batch.SeriesCount = s.Deletions.selectDeletions(located[offset:][:s.Batch.SeriesCount])
	}
	s.readValues(offset)
	if len(s.Deletions.matching) > 0 {
		return s.hideDeletedSamples()
	}
	return &s.Batch
}

// selectBatch sets the windows, timestamps and length of the batch that starts at
// offset in the located series and has at most limit of them.
func (s *Scanner) selectBatch(offset, limit int) {
	batch := &s.Batch
	batch.EncodedHistograms, batch.Late, batch.MayHaveNaN = nil, batch.Late[:0], false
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
func (s *Scanner) readValues(offset int) {
	batch := &s.Batch
	s.values = sliceutil.Resize(s.values, batch.SeriesCount*len(batch.Timestamps))
	batch.Values = s.values
	s.HasSkippedValues = s.SkipsLongHistogramRows && len(batch.Timestamps) > MaxMergedHistograms && s.hasHistogramRow()
	if s.SkipValues || s.HasSkippedValues {
		return
	}
	s.HistogramMemory.seriesBytes = 0
	if s.Splitter != nil {
		s.Splitter.Reset()
	}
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
		if batch.EncodedHistograms != nil {
			batch.EncodedHistograms = permute(nil, batch.EncodedHistograms, order)
		}
	}
}

// hasHistogramRow reports whether a block has histograms of the selected batch.
func (s *Scanner) hasHistogramRow() bool {
	for index := range s.blocks {
		if c := &s.blocks[index]; c.window != nil && c.block.HasHistograms && c.hasHistogramRow(&c.extents[c.current].run) {
			return true
		}
	}
	return false
}

// addWindow adds window to the batch and returns it, or returns nil if it is empty.
func (s *Scanner) addWindow(window *timelineWindow) *timelineWindow {
	if len(window.timestamps) == 0 {
		return nil
	}
	s.windows = append(s.windows, window)
	return window
}

// getHistograms returns the histograms of a batch of one series, in source order.
func (s *Scanner) getHistograms() [][]byte {
	if s.Batch.EncodedHistograms == nil {
		s.ClearHistograms()
		s.histograms = sliceutil.Resize(s.histograms, len(s.values))
		s.Batch.EncodedHistograms = s.histograms
	}
	return s.Batch.EncodedHistograms
}

// ClearHistograms drops the references to the histograms of the last series that had any.
func (s *Scanner) ClearHistograms() {
	clear(s.histograms)
	s.histograms, s.Batch.EncodedHistograms = s.histograms[:0], nil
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

// MaxMergedHistograms is the number of native histograms of one series that a merge holds at once.
// Decompressed, the histograms of one row can take far more memory than a node has.
const MaxMergedHistograms = 4 * codec.MaxFrameLength
