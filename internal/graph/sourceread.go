package graph

import (
	"cmp"
	"slices"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
)

// sourceRead brings some steps of a source to the epoch of one refresh.
type sourceRead struct {
	node    *node
	source  *source
	request stepRequest
	// versions has, for each step, the newest column that is known, or none. After acceptResults
	// they are those of the refresh's epoch, and rows has their labels.
	versions []columnVersion
	rows     rowView
	stamp    *readStamp
	// readIndexes are the indexes of its results, in the order of their steps.
	readIndexes []int
	fetch       *fetch

	// These describe the results.
	newRowCount, pointCount, newBytes int64
	isRebuilt                         bool
	waitTime                          time.Duration
}

// matrixPart is a matrix, and the source row of each of its rows.
type matrixPart struct {
	*matrix.Matrix
	rows []int32
}

// findVersions adds the columns that the source has. It requires the source's mutex.
func (r *sourceRead) findVersions(epoch uint64) {
	for index := range r.versions {
		r.holdVersion(index, r.source.findVersion(r.request.Time(index), epoch))
	}
}

func (r *sourceRead) holdVersion(index int, version columnVersion) {
	if held := r.versions[index]; held.column == nil || version.column != nil && version.stamp.epoch > held.stamp.epoch {
		r.versions[index] = version
	}
}

// listReads calls addRead for what versions lacks. If that is all steps, the read of the ordinary
// evaluator serves too.
func (r *sourceRead) listReads(epoch uint64, addRead func(summary.Read) int) {
	from, to := r.findHeldSteps()
	read, request := r.node.read, r.request
	if from > 0 {
		read.Steps = request.Slice(0, from)
		r.readIndexes = append(r.readIndexes, addRead(read))
	}
	if to > from {
		r.stamp = slices.MinFunc(r.versions[from:to], func(a, b columnVersion) int { return cmp.Compare(a.stamp.epoch, b.stamp.epoch) }).stamp
		read.Held = summary.HeldSteps{Count: to - from, Epoch: r.stamp.epoch}
		for _, version := range r.versions[from:to] {
			if version.stamp.epoch < epoch {
				read.Held.NewestEpoch = max(read.Held.NewestEpoch, version.stamp.epoch)
			}
		}
	}
	if to < request.Count || r.stamp.epoch < epoch {
		read.Steps = request.Slice(from, request.Count)
		r.readIndexes = append(r.readIndexes, addRead(read))
	}
}

// findHeldSteps returns the longest range of indexes that all have a column, unless more steps precede it.
func (r *sourceRead) findHeldSteps() (from, to int) {
	start := 0
	for index, version := range r.versions {
		if version.column == nil {
			start = index + 1
		} else if index+1-start > to-from {
			from, to = start, index+1
		}
	}
	if to-from <= from {
		return 0, 0
	}
	return from, to
}

func (r *sourceRead) measureResults(results []summary.Result) {
	r.pointCount = 0
	for _, index := range r.readIndexes {
		points := results[index].Matrix
		r.newRowCount = max(r.newRowCount, int64(points.RowCount())-r.node.rowCount.Load())
		r.pointCount += int64(len(points.Values))
	}
}

// acceptStamp takes the validity of the results. It reports false if they have histograms.
func (r *sourceRead) acceptStamp(results []summary.Result, epoch uint64) (hasOnlyFloats bool) {
	hasOnlyFloats = true
	for _, index := range r.readIndexes {
		result := results[index]
		hasOnlyFloats = hasOnlyFloats && result.Matrix.Histograms == nil && (result.Changed == nil || result.Changed.Histograms == nil)
		r.stamp = &readStamp{epoch, result.Validity}
		r.isRebuilt = r.isRebuilt || result.RebuiltSteps > 0
		r.node.rowCount.CompareAndSwap(0, int64(result.Matrix.RowCount()))
	}
	return hasOnlyFloats
}

