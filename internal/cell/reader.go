package cell

import (
	"errors"
	"slices"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/sketch"
)

// rowReader computes the rows of one read. The History is locked for reading.
type rowReader struct {
	*View
	*selection
	// undos restore the read's epoch. They are ordered from newest to oldest.
	undos []*patch
	epoch uint64
	steps matrix.Steps
	// stepStride is the number of panes between two steps.
	stepStride int
	// sourceSteps are the panes that a row needs, sourceStride panes apart.
	sourceSteps  matrix.Steps
	sourceStride int
	segments     []segment
	buffer       packBuffer
	groups       []int32
	// Scratch cells, allocated on first use.
	merged, restored, windows storage
	// hasHistograms makes finalizeRow leave the cells of its row in lastRow.
	hasHistograms bool
	lastRow       storage

	// With mayYield, the reader releases the mutex whenever it has read yieldCellCount cells.
	// dictionary and writeCount are those of the History when it last acquired it.
	mayYield   bool
	cellCount  int
	dictionary *Dictionary
	writeCount uint64
}

func newRowReader(view *View, selected *selection, epoch uint64, steps matrix.Steps) *rowReader {
	h := view.history
	r := &rowReader{View: view, selection: selected, epoch: epoch, steps: steps, stepStride: 1, hasHistograms: h.hasHistograms, dictionary: h.dictionary, writeCount: h.writeCount}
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
		r.sourceSteps, r.sourceStride = h.getGrid().GetPanes(steps.Start-view.getReach(), steps.End()), 1
	}
	r.segments = h.listSegments(r.sourceSteps)
	return r
}

// errReadInterrupted reports a write, while a reader had yielded, after which the History lacks what the read needs.
var errReadInterrupted = errors.New("a write has removed cells of the read")

// countRows precedes the reading of that many source rows, and may release the mutex.
func (r *rowReader) countRows(rowCount int) error {
	if r.cellCount += rowCount * r.sourceSteps.Count; !r.mayYield || r.cellCount < yieldCellCount {
		return nil
	}
	h := r.history
	h.mutex.RUnlock()
	h.mutex.RLock()
	if r.cellCount = 0; h.writeCount == r.writeCount {
		return nil
	}
	if h.dictionary != r.dictionary || r.findCovered(r.epoch, r.steps) != r.steps {
		return errReadInterrupted
	}
	*r = *newRowReader(r.View, r.selection, r.epoch, r.steps)
	r.mayYield = true
	return nil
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

// mayHaveCells is exact unless the source has changed since the read's epoch.
func (r *rowReader) mayHaveCells(source int32) bool {
	group := r.history.findGroup(source)
	return group >= 0 && (hasCells(r.segments, group) || r.hasUndo(group))
}

// listGroups returns the groups of the History that have the numbers sources. They are valid until the next call.
func (r *rowReader) listGroups(sources []int32) []int32 {
	r.groups = r.groups[:0]
	for _, source := range sources {
		if group := r.history.findGroup(source); group >= 0 {
			r.groups = append(r.groups, int32(group))
		}
	}
	return r.groups
}

// readValues returns a row for each of the ascending outputs. It visits them in that
// order, which is nearly that of their cells in memory.
func (r *rowReader) readValues(outputs []int32, output Output) (*matrix.Matrix, error) {
	selector := r.selector.Load()
	view, numbers := selector.target.labels.GetView(), r.numbers
	groups := groupList{count: len(outputs), numberingID: selector.numberingID, numbers: outputs}
	result, rows := groups.newMatrix(r.steps, output, func(number int32) labelset.Set { return view.GetSet(numbers[number]) }, selector.getRanks)
	for i, row := range rows {
		sources := r.getSources(int(outputs[i]))
		if err := r.countRows(len(sources)); err != nil {
			return nil, err
		}
		if !r.finalizeRow(result.Row(int(row)), r.listGroups(sources), output) {
			return nil, newDuplicateError(result.GetSet(int(row)))
		}
		if r.hasHistograms {
			if err := finalizeHistograms(result, int(row), r.lastRow, 0, output); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

func (r *rowReader) readMembers(outputs []int32) (*matrix.Matrix, error) {
	rows := NewTable(Spec{Merge: Rows}, r.steps)
	for _, output := range outputs {
		r.mergeWindows(r.mergeSources(r.listGroups(r.getSources(int(output))))).(*rankStorage).copyMembers(rows)
	}
	return rows.Finalize(Output{})
}

// finalizeRow computes one output row. It reports false for a duplicate row.
func (r *rowReader) finalizeRow(row []float64, sources []int32, output Output) bool {
	h, panes := r.history, r.projection.Panes
	if len(sources) == 1 && panes == 1 && output.Function == OutputValue && !r.hasHistograms && !r.hasUndo(int(sources[0])) {
		return r.finalizeInPlace(row, int(sources[0]), output)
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
	for i := range r.segments {
		if s := &r.segments[i]; !s.finalizeCells(row[s.firstStep:][:s.count], group, output) {
			return false
		}
	}
	return true
}

// prefetchRow overlaps the cache misses of a group's cells with the work on the
// previous group. A row is too short for the hardware prefetcher.
func (r *rowReader) prefetchRow(group int32) {
	for i := range r.segments {
		s := &r.segments[i]
		page, first := s.locateGeneralRow(int(group))
		if cells, isSum := page.(*sumStorage); isSum && r.sourceStride == 1 {
			cells.sums.Prefetch(first+s.firstPane, s.count)
		}
	}
}

// hasUndo reports whether a group was corrected after the read's epoch.
func (r *rowReader) hasUndo(group int) bool {
	return len(r.undos) > 0 && r.history.correctedEpochs[group] > r.epoch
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
			copyRow(merged, 0, int(source), r.segments, &r.buffer)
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
			page, first := s.locateGeneralRow(int(source))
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
	copyRow(restored, 0, group, r.segments, &r.buffer)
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
