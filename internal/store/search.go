package store

import (
	"slices"

	"panedb/internal/sliceutil"
)

// searchNear returns the first index in [start, end) for which isAfter is true, or end. Its
// cost follows the logarithm of the distance from hint.
func searchNear(hint, start, end int, isAfter func(index int) bool) int {
	for step := 1; start < end; step = min(2*step, end-start) {
		hint = min(max(hint, start), end-1)
		if isAfter(hint) {
			end = hint
			hint = max(end-step, (start+end)/2)
		} else {
			start = hint + 1
			hint = min(start+step-1, (start+end)/2)
		}
	}
	return start
}

// sortKey orders a value by a key. Both have 32 bits.
type sortKey uint64

func newSortKey(key, value uint32) sortKey { return sortKey(key)<<32 | sortKey(value) }
func (k sortKey) getKey() uint32           { return uint32(k >> 32) }
func (k sortKey) getValue() uint32         { return uint32(k) }

// keySorter is a radix sort, for the hundreds of thousands of series of a block or of a late burst.
type keySorter struct{ keys, scratch []sortKey }

// sortKeys sorts s.keys, whose values ascend.
func (s *keySorter) sortKeys() {
	const digitCount = 256
	if len(s.keys) < digitCount {
		slices.Sort(s.keys)
		return
	}
	var counts [4][digitCount]uint32
	for _, key := range s.keys {
		counts[0][uint8(key>>32)]++
		counts[1][uint8(key>>40)]++
		counts[2][uint8(key>>48)]++
		counts[3][uint8(key>>56)]++
	}
	keys, sorted := s.keys, sliceutil.Resize(s.scratch, len(s.keys))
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
	s.keys, s.scratch = keys, sorted
}
