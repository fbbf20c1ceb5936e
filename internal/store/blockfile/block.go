// Package blockfile writes and reads the immutable files that hold the samples of a store.
//
// A Builder takes rows, each the samples of one series. A Block finds the rows of a series, a
// metric or a time range in the mapped file. Its methods verify what they read, and panic as
// mapped.Array does. Epochs, deletions and merges are the concern of package store.
package blockfile

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"

	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
	"panedb/internal/wire"
)

// The sections of a block file. A row is a series. Rows are sorted by metric hash,
// then ID, so the series of one metric are contiguous.
const (
	blockValues         = iota // see RowRun
	blockRuns                  // see runGroup
	blockTimelines             // distinct timelines: see TimelineRecord
	blockLateRows              // []LateRows, ascending
	blockLateLists             // distinct lists: | count uvarint | (timestamp varint, tag uvarint) ... |
	blockMetrics               // []metricEntry, ascending, and a final element
	blockSpans                 // []storedSpan: the IDs of the rows
	blockFilter                // []uint64: see locateFilterBit
	blockSummary               // one blockHeader
	blockRollupRows            // []rollupRow, ascending by row
	blockRunGroups             // []runGroup, and a final element
	blockSpanHighWords         // mapped.HighWords of blockSpans
	blockGroupHighWords        // mapped.HighWords of blockRunGroups
	blockRollups               // see rollupRow
	blockSectionCount
)

var Format = mapped.Format{Magic: "PANEBLK", Version: 5, SectionCount: blockSectionCount}

// Formats lists the formats that can be read.
var Formats = []mapped.Format{Format, FormatV4, FormatV3, blockFormatV2, blockFormatV1}

type blockHeader struct {
	MinTime, MaxTime int64
	SampleCount      int64
	// MaxTag is the greatest late tag in the block, or 0.
	MaxTag uint64
	// Level is 0 for a sealed head, and one more than that of its inputs otherwise.
	Level         uint32
	HasHistograms bool
	_             [3]byte
}

// LateRows is the rows [start, end), and the offset of their list in blockLateLists.
type LateRows struct{ Start, End, List uint32 }

// NoLateList is the list of rows without late samples.
const NoLateList = math.MaxUint32

// appendLateRows adds rows that follow all rows of ranges.
func appendLateRows(ranges []LateRows, added LateRows) []LateRows {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End == added.Start && ranges[last].List == added.List {
		ranges[last].End = added.End
		return ranges
	}
	return append(ranges, added)
}

// metricEntry has the index of the first runGroup of a metric.
type metricEntry struct{ metric, start uint32 }

// LateSample is a sample that arrived behind the watermark. It is visible at the
// epochs after tag, the number of the last barrier before it.
type LateSample struct {
	Timestamp int64
	Tag       uint64
}

// Block is an immutable set of compressed samples in a mapped file. Its methods panic as
// mapped.Array does. A search of a sorted section verifies only the neighbors of its result.
// Overlaps, FilterSeries, VisitRuns and ListSeries map the file; other methods need that done.
type Block struct {
	blockHeader
	file *mapped.File
	// EndID follows the greatest ID.
	EndID        uint64
	RowCount     int
	FrameVersion codec.Version
	// Legacy is nil unless the block has an older format, and so no runGroups.
	Legacy *legacyRows

	spans                         mapped.Array[storedSpan]
	filter                        mapped.Array[uint64]
	Metrics                       mapped.Array[metricEntry]
	runGroups                     mapped.Array[runGroup]
	runRecords                    mapped.Array[byte]
	lateRows                      mapped.Array[LateRows]
	legacyHeaders                 mapped.Array[legacyHeader]
	rollupRows                    mapped.Array[rollupRow]
	rollups                       mapped.Array[byte]
	Timelines, lateLists, Values  mapped.Array[byte]
	spanHighWords, groupHighWords mapped.HighWords
}

