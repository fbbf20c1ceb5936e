package watermark

import "cmp"

// A hold keeps the start of the lateness window at samples that panedb has delayed. The watermark
// waits with it while the cluster or most of the fleet is behind. Otherwise it goes on, and the window
// is extended for the producers that are exempt; see exemption.go. This file is the Machine's side.

const (
	// longOutageAge is the watermark's age from which an outage is followed by recoveryTime.
	longOutageAge = 120_000
	// recoveryTime is how long the watermark then waits for every hold. It outlasts a faultHold.
	recoveryTime = maxHoldTimeout + batchDeadline
	// maxShortGapWait is how long, without an outage, short gaps may keep the watermark over catchUpAge old.
	maxShortGapWait = 180_000
	// maxMemberLossAge is how long the senders of an unreachable node are awaited. Prometheus drops older samples itself.
	maxMemberLossAge = 3 * 3_600_000
)

// Extension is the part of the lateness window that only exempt producers can use.
type Extension struct {
	Length int64 // a multiple of the pane width
	// IsUnrestricted exempts every producer, because the cluster cannot tell whose samples it has delayed.
	IsUnrestricted bool `json:",omitempty"`
}

// MemberLoss is the span of the cluster clock in which nodes became unreachable. It is zero from
// maxHoldTimeout after the last has returned.
type MemberLoss struct{ Start, End int64 }

// BlockedSenderHold protects a sender that the cluster keeps refusing while it serves the others. Its
// requests may never have been decoded, so its producers are unknown. It is zero if there is none.
type BlockedSenderHold struct {
	Limit int64 // as a result of getHold
	End   int64 // the clock at the last refusal
}

func (h BlockedSenderHold) isActive() bool { return h.End != 0 }

// getHeldWatermark returns the watermark at which a window without an extension would start at the same time.
func (s State) getHeldWatermark() int64 { return s.Watermark - s.Extension.Length }

func (m *Machine) getMaxExtension() int64 {
	return floorTo(max(m.config.MaxExtendedLateness-m.config.Lateness, 0), m.config.PaneWidth)
}

// trackBlockedSender keeps the hold until the sender's backlog has stopped for maxHoldTimeout without an outage.
func (m *Machine) trackBlockedSender(observation Observation) {
	now, refusals, hold, limit := observation.Now, observation.Refusals, &m.state.BlockedSender, m.getRefusedSampleLimit(observation)
	if limit < m.state.Watermark || limit >= observation.Clock-m.config.PaneWidth || !observation.Serving {
		m.refusalWaitStart = now
	}
	// In an outage the serving time stands still, so the partitions keep their own holds.
	isBlocked := observation.Serving && (m.isBlockingSender || now-m.refusalWaitStart >= maxHoldTimeout)
	// A node that has restarted does not know for how long it has refused a request.
	mayBeRetry := isBlocked || refusals.Duration >= minHoldTimeout || now-m.servingSince < maxHoldTimeout
	switch oldest := observation.Progress.OldestLateSample; {
	case !hold.isActive() && !isBlocked:
		return
	case !hold.isActive():
		hold.Limit, hold.End, m.blockedAt = min(observation.Progress.hold, limit, m.state.Watermark+m.config.Lateness/2), observation.Clock, now
	case refusals.IsRecent && mayBeRetry:
		hold.End, m.blockedAt = observation.Clock, now
	case m.state.MemberLoss.End > hold.End || now-m.servingSince < maxHoldTimeout:
		m.cutOffEnd, m.blockedAt = observation.Clock, now
	case oldest != 0 && oldest <= max(hold.End, m.cutOffEnd):
		m.blockedAt = now
	case now-m.blockedAt >= maxHoldTimeout:
		*hold = BlockedSenderHold{}
		return
	}
	m.delayedAt = max(m.delayedAt, now-(observation.Clock-hold.End))
}

// getRefusedSampleLimit returns the highest watermark that accepts the retries of the refused requests.
func (m *Machine) getRefusedSampleLimit(observation Observation) int64 {
	if observation.Refusals.Oldest == 0 {
		return Unbounded
	}
	return observation.Refusals.Oldest + m.config.Lateness
}

