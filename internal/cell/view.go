package cell

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"panedb/internal/matrix"
)

// ErrResultTooLarge reports a View.Read whose result would exceed maxBytes.
var ErrResultTooLarge = errors.New("the result exceeds the byte limit of the read")

// View reads a Projection of a History. It caches the mapping between their
// groups. It is safe for concurrent use.
type View struct {
	history    *History
	projection Projection
	spec       Spec
	// selector is that of the dictionary at the last read, and groupCount the groups of the History then.
	selector   atomic.Pointer[selector]
	groupCount atomic.Int64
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

// getReach returns the distance from a step back to the first pane that it reads.
func (v *View) getReach() int64 { return int64(v.projection.Panes-1) * v.history.paneWidth }

// findVersion returns the index of the epoch with the given number in h.versions, or -1.
func (h *History) findVersion(epoch uint64) int {
	return slices.IndexFunc(h.versions, func(version version) bool { return version.epoch.Number == epoch })
}

// findCovered returns the last contiguous part of steps that an epoch covers. It requires a read lock.
func (v *View) findCovered(epoch uint64, steps matrix.Steps) matrix.Steps {
	h := v.history
	if h.findVersion(epoch) < 0 || !h.getGrid().Includes(steps) {
		return matrix.Steps{}
	}
	for _, held := range slices.Backward(h.listHeld(h.getGrid().GetPanes(steps.Start-v.getReach(), steps.End()), epoch)) {
		if from, to := steps.CountThrough(held.Start+v.getReach()-1), steps.CountThrough(held.End()); from < to {
			return steps.Slice(from, to)
		}
	}
	return matrix.Steps{}
}

// Read finalizes, at the epoch with the given number, the last contiguous part of
// steps that the History covers; the result's Steps tell which. The result is
// nil if no step is covered. Its rows are as in Table.Finalize.
func (v *View) Read(epoch uint64, steps matrix.Steps, output Output, maxBytes int64) (*matrix.Matrix, error) {
	v.history.mutex.RLock()
	defer v.history.mutex.RUnlock()
	result, err := v.readCovered(epoch, steps, output, maxBytes, true)
	if errors.Is(err, errReadInterrupted) {
		return v.readCovered(epoch, steps, output, maxBytes, false)
	}
	return result, err
}

// readCovered is Read, and requires a read lock.
func (v *View) readCovered(epoch uint64, steps matrix.Steps, output Output, maxBytes int64, mayYield bool) (*matrix.Matrix, error) {
	covered := v.findCovered(epoch, steps)
	if covered.Count == 0 {
		return nil, nil
	}
	reader := newRowReader(v, v.getSelection(), epoch, covered)
	outputs := reader.listOutputs(make([]int32, 0, len(reader.numbers)), reader.mayHaveCells)
	if 8*int64(len(outputs))*int64(covered.Count) > maxBytes {
		return nil, ErrResultTooLarge
	}
	if v.spec.K > 0 {
		return reader.readMembers(outputs)
	}
	reader.mayYield = mayYield
	mayHaveEmptyRows := len(reader.undos) > 0 || v.projection.Panes > 1
	result, err := reader.readValues(outputs, output)
	if err == nil && mayHaveEmptyRows {
		result.RemoveEmptyRows()
	}
	return result, err
}

// ReadChangedRows serves a caller that has each of steps as of epoch, or of one from the number since through
// newest. The first validCount of them are current at epoch once the rows of changed, which may be
// nil or hold empty rows, have replaced the caller's.
func (v *View) ReadChangedRows(since, newest, epoch uint64, steps matrix.Steps, output Output) (validCount int, changed *matrix.Matrix) {
	h := v.history
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.findVersion(epoch) < 0 || !h.getGrid().Includes(steps) || since > epoch || since < epoch && (len(h.changes) == 0 || h.changes[0].from > since) {
		return 0, nil
	}
	start, minTime := steps.Start-v.getReach(), int64(math.MaxInt64)
	for _, c := range slices.Backward(h.changes) {
		if c.to <= since {
			break
		}
		if c.to > epoch {
			continue
		}
		// An update has only the net change, so it misses a cell that changed at a skipped epoch and back.
		skipsHeldEpoch := c.to > c.from+1 && newest > c.from
		if skipsHeldEpoch || c.watched.Start > start || c.maxUnheldTime >= start {
			return 0, nil
		}
		// A pane that was appended since then is current if the update skipped no epoch.
		if c.to != c.from+1 {
			steps.Count = steps.CountThrough(c.watched.End())
		}
		minTime = min(minTime, c.minTime)
	}
	unchangedCount := steps.CountThrough(minTime - 1)
	suspect := steps.Slice(unchangedCount, steps.Count)
	if suspect.Count == 0 {
		return steps.Count, nil
	}
	selected := v.getSelection()
	touched := selected.listCorrectedOutputs(h, since)
	if len(touched) == 0 {
		return steps.Count, nil
	}
	if v.spec.K > 0 || h.hasHistograms || v.findCovered(epoch, suspect) != suspect {
		return unchangedCount, nil
	}
	changed, err := newRowReader(v, selected, epoch, suspect).readValues(touched, output)
	if err != nil {
		return unchangedCount, nil
	}
	return steps.Count, changed
}

// getSelection returns the selection of the History's groups. It requires a read lock.
func (v *View) getSelection() *selection {
	h, current := v.history, v.selector.Load()
	if current == nil || current.source != h.dictionary {
		current = h.dictionary.getSelector(v.projection)
		v.selector.Store(current)
	}
	v.groupCount.Store(int64(len(h.numbers)))
	return current.getSelection()
}

// MeasureBytes returns the approximate size of the mapping that v caches.
func (v *View) MeasureBytes() int {
	v.history.mutex.RLock()
	defer v.history.mutex.RUnlock()
	selected := v.getSelection()
	return 4 * (2*len(selected.offsets) + len(selected.sources) + len(selected.numbers))
}

// CountGroups returns upper bounds of the output groups, and of the source groups that they merge, at the last read.
func (v *View) CountGroups() (outputCount, sourceCount int) {
	selected, groupCount := v.selector.Load().selection.Load(), int(v.groupCount.Load())
	return min(len(selected.numbers), groupCount), min(len(selected.sources), groupCount)
}