// Load returns the Block of a file in one of Formats.
func Load(file *mapped.File) Block {
	summary := mapped.GetSection[blockHeader](file, blockSummary)
	b := Block{
		file:         file,
		blockHeader:  summary.Get(0),
		filter:       mapped.GetSection[uint64](file, blockFilter),
		Metrics:      mapped.GetSection[metricEntry](file, blockMetrics),
		Timelines:    mapped.GetSection[byte](file, blockTimelines),
		lateRows:     mapped.GetSection[LateRows](file, blockLateRows),
		lateLists:    mapped.GetSection[byte](file, blockLateLists),
		Values:       mapped.GetSection[byte](file, blockValues),
		spans:        mapped.GetSection[storedSpan](file, blockSpans),
		runRecords:   mapped.GetSection[byte](file, blockRuns),
		FrameVersion: codec.CurrentVersion,
	}
	if file.Version() == Format.Version {
		b.rollupRows, b.rollups = mapped.GetSection[rollupRow](file, blockRollupRows), mapped.GetSection[byte](file, blockRollups)
	} else if file.Version() >= blockFormatV2.Version {
		b.legacyHeaders = mapped.GetSection[legacyHeader](file, blockRollupRows)
	}
	if file.Version() >= FormatV4.Version {
		b.spanHighWords.Array, b.groupHighWords.Array = mapped.GetSection[uint32](file, blockSpanHighWords), mapped.GetSection[uint32](file, blockGroupHighWords)
	}
	if file.Version() >= FormatV3.Version {
		b.runGroups = mapped.GetSection[runGroup](file, blockRunGroups)
	} else {
		b.loadLegacySections(file)
	}
	b.RowCount = b.getFirstRow(int(b.Metrics.Get(b.Metrics.Len() - 1).start))
	b.EndID = b.getSpan(b.seekSpan(b.spans.Len(), math.MaxUint64) - 1).End
	return b
}

// Overlaps is false only if the block has no sample in the range.
func (b *Block) Overlaps(minTime, maxTime int64) bool {
	return b.MinTime <= maxTime && b.MaxTime >= minTime && (minTime != maxTime || b.mayContainTimestamp(minTime))
}

// EstimateMetricIndex returns the likely index of a metric in b.metrics. Hashes are uniform.
func (b *Block) EstimateMetricIndex(metric uint32) int {
	return int(uint64(metric) * uint64(b.Metrics.Len()) >> 32)
}

// findMetric returns the metricEntry.start of a metric and of the next one, or an empty range.
func (b *Block) findMetric(metric uint32) (start, end int) {
	entries := b.Metrics.Unverified
	index := searchNear(b.EstimateMetricIndex(metric), 0, len(entries)-1, func(index int) bool { return entries[index].metric >= metric })
	b.Metrics.SliceWithin(index-1, index+2)
	if index == len(entries)-1 || entries[index].metric != metric {
		return 0, 0
	}
	return int(entries[index].start), int(entries[index+1].start)
}

// FindLateRows returns the rows from row on that have the same list as row.
func (b *Block) FindLateRows(row uint32) LateRows {
	ranges := b.lateRows.Unverified
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > row })
	b.lateRows.SliceWithin(index-1, index+1)
	switch {
	case index == len(ranges):
		return LateRows{row, math.MaxUint32, NoLateList}
	case ranges[index].Start > row:
		return LateRows{row, ranges[index].Start, NoLateList}
	}
	return ranges[index]
}

// VisitLateList calls visit for each sample of a list with a tag of at least minTag.
func (b *Block) VisitLateList(list uint32, minTag uint64, visit func(LateSample)) {
	count, size := binary.Uvarint(b.lateLists.SliceWithin(int(list), int(list)+binary.MaxVarintLen64))
	decoder := wire.NewDecoder(b.lateLists.SliceWithin(int(list)+size, int(list)+size+int(count)*2*binary.MaxVarintLen64))
	for range count {
		if sample := (LateSample{decoder.Varint(), decoder.Uvarint()}); sample.Tag >= minTag {
			visit(sample)
		}
	}
}

// filterMultiplier is 2^64 divided by the golden ratio.
const filterMultiplier = 0x9e3779b97f4a7c15

// locateFilterBit returns the bit of a timestamp in blockFilter, a Bloom filter with one
// hash. It lets most out-of-order samples skip the search for a duplicate.
func locateFilterBit(timestamp int64, wordCount int) (word int, mask uint64) {
	bit, _ := bits.Mul64(uint64(timestamp)*filterMultiplier, uint64(wordCount)*64)
	return int(bit / 64), 1 << (bit % 64)
}

func (b *Block) mayContainTimestamp(timestamp int64) bool {
	b.file.Map()
	word, mask := locateFilterBit(timestamp, b.filter.Len())
	return b.filter.Get(word)&mask != 0
}
