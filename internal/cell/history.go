package cell

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

const yieldCellCount = 1 << 15

// History holds the tiles of one summary at one pane width. It may hold any set of panes.
//
// The tiles hold the newest epoch and are updated in place. An update saves the
// cells that it overwrites, and a read of an earlier epoch lays them over the
// tiles: copy-on-write at the granularity of cells.
//
// One goroutine at a time calls Load, Absorb, Rebase, or Prepare and then Commit. The
// other methods are concurrent, and see each Commit entirely or not at all. Loads, reads and encodings
// release the mutex after about yieldCellCount cells: a writer that waits for it blocks all later readers.
type History struct {
	spec             Spec
	paneWidth, phase int64
	tilePanes        int
	// keptEpoch, unless it is 0, is the number of an epoch that must stay readable.
	keptEpoch atomic.Uint64

	// writeMutex is held for the whole of a write, and acquired before mutex.
	writeMutex sync.Mutex

	mutex sync.RWMutex
	// writeCount counts the writes that have begun.
	writeCount uint64
	// tiles is ascending by time.
	tiles []*tile
	// numbers has the number of each group in dictionary, and groupsByNumber the inverse, plus one.
	dictionary              *Dictionary
	numbers, groupsByNumber []int32
	// leaveDictionary is nil until the history has adopted a dictionary.
	leaveDictionary func()
	// correctedEpochs has, per group, the number of the last epoch that corrected it.
	correctedEpochs []uint64
	// hasHistograms reports that a cell may hold a native histogram.
	hasHistograms bool
	// versions is ascending by epoch and never empty.
	versions []version
	// changes describes the newest updates, oldest first.
	changes []change
}

// version is one readable epoch.
type version struct {
	epoch topology.Epoch
	// undo holds the cells of the previous version that this one overwrote.
	undo *patch
}

// patch holds at most one run of consecutive cells per group.
type patch struct {
	runs  map[int]patchRun
	cells storage
}

// patchRun locates the cells of count panes from the time start.
type patchRun struct {
	start         int64
	offset, count int
}

// NewHistory returns a History at epoch that holds no pane. expectedPanes only sizes its tiles.
func NewHistory(spec Spec, paneWidth int64, expectedPanes int, epoch topology.Epoch) *History {
	return Grid{PaneWidth: paneWidth}.NewHistory(spec, expectedPanes, epoch)
}

// NewHistory is like the function NewHistory, for panes with a phase.
func (g Grid) NewHistory(spec Spec, expectedPanes int, epoch topology.Epoch) *History {
	return &History{
		spec: spec, paneWidth: g.PaneWidth, phase: g.Phase, tilePanes: chooseTilePanes(spec, expectedPanes),
		versions: []version{{epoch: epoch}}, dictionary: NewDictionary(),
	}
}

func (h *History) getEpoch() topology.Epoch { return h.versions[len(h.versions)-1].epoch }

func (h *History) beginWrite() {
	h.writeMutex.Lock()
	h.mutex.Lock()
	h.writeCount++
}

// finishWrite follows beginWrite, and must be deferred. A panic continues, but first all panes
// are dropped, so that no reader sees a part of an update.
func (h *History) finishWrite() {
	defer h.writeMutex.Unlock()
	defer h.mutex.Unlock()
	if cause := recover(); cause != nil {
		h.tiles, h.versions, h.changes = nil, []version{{epoch: h.getEpoch()}}, nil
		panic(cause)
	}
}

// Epoch returns the newest epoch.
func (h *History) Epoch() topology.Epoch {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.getEpoch()
}

// KeepEpoch keeps the epochs from that number on readable, until the next call.
func (h *History) KeepEpoch(number uint64) { h.keptEpoch.Store(number) }

// ListPanes returns the runs of panes that h holds, ascending.
func (h *History) ListPanes() []matrix.Steps {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.listPanes()
}

func (h *History) listPanes() []matrix.Steps {
	if len(h.tiles) == 0 {
		return nil
	}
	return h.listHeld(h.getGrid().GetPanes(h.tiles[0].start, h.tiles[len(h.tiles)-1].start+h.GetTileWidth()-1), math.MaxUint64)
}

// CountRows returns the largest number of groups in one tile.
func (h *History) CountRows() (count int) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, t := range h.tiles {
		count = max(count, t.rowCount)
	}
	return count
}

