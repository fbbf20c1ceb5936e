package batch

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// SetReplicaLabels names the labels that identify a sender and are no part of a series.
func (b *Batch) SetReplicaLabels(names []string) {
	b.replicaLabels = names
	for _, name := range names {
		b.mayBeReplica[hashPrefix(GetNamePrefix(name))] = true
	}
}

// GetReplicaLabels returns the argument of SetReplicaLabels.
func (b *Batch) GetReplicaLabels() []string { return b.replicaLabels }

// MayBeReplicaLabel is false if no replica label has namePrefix.
func (b *Batch) MayBeReplicaLabel(namePrefix uint64) bool {
	return b.mayBeReplica[hashPrefix(namePrefix)]
}

// IsReplicaLabel reports whether name is one of those of SetReplicaLabels.
func (b *Batch) IsReplicaLabel(name []byte) bool {
	return slices.Contains(b.replicaLabels, wire.BorrowString(name))
}

// BindReplicaKey is BindKey for a key that has replica labels, all within
// replicas, a span of the key. It removes them in place, and sets series.Sender.
func (b *Batch) BindReplicaKey(series *Series, offset, length int, replicas Span, instance []byte) {
	if len(instance) > 0 {
		// The removal can overwrite instance.
		b.selectInstance(instance)
		instance = b.lastInstance
	}
	key := b.Buffer[offset : offset+length]
	var hash uint64
	for start, end := int(replicas.Offset), int(replicas.Offset+replicas.Length); start < end; {
		name, value, rest, _ := serieskey.Next(key[start:])
		if b.IsReplicaLabel(name) {
			hash = xxh3.HashSeed(value, hash)
			end, key = end-(len(key)-start-len(rest)), append(key[:start], rest...)
		} else {
			start = len(key) - len(rest)
		}
	}
	b.BindKey(series, offset, len(key), instance)
	series.Sender, b.HasSenders = max(uint32(hash), 1), true
}

// SetLabels adds extra to the series of every row, replacing labels of the same name. Deltas keep
// topology.TemporalityLabel, without which counter functions would misread them.
func (b *Batch) SetLabels(extra map[string]string) {
	if len(extra) == 0 {
		return
	}
	var added []Label
	for name, value := range extra {
		if name != topology.TemporalityLabel {
			added = append(added, b.EncodeLabel([]byte(name), []byte(value)))
		}
	}
	temporality, setsTemporality := extra[topology.TemporalityLabel]
	isReplaced := func(name []byte) bool {
		_, isSet := extra[string(name)]
		return isSet
	}
	var series Series
	var sourceKey Span
	var discardedLabels uint32
	for index := 0; index < len(b.Rows) && b.err == nil; index++ {
		row := &b.Rows[index]
		if index == 0 || row.key != sourceKey {
			hasReplaced := b.addLabelsExcept(row.key, isReplaced)
			for _, label := range added {
				b.AddLabel(label)
			}
			if setsTemporality {
				value := temporality
				if string(serieskey.FindValue(b.GetKey(row), topology.TemporalityLabel)) == topology.DeltaTemporality {
					value = topology.DeltaTemporality
				}
				b.AddLabel(b.EncodeLabel([]byte(topology.TemporalityLabel), []byte(value)))
			}
			if sourceKey, series, discardedLabels = row.key, b.BindAddedLabels(), 0; hasReplaced {
				discardedLabels = b.hashDiscardedLabels(sourceKey, series.key)
			}
		}
		b.rebindRow(row, series, discardedLabels)
	}
}

// rebindRow moves a row to series. A replica label that series had adds to those of the row. Before
// topology.ClusterVersion6 it replaces them, because all nodes must give one sender the same ID.
func (b *Batch) rebindRow(r *Row, series Series, discardedLabels uint32) {
	r.Hash, r.Partition, r.key, r.DiscardedLabels = series.Hash, series.Partition, series.key, r.DiscardedLabels+discardedLabels
	if r.Sender == 0 || series.Sender == 0 || b.cluster.ClusterVersion < topology.ClusterVersion6 {
		r.Sender = cmp.Or(series.Sender, r.Sender)
	} else {
		r.Sender = max(uint32(xxh3.HashSeed(nil, uint64(r.Sender)<<32|uint64(series.Sender))), 1)
	}
}

// The labels of an OTLP scope that its upgrade changes. Their removal declares that the series continue.
const (
	ScopeVersionLabel   = "otel_scope_version"
	ScopeSchemaURLLabel = "otel_scope_schema_url"
)

// hashDiscardedLabels covers the labels of source that result lacks, or has with another value. Replicated state depends on it.
func (b *Batch) hashDiscardedLabels(source, result Span) (hash uint32) {
	keptName, keptValue, keptRest, hasKept := serieskey.Next(result.getBytes(b.Buffer))
	for name, value, rest, ok := serieskey.Next(source.getBytes(b.Buffer)); ok; name, value, rest, ok = serieskey.Next(rest) {
		for hasKept && bytes.Compare(keptName, name) < 0 {
			keptName, keptValue, keptRest, hasKept = serieskey.Next(keptRest)
		}
		isKept := hasKept && bytes.Equal(keptName, name) && bytes.Equal(keptValue, value)
		if !isKept && string(name) != ScopeVersionLabel && string(name) != ScopeSchemaURLLabel {
			hash += hashDiscardedLabel(wire.BorrowString(name), wire.BorrowString(value))
		}
	}
	return hash
}

// hashDiscardedLabel returns what one label adds to Row.DiscardedLabels.
func hashDiscardedLabel(name, value string) uint32 {
	return uint32(xxh3.HashStringSeed(value, xxh3.HashString(name)))
}

func (b *Batch) addLabelsExcept(key Span, isExcluded func(name []byte) bool) (hasExcluded bool) {
	start := key.Offset
	for name, _, rest, ok := serieskey.Next(key.getBytes(b.Buffer)); ok; name, _, rest, ok = serieskey.Next(rest) {
		end := key.Offset + key.Length - uint32(len(rest))
		if isExcluded(name) {
			hasExcluded = true
		} else {
			b.AddLabel(Label{Span{start, end - start}, GetNamePrefix(name)})
		}
		start = end
	}
	return hasExcluded
}
