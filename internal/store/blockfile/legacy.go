package blockfile

import (
	"encoding/binary"
	"sort"

	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
)

// Blocks of versions 1 and 2 are read in place, with every row as a run of its own. Their
// frames have codec.Version1, a metricEntry holds the first row, and these sections differ:
//
//	                 version 1                            version 2
//	blockRuns        []legacyRow, and a final element     see legacyRowGroup
//	blockRunGroups   none                                 []legacyRowGroup, and a final element
//	blockLateRows    | row u32 | list u32 | for each row
//	blockSpans       []runs.NarrowRun
//	blockRollupRows  none
//	blockTimelines   | count uvarint | last timestamp varint | frames |, in both
var (
	blockFormatV1 = mapped.Format{Magic: Format.Magic, Version: 1, SectionCount: blockRollupRows}
	blockFormatV2 = mapped.Format{Magic: Format.Magic, Version: 2, SectionCount: blockSpanHighWords}
)

// FormatV3 lacks the high words of the IDs. It is written before topology.ClusterVersion3.
var FormatV3 = mapped.Format{Magic: Format.Magic, Version: 3, SectionCount: blockSpanHighWords}

type legacyRow struct{ id, timeline, valuesStart uint32 }

// legacyRowGroup starts legacyGroupLength rows, which are encoded at offset in blockRuns:
//
//	row = uvarint(2*size of the values + hasChanges) [varint(ID difference - 1) varint(timeline difference)]
type legacyRowGroup struct {
	first  legacyRow
	offset uint32
}

const legacyGroupLength = 32

// legacyRows is the row table of a block. It has either rows or groups.
type legacyRows struct {
	rows   mapped.Array[legacyRow]
	groups mapped.Array[legacyRowGroup]
	data   mapped.Array[byte]
}

func (b *Block) loadLegacySections(file *mapped.File) {
	b.FrameVersion, b.Legacy = codec.Version1, &legacyRows{data: b.runRecords}
	if file.Version() == blockFormatV2.Version {
		b.Legacy.groups = mapped.GetSection[legacyRowGroup](file, blockRunGroups)
		return
	}
	b.Legacy.rows = mapped.GetSection[legacyRow](file, blockRuns)
	ids, late := mapped.GetSection[runs.NarrowRun](file, blockSpans), mapped.GetSection[[2]uint32](file, blockLateRows)
	spans, _ := encodeSpans(buildSpans(runs.FromNarrow(ids.GetAll()), nil, b.MaxTime))
	b.spans, b.lateRows = mapped.Array[storedSpan]{Unverified: spans}, mapped.Array[LateRows]{}
	for _, entry := range late.GetAll() {
		b.lateRows.Unverified = appendLateRows(b.lateRows.Unverified, LateRows{entry[0], entry[0] + 1, entry[1]})
	}
}

// readRun returns a verified row.
func (l *legacyRows) readRun(row int) RowRun {
	if l.rows.Len() > 0 {
		rows := l.rows.Slice(row, row+2)
		return RowRun{uint64(rows[0].id), uint32(row), 1, rows[0].timeline, rows[0].valuesStart, rows[1].valuesStart}
	}
	groups := l.groups.Slice(row/legacyGroupLength, row/legacyGroupLength+2)
	first, data, offset := groups[0].first, l.data.Slice(int(groups[0].offset), int(groups[1].offset)), 0
	id, timeline, valuesStart, valuesEnd := first.id-1, first.timeline, uint32(0), first.valuesStart
	for range row%legacyGroupLength + 1 {
		var header uint64
		var idDifference, timelineDifference int64
		header, offset = codec.ReadUvarint(data, offset)
		if header&1 != 0 {
			idDifference, offset = codec.ReadVarint(data, offset)
			timelineDifference, offset = codec.ReadVarint(data, offset)
		}
		id, timeline = id+1+uint32(idDifference), timeline+uint32(timelineDifference)
		valuesStart, valuesEnd = valuesEnd, valuesEnd+uint32(header>>1)
	}
	return RowRun{uint64(id), uint32(row), 1, timeline, valuesStart, valuesEnd}
}

// findRun returns the last of the rows [start, end) with at most id, or the first. It tries the row hint first.
func (l *legacyRows) findRun(id uint64, start, end, hint int) RowRun {
	if hint >= start && hint < end {
		if run := l.readRun(hint); run.ID == id {
			return run
		}
	}
	// The first row of a group is the cheapest to read.
	for _, step := range []int{legacyGroupLength, 1} {
		first := start - start%step
		count := sort.Search((end-1-first)/step, func(index int) bool { return l.readRun(first+(index+1)*step).ID > id })
		start, end = max(start, first+count*step), min(end, first+(count+1)*step)
	}
	return l.readRun(start)
}

// readLegacyTimeline is ReadTimeline for a record without a size. Damage to a frame that it has
// parsed is within the range that it then verifies.
func (b *Block) readLegacyTimeline(cursor *mapped.Cursor[byte], offset uint32) TimelineRecord {
	data := b.Timelines.SliceWithin(int(offset), int(offset)+2*binary.MaxVarintLen64)
	count, size := codec.ReadUvarint(data, 0)
	maxTime, size := codec.ReadVarint(data, size)
	record := TimelineRecord{Count: int(count), MaxTime: maxTime, Frames: offset + uint32(size)}
	var frame codec.Frame
	rest := record
	for rest.Count > 0 {
		rest = b.parseTimelineFrame(&frame, rest)
	}
	cursor.Verify(int(offset), int(rest.Frames))
	return record
}

// FormatV4 has []legacyHeader in place of blockRollupRows, as do versions 2 and 3, and no blockRollups.
// It is written, without headers, before topology.ClusterVersion4.
var FormatV4 = mapped.Format{Magic: Format.Magic, Version: 4, SectionCount: blockRollups}

// legacyHeader is one Rollup of a whole row without NaN.
type legacyHeader struct {
	first, last, min, max, sumHigh, sumLow float64
	isNonDecreasing, isSumExact            bool
	_                                      [2]byte
	row                                    uint32
}

func (r *RollupReader) readLegacyHeader(row uint32) []Rollup {
	headers := r.block.legacyHeaders.Unverified
	index := searchNear(len(headers)*int(row)/r.block.RowCount, 0, len(headers), func(index int) bool { return headers[index].row >= row })
	if index == len(headers) || headers[index].row != row {
		return nil
	}
	h := r.block.legacyHeaders.Get(index)
	firstTime, _ := r.block.ReadFirstTimestamp(r.timeline)
	r.rollups = append(r.rollups[:0], Rollup{
		Count: r.timeline.Count, FirstTime: firstTime, LastTime: r.timeline.MaxTime, First: h.first, Last: h.last, Min: h.min, Max: h.max,
		SumHigh: h.sumHigh, SumLow: h.sumLow, IsNonDecreasing: h.isNonDecreasing, IsSumExact: h.isSumExact,
	})
	return r.rollups
}

// LacksRollups reports a block of long rows that was written without rollups or headers.
func (b *Block) LacksRollups() bool {
	return b.file.Version() < Format.Version && !b.HasRollups() && b.SampleCount >= 2*MinRollupRowLength*int64(b.RowCount)
}
