package blockfile

import (
	"encoding/binary"
	"math"
	"math/bits"

	"panedb/internal/store/mapped"
)

// RowRun is rows of one metric with consecutive IDs, one timeline and one late list. A row
// with histograms is a run of its own. Its bytes in blockValues are
//
//	| frames of each row | offset of each row but the first, in rowOffsetWidth bits |
type RowRun struct {
	ID                     uint64
	Row, RowCount          uint32
	Timeline               uint32
	ValuesStart, ValuesEnd uint32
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

func (r *RowRun) contains(id uint64) bool { return id-r.ID < uint64(r.RowCount) }

func getRowOffsetsSize(rowCount uint32) uint32 { return ((rowCount-1)*rowOffsetWidth + 7) / 8 }

// ReadPositions sets positions to the offsets in values of the rows after the first skipCount.
func (r *RowRun) ReadPositions(positions []uint32, values []byte, skipCount uint32) {
	if skipCount == 0 {
		positions[0], positions, skipCount = r.ValuesStart, positions[1:], 1
	}
	offsets, bit := values[r.ValuesEnd-getRowOffsetsSize(r.RowCount):r.ValuesEnd], (skipCount-1)*rowOffsetWidth
	for index := range positions {
		positions[index] = r.ValuesStart + uint32(binary.LittleEndian.Uint16(offsets[bit/8:bit/8+2]))>>(bit%8)%(1<<rowOffsetWidth)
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
	pending []RowRun
}

// addRun adds a run whose rows and values follow those of the previous one.
func (t *runTableBuilder) addRun(metric uint32, run *RowRun) {
	isNewMetric := len(t.metrics) == 0 || t.metrics[len(t.metrics)-1].metric != metric
	if len(t.pending) == runGroupLength || (len(t.pending) > 0 && (isNewMetric || run.ID-t.pending[0].ID >= 1<<maxIDWidth)) {
		t.finishGroup()
	}
	if isNewMetric {
		t.metrics = append(t.metrics, metricEntry{metric, uint32(len(t.groups))})
	}
	t.pending = append(t.pending, *run)
}

func (t *runTableBuilder) finishGroup() {
	first, last := &t.pending[0], &t.pending[len(t.pending)-1]
	minTimeline, maxTimeline := first.Timeline, first.Timeline
	for index := range t.pending {
		minTimeline, maxTimeline = min(minTimeline, t.pending[index].Timeline), max(maxTimeline, t.pending[index].Timeline)
	}
	group := runGroup{
		lowID: t.highWords.SplitNumber(len(t.groups), first.ID), row: first.Row, timeline: minTimeline, valuesStart: first.ValuesStart, offset: uint32(len(t.records)),
		runCount: uint8(len(t.pending)), idWidth: uint8(bits.Len64(last.ID - first.ID)), timelineWidth: uint8(bits.Len32(maxTimeline - minTimeline)),
	}
	layout, records := group.getLayout(last.Row+last.RowCount, last.ValuesEnd), mapped.BitWriter{Bytes: t.records}
	for index := range t.pending {
		run := &t.pending[index]
		records.Write((run.ID-first.ID)|uint64(run.Row+run.RowCount-group.row-uint32(index+1))<<layout.rowEnd, layout.timeline)
		records.Write(uint64(run.Timeline-group.timeline), group.timelineWidth)
		records.Write(uint64(run.ValuesEnd-group.valuesStart), layout.width-layout.valuesEnd)
	}
	t.groups, t.records, t.pending = append(t.groups, group), records.Finish(), t.pending[:0]
}

// finish adds the final elements, and the padding of mapped.ReadBits. There is at least one run.
func (t *runTableBuilder) finish() {
	last := t.pending[len(t.pending)-1]
	t.finishGroup()
	t.metrics = append(t.metrics, metricEntry{start: uint32(len(t.groups))})
	t.groups = append(t.groups, runGroup{row: last.Row + last.RowCount, valuesStart: last.ValuesEnd, offset: uint32(len(t.records))})
	t.records = append(t.records, make([]byte, 8)...)
}

// RunCursor finds the runs of one metric in a block.
type RunCursor struct {
	// Run is the result of the last seek, and index its number in group.
	Run   RowRun
	index int

	block  *Block
	Metric uint32
	// The metric has the groups [start, end) or, in a legacy block, those rows.
	start, end int
	// group has the number groupIndex. Only it can hold the idCount IDs from firstID on.
	group            runGroup
	groupIndex       int
	firstID, idCount uint64
	layout           recordLayout
	records          []byte

	groupPages  mapped.Cursor[runGroup]
	recordPages mapped.Cursor[byte]
}

// Reset selects a metric, and starts to load the groups near id.
func (c *RunCursor) Reset(b *Block, metric uint32, id uint64) {
	*c = RunCursor{block: b, Metric: metric, groupPages: mapped.NewCursor(&b.runGroups), recordPages: mapped.NewCursor(&b.runRecords)}
	c.start, c.end = b.findMetric(metric)
	c.groupIndex = c.start + int(float64(c.end-c.start)*float64(min(id, b.EndID))/float64(b.EndID))
	c.groupPages.Prefetch(c.groupIndex, c.groupIndex+2)
}

// Seek reports whether the metric has a series, and if so leaves its verified run in c.run.
func (c *RunCursor) Seek(id uint64) bool {
	if c.Run.contains(id) {
		return true
	}
	if id-c.firstID >= c.idCount {
		if c.start == c.end {
			return false
		}
		if legacy := c.block.Legacy; legacy != nil {
			c.Run = legacy.findRun(id, c.start, c.end, int(c.Run.Row)+1)
			return c.Run.contains(id)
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
	return c.Run.contains(id)
}

func (c *RunCursor) loadGroup(index int) {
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
		c.idCount = math.MaxUint64 - c.firstID
	}
	c.index, c.Run = -1, RowRun{Row: group.row, ValuesEnd: group.valuesStart}
}

// readEnds returns the ID of a run of the loaded group, and the ends of its rows and values.
func (c *RunCursor) readEnds(index int) (id uint64, rowEnd, valuesEnd uint32) {
	layout, offset := c.layout, uint64(index)*uint64(c.layout.width)
	fields := mapped.ReadBits(c.records, offset, layout.timeline)
	valuesEnd = uint32(mapped.ReadBits(c.records, offset+uint64(layout.valuesEnd), layout.width-layout.valuesEnd))
	return c.firstID + fields&(1<<(layout.rowEnd&63)-1), c.group.row + uint32(index+1) + uint32(fields>>(layout.rowEnd&63)), c.group.valuesStart + valuesEnd
}

func (c *RunCursor) loadRun(index int) {
	run := &c.Run
	switch index {
	case c.index + 1:
		run.Row, run.ValuesStart = run.Row+run.RowCount, run.ValuesEnd
	case 0:
		run.Row, run.ValuesStart = c.group.row, c.group.valuesStart
	default:
		_, run.Row, run.ValuesStart = c.readEnds(index - 1)
	}
	id, rowEnd, valuesEnd := c.readEnds(index)
	c.index, run.ID, run.RowCount, run.ValuesEnd = index, id, rowEnd-run.Row, valuesEnd
	run.Timeline = c.group.timeline + uint32(mapped.ReadBits(c.records, uint64(index)*uint64(c.layout.width)+uint64(c.layout.timeline), c.group.timelineWidth))
}

// FindMetricRows returns the rows [start, end) of a metric.
func (b *Block) FindMetricRows(metric uint32) (start, end int) {
	start, end = b.findMetric(metric)
	return b.getFirstRow(start), b.getFirstRow(end)
}

// getFirstRow returns the row that a metricEntry.start stands for.
func (b *Block) getFirstRow(start int) int {
	if b.Legacy != nil {
		return start
	}
	return int(b.runGroups.Get(start).row)
}

// VisitRuns calls visit for each run that starts in the rows [start, end).
func (b *Block) VisitRuns(start, end int, visit func(RowRun)) {
	b.file.Map()
	if b.Legacy != nil {
		for row := start; row < end; row++ {
			visit(b.Legacy.readRun(row))
		}
		return
	}
	c, groups := RunCursor{block: b, groupPages: mapped.NewCursor(&b.runGroups), recordPages: mapped.NewCursor(&b.runRecords)}, b.runGroups.Unverified
	c.loadGroup(searchNear(len(groups)*start/b.RowCount, 1, len(groups)-1, func(index int) bool { return int(groups[index].row) > start }) - 1)
	for int(c.Run.Row+c.Run.RowCount) < end {
		if c.index+1 == int(c.group.runCount) {
			c.loadGroup(c.groupIndex + 1)
		}
		c.loadRun(c.index + 1)
		if int(c.Run.Row) >= start {
			visit(c.Run)
		}
	}
}

// GetSize returns the approximate bytes of the run in its block.
func (r RowRun) GetSize() int64 { return int64(r.ValuesEnd-r.ValuesStart) + int64(r.RowCount) }
