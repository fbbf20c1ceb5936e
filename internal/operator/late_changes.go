package operator

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// lateChanges is the changes of one partition between two epochs.
type lateChanges struct {
	all []store.LateChange // ascending by series
	to  topology.Epoch

	indexMutex sync.Mutex
	// byName is set once, by indexByName. The empty name maps to the changes of all metrics.
	byName map[string]*changeList
}

// changeList is ascending positions in lateChanges.all, and the range of their samples.
type changeList struct {
	positions []int32
	samples   timeRange
}

// changeChain is the changes between consecutive epochs. A series can be in several
// elements, and the later ones include samples after the watermark of the first epoch.
type changeChain []*lateChanges

// getMetricRange returns the range of the late samples of a metric. It requires indexByName.
func (c changeChain) getMetricRange(name string) timeRange {
	samples := emptyRange
	for _, changes := range c {
		if list := changes.byName[name]; list != nil {
			samples = samples.unite(list.samples)
		}
	}
	return samples
}

// visitChangedRows calls visit for each change of a series in ids, with its index there.
func (c changeChain) visitChangedRows(ids []store.SeriesID, visit func(row int, minTime int64)) {
	for _, changes := range c {
		// No series in [unchangedFrom, unchangedTo) has a change. The ids mostly ascend.
		var unchangedFrom, unchangedTo store.SeriesID
		for row := 0; row < len(ids) && len(changes.all) > 0; row++ {
			id := ids[row]
			if id >= unchangedFrom && id < unchangedTo {
				continue
			}
			index, found := slices.BinarySearchFunc(changes.all, id, func(change store.LateChange, id store.SeriesID) int { return cmp.Compare(change.ID, id) })
			if found {
				visit(row, changes.all[index].MinTime)
			}
			unchangedFrom, unchangedTo = 0, store.NoSeries
			if index > 0 {
				unchangedFrom = changes.all[index-1].ID + 1
			}
			if index < len(changes.all) {
				unchangedTo = changes.all[index].ID
			}
		}
	}
}

func (c changeChain) affects(bases baseSet) bool {
	return slices.ContainsFunc(bases.bases, func(base []*labels.Matcher) bool { return !c.getMetricRange(compiler.FindMetricName(base)).isEmpty() })
}

// listMetricChanges returns, ascending, one change for each series of a metric that has a late sample up to maxTime.
func (c changeChain) listMetricChanges(name string, maxTime int64) (result []store.LateChange) {
	for _, changes := range c {
		list := changes.byName[name]
		for i := 0; list != nil && i < len(list.positions); i++ {
			if change := changes.all[list.positions[i]]; change.MinTime <= maxTime {
				result = append(result, change)
			}
		}
	}
	if len(c) == 1 {
		return result
	}
	slices.SortFunc(result, func(a, b store.LateChange) int { return cmp.Compare(a.ID, b.ID) })
	merged := result[:0]
	for _, change := range result {
		if last := len(merged) - 1; last >= 0 && merged[last].ID == change.ID {
			merged[last].MinTime, merged[last].MaxTime = min(merged[last].MinTime, change.MinTime), max(merged[last].MaxTime, change.MaxTime)
		} else {
			merged = append(merged, change)
		}
	}
	return merged
}

func (c *call) readLateChanges(requests []Request) error {
	if !slices.ContainsFunc(requests, func(request Request) bool { return request.CorrectionSteps.Count > 0 }) {
		return nil
	}
	c.changes = make([]changeChain, len(c.partitions))
	errs := make([]error, len(c.partitions))
	err := c.task.Run(c.ctx, len(c.partitions), func(index int) {
		partition := &c.partitions[index]
		if partition.Previous == nil {
			return
		}
		c.changes[index], errs[index] = c.getLateChanges(partition.ID, partition.Reader, partition.Previous.Epoch())
		for _, changes := range c.changes[index] {
			errs[index] = cmp.Or(errs[index], changes.indexByName(partition.Reader, &c.sharedWork))
		}
	})
	return errors.Join(append(errs, err)...)
}

func (l *lateChanges) indexByName(reader *store.Reader, counter *sharedCounter) error {
	l.indexMutex.Lock()
	defer l.indexMutex.Unlock()
	if l.byName != nil || len(l.all) == 0 {
		return nil
	}
	byName := map[string]*changeList{}
	getList := func(name string) *changeList {
		if byName[name] == nil {
			byName[strings.Clone(name)] = &changeList{samples: emptyRange}
		}
		return byName[name]
	}
	visitLabelValues(reader, listChangedSeries(l.all), model.MetricNameLabel, getList, func(position int, list *changeList) {
		list.positions, list.samples = append(list.positions, int32(position)), list.samples.unite(getChangedRange(l.all[position:][:1]))
	})
	if err := reader.Err(); err != nil {
		return err
	}
	positions := make([]int32, len(l.all))
	for position := range positions {
		positions[position] = int32(position)
	}
	byName[""], l.byName = &changeList{positions, getChangedRange(l.all)}, byName
	counter.addSelection(1, len(l.all), lateChangeWeight)
	return nil
}

func listChangedSeries(changes []store.LateChange) []store.SeriesID {
	ids := make([]store.SeriesID, len(changes))
	for i, change := range changes {
		ids[i] = change.ID
	}
	return ids
}

func getChangedRange(changes []store.LateChange) timeRange {
	samples := emptyRange
	for _, change := range changes {
		samples = samples.unite(timeRange{change.MinTime, change.MaxTime})
	}
	return samples
}

// listChanges returns the changes of the series of bases. Those of one base are ascending.
func (c changeChain) listChanges(reader *store.Reader, bases baseSet, maxTime int64) (result []store.LateChange) {
	for _, base := range bases.bases {
		name := compiler.FindMetricName(base)
		changes := c.listMetricChanges(name, maxTime)
		for _, matcher := range base {
			if name == "" || matcher.Name != model.MetricNameLabel {
				changes = filterChanges(reader, changes, matcher)
			}
		}
		result = append(result, changes...)
	}
	return result
}

// filterChanges removes, in place, the changes whose series fail matcher.
func filterChanges(reader *store.Reader, changes []store.LateChange, matcher *labels.Matcher) []store.LateChange {
	matched := changes[:0]
	visitLabelValues(reader, listChangedSeries(changes), matcher.Name, matcher.Matches, func(position int, isMatched bool) {
		if isMatched {
			matched = append(matched, changes[position])
		}
	})
	return matched
}
