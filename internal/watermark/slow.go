package watermark

// SlowProducers summarizes the slow producers of a Progress; see producer.isSlow and deadline.go. It is zero if there are none.
type SlowProducers struct {
	Count int
	// OtherHold is the lowest hold of the producers that are not slow.
	OtherHold int64
}

// hasStoppedInHistory replaces isSlow in a cluster that has never been current. Late samples of a
// producer that has ended do not show that it continues.
func (p *producer) hasStoppedInHistory(now int64) bool {
	return !p.isInterrupted && now-p.scrapeArrival >= p.getHistoryTimeout()
}

// getHoldWithoutSlowProducers requires hasSamples.
func (p *Progress) getHoldWithoutSlowProducers() int64 {
	if p.Slow.Count == 0 {
		return p.hold
	}
	return p.Slow.OtherHold
}

// congestion is a time in which panedb may be what slows producers: writes are slow, or most producers are behind.
// It continues for as long again, from maxHoldTimeout to catchUpTimeout, in which a producer can start to catch up.
type congestion struct{ startedAt, endsAt int64 } // monotonic times

func (c *congestion) extend(now int64) {
	if now >= c.endsAt {
		c.startedAt = now
	}
	c.endsAt = now + min(max(now-c.startedAt, maxHoldTimeout), catchUpTimeout)
}

// getEffectiveHold returns the lowest hold. Those of slow producers count only during a congestion.
func (m *Machine) getEffectiveHold(observation Observation, median int64) int64 {
	now, clock, progress := observation.Now, observation.Clock, &observation.Progress
	isFleetBehind := median < clock-catchUpAge || 2*progress.Slow.Count > progress.Producers
	if (isFleetBehind && m.state.LiveWatermark != 0) || observation.Refusals.HasSlowWrite || (observation.HasLegacyReports && m.faults.isOpen) {
		m.congestion.extend(now)
	}
	isAwaited := now < m.congestion.endsAt
	if m.state.LiveWatermark == 0 {
		isAwaited = !progress.hasCurrentMajority(clock) || now-m.delayedAt < minHoldTimeout
	}
	if isAwaited || !progress.hasSamples {
		return progress.hold
	}
	return progress.getHoldWithoutSlowProducers()
}
