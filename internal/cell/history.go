package cell

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

const (
	// sparePanes keeps the oldest retained panes of earlier epochs readable.
	sparePanes = 2
	// A History keeps minVersions epochs readable, and up to maxVersions while
	// their undo cells are small beside the table.
	minVersions = 3
	maxVersions = 12
)

// History holds the cells of a maintained summary over its newest panes.
//
// Each group's cells are one contiguous ring, so that a read is a sequential
// scan. The rings hold the newest epoch and are updated in place. An update
// saves the cells that it overwrites, and a read of an earlier epoch lays them
// over the ring: copy-on-write at the granularity of cells.
//
// One goroutine at a time calls Load, Prepare and Commit. Reads are concurrent,
// and see each Commit entirely or not at all.
type History struct {
	spec          Spec
	paneWidth     int64
	retainedPanes int
	// ringSize is the number of cells per group. The pane at time t has the slot
	// (t / paneWidth) mod ringSize.
	ringSize int

	mutex sync.RWMutex
	// start is the time of the oldest retained pane.
	start int64
	// The panes before loadedStart are empty and unreadable until Backfill loads them.
	// unloadedChangeEpoch is the last epoch that changed one of them, or the first epoch.
	loadedStart         int64
	unloadedChangeEpoch uint64

	groups       []labels.Labels
	groupIndexes map[labels.Labels]int
	// lastTimes holds, per group, an upper bound of the time of its newest
	// non-empty cell in any readable epoch.
	lastTimes []int64
	cells     pagedRows
	// hasHistograms reports that a cell may hold a native histogram.
	hasHistograms bool
	// versions is ascending by epoch and never empty.
	versions []version
	// index is replaced whenever groups are renumbered.
	index *groupIndex
	// settledEpoch is the oldest epoch since which every update has been to the next
	// epoch, and has corrected only cells within the lateness window.
	settledEpoch uint64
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

// NewHistory returns a History at epoch in which every cell is empty. Load
// must fill all of Steps before the first read.
func NewHistory(spec Spec, paneWidth int64, retainedPanes int, epoch topology.Epoch) *History {
	h := &History{
		spec: spec, paneWidth: paneWidth, retainedPanes: retainedPanes, ringSize: retainedPanes + sparePanes,
		groupIndexes: map[labels.Labels]int{}, cells: newPagedRows(spec, retainedPanes+sparePanes), versions: []version{{epoch: epoch}}, index: &groupIndex{},
		settledEpoch: epoch.Number, loadedStart: math.MinInt64, unloadedChangeEpoch: epoch.Number,
	}
	h.start = GetRetainedSteps(paneWidth, retainedPanes, epoch).Start
	return h
}

// GetRetainedSteps returns the panes of a History that is created at epoch.
func GetRetainedSteps(paneWidth int64, retainedPanes int, epoch topology.Epoch) matrix.Steps {
	lastPane := epoch.Watermark - floorModulo(epoch.Watermark, paneWidth)
	return matrix.Steps{Start: lastPane - int64(retainedPanes-1)*paneWidth, Interval: paneWidth, Count: retainedPanes}
}

// getLastPane returns the time of the newest pane that is closed at epoch.
func (h *History) getLastPane(epoch topology.Epoch) int64 {
	return GetRetainedSteps(h.paneWidth, 1, epoch).Start
}

func floorModulo(value, modulus int64) int64 { return (value%modulus + modulus) % modulus }

// getPanes returns the panes from start through end, which may be none.
func (h *History) getPanes(start, end int64) matrix.Steps {
	return matrix.Steps{Start: start, Interval: h.paneWidth, Count: max(int((end-start)/h.paneWidth)+1, 0)}
}

func (h *History) getEpoch() topology.Epoch { return h.versions[len(h.versions)-1].epoch }

// Epoch returns the newest epoch.
func (h *History) Epoch() topology.Epoch {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.getEpoch()
}

// Steps returns the readable panes of the newest epoch.
func (h *History) Steps() matrix.Steps {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.getPanes(h.getReadableStart(), h.getLastPane(h.getEpoch()))
}

// SplitSteps returns the panes of the later epoch target: those that h already
// holds, to which corrections apply, and those that a Delta must append.
func (h *History) SplitSteps(target topology.Epoch) (held, appended matrix.Steps) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	oldEnd, end := h.getLastPane(h.getEpoch()), h.getLastPane(target)
	appended = h.getPanes(max(oldEnd+h.paneWidth, end-int64(h.retainedPanes-1)*h.paneWidth), end)
	if appended.Start > oldEnd+h.paneWidth {
		return matrix.Steps{Start: appended.Start, Interval: h.paneWidth}, appended
	}
	return h.getPanes(max(h.start, end-int64(h.ringSize-1)*h.paneWidth), oldEnd), appended
}

