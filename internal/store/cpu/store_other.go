//go:build !amd64 || race

package cpu

import "sync/atomic"

// StoreRelease stores value so that a goroutine that loads it also sees all earlier stores.
func StoreRelease(target *atomic.Uint64, value uint64) { target.Store(value) }
