package store

import (
	"encoding/binary"
	"sort"

	"panedb/internal/store/codec"
)

// rowGroupLength is the number of rows that are encoded, and decoded, together.
const rowGroupLength = 32

// blockRow is one series of a block, with offsets into blockTimelines and blockValues.
type blockRow struct {
	id                    SeriesID
	timeline, valuesStart uint32
}

// rowGroupEntry starts a group. Its rows are encoded at offset in blockRows:
//
//	row = uvarint(2*size of the values + hasChanges) [varint(ID difference - 1) varint(timeline difference)]
//
// A row without changes has the next ID and the same timeline, as most series of a scrape do.
type rowGroupEntry struct {
	first  blockRow
	offset uint32
}

// encodeRows returns the sections of rows, whose final element only ends the values.
func encodeRows(rows []blockRow) (data []byte, groups []rowGroupEntry) {
	var previous blockRow
	data = make([]byte, 0, 3*len(rows))
	for index, row := range rows[:len(rows)-1] {
		if index%rowGroupLength == 0 {
			groups, previous = append(groups, rowGroupEntry{row, uint32(len(data))}), blockRow{id: row.id - 1, timeline: row.timeline}
		}
		header := uint64(rows[index+1].valuesStart-row.valuesStart) << 1
		if row.id == previous.id+1 && row.timeline == previous.timeline {
			data = binary.AppendUvarint(data, header)
		} else {
			data = binary.AppendVarint(binary.AppendUvarint(data, header|1), int64(int32(row.id-previous.id-1)))
			data = binary.AppendVarint(data, int64(int32(row.timeline-previous.timeline)))
		}
		previous = row
	}
	return data, append(groups, rowGroupEntry{blockRow{id: uint32(len(rows) - 1)}, uint32(len(data))})
}

// rowGroup holds the verified rows [start, end) of a block, and the start of the values after them.
type rowGroup struct {
	start, end int
	rows       [rowGroupLength + 1]blockRow
}

// rowCache holds the decoded groups of one block. The order of GroupByProducer returns
// to the same few groups many times.
type rowCache struct {
	groups [32]rowGroup
	// validMask has a bit for each group. recentIndex is that of the last loadRowGroup.
	validMask, recentIndex uint32
}

// getRecent returns the group of the last loadRowGroup, or an empty one.
func (c *rowCache) getRecent() *rowGroup { return &c.groups[c.recentIndex%uint32(len(c.groups))] }

func (c *rowCache) reset() {
	c.validMask = 0
	c.getRecent().start, c.getRecent().end = 0, 0
}

// loadRowGroup returns the group that holds row.
func (b *block) loadRowGroup(cache *rowCache, row int) *rowGroup {
	cache.recentIndex = uint32(row / rowGroupLength % len(cache.groups))
	group, start := cache.getRecent(), row-row%rowGroupLength
	if cache.validMask>>cache.recentIndex&1 != 0 && group.start == start {
		return group
	}
	end := min(start+rowGroupLength, b.rowCount)
	if b.rowsV1.Len() > 0 {
		copy(group.rows[:], b.rowsV1.Slice(start, end+1))
	} else {
		entries := b.rowGroups.Slice(start/rowGroupLength, start/rowGroupLength+2)
		decodeRows(group.rows[:end-start+1], entries[0].first, b.rowData.Slice(int(entries[0].offset), int(entries[1].offset)))
	}
	group.start, group.end, cache.validMask = start, end, cache.validMask|1<<cache.recentIndex
	return group
}

func decodeRows(rows []blockRow, first blockRow, data []byte) {
	id, timeline, valuesStart, offset := first.id, first.timeline, first.valuesStart, 0
	for index := range rows[:len(rows)-1] {
		var header, difference uint64
		header, offset = codec.ReadUvarint(data, offset)
		if header&1 != 0 {
			difference, offset = codec.ReadUvarint(data, offset)
			id += uint32(difference>>1) ^ -uint32(difference&1)
			difference, offset = codec.ReadUvarint(data, offset)
			timeline += uint32(difference>>1) ^ -uint32(difference&1)
		}
		rows[index] = blockRow{id, timeline, valuesStart}
		id, valuesStart = id+1, valuesStart+uint32(header>>1)
	}
	rows[len(rows)-1].valuesStart = valuesStart
}

// getFirstID returns the unverified ID of the first row of a group.
func (b *block) getFirstID(groupIndex int) SeriesID {
	if b.rowsV1.Len() > 0 {
		return b.rowsV1.Unverified[groupIndex*rowGroupLength].id
	}
	return b.rowGroups.Unverified[groupIndex].first.id
}

// findRow returns the row of id among the rows [start, end) of one metric, and leaves it in the
// recent group, or returns -1. Damage can cause a miss, but no wrong row.
func (b *block) findRow(cache *rowCache, id SeriesID, start, end int) int {
	if start == end {
		return -1
	}
	// The row is in one of the groups from low to high. Scans mostly ascend, so the
	// search widens from the loaded group.
	group := cache.getRecent()
	low, high := start/rowGroupLength, (end-1)/rowGroupLength
	if loaded := group.start / rowGroupLength; loaded > low && loaded <= high && group.rows[0].id <= id {
		low = loaded
		for step := 1; low+step <= high; step *= 4 {
			if b.getFirstID(low+step) > id {
				high = low + step - 1
				break
			}
			low += step
		}
	}
	low += sort.Search(high-low, func(index int) bool { return b.getFirstID(low+1+index) > id })
	group = b.loadRowGroup(cache, low*rowGroupLength)
	for row := max(start, group.start); row < min(end, group.end); row++ {
		if group.rows[row-group.start].id == id {
			return row
		}
	}
	return -1
}

// getRow returns a verified row.
func (b *block) getRow(cache *rowCache, row int) blockRow {
	group := b.loadRowGroup(cache, row)
	return group.rows[row-group.start]
}