// acceptResults brings versions to epoch, and stores them in the source. It reports false, and
// leaves rows unset, if the results have histograms.
func (r *sourceRead) acceptResults(results []summary.Result, epoch uint64) (hasOnlyFloats bool) {
	if !r.acceptStamp(results, epoch) {
		return false
	}
	s, columns := r.source, listColumns(r.versions)
	s.mutex.Lock()
	latest := s.latest
	s.mutex.Unlock()
	for _, index := range r.readIndexes {
		result := results[index]
		if result.Changed != nil {
			matrixPart{result.Changed, s.findRows(result.Changed)}.replaceRows(r.selectColumns(columns, result.Changed.Steps))
		}
		latest = matrixPart{result.Matrix, s.findRows(result.Matrix)}.replaceColumns(r.selectColumns(columns, result.Matrix.Steps), latest)
	}

	defer func() { r.node.bytes.Store(s.measureBytes()) }()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, current := range columns {
		held := r.versions[index].column
		if held == nil {
			s.latest = current
		}
		if held != current && (index == 0 || current != columns[index-1]) {
			r.newBytes += current.measureBytes()
		}
		r.versions[index] = s.storeVersion(r.request, r.request.Time(index), columnVersion{current, r.stamp})
	}
	r.rows = s.getRowView()
	return true
}

func listColumns(versions []columnVersion) []*column {
	columns := make([]*column, len(versions))
	for index, version := range versions {
		columns[index] = version.column
	}
	return columns
}

// selectColumns returns the columns of a part of the request's steps.
func (r *sourceRead) selectColumns(columns []*column, steps matrix.Steps) []*column {
	return columns[r.request.CountThrough(steps.Start-1):][:steps.Count]
}

func (r *sourceRead) coversSteps(steps matrix.Steps) bool {
	return r.request.Interval == steps.Interval && r.request.Start <= steps.Start && steps.End() <= r.request.End() && (steps.Start-r.request.Start)%steps.Interval == 0
}

// replaceRows writes the points of p over the columns of its steps.
func (p matrixPart) replaceRows(columns []*column) {
	for step, held := range columns {
		output := newColumnWriter(held)
		for i, row := range p.rows {
			output.setPoint(row, p.Values[i*p.Steps.Count+step])
		}
		columns[step] = output.finishColumn(held)
	}
}

// replaceColumns replaces the columns of the steps of p, which may be nil, and returns the last. Each
// shares values with the one that it replaces, or with its predecessor. previous is that of the first.
func (p matrixPart) replaceColumns(columns []*column, previous *column) *column {
	matrixRows, writers := invertRows(p.rows), make([]*columnWriter, len(columns))
	for i := range writers {
		writers[i] = newColumnWriter(emptyColumn)
		writers[i].reservePages(countPages(len(matrixRows)))
	}
	var turn syncutil.Turn
	blockLength := min(len(columns), transposedStepCount)
	points := make([][transposedRowLength]float64, blockLength)
	for index := range countPages(len(matrixRows)) {
		turn.YieldIfDue()
		rows, before := getPageElements(matrixRows, index), previous.getPage(index)
		for from := 0; from < len(columns); from += blockLength {
			block := points[:min(blockLength, len(columns)-from)]
			p.transposeRows(block, rows, from)
			for i := range block {
				writer := writers[from+i]
				writer.setPoints(index, block[i][:len(rows)], [2]page{cmp.Or(columns[from+i], emptyColumn).getPage(index), before})
				before = writer.getPage(index)
			}
		}
	}
	for i, writer := range writers {
		previous = writer.finishColumn(cmp.Or(columns[i], previous))
		columns[i] = previous
	}
	return previous
}

// transposeRows handles transposedStepCount steps at a time. The padding of transposedRowLength spreads them over the sets of the CPU cache.
const transposedStepCount, transposedRowLength = 256, pageLength + 8

// transposeRows copies rows of p, which may be noRow, to one element of block for each step from firstStep on.
// It reads one row at a time, since the CPU cannot prefetch as many streams as a page has rows.
func (p matrixPart) transposeRows(block [][transposedRowLength]float64, rows []int32, firstStep int) {
	for offset, row := range rows[:min(len(rows), pageLength)] {
		if row == noRow {
			for i := range block {
				block[i][offset] = matrix.Absent
			}
			continue
		}
		for i, point := range p.Row(int(row))[firstStep:][:len(block)] {
			block[i][offset] = point
		}
	}
}

// invertRows returns the index in rows of each row, or noRow.
func invertRows(rows []int32) []int32 {
	if len(rows) == 0 {
		return nil
	}
	indexes := slices.Repeat([]int32{noRow}, int(slices.Max(rows))+1)
	for index, row := range rows {
		indexes[row] = int32(index)
	}
	return indexes
}
