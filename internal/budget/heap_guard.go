package budget

import (
	"sync"
	"sync/atomic"
)

// samplesPerHeap is the number of measurements while reads reserve HeapGuard.MaxBytes.
const samplesPerHeap = 256

// HeapGuard stops reads by the measured memory of the process. Accounts do not see garbage, and the
// Go runtime does not hold its own limit on an overloaded machine: allocation goes on while a
// collection waits for a descheduled thread, or takes half of the time.
//
// A refusal alone does not stop the allocation, because the next read allocates before it reserves.
// So a read waits for a collection, and is refused only if that does not free enough.
type HeapGuard struct {
	MaxBytes int64
	// MeasureBytes returns the memory in use, garbage included.
	MeasureBytes func() int64
	// Collect returns the garbage to the operating system. Its calls do not overlap.
	Collect func()

	// unmeasuredBytes has been requested since the last measurement that was within MaxBytes.
	unmeasuredBytes atomic.Int64
	collectMutex    sync.Mutex
}

// WaitForCollection makes work that must not be refused wait for the HeapGuard as a read does. The
// caller has allocated bytes since its last call. b may be nil.
func (b *Budget) WaitForCollection(bytes int64) {
	if b != nil {
		b.HeapGuard.allowsGrowth(bytes)
	}
}

// IsExceeded measures the memory now.
func (g *HeapGuard) IsExceeded() bool { return !g.hasRoom(0) }

func (g *HeapGuard) hasRoom(bytes int64) bool { return g.MeasureBytes()+bytes <= g.MaxBytes }

// allowsGrowth is true for a nil HeapGuard.
func (g *HeapGuard) allowsGrowth(bytes int64) bool {
	if g == nil || g.unmeasuredBytes.Add(bytes) < g.MaxBytes/samplesPerHeap {
		return true
	}
	if !g.hasRoom(bytes) && !g.makeRoom(bytes) {
		return false
	}
	g.unmeasuredBytes.Store(0)
	return true
}

// makeRoom collects, unless a collection that it had to wait for has freed enough.
func (g *HeapGuard) makeRoom(bytes int64) bool {
	g.collectMutex.Lock()
	defer g.collectMutex.Unlock()
	if g.hasRoom(bytes) {
		return true
	}
	g.Collect()
	return g.hasRoom(bytes)
}
