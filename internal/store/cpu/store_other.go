//go:build !amd64 || race

package cpu

import "sync/atomic"

// StoreRelease is target.Store.
func StoreRelease(target *atomic.Uint64, value uint64) { target.Store(value) }
