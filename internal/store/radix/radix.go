// Package radix sorts pairs of 32-bit numbers.
package radix

import (
	"slices"

	"panedb/internal/sliceutil"
)

// Key orders a value by a key. Both have 32 bits.
type Key uint64

func NewKey(key, value uint32) Key { return Key(key)<<32 | Key(value) }
func (k Key) GetKey() uint32       { return uint32(k >> 32) }
func (k Key) GetValue() uint32     { return uint32(k) }

// Sorter is a radix sort, for the hundreds of thousands of series of a block or of a late burst.
type Sorter struct{ Keys, scratch []Key }

// SortKeys sorts s.keys, whose values ascend.
func (s *Sorter) SortKeys() {
	const digitCount = 256
	if len(s.Keys) < digitCount {
		slices.Sort(s.Keys)
		return
	}
	var counts [4][digitCount]uint32
	for _, key := range s.Keys {
		counts[0][uint8(key>>32)]++
		counts[1][uint8(key>>40)]++
		counts[2][uint8(key>>48)]++
		counts[3][uint8(key>>56)]++
	}
	keys, sorted := s.Keys, sliceutil.Resize(s.scratch, len(s.Keys))
	for pass := range counts {
		offsets, total := &counts[pass], uint32(0)
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, key := range keys {
			digit := uint8(key >> (32 + 8*pass))
			sorted[offsets[digit]] = key
			offsets[digit]++
		}
		keys, sorted = sorted, keys
	}
	s.Keys, s.scratch = keys, sorted
}
