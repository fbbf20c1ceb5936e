package store

import (
	"encoding/binary"
	"math/bits"

	"panedb/internal/store/mapped"
)

// rowRun is rows of one metric with consecutive IDs, one timeline and one late list. A row
// with histograms is a run of its own. Its bytes in blockValues are
//
//	| frames of each row | offset of each row but the first, in rowOffsetWidth bits |
type rowRun struct {
	id                     SeriesID
	row, rowCount          uint32
	timeline               uint32
	valuesStart, valuesEnd uint32
}

const (
	// A read of one row verifies its whole run, so both bounds are low.
	rowOffsetWidth = 10
	maxRunLength   = 64
	// runGroupLength is the greatest number of runs in a runGroup.
	runGroupLength = 32
	// maxIDWidth leaves 11 of the 56 bits of one mapped.ReadBits for the end of the rows.
	maxIDWidth = 45
)

func (r *rowRun) contains(id SeriesID) bool { return id-r.id < SeriesID(r.rowCount) }

func getRowOffsetsSize(rowCount uint32) uint32 { return ((rowCount-1)*rowOffsetWidth + 7) / 8 }

// readPositions sets positions to the offsets in values of the rows after the first skipCount.
func (r *rowRun) readPositions(positions []uint32, values []byte, skipCount uint32) {
	if skipCount == 0 {
		positions[0], positions, skipCount = r.valuesStart, positions[1:], 1
	}
	offsets, bit := values[r.valuesEnd-getRowOffsetsSize(r.rowCount):r.valuesEnd], (skipCount-1)*rowOffsetWidth
	for index := range positions {
		positions[index] = r.valuesStart + uint32(binary.LittleEndian.Uint16(offsets[bit/8:bit/8+2]))>>(bit%8)%(1<<rowOffsetWidth)
		bit += rowOffsetWidth
	}
}

// runGroup starts some runs of one metric. Their records are bit-packed at offset in blockRuns,
// so that a search reads only a few of them:
//
//	record = | ID | end of the rows, less one for each run | timeline | end of the values |
//
// Each field is relative to the member of the group. The next group gives the widths of the two ends.
type runGroup struct {
	lowID                            uint32 // completed by blockGroupHighWords
	row, timeline, valuesStart       uint32
	offset                           uint32
	runCount, idWidth, timelineWidth uint8
	_                                byte
}

// recordLayout holds the bit offsets of the fields of a record after the ID, and its width.
type recordLayout struct{ rowEnd, timeline, valuesEnd, width uint8 }

func (g *runGroup) getLayout(rowEnd, valuesEnd uint32) (layout recordLayout) {
	layout.rowEnd = g.idWidth
	layout.timeline = layout.rowEnd + uint8(bits.Len32(rowEnd-g.row-uint32(g.runCount)))
	layout.valuesEnd = layout.timeline + g.timelineWidth
	layout.width = layout.valuesEnd + uint8(bits.Len32(valuesEnd-g.valuesStart))
	return layout
}

// runTableBuilder builds blockMetrics, blockRunGroups, blockGroupHighWords and blockRuns.
type runTableBuilder struct {
	metrics   []metricEntry
	groups    []runGroup
	records   []byte
	highWords mapped.HighWords
	// pending holds the runs of the next group.
	pending []rowRun
}

// addRun adds a run whose rows and values follow those of the previous one.
func (t *runTableBuilder) addRun(metric uint32, run *rowRun) {
	isNewMetric := len(t.metrics) == 0 || t.metrics[len(t.metrics)-1].metric != metric
	if len(t.pending) == runGroupLength || (len(t.pending) > 0 && (isNewMetric || run.id-t.pending[0].id >= 1<<maxIDWidth)) {
		t.finishGroup()
	}
	if isNewMetric {
		t.metrics = append(t.metrics, metricEntry{metric, uint32(len(t.groups))})
	}
	t.pending = append(t.pending, *run)
}

