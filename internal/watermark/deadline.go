package watermark

// Gaps and lags are inferred from timestamps, and irregular ones can imitate a backlog for ever. The age of a saved write by the
// cluster clock is a fact. So each producer has a deadline that depends only on faults and on those ages, after which it counts as slow.
// Between two faults it is renewed for a finite time, by:
//
//   - a write that the last fault may have delayed. Those have timestamps up to a fixed time;
//   - a write outside the lateness window, within maxGainTime of such a write, of a gain or of a setback. Each gain lowers
//     the highest age by minGain. A setback, as by a pause or a congestion, must follow a gain, and be twice as large as the last.

const (
	// ageWindow is the time over which the highest age of writes is taken. It exceeds maxInterval.
	ageWindow = catchUpTimeout / 2
	// maxGainTime exceeds the time that measureLag gives any producer to gain.
	maxGainTime = 3_600_000
)

// writeAges follows the cluster clock minus the timestamps of a producer's saved writes.
type writeAges struct {
	// The current run of faults may have delayed the writes that were due from delayedFrom to delayedThrough, by the cluster clock.
	// delayedFrom is 0 if that is unknown.
	delayedFrom, delayedThrough int64
	// usual is the highest recent age of a write after delayedThrough.
	usual    int64
	deadline int64 // serving time

	// The rest is not in checkpoints. A restart is a fault, which resets it.

	gainDeadline int64 // serving time
	longOutageAt int64 // that of the Tracker
	// reference is the highest age in the window of the last gain, or since the last setback.
	reference int64
	// The highest ages since the last barrier, and in the window that ends at the serving time windowEnd.
	barrierHighest, windowHighest int64
	windowEnd                     int64
	setbackCount                  uint8
	isSetBack                     bool // there was no gain since the last setback
}

func (p *producer) hasMissedDeadline(servingTime int64) bool { return servingTime >= p.ages.deadline }

// resetDeadline takes the cluster clock at the start and the end of a fault.
func (p *producer) resetDeadline(start, end, servingTime int64) {
	a := &p.ages
	if a.delayedThrough == 0 || p.hasMissedDeadline(servingTime) {
		a.delayedFrom = start
	}
	a.delayedThrough, a.setbackCount, a.isSetBack = max(a.delayedThrough, end+maxHoldTimeout), 0, false
	p.renewDeadlines(servingTime)
}

// renewDeadlines allows for a scrape interval, a backoff and the timeout of a gap.
func (p *producer) renewDeadlines(servingTime int64) {
	a := &p.ages
	a.deadline, a.gainDeadline = max(a.deadline, servingTime+p.getUsualPause()+maxHoldTimeout+maxGapTimeout), servingTime+maxGainTime
}

// recordAge takes the timestamp of a saved write, and the cluster clock's time since the previous one.
func (p *producer) recordAge(timestamp, pause, clock, servingTime int64) {
	a, age := &p.ages, clock-timestamp
	if clock-pause <= a.delayedThrough-maxHoldTimeout && pause > p.getUsualPause()+overdueAfter { // The sender returns late.
		a.delayedThrough = max(a.delayedThrough, clock)
	}
	if timestamp <= a.delayedThrough {
		p.renewDeadlines(servingTime)
	} else {
		a.usual = max(a.usual, age)
	}
	a.barrierHighest = max(a.barrierHighest, age)
}

// updateAges is called at each barrier, elapsed after the previous one.
func (p *producer) updateAges(request Request, elapsed, servingTime, longOutageAt int64) {
	a, maxAge := &p.ages, request.getMaxUnprotectedLag()
	a.longOutageAt = longOutageAt
	if p.hasMissedDeadline(servingTime) {
		a.usual = max(a.usual-elapsed/delayDecayDivisor, 0)
	}
	a.windowHighest = max(a.windowHighest, a.barrierHighest)
	if a.barrierHighest > maxAge && !a.isSetBack && (a.barrierHighest-a.reference)>>a.setbackCount > minGain {
		a.setbackCount, a.isSetBack, a.gainDeadline = a.setbackCount+1, true, servingTime+maxGainTime
	}
	if a.isSetBack {
		a.reference = max(a.reference, a.barrierHighest)
	}
	if servingTime >= a.windowEnd {
		if a.windowHighest != 0 && a.windowHighest < a.reference-minGain {
			a.reference, a.isSetBack, a.gainDeadline = a.windowHighest, false, servingTime+maxGainTime
		}
		a.windowHighest, a.windowEnd = 0, servingTime+ageWindow
	}
	if a.barrierHighest > maxAge && servingTime < a.gainDeadline {
		a.deadline = max(a.deadline, servingTime+p.getUsualPause()+catchUpTimeout)
	}
	a.barrierHighest = 0
}

// hasUsualAge reports whether a write shows no backlog, although it may by its lag or its delay. Those depend on
// the newest timestamp, which varies for a mixed or irregular producer.
func (p *producer) hasUsualAge(timestamp int64) bool {
	return (p.lateWrites.isMixed && p.ages.delayedFrom != 0 || p.hasIrregularAges()) && p.lastHeard-timestamp <= p.ages.usual+overdueAfter
}

// hasIrregularAges reports whether the producer has irregular timestamps, and a usual age beyond that of an exporter's own.
func (p *producer) hasIrregularAges() bool {
	return p.isIrregular() && p.ages.delayedFrom != 0 && p.ages.usual > lagTolerance
}

// getOrderedBacklogHold returns the hold that suffices for a queue that sends in order at the clock's rate, which the
// current run of faults has delayed by at most its length and a backoff.
func (p *producer) getOrderedBacklogHold(request Request) int64 {
	a := &p.ages
	return request.Clock + request.getMaxUnprotectedLag() - max(a.usual+a.delayedThrough-a.delayedFrom, a.windowHighest)
}

// getUsualAgeHold is getHold for the oldest samples that a long outage has delayed. The usual delay of a producer with
// few writes can stay unknown, and then its gaps do not show those samples.
func (p *producer) getUsualAgeHold(request Request) int64 {
	a := &p.ages
	if p.lateWrites.usualDelay != 0 || !p.hasIrregularAges() || !p.hasBacklog() || a.longOutageAt <= max(a.delayedFrom, p.settled.timestamp) {
		return Unbounded
	}
	return request.getRefusalLimit(max(a.delayedFrom, p.settled.timestamp) - a.usual - a.usual/delayMarginDivisor)
}