// Load adds the panes of table that h does not hold. The table has consecutive panes,
// and is from the epoch with the given number, which is that of h.
func (h *History) Load(table *Table, epoch uint64) {
	h.beginWrite()
	defer h.finishWrite()
	if len(h.numbers) == 0 {
		h.adoptDictionary(table.dictionary)
	}
	h.dictionary.labels.Share()
	table = h.dictionary.convertTable(table)
	panes := h.getGrid().GetPanes(table.steps.Start, table.steps.End())
	from := 0
	for _, held := range h.listHeld(panes, math.MaxUint64) {
		h.addPanes(table, panes.Slice(from, panes.CountThrough(held.Start-1)), epoch, true)
		from = panes.CountThrough(held.End())
	}
	h.addPanes(table, panes.Slice(from, panes.Count), epoch, true)
	h.dictionary.recordUsage(len(h.numbers))
}

// addPanes copies panes that h does not hold from a table of its dictionary. With
// mayYield it lets reads run, which see the panes only once all their cells are set.
func (h *History) addPanes(table *Table, panes matrix.Steps, epoch uint64, mayYield bool) {
	if panes.Count == 0 {
		return
	}
	for _, number := range table.numbers {
		h.addGroup(number)
	}
	h.hasHistograms = h.hasHistograms || slices.ContainsFunc(table.cells.pages, hasHistograms)
	h.createTiles(panes)
	segments, offset := h.listSegments(panes), table.getStepOffset(panes)
	for _, s := range segments {
		if len(table.numbers) > 0 {
			s.reserveRows(len(h.numbers))
		}
	}
	var buffer packBuffer
	for i := range segments {
		s := &segments[i]
		for group, number := range h.numbers {
			if source := table.findNumber(number); source >= 0 {
				page, first := table.cells.locate(source)
				s.setCells(group, page, first+offset+s.firstStep, &buffer)
			}
			if mayYield && (group+1)%(yieldCellCount/maxTilePanes) == 0 {
				h.mutex.Unlock()
				h.mutex.Lock() //nolint:staticcheck // The readers that waited run first.
				h.writeCount++
			}
		}
		s.trimColumns()
	}
	for _, s := range segments {
		for pane := range s.count {
			s.heldSince[s.firstPane+pane] = epoch
		}
	}
}

// findGroup returns the group with a number of the dictionary, or -1.
func (h *History) findGroup(number int32) int {
	if int(number) >= len(h.groupsByNumber) {
		return -1
	}
	return int(h.groupsByNumber[number]) - 1
}

// addGroup returns the group with a number of the dictionary, which it creates if necessary.
func (h *History) addGroup(number int32) int {
	if h.findGroup(number) < 0 {
		h.numbers, h.correctedEpochs = append(h.numbers, number), append(h.correctedEpochs, 0)
		h.groupsByNumber = ensureLength(h.groupsByNumber, h.dictionary.CountGroups())
		h.groupsByNumber[number] = int32(len(h.numbers))
	}
	return h.findGroup(number)
}

// isCorrectedAfter reports whether the group with a number of the dictionary has changed after an epoch.
func (h *History) isCorrectedAfter(number int32, epoch uint64) bool {
	group := h.findGroup(number)
	return group >= 0 && h.correctedEpochs[group] > epoch
}

// adoptDictionary moves the labels of the groups to d, unless d is nil.
func (h *History) adoptDictionary(d *Dictionary) {
	if d == nil || d == h.dictionary {
		return
	}
	if h.leaveDictionary != nil {
		h.leaveDictionary()
	}
	h.leaveDictionary = d.addHistory(h)
	h.setNumbers(d, h.translateGroups(d))
}

// translateGroups returns the number of each group in d. A second call hashes only the labels of new groups.
func (h *History) translateGroups(d *Dictionary) []int32 {
	getSet := func(group int) labelset.Set { return h.dictionary.GetSet(h.numbers[group]) }
	return d.NewReceiver(0).translateGroups(groupList{len(h.numbers), getSet, h.dictionary.id, h.numbers})
}

func (h *History) setNumbers(d *Dictionary, numbers []int32) {
	h.dictionary, h.numbers, h.groupsByNumber = d, numbers, nil
	if len(numbers) > 0 {
		h.groupsByNumber = make([]int32, d.CountGroups())
	}
	for group, number := range numbers {
		h.groupsByNumber[number] = int32(group + 1)
	}
}

