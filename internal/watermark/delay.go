package watermark

import "math"

// The series of one producer can have different delays, as those of a gateway do. Its late writes then never end, and
// fill gaps as a backlog does, so only writes that exceed its usual delay, or a pause of all writes, show a backlog.
// A delay here is the producer's newest timestamp minus that of the write, which a queue that sends in order does not change.
//
// The timestamps of such a mixed producer show neither what is missing nor what has arrived: a late series fills the gap
// of a current one, and leaves none itself. So each scrape of its backlog counts as a gap until it times out, and its
// hold starts the usual delay before the first of them.

const (
	// A write exceeds the usual delay if it is later by 1/delayMarginDivisor of that.
	delayMarginDivisor = 8
	// The usual delay decreases by 1/delayDecayDivisor of the time in which a write could have confirmed it.
	delayDecayDivisor = 16
	// delayVariationDivisor gives the part of the usual delay by which the lag of a mixed producer varies.
	delayVariationDivisor = 4
)

// lateWrites follows the writes that precede a producer's newest scrape. The last three fields are not in checkpoints.
type lateWrites struct {
	// usualDelay is the highest recent delay that neither a long outage nor a pause of the producer explains.
	usualDelay int64
	// interruptedAt is the cluster clock at the end of the last of those.
	interruptedAt int64
	// The counts of recent timestamps decay within laggingWindow. lateCount has those of late series, and repeatedCount
	// the ones among them that had the usual delay.
	totalCount, lateCount, repeatedCount float32
	// isMixed follows hasLateSeries; see updateMixedState.
	isMixed bool

	lastCounted int64 // timestamp
	// pauseEnd is the serving time at the end of the last pause.
	pauseEnd int64
	// excessEnd is the serving time until which a write that exceeded usualDelay shows that a backlog is arriving.
	excessEnd int64
}

// recordDelay precedes every other use of a saved write. pause is the cluster clock's time since the producer's previous write.
func (p *producer) recordDelay(write Write, pause, clock, servingTime int64, followsFault bool) {
	l, maxPause := &p.lateWrites, max(p.getUsualPause()+overdueAfter, lagTolerance)
	if followsFault { // A backoff is likely then, and can be as long as the usual pause.
		maxPause = minHoldTimeout
	}
	if pause > maxPause {
		if l.interruptedAt = clock; pause > int64(max(p.cadence.usualPause, p.interval))+overdueAfter {
			l.pauseEnd = servingTime
		}
	}
	// Writes can precede the first barrier after an outage, which a step of the newest scrape then reveals.
	followsOutage := p.newest.timestamp-p.steppedTo > servingTime-p.steppedAt+catchUpAge || isFuture(p.newest.timestamp, clock)
	switch delay := p.newest.timestamp - write.Timestamp; {
	case delay > maxExporterTimestampAge && write.Timestamp > l.interruptedAt && !followsOutage:
		p.countLateWrite(write, delay)
		l.usualDelay = max(l.usualDelay, delay)
	case delay <= -sameScrapeSpan && p.canConfirmDelay():
		l.totalCount++
	}
}

// canConfirmDelay reports whether a write with the usual delay would be from after the last interruption.
func (p *producer) canConfirmDelay() bool {
	return p.newest.timestamp-p.lateWrites.interruptedAt > p.lateWrites.usualDelay
}

// countLateWrite omits what the producer's gaps show anyway: a series that is also sent on time, and a slower queue.
func (p *producer) countLateWrite(write Write, delay int64) {
	l := &p.lateWrites
	isSlowerQueue := !l.isMixed && isSameScrape(write.Timestamp, p.getScrape(0).timestamp) && p.isNextInTime(p.settled, write.Timestamp)
	if write.Series == p.series || isSlowerQueue || isSameScrape(write.Timestamp, l.lastCounted) || !p.canConfirmDelay() {
		return
	}
	l.totalCount, l.lateCount, l.lastCounted = l.totalCount+1, l.lateCount+1, write.Timestamp
	if max(delay-l.usualDelay, l.usualDelay-delay) <= l.usualDelay/delayMarginDivisor {
		l.repeatedCount++
	}
}

