// Package serieskey defines the canonical bytes of a label set, and their hash.
//
// A key is the remote write 1.0 encoding of the labels, sorted by name and with
// no empty value. The bytes of a well-behaved sender are therefore a key
// already, and are hashed in place.
//
//	key   = label*
//	label = 0x0a uvarint(size) 0x0a uvarint(len) name 0x12 uvarint(len) value
package serieskey

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// Protobuf tags of TimeSeries.labels, Label.name and Label.value.
const (
	LabelTag = 0x0a
	NameTag  = 0x0a
	ValueTag = 0x12
)

// Hash identifies a series. Among 10^12 series, the probability that any two
// share a hash is below 10^-14. For other tenants than the anonymous one, it is below 10^-13 among the 10^8 series of a partition.
type Hash = xxh3.Uint128

// AppendLabel appends one label to a key. The caller keeps the names sorted.
func AppendLabel[Text string | []byte](key []byte, name, value Text) []byte {
	if size := 4 + len(name) + len(value); size < 0x80 {
		key = append(append(key, LabelTag, byte(size), NameTag, byte(len(name))), name...)
		return append(append(key, ValueTag, byte(len(value))), value...)
	}
	size := 2 + protowire.SizeBytes(len(name)) + protowire.SizeBytes(len(value))
	key = binary.AppendUvarint(append(key, LabelTag), uint64(size))
	key = append(binary.AppendUvarint(append(key, NameTag), uint64(len(name))), name...)
	return append(binary.AppendUvarint(append(key, ValueTag), uint64(len(value))), value...)
}

// Append appends the key of a label set, leaving out empty values.
func Append(key []byte, set labels.Labels) []byte {
	set.Range(func(label labels.Label) {
		if label.Value != "" {
			key = AppendLabel(key, label.Name, label.Value)
		}
	})
	return key
}

// Next splits off the first label of a key. The results alias key. ok is false
// at the end of the key and on malformed bytes.
func Next(key []byte) (name, value, rest []byte, ok bool) {
	label, rest, hasLabel := splitField(key, LabelTag)
	name, label, hasName := splitField(label, NameTag)
	value, label, hasValue := splitField(label, ValueTag)
	return name, value, rest, hasLabel && hasName && hasValue && len(label) == 0
}

// FindValue returns the value of one label of a key, or nil. The result aliases key.
func FindValue(key []byte, labelName string) []byte {
	for name, value, rest, ok := Next(key); ok; name, value, rest, ok = Next(rest) {
		if string(name) == labelName {
			return value
		}
	}
	return nil
}

func splitField(data []byte, tag byte) (field, rest []byte, ok bool) {
	if len(data) < 2 || data[0] != tag {
		return nil, nil, false
	}
	if end := 2 + int(data[1]); data[1] < 0x80 && end <= len(data) {
		return data[2:end], data[end:], true
	}
	field, size := protowire.ConsumeBytes(data[1:])
	if size < 0 {
		return nil, nil, false
	}
	return field, data[1+size:], true
}
