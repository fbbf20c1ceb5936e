package watermark

// getHold returns the highest watermark that accepts every sample that the producer may be about
// to send, or Unbounded if there is none.
func (p *producer) getHold(request Request, now, servingTime int64) int64 {
	hold := p.getScrapeHold(request, now, servingTime)
	if hold == Unbounded {
		return hold
	}
	return min(hold, p.getMixedDelayHold(request, servingTime), p.getUsualAgeHold(request))
}

// getScrapeHold is getHold for a producer whose series have one delay.
func (p *producer) getScrapeHold(request Request, now, servingTime int64) int64 {
	mayRetry := (p.hasBacklog() || p.isInterrupted) && p.mayReturn(servingTime)
	if p.hasHoldingGap(request) && p.mayReturn(servingTime) {
		return p.getNextScrapeLimit(request, p.settled)
	}
	hold := p.getSharedHold(request, now)
	if p.isSignedOff() || (!mayRetry && !p.isSending(request, now, servingTime)) {
		return hold
	}
	nextLimit := request.getRefusalLimit(p.newest.timestamp)
	if !p.hasGap() && request.LiveWatermark != 0 {
		nextLimit = p.getNextScrapeLimit(request, p.newest)
	}
	if p.hasConstantDelay(now) {
		nextLimit = max(p.newest.timestamp+request.Lateness, nextLimit) // It is on schedule, so it needs no margin.
	}
	return min(hold, nextLimit, p.getEarlyScrapeLimit(request, servingTime))
}

// maxBackoffFactor bounds the backoff of a sender by the time for which it has been refused. Doubling makes that 1.
const maxBackoffFactor = 5

// awaitEarlyScrape takes the cluster clock at the start and the end of a fault. The whole time to return after a
// fault of seconds would age the watermark beside every producer that is near the end of the lateness window.
func (p *producer) awaitEarlyScrape(start, end, servingTime int64) {
	if !p.isAwaited || servingTime >= p.retryEnd {
		p.retryFrom = start
	}
	p.retryEnd = servingTime + min(maxBackoffFactor*(end-p.retryFrom), maxHoldTimeout)
}

// getEarlyScrapeLimit returns the highest watermark that accepts a scrape ahead of the schedule, as after a restart
// of the producer, if a fault has delayed it. It has the producer's lag, and was first sent during the fault.
func (p *producer) getEarlyScrapeLimit(request Request, servingTime int64) int64 {
	if !p.isAwaited || servingTime >= p.retryEnd {
		return Unbounded
	}
	return request.getRefusalLimit(max(p.newest.timestamp, p.retryFrom-p.catchUp.lag))
}

// hasHoldingGap reports whether a sample is missing from a backlog, or from a producer that only a hold admits.
func (p *producer) hasHoldingGap(request Request) bool {
	return (p.hasBacklog() || p.catchUp.hasFailed(request)) && p.hasGap()
}

// getSharedHold keeps the watermark below the oldest recent write, since several senders can share one producer.
// A write that is already late, or that no watermark can refuse, is not part of a backlog.
func (p *producer) getSharedHold(request Request, now int64) int64 {
	hold := int64(Unbounded)
	if low := min(p.low, p.priorLow); !p.isSteady(now) && now-p.lastArrival < lowWindow && low > request.Watermark && low < request.Clock-request.Lateness {
		hold = low - 1
	}
	if p.hasTrailingSender(now) && request.LiveWatermark == 0 {
		hold = min(hold, request.getRefusalLimit(p.trailing))
	}
	return hold
}

func (p *producer) isSending(request Request, now, servingTime int64) bool {
	if request.LiveWatermark == 0 {
		return !p.hasSlowClock(request, now) && (now-p.lastArrival < p.getHistoryTimeout() || (p.isPeriodic() && servingTime-p.newest.heardAt < maxHoldTimeout))
	}
	// Log replay renews the arrival times, but not lastHeard.
	return max(now-p.scrapeArrival, request.Clock-p.lastHeard) < minHoldTimeout || (p.isPeriodic() && p.mayReturn(servingTime))
}

// hasSlowClock reports whether a producer of a new cluster sends live data, so that it must not keep that in the past. One that
// has loaded history may only be slow for a while, so it has as long to gain as any sender that catches up.
func (p *producer) hasSlowClock(request Request, now int64) bool {
	hasLoadedHistory := p.anchor-p.firstSeen > request.Lateness
	return p.isSteady(now) && (!hasLoadedHistory || p.scrapeArrival-p.anchorArrival >= catchUpTimeout)
}

// getHistoryTimeout returns the pause that any sender of history may make.
func (p *producer) getHistoryTimeout() int64 {
	return min(max(minHoldTimeout, 2*int64(p.arrivalGap)), maxHoldTimeout)
}

// getNextScrapeLimit returns the highest watermark that accepts the scrape after last.
// If last is before longFaultEnd, that scrape may be in a backlog, and need not be on schedule.
func (p *producer) getNextScrapeLimit(request Request, last scrape) int64 {
	if last.timestamp < p.longFaultEnd {
		return request.getRefusalLimit(last.timestamp)
	}
	return request.getRefusalLimit(p.getScheduledTime(last))
}

// getScheduledTime returns the earliest timestamp of the scrape after last. It returns that of last if that may be incomplete,
// if the schedule is unknown or the interval too short to age the watermark, and for the backlog of an outage.
func (p *producer) getScheduledTime(last scrape) int64 {
	if last.samples < p.expectedSamples || !p.isPeriodic() || p.interval <= maxExporterTimestampAge || p.recoveryEnd != 0 {
		return last.timestamp
	}
	minStep := p.interval
	for _, step := range p.steps {
		if step != 0 {
			minStep = min(minStep, step)
		}
	}
	return last.timestamp + int64(minStep)
}
