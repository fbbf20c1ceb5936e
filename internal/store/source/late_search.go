package source

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"panedb/internal/sliceutil"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/radix"
	"panedb/internal/topology"
)

// LateChange is the time range of the late samples of one series.
type LateChange struct {
	ID               uint64
	MinTime, MaxTime int64
}

// LateSearch collects the series with a sample in a time range and a tag in [MinTag, EndTag).
type LateSearch struct {
	TimeRange
	MinTag, EndTag uint64
	// Metric restricts the search if HasMetric is set.
	Metric    uint32
	HasMetric bool
	runs      []timedRun
}

// ListChanges returns one change per series, ascending by ID.
func (s *LateSearch) ListChanges(inputs Set) []LateChange {
	for _, head := range inputs.Heads {
		s.addHead(inputs.Index, head)
	}
	for _, block := range inputs.Blocks {
		if block.MaxTag >= s.MinTag {
			s.addBlock(block)
		}
	}
	s.addRetractions(inputs)
	return combineLateRuns(s.runs)
}

func (s *LateSearch) extendIfMatching(bounds *TimeRange, sample blockfile.LateSample) {
	if sample.Tag >= s.MinTag && sample.Tag < s.EndTag && sample.Timestamp >= s.MinTime && sample.Timestamp <= s.MaxTime {
		bounds.Extend(sample.Timestamp, sample.Timestamp)
	}
}

// AddLateEntry records that a late sample has moved a series from parent to node.
func (h *Head) AddLateEntry(id uint64, parent, node uint32) {
	if previous := h.Nodes.Get(parent); previous.GetTag() == h.Nodes.Get(node).GetTag() {
		if atomic.LoadUint32(&previous.isContinued) == 0 {
			atomic.StoreUint32(&previous.isContinued, 1)
		}
		return
	}
	reference := h.lateLog.Allocate()
	*h.lateLog.Get(reference) = lateEntry{id: id, node: node}
	h.lateCount.Store(reference)
}

// lateMetricIndex links the entries of head.lateLog by metric. Readers extend it, so a
// replica that serves no read never looks up a metric.
type lateMetricIndex struct {
	mutex sync.Mutex
	// lastEntries has the last entry of each metric among the first linkedCount.
	lastEntries map[uint32]uint32
	linkedCount uint32
}

// listLastEntries links the entries of h below s.EndTag, and returns the last of each searched metric.
func (s *LateSearch) listLastEntries(index MetricFinder, h *Head) []uint32 {
	x := &h.lateMetrics
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.lastEntries == nil {
		x.lastEntries = map[uint32]uint32{}
	}
	for count := h.lateCount.Load(); x.linkedCount < count; x.linkedCount++ {
		entry := h.lateLog.Get(x.linkedCount + 1)
		if h.Nodes.Get(entry.node).GetTag() >= s.EndTag {
			break // index may lack the series of later entries.
		}
		if metric, found := index.FindMetric(entry.id); found {
			entry.previous, x.lastEntries[metric] = x.lastEntries[metric], x.linkedCount+1
		}
	}
	if s.HasMetric {
		return []uint32{x.lastEntries[s.Metric]}
	}
	return slices.Collect(maps.Values(x.lastEntries))
}

func (s *LateSearch) addHead(index MetricFinder, h *Head) {
	for _, reference := range s.listLastEntries(index, h) {
		s.addLinkedEntries(h, reference)
	}
}

// addLinkedEntries adds the entry at reference and the earlier ones of its metric.
func (s *LateSearch) addLinkedEntries(h *Head, reference uint32) {
	// bounds covers the nodes from first to last, which the series of a scrape share.
	var first, last uint32
	var bounds TimeRange
	for ; reference != 0; reference = h.lateLog.Get(reference).previous {
		entry := h.lateLog.Get(reference)
		node, newest := h.Nodes.Get(entry.node), entry.node
		if node.GetTag() < s.MinTag {
			return
		} else if node.GetTag() >= s.EndTag {
			continue
		}
		if atomic.LoadUint32(&node.isContinued) != 0 {
			newest = CellState(h.FindCell(entry.id).Load()).GetNode()
		}
		if entry.node != first || newest != last {
			first, last, bounds = entry.node, newest, EmptyTimeRange
			for ; newest != node.parent; newest = h.Nodes.Get(newest).parent {
				key := h.Nodes.Get(newest).SampleKey
				s.extendIfMatching(&bounds, blockfile.LateSample{Timestamp: key.Timestamp, Tag: key.GetTag()})
			}
		}
		if bounds != EmptyTimeRange {
			s.runs = appendTimedID(s.runs, entry.id, bounds)
		}
	}
}

