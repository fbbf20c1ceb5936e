// Package pacing decides when a node passes its writes on.
//
// A commit costs system calls, thread wake-ups, an fsync and a round of Raft messages on each replica,
// whatever its size. Under steady traffic, writes therefore wait for the end of a round. Rounds end at
// multiples of their length on a clock that all nodes share. So a leader receives the writes of all gateways
// together, a follower receives the entries of all leaders together, and each node is idle in between.
// A wrong clock costs only that sharing.
package pacing

import (
	"sync"
	"time"

	"panedb/internal/topology"
)

const (
	// minInterval is the length of a round in a cluster of up to maxNarrowNodeCount nodes. In a larger one, it is
	// twice that: every gateway calls every leader in every round (journal/wide-clusters.md).
	minInterval        = 40 * time.Millisecond
	maxNarrowNodeCount = 32
	// GatherTime is how long a leader waits, after the first writes of a round, for those of other gateways.
	GatherTime = 4 * time.Millisecond

	// If a node logs fewer than minEntriesPerRound over a rateWindow, nothing is delayed: that would save under half of its fsyncs.
	minEntriesPerRound = 2
	rateWindow         = time.Second

	// Senders that wait for each reply gain nothing from a delay. Their requests arrive in the first half
	// of a round. After minEarlyArrivals in a row, a doubling number is not delayed, up to
	// maxBurstSize for each minInterval of a round.
	minEarlyArrivals = 10
	maxBurstSize     = 128
)

func getInterval(nodeCount int) time.Duration {
	if nodeCount > maxNarrowNodeCount {
		return 2 * minInterval
	}
	return minInterval
}

// estimateEntriesPerArrival returns how many entries a node logs for each write that reaches it. In a small
// cluster, most writes reach all nodes. In a larger one, the partitions that a node follows get other writes.
func estimateEntriesPerArrival(nodeCount int) int {
	return min(max(nodeCount/topology.DefaultReplicaCount, 1), topology.DefaultReplicaCount)
}

// Pacer paces the writes of one node. The zero value is ready for use, and safe for concurrent use.
// Times are durations since the origin of the shared clock.
type Pacer struct {
	mutex sync.Mutex

	windowStart    time.Duration
	windowArrivals int
	isDense        bool // in the last window

	// delayedCount arrivals wait for roundEnd.
	roundEnd       time.Duration
	delayedCount   int
	hasLateArrival bool
	// followsRound is set if the arrival before those was delayed too, so their times can depend on its reply.
	followsRound   bool
	wasLastDelayed bool
	earlyCount     int

	immediateCount, burstSize int
}

// CountArrivals records count requests that another node has delayed.
func (p *Pacer) CountArrivals(now time.Duration, count, nodeCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateRate(now, count, nodeCount)
}

func (p *Pacer) updateRate(now time.Duration, count, nodeCount int) {
	if elapsed := (now - p.windowStart).Abs(); elapsed >= rateWindow {
		entryCount := p.windowArrivals * estimateEntriesPerArrival(nodeCount)
		p.isDense = time.Duration(entryCount)*getInterval(nodeCount)/minEntriesPerRound >= elapsed
		p.windowStart, p.windowArrivals = now, 0
	}
	p.windowArrivals += count
}

// AdmitArrival returns the delay of a request that arrives at now: 0, or the rest of the round.
func (p *Pacer) AdmitArrival(now time.Duration, nodeCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateRate(now, 1, nodeCount)
	interval := getInterval(nodeCount)
	delay := interval - now%interval
	if now+delay != p.roundEnd {
		p.startRound(now+delay, interval)
	}
	if p.wasLastDelayed = p.isDense && p.immediateCount == 0; !p.wasLastDelayed {
		p.immediateCount, p.followsRound = max(p.immediateCount-1, 0), false
		return 0
	}
	p.delayedCount++
	p.hasLateArrival = p.hasLateArrival || delay < interval/2
	return delay
}

func (p *Pacer) startRound(end, interval time.Duration) {
	switch {
	case !p.followsRound:
	case p.hasLateArrival:
		p.earlyCount, p.burstSize = 0, 0
	case p.earlyCount+p.delayedCount < minEarlyArrivals:
		p.earlyCount += p.delayedCount
	default:
		p.earlyCount, p.burstSize = minEarlyArrivals, min(2*p.burstSize+1, maxBurstSize*int(interval/minInterval))
		p.immediateCount = p.burstSize
	}
	p.roundEnd, p.delayedCount, p.hasLateArrival, p.followsRound = end, 0, false, p.wasLastDelayed
}
