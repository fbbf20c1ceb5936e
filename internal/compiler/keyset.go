package compiler

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// KeySet selects the rows, or the series, whose label Name has one of Values. The empty value stands
// for a missing label. A nil KeySet selects all. It is immutable.
type KeySet struct {
	Name string
	// Values is sorted, and has no duplicates.
	Values []string
	// ID is a hash of the other fields.
	ID xxh3.Uint128
}

// NewKeySet returns the KeySet of values, which may be in any order.
func NewKeySet(name string, values []string) *KeySet {
	keys := &KeySet{Name: name, Values: sortDistinct(values)}
	var encoder wire.Encoder
	keys.Encode(&encoder)
	keys.ID = xxh3.Hash128(encoder.Bytes)
	return keys
}

// Contains reports whether k selects a row.
func (k *KeySet) Contains(row labels.Labels) bool { return k == nil || k.HasValue(row.Get(k.Name)) }

// SelectRows returns the rows of points that k selects.
func (k *KeySet) SelectRows(points *matrix.Matrix) *matrix.Matrix {
	if !slices.ContainsFunc(points.Labels, func(row labels.Labels) bool { return !k.Contains(row) }) {
		return points
	}
	var selected []int
	for row, set := range points.Labels {
		if k.Contains(set) {
			selected = append(selected, row)
		}
	}
	return points.SelectRows(selected)
}

// HasValue reports whether value is in Values.
func (k *KeySet) HasValue(value string) bool {
	_, found := slices.BinarySearch(k.Values, value)
	return found
}

// GetID returns ID, or the zero value if k is nil.
func (k *KeySet) GetID() xxh3.Uint128 {
	if k == nil {
		return xxh3.Uint128{}
	}
	return k.ID
}

// Encode appends the wire form of k.
//
//	| name: text | values: texts |
func (k *KeySet) Encode(encoder *wire.Encoder) {
	encoder.Text(k.Name)
	encoder.Texts(k.Values)
}

// DecodeKeySet reads what Encode wrote. Errors are recorded in decoder.
func DecodeKeySet(decoder *wire.Decoder) *KeySet { return NewKeySet(decoder.Text(), decoder.Texts()) }