func (t *runTableBuilder) finishGroup() {
	first, last := &t.pending[0], &t.pending[len(t.pending)-1]
	minTimeline, maxTimeline := first.timeline, first.timeline
	for index := range t.pending {
		minTimeline, maxTimeline = min(minTimeline, t.pending[index].timeline), max(maxTimeline, t.pending[index].timeline)
	}
	group := runGroup{
		lowID: t.highWords.SplitNumber(len(t.groups), first.id), row: first.row, timeline: minTimeline, valuesStart: first.valuesStart, offset: uint32(len(t.records)),
		runCount: uint8(len(t.pending)), idWidth: uint8(bits.Len64(last.id - first.id)), timelineWidth: uint8(bits.Len32(maxTimeline - minTimeline)),
	}
	layout, records := group.getLayout(last.row+last.rowCount, last.valuesEnd), mapped.BitWriter{Bytes: t.records}
	for index := range t.pending {
		run := &t.pending[index]
		records.Write((run.id-first.id)|uint64(run.row+run.rowCount-group.row-uint32(index+1))<<layout.rowEnd, layout.timeline)
		records.Write(uint64(run.timeline-group.timeline), group.timelineWidth)
		records.Write(uint64(run.valuesEnd-group.valuesStart), layout.width-layout.valuesEnd)
	}
	t.groups, t.records, t.pending = append(t.groups, group), records.Finish(), t.pending[:0]
}

// finish adds the final elements, and the padding of mapped.ReadBits. There is at least one run.
func (t *runTableBuilder) finish() {
	last := t.pending[len(t.pending)-1]
	t.finishGroup()
	t.metrics = append(t.metrics, metricEntry{start: uint32(len(t.groups))})
	t.groups = append(t.groups, runGroup{row: last.row + last.rowCount, valuesStart: last.valuesEnd, offset: uint32(len(t.records))})
	t.records = append(t.records, make([]byte, 8)...)
}

// runCursor finds the runs of one metric in a block.
type runCursor struct {
	// run is the result of the last seek, and index its number in group.
	run   rowRun
	index int

	block  *block
	metric uint32
	// The metric has the groups [start, end) or, in a legacy block, those rows.
	start, end int
	// group has the number groupIndex. Only it can hold the idCount IDs from firstID on.
	group            runGroup
	groupIndex       int
	firstID, idCount SeriesID
	layout           recordLayout
	records          []byte

	groupPages  mapped.Cursor[runGroup]
	recordPages mapped.Cursor[byte]
}

// reset selects a metric, and starts to load the groups near id.
func (c *runCursor) reset(b *block, metric uint32, id SeriesID) {
	*c = runCursor{block: b, metric: metric, groupPages: mapped.NewCursor(&b.runGroups), recordPages: mapped.NewCursor(&b.runRecords)}
	c.start, c.end = b.findMetric(metric)
	c.groupIndex = c.start + int(float64(c.end-c.start)*float64(min(id, b.endID))/float64(b.endID))
	c.groupPages.Prefetch(c.groupIndex, c.groupIndex+2)
}

// seek reports whether the metric has a series, and if so leaves its verified run in c.run.
func (c *runCursor) seek(id SeriesID) bool {
	if c.run.contains(id) {
		return true
	}
	if id-c.firstID >= c.idCount {
		if c.start == c.end {
			return false
		}
		if legacy := c.block.legacy; legacy != nil {
			c.run = legacy.findRun(id, c.start, c.end, int(c.run.row)+1)
			return c.run.contains(id)
		}
		groups, highWords := c.block.runGroups.Unverified, &c.block.groupHighWords
		c.loadGroup(searchNear(c.groupIndex+2, c.start+1, c.end, func(index int) bool { return highWords.JoinNumber(index, groups[index].lowID) > id }) - 1)
	}
	records, width, idWidth := c.records, uint64(c.layout.width), c.group.idWidth
	index, target := c.index+1, id-c.firstID
	if index >= int(c.group.runCount) || mapped.ReadBits(records, uint64(index)*width, idWidth) != target {
		index = 0
		for count := int(c.group.runCount); count > 1; count -= count / 2 {
			// The sign of the difference replaces a branch that cannot be predicted.
			index += count / 2 &^ (int(target-mapped.ReadBits(records, uint64(index+count/2)*width, idWidth)) >> 63)
		}
	}
	c.loadRun(index)
	return c.run.contains(id)
}

