package batch

import (
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// IsReplicaLabel reports whether name is one of b.ReplicaLabels.
func (b *Batch) IsReplicaLabel(name []byte) bool {
	return slices.Contains(b.ReplicaLabels, wire.BorrowString(name))
}

// BindReplicaKey is BindKey for a key that has replica labels, the first of them
// firstReplica bytes from its start. It removes them in place, and sets series.Sender.
func (b *Batch) BindReplicaKey(series *Series, offset, length, firstReplica int, instance []byte) {
	if len(instance) > 0 {
		// The removal can overwrite instance.
		b.selectInstance(instance)
		instance = b.lastInstance
	}
	key := b.Buffer[offset : offset+length]
	var hash uint64
	for start := firstReplica; start < len(key); {
		name, value, rest, _ := serieskey.Next(key[start:])
		if b.IsReplicaLabel(name) {
			hash = xxh3.HashSeed(value, hash)
			key = append(key[:start], rest...)
		} else {
			start = len(key) - len(rest)
		}
	}
	b.BindKey(series, offset, len(key), instance)
	series.Sender, b.HasSenders = max(uint32(hash), 1), true
}

// SetLabels adds extra to the series of every row, replacing labels of the same name.
func (b *Batch) SetLabels(extra map[string]string) {
	var added []label
	for name, value := range extra {
		added = append(added, label{name: b.appendText(name), value: b.appendText(value)})
	}
	var series Series
	var sourceKey Span
	for index := 0; index < len(b.Rows) && b.err == nil; index++ {
		row := &b.Rows[index]
		if index == 0 || row.key != sourceKey {
			b.addLabelsExcept(row.key, extra)
			for _, label := range added {
				b.AddLabel(label.name, label.value)
			}
			sourceKey, series = row.key, b.BindAddedLabels()
		}
		row.Hash, row.Partition, row.key = series.Hash, series.Partition, series.key
		if series.Sender != 0 {
			row.Sender = series.Sender
		}
	}
}

func (b *Batch) appendText(text string) Span {
	b.Buffer = append(b.Buffer, text...)
	return Span{uint32(len(b.Buffer) - len(text)), uint32(len(text))}
}

func (b *Batch) addLabelsExcept(key Span, excluded map[string]string) {
	// A slice of Buffer starts where its capacity says.
	getSpan := func(text []byte) Span { return Span{uint32(cap(b.Buffer) - cap(text)), uint32(len(text))} }
	for name, value, rest, ok := serieskey.Next(key.getBytes(b.Buffer)); ok; name, value, rest, ok = serieskey.Next(rest) {
		if _, isExcluded := excluded[string(name)]; !isExcluded {
			b.AddLabel(getSpan(name), getSpan(value))
		}
	}
}
