package watermark

// After a silence, a scrape that follows the newest in order is either a late one or the start of a backlog. A sender that has
// paused delivers nothing meanwhile. So if no write has arrived during the silence, that scrape ends it, and the sender is
// protected like any other. If older scrapes have kept arriving, it may be one more of those; see resumption.go.

// getTotalSilence is getSilence without the credit of older writes and outages.
func (p *producer) getTotalSilence(servingTime int64) int64 {
	return max(p.getSilence(servingTime), servingTime-p.newest.heardAt-p.getPeriod())
}

// hasPaused takes the clock since the producer's last write. The other queues of a sender can stop later than that of the newest scrape.
func (p *producer) hasPaused(idleTime, servingTime int64) bool {
	return idleTime >= max(p.getTotalSilence(servingTime)-maxHoldTimeout, silenceTimeout)
}

// resumeAfterPause precedes each saved write at timestamp. idleTime is the clock since the producer's previous write.
func (p *producer) resumeAfterPause(timestamp, idleTime, servingTime int64) {
	if p.getTotalSilence(servingTime) < silenceTimeout {
		return
	} else if p.hasPaused(idleTime, servingTime) {
		p.resumptionEnd = servingTime + p.getPeriod() + overdueAfter
	}
	if servingTime < p.resumptionEnd && timestamp > p.newest.timestamp-sameScrapeSpan && p.isNextInTime(p.newest, timestamp) {
		p.heardAt, p.steppedAt = servingTime, servingTime
	}
}

// isRetrying reports whether the producer was sending, and has written nothing since, for less than maxFaultHold. During recurring
// faults each of its retries may have met one. Any other producer is awaited only for maxBackoffTime.
func (p *producer) isRetrying(clock, servingTime int64) bool {
	idleTime := clock - p.lastHeard
	return p.heardAt >= p.newest.heardAt && servingTime-p.newest.heardAt-p.getPeriod() <= idleTime && idleTime < maxFaultHold
}

// isAbsent reports whether recurring faults have protected the producer for maxFaultHold.
func (p *producer) isAbsent(clock, servingTime int64) bool {
	return p.backlogEnd-p.newest.timestamp >= maxFaultHold && p.getSilence(servingTime) >= maxBackoffTime && !p.isRetrying(clock, servingTime)
}
