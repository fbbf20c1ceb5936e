package matrix

// extendChunkLength is the number of elements that Extend copies without yielding.
const extendChunkLength = 1 << 17

// Extend appends count zero elements to a pointer-free slice, as append would.
// The copy inside append cannot be preempted, and on hundreds of megabytes it
// has delayed a stop of the garbage collector, and so every request, by 600 ms.
func Extend[T any](slice []T, count int) []T {
	length := len(slice) + count
	if length <= cap(slice) || length <= extendChunkLength {
		return append(slice, make([]T, count)...)
	}
	extended := make([]T, length, max(length, cap(slice)+cap(slice)/4))
	for start := 0; start < len(slice); start += extendChunkLength {
		copyChunk(extended[start:], slice[start:])
	}
	return extended
}

// copyChunk is not inlined, so that its stack check is a preemption point.
//
//go:noinline
func copyChunk[T any](target, source []T) {
	copy(target, source[:min(extendChunkLength, len(source))])
}
