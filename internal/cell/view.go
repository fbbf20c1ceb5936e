package cell

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/sketch"
)

// ErrResultTooLarge reports a View.Read whose result would exceed maxBytes.
var ErrResultTooLarge = errors.New("the result exceeds the byte limit of the read")

// View reads a Projection of a History. It caches the mapping between their
// groups. It is safe for concurrent use.
type View struct {
	history    *History
	projection Projection
	spec       Spec
	selection  atomic.Pointer[selection]
}

// NewView returns a View of h.
func (h *History) NewView(projection Projection) *View {
	projection.Panes = max(projection.Panes, 1)
	view := &View{history: h, projection: projection, spec: h.spec}
	if projection.K > 0 {
		view.spec.K = projection.K
	}
	return view
}

// IsAligned reports whether every step is a multiple of paneWidth.
func IsAligned(steps matrix.Steps, paneWidth int64) bool {
	return steps.Start%paneWidth == 0 && (steps.Count <= 1 || steps.Interval%paneWidth == 0)
}

// IsSettled reports that the steps from start through the settled time of the epoch
// with the number since have the same values at every later epoch so far. Only
// retention and writes that bypass the lateness limit can change them.
func (v *View) IsSettled(since uint64, start int64) bool {
	h := v.history
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return since >= h.settledEpoch && start >= h.getReadableStart()+v.getReach()
}

// getReach returns the distance from a step back to the first pane that it reads.
func (v *View) getReach() int64 { return int64(v.projection.Panes-1) * v.history.paneWidth }

// Read finalizes, at the epoch with the given number, the contiguous part of
// steps that the History covers; the result's Steps tell which. The result is
// nil if no step is covered. Its rows are as in Table.Finalize.
func (v *View) Read(epoch uint64, steps matrix.Steps, output Output, maxBytes int64) (*matrix.Matrix, error) {
	h := v.history
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	position := slices.IndexFunc(h.versions, func(version version) bool { return version.epoch.Number == epoch })
	if position < 0 || !IsAligned(steps, h.paneWidth) {
		return nil, nil
	}
	from, to := steps.CountThrough(h.getReadableStart()+v.getReach()-1), steps.CountThrough(h.versions[position].epoch.Watermark)
	if from >= to {
		return nil, nil
	}
	selected := v.getSelection()
	if 8*int64(len(selected.labels))*int64(to-from) > maxBytes {
		return nil, ErrResultTooLarge
	}
	reader := newRowReader(v, h.versions[position+1:], steps.Slice(from, to))
	if v.spec.Merge == TopK || v.spec.Merge == BottomK {
		return reader.readMembers(selected)
	}
	return reader.readValues(selected, output)
}

// getSelection returns the selection of the History's groups. It requires a read lock.
func (v *View) getSelection() *selection {
	h, selected := v.history, v.selection.Load()
	if selected == nil || selected.index != h.index {
		selected = newSelection(&v.projection, h.index, h.groups)
		v.selection.Store(selected)
	} else if selected.groupCount != len(h.groups) {
		selected = selected.extend(&v.projection, h.groups)
		v.selection.Store(selected)
	}
	return selected
}

// MeasureBytes returns the approximate size of the mapping that v caches.
func (v *View) MeasureBytes() int {
	const outputGroupBytes, sourceBytes = 20, 4
	v.history.mutex.RLock()
	defer v.history.mutex.RUnlock()
	selected := v.getSelection()
	size := outputGroupBytes*len(selected.labels) + sourceBytes*len(selected.sources)
	for i := 0; v.projection.Regroup && i < len(selected.labels); i++ {
		size += int(selected.labels[i].ByteSize())
	}
	return size
}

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
	// Scratch cells, allocated on first use.
	merged, restored, windows storage
	// hasHistograms makes finalizeRow leave the cells of its row in lastRow.
	hasHistograms bool
	lastRow       storage
}

func newRowReader(view *View, laterVersions []version, steps matrix.Steps) *rowReader {
	h := view.history
	r := &rowReader{View: view, steps: steps, stepStride: 1, hasHistograms: h.hasHistograms}
	for _, version := range slices.Backward(laterVersions) {
		if version.undo != nil {
			r.undos = append(r.undos, version.undo)
			r.hasHistograms = r.hasHistograms || hasHistograms(version.undo.cells)
		}
	}
	if steps.Count > 1 {
		r.stepStride = int(steps.Interval / h.paneWidth)
	}
	r.sourceSteps, r.sourceStride = steps, r.stepStride
	if panes := view.projection.Panes; panes > 1 {
		r.sourceSteps, r.sourceStride = h.getPanes(steps.Start-int64(panes-1)*h.paneWidth, steps.End()), 1
	}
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
	for group, set := range selected.labels {
		row := result.Row(len(result.Labels))
		if !r.finalizeRow(row, selected.getSources(group), output) {
			return nil, newDuplicateError(set)
		}
		if !slices.ContainsFunc(row, func(point float64) bool { return !matrix.IsAbsent(point) }) {
			continue
		}
		if r.hasHistograms {
			if err := finalizeHistograms(result, len(result.Labels), r.lastRow, 0, output); err != nil {
				return nil, err
			}
		}
		result.Labels = append(result.Labels, set)
	}
	if result.Values = result.Values[:len(result.Labels)*count]; result.Histograms != nil {
		result.Histograms = result.Histograms[:len(result.Values)]
	}
	return result, nil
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
		page, ring := h.cells.locate(group)
		isValid := true
		h.visitSlots(r.steps.Start, r.stepStride, len(row), func(done, slot, length int) {
			isValid = page.finalize(row[done:done+length], ring+slot, r.stepStride, output) && isValid
		})
		return isValid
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

// prefetchRow overlaps the cache misses of a group's cells with the work on the
// previous group. A row is too short for the hardware prefetcher.
func (r *rowReader) prefetchRow(group int32) {
	h := r.history
	page, ring := h.cells.locate(int(group))
	if cells, isSum := page.(*sumStorage); isSum && r.sourceStride == 1 {
		h.visitSlots(r.sourceSteps.Start, 1, r.sourceSteps.Count, func(_, slot, length int) {
			cells.sums.Prefetch(ring+slot, length)
		})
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
	h, steps := r.history, r.sourceSteps
	merged := resetScratch(&r.merged, r.spec, steps.Count)
	for i, source := range sources {
		if i+1 < len(sources) {
			r.prefetchRow(sources[i+1])
		}
		if r.hasUndo(int(source)) {
			merged.merge(0, r.restoreRow(int(source)), 0, 1, steps.Count)
		} else if h.lastTimes[source] >= steps.Start {
			h.copyRing(merged, 0, int(source), steps.Start, r.sourceStride, steps.Count)
		}
	}
	return merged
}

// listSketches returns, without copying their buckets, the sketches of the source
// groups over sourceSteps.
func (r *rowReader) listSketches(sources []int32) [][]sketch.Sketch {
	h, steps := r.history, r.sourceSteps
	rows := make([][]sketch.Sketch, len(sources))
	for i, source := range sources {
		rows[i] = make([]sketch.Sketch, steps.Count)
		page, first := h.cells.locate(int(source))
		ring := page.(*sketchStorage).sketches[first:]
		h.visitSlots(steps.Start, r.sourceStride, steps.Count, func(done, slot, length int) {
			for pane := range length {
				rows[i][done+pane] = ring[slot+pane*r.sourceStride]
			}
		})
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
	h.copyRing(restored, 0, group, steps.Start, r.sourceStride, steps.Count)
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
