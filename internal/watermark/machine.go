package watermark

// Config holds the cluster's settings, in milliseconds.
type Config struct {
	PaneWidth int64
	Lateness  int64 // without an extension
	// MaxExtendedLateness bounds Lateness plus the extension. If it is 0, the watermark waits for every hold.
	MaxExtendedLateness int64
}

// State is the part of a Machine that is committed with each epoch and survives the coordinator.
type State struct {
	// Watermark is 0 until the first samples arrive. It never decreases.
	Watermark int64
	// LiveWatermark is the last watermark at which the cluster was current and every partition
	// could take writes. It is 0 while a new cluster has seen nothing but history.
	LiveWatermark int64
	// Extension grows by at most the advance of Watermark, so the start of the window never decreases.
	Extension     Extension
	MemberLoss    MemberLoss
	BlockedSender BlockedSenderHold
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
	HasDeadMember bool // a node is unreachable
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
	// isBlockingSender is set while serving partitions have refused one request for maxHoldTimeout.
	isBlockingSender bool
	// servingHold is the lowest hold when every partition last reported.
	servingHold int64
	newest      int64 // newest sample timestamp observed
	holdAge     int64 // the clock minus the lowest hold, at backlogAt

	// offset is the highest watermark minus the monotonic time at which it was reached, so the
	// monotonic time plus offset is a lower bound of the true time that no wall clock affects.
	// heldOffset is the same for getHeldWatermark.
	offset, heldOffset int64
	// maxClockLead is how far the clock may be ahead of that bound; see getClockJumpLimit.
	maxClockLead int64

	// cutOffEnd is the last clock at which an outage or a lost node may have interrupted the backlog of a blocked sender.
	cutOffEnd int64

	// Monotonic times.
	startedAt    int64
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
	currentAt int64 // when the watermark was last at most catchUpAge old
	// recoveryEnd is the end of recoveryTime after a long outage.
	recoveryEnd int64
	// refusalWaitStart is when the watermark last did not wait for a refused sample.
	refusalWaitStart int64
	memberMissedAt   int64 // when a node was last unreachable
	blockedAt        int64 // when State.BlockedSender was last renewed
}

// NewMachine returns a Machine that continues from state at monotonic time now.
func NewMachine(config Config, state State, now int64) *Machine {
	m := &Machine{
		config: config, state: state, offset: state.Watermark - now, maxClockLead: maxUnconfirmedDowntime,
		observedAt: now, servingSince: now, emptyAt: now, newestAt: now, backlogAt: now,
		partitionsServingSince: now, sampledAt: neverHeard, delayedAt: neverHeard, servingHold: state.getHeldWatermark(),
		heldOffset: state.getHeldWatermark() - now, startedAt: now, recoveryEnd: now, refusalWaitStart: now, memberMissedAt: now, blockedAt: now,
	}
	m.recordFault(now)
	return m
}

// SetLateness changes Config.Lateness and Config.MaxExtendedLateness.
func (m *Machine) SetLateness(lateness, maxExtendedLateness int64) {
	m.config.Lateness, m.config.MaxExtendedLateness = lateness, maxExtendedLateness
}

// State returns the current state.
func (m *Machine) State() State { return m.state }

// NewRequest returns the Request for a round that starts at monotonic time now.
func (m *Machine) NewRequest(now, clock int64) Request {
	if now-m.observedAt > maxRoundGap {
		m.servingSince, m.partitionsServingSince = now, now
		m.recordFault(now)
	}
	request := Request{
		Clock: clock, Watermark: m.state.Watermark, LiveWatermark: m.state.LiveWatermark,
		Lateness: m.config.Lateness + m.state.Extension.Length, ServingFor: now - m.servingSince,
		Extension: m.state.Extension, MemberLoss: m.state.MemberLoss,
	}
	if fault, isOpen := m.GetFault(now); isOpen {
		request.FaultEnd = clock - fault.Age
	}
	return request
}

