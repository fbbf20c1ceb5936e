package watermark

// A slow producer is one whose newest sample is about to leave the lateness window, and does not gain
// on the clock. Its hold would never end, so the Machine drops it after a timeout. Any other backlog
// is finite, and keeps its hold even if that does not move, as when it arrives newest first.

const (
	// lagSamplePeriod is the shortest time between two measurements of a producer's lag.
	lagSamplePeriod = 30_000
	// minLagIncreaseCount is the number of consecutive increases of the lag that mark a slow producer.
	minLagIncreaseCount = 3
)

// lagTrend follows the time from a producer's scrapes to their arrival. It is not in checkpoints.
type lagTrend struct {
	sampledAt     int64 // monotonic time
	timestamp     int64 // of the scrape that arrived at sampledAt, or 0 before the first
	increaseCount uint8 // up to minLagIncreaseCount
}

func (l *lagTrend) recordScrape(timestamp, now int64) {
	switch elapsed := now - l.sampledAt; {
	case l.timestamp != 0 && elapsed < lagSamplePeriod:
		return
	case l.timestamp != 0 && elapsed-(timestamp-l.timestamp) > sameScrapeSpan:
		l.increaseCount = min(l.increaseCount+1, minLagIncreaseCount)
	default:
		l.increaseCount = 0
	}
	l.sampledAt, l.timestamp = now, timestamp
}

func (l *lagTrend) isIncreasing() bool { return l.increaseCount >= minLagIncreaseCount }

func (p *producer) isSlow(request Request) bool {
	if p.isSignedOff() || request.getRefusalLimit(p.newest.timestamp) >= request.Clock {
		return false
	}
	// A constant lag loses no sample by itself, so it keeps its hold while a fault can add to it.
	hasConstantLag := p.scrapeArrival-p.anchorArrival >= request.Lateness/2 && !p.hasGap() && !p.isInterrupted
	return hasConstantLag || p.lagTrend.isIncreasing()
}

// hasStoppedInHistory replaces isSlow in a cluster that has never been current. Late samples of a
// producer that has ended do not show that it continues.
func (p *producer) hasStoppedInHistory(now int64) bool {
	return !p.isInterrupted && now-p.scrapeArrival >= p.getHistoryTimeout()
}

// SlowProducers summarizes the slow producers of a Progress. It is zero if there are none.
type SlowProducers struct {
	Count int
	// OtherHold is the lowest hold of the producers that are not slow.
	OtherHold int64
}

// getHoldWithoutSlowProducers requires hasSamples.
func (p *Progress) getHoldWithoutSlowProducers() int64 {
	if p.Slow.Count == 0 {
		return p.hold
	}
	return p.Slow.OtherHold
}

// slowHoldTimer decides when slow producers stop holding the watermark.
type slowHoldTimer struct {
	expiresAt int64 // monotonic time
	holdAge   int64 // the clock minus the lowest hold, at the last renewal
	// timeout is the lateness window after a long delay, and 0 after a fault that has delayed senders by
	// under catchUpAge: a producer that is slow after such a fault was behind before it.
	timeout int64
}

// getEffectiveHold returns the lowest hold, without those of a slow minority that has timed out.
func (m *Machine) getEffectiveHold(observation Observation, median int64) int64 {
	now, clock, progress, timer := observation.Now, observation.Clock, &observation.Progress, &m.slowHoldTimer
	holdAge := clock - min(progress.hold, clock)
	isFleetBehind := median < clock-catchUpAge || 2*progress.Slow.Count > progress.Producers
	isLongFault := m.faults.isOpen && clock-(now-m.faults.lastAt)-m.faults.watermark > catchUpAge
	switch {
	case isFleetBehind || isLongFault || (observation.Refusals.HasSlowWrite && !m.faults.isOpen):
		timer.timeout = m.config.Lateness
	case now > timer.expiresAt:
		timer.timeout = 0
	}
	if isFleetBehind || (m.faults.isOpen && timer.timeout != 0) || observation.Refusals.HasSlowWrite || holdAge < timer.holdAge-batchDeadline {
		timer.expiresAt, timer.holdAge = now+timer.timeout, holdAge
	}
	isAwaited := now <= timer.expiresAt
	if m.state.LiveWatermark == 0 {
		isAwaited = !progress.hasCurrentMajority(clock) || now-m.delayedAt < minHoldTimeout
	}
	if isAwaited || !progress.hasSamples {
		return progress.hold
	}
	return progress.getHoldWithoutSlowProducers()
}
