package replica

import (
	"sync"
	"time"

	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// Under steady traffic all leaders schedule their flushes for about the same time. The log waits for the entries
// of this node's flush and of the leaders that had some at the one before, so that one fsync covers all.

const (
	// logGatherTime is how long before and after a delayed flush the log waits.
	logGatherTime = 6 * time.Millisecond
	// maxRoundGap is the longest time between two delayed flushes that predict each other's leaders.
	maxRoundGap = 100 * time.Millisecond
)

// logGather decides when the log has the entries of a round. It is safe for concurrent use.
type logGather struct {
	// wake is signaled when getDelay may have become 0.
	wake chan struct{}

	mutex sync.Mutex
	// flushAt is the time of the last delayed flush, or zero after an immediate one. previousFlushAt is that of the round before.
	flushAt, previousFlushAt time.Time
	isFlushed                bool
	// arrivals has the time of each leader's last entries.
	arrivals map[topology.NodeID]time.Time
}

func (g *logGather) recordSchedule(flushAt time.Time, isDelayed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !isDelayed {
		g.flushAt = time.Time{}
		syncutil.Signal(g.wake)
		return
	}
	if g.isFlushed && flushAt.Sub(g.flushAt) > 2*logGatherTime {
		g.previousFlushAt = g.flushAt
	}
	g.flushAt, g.isFlushed = flushAt, false
}

func (g *logGather) recordFlush(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isFlushed = true
	g.signalIfComplete(now)
}

func (g *logGather) recordArrival(leader topology.NodeID, now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.arrivals[leader] = now
	g.signalIfComplete(now)
}

func (g *logGather) signalIfComplete(now time.Time) {
	if g.computeDelay(now) == 0 {
		syncutil.Signal(g.wake)
	}
}

// computeDelay returns how long a write of the log should wait at most. It requires the mutex.
func (g *logGather) computeDelay(now time.Time) time.Duration {
	if now.Sub(g.flushAt).Abs() >= logGatherTime {
		return 0
	}
	isComplete := g.isFlushed
	for leader, arrival := range g.arrivals {
		if now.Sub(arrival) > maxRoundGap {
			delete(g.arrivals, leader)
		} else if g.previousFlushAt.Sub(arrival) < logGatherTime && g.flushAt.Sub(arrival) > logGatherTime {
			isComplete = false
		}
	}
	if isComplete {
		return 0
	}
	return g.flushAt.Add(logGatherTime).Sub(now)
}

// waitForEntries delays a write of the log for up to twice logGatherTime.
func (g *logGather) waitForEntries() {
	g.mutex.Lock()
	delay := g.computeDelay(time.Now())
	select {
	case <-g.wake:
	default:
	}
	g.mutex.Unlock()
	if delay > 0 {
		timer := time.NewTimer(delay)
		defer timer.Stop()
		select {
		case <-g.wake:
		case <-timer.C:
		}
	}
}
