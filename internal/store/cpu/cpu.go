// Package cpu holds the platform-specific memory operations of the store:
// prefetches, stores and huge pages. None of them changes a result.
package cpu

import "unsafe"

// PrefetchAll starts to load the cache line of each of pointers, which need not be valid.
func PrefetchAll[T any](pointers []*T) {
	if len(pointers) > 0 {
		prefetchPointers(unsafe.Pointer(&pointers[0]), len(pointers))
	}
}
