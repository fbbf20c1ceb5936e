package operator

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/operator/local"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// lateChangeKey identifies the changes of one metric, or with an empty name of all, between two epochs.
type lateChangeKey struct {
	instanceID store.InstanceID
	metricName string
	from, to   topology.Epoch
}

// lateChangeCacheDivisor gives the share of the budget for lists of late changes. The repeated
// queries of one epoch mostly need the same lists.
const lateChangeCacheDivisor = 1024

// getLateChanges is Reader.ListLateChanges, at most once per call.
func (c *call) getLateChanges(reader *store.Reader, key lateChangeKey) ([]store.LateChange, error) {
	list, found := c.knownChanges.Load(key)
	if !found {
		list, _ = c.knownChanges.LoadOrStore(key, sync.OnceValues(func() ([]store.LateChange, error) { return c.loadLateChanges(reader, key, &c.sharedWork) }))
	}
	return list.(func() ([]store.LateChange, error))()
}

// loadLateChanges shares its result with other calls. It adds the work of a search to counter.
func (e *Evaluator) loadLateChanges(reader *store.Reader, key lateChangeKey, counter *sharedCounter) ([]store.LateChange, error) {
	if changes, found := e.lateChanges.Get(key); found {
		return changes, nil
	}
	changes, err := reader.ListLateChanges(key.metricName, key.from, key.to)
	counter.addSelection(0, 1+len(changes), lateChangeWeight)
	if err == nil && len(changes) > 0 {
		e.lateChanges.Put(key, changes, int64(len(changes))*int64(unsafe.Sizeof(changes[0])))
	}
	return changes, err
}

// searchChanges returns the index of the first of changes, which ascend, from a series on.
func searchChanges(changes []store.LateChange, id store.SeriesID) (index int, found bool) {
	return slices.BinarySearchFunc(changes, id, func(change store.LateChange, id store.SeriesID) int { return cmp.Compare(change.ID, id) })
}

// visitChangedRows calls visit for each of changes, which ascend, whose series is in ids, with its index there.
func visitChangedRows(changes []store.LateChange, ids []store.SeriesID, visit func(row int, minTime int64)) {
	// No series in [unchangedFrom, unchangedTo) has a change. The ids mostly ascend.
	var unchangedFrom, unchangedTo store.SeriesID
	for row := 0; row < len(ids) && len(changes) > 0; row++ {
		id := ids[row]
		if id >= unchangedFrom && id < unchangedTo {
			continue
		}
		index, found := searchChanges(changes, id)
		if found {
			visit(row, changes[index].MinTime)
		}
		unchangedFrom, unchangedTo = 0, store.NoSeries
		if index > 0 {
			unchangedFrom = changes[index-1].ID + 1
		}
		if index < len(changes) {
			unchangedTo = changes[index].ID
		}
	}
}

// partitionChanges has the late changes since Partition.Previous, for each corrected metric that has any.
type partitionChanges map[string]metricChanges

type metricChanges struct {
	changes []store.LateChange // ascending by series
	samples local.TimeRange
}

func (p partitionChanges) affects(bases local.BaseSet) bool {
	return slices.ContainsFunc(bases.Bases, func(base []*labels.Matcher) bool { return p[compiler.FindMetricName(base)].changes != nil })
}

// readLateChanges sets c.changes. expressions is parallel to requests.
func (c *call) readLateChanges(requests []Request, expressions []*expression) error {
	metricNames := map[string]bool{}
	for i, x := range expressions {
		if x != nil && requests[i].CorrectionSteps.Count > 0 {
			for _, leaf := range x.Leaves {
				metricNames[leaf.Shape.Name] = true
			}
		}
	}
	if len(metricNames) == 0 {
		return nil
	}
	c.changes = make([]partitionChanges, len(c.partitions))
	errs := make([]error, len(c.partitions))
	err := c.task.Run(c.ctx, len(c.partitions), func(index int) {
		if c.partitions[index].Previous != nil {
			c.changes[index], errs[index] = c.readPartitionChanges(&c.partitions[index], metricNames)
		}
	})
	return errors.Join(append(errs, err)...)
}

func (c *call) readPartitionChanges(partition *Partition, metricNames map[string]bool) (partitionChanges, error) {
	result := partitionChanges{}
	for name := range metricNames {
		changes, err := c.getLateChanges(partition.Reader, lateChangeKey{partition.Reader.GetInstanceID(), name, partition.Previous.Epoch(), partition.Reader.Epoch()})
		if err != nil {
			return nil, err
		}
		if len(changes) > 0 {
			result[name] = metricChanges{changes, getChangedRange(changes)}
		}
	}
	return result, nil
}

func listChangedSeries(changes []store.LateChange) []store.SeriesID {
	ids := make([]store.SeriesID, len(changes))
	for i, change := range changes {
		ids[i] = change.ID
	}
	return ids
}

func getChangedRange(changes []store.LateChange) local.TimeRange {
	samples := local.EmptyRange
	for _, change := range changes {
		samples = samples.Unite(local.TimeRange{MinTime: change.MinTime, MaxTime: change.MaxTime})
	}
	return samples
}

// listChanges returns the changes of the series of bases. Those of one base are ascending.
func (p partitionChanges) listChanges(reader *store.Reader, bases local.BaseSet) (result []store.LateChange) {
	for _, base := range bases.Bases {
		changes := slices.Clone(p[compiler.FindMetricName(base)].changes)
		// That includes the name, since the store compares only its hash.
		for _, matcher := range base {
			changes = filterChanges(reader, changes, matcher)
		}
		result = append(result, changes...)
	}
	return result
}

// filterChanges removes, in place, the changes whose series fail matcher.
func filterChanges(reader *store.Reader, changes []store.LateChange, matcher *labels.Matcher) []store.LateChange {
	matched := changes[:0]
	local.VisitLabelValues(reader, listChangedSeries(changes), matcher.Name, matcher.Matches, func(position int, isMatched bool) {
		if isMatched {
			matched = append(matched, changes[position])
		}
	})
	return matched
}
