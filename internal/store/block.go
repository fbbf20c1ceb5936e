package store

import (
	"encoding/binary"
	"math"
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
	blockRows              // see rowGroupEntry; in version 1, []blockRow and a final element
	blockTimelines         // distinct timelines: | count uvarint | last timestamp varint | codec frames |
	blockLateRows          // []lateRows, ascending; in version 1, | row u32 | list u32 | for each row
	blockLateLists         // distinct lists: | count uvarint | (timestamp varint, tag uvarint) ... |
	blockMetrics           // []metricEntry, ascending, with one extra final element
	blockSpans             // []seriesSpan: the IDs of the rows; in version 1, []runs.Run
	blockFilter            // []uint64: see locateFilterBit
	blockSummary           // one blockHeader
	blockRowHeaders        // []ValueSummary, ascending by row; not in version 1
	blockRowGroups         // []rowGroupEntry, and a final element whose ID is the row count; not in version 1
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

// lateRows is the rows [start, end), and the offset of their list in blockLateLists.
type lateRows struct{ start, end, list uint32 }

// noLateList is the list of rows without late samples.
const noLateList = math.MaxUint32

// appendLateRow adds a row that follows all rows of ranges.
func appendLateRow(ranges []lateRows, row, list uint32) []lateRows {
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == row && ranges[last].list == list {
		ranges[last].end++
		return ranges
	}
	return append(ranges, lateRows{row, row + 1, list})
}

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
	endID    SeriesID
	rowCount int

	spans   mapped.Array[seriesSpan]
	filter  mapped.Array[uint64]
	metrics mapped.Array[metricEntry]
	// A block has rowGroups and rowData or, in version 1, rowsV1.
	rowGroups                    mapped.Array[rowGroupEntry]
	rowData                      mapped.Array[byte]
	rowsV1                       mapped.Array[blockRow]
	lateRows                     mapped.Array[lateRows]
	headers                      mapped.Array[ValueSummary]
	timelines, lateLists, values mapped.Array[byte]
}

func loadBlock(file *mapped.File) *block {
	summary := mapped.GetSection[blockHeader](file, blockSummary)
	b := &block{
		blockHeader: summary.Get(0),
		filter:      mapped.GetSection[uint64](file, blockFilter),
		metrics:     mapped.GetSection[metricEntry](file, blockMetrics),
		timelines:   mapped.GetSection[byte](file, blockTimelines),
		lateRows:    mapped.GetSection[lateRows](file, blockLateRows),
		lateLists:   mapped.GetSection[byte](file, blockLateLists),
		values:      mapped.GetSection[byte](file, blockValues),
	}
	if file.Version() == blockFormatV1.Version {
		ids := mapped.GetSection[runs.Run](file, blockSpans)
		b.spans.Unverified = buildSpans(ids.GetAll(), nil, b.maxTime)
		b.rowsV1 = mapped.GetSection[blockRow](file, blockRows)
		b.rowCount, b.lateRows = b.rowsV1.Len()-1, mapped.Array[lateRows]{}
		late := mapped.GetSection[[2]uint32](file, blockLateRows)
		for _, entry := range late.GetAll() {
			b.lateRows.Unverified = appendLateRow(b.lateRows.Unverified, entry[0], entry[1])
		}
	} else {
		b.rowGroups, b.rowData = mapped.GetSection[rowGroupEntry](file, blockRowGroups), mapped.GetSection[byte](file, blockRows)
		b.rowCount = int(b.rowGroups.Get(b.rowGroups.Len() - 1).first.id)
		b.spans, b.headers = mapped.GetSection[seriesSpan](file, blockSpans), mapped.GetSection[ValueSummary](file, blockRowHeaders)
	}
	b.endID = b.spans.Get(b.spans.Len() - 1).End
	b.setFile(file)
	return b
}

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

// findLateRows returns the rows from row on that have the same list as row.
func (b *block) findLateRows(row uint32) lateRows {
	ranges := b.lateRows.Unverified
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].end > row })
	b.lateRows.SliceWithin(index-1, index+1)
	switch {
	case index == len(ranges):
		return lateRows{row, math.MaxUint32, noLateList}
	case ranges[index].start > row:
		return lateRows{row, ranges[index].start, noLateList}
	}
	return ranges[index]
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
