package pacing

import (
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/topology"
)

const (
	// A Clock is set from the least delayed of readingCount readings.
	readingCount = 32
	// A smaller offset than minOffset may be only the delay of the network.
	minOffset = GatherTime / 2
)

// Clock is a node's copy of the shared clock. It follows the peer with the lowest ID
// that answers, unless the node's own is lower. The zero value is the wall clock.
type Clock struct {
	offset atomic.Int64

	mutex sync.Mutex
	// source is the lowest peer of the last count readings, and maxOffset the greatest of its offsets.
	source    topology.NodeID
	maxOffset time.Duration
	count     int
	// otherCount counts the readings of other peers since the last one of source.
	otherCount int
}

// Read returns the time at the local time now.
func (c *Clock) Read(now time.Time) time.Duration {
	return time.Duration(now.UnixNano() + c.offset.Load())
}

// ObserveReading records a result of Read on a peer with a lower ID, which has arrived at the local time now.
func (c *Clock) ObserveReading(peer topology.NodeID, reading time.Duration, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.otherCount++; c.source == 0 || peer < c.source || c.otherCount > readingCount*readingCount {
		c.source, c.count = peer, 0
	} else if peer != c.source {
		return
	}
	if offset := reading - time.Duration(now.UnixNano()); c.count == 0 || offset > c.maxOffset {
		c.maxOffset = offset
	}
	if c.count, c.otherCount = (c.count+1)%readingCount, 0; c.count > 0 {
		return
	}
	if c.maxOffset.Abs() < minOffset {
		c.maxOffset = 0
	}
	c.offset.Store(int64(c.maxOffset))
}
