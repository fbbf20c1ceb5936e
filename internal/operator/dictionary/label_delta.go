package dictionary

import (
	"encoding/binary"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/wire"
)

// This file encodes a label set as its difference from another, the anchor. Each name and
// each value is a field, which is compared with the anchor's field at the same index:
//
//	field = byte(equalField) | byte(length of the common prefix) uvarint(n) n*byte(suffix)
//
// An anchor is encoded against an empty one, so its suffixes are its fields.

const equalField = 255

// cutSuffix returns the suffix of the first field of encoded, which is not an equalField, and the other fields.
func cutSuffix(encoded []byte) (suffix, rest []byte) {
	if len(encoded) == 0 {
		return nil, nil
	}
	length, size := binary.Uvarint(encoded[1:])
	return encoded[1+size:][:length], encoded[1+size+int(length):]
}

func appendLabelDelta(encoded []byte, set labels.Labels, anchor []byte) []byte {
	set.Range(func(label labels.Label) {
		for _, field := range [...]string{label.Name, label.Value} {
			var base []byte
			base, anchor = cutSuffix(anchor)
			if field != "" && field == string(base) {
				encoded = append(encoded, equalField)
				continue
			}
			length := 0
			for length < min(len(field), len(base), equalField-1) && field[length] == base[length] {
				length++
			}
			encoded = append(binary.AppendUvarint(append(encoded, byte(length)), uint64(len(field)-length)), field[length:]...)
		}
	})
	return encoded
}

type decodingBuffers struct {
	rows []labels.Label
	text []byte
}

var decodingPool = sync.Pool{New: func() any { return new(decodingBuffers) }}

func decodeLabelDelta(encoded, anchor []byte) labels.Labels {
	scratch := decodingPool.Get().(*decodingBuffers)
	defer decodingPool.Put(scratch)
	scratch.rows, scratch.text = scratch.rows[:0], scratch.text[:0]
	decodeField := func() string {
		var base, suffix []byte
		base, anchor = cutSuffix(anchor)
		prefixLength, start := encoded[0], len(scratch.text)
		if prefixLength == equalField {
			encoded = encoded[1:]
			return wire.BorrowString(base)
		}
		suffix, encoded = cutSuffix(encoded)
		scratch.text = append(append(scratch.text, base[:prefixLength]...), suffix...)
		return wire.BorrowString(scratch.text[start:])
	}
	for len(encoded) > 0 {
		scratch.rows = append(scratch.rows, labels.Label{Name: decodeField(), Value: decodeField()})
	}
	return labels.New(scratch.rows...)
}
