package watermark

import "math"

// The series of one producer can have different delays, as those of a gateway do. Its late writes then never end, and
// fill gaps as a backlog does. They show nothing about a gap that is older than the producer's usual delay, so only
// writes that exceed that delay, or a pause of all writes, extend the timeout of such a gap. A delay here is the
// producer's newest timestamp minus that of the write, which a queue that sends in order does not change.

const (
	// A write exceeds the usual delay if it is later by 1/delayMarginDivisor of that.
	delayMarginDivisor = 8
	// The usual delay decreases by 1/delayDecayDivisor of the time in which a write could have confirmed it.
	delayDecayDivisor = 16
)

// lateWrites follows the writes that precede a producer's newest scrape. Only the first two fields are in checkpoints.
type lateWrites struct {
	// usualDelay is the highest recent delay that neither a long outage nor a pause of the producer explains.
	usualDelay int64
	// interruptedAt is the cluster clock at the end of the last of those.
	interruptedAt int64
	// pauseEnd is the serving time at the end of the last pause.
	pauseEnd int64
	// excessEnd is the serving time until which a write that exceeded usualDelay shows that a backlog is arriving.
	excessEnd int64
	// delayedFrom, if not 0, is the oldest timestamp that a long outage may have delayed, until the backlog has arrived.
	delayedFrom int64
}

// recordDelay precedes every other use of a saved write. pause is the cluster clock's time since the producer's previous write.
func (p *producer) recordDelay(timestamp, pause, clock, servingTime int64, followsFault bool) {
	l, maxPause := &p.lateWrites, max(p.getPeriod()+overdueAfter, lagTolerance)
	if followsFault { // A backoff is likely then, and can have lengthened the period.
		maxPause = max(int64(p.interval)+overdueAfter, minHoldTimeout)
	}
	if pause > maxPause {
		l.interruptedAt, l.pauseEnd = clock, servingTime
	}
	// Writes can precede the first barrier after an outage, which a newest scrape in the future then reveals.
	if delay := p.newest.timestamp - timestamp; timestamp > l.interruptedAt && delay > maxExporterTimestampAge && !isFuture(p.newest.timestamp, clock) {
		l.usualDelay = max(l.usualDelay, delay)
	}
}

// recordGapWrite is called for a write into a gap.
func (p *producer) recordGapWrite(timestamp, servingTime int64) {
	if l := &p.lateWrites; p.newest.timestamp-timestamp > l.usualDelay+l.usualDelay/delayMarginDivisor {
		l.excessEnd = servingTime + lagTolerance
	}
}

// getOldestInTransit returns the timestamp from which samples may still arrive, as far as the writes into gaps show.
func (p *producer) getOldestInTransit(servingTime int64) int64 {
	if l := &p.lateWrites; l.usualDelay > 0 && servingTime >= l.excessEnd {
		return p.newest.timestamp - l.usualDelay
	}
	return math.MinInt64
}

// getOldestUnlessPaused is getOldestInTransit if all writes have not paused since the serving time start, and otherwise covers every gap.
func (p *producer) getOldestUnlessPaused(start, servingTime int64) int64 {
	if p.lateWrites.pauseEnd > start {
		return math.MinInt64
	}
	return p.getOldestInTransit(servingTime)
}

// trackLongOutage is called at each barrier, before recordStep. longOutageAt is that of the Tracker.
func (p *producer) trackLongOutage(longOutageAt, servingTime int64) {
	switch l := &p.lateWrites; {
	case !p.hasBacklog() && !p.isAwaited:
		l.delayedFrom = 0
	case l.delayedFrom == 0 && l.usualDelay > 0 && p.isAwaited && longOutageAt > p.lastHeard:
		l.delayedFrom, l.pauseEnd = p.steppedTo-l.usualDelay, servingTime
	}
}

// getMixedDelayHold protects the most delayed series after a long outage. Those of the others can leave no gap.
func (p *producer) getMixedDelayHold(request Request, servingTime int64) int64 {
	switch l := &p.lateWrites; {
	case l.delayedFrom == 0 || !p.mayReturn(servingTime):
		return Unbounded
	case servingTime-l.pauseEnd < maxGapTimeout:
		return request.getRefusalLimit(l.delayedFrom)
	default:
		return request.getRefusalLimit(max(l.delayedFrom, p.getOldestInTransit(servingTime), p.settled.timestamp-l.usualDelay))
	}
}

// applyBarrier takes the time since the previous barrier. isInterrupted is set for a long outage, and during a history load.
func (l *lateWrites) applyBarrier(clock, elapsed int64, isInterrupted bool) {
	if isInterrupted {
		l.interruptedAt = clock
	} else if clock-l.interruptedAt > l.usualDelay {
		l.usualDelay = max(l.usualDelay-elapsed/delayDecayDivisor, 0)
	}
}
