package store

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
	"sync/atomic"

	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
	"panedb/internal/wire"
)

// The sections of a block file. A row is a series. Rows are sorted by metric hash,
// then ID, so the series of one metric are contiguous.
const (
	blockValues         = iota // see rowRun
	blockRuns                  // see runGroup
	blockTimelines             // distinct timelines: see timelineRecord
	blockLateRows              // []lateRows, ascending
	blockLateLists             // distinct lists: | count uvarint | (timestamp varint, tag uvarint) ... |
	blockMetrics               // []metricEntry, ascending, and a final element
	blockSpans                 // []storedSpan: the IDs of the rows
	blockFilter                // []uint64: see locateFilterBit
	blockSummary               // one blockHeader
	blockRowHeaders            // []ValueSummary, ascending by row
	blockRunGroups             // []runGroup, and a final element
	blockSpanHighWords         // mapped.HighWords of blockSpans
	blockGroupHighWords        // mapped.HighWords of blockRunGroups
	blockSectionCount
)

var blockFormat = mapped.Format{Magic: "PANEBLK", Version: 4, SectionCount: blockSectionCount}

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

// appendLateRows adds rows that follow all rows of ranges.
func appendLateRows(ranges []lateRows, added lateRows) []lateRows {
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == added.start && ranges[last].list == added.list {
		ranges[last].end = added.end
		return ranges
	}
	return append(ranges, added)
}

// metricEntry has the index of the first runGroup of a metric.
type metricEntry struct{ metric, start uint32 }

// lateSample is a sample that arrived behind the watermark. It is visible at the
// epochs after tag, the number of the last barrier before it.
type lateSample struct {
	timestamp int64
	tag       uint64
}

// block is an immutable set of compressed samples in a mapped file. Its methods panic as
// mapped.Array does. A search of a sorted section verifies only the neighbors of its result.
// overlaps, filterSeries, visitRuns and blockCursor.reset map the file; other methods need that done.
type block struct {
	storedFile
	blockHeader
	// deletionCount is the number of deletions that the block does not need. It is in the manifest.
	deletionCount uint64
	// endID follows the greatest ID.
	endID        SeriesID
	rowCount     int
	frameVersion codec.Version
	// legacy is nil unless the block has an older format, and so no runGroups.
	legacy *legacyRows
	// ageSamples caches Store.getAgeSamples.
	ageSamples atomic.Pointer[[]int64]

	spans                         mapped.Array[storedSpan]
	filter                        mapped.Array[uint64]
	metrics                       mapped.Array[metricEntry]
	runGroups                     mapped.Array[runGroup]
	runRecords                    mapped.Array[byte]
	lateRows                      mapped.Array[lateRows]
	headers                       mapped.Array[ValueSummary]
	timelines, lateLists, values  mapped.Array[byte]
	spanHighWords, groupHighWords mapped.HighWords
}

func (s *Store) loadBlock(file *mapped.File) *block {
	summary := mapped.GetSection[blockHeader](file, blockSummary)
	b := &block{
		blockHeader:  summary.Get(0),
		filter:       mapped.GetSection[uint64](file, blockFilter),
		metrics:      mapped.GetSection[metricEntry](file, blockMetrics),
		timelines:    mapped.GetSection[byte](file, blockTimelines),
		lateRows:     mapped.GetSection[lateRows](file, blockLateRows),
		lateLists:    mapped.GetSection[byte](file, blockLateLists),
		values:       mapped.GetSection[byte](file, blockValues),
		spans:        mapped.GetSection[storedSpan](file, blockSpans),
		runRecords:   mapped.GetSection[byte](file, blockRuns),
		frameVersion: codec.CurrentVersion,
	}
	if file.Version() == blockFormat.Version {
		b.spanHighWords.Array, b.groupHighWords.Array = mapped.GetSection[uint32](file, blockSpanHighWords), mapped.GetSection[uint32](file, blockGroupHighWords)
	}
	if file.Version() >= blockFormatV3.Version {
		b.runGroups, b.headers = mapped.GetSection[runGroup](file, blockRunGroups), mapped.GetSection[ValueSummary](file, blockRowHeaders)
	} else {
		b.loadLegacySections(file)
	}
	b.rowCount = b.getFirstRow(int(b.metrics.Get(b.metrics.Len() - 1).start))
	b.endID = b.getSpan(b.seekSpan(b.spans.Len(), NoSeries) - 1).End
	b.setFile(file)
	file.MakeEvictable(&s.evictableFiles)
	return b
}

// overlaps is false only if the block has no sample in the range.
func (b *block) overlaps(minTime, maxTime int64) bool {
	return b.minTime <= maxTime && b.maxTime >= minTime && (minTime != maxTime || b.mayContainTimestamp(minTime))
}

// estimateMetricIndex returns the likely index of a metric in b.metrics. Hashes are uniform.
func (b *block) estimateMetricIndex(metric uint32) int {
	return int(uint64(metric) * uint64(b.metrics.Len()) >> 32)
}

// findMetric returns the metricEntry.start of a metric and of the next one, or an empty range.
func (b *block) findMetric(metric uint32) (start, end int) {
	entries := b.metrics.Unverified
	index := searchNear(b.estimateMetricIndex(metric), 0, len(entries)-1, func(index int) bool { return entries[index].metric >= metric })
	b.metrics.SliceWithin(index-1, index+2)
	if index == len(entries)-1 || entries[index].metric != metric {
		return 0, 0
	}
	return int(entries[index].start), int(entries[index+1].start)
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
	b.file.Map()
	word, mask := locateFilterBit(timestamp, b.filter.Len())
	return b.filter.Get(word)&mask != 0
}
