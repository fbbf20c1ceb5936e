package operator

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// lateChangeCacheBytes bounds the lists of late changes that are kept.
const lateChangeCacheBytes = 64 << 20

// lateChangeCache reads each list of late changes once, for all calls between the same two epochs.
type lateChangeCache struct {
	lists *budget.Cache[lateChangeKey, lateChanges]
	// readMutexes, by partition, make concurrent units wait for one read.
	readMutexes [64]sync.Mutex
}

type lateChangeKey struct {
	partition topology.PartitionID
	from, to  topology.Epoch
}

func newLateChangeCache(memory *budget.Budget) *lateChangeCache {
	return &lateChangeCache{lists: budget.NewCache[lateChangeKey, lateChanges](memory, "late changes", lateChangeCacheBytes)}
}

// getLateChanges returns the changes between from and the epoch of reader, which no caller
// may modify. The call keeps them too, in case they do not fit the cache.
func (c *call) getLateChanges(partition topology.PartitionID, reader *store.Reader, from topology.Epoch) (lateChanges, error) {
	key, cache := lateChangeKey{partition, from, reader.Epoch()}, c.lateChanges
	mutex := &cache.readMutexes[int(partition)%len(cache.readMutexes)]
	mutex.Lock()
	defer mutex.Unlock()
	if known, found := c.knownChanges.Load(key); found {
		return known.(lateChanges), nil
	}
	index, found := cache.lists.Get(key)
	if !found {
		changes, err := reader.LateChanges(from)
		if err != nil {
			return nil, err
		}
		index = indexLateChanges(reader, changes)
		if err := reader.Err(); err != nil {
			return nil, err
		}
		// The minimum keeps the lists of old epochs, most of them empty, from accumulating.
		const changeBytes, minListBytes = 64, 8 << 10
		cache.lists.Put(key, index, max(int64(changeBytes*len(changes)), minListBytes))
	}
	c.knownChanges.Store(key, index)
	return index, nil
}

// changeList is late changes, ascending by series, and the range of their samples.
type changeList struct {
	changes []store.LateChange
	samples timeRange
}

// lateChanges maps a metric name to its changes in one partition. The empty name
// maps to the changes of all series.
type lateChanges map[string]*changeList

func (l lateChanges) affects(bases baseSet) bool {
	return slices.ContainsFunc(bases.bases, func(base []*labels.Matcher) bool { return l[compiler.FindMetricName(base)] != nil })
}

func (c *call) readLateChanges(requests []Request) error {
	if !slices.ContainsFunc(requests, func(request Request) bool { return request.CorrectionSteps.Count > 0 }) {
		return nil
	}
	c.changes = make([]lateChanges, len(c.partitions))
	errs := make([]error, len(c.partitions))
	err := c.task.Run(c.ctx, len(c.partitions), func(index int) {
		if partition := &c.partitions[index]; partition.Previous != nil {
			c.changes[index], errs[index] = c.getLateChanges(partition.ID, partition.Reader, partition.Previous.Epoch())
		}
	})
	return errors.Join(append(errs, err)...)
}

func indexLateChanges(reader *store.Reader, changes []store.LateChange) lateChanges {
	if len(changes) == 0 {
		return nil
	}
	index := lateChanges{"": {changes: changes}}
	getList := func(name string) *changeList {
		if name == "" {
			return nil
		} else if index[name] == nil {
			index[strings.Clone(name)] = &changeList{}
		}
		return index[name]
	}
	visitLabelValues(reader, listChangedSeries(changes), model.MetricNameLabel, getList, func(position int, list *changeList) {
		if list != nil {
			list.changes = append(list.changes, changes[position])
		}
	})
	for _, list := range index {
		list.samples = getChangedRange(list.changes)
	}
	return index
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
func (l lateChanges) listChanges(reader *store.Reader, bases baseSet) (result []store.LateChange) {
	for _, base := range bases.bases {
		name := compiler.FindMetricName(base)
		if l[name] == nil {
			continue
		}
		for _, change := range l[name].changes {
			if name != "" && len(base) == 1 || matchSeries(reader, change.ID, base) {
				result = append(result, change)
			}
		}
	}
	return result
}