func (c *runCursor) loadGroup(index int) {
	groups := c.groupPages.Slice(index, index+2)
	group, next := &groups[0], &groups[1]
	if index+1 < c.end {
		c.groupPages.Prefetch(index, min(index+6, c.end))
		c.recordPages.Prefetch(int(group.offset), int(3*next.offset-2*group.offset))
	}
	c.recordPages.Verify(int(group.offset), int(next.offset))
	c.group, c.groupIndex, c.layout = *group, index, group.getLayout(next.row, next.valuesStart)
	highWords := &c.block.groupHighWords
	highWords.VerifyRange(index, index+2)
	c.records, c.firstID = c.block.runRecords.Unverified[group.offset:], highWords.JoinNumber(index, group.lowID)
	c.idCount = highWords.JoinNumber(index+1, next.lowID) - c.firstID
	if index+1 == c.end {
		c.idCount = NoSeries - c.firstID
	}
	c.index, c.run = -1, rowRun{row: group.row, valuesEnd: group.valuesStart}
}

// readEnds returns the ID of a run of the loaded group, and the ends of its rows and values.
func (c *runCursor) readEnds(index int) (id SeriesID, rowEnd, valuesEnd uint32) {
	layout, offset := c.layout, uint64(index)*uint64(c.layout.width)
	fields := mapped.ReadBits(c.records, offset, layout.timeline)
	valuesEnd = uint32(mapped.ReadBits(c.records, offset+uint64(layout.valuesEnd), layout.width-layout.valuesEnd))
	return c.firstID + fields&(1<<(layout.rowEnd&63)-1), c.group.row + uint32(index+1) + uint32(fields>>(layout.rowEnd&63)), c.group.valuesStart + valuesEnd
}

func (c *runCursor) loadRun(index int) {
	run := &c.run
	switch index {
	case c.index + 1:
		run.row, run.valuesStart = run.row+run.rowCount, run.valuesEnd
	case 0:
		run.row, run.valuesStart = c.group.row, c.group.valuesStart
	default:
		_, run.row, run.valuesStart = c.readEnds(index - 1)
	}
	id, rowEnd, valuesEnd := c.readEnds(index)
	c.index, run.id, run.rowCount, run.valuesEnd = index, id, rowEnd-run.row, valuesEnd
	run.timeline = c.group.timeline + uint32(mapped.ReadBits(c.records, uint64(index)*uint64(c.layout.width)+uint64(c.layout.timeline), c.group.timelineWidth))
}

// findMetricRows returns the rows [start, end) of a metric.
func (b *block) findMetricRows(metric uint32) (start, end int) {
	start, end = b.findMetric(metric)
	return b.getFirstRow(start), b.getFirstRow(end)
}

// getFirstRow returns the row that a metricEntry.start stands for.
func (b *block) getFirstRow(start int) int {
	if b.legacy != nil {
		return start
	}
	return int(b.runGroups.Get(start).row)
}

// visitRuns calls visit for each run that starts in the rows [start, end).
func (b *block) visitRuns(start, end int, visit func(rowRun)) {
	b.file.Map()
	if b.legacy != nil {
		for row := start; row < end; row++ {
			visit(b.legacy.readRun(row))
		}
		return
	}
	c, groups := runCursor{block: b, groupPages: mapped.NewCursor(&b.runGroups), recordPages: mapped.NewCursor(&b.runRecords)}, b.runGroups.Unverified
	c.loadGroup(searchNear(len(groups)*start/b.rowCount, 1, len(groups)-1, func(index int) bool { return int(groups[index].row) > start }) - 1)
	for int(c.run.row+c.run.rowCount) < end {
		if c.index+1 == int(c.group.runCount) {
			c.loadGroup(c.groupIndex + 1)
		}
		c.loadRun(c.index + 1)
		if int(c.run.row) >= start {
			visit(c.run)
		}
	}
}
