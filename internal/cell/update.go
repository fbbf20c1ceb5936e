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
	if delta.Retracted == nil && delta.Added == nil {
		return update
	}
	update.before, update.after = newStorage(h.spec), newStorage(h.spec)
	retracted, added := alignTables(h.spec, delta.Retracted, delta.Added)
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	update.loadedStart = max(h.loadedStart, update.held.Start)
	steps := added.steps
	firstHeld, first, limit := steps.CountThrough(update.held.Start-1), steps.CountThrough(update.loadedStart-1), steps.CountThrough(update.held.End())
	var sources []int
	cellCount := 0
	for source, set := range added.groups {
		from, to := added.getOccupiedRange(source)
		if otherFrom, otherTo := retracted.getOccupiedRange(source); from == to {
			from, to = otherFrom, otherTo
		} else if otherFrom < otherTo {
			from, to = min(from, otherFrom), max(to, otherTo)
		}
		update.hasUnloadedChanges = update.hasUnloadedChanges || max(from, firstHeld) < min(to, first)
		if from, to = max(from, first), min(to, limit); from < to {
			update.runs = append(update.runs, correctedRun{set, patchRun{start: steps.Time(from), offset: cellCount, count: to - from}})
			sources = append(sources, source)
			cellCount += to - from
		}
	}
	update.before.grow(cellCount)
	update.after.grow(cellCount)
	for i, run := range update.runs {
		if group, found := h.groupIndexes[run.labels]; found {
			h.copyRing(update.before, run.offset, group, run.start, 1, run.count)
			update.after.merge(run.offset, update.before, run.offset, 1, run.count)
		}
		retractedPage, _ := retracted.cells.locate(sources[i])
		addedPage, first := added.cells.locate(sources[i])
		update.correctRun(run, retractedPage, addedPage, first+steps.CountThrough(run.start-1))
	}
	return update
}

func (u *Update) correctRun(run correctedRun, retracted, added storage, from int) {
	for pane := range run.count {
		if retracted.isEmpty(from+pane) && added.isEmpty(from+pane) {
			continue
		}
		if !u.after.correct(run.offset+pane, retracted, added, from+pane) {
			u.dirty = append(u.dirty, dirtyCell{run.labels, run.start + int64(pane)*u.held.Interval, run.offset + pane})
		}
	}
}

// alignTables returns copies of two tables, one of which may be nil, with the
// same steps and the same distinct groups.
func alignTables(spec Spec, a, b *Table) (*Table, *Table) {
	if a == nil {
		a = NewTable(spec, b.steps)
	} else if b == nil {
		b = NewTable(spec, a.steps)
	}
	steps := a.steps.Unite(b.steps)
	alignedA, alignedB := NewTable(spec, steps), NewTable(spec, steps)
	alignedA.Merge(a)
	alignedB.AppendGroups(alignedA.groups...)
	alignedB.Merge(b)
	alignedA.AppendGroups(alignedB.groups[len(alignedA.groups):]...)
	return alignedA, alignedB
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
