package cell

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

const (
	// A History keeps minVersions epochs readable, and up to maxVersions while
	// their undo cells are small beside the tiles.
	minVersions = 3
	maxVersions = 12
	// maxChanges bounds the updates that View.ReadChangedRows can look back.
	maxChanges = 256
)

// Delta is the change of a summary from one epoch to a later one. Any table may be nil.
type Delta struct {
	// Watched is the panes, held or not, for which Corrections or Recomputed has every change.
	// The History drops all earlier ones.
	Watched matrix.Steps
	// Appended holds panes after the earlier epoch's watermark, evaluated at the later epoch.
	Appended    *Table
	Corrections Corrections
	// Recomputed replaces Corrections. It holds some of Watched, evaluated at the later epoch.
	Recomputed *Table
}

// change describes the update between the epochs with two numbers.
type change struct {
	from, to uint64
	watched  matrix.Steps
	// minTime is that of the first changed pane, or math.MaxInt64. maxUnheldTime is that of
	// the last changed pane that was not held, so that its group is unknown, or math.MinInt64.
	minTime, maxUnheldTime int64
}

// Update is a Delta that has been applied to a private copy of the cells that
// it corrects. History.Commit makes it visible.
type Update struct {
	change
	epoch    topology.Epoch
	appended *Table
	// dictionary numbers the groups of runs and dirty.
	dictionary *Dictionary
	// runs locates the corrected cells, both in before and in after.
	runs          []correctedRun
	runIndexes    map[int32]int
	before, after storage
	dirty         []dirtyCell
}

type correctedRun struct {
	number int32
	patchRun
}

// dirtyCell is a min, max or top-k cell whose retracted contribution may have
// been the extreme.
type dirtyCell struct {
	number int32
	time   int64
	offset int
}

// correctionRow is the steps in [from, to) of one group of a table.
type correctionRow struct {
	table           *Table
	isRemoved       bool
	group, from, to int
	// run is the index in Update.runs.
	run int
}

// SplitSteps returns the Watched panes of a Delta that leads to target and keeps maxAge
// milliseconds, and the panes that it appends: none, unless h holds its newest pane.
func (h *History) SplitSteps(target topology.Epoch, maxAge int64) (watched, appended matrix.Steps) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	watermark := h.getEpoch().Watermark
	watched = h.getGrid().GetPanes(watermark-maxAge-h.paneWidth, watermark)
	appended = h.getGrid().GetPanes(max(watermark+1, target.Watermark-maxAge-h.paneWidth), target.Watermark)
	if len(h.listHeld(watched.Slice(watched.Count-1, watched.Count), math.MaxUint64)) == 0 {
		appended.Count = 0
	}
	return watched, appended
}

// Prepare computes the effect of the delta that leads to the later epoch target.
func (h *History) Prepare(target topology.Epoch, delta Delta) *Update {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	u := &Update{epoch: target, appended: delta.Appended, dictionary: h.dictionary, change: change{h.getEpoch().Number, target.Number, delta.Watched, math.MaxInt64, math.MinInt64}}
	if table := delta.Appended; table != nil && table.dictionary != nil && table.dictionary != h.dictionary {
		// Commit adopts that dictionary, and would block reads while it hashes every group.
		table.dictionary.labels.Share()
		h.translateGroups(table.dictionary)
	}
	if delta.Corrections == (Corrections{}) && delta.Recomputed == nil {
		return u
	}
	held := h.listHeld(delta.Watched, math.MaxUint64)
	rows, cellCount := h.planRuns(u, delta, held)
	// These two have the layout of before and after.
	removed, added := newStorage(h.spec), newStorage(h.spec)
	u.before, u.after = newStorage(h.spec), added
	u.before.grow(cellCount)
	added.grow(cellCount)
	if delta.Recomputed == nil {
		u.after = newStorage(h.spec)
		u.after.grow(cellCount)
		removed.grow(cellCount)
	}
	for _, row := range rows {
		target, run := added, u.runs[row.run]
		if row.isRemoved {
			target = removed
		}
		page, first := row.table.cells.locate(row.group)
		target.merge(run.offset+int((row.table.steps.Time(row.from)-run.start)/h.paneWidth), page, first+row.from, 1, row.to-row.from)
	}
	var buffer packBuffer
	for _, run := range u.runs {
		if group := h.findGroup(run.number); group >= 0 {
			copyRow(u.before, run.offset, group, h.listSegments(u.getPanes(run.patchRun)), &buffer)
		}
		if delta.Recomputed == nil {
			u.correctRun(run, held, removed, added)
		}
	}
	return u
}

