package operator

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/operator/local"
	"panedb/internal/store"
	"panedb/internal/store/runs"
)

const (
	// shardPointCount is the target for series times steps of a shard: one
	// intermediate result then takes 512 KiB, and fits the L2 cache.
	shardPointCount = 64 << 10
	// maxShardSeries bounds a shard with few steps.
	maxShardSeries = 2048
	minShardSeries = 8
	// maxKeyedShardSeries is the same for a shard with a shardKey that is bound often: for
	// each call, or whenever one of its keys gains a series.
	maxKeyedShardSeries = 512
)

// shard is a set of series that can be evaluated by itself. Its series never change
// once a unit can see it.
type shard struct {
	ids []store.SeriesID // mostly in the order of Reader.GroupByProducer
	// keys is parallel to ids if the family has a shardKey, else nil.
	keys []local.KeyHash
	// epochNumber is, for a cached shard, an epoch that knows all its series.
	epochNumber uint64
	// hasGrowingKeys says that a key of the shard, or of a predecessor, has gained a series.
	hasGrowingKeys bool

	// mutex guards the remaining fields, which only a cached shard uses.
	mutex        sync.Mutex
	bindings     []*binding // by shapeSlot.index
	bindingBytes int64
	lookaheads   []*cachedLookahead
	// idRange is empty until getIDRange.
	idRange runs.Run
}

// getIDRange returns an interval that holds s.ids. It spares a search of ids that are not in the CPU cache.
func (s *shard) getIDRange() runs.Run {
	if s.idRange.End == 0 {
		s.idRange = runs.Run{Start: slices.Min(s.ids), End: slices.Max(s.ids) + 1}
	}
	return s.idRange
}

// lacksPartitionLabel is equal for all series of a shard. It is false without a shardKey.
func (s *shard) lacksPartitionLabel() bool { return len(s.keys) > 0 && !s.keys[0].HasPartitionLabel() }

func (s *shard) appendSeries(source *shard, position int) {
	s.ids = append(s.ids, source.ids[position])
	if source.keys != nil {
		s.keys = append(s.keys, source.keys[position])
	}
}

// isKnownTo is false if reader is older than one of the series. It would bind that without labels.
func (s *shard) isKnownTo(reader *store.Reader) bool {
	var buffer [32]labels.Label
	return reader.Epoch().Number >= s.epochNumber || len(reader.AppendLabels(buffer[:0], slices.Max(s.ids))) > 0
}

// sharder assigns series to shards.
type sharder struct {
	// key is nil if the series are independent of each other.
	key        *local.ShardKey
	targetSize int
}

// newSharder returns the sharder for evaluating stepCount steps.
func (f *family) newSharder(stepCount int) sharder {
	pointCount := shardPointCount
	if f.mode == rebuildMode {
		// All columns are computed before any is read.
		pointCount = max(2*shardPointCount/(1+max(len(f.program.columns), 1)), shardPointCount/4)
	}
	s := sharder{key: f.jobs[0].ShardKey, targetSize: min(max(pointCount/stepCount, minShardSeries), maxShardSeries)}
	if f.state == nil { // A pass has at least one step.
		s.targetSize = min(s.targetSize, max(f.passPointCount, minShardSeries))
	}
	if s.key != nil && f.state == nil {
		s.targetSize = min(s.targetSize, maxKeyedShardSeries)
	}
	return s
}

// splitSeries returns shards for one evaluation of ascending ids. Reading one label is
// cheaper than hashing a whole key, so it divides only the instances that exceed a shard.
func (s sharder) splitSeries(reader *store.Reader, ids []store.SeriesID) (shards []*shard) {
	all := &shard{ids: reader.GroupByProducer(ids)}
	if s.key == nil {
		return s.packShards(all)
	}
	instanceKey := s.key.ReduceToInstance()
	all.keys = instanceKey.HashSeries(reader, all.ids)
	for _, packed := range s.packShards(all) {
		if len(packed.ids) <= max(2*s.targetSize, maxKeyedShardSeries) || s.key.ID == instanceKey.ID {
			shards = append(shards, packed)
			continue
		}
		packed.keys = s.key.HashSeries(reader, packed.ids)
		shards = append(shards, s.packShards(packed)...)
	}
	return shards
}

// packShards divides series in order, except that those with equal keys stay together.
// Only a shard with a single key exceeds targetSize.
func (s sharder) packShards(all *shard) (shards []*shard) {
	if all.keys == nil {
		for chunk := range slices.Chunk(all.ids, s.targetSize) {
			shards = append(shards, &shard{ids: chunk})
		}
		return shards
	}
	numbers, sizes := numberKeys(all.keys)
	targets := make([]*shard, len(sizes))
	// Series with and without the partition label fill different shards.
	var open [2]struct {
		shard *shard
		size  int
	}
	for position, number := range numbers {
		if targets[number] == nil {
			current := &open[all.keys[position]&local.PartitionLabelBit]
			if current.shard == nil || current.size+sizes[number] > s.targetSize {
				capacity := max(sizes[number], min(s.targetSize, len(numbers)-position))
				current.shard, current.size = &shard{ids: make([]store.SeriesID, 0, capacity), keys: make([]local.KeyHash, 0, capacity)}, 0
				shards = append(shards, current.shard)
			}
			targets[number], current.size = current.shard, current.size+sizes[number]
		}
		targets[number].appendSeries(all, position)
	}
	return shards
}

// numberKeys numbers the distinct keys in order of first use, and counts the uses of each.
func numberKeys(keys []local.KeyHash) (numbers []int32, counts []int) {
	numbers = make([]int32, len(keys))
	numbersByKey := map[local.KeyHash]int32{}
	var number int32
	for position, key := range keys {
		if position == 0 || key != keys[position-1] {
			var found bool
			number, found = numbersByKey[key]
			if !found {
				number, counts = int32(len(counts)), append(counts, 0)
				numbersByKey[key] = number
			}
		}
		numbers[position] = number
		counts[number]++
	}
	return numbers, counts
}
