package cell

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/sketch"
)

// rowReader computes the rows of one read. The History is locked for reading.
type rowReader struct {
	*View
	// undos restore the read's epoch. They are ordered from newest to oldest.
	undos []*patch
	steps matrix.Steps
	// stepStride is the number of panes between two steps.
	stepStride int
	// sourceSteps are the panes that a row needs, sourceStride panes apart.
	sourceSteps  matrix.Steps
	sourceStride int
	segments     []segment
	// keepsEmptyRows makes readValues return the rows that have no point too.
	keepsEmptyRows bool
	// Scratch cells, allocated on first use.
	merged, restored, windows storage
	// hasHistograms makes finalizeRow leave the cells of its row in lastRow.
	hasHistograms bool
	lastRow       storage
}

func newRowReader(view *View, epoch uint64, steps matrix.Steps) *rowReader {
	h := view.history
	r := &rowReader{View: view, steps: steps, stepStride: 1, hasHistograms: h.hasHistograms}
	for _, version := range slices.Backward(h.versions[h.findVersion(epoch)+1:]) {
		if version.undo != nil {
			r.undos = append(r.undos, version.undo)
			r.hasHistograms = r.hasHistograms || hasHistograms(version.undo.cells)
		}
	}
	if steps.Count > 1 {
		r.stepStride = int(steps.Interval / h.paneWidth)
	}
	r.sourceSteps, r.sourceStride = steps, r.stepStride
	if view.projection.Panes > 1 {
		r.sourceSteps, r.sourceStride = GetPanes(steps.Start-view.getReach(), steps.End(), h.paneWidth), 1
	}
	r.segments = h.listSegments(r.sourceSteps)
	return r
}

// resetScratch makes *scratch an array of count empty cells.
func resetScratch(scratch *storage, spec Spec, count int) storage {
	if *scratch == nil {
		*scratch = newStorage(spec)
		(*scratch).grow(count)
	} else {
		(*scratch).clear(0, count)
	}
	return *scratch
}

func (r *rowReader) readValues(selected *selection, output Output) (*matrix.Matrix, error) {
	count := r.steps.Count
	result := &matrix.Matrix{Steps: r.steps, Labels: make([]labels.Labels, 0, len(selected.labels))}
	result.Values = make([]float64, len(selected.labels)*count)
	isFinalized := r.finalizeInMemoryOrder(result.Values, selected, output)
	for group, set := range selected.labels {
		row := result.Row(len(result.Labels))
		if isFinalized && !r.hasUndo(int(selected.sources[group])) {
			copy(row, result.Row(group))
		} else if !r.finalizeRow(row, selected.getSources(group), output) {
			return nil, newDuplicateError(set)
		}
		if !r.keepsEmptyRows && !slices.ContainsFunc(row, func(point float64) bool { return !matrix.IsAbsent(point) }) {
			continue
		}
		if r.hasHistograms {
			if err := finalizeHistograms(result, len(result.Labels), r.lastRow, 0, output); err != nil {
				return nil, err
			}
		}
		result.Labels = append(result.Labels, set)
	}
	result.Values = result.Values[:len(result.Labels)*count]
	if result.Histograms != nil {
		result.Histograms = result.Histograms[:len(result.Values)]
	}
	return result, nil
}

// finalizeInMemoryOrder computes all rows at the newest epoch, unless it reports false. It serves
// reads of many groups, whose cells would each be a cache miss in label order.
func (r *rowReader) finalizeInMemoryOrder(values []float64, selected *selection, output Output) bool {
	const maxColumnCount, minSelectedShare = 4, 8
	h, count := r.history, r.steps.Count
	if len(selected.sources) != len(selected.labels) || len(selected.sources) < len(h.groups)/minSelectedShare ||
		r.projection.Panes > 1 || r.hasHistograms || h.spec.Merge == Sketch {
		return false
	}
	if count <= maxColumnCount {
		return r.finalizeColumns(values, selected, output)
	}
	// rows has the output row of each group, plus one.
	rows := make([]int32, len(h.groups))
	for row, source := range selected.sources {
		rows[source] = int32(row + 1)
	}
	for group, row := range rows {
		if row != 0 && !r.finalizeInPlace(values[int(row-1)*count:][:count], group, output) {
			return false
		}
	}
	return true
}

// finalizeColumns rounds one pane of all groups at a time.
func (r *rowReader) finalizeColumns(values []float64, selected *selection, output Output) bool {
	h, count := r.history, r.steps.Count
	var column []float64
	for _, s := range r.segments {
		// Index 0 stands for the groups without a row.
		column = append(column[:0], matrix.Absent)
		column = slices.Grow(column, s.rowCount)[:1+s.rowCount]
		for step := range s.count {
			for i, page := range s.cells.pages {
				rows := column[1+i<<s.cells.pageShift : 1+min((i+1)<<s.cells.pageShift, s.rowCount)]
				if len(rows) > 0 && !page.finalize(rows, s.firstPane+step*r.stepStride, h.tilePanes, output) {
					return false
				}
			}
			for row, source := range selected.sources {
				index := int32(0)
				if int(source) < len(s.rows) {
					index = s.rows[source]
				}
				values[row*count+s.firstStep+step] = column[index]
			}
		}
	}
	return true
}

func (r *rowReader) readMembers(selected *selection) (*matrix.Matrix, error) {
	rows := NewTable(Spec{Merge: Rows}, r.steps)
	for group := range selected.labels {
		r.mergeWindows(r.mergeSources(selected.getSources(group))).(*rankStorage).copyMembers(rows)
	}
	return rows.Finalize(Output{})
}