func (u *Update) getPanes(run patchRun) matrix.Steps {
	return matrix.Steps{Start: run.start, Interval: u.watched.Interval, Count: run.count}
}

// planRuns sets u.runs to cover the held cells that delta changes.
func (h *History) planRuns(u *Update, delta Delta, held []matrix.Steps) (rows []correctionRow, cellCount int) {
	u.runIndexes = map[int32]int{}
	if delta.Recomputed != nil {
		rows = h.planRecomputed(u, h.dictionary.convertTable(delta.Recomputed), held)
	} else {
		for _, part := range delta.Corrections {
			rows = u.planCorrections(rows, part.Removed, true, held)
			rows = u.planCorrections(rows, part.Added, false, held)
		}
	}
	for i := range u.runs {
		u.runs[i].offset, cellCount = cellCount, cellCount+u.runs[i].count
	}
	return rows, cellCount
}

// planCorrections adds the runs of a table, which may be nil, and appends its rows.
func (u *Update) planCorrections(rows []correctionRow, table *Table, isRemoved bool, held []matrix.Steps) []correctionRow {
	if table == nil {
		return rows
	}
	for group, number := range u.dictionary.numberGroups(table.GroupCount(), table.getSet) {
		run, steps := u.addChange(number, table.steps.Slice(table.getOccupiedRange(group)), held)
		if from := table.getStepOffset(steps); steps.Count > 0 {
			rows = append(rows, correctionRow{table, isRemoved, group, from, from + steps.Count, run})
		}
	}
	return rows
}

// planRecomputed adds runs for only the cells in which table differs from h. The others
// then need no undo cells, and incremental readers do not fetch them again.
func (h *History) planRecomputed(u *Update, table *Table, held []matrix.Steps) (rows []correctionRow) {
	u.recordChange(table.steps, held)
	count, segments := table.steps.Count, h.listSegments(table.steps)
	oldCells, newCells := make([]packedCell, count), make([]packedCell, count)
	var scratch storage
	var buffer packBuffer
	for number := range int32(max(len(h.groupsByNumber), len(table.numberIndex))) {
		oldGroup, newGroup, isPacked := h.findGroup(number), table.findNumber(number), true
		clear(oldCells)
		clear(newCells)
		if oldGroup >= 0 {
			copyRow(resetScratch(&scratch, h.spec, count), 0, oldGroup, segments, &buffer)
			isPacked = scratch.pack(oldCells, 0)
		}
		if newGroup >= 0 && isPacked {
			page, first := table.cells.locate(newGroup)
			isPacked = page.pack(newCells, first)
		}
		from, to := 0, count
		if isPacked {
			from, to = findDifferingRange(oldCells, newCells)
		}
		run, steps := u.addChange(number, table.steps.Slice(from, to), held)
		if from = table.getStepOffset(steps); steps.Count > 0 && newGroup >= 0 {
			rows = append(rows, correctionRow{table, false, newGroup, from, from + steps.Count, run})
		}
	}
	return rows
}

// findDifferingRange returns the smallest range of indexes outside which a and b are equal.
func findDifferingRange(a, b []packedCell) (from, to int) {
	to = len(a)
	for to > 0 && a[to-1] == b[to-1] {
		to--
	}
	for from < to && a[from] == b[from] {
		from++
	}
	return from, to
}

// findRun returns the index of the run that includes time, or -1.
func findRun(runs []matrix.Steps, time int64) int {
	return slices.IndexFunc(runs, func(run matrix.Steps) bool { return run.Start <= time && time <= run.End() })
}

func (u *Update) recordChange(steps matrix.Steps, held []matrix.Steps) {
	start, end := max(steps.Start, u.watched.Start), steps.End()
	if start > end {
		return
	}
	u.minTime = min(u.minTime, start)
	if index := findRun(held, end); index >= 0 {
		end = held[index].Start - u.watched.Interval
	}
	if start <= end {
		u.maxUnheldTime = max(u.maxUnheldTime, end)
	}
}

