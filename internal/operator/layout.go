package operator

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/store"
)

const (
	// shardPointCount is the target for series times steps of a shard: one
	// intermediate result then takes 512 KiB, and fits the L2 cache.
	shardPointCount = 64 << 10
	// maxShardSeries bounds a shard with few steps.
	maxShardSeries = 2048
	// maxInstanceShardSeries is the same for a shard of whole instances, which is
	// bound again whenever one of its instances gains a series.
	maxInstanceShardSeries = 512
	// tailShardSeries is the size up to which the last shard takes new series.
	// It bounds the rows that are bound again because of one new series.
	tailShardSeries = 128
)

// shard is a set of series that can be evaluated by itself. Its series never change.
type shard struct {
	ids []store.SeriesID // in the order of Reader.GroupByProducer
	// lacksPartitionLabel marks the shard of the series without the partition label.
	lacksPartitionLabel bool

	mutex      sync.Mutex
	bindings   []*binding   // by shapeSlot.index
	bytes      atomic.Int64 // of the bindings
	lookaheads []*cachedLookahead
}

// sharder assigns series to shards.
type sharder struct {
	// partitionLabel is set if a shard must hold all series of its instances.
	partitionLabel string
	targetSize     int
	// shards is replaced, never modified, because running calls read it.
	shards []*shard
	// shardIndexes maps the hash of an instance to its shard. A collision only
	// puts two instances together.
	shardIndexes map[uint64]int32
}

// addSeries assigns ascending ids, none of which has been assigned before. A shard
// that gains a series is replaced by one without bindings.
func (s *sharder) addSeries(reader *store.Reader, ids []store.SeriesID) {
	if len(ids) == 0 {
		return
	}
	s.shards = slices.Clone(s.shards)
	if s.partitionLabel != "" {
		s.addInstances(reader, ids)
		return
	}
	if last := len(s.shards) - 1; last >= 0 && len(s.shards[last].ids) < tailShardSeries {
		ids, s.shards = uniteSorted(slices.Sorted(slices.Values(s.shards[last].ids)), ids), s.shards[:last]
	}
	for chunk := range slices.Chunk(reader.GroupByProducer(ids), s.targetSize) {
		s.shards = append(s.shards, &shard{ids: chunk})
	}
}

// instanceSeries is the series of one value of the partition label.
type instanceSeries struct {
	hash    uint64
	isEmpty bool
	ids     []store.SeriesID
}

// groupByInstance returns the instances in order of their first series.
func groupByInstance(reader *store.Reader, ids []store.SeriesID, partitionLabel string) (instances []instanceSeries) {
	indexes := map[string]int{}
	findInstance := func(value string) int {
		index, found := indexes[value]
		if !found {
			index, indexes[value] = len(instances), len(instances)
			instances = append(instances, instanceSeries{hash: xxh3.HashString(value), isEmpty: value == ""})
		}
		return index
	}
	visitLabelValues(reader, ids, partitionLabel, findInstance, func(position, index int) {
		instances[index].ids = append(instances[index].ids, ids[position])
	})
	return instances
}

func (s *sharder) addInstances(reader *store.Reader, ids []store.SeriesID) {
	if s.shardIndexes == nil {
		s.shardIndexes = map[uint64]int32{}
	}
	replaced := map[int32]bool{}
	for _, instance := range groupByInstance(reader, ids, s.partitionLabel) {
		index, found := s.shardIndexes[instance.hash]
		if !found {
			index = s.chooseShard(instance, replaced)
			s.shardIndexes[instance.hash] = index
		}
		if old := s.shards[index]; !replaced[index] {
			s.shards[index], replaced[index] = &shard{ids: slices.Clone(old.ids), lacksPartitionLabel: old.lacksPartitionLabel}, true
		}
		s.shards[index].ids = append(s.shards[index].ids, instance.ids...)
	}
	for index := range replaced {
		slices.Sort(s.shards[index].ids)
		s.shards[index].ids = reader.GroupByProducer(s.shards[index].ids)
	}
}

// chooseShard returns the shard for a new instance: the last one or a new one.
func (s *sharder) chooseShard(instance instanceSeries, replaced map[int32]bool) int32 {
	last, limit := int32(len(s.shards)-1), tailShardSeries
	if replaced[last] {
		limit = s.targetSize
	}
	if last >= 0 && !instance.isEmpty && !s.shards[last].lacksPartitionLabel && len(s.shards[last].ids)+len(instance.ids) <= limit {
		return last
	}
	s.shards = append(s.shards, &shard{lacksPartitionLabel: instance.isEmpty})
	return last + 1
}

// layout is the cached shards of one family in one partition. They hold every
// selected series, and some that have ended, which have no samples to scan.
type layout struct {
	mutex      sync.Mutex
	lastUsed   time.Time
	selections []*store.Selection
	// lookback is the longest time range asked for. Selecting it every time keeps
	// calls with different windows from changing the selections back and forth.
	lookback int64
	sharder  sharder
	members  []store.SeriesID // the series of all shards, ascending
	// changeBudget is the number of series that may begin or end before the
	// shards are built anew. It is random, so that layouts do not all do so at once.
	changeBudget int
	// lastSteps holds the two latest distinct times that were evaluated, the latest first.
	lastSteps [2]int64
}

// recordStep reports whether a slightly earlier step was evaluated before. That is not
// so for a hedged request, or for summaries whose panes outlast a lookahead.
func (l *layout) recordStep(step int64) bool {
	if step > l.lastSteps[0] {
		l.lastSteps = [2]int64{step, l.lastSteps[0]}
	}
	return l.lastSteps[0]-l.lastSteps[1] <= lookaheadIdleTimeout.Milliseconds()
}

// updateShards returns shards that hold every series of bases in the time range.
func (l *layout) updateShards(reader *store.Reader, bases baseSet, empty sharder, samples timeRange) []*shard {
	l.lastUsed, l.lookback = time.Now(), max(l.lookback, samples.maxTime-samples.minTime)
	isChanged := false
	for i, base := range bases.bases {
		if i == len(l.selections) {
			l.selections = append(l.selections, store.NewSelection(base))
		}
		isChanged = reader.UpdateSelection(l.selections[i], samples.maxTime-l.lookback, samples.maxTime) || isChanged
	}
	if !isChanged {
		return l.sharder.shards
	}
	var selected []store.SeriesID
	for _, selection := range l.selections {
		selected = uniteSorted(selected, selection.IDs)
	}
	added := subtractSorted(selected, l.members)
	endedCount := len(l.members) + len(added) - len(selected)
	if l.changeBudget -= len(added); l.changeBudget <= endedCount {
		l.sharder, l.members, added = empty, nil, selected
		l.changeBudget = len(selected)/4 + rand.IntN(len(selected)/4+1)
	}
	l.sharder.addSeries(reader, added)
	l.members = uniteSorted(l.members, added)
	return l.sharder.shards
}

// measureBytes requires that no call uses the layout.
func (l *layout) measureBytes() int64 {
	const layoutBytes, shardBytes, instanceBytes, idCopyCount = 512, 96, 24, 3
	total := int64(layoutBytes + 4*idCopyCount*len(l.members) + instanceBytes*len(l.sharder.shardIndexes))
	for _, s := range l.sharder.shards {
		total += shardBytes + int64(8*len(s.bindings)) + s.bytes.Load()
	}
	return total
}