// finalizeRow computes one output row. It reports false for a duplicate row.
func (r *rowReader) finalizeRow(row []float64, sources []int32, output Output) bool {
	h, panes := r.history, r.projection.Panes
	if group := int(sources[0]); len(sources) == 1 && panes == 1 && !r.hasHistograms && !r.hasUndo(group) {
		return r.finalizeInPlace(row, group, output)
	}
	if h.spec.Merge == Sketch {
		sketch.SlideQuantile(row, r.listSketches(sources), r.stepStride/r.sourceStride, panes, output.Quantile, matrix.Absent)
		return true
	}
	merged := r.mergeSources(sources)
	if _, canSlide := merged.(retractable); canSlide && !r.hasHistograms && panes > 2*r.stepStride {
		r.slideWindow(row, merged, output)
		return true
	}
	r.lastRow = r.mergeWindows(merged)
	return r.lastRow.finalize(row, 0, 1, output)
}

// finalizeInPlace is finalizeRow straight from the tiles of one group.
func (r *rowReader) finalizeInPlace(row []float64, group int, output Output) bool {
	for _, s := range r.segments {
		points := row[s.firstStep:][:s.count]
		if page, first := s.locate(group); page == nil {
			for i := range points {
				points[i] = matrix.Absent
			}
		} else if !page.finalize(points, first+s.firstPane, r.stepStride, output) {
			return false
		}
	}
	return true
}

// prefetchRow overlaps the cache misses of a group's cells with the work on the
// previous group. A row is too short for the hardware prefetcher.
func (r *rowReader) prefetchRow(group int32) {
	for _, s := range r.segments {
		page, first := s.locate(int(group))
		if cells, isSum := page.(*sumStorage); isSum && r.sourceStride == 1 {
			cells.sums.Prefetch(first+s.firstPane, s.count)
		}
	}
}

func (r *rowReader) hasUndo(group int) bool {
	for _, undo := range r.undos {
		if _, found := undo.runs[group]; found {
			return true
		}
	}
	return false
}

// mergeSources returns the merge of the source groups over sourceSteps.
func (r *rowReader) mergeSources(sources []int32) storage {
	steps := r.sourceSteps
	merged := resetScratch(&r.merged, r.spec, steps.Count)
	for i, source := range sources {
		if i+1 < len(sources) {
			r.prefetchRow(sources[i+1])
		}
		if r.hasUndo(int(source)) {
			merged.merge(0, r.restoreRow(int(source)), 0, 1, steps.Count)
		} else {
			copyRow(merged, 0, int(source), r.segments, r.sourceStride)
		}
	}
	return merged
}

// listSketches returns, without copying their buckets, the sketches of the source
// groups over sourceSteps.
func (r *rowReader) listSketches(sources []int32) [][]sketch.Sketch {
	steps := r.sourceSteps
	rows := make([][]sketch.Sketch, len(sources))
	for i, source := range sources {
		rows[i] = make([]sketch.Sketch, steps.Count)
		for _, s := range r.segments {
			page, first := s.locate(int(source))
			for pane := 0; page != nil && pane < s.count; pane++ {
				rows[i][s.firstStep+pane] = page.(*sketchStorage).sketches[first+s.firstPane+pane*r.sourceStride]
			}
		}
		r.visitUndoRuns(int(source), func(from, to int, undo storage, first int) {
			for pane := range to - from {
				rows[i][from+pane] = undo.(*sketchStorage).sketches[first+pane*r.sourceStride]
			}
		})
	}
	return rows
}

// restoreRow returns the cells that a group had over sourceSteps at the read's epoch.
func (r *rowReader) restoreRow(group int) storage {
	h, steps := r.history, r.sourceSteps
	restored := resetScratch(&r.restored, h.spec, steps.Count)
	copyRow(restored, 0, group, r.segments, r.sourceStride)
	r.visitUndoRuns(group, func(from, to int, undo storage, first int) {
		restored.clear(from, to)
		restored.merge(from, undo, first, r.sourceStride, to-from)
	})
	return restored
}

// visitUndoRuns calls visit, newest first, for each run that replaces the
// sourceSteps in [from, to) of a group. Its cells in undo begin at first.
func (r *rowReader) visitUndoRuns(group int, visit func(from, to int, undo storage, first int)) {
	h, steps := r.history, r.sourceSteps
	for _, undo := range r.undos {
		run, found := undo.runs[group]
		from, to := steps.CountThrough(run.start-1), steps.CountThrough(run.start+int64(run.count-1)*h.paneWidth)
		if found && from < to {
			visit(from, to, undo.cells, run.offset+int((steps.Time(from)-run.start)/h.paneWidth))
		}
	}
}

// mergeWindows returns one cell per step, given the cells of sourceSteps.
func (r *rowReader) mergeWindows(panes storage) storage {
	if r.projection.Panes == 1 {
		return panes
	}
	windows := resetScratch(&r.windows, r.spec, r.steps.Count)
	for pane := range r.projection.Panes {
		windows.merge(0, panes, pane, r.stepStride, r.steps.Count)
	}
	return windows
}

// slideWindow finalizes overlapping windows from one running cell, so that each
// pane is merged once and retracted once.
func (r *rowReader) slideWindow(row []float64, panes storage, output Output) {
	window := resetScratch(&r.windows, r.spec, 1)
	from, to := 0, 0
	for step := range row {
		for ; to < step*r.stepStride+r.projection.Panes; to++ {
			window.merge(0, panes, to, 1, 1)
		}
		for ; from < step*r.stepStride; from++ {
			window.(retractable).retract(0, panes, from, 1, 1)
		}
		window.finalize(row[step:step+1], 0, 1, output)
	}
}
