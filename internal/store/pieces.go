package store

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
)

// RowHeader summarizes consecutive samples of one series. They are floats and not NaN.
type RowHeader = blockfile.Rollup

// ScanPieces is Scan for long ranges. It gives each series in pieces, in time order; the pieces of different
// series interleave. A piece that has a rollup is passed to visitHeader, and its samples are decoded for
// visitSamples only if that returns false. Stale markers may be omitted.
//
// A rollup has about 200 samples or more. It lies within an aligned interval (start, end] of 1 to 24 hours or
// of a week, and ends early at a stale marker and, unless those are frequent, before a decrease.
func (r *Reader) ScanPieces(ids []SeriesID, minTime, maxTime int64,
	visitHeader func(index int, header *RowHeader) (isAccepted bool), visitSamples func(index int, samples *Samples),
) (err error) {
	defer r.guardFaults().finish(&err)
	minTime, maxTime = r.clampRange(minTime, maxTime)
	// The samples after the last block with rollups are scanned in batches.
	bounds := timeRange{minTime, minTimestamp}
	for _, b := range r.sources.blocks {
		if b.HasRollups() && b.Overlaps(minTime, maxTime) {
			bounds.maxTime = min(b.MaxTime, maxTime)
		}
	}
	// Only Scan detects a sample whose expiry is unknown.
	if bounds.maxTime <= minTime || minTime < r.barrier.cutoff {
		return r.Scan(ids, minTime, maxTime, visitSamples)
	}
	p := pieceScanPool.Get().(*pieceScan)
	defer p.release()
	p.reader, p.timeRange, p.visitHeader, p.visitSamples, p.err = r, bounds, visitHeader, visitSamples, r.Err()
	for first := 0; first < len(ids) && p.err == nil; first += locatedLength {
		p.visitLocatedSeries(first, ids[first:min(first+locatedLength, len(ids))])
	}
	if p.err != nil || bounds.maxTime == maxTime {
		return p.err
	}
	return r.Scan(ids, bounds.maxTime+1, maxTime, p.visitPiece)
}

// pieceScan is the state of ScanPieces in the time range that has rollups.
type pieceScan struct {
	timeRange
	reader       *Reader
	visitHeader  func(int, *RowHeader) bool
	visitSamples func(int, *Samples)
	err          error
	locator      scanner
	rollups      blockfile.RollupReader
	piece        Samples
	// wholeRow makes a row without rollups a piece that is decoded.
	wholeRow [1]RowHeader

	// The remaining fields describe one series. Its samples before nextTime have been visited.
	index    int
	id       [1]SeriesID
	nextTime int64
	// rows ascends by minTime.
	rows []sourceRow
	// obstacles holds the times at which the current row is not all that the epoch shows.
	obstacles []timeRange
}

// sourceRow bounds the samples of a series in one source.
type sourceRow struct {
	timeRange
	// cursor is nil for a head.
	cursor   *blockCursor
	timeline blockfile.TimelineRecord
}

var pieceScanPool = sync.Pool{New: func() any { return new(pieceScan) }}

func (p *pieceScan) release() {
	p.reader, p.visitHeader, p.visitSamples, p.piece = nil, nil, nil, Samples{}
	pieceScanPool.Put(p)
}

func (r timeRange) overlaps(other timeRange) bool {
	return r.minTime <= other.maxTime && r.maxTime >= other.minTime
}

func (p *pieceScan) visitLocatedSeries(first int, ids []SeriesID) {
	p.locator.reset(sources{index: p.reader.view, blocks: p.reader.sources.blocks}, p.minTime, p.maxTime, p.reader.epoch.Number)
	p.locator.skipValues = true
	p.locator.selectMetric(ids[0])
	p.locator.locate(ids)
	for offset := 0; offset < len(ids) && p.err == nil; offset++ {
		p.index, p.id[0], p.nextTime = first+offset, ids[offset], p.minTime
		p.listRows(uint32(offset))
		for position := range p.rows {
			if c := p.rows[position].cursor; c != nil && c.extents[c.current].lateList == blockfile.NoLateList {
				p.visitRollups(position, uint32(offset))
			}
		}
		p.scanThrough(p.maxTime, -1)
	}
}

// listRows sets p.rows, and moves the cursors of the blocks to the located series at offset.
func (p *pieceScan) listRows(offset uint32) {
	p.rows = p.rows[:0]
	for index := range p.locator.blocks {
		c := &p.locator.blocks[index]
		for c.extents[c.current].end <= offset {
			c.current++
		}
		if timeline := c.extents[c.current].run.Timeline; timeline != noTimeline {
			record := c.block.ReadTimeline(&c.timelinePages, timeline)
			firstTime, _ := c.block.ReadFirstTimestamp(record)
			p.rows = append(p.rows, sourceRow{timeRange{firstTime, record.MaxTime}, c, record})
		}
	}
	for _, h := range p.reader.sources.heads {
		if h.overlaps(p.minTime, p.maxTime) && len(h.filterSeries(runs.FromRange(p.id[0], p.id[0]+1), blockfile.PresentSeries)) > 0 {
			p.rows = append(p.rows, sourceRow{timeRange: timeRange{h.minTime.Load(), math.MaxInt64}})
		}
	}
	slices.SortFunc(p.rows, func(a, b sourceRow) int { return cmp.Compare(a.minTime, b.minTime) })
}

