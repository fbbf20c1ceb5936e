package source

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
)

// PieceRequest describes a scan of rollups.
type PieceRequest struct {
	Sources     Set
	EpochNumber uint64
	// ScanSamples reads what the epoch shows where rollups cannot.
	ScanSamples  func(ids []uint64, minTime, maxTime int64, visit func(int, *Samples)) error
	VisitHeader  func(int, *blockfile.Rollup) bool
	VisitSamples func(int, *Samples)
}

// ScanPieces visits ids in pieces within bounds, and then their samples up to MaxTime.
func ScanPieces(request PieceRequest, ids []uint64, bounds TimeRange, maxTime int64) error {
	p := pieceScanPool.Get().(*pieceScan)
	defer p.release()
	p.PieceRequest, p.TimeRange, p.err = request, bounds, nil
	for first := 0; first < len(ids) && p.err == nil; first += LocatedLength {
		p.visitLocatedSeries(first, ids[first:min(first+LocatedLength, len(ids))])
	}
	if p.err != nil || bounds.MaxTime == maxTime {
		return p.err
	}
	return p.ScanSamples(ids, bounds.MaxTime+1, maxTime, p.visitPiece)
}

// pieceScan is the state of ScanPieces in the time range that has rollups.
type pieceScan struct {
	TimeRange
	PieceRequest
	err     error
	locator Scanner
	rollups blockfile.RollupReader
	piece   Samples
	// wholeRow makes a row without rollups a piece that is decoded.
	wholeRow [1]blockfile.Rollup

	// The remaining fields describe one series. Its samples before nextTime have been visited.
	index    int
	id       [1]uint64
	nextTime int64
	// rows ascends by MinTime.
	rows []sourceRow
	// obstacles holds the times at which the current row is not all that the epoch shows.
	obstacles []TimeRange
}

// sourceRow bounds the samples of a series in one source.
type sourceRow struct {
	TimeRange
	// cursor is nil for a head.
	cursor   *blockCursor
	timeline blockfile.TimelineRecord
}

var pieceScanPool = sync.Pool{New: func() any { return new(pieceScan) }}

func (p *pieceScan) release() {
	p.PieceRequest, p.piece = PieceRequest{}, Samples{}
	pieceScanPool.Put(p)
}

func (p *pieceScan) visitLocatedSeries(first int, ids []uint64) {
	p.locator.Reset(Set{Index: p.Sources.Index, Blocks: p.Sources.Blocks}, p.MinTime, p.MaxTime, p.EpochNumber)
	p.locator.SkipValues = true
	p.locator.selectMetric(ids[0])
	p.locator.locate(ids)
	for offset := 0; offset < len(ids) && p.err == nil; offset++ {
		p.index, p.id[0], p.nextTime = first+offset, ids[offset], p.MinTime
		p.listRows(uint32(offset))
		for position := range p.rows {
			if c := p.rows[position].cursor; c != nil && c.extents[c.current].lateList == blockfile.NoLateList {
				p.visitRollups(position, uint32(offset))
			}
		}
		p.scanThrough(p.MaxTime, -1)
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
			p.rows = append(p.rows, sourceRow{TimeRange{firstTime, record.MaxTime}, c, record})
		}
	}
	for _, h := range p.Sources.Heads {
		if h.Overlaps(p.MinTime, p.MaxTime) && len(h.FilterSeries(runs.FromRange(p.id[0], p.id[0]+1), blockfile.PresentSeries)) > 0 {
			p.rows = append(p.rows, sourceRow{TimeRange: TimeRange{h.MinTime.Load(), math.MaxInt64}})
		}
	}
	slices.SortFunc(p.rows, func(a, b sourceRow) int { return cmp.Compare(a.MinTime, b.MinTime) })
}

