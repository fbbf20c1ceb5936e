package cell

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// Update is a Delta that has been applied to a private copy of the cells that
// it corrects. History.Commit makes it visible.
type Update struct {
	epoch               topology.Epoch
	held, appendedSteps matrix.Steps
	appended            *Table
	minTime             int64
	// hasUnloadedChanges reports corrections before loadedStart, which runs leaves out.
	loadedStart        int64
	hasUnloadedChanges bool
	// runs locates the corrected cells, both in before and in after.
	runs          []correctedRun
	before, after storage
	dirty         []dirtyCell
}

type correctedRun struct {
	labels labels.Labels
	patchRun
}

// dirtyCell is a min, max or top-k cell whose retracted contribution may have
// been the extreme.
type dirtyCell struct {
	labels labels.Labels
	time   int64
	offset int
}

// Prepare computes the effect of the delta that leads to the later epoch
// target. The steps of its tables are parts of those from SplitSteps.
func (h *History) Prepare(target topology.Epoch, delta Delta) *Update {
	update := &Update{epoch: target, appended: delta.Appended, minTime: math.MinInt64}
	update.held, update.appendedSteps = h.SplitSteps(target)
	if delta.Corrections == (Corrections{}) {
		return update
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	update.loadedStart = max(h.loadedStart, update.held.Start)
	rows := update.planRuns(delta.Corrections)
	cellCount := 0
	for i := range update.runs {
		update.runs[i].offset, cellCount = cellCount, cellCount+update.runs[i].count
	}
	// These two have the layout of before and after.
	removed, added := newStorage(h.spec), newStorage(h.spec)
	update.before, update.after = newStorage(h.spec), newStorage(h.spec)
	for _, cells := range []storage{removed, added, update.before, update.after} {
		cells.grow(cellCount)
	}
	for _, row := range rows {
		target, run := added, update.runs[row.run]
		if row.isRemoved {
			target = removed
		}
		page, first := row.table.cells.locate(row.group)
		target.merge(run.offset+int((row.table.steps.Time(row.from)-run.start)/h.paneWidth), page, first+row.from, 1, row.to-row.from)
	}
	for _, run := range update.runs {
		if group, found := h.groupIndexes[run.labels]; found {
			h.copyRing(update.before, run.offset, group, run.start, 1, run.count)
			update.after.merge(run.offset, update.before, run.offset, 1, run.count)
		}
		update.correctRun(run, removed, added)
	}
	return update
}

// correctionRow is the steps in [from, to) of one group of a table of a Correction.
type correctionRow struct {
	table           *Table
	isRemoved       bool
	group, from, to int
	// run is the index in Update.runs.
	run int
}

// planRuns sets u.runs, except their offsets, to cover the loaded cells of corrections.
func (u *Update) planRuns(corrections Corrections) (rows []correctionRow) {
	runIndexes := map[labels.Labels]int{}
	addTable := func(table *Table, isRemoved bool) {
		if table == nil {
			return
		}
		steps := table.steps
		firstHeld, first, limit := steps.CountThrough(u.held.Start-1), steps.CountThrough(u.loadedStart-1), steps.CountThrough(u.held.End())
		for group, set := range table.groups {
			from, to := table.getOccupiedRange(group)
			u.hasUnloadedChanges = u.hasUnloadedChanges || max(from, firstHeld) < min(to, first)
			if from, to = max(from, first), min(to, limit); from < to {
				rows = append(rows, correctionRow{table, isRemoved, group, from, to, u.extendRun(runIndexes, set, steps.Slice(from, to))})
			}
		}
	}
	for _, part := range corrections {
		addTable(part.Removed, true)
		addTable(part.Added, false)
	}
	return rows
}

// extendRun makes the run of a group include steps, and returns its index.
func (u *Update) extendRun(runIndexes map[labels.Labels]int, set labels.Labels, steps matrix.Steps) int {
	index, found := runIndexes[set]
	if found {
		steps = steps.Unite(matrix.Steps{Start: u.runs[index].start, Interval: steps.Interval, Count: u.runs[index].count})
	} else {
		index, u.runs = len(u.runs), append(u.runs, correctedRun{labels: set})
		runIndexes[set] = index
	}
	u.runs[index].start, u.runs[index].count = steps.Start, steps.Count
	return index
}

func (u *Update) correctRun(run correctedRun, removed, added storage) {
	for pane := range run.count {
		index := run.offset + pane
		if removed.isEmpty(index) && added.isEmpty(index) {
			continue
		}
		if !u.after.correct(index, removed, added, index) {
			u.dirty = append(u.dirty, dirtyCell{run.labels, run.start + int64(pane)*u.held.Interval, index})
		}
	}
}

// ListDirty returns the groups and the range of panes that must be rebuilt at
// the update's epoch, and given to Repair, before the update can be committed.
// It returns no groups if there is nothing to rebuild.
func (u *Update) ListDirty() (groups []labels.Labels, steps matrix.Steps) {
	if len(u.dirty) == 0 {
		return nil, matrix.Steps{}
	}
	start, end := int64(math.MaxInt64), int64(math.MinInt64)
	for _, dirty := range u.dirty {
		if len(groups) == 0 || groups[len(groups)-1] != dirty.labels {
			groups = append(groups, dirty.labels)
		}
		start, end = min(start, dirty.time), max(end, dirty.time)
	}
	return groups, matrix.Steps{Start: start, Interval: u.held.Interval, Count: int((end-start)/u.held.Interval) + 1}
}

// Repair replaces the dirty cells by those of rebuilt, which has the steps from
// ListDirty.
func (u *Update) Repair(rebuilt *Table) {
	distinct := NewTable(rebuilt.spec, rebuilt.steps)
	distinct.Merge(rebuilt)
	for _, dirty := range u.dirty {
		page, first := distinct.cells.locate(distinct.Group(dirty.labels))
		u.after.clear(dirty.offset, dirty.offset+1)
		u.after.merge(dirty.offset, page, first+distinct.steps.CountThrough(dirty.time-1), 1, 1)
	}
	u.dirty = nil
}

// DropPanesBefore makes the update end the coverage of the panes before time.
func (u *Update) DropPanesBefore(time int64) { u.minTime = time }

// Commit atomically moves the History to the epoch of the update that Prepare
// returned last. The update must have no dirty cells.
func (h *History) Commit(update *Update) {
	if len(update.dirty) > 0 {
		panic("cell: Commit called on an update with dirty cells")
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.start = update.held.Start; update.minTime > h.start {
		h.start = update.minTime + floorModulo(-update.minTime, h.paneWidth)
	}
	if update.hasUnloadedChanges {
		h.discardBackfill(update)
	}
	previous := h.getEpoch()
	isSettled := func(run correctedRun) bool { return run.start <= topology.GetSettledTime(previous.Watermark) }
	if update.epoch.Number != previous.Number+1 || slices.ContainsFunc(update.runs, isSettled) {
		h.settledEpoch = update.epoch.Number
	}
	h.versions = append(h.versions, version{epoch: update.epoch, undo: h.writeCorrections(update)})
	h.clearPanes(update.appendedSteps)
	if update.appended != nil {
		h.addTable(update.appended, update.epoch.Watermark)
	}
	h.trimVersions()
	if update.appendedSteps.Count > 0 {
		h.removeDeadGroups()
	}
}

// writeCorrections copies the corrected cells into the rings and returns the
// cells that they replace.
func (h *History) writeCorrections(update *Update) *patch {
	if len(update.runs) == 0 {
		return nil
	}
	undo := &patch{runs: make(map[int]patchRun, len(update.runs)), cells: update.before}
	for _, run := range update.runs {
		undo.runs[h.touchGroup(run.labels, run.start+int64(run.count-1)*h.paneWidth)] = run.patchRun
	}
	h.cells.growTo(len(h.groups))
	h.hasHistograms = h.hasHistograms || hasHistograms(update.after)
	for group, run := range undo.runs {
		page, ring := h.cells.locate(group)
		h.visitSlots(run.start, 1, run.count, func(done, slot, length int) {
			page.clear(ring+slot, ring+slot+length)
			page.merge(ring+slot, update.after, run.offset+done, 1, length)
		})
	}
	return undo
}