// listObstacles sets p.obstacles for p.rows[position].
func (p *pieceScan) listObstacles(position int) {
	row := &p.rows[position]
	p.obstacles = p.obstacles[:0]
	for index := range p.rows {
		if other := p.rows[index].timeRange; other.minTime > row.maxTime {
			break
		} else if index != position && other.maxTime >= row.minTime {
			p.obstacles = append(p.obstacles, other)
		}
	}
	for _, d := range p.reader.sources.deletions {
		if d.isInverted {
			p.obstacles = append(p.obstacles, row.timeRange)
		} else if deleted := (timeRange{d.minTime, d.maxTime}); d.appliesTo(row.cursor.block.deletionCount) && deleted.overlaps(row.timeRange) && d.ids.Contains(p.id[0]) {
			p.obstacles = append(p.obstacles, deleted)
		}
	}
}

// visitRollups visits the rollups of p.rows[position] that meet no obstacle, each after the samples before it.
// It leaves in the row's time range the samples that remain.
func (p *pieceScan) visitRollups(position int, offset uint32) {
	row := &p.rows[position]
	c, extent := row.cursor, &row.cursor.extents[row.cursor.current]
	if !row.overlaps(p.timeRange) {
		return
	}
	rollups := p.rollups.ReadRollups(&c.block.Block, extent.run.Row+extent.skipCount+offset-extent.start, row.timeline)
	if len(rollups) == 0 && !c.block.HasHistogramRow(&c.valuePages, &extent.run, row.timeline.Count) {
		p.wholeRow[0] = RowHeader{Count: row.timeline.Count, FirstTime: row.minTime, LastTime: row.maxTime, HasNaN: true}
		rollups = p.wholeRow[:]
	}
	p.listObstacles(position)
	// While isContiguous, the previous rollup has been visited, and no other source has samples before the next.
	isContiguous, visitedRow := false, position
	for index := range rollups {
		rollup := &rollups[index]
		times := timeRange{rollup.FirstTime, rollup.LastTime}
		if !times.overlaps(p.timeRange) {
			continue
		}
		if slices.ContainsFunc(p.obstacles, times.overlaps) || times.maxTime == math.MaxInt64 {
			isContiguous, visitedRow = false, -1
			continue
		}
		if !isContiguous && times.minTime > p.nextTime {
			if p.scanThrough(times.minTime-1, visitedRow); p.err != nil {
				return
			}
		}
		if rollup.HasNaN || times.minTime < p.minTime || times.maxTime > p.maxTime || !p.visitHeader(p.index, rollup) {
			p.decodeRollup(c, offset, rollup)
		}
		p.nextTime, isContiguous, visitedRow = times.maxTime+1, len(p.obstacles) == 0, position
	}
	if len(rollups) > 0 && visitedRow == position {
		row.maxTime = min(row.maxTime, p.nextTime-1)
	}
}

func (p *pieceScan) decodeRollup(c *blockCursor, offset uint32, rollup *blockfile.Rollup) {
	var valuesStart [1]uint32
	c.readPositions(valuesStart[:], offset)
	timestamps, values, mayHaveNaN := p.rollups.ReadSamples(valuesStart[0], rollup.Start, rollup.Start+rollup.Count)
	from, _ := slices.BinarySearch(timestamps, p.minTime)
	if to := sort.Search(len(timestamps), func(index int) bool { return timestamps[index] > p.maxTime }); from < to {
		p.visitPiece(p.index, &Samples{Timestamps: timestamps[from:to], Values: values[from:to], MayHaveNaN: mayHaveNaN})
	}
}

// scanThrough visits the samples from p.nextTime to maxTime. p.rows[visitedRow], if it exists, has none of them.
func (p *pieceScan) scanThrough(maxTime int64, visitedRow int) {
	for index := 0; index < len(p.rows) && p.rows[index].minTime <= maxTime && p.nextTime <= maxTime && p.err == nil; index++ {
		if index != visitedRow && p.rows[index].maxTime >= p.nextTime {
			p.err = p.reader.Scan(p.id[:], p.nextTime, maxTime, func(_ int, samples *Samples) { p.visitPiece(p.index, samples) })
			return
		}
	}
}

// visitPiece gives samples a token of their own, since they come from several scans.
func (p *pieceScan) visitPiece(index int, samples *Samples) {
	token := p.piece.Token + 1
	p.piece = *samples
	p.piece.SeriesCount, p.piece.Token = 1, token
	p.visitSamples(index, &p.piece)
}
