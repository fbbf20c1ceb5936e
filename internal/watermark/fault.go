package watermark

import (
	"cmp"
	"slices"
)

// faultWindow covers a run of faults and the maxHoldTimeout after the last, in which senders return.
// A fault is a round in which a partition is not serving, a member becomes unreachable, or a node
// has refused a write; the start of a coordinator and a gap between its rounds are faults too.
type faultWindow struct {
	isOpen          bool
	watermark       int64 // at the first fault
	firstAt, lastAt int64 // monotonic times of the first and the last
	fleetBlockedAt  int64 // and of the last round in which most producers lagged behind a blocked sender, or a restore had no sender
	refusedAt       int64 // and of the last round with a refused write
	outageStart     int64 // see Fault.OutageStart
}

// recordFault ignores a cluster that has no watermark yet, unless that of a presumed backup stands for it.
func (m *Machine) recordFault(now int64) {
	if !m.faults.isOpen {
		watermark := m.state.Watermark
		if watermark == 0 && m.restore.IsPresumed && !m.restore.hasEnded {
			watermark = m.restore.Watermark
		}
		m.faults = faultWindow{isOpen: watermark != 0, watermark: watermark, firstAt: now, fleetBlockedAt: neverHeard, refusedAt: neverHeard}
	}
	m.faults.lastAt = now
	if m.faults.isOpen {
		m.delayedAt = now
	}
}

// Fault describes the current run of faults.
type Fault struct {
	Watermark int64 // at its start
	Age       int64 // of the last fault
	// OutageAge is the age of the last outage, if HasOutage is set. It stops all alerts, so a
	// blocked sender counts only while most producers lag.
	OutageAge int64
	HasOutage bool
	// OutageStart, if not 0, is the watermark of the restored backup at which the last outage began.
	OutageStart int64
	// RefusalAge is the age of the last refused write, if HasRefusal is set.
	RefusalAge int64
	HasRefusal bool
}

// GetFault returns false once senders have had maxHoldTimeout to return.
func (m *Machine) GetFault(now int64) (fault Fault, isOpen bool) {
	outageAt := max(m.partitionsServingSince, m.faults.fleetBlockedAt)
	return Fault{
		Watermark: m.faults.watermark, Age: now - m.faults.lastAt, OutageAge: now - outageAt, HasOutage: outageAt >= m.faults.firstAt, OutageStart: m.faults.outageStart,
		RefusalAge: now - m.faults.refusedAt, HasRefusal: m.faults.refusedAt >= m.faults.firstAt,
	}, m.faults.isOpen
}

// maxBlockedTime is for how long a request is protected that a node refuses which takes no other write either, unless
// most producers lag, or an overload is the only cause. Such a node equals a dead one, which must not stop the watermark for good.
const maxBlockedTime = 1_200_000

// trackFaults records the faults of a round, and clears observation.Serving for an outage. A write that
// serving partitions have refused for maxHoldTimeout is an outage too, because its sender can deliver nothing.
// An operator ends it by moving the watermark past the first refusal.
func (m *Machine) trackFaults(observation *Observation) {
	now, refusals, progress := observation.Now, &observation.Refusals, &observation.Progress
	isServing := observation.Serving && !progress.isStalled
	if !isServing {
		m.partitionsServingSince, m.faults.outageStart = now, 0
	}
	blockedTime := min(refusals.Duration, now-m.partitionsServingSince)
	m.isBlockingSender = (m.isBlockingSender || refusals.IsRecent) && blockedTime >= maxHoldTimeout
	m.isBlockOverridden = blockedTime >= maxHoldTimeout && (m.isBlockOverridden || observation.MinWatermark > observation.Clock-blockedTime)
	if m.isBlockOverridden || (blockedTime >= maxBlockedTime && progress.isMostlyCurrent()) {
		m.isBlockingSender, refusals.IsRecent, refusals.Oldest = false, refusals.HasNewRequest, 0
	}
	if isServing = isServing && !m.isBlockingSender; !isServing {
		m.servingSince = now
	}
	if refusals.HasSlowWrite {
		m.delayedAt = now
	}
	switch {
	case !isServing || refusals.IsRecent || observation.HasLostMember:
		m.recordFault(now)
	case now-m.faults.lastAt >= maxHoldTimeout:
		m.faults.isOpen = false
	}
	if refusals.IsRecent || m.isBlockingSender {
		m.faults.refusedAt = now
	}
	if m.isBlockingSender && !progress.isMostlyCurrent() {
		m.faults.fleetBlockedAt, m.faults.outageStart = now, 0
	}
	observation.Serving = isServing
}

// isDelayedByFault reports whether a sender may still have samples from before the last fault or slow write.
func (m *Machine) isDelayedByFault(observation Observation) bool {
	delayClock := observation.Clock - (observation.Now - m.delayedAt)
	return m.faults.isOpen || observation.Progress.hold < Request{Lateness: m.config.Lateness}.getRefusalLimit(delayClock)
}

// faultHold keeps the samples after floor acceptable. It does not rely on finding gaps, which a
// series or producer that began during the fault does not leave. It ends maxHoldTimeout after the
// last fault, and at the latest at the serving time endsAt, maxFaultHold after its own.
type faultHold struct{ floor, endsAt int64 }

// getFaultTime returns a serving time.
func (h faultHold) getFaultTime() int64 { return h.endsAt - maxFaultHold }

