//go:build !amd64 && !arm64

package cpu

import "unsafe"

// Prefetch does nothing on this architecture.
func Prefetch(first, second unsafe.Pointer) {}

// PrefetchRange does nothing on this architecture.
func PrefetchRange(start unsafe.Pointer, size int) {}

func prefetchPointers(unsafe.Pointer, int) {}
