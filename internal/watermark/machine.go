package watermark

// Config holds the cluster's settings, in milliseconds.
type Config struct {
	PaneWidth int64
	Lateness  int64
}

// State is the part of a Machine that is committed with each epoch and survives the coordinator.
type State struct {
	// Watermark is 0 until the first samples arrive. It never decreases.
	Watermark int64
	// LiveWatermark is the last watermark at which the cluster was current and every partition
	// could take writes. It is 0 while a new cluster has seen nothing but history.
	LiveWatermark int64
}

// Observation is the outcome of one round.
type Observation struct {
	Now      int64    // monotonic time
	Clock    int64    // the Clock of the Request
	Progress Progress // merged over the partitions that answered
	Serving  bool     // every partition answered through its leader
	Refusals Refusals // merged over the nodes
	// HasLostMember is set if a node has become unreachable since the previous Observation.
	HasLostMember bool
	// HistoryEnd, if not 0, is the newest imported or restored sample. No producer reports those.
	HistoryEnd int64
	// MinWatermark, if not 0, overrides every wait for senders up to that time.
	MinWatermark int64
	// Restore, unless it is zero, holds the watermark for the senders of a restored backup.
	Restore Restore
	// HasLegacyReports is set before cluster version 4. Earlier releases report a producer as slow even if faults are the cause.
	HasLegacyReports bool
}

const (
	// maxRoundGap is the time without an Observation that counts as an outage.
	maxRoundGap = 10_000
	// maxUnconfirmedDowntime is the longest downtime that a new Machine accepts from the clock alone.
	maxUnconfirmedDowntime = 24 * 3_600_000
	// maxUnconfirmedJump is the same for a jump of the clock while the cluster is current.
	maxUnconfirmedJump = 600_000
)

// Machine computes watermarks from observations. It is a pure state machine.
type Machine struct {
	config Config
	state  State

	isCatchingUp bool
	faults       faultWindow
	congestion   congestion
	restore      restoreHold
	wait         Wait
	// isBlockingSender is set during an outage that only refusals reveal.
	isBlockingSender bool
	// isBlockOverridden is set once an operator has ended that outage, for as long as the refusals go on.
	isBlockOverridden bool
	// servingHold is the lowest hold when every partition last reported.
	servingHold int64
	newest      int64 // newest sample timestamp observed
	resumedFrom int64 // newest, before it last increased after a pause
	holdAge     int64 // the clock minus the lowest hold, at backlogAt

	// offset is the highest watermark minus the monotonic time at which it was reached, so the
	// monotonic time plus offset is a lower bound of the true time that no wall clock affects.
	offset int64
	// maxClockLead is how far the clock may be ahead of that bound; see getClockJumpLimit.
	maxClockLead int64

	// Monotonic times.
	observedAt   int64
	servingSince int64
	// partitionsServingSince is servingSince without the outages that only refusals reveal.
	partitionsServingSince int64
	// delayedAt is the time of the last fault or slow write.
	delayedAt int64
	// sampledAt is when newest last increased by a write, not by the return of a partition.
	sampledAt int64
	emptyAt   int64 // when no partition last had a sample
	newestAt  int64 // when newest last increased
	backlogAt int64 // when a backlog last deserved protection; see trackBacklog
	// resumptionEnd is until when other senders of history may continue from resumedFrom.
	resumptionEnd int64
}

// NewMachine returns a Machine that continues from state at monotonic time now.
func NewMachine(config Config, state State, now int64) *Machine {
	m := &Machine{
		config: config, state: state, wait: WaitPartitions, offset: state.Watermark - now, maxClockLead: maxUnconfirmedDowntime,
		observedAt: now, servingSince: now, emptyAt: now, newestAt: now, backlogAt: now,
		partitionsServingSince: now, sampledAt: neverHeard, delayedAt: neverHeard, servingHold: state.Watermark,
	}
	m.recordFault(now)
	return m
}

// SetLateness changes the width of the lateness window, in milliseconds.
func (m *Machine) SetLateness(lateness int64) { m.config.Lateness = lateness }

// State returns the current state.
func (m *Machine) State() State { return m.state }

