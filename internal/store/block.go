package store

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"panedb/internal/sliceutil"
	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// The sections of a block file. A row is a series. Rows are sorted by metric hash,
// then ID, so the series of one metric are contiguous.
const (
	blockValues     = iota // for each row, codec frames of its values
	blockRows              // []blockRow, with one extra final element
	blockTimelines         // distinct timelines: | count uvarint | last timestamp varint | codec frames |
	blockLateRows          // []lateRow, ascending
	blockLateLists         // distinct lists: | count uvarint | (timestamp varint, tag uvarint) ... |
	blockMetrics           // []metricEntry, ascending, with one extra final element
	blockSpans             // []seriesSpan: the IDs of the rows; in version 1, []runs.Run
	blockFilter            // []uint64: see locateFilterBit
	blockSummary           // one blockHeader
	blockRowHeaders        // []ValueSummary, ascending by row; not in version 1
	blockSectionCount
)

var (
	blockFormat   = mapped.Format{Magic: "PANEBLK", Version: 2, SectionCount: blockSectionCount}
	blockFormatV1 = mapped.Format{Magic: "PANEBLK", Version: 1, SectionCount: blockRowHeaders}
)

type blockHeader struct {
	minTime, maxTime int64
	sampleCount      int64
	// maxTag is the greatest late tag in the block, or 0.
	maxTag uint64
	// level is 0 for a sealed head, and one more than that of its inputs otherwise.
	level         uint32
	hasHistograms bool
	_             [3]byte
}

// blockRow holds offsets into blockTimelines and blockValues. The next row's
// valuesStart ends the values.
type blockRow struct {
	id                    SeriesID
	timeline, valuesStart uint32
}

// lateRow holds the offset of a row's list in blockLateLists.
type lateRow struct{ row, list uint32 }

type metricEntry struct{ metric, firstRow uint32 }

// lateSample is a sample that arrived behind the watermark. It is visible at the
// epochs after tag, the number of the last barrier before it.
type lateSample struct {
	timestamp int64
	tag       uint64
}

// block is an immutable set of compressed samples in a mapped file. Its methods panic as
// mapped.Array does. A search of a sorted section verifies only the neighbors of its result.
type block struct {
	storedFile
	blockHeader
	// deletionCount is the number of deletions that the block does not need. It is in the manifest.
	deletionCount uint64
	// endID follows the greatest ID.
	endID SeriesID

	spans                        mapped.Array[seriesSpan]
	filter                       mapped.Array[uint64]
	metrics                      mapped.Array[metricEntry]
	rows                         mapped.Array[blockRow]
	lateRows                     mapped.Array[lateRow]
	headers                      mapped.Array[ValueSummary]
	timelines, lateLists, values mapped.Array[byte]
}

func loadBlock(file *mapped.File) *block {
	summary := mapped.GetSection[blockHeader](file, blockSummary)
	b := &block{
		blockHeader: summary.Get(0),
		filter:      mapped.GetSection[uint64](file, blockFilter),
		metrics:     mapped.GetSection[metricEntry](file, blockMetrics),
		rows:        mapped.GetSection[blockRow](file, blockRows),
		timelines:   mapped.GetSection[byte](file, blockTimelines),
		lateRows:    mapped.GetSection[lateRow](file, blockLateRows),
		lateLists:   mapped.GetSection[byte](file, blockLateLists),
		values:      mapped.GetSection[byte](file, blockValues),
	}
	if file.Version() == blockFormatV1.Version {
		ids := mapped.GetSection[runs.Run](file, blockSpans)
		b.spans.Unverified = buildSpans(ids.GetAll(), nil, b.maxTime)
	} else {
		b.spans, b.headers = mapped.GetSection[seriesSpan](file, blockSpans), mapped.GetSection[ValueSummary](file, blockRowHeaders)
	}
	b.endID = b.spans.Get(b.spans.Len() - 1).End
	b.setFile(file)
	return b
}

func (b *block) getRowCount() int { return b.rows.Len() - 1 }

// overlaps is false only if the block has no sample in the range.
func (b *block) overlaps(minTime, maxTime int64) bool {
	return b.minTime <= maxTime && b.maxTime >= minTime && (minTime != maxTime || b.mayContainTimestamp(minTime))
}

// findMetricRows returns the rows [start, end) of a metric.
func (b *block) findMetricRows(metric uint32) (start, end int) {
	entries := b.metrics.Unverified
	index := sort.Search(len(entries)-1, func(index int) bool { return entries[index].metric >= metric })
	b.metrics.SliceWithin(index-1, index+2)
	if index == len(entries)-1 || entries[index].metric != metric {
		return 0, 0
	}
	return int(entries[index].firstRow), int(entries[index+1].firstRow)
}