// addChange makes the run of a group include the part of steps between the first and
// the last held pane. It returns the index of the run and that part, which may be empty.
func (u *Update) addChange(number int32, steps matrix.Steps, held []matrix.Steps) (index int, part matrix.Steps) {
	u.recordChange(steps, held)
	if len(held) > 0 {
		part = GetGrid(u.watched).GetPanes(max(steps.Start, held[0].Start), min(steps.End(), held[len(held)-1].End()))
	}
	if part.Count == 0 {
		return 0, part
	}
	index, found := u.runIndexes[number]
	united := part
	if found {
		united = part.Unite(u.getPanes(u.runs[index].patchRun))
	} else {
		index, u.runs = len(u.runs), append(u.runs, correctedRun{number: number})
		u.runIndexes[number] = index
	}
	u.runs[index].start, u.runs[index].count = united.Start, united.Count
	return index, part
}

func (u *Update) correctRun(run correctedRun, held []matrix.Steps, removed, added storage) {
	u.after.merge(run.offset, u.before, run.offset, 1, run.count)
	for pane := range run.count {
		index, time := run.offset+pane, run.start+int64(pane)*u.watched.Interval
		if removed.isEmpty(index) && added.isEmpty(index) || findRun(held, time) < 0 {
			continue
		}
		if !u.after.correct(index, removed, added, index) {
			u.dirty = append(u.dirty, dirtyCell{run.number, time, index})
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
	for i, dirty := range u.dirty {
		if i == 0 || u.dirty[i-1].number != dirty.number {
			groups = append(groups, u.dictionary.GetSet(dirty.number).GetLabels())
		}
		start, end = min(start, dirty.time), max(end, dirty.time)
	}
	return groups, GetGrid(u.watched).GetPanes(start, end)
}

// Repair replaces the dirty cells by those of rebuilt, which has the steps from
// ListDirty.
func (u *Update) Repair(rebuilt *Table) {
	rebuilt = u.dictionary.convertTable(rebuilt)
	for _, dirty := range u.dirty {
		u.after.clear(dirty.offset, dirty.offset+1)
		if group := rebuilt.findNumber(dirty.number); group >= 0 {
			page, first := rebuilt.cells.locate(group)
			u.after.merge(dirty.offset, page, first+rebuilt.steps.CountThrough(dirty.time-1), 1, 1)
		}
	}
	u.dirty = nil
}

// Commit atomically moves the History to the epoch of the update that Prepare
// returned last. The update must have no dirty cells.
func (h *History) Commit(update *Update) {
	if len(update.dirty) > 0 {
		panic("cell: Commit called on an update with dirty cells")
	}
	h.beginWrite()
	defer h.finishWrite()
	h.versions = append(h.versions, version{epoch: update.epoch, undo: h.writeCorrections(update)})
	h.changes = append(h.changes[max(len(h.changes)+1-maxChanges, 0):], update.change)
	if table := update.appended; table != nil && table.steps.Count > 0 {
		h.adoptDictionary(table.dictionary)
		h.addPanes(h.dictionary.convertTable(table), h.getGrid().GetPanes(table.steps.Start, table.steps.End()), update.epoch.Number, false)
	}
	h.dropPanesBefore(update.watched.Start)
	h.dictionary.recordUsage(len(h.numbers))
	for len(h.versions) > maxVersions || len(h.versions) > minVersions && h.hasLargeUndo() {
		if kept := h.keptEpoch.Load(); kept != 0 && h.versions[0].epoch.Number >= kept {
			break
		}
		h.versions = slices.Delete(h.versions, 0, 1)
		h.versions[0].undo = nil
	}
}

func (h *History) hasLargeUndo() bool {
	const minBytes = 4096
	if h.measureUndoBytes() <= minBytes {
		return false
	}
	size := h.measureSize()
	return size.Undo > (size.Groups+size.Cells)/16+minBytes
}

// writeCorrections copies the corrected cells into the tiles and returns the
// cells that they replace.
func (h *History) writeCorrections(update *Update) *patch {
	if len(update.runs) == 0 {
		return nil
	}
	undo := &patch{runs: make(map[int]patchRun, len(update.runs)), cells: update.before}
	h.hasHistograms = h.hasHistograms || hasHistograms(update.after)
	var buffer packBuffer
	held := h.listHeld(update.watched, math.MaxUint64)
	for _, run := range update.runs {
		group, panes := h.addGroup(run.number), update.getPanes(run.patchRun)
		undo.runs[group], h.correctedEpochs[group] = run.patchRun, update.epoch.Number
		for _, part := range held {
			from, to := panes.CountThrough(part.Start-1), panes.CountThrough(part.End())
			for _, s := range h.listSegments(panes.Slice(from, to)) {
				s.setCells(group, update.after, run.offset+from+s.firstStep, &buffer)
			}
		}
	}
	return undo
}