// GroupCount returns the number of groups in memory.
func (h *History) GroupCount() int {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return len(h.groups)
}

// Bytes returns the approximate heap size of the newest epoch, and that of the
// cells that only earlier epochs need.
func (h *History) Bytes() (current, undo int) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.getCurrentBytes(), h.getUndoBytes()
}

func (h *History) getCurrentBytes() int { return h.cells.getBytes() + groupOverheadBytes*len(h.groups) }

func (h *History) getUndoBytes() (total int) {
	const runBytes = 48
	for _, version := range h.versions {
		if version.undo != nil {
			total += version.undo.cells.getBytes() + runBytes*len(version.undo.runs)
		}
	}
	return total
}

// EstimateHistoryBytes returns the size of a History with that many groups and
// panes, not counting the buckets of sketches and the members of top-k cells.
func EstimateHistoryBytes(merge Merge, groupCount, retainedPanes int) int64 {
	cellBytes := [...]int64{Rows: 12, Sum: 20, Count: 4, Min: 12, Max: 12, TopK: 32, BottomK: 32, Sketch: 24}
	return int64(groupCount) * (groupOverheadBytes + cellBytes[merge]*int64(retainedPanes+sparePanes))
}

// PredictBytes estimates the size of the newest epoch once the groups of the
// tables, which may be nil, have been added.
func (h *History) PredictBytes(tables ...*Table) int64 {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	newGroupCount := 0
	for _, table := range tables {
		for group := 0; table != nil && group < len(table.groups); group++ {
			if _, found := h.groupIndexes[table.groups[group]]; !found {
				newGroupCount++
			}
		}
	}
	return int64(h.getCurrentBytes()) + EstimateHistoryBytes(h.spec.Merge, newGroupCount, h.retainedPanes)
}

// visitSlots calls visit for each wrap-free part of count panes that are stride
// panes apart, from the time start. The part has length panes, begins with pane
// number done, and its first cell is at slot in every ring.
func (h *History) visitSlots(start int64, stride, count int, visit func(done, slot, length int)) {
	slot := int(floorModulo(start/h.paneWidth, int64(h.ringSize)))
	for done := 0; done < count; {
		length := min(count-done, (h.ringSize-slot+stride-1)/stride)
		visit(done, slot, length)
		done, slot = done+length, (slot+length*stride)%h.ringSize
	}
}

// Load adds the cells of table that lie within Steps. The table is at the
// History's epoch, and its steps are consecutive panes.
func (h *History) Load(table *Table) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.addTable(table, h.getEpoch().Watermark)
}

// addTable adds the retained cells of table through the time end.
func (h *History) addTable(table *Table, end int64) {
	first, limit := table.steps.CountThrough(h.start-1), table.steps.CountThrough(end)
	type row struct{ source, target, from, to int }
	rows := make([]row, 0, len(table.groups))
	for source, set := range table.groups {
		from, to := table.getOccupiedRange(source)
		if from, to = max(from, first), min(to, limit); from < to {
			rows = append(rows, row{source, h.touchGroup(set, table.steps.Time(to-1)), from, to})
		}
	}
	h.cells.growTo(len(h.groups))
	h.hasHistograms = h.hasHistograms || slices.ContainsFunc(table.cells.pages, hasHistograms)
	for _, row := range rows {
		page, first := table.cells.locate(row.source)
		ringPage, ring := h.cells.locate(row.target)
		h.visitSlots(table.steps.Time(row.from), 1, row.to-row.from, func(done, slot, length int) {
			ringPage.merge(ring+slot, page, first+row.from+done, 1, length)
		})
	}
}

