package budget

import "sync/atomic"

// samplesPerHeap is the number of measurements while reads reserve HeapGuard.MaxBytes.
const samplesPerHeap = 256

// HeapGuard refuses reads by the measured memory of the process. Accounts do not see garbage, and the
// Go runtime stops enforcing its own limit when collection takes half of the time, as on an overloaded machine.
type HeapGuard struct {
	MaxBytes int64
	// MeasureBytes returns the memory in use, garbage included.
	MeasureBytes func() int64

	// unmeasuredBytes has been requested since the last measurement that was within MaxBytes.
	unmeasuredBytes atomic.Int64
}

// IsExceeded measures the memory now.
func (g *HeapGuard) IsExceeded() bool { return g.MeasureBytes() > g.MaxBytes }

// allowsGrowth is true for a nil HeapGuard.
func (g *HeapGuard) allowsGrowth(bytes int64) bool {
	if g == nil {
		return true
	}
	unmeasuredBytes := g.unmeasuredBytes.Add(bytes)
	if unmeasuredBytes < g.MaxBytes/samplesPerHeap {
		return true
	}
	if g.IsExceeded() {
		return false
	}
	g.unmeasuredBytes.Store(0)
	return true
}