// Observe advances the watermark as far as the observation allows and returns the new state.
func (m *Machine) Observe(observation Observation) State {
	now, clock, progress := observation.Now, observation.Clock, &observation.Progress
	if !progress.hasSamples {
		progress.hold = Unbounded
	}
	if observation.Serving && !progress.isStalled {
		m.servingHold = progress.hold
	}
	observation.Serving = m.trackFaults(observation)
	if m.servingSince >= m.observedAt && clock-m.state.Watermark > longOutageAge {
		m.recoveryEnd = now + recoveryTime
	}
	m.observedAt = now
	if progress.hasSamples && progress.newest > m.newest {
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
	m.trackBlockedSender(observation)
	m.trackMemberLoss(observation)
	m.trackBacklog(observation, median)
	backlogLimit := m.getBacklogLimit(observation, median)
	m.isCatchingUp = m.isCatchingUp || m.isDelayedByFault(observation) || !m.isCurrent(clock)
	// Holds apply during faults and catch-ups, so a catch-up lasts while a backlog is about to need one.
	isBacklogSafe := backlogLimit >= clock+m.config.Lateness/2 || (m.state.LiveWatermark == 0 && backlogLimit >= clock)
	if !m.isCatchingUp {
		backlogLimit = Unbounded
	}
	target = min(target, m.getWatermarkLimit(observation, backlogLimit, median), m.getHistoryLimit(now, clock),
		m.getOutageLimit(observation, m.state.Watermark), m.getClockJumpLimit(now, clock, m.offset, m.getMaxClockLead(now)))
	m.advance(observation, target, backlogLimit)

	if observation.Serving && m.isCurrent(clock) && isBacklogSafe {
		m.isCatchingUp = false
	}
	if !m.isCatchingUp && observation.Serving {
		m.state.LiveWatermark, m.maxClockLead = m.state.Watermark, maxUnconfirmedJump
	}
	return m.state
}

func (m *Machine) isCurrent(clock int64) bool { return m.state.getHeldWatermark() >= clock-catchUpAge }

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
// and while the slowest sender gains on the clock. One that never will must not hold a live cluster for good.
func (m *Machine) trackBacklog(observation Observation, median int64) {
	holdAge := observation.Clock - min(observation.Progress.hold, observation.Clock)
	isGaining := holdAge < m.holdAge-batchDeadline
	if isGaining || !m.isCatchingUp || median < observation.Clock-catchUpAge || m.isDelayedByFault(observation) {
		m.backlogAt, m.holdAge = observation.Now, holdAge
	}
}

// getBacklogLimit returns the highest watermark at which no backlog in transit is refused.
func (m *Machine) getBacklogLimit(observation Observation, median int64) int64 {
	progress := &observation.Progress
	hasTimedOut := m.state.LiveWatermark != 0 && observation.Now-m.backlogAt > m.config.Lateness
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
// rate of the clock for half a lateness window.
func (m *Machine) getHistoryLimit(now, clock int64) int64 {
	margin := m.config.Lateness / 2
	if m.state.LiveWatermark != 0 || m.newest >= clock-margin {
		return Unbounded
	}
	idleTime := max(now-m.newestAt-maxMedianLag, 0)
	return m.newest + m.config.PaneWidth - 1 + min(idleTime, margin)
}

// getClockJumpLimit keeps the watermark from following a clock that has jumped ahead, until a sample
// confirms the new time: a watermark in the future is permanent, and makes every sample too late.
// Meanwhile the watermark covers the newest sample and moves with the monotonic clock. After a restart
// only the start of the lateness window does, because a downtime looks the same.
func (m *Machine) getClockJumpLimit(now, clock, offset, maxLead int64) int64 {
	confirmed := max(now+offset, m.newest+m.config.PaneWidth-1)
	if m.state.LiveWatermark == 0 || clock <= confirmed+maxLead {
		return Unbounded
	}
	return confirmed
}

// getMaxClockLead lets samples that keep arriving with older timestamps contradict even a jump that a downtime could explain.
func (m *Machine) getMaxClockLead(now int64) int64 {
	if now-m.sampledAt < m.config.Lateness {
		return maxUnconfirmedJump
	}
	return m.maxClockLead
}

// getOutageLimit protects the backlog of partitions that cannot take writes. current is the value to limit.
func (m *Machine) getOutageLimit(observation Observation, current int64) int64 {
	switch {
	case observation.Serving:
		return Unbounded
	case current < observation.Clock-catchUpAge || len(observation.Progress.buckets) == 0:
		return current
	default:
		return min(m.state.LiveWatermark+m.config.Lateness/2, m.servingHold)
	}
}
