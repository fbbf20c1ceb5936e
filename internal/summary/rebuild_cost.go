package summary

import (
	"sync/atomic"
	"time"

	"panedb/internal/operator"
)

const (
	cheapRebuildCPU     = 50 * time.Millisecond
	cheapRebuildBytes   = 1 << 20
	expensiveRebuildCPU = 2 * time.Second
	slowRebuildTime     = 3 * time.Second
)

// The costs of a need's rebuild.
const (
	costUnknown int32 = iota
	// costCheap is admitted in classPinned, so that it does not starve behind larger ones.
	costCheap
	costModerate
	// costSuspect has not finished within slowRebuildTime. On a saturated cluster
	// that happens to cheap rebuilds too, so it says little.
	costSuspect
	// costExpensive waits for a planned summary instead of rebuilding.
	costExpensive
)

// rebuildCost is what this node knows about the cost of rebuilding one need.
type rebuildCost struct{ cost atomic.Int32 }

func (c *rebuildCost) load() int32 { return c.cost.Load() }

func (c *rebuildCost) recordSlowRebuild() { c.cost.CompareAndSwap(costUnknown, costSuspect) }

func (c *rebuildCost) recordResult(result operator.Result) {
	switch {
	case result.CPU > expensiveRebuildCPU:
		c.cost.Store(costExpensive)
	case result.CPU > cheapRebuildCPU || result.Table.Bytes() > cheapRebuildBytes:
		c.cost.Store(costModerate)
	default:
		c.cost.Store(costCheap)
	}
}

// shouldWait reports whether a read should wait for a warm-up. A suspect waits
// at every other read, so that a cheap one is measured sooner or later.
func (c *rebuildCost) shouldWait() bool {
	return c.cost.CompareAndSwap(costSuspect, costUnknown) || c.load() == costExpensive
}
