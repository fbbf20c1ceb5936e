package cell

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// History holds the tiles of one summary at one pane width. It may hold any set of panes.
//
// The tiles hold the newest epoch and are updated in place. An update saves the
// cells that it overwrites, and a read of an earlier epoch lays them over the
// tiles: copy-on-write at the granularity of cells.
//
// One goroutine at a time calls Load, Absorb, Rebase, or Prepare and then Commit. The
// other methods are concurrent, and see each Commit entirely or not at all.
type History struct {
	spec      Spec
	paneWidth int64
	tilePanes int
	// keptEpoch, unless it is 0, is the number of an epoch that must stay readable.
	keptEpoch atomic.Uint64

	mutex sync.RWMutex
	// tiles is ascending by time.
	tiles      []*tile
	groups     []labels.Labels
	labelBytes int
	labelIndex labelIndex
	// successors has, per group, the one that followed it in the last table. Tables of
	// consecutive panes have nearly the same order, so this spares most lookups.
	successors []int32
	// correctedEpochs has, per group, the number of the last epoch that corrected it.
	correctedEpochs []uint64
	// hasHistograms reports that a cell may hold a native histogram.
	hasHistograms bool
	// versions is ascending by epoch and never empty.
	versions []version
	// changes describes the newest updates, oldest first.
	changes []change
	// index is replaced whenever groups are renumbered.
	index *groupIndex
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
	return &History{
		spec: spec, paneWidth: paneWidth, tilePanes: chooseTilePanes(expectedPanes),
		versions: []version{{epoch: epoch}}, index: &groupIndex{},
	}
}

func (h *History) getEpoch() topology.Epoch { return h.versions[len(h.versions)-1].epoch }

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
	return h.listHeld(GetPanes(h.tiles[0].start, h.tiles[len(h.tiles)-1].start+h.GetTileWidth()-1, h.paneWidth), math.MaxUint64)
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

// Bytes returns the approximate heap size of the newest epoch, and that of the
// cells that only earlier epochs need.
func (h *History) Bytes() (current, undo int) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.getCurrentBytes(), h.getUndoBytes()
}

func (h *History) getCurrentBytes() int {
	const groupBytes = 56
	total := h.labelBytes + groupBytes*len(h.groups)
	for _, t := range h.tiles {
		total += t.cells.getBytes() + 4*cap(t.rows) + 8*len(t.heldSince)
	}
	return total
}

func (h *History) getUndoBytes() (total int) {
	const runBytes = 48
	for _, version := range h.versions {
		if version.undo != nil {
			total += version.undo.cells.getBytes() + runBytes*len(version.undo.runs)
		}
	}
	return total
}

// EstimateHistoryBytes returns the largest size of a History that slides with that many
// groups and panes, not counting the buckets of sketches and the members of top-k cells.
func EstimateHistoryBytes(merge Merge, groupCount, paneCount int) int64 {
	cellBytes := [...]int64{Rows: 12, Sum: 20, Count: 4, Min: 12, Max: 12, TopK: 32, BottomK: 32, Sketch: 24}
	return int64(groupCount) * (groupOverheadBytes + cellBytes[merge]*int64(paneCount+2*chooseTilePanes(paneCount)))
}

// Load adds the panes of table that h does not hold. The table has consecutive panes,
// and is from the epoch with the given number: that of h, unless Rebase follows.
func (h *History) Load(table *Table, epoch uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	panes := GetPanes(table.steps.Start, table.steps.End(), h.paneWidth)
	from := 0
	for _, held := range h.listHeld(panes, math.MaxUint64) {
		h.addPanes(table, panes.Slice(from, panes.CountThrough(held.Start-1)), epoch)
		from = panes.CountThrough(held.End())
	}
	h.addPanes(table, panes.Slice(from, panes.Count), epoch)
}

// addPanes copies panes that h does not hold from table.
func (h *History) addPanes(table *Table, panes matrix.Steps, epoch uint64) {
	if panes.Count == 0 {
		return
	}
	// from and to are indexes of panes.
	type row struct{ source, group, from, to int }
	offset, rows := table.steps.CountThrough(panes.Start-1), make([]row, 0, len(table.groups))
	group := -1
	for source, set := range table.groups {
		from, to := table.getOccupiedRange(source)
		from, to = max(from-offset, 0), min(to-offset, panes.Count)
		if from < to {
			group = h.addGroupAfter(group, set)
			rows = append(rows, row{source, group, from, to})
		}
	}
	h.hasHistograms = h.hasHistograms || slices.ContainsFunc(table.cells.pages, hasHistograms)
	h.createTiles(panes)
	for _, s := range h.listSegments(panes) {
		for row := range s.rowCount {
			page, first := s.cells.locate(row)
			page.clear(first+s.firstPane, first+s.firstPane+s.count)
		}
		for pane := range s.count {
			s.heldSince[s.firstPane+pane] = epoch
		}
		for _, row := range rows {
			if row.from < s.firstStep+s.count && row.to > s.firstStep {
				s.addRow(row.group)
			}
		}
		s.cells.growTo(s.rowCount)
		for _, row := range rows {
			if from, to := max(row.from, s.firstStep), min(row.to, s.firstStep+s.count); from < to {
				source, sourceFirst := table.cells.locate(row.source)
				page, first := s.locate(row.group)
				page.merge(first+s.firstPane+from-s.firstStep, source, sourceFirst+offset+from, 1, to-from)
			}
		}
	}
}

