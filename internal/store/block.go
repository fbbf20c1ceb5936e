package store

import (
	"encoding/binary"
	"math/bits"
	"sort"
	"sync"

	"panedb/internal/sliceutil"
	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// The sections of a block file. A row is a series. Rows are sorted by metric hash,
// then ID, so the series of one metric are contiguous.
const (
	blockValues    = iota // for each row, codec frames of its values
	blockRows             // []blockRow, with one extra final element
	blockTimelines        // distinct timelines: | count uvarint | last timestamp varint | codec frames |
	blockLateRows         // []lateRow, ascending
	blockLateLists        // distinct lists: | count uvarint | (timestamp varint, tag uvarint) ... |
	blockMetrics          // []metricEntry, ascending, with one extra final element
	blockIDRuns           // []runs.Run: the IDs of the rows
	blockFilter           // []uint64: a timestampFilter
	blockSummary          // one blockHeader
	blockSectionCount
)

var blockFormat = mapped.Format{Magic: "PANEBLK", Version: 1, SectionCount: blockSectionCount}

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

// block is an immutable set of compressed samples in a mapped file.
type block struct {
	storedFile
	blockHeader
	// deletionCount is the number of deletions that the block does not need. It is in the manifest.
	deletionCount uint64
	idRuns        runs.List
	filter        timestampFilter

	// verifyDirectory must succeed before the following sections are read, except
	// values, which is verified range by range.
	verifyDirectory func() error
	metrics         []metricEntry
	rows            []blockRow
	timelines       []byte
	lateRows        []lateRow
	lateLists       []byte
	values          []byte
}

func loadBlock(file *mapped.File) (*block, error) {
	if err := file.VerifySections(blockIDRuns, blockFilter, blockSummary); err != nil {
		return nil, err
	}
	b := &block{
		idRuns:    mapped.Section[runs.Run](file, blockIDRuns),
		filter:    mapped.Section[uint64](file, blockFilter),
		metrics:   mapped.Section[metricEntry](file, blockMetrics),
		rows:      mapped.Section[blockRow](file, blockRows),
		timelines: mapped.Section[byte](file, blockTimelines),
		lateRows:  mapped.Section[lateRow](file, blockLateRows),
		lateLists: mapped.Section[byte](file, blockLateLists),
		values:    mapped.Section[byte](file, blockValues),
		verifyDirectory: sync.OnceValue(func() error {
			return file.VerifySections(blockRows, blockTimelines, blockLateRows, blockLateLists, blockMetrics)
		}),
	}
	headers := mapped.Section[blockHeader](file, blockSummary)
	if len(headers) != 1 || len(b.filter) == 0 || b.idRuns.Count() != b.getRowCount() {
		return nil, file.Errorf("the sections disagree in length")
	}
	b.blockHeader = headers[0]
	b.setFile(file)
	return b, nil
}

func (b *block) getRowCount() int { return len(b.rows) - 1 }

// overlaps is false only if the block has no sample in the range.
func (b *block) overlaps(minTime, maxTime int64) bool {
	return b.minTime <= maxTime && b.maxTime >= minTime && (minTime != maxTime || b.filter.mayContain(minTime))
}

// findMetricRows returns the rows [start, end) of a metric.
func (b *block) findMetricRows(metric uint32) (start, end int) {
	count := len(b.metrics) - 1
	index := sort.Search(count, func(index int) bool { return b.metrics[index].metric >= metric })
	if index == count || b.metrics[index].metric != metric {
		return 0, 0
	}
	return int(b.metrics[index].firstRow), int(b.metrics[index+1].firstRow)
}

// findRow returns the row of id among the rows [start, end) of one metric, or -1.
// IDs are spread about evenly, so it extrapolates from the row near, and then searches
// outward, which touches fewer cache lines than a binary search.
func (b *block) findRow(id SeriesID, start, end, near int) int {
	rows := b.rows[start:end]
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
	data := b.timelines[timeline:]
	length, size := binary.Uvarint(data)
	maxTime, timeSize := binary.Varint(data[size:])
	return int(length), maxTime, timeline + uint32(size+timeSize)
}

// readTimeline decodes a timeline into buffer, at least up to maxTime.
func (b *block) readTimeline(decoder *codec.BatchDecoder, buffer []int64, count int, frames uint32, maxTime int64) (_ []int64, err error) {
	buffer = sliceutil.Resize(buffer, count)
	length := 0
	for length < count && (length == 0 || buffer[length-1] < maxTime) {
		end := min(length+codec.MaxFrameLength, count)
		if frames, err = decoder.DecodeIntegers(b.timelines, frames, buffer[length:end]); err != nil {
			return buffer[:0], b.file.Errorf("a timeline is malformed")
		}
		length = end
	}
	return buffer[:length], nil
}

// findLateList returns the offset of the late samples of a row.
func (b *block) findLateList(row int) (list uint32, found bool) {
	index := sort.Search(len(b.lateRows), func(index int) bool { return int(b.lateRows[index].row) >= row })
	if index == len(b.lateRows) || int(b.lateRows[index].row) != row {
		return 0, false
	}
	return b.lateRows[index].list, true
}

// visitLateList calls visit for each sample of a list with a tag of at least minTag.
func (b *block) visitLateList(list uint32, minTag uint64, visit func(lateSample)) {
	decoder := wire.NewDecoder(b.lateLists[list:])
	for range decoder.Count() {
		if sample := (lateSample{decoder.Varint(), decoder.Uvarint()}); sample.tag >= minTag {
			visit(sample)
		}
	}
}

// listSeries returns the series with a sample at or after minTime.
func (b *block) listSeries(minTime int64) (runs.List, error) {
	if b.maxTime < minTime {
		return nil, nil
	}
	if b.minTime >= minTime {
		return b.idRuns, nil
	}
	if err := b.verifyDirectory(); err != nil {
		return nil, err
	}
	var expired []runs.Run
	for _, row := range b.rows[:b.getRowCount()] {
		if _, maxTime, _ := b.readTimelineHeader(row.timeline); maxTime < minTime {
			expired = append(expired, runs.Run{Start: row.id, End: row.id + 1})
		}
	}
	return runs.Subtract(b.idRuns, runs.Normalize(expired)), nil
}

// hashMultiplier is 2^64 divided by the golden ratio.
const hashMultiplier = 0x9e3779b97f4a7c15

// timestampFilter is a Bloom filter, with one hash, of the timestamps in a block.
// It lets most out-of-order samples skip the search for a duplicate.
type timestampFilter []uint64

func (f timestampFilter) locate(timestamp int64) (word *uint64, mask uint64) {
	bit, _ := bits.Mul64(uint64(timestamp)*hashMultiplier, uint64(len(f))*64)
	return &f[bit/64], 1 << (bit % 64)
}

func (f timestampFilter) add(timestamp int64) {
	word, mask := f.locate(timestamp)
	*word |= mask
}

func (f timestampFilter) mayContain(timestamp int64) bool {
	word, mask := f.locate(timestamp)
	return *word&mask != 0
}