// findRow returns the row of id among the rows [start, end) of one metric, or -1. It verifies nothing.
// IDs are spread about evenly, so it extrapolates from the row near, and then searches
// outward, which touches fewer cache lines than a binary search.
func (b *block) findRow(id SeriesID, start, end, near int) int {
	rows := b.rows.Unverified[start:end]
	if len(rows) == 0 || id < rows[0].id || id > rows[len(rows)-1].id {
		return -1
	}
	if near -= start; near < 0 || near >= len(rows) {
		near = 0
	}
	density := float64(len(rows)) / (float64(rows[len(rows)-1].id-rows[0].id) + 1)
	low := min(max(near+int((float64(id)-float64(rows[near].id))*density), 0), len(rows)-1)
	high := low
	for step := 4; rows[low].id > id; step *= 4 {
		low, high = max(low-step, 0), low
	}
	for step := 4; rows[high].id < id; step *= 4 {
		low, high = high, min(high+step, len(rows)-1)
	}
	for low < high {
		if middle := (low + high) / 2; rows[middle].id < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if rows[low].id != id {
		return -1
	}
	return start + low
}

// readTimelineHeader returns the length and last timestamp of a timeline, and the offset of its frames.
func (b *block) readTimelineHeader(timeline uint32) (count int, maxTime int64, frames uint32) {
	data := b.timelines.SliceWithin(int(timeline), int(timeline)+2*binary.MaxVarintLen64)
	length, size := binary.Uvarint(data)
	maxTime, timeSize := binary.Varint(data[size:])
	return int(length), maxTime, timeline + uint32(size+timeSize)
}

// verifyTimelineFrame verifies the frame at offset, and returns it and the offset of the next.
func (b *block) verifyTimelineFrame(offset uint32) (frame codec.Frame, next uint32) {
	frame, rest := codec.NextFrame(b.timelines.Unverified[offset:])
	if frame.Count == 0 {
		panic(b.file.Errorf("the timeline frame at offset %d is malformed", offset))
	}
	b.timelines.Slice(int(offset), b.timelines.Len()-len(rest))
	return frame, uint32(b.timelines.Len() - len(rest))
}

// readFirstTimestamp returns the first element of the frame at offset, and the offset of the next.
func (b *block) readFirstTimestamp(offset uint32) (timestamp int64, next uint32) {
	frame, next := b.verifyTimelineFrame(offset)
	var first [1]int64
	if err := frame.DecodeIntegers(first[:]); err != nil {
		panic(b.file.Errorf("the timeline frame at offset %d: %v", offset, err))
	}
	return first[0], next
}

// readTimeline decodes into buffer the frames of a timeline that overlap [minTime, maxTime].
// skipCount is the number of timestamps before them.
func (b *block) readTimeline(decoder *codec.BatchDecoder, buffer []int64, count int, frames uint32, minTime, maxTime int64) (_ []int64, skipCount int) {
	if count > codec.MaxFrameLength && minTime > b.minTime {
		for _, next := b.verifyTimelineFrame(frames); skipCount+codec.MaxFrameLength < count; skipCount += codec.MaxFrameLength {
			timestamp, end := b.readFirstTimestamp(next)
			if timestamp > minTime {
				break
			}
			frames, next = next, end
		}
	}
	buffer = sliceutil.Resize(buffer, count-skipCount)
	length := 0
	for length < len(buffer) && (length == 0 || buffer[length-1] < maxTime) {
		end := min(length+codec.MaxFrameLength, len(buffer))
		_, next := b.verifyTimelineFrame(frames)
		if _, err := decoder.DecodeIntegers(b.timelines.Unverified, frames, buffer[length:end]); err != nil {
			panic(b.file.Errorf("the timeline frame at offset %d: %v", frames, err))
		}
		length, frames = end, next
	}
	return buffer[:length], skipCount
}

// findLateList returns the offset of the late samples of a row.
func (b *block) findLateList(row int) (list uint32, found bool) {
	lateRows := b.lateRows.Unverified
	index := sort.Search(len(lateRows), func(index int) bool { return int(lateRows[index].row) >= row })
	b.lateRows.SliceWithin(index-1, index+1)
	if index == len(lateRows) || int(lateRows[index].row) != row {
		return 0, false
	}
	return lateRows[index].list, true
}

// visitLateList calls visit for each sample of a list with a tag of at least minTag.
func (b *block) visitLateList(list uint32, minTag uint64, visit func(lateSample)) {
	count, size := binary.Uvarint(b.lateLists.SliceWithin(int(list), int(list)+binary.MaxVarintLen64))
	decoder := wire.NewDecoder(b.lateLists.SliceWithin(int(list)+size, int(list)+size+int(count)*2*binary.MaxVarintLen64))
	for range count {
		if sample := (lateSample{decoder.Varint(), decoder.Uvarint()}); sample.tag >= minTag {
			visit(sample)
		}
	}
}

// hashMultiplier is 2^64 divided by the golden ratio.
const hashMultiplier = 0x9e3779b97f4a7c15

// locateFilterBit returns the bit of a timestamp in blockFilter, a Bloom filter with one
// hash. It lets most out-of-order samples skip the search for a duplicate.
func locateFilterBit(timestamp int64, wordCount int) (word int, mask uint64) {
	bit, _ := bits.Mul64(uint64(timestamp)*hashMultiplier, uint64(wordCount)*64)
	return int(bit / 64), 1 << (bit % 64)
}

func (b *block) mayContainTimestamp(timestamp int64) bool {
	word, mask := locateFilterBit(timestamp, b.filter.Len())
	return b.filter.Get(word)&mask != 0
}
