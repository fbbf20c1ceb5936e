package watermark

import "math"

// A producer's backlog is its samples up to backlogEnd: those that a fault may have delayed. Only a gap in
// the backlog holds the watermark. Its timeout counts idle time, in which the sender could have filled it
// and did not. Two things are not idle time: a silence after a fault, and the time between the writes of
// a backlog that is arriving. A fault itself restores nothing, so a sender that has delivered all that it
// has holds nothing after maxGapTimeout, however many faults follow.

// minBacklogScrapes is the number of consecutive late scrapes that chance does not explain.
const minBacklogScrapes = 8

// maxBatchCredit bounds the credit that writes into short gaps leave, or a burst would cover the late scrapes after it.
const maxBatchCredit = 2 * batchDeadline

// maxExporterTimestampAge is how far an exporter's own timestamps, such as cAdvisor's, precede their scrape.
const maxExporterTimestampAge = 20_000

func (p *producer) hasBacklog() bool { return p.settled.timestamp < p.backlogEnd }

func (p *producer) extendBacklog(timestamp int64) { p.backlogEnd = max(p.backlogEnd, timestamp) }

// recordFault starts or extends the backlog. Since the previous barrier, the partition has served for served, and not for outage.
func (p *producer) recordFault(request Request, servingTime, served, outage int64) {
	if p.hasMissedReturn {
		p.closeExpiredGaps(request, servingTime) // The gap of its absence may be outside the lateness window.
	}
	p.renewOlderGaps()
	p.awaitEarlyScrape(request.Clock-served-outage, request.Clock, servingTime)
	p.isInterrupted, p.isAwaited = true, true
	p.catchUp.faultTime += served + outage
	if !p.catchUp.hasFailed(request) {
		p.extendBacklog(min(p.steppedTo+servingTime-served-p.steppedAt, request.Clock))
		p.renewCatchUpGaps(servingTime)
	}
	// The fault may have interrupted a backlog that was arriving. A long outage is a silence, whatever the producer's interval.
	spent := min(max(int64(p.credit), 0), servingTime-p.getScrape(0).awaitedSince)
	p.credit, p.creditedAt = p.credit-int32(spent), min(p.creditedAt+spent, servingTime)
	p.extendGapTimeouts(spent, p.getOldestInTransit(servingTime), servingTime)
	p.extendGapTimeouts(max(outage-overdueAfter, 0), math.MinInt64, servingTime)
}

// renewOlderGaps is called for a fault. A sender that has begun to fill a gap from its end has not reached the older ones,
// so those time out no sooner. That needs a whole missing scrape, of a producer without late ones.
func (p *producer) renewOlderGaps() {
	awaitedSince, maxStep := int64(math.MinInt64), p.getPeriod()+min(p.getPeriod()/2+p.getTimestampSpread(), overdueAfter)
	for index := len(p.unsettled) - 1; p.lateWrites.usualDelay == 0 && index >= 0; index-- {
		start, end := p.getScrape(index-1).timestamp, p.getScrape(index)
		end.awaitedSince = max(end.awaitedSince, awaitedSince)
		if start < p.backlogEnd && end.timestamp-start > maxStep && end.heardAt >= p.getScrape(index+1).heardAt {
			awaitedSince = end.awaitedSince
		}
	}
}

// startBacklogAt is called when a producer that began during a fault sends a scrape before its first. Nothing
// shows when it began, so its gap starts at faultStart.
func (p *producer) startBacklogAt(faultStart, servingTime int64) {
	if p.settled.awaitedSince = servingTime; p.settled.timestamp != p.newest.timestamp {
		p.insertUnsettled(0, p.settled)
	}
	p.extendBacklog(p.firstSeen)
	p.settled.timestamp, p.firstSeen = faultStart, faultStart
}

// updateBacklog is called at each barrier, elapsed after the previous one. The backlog grows until the sender
// returns, and then for as long as it catches up.
func (p *producer) updateBacklog(request Request, elapsed, servingTime int64) {
	switch {
	case !p.mayReturn(servingTime):
		p.hasMissedReturn, p.backlogEnd = p.hasMissedReturn || p.hasBacklog(), 0
		return
	case p.catchUp.hasFailed(request):
	case p.isAwaited:
		p.extendBacklog(min(p.backlogEnd+elapsed, request.Clock))
	case p.lateWrites.isMixed && p.catchUp.lag+p.lateWrites.usualDelay < request.Lateness*9/10: // Its lag varies, which looks like a catch-up.
	case p.catchUp.isActive():
		p.extendBacklog(p.catchUp.end + 1)
	}
	p.hasMissedReturn = p.hasMissedReturn && p.hasGap()
}

