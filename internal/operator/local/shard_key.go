package local

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"

	"panedb/internal/operator/vector"
	"panedb/internal/store"
)

// nameSet is a set of label names. It never holds __name__, __type__ or __unit__.
// The zero value holds all others.
type nameSet struct {
	// Names is sorted. It lists the elements if isListed is set, else the exceptions.
	Names    []string
	IsListed bool
}

func (s nameSet) contains(name string) bool {
	return slices.Contains(s.Names, name) == s.IsListed && !schema.IsMetadataLabel(name)
}

func (s nameSet) intersect(other nameSet) nameSet {
	result := nameSet{slices.Concat(s.Names, other.Names), s.IsListed || other.IsListed}
	if result.IsListed {
		result.Names = slices.DeleteFunc(result.Names, func(name string) bool { return !s.contains(name) || !other.contains(name) })
	}
	slices.Sort(result.Names)
	result.Names = slices.Compact(result.Names)
	return result
}

// ShardKey is the labels that every join, aggregation and label rewrite of an expression
// matches on and leaves unchanged. Series that differ in them never affect each other, so
// even one instance can be split into shards. It always includes the partition label.
type ShardKey struct {
	nameSet
	ID             Identity
	partitionLabel string
}

func newShardKey(names nameSet, partitionLabel string) *ShardKey {
	return &ShardKey{names, newIdentity("key %t %q", names.IsListed, names.Names), partitionLabel}
}

// GetID is the zero identity for a nil key.
func (k *ShardKey) GetID() Identity {
	if k == nil {
		return Identity{}
	}
	return k.ID
}

func (k *ShardKey) ReduceToInstance() *ShardKey {
	return newShardKey(nameSet{[]string{k.partitionLabel}, true}, k.partitionLabel)
}

// KeyHash stands for the shardKey of one series. A collision only keeps unrelated series together.
type KeyHash uint32

const PartitionLabelBit KeyHash = 1

func (h KeyHash) HasPartitionLabel() bool { return h&PartitionLabelBit != 0 }

// hashLabel returns a term of the sum that is the hash of a key.
func (k *ShardKey) hashLabel(name, value string, seed int) KeyHash {
	hash := KeyHash(xxh3.HashStringSeed(value, uint64(seed))) &^ PartitionLabelBit
	if name == k.partitionLabel && value != "" {
		hash |= PartitionLabelBit
	}
	return hash
}

func (k *ShardKey) HashSeries(reader *store.Reader, ids []store.SeriesID) []KeyHash {
	hashes := make([]KeyHash, len(ids))
	if k.IsListed {
		for seed, name := range k.Names {
			hashValue := func(value string) KeyHash { return k.hashLabel(name, value, seed) }
			VisitLabelValues(reader, ids, name, hashValue, func(position int, hash KeyHash) { hashes[position] += hash })
		}
		return hashes
	}
	scratch := acquireLabelScratch()
	defer scratch.release()
	keepKeyLabels := vector.NewGrouping(k.Names, true)
	for first := 0; first < len(ids); first += labelBatchLength {
		scratch.table.Load(reader, ids[first:min(first+labelBatchLength, len(ids))])
		scratch.rows, scratch.ends = scratch.table.ReadRows(scratch.rows[:0], scratch.ends[:0])
		var start int32
		for offset, end := range scratch.ends {
			for seed, label := range keepKeyLabels(scratch.rows[start:end]) {
				hashes[first+offset] += k.hashLabel(label.Name, label.Value, seed)
			}
			start = end
		}
	}
	return hashes
}

// NarrowSelection returns matchers that every series with the key of one of ids satisfies.
// It uses the partition label, the labels with one value, and the label with the most.
func (k *ShardKey) NarrowSelection(reader *store.Reader, ids []store.SeriesID) (matchers []*labels.Matcher) {
	// Above these, selecting the whole metric costs less than compiling and applying matchers.
	const maxSeriesCount, maxValueCount = 4096, 64
	if len(ids) > maxSeriesCount {
		return nil
	}
	var widestName string
	var widestValues map[string]bool
	for _, label := range reader.AppendLabels(nil, ids[0]) {
		if !k.contains(label.Name) {
			continue
		}
		values := map[string]bool{}
		VisitLabelValues(reader, ids, label.Name, func(value string) bool { values[value] = true; return true }, func(int, bool) {})
		switch {
		case len(values) > maxValueCount:
		case len(values) == 1 || label.Name == k.partitionLabel:
			matchers = appendSetMatcher(matchers, label.Name, values)
		case len(values) > len(widestValues):
			widestName, widestValues = label.Name, values
		}
	}
	if widestValues != nil {
		matchers = appendSetMatcher(matchers, widestName, widestValues)
	}
	return matchers
}
