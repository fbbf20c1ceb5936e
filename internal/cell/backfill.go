package cell

import (
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// NewUnloadedHistory returns a History at epoch that covers no pane yet. Backfill
// extends it into the past, while updates may already extend it into the future.
func NewUnloadedHistory(spec Spec, paneWidth int64, retainedPanes int, epoch topology.Epoch) *History {
	h := NewHistory(spec, paneWidth, retainedPanes, epoch)
	h.loadedStart = h.getLastPane(epoch) + paneWidth
	return h
}

// getReadableStart returns the time of the oldest pane that reads may use.
func (h *History) getReadableStart() int64 { return max(h.start, h.loadedStart) }

// UnloadedSteps returns the retained panes that Backfill has yet to load. They
// directly precede Steps.
func (h *History) UnloadedSteps() matrix.Steps {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.getPanes(h.start, h.getReadableStart()-h.paneWidth)
}

// Backfill loads the cells of table that lie within UnloadedSteps. The table has
// consecutive panes, and is from an epoch that the History has been at. Backfill
// does nothing if the table ends before the last unloaded pane, or if an update
// since that epoch has changed an unloaded pane.
//
// It may run concurrently with all other methods.
func (h *History) Backfill(epoch uint64, table *Table) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lastUnloaded := h.getReadableStart() - h.paneWidth
	if epoch < h.unloadedChangeEpoch || table.steps.End() < lastUnloaded || table.steps.Start > lastUnloaded {
		return
	}
	h.addTable(table, lastUnloaded)
	h.loadedStart = table.steps.Start
	// The table's cells are not those of the epochs before the last change.
	h.versions = slices.DeleteFunc(h.versions, func(v version) bool { return v.epoch.Number < h.unloadedChangeEpoch })
	h.versions[0].undo = nil
}

// discardBackfill commits the changes of an update to panes that were unloaded when it
// was prepared. Any cells that Backfill has put there since then are outdated.
func (h *History) discardBackfill(update *Update) {
	h.clearPanes(h.getPanes(h.getReadableStart(), update.loadedStart-h.paneWidth))
	h.loadedStart, h.unloadedChangeEpoch, h.settledEpoch = update.loadedStart, update.epoch.Number, update.epoch.Number
}
