//go:build amd64 || arm64

package cpu

import "unsafe"

// Prefetch starts to load the cache lines at two addresses, which need not be valid.
//
//go:noescape
func Prefetch(first, second unsafe.Pointer)

// PrefetchRange starts to load size bytes at start, which need not be valid.
//
//go:noescape
func PrefetchRange(start unsafe.Pointer, size int)

//go:noescape
func prefetchPointers(pointers unsafe.Pointer, count int)
