package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"panedb/internal/sliceutil"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/index"
	"panedb/internal/store/radix"
	"panedb/internal/topology"
)

// lateFilter removes from scanned batches the late samples that an epoch does not show.
type lateFilter struct {
	visible scannedSeries
	// visible.Timestamps are the timestamps of sourceToken without hidden, and
	// hiddenIndexes lists, ascending, where those were.
	sourceToken   uint64
	hidden        []blockfile.LateSample
	hiddenIndexes []int
}

// hideLateSamples returns batch without batch.late.
func (f *lateFilter) hideLateSamples(batch *scannedSeries) *scannedSeries {
	visible := &f.visible
	if batch.Token != f.sourceToken || !slices.Equal(batch.late, f.hidden) {
		f.sourceToken, f.hidden, f.hiddenIndexes = batch.Token, append(f.hidden[:0], batch.late...), f.hiddenIndexes[:0]
		for _, sample := range batch.late {
			if index, found := slices.BinarySearch(batch.Timestamps, sample.Timestamp); found {
				f.hiddenIndexes = append(f.hiddenIndexes, index)
			}
		}
		slices.Sort(f.hiddenIndexes)
		// These tokens count down from the maximum, so they differ from the scanner's.
		visible.Timestamps, visible.Token = appendExcept(visible.Timestamps[:0], batch.Timestamps, f.hiddenIndexes), visible.Token-1
	}
	visible.copyValuesExcept(batch, f.hiddenIndexes)
	return visible
}

// copyValuesExcept copies the series of batch without the samples at the ascending indexes.
func (s *scannedSeries) copyValuesExcept(batch *scannedSeries, indexes []int) {
	s.Values, s.histograms = s.Values[:0], nil
	for index := range batch.SeriesCount {
		s.Values = appendExcept(s.Values, batch.GetValues(index), indexes)
	}
	if batch.histograms != nil {
		s.histograms = appendExcept(nil, batch.histograms, indexes)
	}
	s.MayHaveNaN, s.SeriesCount = batch.MayHaveNaN, batch.SeriesCount
}

// appendExcept appends the elements of input that are not at the ascending indexes.
func appendExcept[T any](output, input []T, indexes []int) []T {
	start := 0
	for _, index := range indexes {
		output, start = append(output, input[start:index]...), index+1
	}
	return append(output, input[start:]...)
}

// ListLateChanges returns, ascending by ID, the series of a metric with samples at or before
// from.Watermark that are visible at the epoch to and not at from, or that RetractSamples has removed in between.
// It may add those of a metric
// whose name has the same hash, and an empty name selects all metrics. to may be newer than the
// Reader's epoch. The cost follows the listed series.
func (r *Reader) ListLateChanges(metricName string, from, to topology.Epoch) (_ []LateChange, err error) {
	if to.Number > r.epoch.Number {
		r, err = r.store.OpenReader(to, r.tenant)
		if err != nil {
			return nil, err
		}
		defer r.Close()
	}
	defer r.guardFaults().finish(&err)
	if r.expiredNumber > 0 && from.Number <= r.expiredNumber {
		return nil, ErrEpochUnavailable.Errorf("epoch %d is older than the oldest readable epoch %d", from.Number, r.expiredNumber+1)
	}
	search := lateSearch{minTag: max(from.Number, 1), endTag: to.Number, metric: index.HashMetricName(r.tenant, metricName), hasMetric: metricName != ""}
	search.minTime, search.maxTime = r.clampRange(r.barrier.cutoff, from.Watermark)
	for _, head := range r.view.heads {
		search.addHead(r.view, head)
	}
	for _, block := range r.view.blocks {
		if block.MaxTag >= search.minTag {
			search.addBlock(block)
		}
	}
	search.addRetractions(r.view)
	return r.keepTenantChanges(combineLateRuns(search.runs)), nil
}

// lateSearch collects the series with a sample in a time range and a tag in [minTag, endTag).
type lateSearch struct {
	timeRange
	minTag, endTag uint64
	// metric restricts the search if hasMetric is set.
	metric    uint32
	hasMetric bool
	runs      []timedRun
}

func (s *lateSearch) extendIfMatching(bounds *timeRange, sample blockfile.LateSample) {
	if sample.Tag >= s.minTag && sample.Tag < s.endTag && sample.Timestamp >= s.minTime && sample.Timestamp <= s.maxTime {
		bounds.extend(sample.Timestamp, sample.Timestamp)
	}
}

