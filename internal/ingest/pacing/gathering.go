package pacing

import (
	"slices"
	"sync"
	"time"
)

const (
	// MaxGatherTime is how long a leader waits for a gateway that has had writes in each recent round.
	MaxGatherTime = 8 * time.Millisecond
	// minGatherTime is positive, since the log does not wait for other leaders after a flush without a delay.
	minGatherTime = time.Microsecond
	historyLength = 8
)

// Gathering decides when a leader has the writes of a round. It expects as many gateways as recent
// rounds have had. The zero value is ready for use, and safe for concurrent use.
type Gathering struct {
	mutex sync.Mutex
	// start is the first arrival of the round, and count the gateways that have completed it.
	start time.Time
	count int
	// history has the counts of the rounds before, the newest first.
	history [historyLength]int
}

// AdmitMessage returns how long after now the leader should flush. isComplete is false if the gateway will send keys next.
func (g *Gathering) AdmitMessage(now time.Time, isComplete bool) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now.Sub(g.start) > Interval/2 {
		copy(g.history[1:], g.history[:])
		g.history[0], g.start, g.count = g.count, now, 0
	}
	if isComplete {
		g.count++
	}
	end := g.start.Add(GatherTime)
	switch {
	case isComplete && g.count >= slices.Max(g.history[:]):
		return minGatherTime
	case !isComplete || g.count < slices.Min(g.history[:]):
		end = g.start.Add(MaxGatherTime)
	}
	if end.After(now) {
		return end.Sub(now)
	}
	return GatherTime // The message has missed the flush, and others may follow it.
}