// NewRequest returns the Request for a round that starts at monotonic time now.
func (m *Machine) NewRequest(now, clock int64) Request {
	if now-m.observedAt > maxRoundGap {
		m.servingSince, m.partitionsServingSince = now, now
		m.recordFault(now)
	}
	if m.isBlockingSender {
		m.servingSince = now // Otherwise the holds would time out if barriers follow each round.
	}
	request := Request{
		Clock: clock, Watermark: m.state.Watermark, LiveWatermark: m.state.LiveWatermark,
		Lateness: m.config.Lateness, ServingFor: now - m.servingSince,
	}
	if fault, isOpen := m.GetFault(now); isOpen {
		request.FaultEnd = clock - fault.Age
	}
	return request
}

// Observe advances the watermark as far as the observation allows and returns the new state.
func (m *Machine) Observe(observation Observation) State {
	now, clock, progress := observation.Now, observation.Clock, &observation.Progress
	m.observedAt = now
	if end := max(observation.HistoryEnd, observation.MinWatermark); end != 0 {
		progress.includeBounds(end, Unbounded, Unbounded, SlowProducers{})
	}
	m.state.Watermark = max(m.state.Watermark, floorTo(min(observation.MinWatermark, clock), m.config.PaneWidth))
	if !progress.hasSamples {
		progress.hold = Unbounded
	}
	if observation.Serving && !progress.isStalled {
		m.servingHold = progress.hold
	}
	m.trackFaults(&observation)
	restoreLimit := m.trackRestore(&observation)
	if progress.hasSamples && progress.newest > m.newest {
		// The time before resumptionEnd is no pause, because the sender may have waited for the watermark.
		if idleTime := now - max(m.newestAt, m.resumptionEnd); idleTime >= discoveryTime && m.newest != 0 {
			m.resumedFrom, m.resumptionEnd = m.newest, now+min(idleTime, minHoldTimeout)
		}
		m.newest, m.newestAt = progress.newest, now
		if now-m.servingSince > batchDeadline {
			m.sampledAt = now
		}
	}
	if !progress.hasSamples {
		m.emptyAt = now
	}
	if m.state.Watermark == 0 && (!progress.hasSamples || (progress.hold < clock && now-m.emptyAt < discoveryTime)) {
		return m.state
	}

	target, median := getFleetTarget(progress, clock)
	progress.hold = m.getEffectiveHold(observation, median)
	m.trackBacklog(observation, median)
	backlogLimit := m.getBacklogLimit(observation, median)
	m.isCatchingUp = m.isCatchingUp || m.isDelayedByFault(observation) || !m.isCurrent(clock)
	lowest := limit{target, WaitScrapes}
	if m.isCatchingUp {
		lowest.lowerTo(backlogLimit, m.getBacklogWait(progress))
	}
	lowest.lowerTo(m.getHistoryLimit(now, clock), WaitHistory)
	lowest.lowerTo(restoreLimit, WaitRestoredSenders)
	lowest.lowerTo(m.getOutageLimit(observation), WaitPartitions)
	lowest.lowerTo(m.getClockJumpLimit(now, clock), WaitClockJump)
	if oldest := observation.Refusals.Oldest; oldest != 0 {
		lowest.lowerTo(oldest+m.config.Lateness, WaitRefusedRequest)
	}
	if m.wait = lowest.wait; m.wait == WaitRestoredSenders && m.defersFirstWatermark() {
		return m.state
	}
	m.state.Watermark = max(m.state.Watermark, floorTo(lowest.watermark, m.config.PaneWidth))
	m.offset = max(m.offset, m.state.Watermark-now)

	// Holds apply during faults and catch-ups, so a catch-up lasts while a backlog is about to need one.
	isBacklogSafe := backlogLimit >= clock+m.config.Lateness/2 || (m.state.LiveWatermark == 0 && backlogLimit >= clock)
	if observation.Serving && m.isCurrent(clock) && isBacklogSafe {
		m.isCatchingUp = false
	}
	if !m.isCatchingUp && observation.Serving {
		m.state.LiveWatermark, m.maxClockLead = m.state.Watermark, maxUnconfirmedJump
	}
	return m.state
}

func (m *Machine) isCurrent(clock int64) bool { return m.state.Watermark >= clock-catchUpAge }

