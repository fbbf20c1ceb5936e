package watermark

import "slices"

// After a silence that was no pause (see pause.go), a scrape that follows the previous one in order is either a late one or the start of a backlog. Only
// the next write shows which. If a fault may have refused that write, the producer has one time to return, which later faults do not renew.

// mayHaveResumed reports whether p is in that time. hasUnrecordedFault is set for a fault after the last barrier.
func (t *Tracker) mayHaveResumed(p *producer, hasUnrecordedFault bool) bool {
	hasStayedSilent := p.getSilence(p.newest.heardAt) > 0 && p.getSilence(t.servingTime) >= silenceTimeout
	if !hasStayedSilent || p.lastGap == 0 || p.lastGap > p.interval*3/2 || p.isSignedOff() {
		return false
	}
	if p.steppedTo == p.newest.timestamp && p.steppedAt <= p.heardAt { // The scrape is history; see settleHistory.
		return false
	}
	dueAt := p.newest.heardAt + p.getPeriod() + overdueAfter
	return hasUnrecordedFault && t.servingTime <= dueAt || slices.ContainsFunc(t.faultHolds, func(hold faultHold) bool {
		faultTime := hold.getFaultTime()
		return faultTime >= p.newest.heardAt && faultTime <= dueAt && t.servingTime-faultTime < maxHoldTimeout+p.getPeriod()
	})
}

// confirmResumption precedes recordHeard for a write at timestamp. If that is the awaited one, the producer starts to catch up.
func (t *Tracker) confirmResumption(p *producer, timestamp int64) {
	if t.mayHaveResumed(p, false) && t.servingTime > p.newest.heardAt && p.isNextInTime(p.newest, timestamp) {
		p.heardAt, p.isInterrupted = t.servingTime, true
		p.catchUp.start(0, catchUpTimeout)
		p.catchUp.faultTime += t.servingTime - p.newest.heardAt
	}
}
