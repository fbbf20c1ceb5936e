//go:build !race

package cpu

import (
	"sync/atomic"
	"unsafe"
)

// StoreRelease is target.Store for a caller that needs only its earlier writes to be visible
// first. On amd64 a plain store ensures that, and does not wait for their cache misses.
func StoreRelease(target *atomic.Uint64, value uint64) { *(*uint64)(unsafe.Pointer(target)) = value }
