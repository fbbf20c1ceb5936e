package watermark

// getHold returns the highest watermark that accepts every sample that the producer may be about
// to send, or Unbounded if there is none. historyTimeout is that of Tracker.getHistoryTimeout.
func (p *producer) getHold(request Request, now, servingTime, historyTimeout int64) int64 {
	mayRetry := (p.hasBacklog() || p.isInterrupted) && p.mayReturn(servingTime)
	if mayRetry && p.hasBacklog() && p.hasGap() {
		return p.getNextScrapeLimit(request, p.settled)
	}
	// Several senders can share one producer, so the watermark stays below the oldest recent write.
	// A write that is already late, or that no watermark can refuse, is not part of a backlog.
	isSteady, silence, hold := p.isSteady(now), now-p.lastArrival, int64(Unbounded)
	if low := min(p.low, p.priorLow); !isSteady && silence < lowWindow && low > request.Watermark && low < request.Clock-request.Lateness {
		hold = low - 1
	} else if p.trailing != 0 && now-p.trailingArrival < maxHoldTimeout && request.LiveWatermark == 0 {
		hold = request.getRefusalLimit(p.trailing)
	}
	var isSending bool
	if request.LiveWatermark == 0 {
		// A steady producer has a slow clock, which must not keep a new cluster in the past.
		isSending = !isSteady && (silence < min(max(minHoldTimeout, 2*int64(p.arrivalGap)), maxHoldTimeout) ||
			(p.isPeriodic() && servingTime-p.newest.heardAt < historyTimeout))
	} else {
		// Log replay renews the arrival times, but not lastHeard.
		isSending = max(now-p.scrapeArrival, request.Clock-p.lastHeard) < minHoldTimeout || (p.isPeriodic() && p.mayReturn(servingTime))
	}
	nextLimit := request.getRefusalLimit(p.newest.timestamp)
	if !p.hasGap() && request.LiveWatermark != 0 {
		nextLimit = p.getNextScrapeLimit(request, p.newest)
	}
	switch {
	case p.isSignedOff() || (!isSending && !mayRetry):
		return hold
	case p.hasConstantDelay(now):
		nextLimit = max(p.newest.timestamp+request.Lateness, nextLimit) // It is on schedule, so it needs no margin.
	}
	if request.LiveWatermark != 0 && request.FaultEnd == 0 && !mayRetry && !p.isOutsideWindow(request, p.newest) && !p.lagTrend.isIncreasing() {
		nextLimit = max(nextLimit, request.Clock) // Nothing delays it, so this matters only if its partition fails next.
	}
	return min(hold, nextLimit)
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
