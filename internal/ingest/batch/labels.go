package batch

import (
	"bytes"
	"encoding/binary"
	"slices"

	"panedb/internal/serieskey"
)

const (
	// labelBytes is the memory charged for each label while its series is built.
	labelBytes = 48
	// shortLabelOverhead is the size of the tags and lengths of a label under 128 bytes.
	shortLabelOverhead = 6
	// copyWidth is the size of the fixed-width copy of a short label.
	copyWidth = 64
	// maxInsertionSort is the label count above which insertion sort is too slow.
	maxInsertionSort = 32
	prefixHashBits   = 10
)

// Span is a range of Batch.Buffer.
type Span struct{ Offset, Length uint32 }

func (s Span) getBytes(buffer []byte) []byte { return buffer[s.Offset:][:s.Length] }

// Label is the range that holds a label as serieskey.AppendLabel encodes it. It is
// empty if the label's value is.
type Label struct {
	Span
	// NamePrefix is GetNamePrefix of the name. It decides nearly every comparison.
	NamePrefix uint64
}

func (l Label) split(buffer []byte) (name, value []byte) {
	name, value, _, _ = serieskey.Next(l.getBytes(buffer))
	return name, value
}

// GetNamePrefix returns the first 8 bytes of name, big-endian and padded with zeros.
func GetNamePrefix[Text string | []byte](name Text) (prefix uint64) {
	if len(name) >= 8 {
		return binary.BigEndian.Uint64([]byte(name[:8]))
	}
	for index := range len(name) {
		prefix |= uint64(name[index]) << (56 - 8*index)
	}
	return prefix
}

func hashPrefix(prefix uint64) uint64 { return prefix * 0x9e3779b97f4a7c15 >> (64 - prefixHashBits) }

// EncodeLabel appends a label to the buffer.
func (b *Batch) EncodeLabel(name, value []byte) Label {
	if len(value) == 0 || !b.Charge(len(name)+len(value)+shortLabelOverhead) {
		return Label{}
	}
	start := len(b.Buffer)
	b.Buffer = serieskey.AppendLabel(b.Buffer, name, value)
	return Label{Span{uint32(start), uint32(len(b.Buffer) - start)}, GetNamePrefix(name)}
}

// AddLabel adds a label, in any order, to the series that the next call to
// BindAddedLabels returns. An empty one is ignored.
func (b *Batch) AddLabel(label Label) {
	if len(b.labels) < cap(b.labels) || b.chargeLabels() {
		b.labels = append(b.labels, label)
	}
}

func (b *Batch) chargeLabels() bool { return b.Charge(labelBytes * len(b.labels)) }

// BindAddedLabels returns the series of the labels added since its last call.
func (b *Batch) BindAddedLabels() Series {
	added := b.labels
	b.labels = b.labels[:0]
	size, hasReplicaLabel := 0, false
	var instance []byte
	for _, label := range added {
		size += int(label.Length)
		if label.NamePrefix != b.partitionPrefix && !b.MayBeReplicaLabel(label.NamePrefix) {
			continue
		}
		name, value := label.split(b.Buffer)
		hasReplicaLabel = hasReplicaLabel || b.IsReplicaLabel(name)
		if string(name) == b.cluster.PartitionLabel {
			instance = value
		}
	}
	if !b.Charge(size) {
		return Series{}
	}
	sortLabels(added, b.Buffer)
	start := len(b.Buffer)
	b.Buffer = appendLabels(b.Buffer, added, size)
	return b.bindLastKey(start, instance, hasReplicaLabel)
}

func sortLabels(list []Label, buffer []byte) {
	if len(list) > maxInsertionSort {
		slices.SortFunc(list, func(left, right Label) int { return compareNames(left, right, buffer) })
		return
	}
	for next := 1; next < len(list); next++ {
		inserted, position := list[next], next
		for ; position > 0 && list[position-1].NamePrefix > inserted.NamePrefix; position-- {
			list[position] = list[position-1]
		}
		for ; position > 0 && list[position-1].NamePrefix == inserted.NamePrefix && compareNames(list[position-1], inserted, buffer) > 0; position-- {
			list[position] = list[position-1]
		}
		list[position] = inserted
	}
}

func compareNames(left, right Label, buffer []byte) int {
	leftName, _ := left.split(buffer)
	rightName, _ := right.split(buffer)
	return bytes.Compare(leftName, rightName)
}

// appendLabels appends labels of buffer, which have size bytes in total.
func appendLabels(buffer []byte, list []Label, size int) []byte {
	// The spare capacity lets a copy of fixed width pass the end of a label.
	end := len(buffer)
	buffer = slices.Grow(buffer, size+copyWidth)[:end+size+copyWidth]
	for _, label := range list {
		if label.Length <= copyWidth {
			text := [copyWidth]byte(buffer[label.Offset:])
			*(*[copyWidth]byte)(buffer[end:]) = text
		} else {
			copy(buffer[end:], label.getBytes(buffer))
		}
		end += int(label.Length)
	}
	return buffer[:end]
}