// listObstacles sets p.obstacles for p.rows[position].
func (p *pieceScan) listObstacles(position int) {
	row := &p.rows[position]
	p.obstacles = p.obstacles[:0]
	for index := range p.rows {
		if other := p.rows[index].TimeRange; other.MinTime > row.MaxTime {
			break
		} else if index != position && other.MaxTime >= row.MinTime {
			p.obstacles = append(p.obstacles, other)
		}
	}
	for _, d := range p.Sources.Deletions {
		if d.IsInverted {
			p.obstacles = append(p.obstacles, row.TimeRange)
		} else if deleted := (TimeRange{d.MinTime, d.MaxTime}); d.appliesTo(row.cursor.block.DeletionCount) && deleted.overlaps(row.TimeRange) && d.IDs.Contains(p.id[0]) {
			p.obstacles = append(p.obstacles, deleted)
		}
	}
}

// visitRollups visits the rollups of p.rows[position] that meet no obstacle, each after the samples before it.
// It leaves in the row's time range the samples that remain.
func (p *pieceScan) visitRollups(position int, offset uint32) {
	row := &p.rows[position]
	c, extent := row.cursor, &row.cursor.extents[row.cursor.current]
	if !row.overlaps(p.TimeRange) {
		return
	}
	rollups := p.rollups.ReadRollups(&c.block.Block, extent.run.Row+extent.skipCount+offset-extent.start, row.timeline)
	if len(rollups) == 0 && !c.block.HasHistogramRow(&c.valuePages, &extent.run, row.timeline.Count) {
		p.wholeRow[0] = blockfile.Rollup{Count: row.timeline.Count, FirstTime: row.MinTime, LastTime: row.MaxTime, HasNaN: true}
		rollups = p.wholeRow[:]
	}
	p.listObstacles(position)
	// While isContiguous, the previous rollup has been visited, and no other source has samples before the next.
	isContiguous, visitedRow := false, position
	for index := range rollups {
		rollup := &rollups[index]
		times := TimeRange{rollup.FirstTime, rollup.LastTime}
		if !times.overlaps(p.TimeRange) {
			continue
		}
		if slices.ContainsFunc(p.obstacles, times.overlaps) || times.MaxTime == math.MaxInt64 {
			isContiguous, visitedRow = false, -1
			continue
		}
		if !isContiguous && times.MinTime > p.nextTime {
			if p.scanThrough(times.MinTime-1, visitedRow); p.err != nil {
				return
			}
		}
		if rollup.HasNaN || times.MinTime < p.MinTime || times.MaxTime > p.MaxTime || !p.VisitHeader(p.index, rollup) {
			p.decodeRollup(c, offset, rollup)
		}
		p.nextTime, isContiguous, visitedRow = times.MaxTime+1, len(p.obstacles) == 0, position
	}
	if len(rollups) > 0 && visitedRow == position {
		row.MaxTime = min(row.MaxTime, p.nextTime-1)
	}
}

func (p *pieceScan) decodeRollup(c *blockCursor, offset uint32, rollup *blockfile.Rollup) {
	var valuesStart [1]uint32
	c.readPositions(valuesStart[:], offset)
	timestamps, values, mayHaveNaN := p.rollups.ReadSamples(valuesStart[0], rollup.Start, rollup.Start+rollup.Count)
	from, _ := slices.BinarySearch(timestamps, p.MinTime)
	if to := sort.Search(len(timestamps), func(index int) bool { return timestamps[index] > p.MaxTime }); from < to {
		p.visitPiece(p.index, &Samples{Timestamps: timestamps[from:to], Values: values[from:to], MayHaveNaN: mayHaveNaN})
	}
}

// scanThrough visits the samples from p.nextTime to MaxTime. p.rows[visitedRow], if it exists, has none of them.
func (p *pieceScan) scanThrough(maxTime int64, visitedRow int) {
	for index := 0; index < len(p.rows) && p.rows[index].MinTime <= maxTime && p.nextTime <= maxTime && p.err == nil; index++ {
		if index != visitedRow && p.rows[index].MaxTime >= p.nextTime {
			p.err = p.ScanSamples(p.id[:], p.nextTime, maxTime, func(_ int, samples *Samples) { p.visitPiece(p.index, samples) })
			return
		}
	}
}

// visitPiece gives samples a token of their own, since they come from several scans.
func (p *pieceScan) visitPiece(index int, samples *Samples) {
	token := p.piece.Token + 1
	p.piece = *samples
	p.piece.SeriesCount, p.piece.Token = 1, token
	p.VisitSamples(index, &p.piece)
}
