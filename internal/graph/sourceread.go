package graph

import (
	"cmp"
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/summary"
)

// sourceRead brings some steps of a source to the epoch of one refresh.
type sourceRead struct {
	node    *node
	source  *source
	request stepRequest
	// held has, for each step, the newest column that the source had. It may be nil.
	held []*column
	// readIndexes are the indexes of its results, in the order of their steps.
	readIndexes []int

	stamp *readStamp
	// parts replace whole steps, and changed replaces some rows of the others.
	parts   []matrixPart
	changed matrixPart
}

// matrixPart is a matrix, and the source row of each of its rows.
type matrixPart struct {
	*matrix.Matrix
	rows []int32
}

// newSourceRead calls addRead for what the source lacks. With readsAllSteps, that is
// the one read that the ordinary evaluator makes.
func newSourceRead(node *node, request stepRequest, epoch uint64, readsAllSteps bool, addRead func(summary.Read) int) *sourceRead {
	r := &sourceRead{node: node, source: node.source.Load(), request: request, held: make([]*column, request.Count), stamp: &readStamp{epoch: epoch}}
	versions := make([]columnVersion, request.Count)
	r.source.mutex.Lock()
	for index := range versions {
		versions[index] = r.source.findVersion(request.Time(index), epoch)
		r.held[index] = versions[index].column
	}
	r.source.mutex.Unlock()

	from, to := findLongestRun(r.held)
	if readsAllSteps || to-from <= from {
		from, to = 0, 0
	}
	read := node.read
	if from > 0 {
		read.Steps = request.Slice(0, from)
		r.readIndexes = append(r.readIndexes, addRead(read))
	}
	if to > from {
		r.stamp = slices.MinFunc(versions[from:to], func(a, b columnVersion) int { return cmp.Compare(a.stamp.epoch, b.stamp.epoch) }).stamp
		read.Held = summary.HeldSteps{Count: to - from, Epoch: r.stamp.epoch}
	}
	if to < request.Count || r.stamp.epoch < epoch {
		read.Steps = request.Slice(from, request.Count)
		r.readIndexes = append(r.readIndexes, addRead(read))
	}
	return r
}

// findLongestRun returns the longest range of indexes that has no nil column.
func findLongestRun(columns []*column) (from, to int) {
	start := 0
	for index, current := range columns {
		if current == nil {
			start = index + 1
		} else if index+1-start > to-from {
			from, to = start, index+1
		}
	}
	return from, to
}

// acceptStamp takes the generation of the results. It reports false if they have histograms.
func (r *sourceRead) acceptStamp(results []summary.Result, epoch uint64) (hasOnlyFloats bool) {
	hasOnlyFloats = true
	for _, index := range r.readIndexes {
		result := results[index]
		hasOnlyFloats = hasOnlyFloats && result.Matrix.Histograms == nil && (result.Changed == nil || result.Changed.Histograms == nil)
		r.stamp = &readStamp{epoch, result.Generation, result.MinTime}
		r.node.rowCount.CompareAndSwap(0, int64(result.Matrix.RowCount()))
	}
	return hasOnlyFloats
}

// acceptResults maps the rows of the results to those of the source.
func (r *sourceRead) acceptResults(results []summary.Result, epoch uint64) error {
	if !r.acceptStamp(results, epoch) {
		return errUnsupported
	}
	for _, index := range r.readIndexes {
		result := results[index]
		r.parts = append(r.parts, matrixPart{result.Matrix, r.source.findRows(result.Matrix)})
		if result.Changed != nil {
			r.changed = matrixPart{result.Changed, r.source.findRows(result.Changed)}
		}
	}
	return nil
}

func (r *sourceRead) coversSteps(steps matrix.Steps) bool {
	return r.request.Interval == steps.Interval && r.request.Start <= steps.Start && steps.End() <= r.request.End() && (steps.Start-r.request.Start)%steps.Interval == 0
}

// getTable returns the columns of some steps of the request, and stores them in the source.
func (r *sourceRead) getTable(steps matrix.Steps) table {
	s, similar := r.source, make([]*column, steps.Count)
	columns := slices.Clone(r.held[r.request.CountThrough(steps.Start-1):][:steps.Count])
	s.mutex.Lock()
	for index, held := range columns {
		// A concurrent refresh may have stored this version. Sharing it spares the operators.
		similar[index] = cmp.Or(s.findVersion(steps.Time(index), r.stamp.epoch).column, held)
	}
	latest := s.latest
	s.mutex.Unlock()

	if r.changed.Matrix != nil {
		r.changed.replaceRows(steps, columns, similar)
	}
	for _, part := range r.parts {
		latest = part.replaceColumns(steps, columns, similar, latest)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, current := range columns {
		if similar[index] == nil {
			s.latest = current
		}
		columns[index] = s.storeVersion(r.request, steps.Time(index), columnVersion{current, r.stamp})
	}
	return table{rowView{s.rows, s.numbering, len(s.rows)}, columns}
}

// findSteps returns the indexes [from, to) of the steps that p has, and the index of the first in p.
func (p matrixPart) findSteps(steps matrix.Steps) (from, to, first int) {
	from = steps.CountThrough(p.Steps.Start - 1)
	return from, max(steps.CountThrough(p.Steps.End()), from), p.Steps.CountThrough(steps.Start - 1)
}

// replaceRows writes the points of p over columns, which are those of steps.
func (p matrixPart) replaceRows(steps matrix.Steps, columns, similar []*column) {
	from, to, first := p.findSteps(steps)
	for index := from; index < to; index++ {
		output := newColumnWriter(columns[index])
		for i, row := range p.rows {
			output.setPoint(row, p.Values[i*p.Steps.Count+first+index-from])
		}
		columns[index] = output.finishColumn(similar[index])
	}
}

// replaceColumns sets the columns of the steps that p has, and returns the last. Each shares
// values with its element of similar, or with its predecessor. previous is that of the first.
func (p matrixPart) replaceColumns(steps matrix.Steps, columns, similar []*column, previous *column) *column {
	from, to, first := p.findSteps(steps)
	if from == to {
		return previous
	}
	matrixRows, writers := invertRows(p.rows), make([]*columnWriter, to-from)
	for i := range writers {
		writers[i] = newColumnWriter(emptyColumn)
		writers[i].reservePages(countPages(len(matrixRows)))
	}
	var points [pageLength]float64
	// The rows of one page stay in the cache for all steps.
	for index := range countPages(len(matrixRows)) {
		rows, before := getPageElements(matrixRows, index), previous.getPage(index)
		matrix.FillAbsent(points[:])
		for i, writer := range writers {
			for offset, row := range rows {
				if row != noRow {
					points[offset] = p.Values[int(row)*p.Steps.Count+first+i]
				}
			}
			writer.setPoints(index, points[:len(rows)], [2]page{cmp.Or(similar[from+i], emptyColumn).getPage(index), before})
			before = writer.getPage(index)
		}
	}
	for i, writer := range writers {
		previous = writer.finishColumn(cmp.Or(similar[from+i], previous))
		columns[from+i] = previous
	}
	return previous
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