// addGroup returns the group with the given labels, which it creates if necessary.
func (h *History) addGroup(set labels.Labels) int {
	if group := h.labelIndex.find(h.groups, set); group >= 0 {
		return group
	}
	// The labels of a table may share memory with those of many other groups.
	return h.appendGroup(set.Copy())
}

func (h *History) appendGroup(set labels.Labels) int {
	h.groups, h.correctedEpochs, h.successors = append(h.groups, set), append(h.correctedEpochs, 0), append(h.successors, 0)
	h.labelBytes += int(set.ByteSize())
	h.labelIndex.extend(h.groups)
	return len(h.groups) - 1
}

// addGroupAfter is addGroup for the row of a table that follows one of the group previous, or -1.
func (h *History) addGroupAfter(previous int, set labels.Labels) int {
	if previous < 0 {
		return h.addGroup(set)
	}
	if h.groups[h.successors[previous]] != set {
		group := h.addGroup(set)
		h.successors[previous] = int32(group)
	}
	return int(h.successors[previous])
}

// Export returns a copy of consecutive panes at the newest epoch, or nil unless h holds them all.
func (h *History) Export(panes matrix.Steps) (topology.Epoch, *Table) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if !slices.Equal(h.listHeld(panes, math.MaxUint64), []matrix.Steps{panes}) {
		return h.getEpoch(), nil
	}
	table, segments := NewTable(h.spec, panes), h.listSegments(panes)
	for group, set := range h.groups {
		if slices.ContainsFunc(segments, func(s segment) bool { return group < len(s.rows) && s.rows[group] != 0 }) {
			page, first := table.cells.locate(table.AppendGroups(set))
			copyRow(page, first, group, segments, 1)
		}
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
// width and epoch. It blocks reads for only one tile at a time.
func (h *History) Absorb(other *History) {
	for _, panes := range other.ListTiles() {
		if epoch, table := other.Export(panes); table != nil {
			h.Load(table, epoch.Number)
		}
	}
}

// DropPanesBefore ends the coverage of the panes before minTime.
func (h *History) DropPanesBefore(minTime int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.dropPanesBefore(minTime)
}

// ExpirePanesBefore is DropPanesBefore for panes that may have changed in the newest update.
func (h *History) ExpirePanesBefore(minTime int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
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

// Rebase moves h to target without corrections. It keeps the panes through maxTime whose
// cells are from an epoch between the numbers minEpoch and that of target.
func (h *History) Rebase(target topology.Epoch, maxTime int64, minEpoch uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.getEpoch().Number
	h.versions, h.changes = []version{{epoch: target}}, nil
	h.dropPanes(func(time int64, heldSince uint64) bool {
		epoch := max(heldSince, current)
		return time > min(maxTime, target.Watermark) || epoch < minEpoch || epoch > target.Number
	})
}

// removeDeadGroups renumbers the groups if over an eighth of them have no row in any tile.
func (h *History) removeDeadGroups() {
	isLive, liveCount := make([]bool, len(h.groups)), 0
	for _, t := range h.tiles {
		for group, row := range t.rows {
			if row != 0 && !isLive[group] {
				isLive[group], liveCount = true, liveCount+1
			}
		}
	}
	if len(h.groups)-liveCount <= len(h.groups)/8 {
		return
	}
	groups, correctedEpochs, renumbered := h.groups, h.correctedEpochs, make([]int, len(h.groups))
	h.groups, h.correctedEpochs, h.successors, h.labelBytes, h.labelIndex, h.index = nil, nil, nil, 0, labelIndex{}, &groupIndex{}
	for group, set := range groups {
		// View.ReadChanges must still find a group that a remembered update corrected.
		if isLive[group] || len(h.changes) > 0 && correctedEpochs[group] > h.changes[0].from {
			renumbered[group] = h.appendGroup(set)
			h.correctedEpochs[renumbered[group]] = correctedEpochs[group]
		}
	}
	for _, t := range h.tiles {
		rows := make([]int32, len(h.groups))
		for group, row := range t.rows {
			if row != 0 {
				rows[renumbered[group]] = row
			}
		}
		t.rows = rows
	}
	for _, version := range h.versions {
		if version.undo == nil {
			continue
		}
		runs := make(map[int]patchRun, len(version.undo.runs))
		for group, run := range version.undo.runs {
			if isLive[group] {
				runs[renumbered[group]] = run
			}
		}
		version.undo.runs = runs
	}
}