// getFleetTarget returns the timestamp that 99.9% of the active producers have finished, leaving
// out those over maxMedianLag behind the median, and that median. With no active producer, both
// are the clock.
func getFleetTarget(progress *Progress, clock int64) (target, median int64) {
	activeCount := progress.countActive(Unbounded)
	median = min(progress.getFrontierAtRank(activeCount/2), clock)
	excludedCount := progress.countActive(median - maxMedianLag)
	return min(progress.getFrontierAtRank(excludedCount+(activeCount-excludedCount)/1000), clock), median
}

// trackBacklog renews the protection of backlogs that a fault has delayed, while the fleet as a whole is behind,
// and while the slowest sender gains on the clock. One that never will must not hold a current fleet for good.
func (m *Machine) trackBacklog(observation Observation, median int64) {
	// The age is negative for a hold that is ahead of the clock, whose sender may still need it for its next scrape.
	holdAge := observation.Clock - min(observation.Progress.hold, observation.Clock+m.config.Lateness/2)
	isGaining := holdAge < m.holdAge-batchDeadline
	// The variation of a hold can hide a gain. The partitions measure each producer's own, and report those without one as slow.
	isHeld := observation.Progress.hasSamples && observation.Progress.getHoldWithoutSlowProducers() < observation.Clock
	isProtected := median < observation.Clock-catchUpAge || m.isDelayedByFault(observation) || isHeld
	if m.state.LiveWatermark == 0 {
		isProtected = !observation.Progress.hasCurrentMajority(observation.Clock) || m.faults.isOpen // All history precedes the last fault.
	}
	if isGaining || !m.isCatchingUp || isProtected {
		m.backlogAt, m.holdAge = observation.Now, holdAge
	}
}

// getBacklogLimit returns the highest watermark at which no backlog in transit is refused.
func (m *Machine) getBacklogLimit(observation Observation, median int64) int64 {
	progress := &observation.Progress
	hasTimedOut := observation.Now-m.backlogAt > m.config.Lateness
	if !progress.hasSamples || hasTimedOut {
		return Unbounded
	}
	limit := progress.hold
	if median < observation.Clock-catchUpAge {
		// Late samples cost more than on-time ones, so a fleet-wide backlog waits for its slowest sender.
		limit = min(limit, progress.backlog)
	}
	return limit
}

// getHistoryLimit keeps a cluster that holds only history near the end of that history, so that
// more of it can follow after any pause. The watermark covers the newest sample, then moves at the
// rate of the clock for half a lateness window. The first sender after a pause, such as the one
// after a restore, is followed only once the others have had time to start.
func (m *Machine) getHistoryLimit(now, clock int64) int64 {
	margin, limit := m.config.Lateness/2, int64(Unbounded)
	if m.state.LiveWatermark != 0 {
		return limit
	}
	if now < m.resumptionEnd {
		limit = Request{Lateness: m.config.Lateness}.getRefusalLimit(m.resumedFrom)
	}
	if m.newest < clock-margin {
		idleTime := max(now-m.newestAt-maxMedianLag, 0)
		limit = min(limit, m.newest+m.config.PaneWidth-1+min(idleTime, margin))
	}
	return limit
}

// getClockJumpLimit keeps the watermark from following a clock that has jumped ahead, until a sample
// confirms the new time: a watermark in the future is permanent, and makes every sample too late.
// Meanwhile the watermark covers the newest sample and moves with the monotonic clock. Samples that
// keep arriving with older timestamps contradict even a jump that a downtime could explain.
func (m *Machine) getClockJumpLimit(now, clock int64) int64 {
	confirmed := max(now+m.offset, m.newest+m.config.PaneWidth-1)
	maxLead := m.maxClockLead
	if now-m.sampledAt < m.config.Lateness {
		maxLead = maxUnconfirmedJump
	}
	if m.state.LiveWatermark == 0 || clock <= confirmed+maxLead {
		return Unbounded
	}
	return confirmed
}

// getOutageLimit protects the backlog of partitions that cannot take writes.
func (m *Machine) getOutageLimit(observation Observation) int64 {
	switch {
	case observation.Serving:
		return Unbounded
	case m.partitionsServingSince < observation.Now && observation.Progress.isMostlyCurrent():
		return Unbounded // Only a minority is blocked, and every partition has reported its holds.
	case !m.isCurrent(observation.Clock) || len(observation.Progress.buckets) == 0:
		return m.state.Watermark
	default:
		return min(m.state.LiveWatermark+m.config.Lateness/2, m.servingHold)
	}
}