// recordReturn follows recordHeard, for a write to the newest scrape or a newer one. If that is the first after a fault, and
// overdue, the sender was in backoff.
func (p *producer) recordReturn(timestamp, clock, servingTime int64) {
	if !p.isAwaited || p.getSilence(servingTime) >= maxHoldTimeout { // One late scrape is no return.
		return
	}
	p.isAwaited = false
	// A backoff can be shorter than the period, and then shows only in the timestamp.
	isOverdue := p.lateWrites.usualDelay == 0 && clock-p.catchUp.usualLag-timestamp > overdueAfter+p.getTimestampSpread() && !p.hasUsualAge(timestamp)
	if silence := servingTime - p.newest.heardAt; isOverdue || p.isBackoff(silence) {
		p.extendGapTimeouts(silence, p.getOldestUnlessPaused(p.newest.heardAt, servingTime), servingTime)
		p.creditedAt = servingTime
	}
}

// creditBacklogWrite is called before a write is added to the gap before the scrape at index. The backlog is arriving
// while the event time that it has delivered covers the pauses between its writes, which is any order at the clock's
// rate. Ordinary late scrapes leave no long gap, so one of n scrapes may be filled n times slower.
func (p *producer) creditBacklogWrite(write Write, index int, gapLength, servingTime int64) {
	if spread := p.getTimestampSpread(); spread > 0 && p.lastHeard-p.catchUp.usualLag-write.Timestamp <= spread+batchDeadline {
		return // It is part of the current scrape.
	}
	if p.exceedsUsualDelay(write.Timestamp) {
		p.lateWrites.excessEnd = servingTime + lagTolerance
	}
	if p.hasBacklog() && write.Timestamp > p.backlogEnd+p.getPeriod() {
		return
	}
	weight, maxCredit := p.getPeriod(), max(p.getPeriod(), maxBatchCredit)
	if gapLength > min(minBacklogScrapes*weight, maxGapTimeout+2*weight) {
		weight, maxCredit = gapLength, min(gapLength, maxGapTimeout)
		if p.hasMissedReturn && p.credit > 0 {
			p.extendBacklog(p.getScrape(index).timestamp)
		}
	}
	scrapeSize := int64(max(p.getScrapeSize(), write.Samples))
	credit := min(int64(p.credit), maxCredit) + (weight*int64(write.Samples)+scrapeSize-1)/scrapeSize
	pause := servingTime - max(p.creditedAt, p.getScrape(index).awaitedSince)
	// What a batch delivers beyond maxCredit covers the pause before it.
	if restored := max(pause, credit-maxCredit); 0 < restored && pause <= credit {
		minTimestamp := p.getOldestInTransit(servingTime)
		if write.Timestamp > p.ages.delayedThrough { // Only the samples of a fault come in any order.
			minTimestamp = max(minTimestamp, write.Timestamp-maxInterval)
		}
		p.extendGapTimeouts(restored, minTimestamp, servingTime)
		p.heardAt = min(p.heardAt+restored, servingTime)
	}
	p.credit, p.creditedAt = int32(min(max(credit-pause, 0), maxCredit)), servingTime
}

// debitIncompleteScrape is called before a newer scrape replaces p.newest. If that began on schedule, the
// part that it lacks adds to the backlog, so series whose timestamps are always older do not gain on the clock.
func (p *producer) debitIncompleteScrape() {
	if size := p.getScrapeSize(); p.newest.isOnSchedule && p.newest.samples < size {
		p.credit = -int32(p.getPeriod() * int64(size-p.newest.samples) / int64(size))
	}
}

// followSlowestQueue is called when a write has completed the oldest incomplete scrape. If part of the next is
// missing too, a queue that sends in order is behind the others, and that part is its next write.
func (p *producer) followSlowestQueue(servingTime int64) {
	if next := p.getScrape(0); p.isNextInTime(p.settled, next.timestamp) {
		next.awaitedSince = servingTime
	}
}

// getTimestampSpread returns how far the timestamps of one scrape may be apart. Those of an exporter that sets its own come in
// clusters, whose parts each look like a scrape of a backlog. delay.go covers longer delays.
func (p *producer) getTimestampSpread() int64 {
	if p.interval < batchDeadline && 2*int64(p.interval) < p.getPeriod() && p.lateWrites.usualDelay <= lagTolerance {
		return maxExporterTimestampAge
	}
	return 0
}

// isPartOfNewestScrape reports whether write may come from an exporter that sets its own timestamps, or from a gateway whose
// series overtake each other. Such writes arrive with every scrape, so they do not show that a backlog is in transit.
func (p *producer) isPartOfNewestScrape(write Write, servingTime int64) bool {
	return p.newest.timestamp-write.Timestamp <= maxExporterTimestampAge && (p.isIrregular() || servingTime-p.newest.heardAt < batchDeadline)
}
