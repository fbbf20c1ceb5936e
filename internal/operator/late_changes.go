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

const (
	// lateChangeCacheBytes bounds the lists of late changes that are kept.
	lateChangeCacheBytes = 64 << 20
	// keptEpochCount is the number of newest epochs whose lists are kept.
	keptEpochCount = 3
)

// lateChangeCache reads each list of late changes once, for all calls between the same two epochs.
type lateChangeCache struct {
	lists *budget.Cache[lateChangeKey, *lateChanges]
	// stripes, by partition, make concurrent units wait for one read.
	stripes [64]lateChangeStripe
}

type lateChangeStripe struct {
	mutex sync.Mutex
	keys  []lateChangeKey
}

type lateChangeKey struct {
	partition topology.PartitionID
	from, to  topology.Epoch
}

func newLateChangeCache(memory *budget.Budget) *lateChangeCache {
	return &lateChangeCache{lists: budget.NewCache[lateChangeKey, *lateChanges](memory, "late changes", lateChangeCacheBytes)}
}

// addList also removes the lists of old epochs. It requires the mutex of stripe.
func (c *lateChangeCache) addList(stripe *lateChangeStripe, key lateChangeKey, changes *lateChanges) {
	stripe.keys = append(slices.DeleteFunc(stripe.keys, func(old lateChangeKey) bool {
		isOld := old.to.Number+keptEpochCount <= key.to.Number
		if isOld {
			c.lists.Remove(old)
		}
		return isOld || old == key
	}), key)
	const changeBytes = 32 // including its entry in byName
	c.lists.Put(key, changes, int64(changeBytes*len(changes.all)))
}

// getLateChanges returns the changes between from and the epoch of reader. The call
// keeps them too, in case they do not fit the cache.
func (c *call) getLateChanges(partition topology.PartitionID, reader *store.Reader, from topology.Epoch) (*lateChanges, error) {
	key, cache := lateChangeKey{partition, from, reader.Epoch()}, c.lateChanges
	stripe := &cache.stripes[int(partition)%len(cache.stripes)]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if known, found := c.knownChanges.Load(key); found {
		return known.(*lateChanges), nil
	}
	changes, found := cache.lists.Get(key)
	if !found {
		all, err := reader.LateChanges(from)
		if err != nil {
			return nil, err
		}
		changes = &lateChanges{all: all}
		cache.addList(stripe, key, changes)
		c.sharedWork.addSelection(1, len(all), lateChangeWeight)
	}
	c.knownChanges.Store(key, changes)
	return changes, nil
}

// lateChanges is the changes of one partition between two epochs.
type lateChanges struct {
	all []store.LateChange // ascending by series

	indexMutex sync.Mutex
	// byName is set once, by indexByName. The empty name maps to the changes of all metrics.
	byName map[string]*changeList
}

// changeList is ascending positions in lateChanges.all, and the range of their samples.
type changeList struct {
	positions []int32
	samples   timeRange
}

// findMetric returns nil if the metric has no change. It requires indexByName, unless l is nil.
func (l *lateChanges) findMetric(name string) *changeList {
	if l == nil {
		return nil
	}
	return l.byName[name]
}

func (l *lateChanges) affects(bases baseSet) bool {
	return slices.ContainsFunc(bases.bases, func(base []*labels.Matcher) bool { return l.findMetric(compiler.FindMetricName(base)) != nil })
}

func (c *call) readLateChanges(requests []Request) error {
	if !slices.ContainsFunc(requests, func(request Request) bool { return request.CorrectionSteps.Count > 0 }) {
		return nil
	}
	c.changes = make([]*lateChanges, len(c.partitions))
	errs := make([]error, len(c.partitions))
	err := c.task.Run(c.ctx, len(c.partitions), func(index int) {
		partition := &c.partitions[index]
		if partition.Previous == nil {
			return
		}
		c.changes[index], errs[index] = c.getLateChanges(partition.ID, partition.Reader, partition.Previous.Epoch())
		if errs[index] == nil {
			errs[index] = c.changes[index].indexByName(partition.Reader, &c.sharedWork)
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
func (l *lateChanges) listChanges(reader *store.Reader, bases baseSet) (result []store.LateChange) {
	for _, base := range bases.bases {
		name := compiler.FindMetricName(base)
		list := l.findMetric(name)
		if list == nil {
			continue
		}
		changes := make([]store.LateChange, len(list.positions))
		for i, position := range list.positions {
			changes[i] = l.all[position]
		}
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