func isSameScrape(a, b int64) bool { return max(a-b, b-a) < sameScrapeSpan }

// hasLateSeries tells series that are always late from scrapes that are late now and then: the former have most
// timestamps, or a constant delay. The first late write repeats no delay.
func (l *lateWrites) hasLateSeries() bool {
	return l.usualDelay > 0 && (2*l.lateCount >= max(l.totalCount, 4) || 2*l.repeatedCount >= max(l.lateCount-1, 1))
}

// assumeLateSeries stands in for the counts that checkpoints lack before cluster version 7. A usual delay is taken for that of
// late series, unless the producer keeps a schedule in which scrapes are missing or incomplete, as late scrapes and slower queues leave it.
func (p *producer) assumeLateSeries() {
	interval := max(int64(p.interval), 1)
	isRegular, hasMissingScrape := true, p.hasGap()
	checkStep := func(step int64) {
		isRegular = isRegular && min(step%interval, interval-step%interval) <= min(interval/20, sameScrapeSpan)
		hasMissingScrape = hasMissingScrape || step > interval*3/2
	}
	for _, step := range p.steps {
		checkStep(int64(step))
	}
	for index := range len(p.unsettled) + 1 {
		checkStep(p.getScrape(index).timestamp - p.getScrape(index-1).timestamp)
	}
	if l := &p.lateWrites; !isRegular || !hasMissingScrape {
		l.totalCount, l.lateCount, l.repeatedCount, l.isMixed = 1, 1, 1, true
	}
}

// updateDelay is called at each barrier, elapsed after the previous one. isInterrupted is set for a long outage, and during a history load.
func (p *producer) updateDelay(request Request, elapsed, servingTime int64, isInterrupted bool) {
	l := &p.lateWrites
	p.updateMixedState(request, servingTime, isInterrupted)
	if isInterrupted {
		l.interruptedAt = request.Clock
	} else if p.canConfirmDelay() {
		l.usualDelay = max(l.usualDelay-elapsed/delayDecayDivisor, 0)
		kept := 1 - float32(elapsed)/float32(max(laggingWindow, elapsed))
		l.totalCount, l.lateCount, l.repeatedCount = kept*l.totalCount, kept*l.lateCount, kept*l.repeatedCount
	}
}

// updateMixedState keeps the state during the backlog of a fault, whose writes can look like late series, except at the end of a long outage.
func (p *producer) updateMixedState(request Request, servingTime int64, isInterrupted bool) {
	l := &p.lateWrites
	switch {
	case l.usualDelay == 0 || l.usualDelay >= request.Lateness-lagTolerance:
		l.isMixed = false
	case l.isMixed:
		l.isMixed = p.hasBacklog() || l.hasLateSeries()
	case isInterrupted:
		l.isMixed = l.hasLateSeries()
	case l.hasLateSeries() && (!p.hasBacklog() || !p.isInterrupted && p.settled.timestamp >= p.longFaultEnd && servingTime >= l.excessEnd):
		l.isMixed = true
		// Its gaps have stayed open for the usual delay, which the hold must not count again.
		for end := p.settled.timestamp + l.usualDelay; len(p.unsettled) > 0 && p.unsettled[0].timestamp <= end; {
			p.settleNextScrape()
		}
	}
}

// exceedsUsualDelay takes the timestamp of a write.
func (p *producer) exceedsUsualDelay(timestamp int64) bool {
	return !p.hasUsualAge(timestamp) && p.newest.timestamp-timestamp > p.lateWrites.usualDelay+p.lateWrites.usualDelay/delayMarginDivisor
}

