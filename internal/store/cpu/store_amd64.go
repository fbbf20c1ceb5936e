//go:build !race

package cpu

import (
	"sync/atomic"
	"unsafe"
)

// StoreRelease stores value so that a goroutine that loads it also sees all earlier
// stores. On amd64 a plain store does that: neither the CPU nor the compiler
// reorders stores. atomic.Uint64.Store is XCHG, which also waits for all earlier
// cache misses (journal/store-head-layout.md).
func StoreRelease(target *atomic.Uint64, value uint64) { *(*uint64)(unsafe.Pointer(target)) = value }