// export returns a copy of consecutive panes at the newest epoch, or nil unless h holds them all.
func (h *History) export(panes matrix.Steps) (topology.Epoch, *Table) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if !slices.Equal(h.listHeld(panes, math.MaxUint64), []matrix.Steps{panes}) {
		return h.getEpoch(), nil
	}
	segments := h.listSegments(panes)
	var numbers []int32
	for group, number := range h.numbers {
		if hasCells(segments, group) {
			numbers = append(numbers, number)
		}
	}
	table := h.dictionary.extendTable(nil, h.spec, panes, numbers)
	var buffer packBuffer
	for row, number := range numbers {
		page, first := table.cells.locate(row)
		copyRow(page, first, h.findGroup(number), segments, &buffer)
	}
	return h.getEpoch(), table
}

// ListTiles is ListPanes with the runs cut at the bounds of tiles.
func (h *History) ListTiles() (runs []matrix.Steps) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, held := range h.listPanes() {
		for _, s := range h.listSegments(held) {
			runs = append(runs, held.Slice(s.firstStep, s.firstStep+s.count))
		}
	}
	return runs
}

// Absorb copies the panes that h lacks from other, which has the same summary, pane
// width and epoch.
func (h *History) Absorb(other *History) {
	for _, panes := range other.ListTiles() {
		if epoch, table := other.export(panes); table != nil {
			h.Load(table, epoch.Number)
		}
	}
}

// DropPanesBefore ends the coverage of the panes before minTime.
func (h *History) DropPanesBefore(minTime int64) {
	h.beginWrite()
	defer h.finishWrite()
	h.dropPanesBefore(minTime)
}

// ExpirePanesBefore is DropPanesBefore for panes that may have changed in the newest update.
func (h *History) ExpirePanesBefore(minTime int64) {
	h.beginWrite()
	defer h.finishWrite()
	h.dropPanesBefore(minTime)
	if last := len(h.changes) - 1; last >= 0 {
		h.changes[last].maxUnheldTime = max(h.changes[last].maxUnheldTime, minTime-1)
	}
}

func (h *History) dropPanesBefore(minTime int64) {
	if len(h.tiles) > 0 && h.tiles[0].start < minTime {
		h.dropPanes(func(time int64, _ uint64) bool { return time < minTime })
	}
}

// Rebase moves h to target without corrections. It keeps the panes for whose time isValid is true.
func (h *History) Rebase(target topology.Epoch, isValid func(time int64) bool) {
	h.beginWrite()
	defer h.finishWrite()
	h.versions, h.changes = []version{{epoch: target}}, nil
	h.dropPanes(func(time int64, _ uint64) bool { return time > target.Watermark || !isValid(time) })
}

// removeDeadGroups renumbers the groups if over an eighth of them have no cell at any readable epoch.
func (h *History) removeDeadGroups() {
	// View.ReadChangedRows must still find a group that a remembered update corrected.
	oldestEpoch := h.versions[0].epoch.Number
	if len(h.changes) > 0 {
		oldestEpoch = min(oldestEpoch, h.changes[0].from)
	}
	renumbered, liveCount := make([]int32, len(h.numbers)), 0
	for group := range renumbered {
		renumbered[group] = -1
		if h.correctedEpochs[group] > oldestEpoch || slices.ContainsFunc(h.tiles, func(t *tile) bool { return t.getRow(group).paneMask != 0 }) {
			renumbered[group], liveCount = int32(liveCount), liveCount+1
		}
	}
	if len(h.numbers)-liveCount <= len(h.numbers)/8 {
		return
	}
	h.correctedEpochs = keepLiveGroups(h.correctedEpochs, renumbered)
	h.setNumbers(h.dictionary, keepLiveGroups(h.numbers, renumbered))
	for _, t := range h.tiles {
		t.rows = keepLiveGroups(t.rows, renumbered)
	}
	for _, version := range h.versions {
		if version.undo == nil {
			continue
		}
		runs := make(map[int]patchRun, len(version.undo.runs))
		for group, run := range version.undo.runs {
			runs[int(renumbered[group])] = run
		}
		version.undo.runs = runs
	}
}

// keepLiveGroups returns the elements whose indexes have a new number. It overwrites its argument.
func keepLiveGroups[T any](elements []T, renumbered []int32) []T {
	kept := elements[:0]
	for group, element := range elements {
		if renumbered[group] >= 0 {
			kept = append(kept, element)
		}
	}
	return slices.Clone(kept)
}