// getOldestInTransit returns the timestamp from which samples may still arrive, as far as the writes into gaps show.
func (p *producer) getOldestInTransit(servingTime int64) int64 {
	switch l := &p.lateWrites; {
	case (l.usualDelay == 0 && !p.hasIrregularAges()) || servingTime < l.excessEnd:
		return math.MinInt64
	case l.isMixed:
		return Unbounded // Its hold covers the usual delay.
	default:
		return p.newest.timestamp - max(l.usualDelay, maxExporterTimestampAge)
	}
}

// getOldestUnlessPaused is getOldestInTransit if all writes have not paused since the serving time start, and otherwise covers every gap.
func (p *producer) getOldestUnlessPaused(start, servingTime int64) int64 {
	if p.lateWrites.pauseEnd > start {
		return math.MinInt64
	}
	return p.getOldestInTransit(servingTime)
}

// hasHiddenGaps reports whether a scrape that looks complete counts as a gap.
func (p *producer) hasHiddenGaps() bool { return p.lateWrites.isMixed && p.hasBacklog() }

// mayHideGap is hasHiddenGaps for the time between p.settled and next. A producer that writes only at its scrapes has
// had nothing to send before one that has arrived on schedule.
func (p *producer) mayHideGap(next scrape) bool {
	writesAtScrapes := int64(p.interval) > lagTolerance && int64(p.cadence.usualPause)+overdueAfter >= p.getPeriod()
	return p.hasHiddenGaps() && (!writesAtScrapes || !p.isOnSchedule(next.timestamp-p.settled.timestamp, next.heardAt-p.settled.heardAt))
}

// getMixedDelayHold is getHold for the most delayed series. Unless a long fault has delayed them, it leaves a fifth of the
// lateness window, or a tenth after the next scrape.
func (p *producer) getMixedDelayHold(request Request, servingTime int64) int64 {
	l, position := &p.lateWrites, p.newest.timestamp
	if !l.isMixed || request.LiveWatermark == 0 {
		return Unbounded
	}
	margin := max(request.Lateness/5, request.Lateness/10+p.getUsualPause())
	delay := min(l.usualDelay+l.usualDelay/delayMarginDivisor, request.Lateness-margin-p.catchUp.usualLag)
	if p.hasBacklog() && p.settled.timestamp < p.longFaultEnd {
		delay = max(delay, l.usualDelay)
	}
	if p.hasBacklog() && p.hasGap() {
		position = p.settled.timestamp
	}
	switch hold := request.getRefusalLimit(position - delay); {
	case delay <= 0:
		return Unbounded
	case p.isFarBehind(servingTime):
		return hold
	case p.hasRaisedLag(): // That may be chance, so it counts only as far as the faults explain it.
		return max(hold, min(p.getOrderedBacklogHold(request), request.Clock))
	default: // It ages the watermark only if the partition fails.
		return max(hold, request.Clock)
	}
}

// isFarBehind reports whether the sender of a mixed producer has more queued than a short fault leaves, as shown by
// a long fault, a pause, or a write beyond the usual delay.
func (p *producer) isFarBehind(servingTime int64) bool {
	l := &p.lateWrites
	hasExcess := l.excessEnd != 0 && servingTime < l.excessEnd+silenceTimeout
	return p.hasBacklog() && (p.settled.timestamp < p.longFaultEnd || l.pauseEnd > p.settled.heardAt || hasExcess)
}

// hasRaisedLag reports whether a mixed producer has more than its usual lag. A usualLag of 0 is unknown.
func (p *producer) hasRaisedLag() bool {
	c := &p.catchUp
	return c.isActive() && (c.usualLag != 0 && c.lag-c.usualLag > lagTolerance || p.hasBacklog() && c.lag-c.usualLag > p.getLagVariation())
}

// getLagVariation returns how far the producer's lag can vary while its sender is not behind.
func (p *producer) getLagVariation() int64 {
	if !p.lateWrites.isMixed {
		return lagTolerance
	}
	return max(min(p.lateWrites.usualDelay, laggingWindow)/delayVariationDivisor, lagTolerance)
}