// trackMemberLoss makes the partitions await the producers that stopped when a node did. Their senders
// may have no other URL. They may also have stopped for good, so they never hold the watermark.
func (m *Machine) trackMemberLoss(observation Observation) {
	now, loss := observation.Now, &m.state.MemberLoss
	// A new coordinator cannot know that a node was reachable until then.
	isNewLoss := observation.HasLostMember || (observation.HasDeadMember && now-m.startedAt < maxRoundGap)
	if isNewLoss && m.state.LiveWatermark != 0 {
		// A producer that an earlier fault has stopped may not have returned yet.
		start := min(m.state.Watermark, observation.Clock-1, observation.Progress.hold-m.config.Lateness)
		*loss = MemberLoss{Start: min(cmp.Or(loss.Start, start), start), End: observation.Clock}
	}
	if observation.HasDeadMember || !observation.Serving {
		m.memberMissedAt = now
	}
	loss.Start = max(loss.Start, observation.Clock-min(maxMemberLossAge, m.getMaxExtension()))
	if loss.Start >= loss.End || now-m.memberMissedAt >= maxHoldTimeout {
		*loss = MemberLoss{}
	} else {
		m.delayedAt = now
	}
}

// getWatermarkLimit returns the part of the holds for which the watermark waits.
func (m *Machine) getWatermarkLimit(observation Observation, backlogLimit, median int64) int64 {
	limit := m.getRefusedSampleLimit(observation)
	if limit < m.state.Watermark || m.state.BlockedSender.isActive() {
		limit = Unbounded
	}
	isFleetCurrent := median >= observation.Clock-catchUpAge
	if m.state.Watermark >= observation.Clock-catchUpAge {
		m.currentAt = observation.Now
	}
	switch progress := &observation.Progress; {
	case !observation.Serving || m.state.LiveWatermark == 0 || observation.Now < m.recoveryEnd:
	case isFleetCurrent && observation.Now-max(m.currentAt, m.servingSince) >= maxShortGapWait:
		backlogLimit = Unbounded
	case isFleetCurrent:
		backlogLimit = max(backlogLimit, progress.getWatermarkHold())
	case m.state.Extension.Length > 0 || m.state.MemberLoss != MemberLoss{}:
		// The fleet is behind, but the lowest hold need not move with it.
		backlogLimit = max(backlogLimit, min(progress.getWatermarkHold(), progress.backlog))
	}
	return min(limit, backlogLimit)
}

// advance moves the watermark towards target, and the start of the window as far as the holds allow.
func (m *Machine) advance(observation Observation, target, backlogLimit int64) {
	now, clock, held, maxExtension := observation.Now, observation.Clock, m.state.getHeldWatermark(), m.getMaxExtension()
	unrestrictedLimit := m.getClockJumpLimit(now, clock, m.heldOffset, maxUnconfirmedJump)
	if m.state.BlockedSender.isActive() {
		unrestrictedLimit = min(unrestrictedLimit, m.state.BlockedSender.Limit)
	}
	// These holds need not end, so they give way at maxExtension. Those of backlogs stop the watermark there.
	limit := max(min(unrestrictedLimit, m.getRefusedSampleLimit(observation)), clock-maxExtension)
	limit = floorTo(min(limit, backlogLimit, m.getOutageLimit(observation, held), clock), m.config.PaneWidth)
	m.state.Watermark = max(m.state.Watermark, min(floorTo(target, m.config.PaneWidth), max(held, limit)+maxExtension))
	held = max(held, min(limit, m.state.Watermark))
	m.state.Extension = Extension{
		Length:         m.state.Watermark - held,
		IsUnrestricted: held < m.state.Watermark && min(unrestrictedLimit, clock) < m.state.Watermark,
	}
	m.offset, m.heldOffset = max(m.offset, m.state.Watermark-now), max(m.heldOffset, held-now)
}
