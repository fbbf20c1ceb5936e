package window

import (
	"slices"
	"unsafe"
)

// slab holds the arrays of all runs of a Lookahead, so that the garbage collector
// marks one object and a restart allocates nothing. What does not fit goes to the heap.
type slab struct {
	words []uint64
	// requestedCount is the number of words of the first recording after a reset. Once
	// that has ended the slab is sealed: runs that are recorded again are few, and on the heap.
	requestedCount int
	isSealed       bool
}

// reset invalidates every array, and makes room for as many words as were requested.
func (s *slab) reset() {
	// The number of samples in a window varies with the phase of the scrapes.
	if count := s.requestedCount; count > len(s.words) || count < len(s.words)-len(s.words)/8 {
		s.words = make([]uint64, count+count/32)
	}
	s.requestedCount, s.isSealed = 0, false
}

// allocate returns an empty slice of a pointer-free T.
func allocate[T any](s *slab, capacity int) []T {
	var element T
	start, count := s.requestedCount, (capacity*int(unsafe.Sizeof(element))+7)/8
	if !s.isSealed {
		s.requestedCount += count
	}
	if s.isSealed || count == 0 || start+count > len(s.words) {
		return slices.Grow([]T(nil), capacity)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&s.words[start])), capacity)[:0]
}

// measureOutside returns the size of elements, unless they are in s.
func measureOutside[T any](s *slab, elements []T) int {
	first := unsafe.SliceData(elements)
	if uintptr(unsafe.Pointer(first))-uintptr(unsafe.Pointer(unsafe.SliceData(s.words))) < uintptr(8*len(s.words)) {
		return 0
	}
	return cap(elements) * int(unsafe.Sizeof(*first))
}

// countWords returns the words that moveArray takes for elements.
func countWords[T any](elements []T) int {
	var element T
	return (cap(elements)*int(unsafe.Sizeof(element)) + 7) / 8
}

// moveArray returns a copy of elements, with the same capacity, in s. It requires room for them.
func moveArray[T any](s *slab, elements []T) []T {
	return append(allocate[T](s, cap(elements)), elements...)
}
