package batch

import (
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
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

// SetLabels adds extra to the series of every row, replacing labels of the same name.
func (b *Batch) SetLabels(extra map[string]string) {
	if len(extra) == 0 {
		return
	}
	var added []Label
	for name, value := range extra {
		added = append(added, b.EncodeLabel([]byte(name), []byte(value)))
	}
	var series Series
	var sourceKey Span
	for index := 0; index < len(b.Rows) && b.err == nil; index++ {
		row := &b.Rows[index]
		if index == 0 || row.key != sourceKey {
			b.addLabelsExcept(row.key, extra)
			for _, label := range added {
				b.AddLabel(label)
			}
			sourceKey, series = row.key, b.BindAddedLabels()
		}
		row.Hash, row.Partition, row.key = series.Hash, series.Partition, series.key
		if series.Sender != 0 {
			row.Sender = series.Sender
		}
	}
}

func (b *Batch) addLabelsExcept(key Span, excluded map[string]string) {
	start := key.Offset
	for name, _, rest, ok := serieskey.Next(key.getBytes(b.Buffer)); ok; name, _, rest, ok = serieskey.Next(rest) {
		end := key.Offset + key.Length - uint32(len(rest))
		if _, isExcluded := excluded[string(name)]; !isExcluded {
			b.AddLabel(Label{Span{start, end - start}, GetNamePrefix(name)})
		}
		start = end
	}
}