func (s *LateSearch) addBlock(b *Block) {
	b.File.Map()
	boundsByList := map[uint32]TimeRange{}
	start, end := 0, b.RowCount
	if s.HasMetric {
		start, end = b.FindMetricRows(s.Metric)
	}
	for start < end {
		late, firstRow := b.FindLateRows(uint32(start)), start
		start = min(int(late.End), end)
		if late.List == blockfile.NoLateList {
			continue
		}
		bounds, found := boundsByList[late.List]
		if !found {
			bounds = EmptyTimeRange
			b.VisitLateList(late.List, s.MinTag, func(sample blockfile.LateSample) { s.extendIfMatching(&bounds, sample) })
			boundsByList[late.List] = bounds
		}
		if bounds == EmptyTimeRange {
			continue
		}
		b.VisitRuns(firstRow, start, func(run blockfile.RowRun) {
			for offset := range uint64(run.RowCount) {
				s.runs = appendTimedID(s.runs, run.ID+offset, bounds)
			}
		})
	}
}

// timedRun is one time range of each of the series from start up to end, as scrapes give.
type timedRun struct {
	TimeRange
	start, end uint64
}

// appendTimedID adds a series to runs. It extends the last run at either end if it can.
func appendTimedID(runs []timedRun, id uint64, bounds TimeRange) []timedRun {
	if len(runs) > 0 && runs[len(runs)-1].TimeRange == bounds {
		switch last := &runs[len(runs)-1]; id {
		case last.start - 1:
			last.start--
			return runs
		case last.end:
			last.end++
			return runs
		}
	}
	return append(sliceutil.Reserve(runs, 1), timedRun{bounds, id, id + 1})
}

// combineLateRuns returns one change per series, ascending by ID.
func combineLateRuns(runs []timedRun) []LateChange {
	if len(runs) == 0 {
		return nil
	}
	runs = sortByStart(runs)
	var count int
	var end uint64
	for _, run := range runs {
		count, end = count+int(max(run.end, end)-max(run.start, end)), max(run.end, end)
	}
	changes, end := make([]LateChange, 0, count), 0
	for _, run := range runs {
		// The series from run.start up to end are the last of changes.
		for id := run.start; id < min(run.end, end); id++ {
			change := &changes[len(changes)-int(end-id)]
			change.MinTime, change.MaxTime = min(change.MinTime, run.MinTime), max(change.MaxTime, run.MaxTime)
		}
		for end = max(end, run.start); end < run.end; end++ {
			changes = append(changes, LateChange{end, run.MinTime, run.MaxTime})
		}
	}
	return changes
}

// sortByStart returns a sorted copy of runs.
func sortByStart(runs []timedRun) []timedRun {
	runs = sortByStartWord(runs, 0)
	if slices.ContainsFunc(runs, func(run timedRun) bool { return run.start>>32 != runs[0].start>>32 }) {
		return sortByStartWord(runs, 32)
	}
	return runs
}

// sortByStartWord returns a copy of runs, stably sorted by the 32 bits of start from shift on.
func sortByStartWord(runs []timedRun, shift int) []timedRun {
	sorter, sorted := radix.Sorter{Keys: make([]radix.Key, len(runs))}, make([]timedRun, len(runs))
	for index := range runs {
		sorter.Keys[index] = radix.NewKey(uint32(runs[index].start>>shift), uint32(index))
	}
	sorter.SortKeys()
	for index, key := range sorter.Keys {
		sorted[index] = runs[key.GetValue()]
	}
	return sorted
}

// MaxRetractionSpan bounds MaxTime - MinTime of RetractSamples.
const MaxRetractionSpan = topology.PaneWidth

// addRetractions may add a deletion of at most MaxRetractionSpan too.
func (s *LateSearch) addRetractions(inputs Set) {
	for _, d := range inputs.Deletions {
		bounds := EmptyTimeRange
		s.extendIfMatching(&bounds, blockfile.LateSample{Timestamp: min(max(d.MinTime, s.MinTime), d.MaxTime), Tag: d.Tag})
		s.extendIfMatching(&bounds, blockfile.LateSample{Timestamp: max(min(d.MaxTime, s.MaxTime), d.MinTime), Tag: d.Tag})
		if d.IsPending || bounds == EmptyTimeRange || d.MaxTime-d.MinTime > MaxRetractionSpan {
			continue
		}
		for id := range d.IDs.All {
			if metric, found := inputs.Index.FindMetric(id); found && (!s.HasMetric || metric == s.Metric) {
				s.runs = appendTimedID(s.runs, id, bounds)
			}
		}
	}
}