// trackFaults advances the serving time to a barrier, and records any fault since the previous one.
func (t *Tracker) trackFaults(request Request) {
	elapsed := max(request.Clock-t.clock, 0)
	served := min(elapsed, request.ServingFor)
	if elapsed > maxBarrierGap {
		served = 0
	}
	t.servingTime += served
	switch {
	case request.Watermark == 0 || (t.clock == 0 && request.LiveWatermark == 0):
	case served < elapsed:
		t.recordOutage(request, elapsed-served)
		t.recordFault(request, served, 0)
	case request.FaultEnd >= t.clock-sameScrapeSpan:
		t.outageLength = 0
		t.recordFault(request, served, max(request.Clock-request.FaultEnd, 0))
	case elapsed > 0:
		t.outageLength = 0
	}
	t.expireFaultHolds(request.Clock)
}

// recordOutage gives the producers that were sending the whole silenceTimeout to return, and
// attributes their backlogs to the outage.
func (t *Tracker) recordOutage(request Request, length int64) {
	if request.LiveWatermark == 0 {
		return
	}
	if t.outageLength += length; t.outageLength > maxBarrierGap {
		t.longOutageAt = request.Clock
	}
	lastWatermark := cmp.Or(t.watermark, request.LiveWatermark)
	for index := range t.producers {
		p := &t.producers[index]
		// An outage moves heardAt, so the time since the last write bounds how often that happens.
		if !p.isExpected() || p.getSilence(t.servingTime) >= silenceTimeout || t.servingTime-p.newest.heardAt >= p.getPeriod()+silenceTimeout {
			continue
		}
		p.laggingEnd = request.Clock
		p.heardAt = max(p.heardAt-length, t.servingTime-p.getPeriod())
		if p.getCompleteTime() >= lastWatermark-outageDetectionLag || p.recoveryEnd != 0 {
			p.recoveryEnd = t.servingTime + max(t.outageLength, laggingWindow)
		}
	}
}

// recordFault protects every producer that may have tried to send, for a fault that ended age ago.
func (t *Tracker) recordFault(request Request, served, age int64) {
	faultTime := t.servingTime - age
	faultStart := t.clock
	if len(t.faultHolds) > 0 {
		faultStart = t.faultHolds[0].floor
	}
	for index := range t.producers {
		p := &t.producers[index]
		p.resetDeadline(t.clock, request.Clock-age, t.servingTime)
		if request.LiveWatermark == 0 {
			p.isInterrupted = p.isInterrupted || faultTime-p.newest.heardAt < maxHoldTimeout
		} else if p.isExpected() && p.mayReturn(faultTime) {
			p.recordFault(request, t.servingTime, served, request.Clock-t.clock-served)
			if request.Clock-age-faultStart > catchUpAge {
				p.longFaultEnd = request.Clock - age
			}
		} else {
			p.hasMissedReturn = true
		}
	}
	added := faultHold{floor: max(cmp.Or(t.watermark, request.LiveWatermark), t.clock-catchUpAge), endsAt: faultTime + maxFaultHold}
	if last := len(t.faultHolds) - 1; last >= 0 && t.faultHolds[last].endsAt >= added.endsAt {
		t.faultHolds[last].floor = min(t.faultHolds[last].floor, added.floor)
	} else {
		t.faultHolds = append(t.faultHolds, added)
	}
}

// getFaultStart returns the watermark at the start of the current faults, or Unbounded. Writes can precede
// the first barrier after an outage, which a savedTimestamp far ahead of the last barrier then reveals.
func (t *Tracker) getFaultStart(savedTimestamp int64) int64 {
	switch {
	case len(t.faultHolds) > 0:
		return t.faultHolds[0].floor
	case t.watermark != 0 && isFuture(savedTimestamp, t.clock):
		return t.watermark
	}
	return Unbounded
}

// getLastFaultTime returns a serving time. It requires a faultHold.
func (t *Tracker) getLastFaultTime() int64 {
	return t.faultHolds[len(t.faultHolds)-1].getFaultTime()
}

// isMostlyServing reports whether the outages since the oldest faultHold were short, and took at most a quarter of the time.
// It is then unlikely that all retries of a sender met one, so they count toward maxFaultHold and do not hold the watermark.
func (t *Tracker) isMostlyServing(clock int64) bool {
	return len(t.faultHolds) > 0 && t.longOutageAt < t.faultHolds[0].floor &&
		4*(t.servingTime-t.faultHolds[0].getFaultTime()) >= 3*(clock-t.faultHolds[0].floor)
}

func (t *Tracker) expireFaultHolds(clock int64) {
	if len(t.faultHolds) == 0 {
		return
	}
	expiredThrough := int64(0) // cluster clock
	if t.servingTime-t.getLastFaultTime() >= maxHoldTimeout {
		expiredThrough = Unbounded
	} else if t.outageLength == 0 && t.isMostlyServing(clock) {
		expiredThrough = clock - maxFaultHold
	}
	t.faultHolds = slices.DeleteFunc(t.faultHolds, func(hold faultHold) bool { return hold.endsAt <= t.servingTime || hold.floor <= expiredThrough })
	for index := 0; expiredThrough != 0 && index < len(t.producers); index++ {
		p := &t.producers[index]
		p.isInterrupted = p.isInterrupted && expiredThrough != Unbounded && !p.isAbsent(clock, t.servingTime)
		p.isAwaited = p.isAwaited && p.isInterrupted
	}
}
