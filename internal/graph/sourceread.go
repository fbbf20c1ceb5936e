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
		r.parts = append(r.parts, matrixPart{result.Matrix, r.source.findRows(result.Matrix.Labels, true)})
		if result.Changed != nil {
			r.changed = matrixPart{result.Changed, r.source.findRows(result.Changed.Labels, false)}
		}
	}
	return nil
}

func (r *sourceRead) coversSteps(steps matrix.Steps) bool {
	return r.request.Interval == steps.Interval && r.request.Start <= steps.Start && steps.End() <= r.request.End() && (steps.Start-r.request.Start)%steps.Interval == 0
}

// getTable returns the columns of some steps of the request, and stores them in the source.
func (r *sourceRead) getTable(steps matrix.Steps) table {
	held := r.held[r.request.CountThrough(steps.Start-1):]
	writers := make([]*columnWriter, steps.Count)
	for index := range writers {
		time := steps.Time(index)
		if slices.ContainsFunc(r.parts, func(part matrixPart) bool { return part.Steps.Start <= time && time <= part.Steps.End() }) {
			writers[index] = newColumnWriter(emptyColumn)
		} else {
			writers[index] = newColumnWriter(held[index])
		}
	}
	for _, part := range r.parts {
		part.copyPoints(steps, writers)
	}
	if r.changed.Matrix != nil {
		r.changed.copyPoints(steps, writers)
	}
	s := r.source
	s.mutex.Lock()
	defer s.mutex.Unlock()
	columns := make([]*column, steps.Count)
	for index, writer := range writers {
		// A concurrent refresh may have stored this version. Sharing it spares the operators.
		similar := cmp.Or(s.findVersion(steps.Time(index), r.stamp.epoch).column, held[index])
		columns[index] = writer.finishColumn(cmp.Or(similar, s.latest))
		if similar == nil {
			s.latest = columns[index]
		}
		s.storeVersion(r.request, steps.Time(index), columnVersion{columns[index], r.stamp})
	}
	return table{rows: s.rows, numbering: s.numbering, columns: columns}
}

// copyPoints writes the points of p at steps, each of which has a writer.
func (p matrixPart) copyPoints(steps matrix.Steps, writers []*columnWriter) {
	from, to := p.Steps.CountThrough(steps.Start-1), p.Steps.CountThrough(steps.End())
	if from >= to {
		return
	}
	writers = writers[steps.CountThrough(p.Steps.Time(from)-1):]
	// One block of rows stays in the cache for all steps.
	for first := 0; first < len(p.rows); first += pageLength {
		rows := p.rows[first:min(first+pageLength, len(p.rows))]
		for step := from; step < to; step++ {
			writer, values := writers[step-from], p.Values[first*p.Steps.Count+step:]
			for i, row := range rows {
				writer.setPoint(row, values[i*p.Steps.Count])
			}
		}
	}
}
