package mapped

// HighWords has the high 32 bits of numbers whose low 32 bits are in the elements of another
// section. It omits trailing zeros, so it is empty if all numbers fit 32 bits.
type HighWords struct{ Array[uint32] }

// SplitNumber stores the high word of the number at index, and returns its low word. Indexes must ascend.
func (h *HighWords) SplitNumber(index int, number uint64) (low uint32) {
	if high := uint32(number >> 32); high != 0 {
		h.Unverified = append(append(h.Unverified, make([]uint32, index-h.Len())...), high)
	}
	return uint32(number)
}

// JoinNumber is the inverse of SplitNumber. It verifies nothing.
func (h *HighWords) JoinNumber(index int, low uint32) uint64 {
	if uint(index) < uint(len(h.Unverified)) {
		return uint64(h.Unverified[index])<<32 | uint64(low)
	}
	return uint64(low)
}

// VerifyRange verifies the words of the indexes [start, end), which may exceed the section.
func (h *HighWords) VerifyRange(start, end int) {
	if len(h.Unverified) > 0 {
		h.SliceWithin(start, end)
	}
}