// addLateEntry records that a late sample has moved a series from parent to node.
func (h *head) addLateEntry(id SeriesID, parent, node uint32) {
	if previous := h.nodes.Get(parent); previous.getTag() == h.nodes.Get(node).getTag() {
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

// listLastEntries links the entries of h below s.endTag, and returns the last of each searched metric.
func (s *lateSearch) listLastEntries(v *view, h *head) []uint32 {
	x := &h.lateMetrics
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.lastEntries == nil {
		x.lastEntries = map[uint32]uint32{}
	}
	for count := h.lateCount.Load(); x.linkedCount < count; x.linkedCount++ {
		entry := h.lateLog.Get(x.linkedCount + 1)
		if h.nodes.Get(entry.node).getTag() >= s.endTag {
			break // v may lack the series of later entries.
		}
		if metric, found := v.findMetric(entry.id); found {
			entry.previous, x.lastEntries[metric] = x.lastEntries[metric], x.linkedCount+1
		}
	}
	if s.hasMetric {
		return []uint32{x.lastEntries[s.metric]}
	}
	return slices.Collect(maps.Values(x.lastEntries))
}

func (s *lateSearch) addHead(v *view, h *head) {
	for _, reference := range s.listLastEntries(v, h) {
		s.addLinkedEntries(h, reference)
	}
}

// addLinkedEntries adds the entry at reference and the earlier ones of its metric.
func (s *lateSearch) addLinkedEntries(h *head, reference uint32) {
	// bounds covers the nodes from first to last, which the series of a scrape share.
	var first, last uint32
	var bounds timeRange
	for ; reference != 0; reference = h.lateLog.Get(reference).previous {
		entry := h.lateLog.Get(reference)
		node, newest := h.nodes.Get(entry.node), entry.node
		if node.getTag() < s.minTag {
			return
		} else if node.getTag() >= s.endTag {
			continue
		}
		if atomic.LoadUint32(&node.isContinued) != 0 {
			newest = cellState(h.findCell(entry.id).Load()).getNode()
		}
		if entry.node != first || newest != last {
			first, last, bounds = entry.node, newest, emptyTimeRange
			for ; newest != node.parent; newest = h.nodes.Get(newest).parent {
				key := h.nodes.Get(newest).sampleKey
				s.extendIfMatching(&bounds, blockfile.LateSample{Timestamp: key.timestamp, Tag: key.getTag()})
			}
		}
		if bounds != emptyTimeRange {
			s.runs = appendTimedID(s.runs, entry.id, bounds)
		}
	}
}

func (s *lateSearch) addBlock(b *block) {
	b.file.Map()
	boundsByList := map[uint32]timeRange{}
	start, end := 0, b.RowCount
	if s.hasMetric {
		start, end = b.FindMetricRows(s.metric)
	}
	for start < end {
		late, firstRow := b.FindLateRows(uint32(start)), start
		start = min(int(late.End), end)
		if late.List == blockfile.NoLateList {
			continue
		}
		bounds, found := boundsByList[late.List]
		if !found {
			bounds = emptyTimeRange
			b.VisitLateList(late.List, s.minTag, func(sample blockfile.LateSample) { s.extendIfMatching(&bounds, sample) })
			boundsByList[late.List] = bounds
		}
		if bounds == emptyTimeRange {
			continue
		}
		b.VisitRuns(firstRow, start, func(run blockfile.RowRun) {
			for offset := range SeriesID(run.RowCount) {
				s.runs = appendTimedID(s.runs, run.ID+offset, bounds)
			}
		})
	}
}

// timedRun is one time range of each of the series from start up to end, as scrapes give.
type timedRun struct {
	timeRange
	start, end SeriesID
}

// appendTimedID adds a series to runs. It extends the last run at either end if it can.
func appendTimedID(runs []timedRun, id SeriesID, bounds timeRange) []timedRun {
	if len(runs) > 0 && runs[len(runs)-1].timeRange == bounds {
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
	var end SeriesID
	for _, run := range runs {
		count, end = count+int(max(run.end, end)-max(run.start, end)), max(run.end, end)
	}
	changes, end := make([]LateChange, 0, count), 0
	for _, run := range runs {
		// The series from run.start up to end are the last of changes.
		for id := run.start; id < min(run.end, end); id++ {
			change := &changes[len(changes)-int(end-id)]
			change.MinTime, change.MaxTime = min(change.MinTime, run.minTime), max(change.MaxTime, run.maxTime)
		}
		for end = max(end, run.start); end < run.end; end++ {
			changes = append(changes, LateChange{end, run.minTime, run.maxTime})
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