// clearPanes empties the cells of all groups at consecutive panes.
func (h *History) clearPanes(panes matrix.Steps) {
	h.visitSlots(panes.Start, 1, panes.Count, func(_, slot, length int) {
		for group := range h.groups {
			page, ring := h.cells.locate(group)
			page.clear(ring+slot, ring+slot+length)
		}
	})
}

// touchGroup returns the group with the given labels, and records that it may
// have a cell at time. The caller allocates the ring of a new group.
func (h *History) touchGroup(set labels.Labels, time int64) int {
	group, found := h.groupIndexes[set]
	if !found {
		group = len(h.groups)
		h.groupIndexes[set] = group
		h.groups, h.lastTimes = append(h.groups, set), append(h.lastTimes, math.MinInt64)
	}
	h.lastTimes[group] = max(h.lastTimes[group], time)
	return group
}

// copyRing adds count panes of a group, stride panes apart from the time start,
// to the cells of target from first on.
func (h *History) copyRing(target storage, first, group int, start int64, stride, count int) {
	page, ring := h.cells.locate(group)
	h.visitSlots(start, stride, count, func(done, slot, length int) {
		target.merge(first+done, page, ring+slot, stride, length)
	})
}

// Export returns a copy of the newest epoch: its newest maxPanes panes, or as many as fit maxBytes.
func (h *History) Export(maxPanes int, maxBytes int64) (topology.Epoch, *Table) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	steps := h.getPanes(h.getReadableStart(), h.getLastPane(h.getEpoch()))
	paneBytes := int64(h.getCurrentBytes()/h.ringSize + 1)
	count := int(max(min(int64(min(steps.Count, maxPanes)), maxBytes/paneBytes), 0))
	table := NewTable(h.spec, steps.Slice(steps.Count-count, steps.Count))
	table.AppendGroups(h.groups...)
	for group := range h.groups {
		page, first := table.cells.locate(group)
		h.copyRing(page, first, group, table.steps.Start, 1, table.steps.Count)
	}
	return h.getEpoch(), table
}

// trimVersions drops the oldest epochs beyond the limits.
func (h *History) trimVersions() {
	for len(h.versions) > maxVersions || len(h.versions) > minVersions && h.getUndoBytes() > h.getCurrentBytes()/16+4096 {
		h.versions = slices.Delete(h.versions, 0, 1)
		h.versions[0].undo = nil
	}
}

// removeDeadGroups renumbers the groups if over an eighth of them have no cell
// left in any readable epoch.
func (h *History) removeDeadGroups() {
	liveCount := 0
	for _, time := range h.lastTimes {
		if time >= h.start {
			liveCount++
		}
	}
	if len(h.groups)-liveCount <= len(h.groups)/8 {
		return
	}
	groups, lastTimes, cells := h.groups, h.lastTimes, h.cells
	h.groups, h.lastTimes, h.cells = nil, nil, cells.cloneEmpty()
	h.groupIndexes, h.index = make(map[labels.Labels]int, liveCount), &groupIndex{}
	h.cells.growTo(liveCount)
	for group, set := range groups {
		if lastTimes[group] >= h.start {
			page, ring := h.cells.locate(h.touchGroup(set, lastTimes[group]))
			oldPage, oldRing := cells.locate(group)
			page.merge(ring, oldPage, oldRing, 1, h.ringSize)
		}
	}
	for _, version := range h.versions {
		if version.undo == nil {
			continue
		}
		runs := maps.Clone(version.undo.runs)
		clear(version.undo.runs)
		for group, run := range runs {
			if renumbered, found := h.groupIndexes[groups[group]]; found {
				version.undo.runs[renumbered] = run
			}
		}
	}
}
