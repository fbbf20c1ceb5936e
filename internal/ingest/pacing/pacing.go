// Package pacing decides when a node passes its writes on.
//
// A commit costs system calls, thread wake-ups, an fsync and a round of Raft messages on each replica,
// whatever its size. Under steady traffic, writes therefore wait for the end of a round. Rounds end at
// multiples of Interval on a clock that all nodes share. So a leader receives the writes of all gateways
// together, a follower receives the entries of all leaders together, and each node is idle in between.
// A wrong clock costs only that sharing.
package pacing

import (
	"sync"
	"time"
)

const (
	// Interval is the length of a round.
	Interval = 40 * time.Millisecond
	// GatherTime is how long a leader waits, after the first writes of a round, for those of other gateways.
	GatherTime = 4 * time.Millisecond

	// With fewer than minArrivalsPerRound over a rateWindow, nothing is delayed: that would save under half of the commits.
	minArrivalsPerRound = 2
	rateWindow          = time.Second

	// Senders that wait for each reply gain nothing from a delay. Their requests arrive in the first half
	// of a round. After minEarlyArrivals in a row, a doubling number up to maxBurstSize is not delayed.
	minEarlyArrivals = 10
	maxBurstSize     = 128
)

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
func (p *Pacer) CountArrivals(now time.Duration, count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateRate(now, count)
}

func (p *Pacer) updateRate(now time.Duration, count int) {
	if elapsed := (now - p.windowStart).Abs(); elapsed >= rateWindow {
		p.isDense = time.Duration(p.windowArrivals)*Interval/minArrivalsPerRound >= elapsed
		p.windowStart, p.windowArrivals = now, 0
	}
	p.windowArrivals += count
}

// AdmitArrival returns the delay of a request that arrives at now: 0, or the rest of the round.
func (p *Pacer) AdmitArrival(now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateRate(now, 1)
	delay := Interval - now%Interval
	if now+delay != p.roundEnd {
		p.startRound(now + delay)
	}
	if p.wasLastDelayed = p.isDense && p.immediateCount == 0; !p.wasLastDelayed {
		p.immediateCount, p.followsRound = max(p.immediateCount-1, 0), false
		return 0
	}
	p.delayedCount++
	p.hasLateArrival = p.hasLateArrival || delay < Interval/2
	return delay
}

func (p *Pacer) startRound(end time.Duration) {
	switch {
	case !p.followsRound:
	case p.hasLateArrival:
		p.earlyCount, p.burstSize = 0, 0
	case p.earlyCount+p.delayedCount < minEarlyArrivals:
		p.earlyCount += p.delayedCount
	default:
		p.earlyCount, p.burstSize = minEarlyArrivals, min(2*p.burstSize+1, maxBurstSize)
		p.immediateCount = p.burstSize
	}
	p.roundEnd, p.delayedCount, p.hasLateArrival, p.followsRound = end, 0, false, p.wasLastDelayed
}
