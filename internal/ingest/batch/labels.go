package batch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"panedb/internal/serieskey"
)

const (
	// labelBytes is the memory charged for each label while its series is built.
	labelBytes = 48
	// maxLabelOverhead bounds the tags and lengths of one label in a key.
	maxLabelOverhead = 18
	// copyWidth is the size of the fixed-width copy of a short text.
	copyWidth = 32
	// maxInsertionSort is the label count above which insertion sort is too slow.
	maxInsertionSort = 32
)

// Span is a range of Batch.Buffer.
type Span struct{ Offset, Length uint32 }

func (s Span) getBytes(buffer []byte) []byte { return buffer[s.Offset:][:s.Length] }

type label struct {
	name, value Span
	// namePrefix holds the first 8 bytes of the name, big-endian and padded with
	// zeros. It decides nearly every comparison.
	namePrefix uint64
}

// AddLabel adds a label, in any order, to the series that the next call to
// BindAddedLabels returns. A label with an empty value is ignored.
func (b *Batch) AddLabel(name, value Span) {
	if value.Length > 0 && (len(b.labels) < cap(b.labels) || b.Charge(labelBytes*len(b.labels))) {
		b.labels = append(b.labels, label{name: name, value: value})
	}
}

// BindAddedLabels returns the series of the labels added since its last call.
func (b *Batch) BindAddedLabels() Series {
	added := b.labels
	b.labels = b.labels[:0]
	textSize := 0
	for index := range added {
		textSize += int(added[index].name.Length) + int(added[index].value.Length)
	}
	if !b.Charge(textSize + 6*len(added)) {
		return Series{}
	}
	// The spare capacity lets loads and copies of fixed width pass the end of a text.
	start := len(b.Buffer)
	buffer := slices.Grow(b.Buffer, textSize+maxLabelOverhead*len(added)+copyWidth)
	buffer = buffer[:cap(buffer)]
	sortLabels(added, buffer)

	end, hasReplicaLabel := start, false
	var instance []byte
	for index := range added {
		label := &added[index]
		end = writeLabel(buffer, end, label)
		name := label.name.getBytes(buffer)
		hasReplicaLabel = hasReplicaLabel || b.IsReplicaLabel(name)
		if string(name) == b.cluster.PartitionLabel {
			instance = label.value.getBytes(buffer)
		}
	}
	b.Buffer = buffer[:end]
	return b.bindLastKey(start, instance, hasReplicaLabel)
}

func sortLabels(list []label, buffer []byte) {
	for index := range list {
		name := list[index].name
		list[index].namePrefix = binary.BigEndian.Uint64(buffer[name.Offset:]) &^ (math.MaxUint64 >> (8 * uint64(name.Length)))
	}
	// Insertion sort by prefix, which is complete unless two prefixes are equal.
	isSorted := len(list) <= maxInsertionSort
	for next := 1; next < len(list) && isSorted; next++ {
		inserted, position := list[next], next
		for ; position > 0 && list[position-1].namePrefix > inserted.namePrefix; position-- {
			list[position] = list[position-1]
		}
		list[position] = inserted
		isSorted = position == 0 || list[position-1].namePrefix != inserted.namePrefix
	}
	if !isSorted {
		slices.SortFunc(list, func(left, right label) int {
			if left.namePrefix != right.namePrefix {
				return cmp.Compare(left.namePrefix, right.namePrefix)
			}
			return bytes.Compare(left.name.getBytes(buffer), right.name.getBytes(buffer))
		})
	}
}

// writeLabel writes at buffer[offset:] what serieskey.AppendLabel appends, and
// returns the new offset. It may overwrite copyWidth further bytes.
func writeLabel(buffer []byte, offset int, label *label) int {
	name, value := label.name, label.value
	if name.Length > copyWidth || value.Length > copyWidth {
		return len(serieskey.AppendLabel(buffer[:offset], name.getBytes(buffer), value.getBytes(buffer)))
	}
	nameText, valueText := [copyWidth]byte(buffer[name.Offset:]), [copyWidth]byte(buffer[value.Offset:])
	nameEnd := offset + 4 + int(name.Length)
	*(*[4]byte)(buffer[offset:]) = [4]byte{serieskey.LabelTag, byte(4 + name.Length + value.Length), serieskey.NameTag, byte(name.Length)}
	*(*[copyWidth]byte)(buffer[offset+4:]) = nameText
	*(*[2]byte)(buffer[nameEnd:]) = [2]byte{serieskey.ValueTag, byte(value.Length)}
	*(*[copyWidth]byte)(buffer[nameEnd+2:]) = valueText
	return nameEnd + 2 + int(value.Length)
}
