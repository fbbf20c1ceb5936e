package operator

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
	// names is sorted. It lists the elements if isListed is set, else the exceptions.
	names    []string
	isListed bool
}

func (s nameSet) contains(name string) bool {
	return slices.Contains(s.names, name) == s.isListed && !schema.IsMetadataLabel(name)
}

func (s nameSet) intersect(other nameSet) nameSet {
	result := nameSet{slices.Concat(s.names, other.names), s.isListed || other.isListed}
	if result.isListed {
		result.names = slices.DeleteFunc(result.names, func(name string) bool { return !s.contains(name) || !other.contains(name) })
	}
	slices.Sort(result.names)
	result.names = slices.Compact(result.names)
	return result
}

// shardKey is the labels that every join, aggregation and label rewrite of an expression
// matches on and leaves unchanged. Series that differ in them never affect each other, so
// even one instance can be split into shards. It always includes the partition label.
type shardKey struct {
	nameSet
	id             identity
	partitionLabel string
}

func newShardKey(names nameSet, partitionLabel string) *shardKey {
	return &shardKey{names, newIdentity("key %t %q", names.isListed, names.names), partitionLabel}
}

// getID is the zero identity for a nil key.
func (k *shardKey) getID() identity {
	if k == nil {
		return identity{}
	}
	return k.id
}

func (k *shardKey) reduceToInstance() *shardKey {
	return newShardKey(nameSet{[]string{k.partitionLabel}, true}, k.partitionLabel)
}

// keyHash stands for the shardKey of one series. A collision only keeps unrelated series together.
type keyHash uint32

const partitionLabelBit keyHash = 1

func (h keyHash) hasPartitionLabel() bool { return h&partitionLabelBit != 0 }

// hashLabel returns a term of the sum that is the hash of a key.
func (k *shardKey) hashLabel(name, value string, seed int) keyHash {
	hash := keyHash(xxh3.HashStringSeed(value, uint64(seed))) &^ partitionLabelBit
	if name == k.partitionLabel && value != "" {
		hash |= partitionLabelBit
	}
	return hash
}

func (k *shardKey) hashSeries(reader *store.Reader, ids []store.SeriesID) []keyHash {
	hashes := make([]keyHash, len(ids))
	if k.isListed {
		for seed, name := range k.names {
			hashValue := func(value string) keyHash { return k.hashLabel(name, value, seed) }
			visitLabelValues(reader, ids, name, hashValue, func(position int, hash keyHash) { hashes[position] += hash })
		}
		return hashes
	}
	scratch := acquireLabelScratch()
	defer scratch.release()
	keepKeyLabels := vector.NewGrouping(k.names, true)
	for first := 0; first < len(ids); first += maxKeyedShardSeries {
		scratch.table.Load(reader, ids[first:min(first+maxKeyedShardSeries, len(ids))])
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

// narrowSelection returns matchers that every series with the key of one of ids satisfies.
// It uses the partition label, the labels with one value, and the label with the most.
func (k *shardKey) narrowSelection(reader *store.Reader, ids []store.SeriesID) (matchers []*labels.Matcher) {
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
		visitLabelValues(reader, ids, label.Name, func(value string) bool { values[value] = true; return true }, func(int, bool) {})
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
