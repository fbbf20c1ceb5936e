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
	newest       int64 // newest sample timestamp observed
	holdAge      int64 // the clock minus the lowest hold, at backlogAt

	// offset is the highest watermark minus the monotonic time at which it was reached, so the
	// monotonic time plus offset is a lower bound of the true time that no wall clock affects.
	offset int64
	// maxClockLead is how far the clock may be ahead of that bound; see getClockJumpLimit.
	maxClockLead int64

	// Monotonic times.
	observedAt   int64
	servingSince int64
	emptyAt      int64 // when no partition last had a sample
	newestAt     int64 // when newest last increased
	backlogAt    int64 // when a backlog last deserved protection; see trackBacklog
}

// NewMachine returns a Machine that continues from state at monotonic time now.
func NewMachine(config Config, state State, now int64) *Machine {
	return &Machine{
		config: config, state: state, offset: state.Watermark - now, maxClockLead: maxUnconfirmedDowntime,
		observedAt: now, servingSince: now, emptyAt: now, newestAt: now, backlogAt: now,
		isCatchingUp: state.LiveWatermark != state.Watermark,
	}
}

// SetLateness changes the width of the lateness window, in milliseconds.
func (m *Machine) SetLateness(lateness int64) { m.config.Lateness = lateness }

// State returns the current state.
func (m *Machine) State() State { return m.state }

// NewRequest returns the Request for a round that starts at monotonic time now.
func (m *Machine) NewRequest(now, clock int64) Request {
	if now-m.observedAt > maxRoundGap {
		m.servingSince = now
	}
	return Request{
		Clock: clock, Watermark: m.state.Watermark, LiveWatermark: m.state.LiveWatermark,
		Lateness: m.config.Lateness, ServingFor: now - m.servingSince,
	}
}

// Observe advances the watermark as far as the observation allows and returns the new state.
func (m *Machine) Observe(observation Observation) State {
	now, clock, progress := observation.Now, observation.Clock, &observation.Progress
	m.observedAt = now
	observation.Serving = observation.Serving && !progress.isStalled
	if !observation.Serving {
		m.servingSince = now
	}
	if progress.hasSamples && progress.newest > m.newest {
		m.newest, m.newestAt = progress.newest, now
	}
	if !progress.hasSamples {
		m.emptyAt = now
	}
	if m.state.Watermark == 0 && (!progress.hasSamples || (progress.hold < clock && now-m.emptyAt < discoveryTime)) {
		return m.state
	}

	target, median := getFleetTarget(progress, clock)
	m.trackBacklog(observation, median)
	backlogLimit := m.getBacklogLimit(observation, median)
	m.isCatchingUp = m.isCatchingUp || !m.isCurrent(clock)
	if m.isCatchingUp {
		target = min(target, backlogLimit)
	}
	target = min(target, m.getHistoryLimit(now, clock), m.getOutageLimit(observation), m.getClockJumpLimit(now, clock))
	m.state.Watermark = max(m.state.Watermark, floorTo(target, m.config.PaneWidth))
	m.offset = max(m.offset, m.state.Watermark-now)

	// Holds apply only during a catch-up, so it lasts while a backlog is about to need one.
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

// trackBacklog renews the protection of backlogs while the fleet as a whole is behind, or the
// slowest sender gains on the clock. One that never will must not hold a live cluster for good.
func (m *Machine) trackBacklog(observation Observation, median int64) {
	holdAge := observation.Clock - min(observation.Progress.hold, observation.Clock)
	isGaining := holdAge < m.holdAge-catchUpAge
	if isGaining || !m.isCatchingUp || median < observation.Clock-catchUpAge || observation.Now-m.servingSince < maxHoldTimeout {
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
// Meanwhile the watermark covers the newest sample and moves with the monotonic clock.
func (m *Machine) getClockJumpLimit(now, clock int64) int64 {
	confirmed := max(now+m.offset, m.newest+m.config.PaneWidth-1)
	if m.state.LiveWatermark == 0 || clock <= confirmed+m.maxClockLead {
		return Unbounded
	}
	return confirmed
}

// getOutageLimit protects the backlog of partitions that cannot take writes.
func (m *Machine) getOutageLimit(observation Observation) int64 {
	switch {
	case observation.Serving:
		return Unbounded
	case !m.isCurrent(observation.Clock) || len(observation.Progress.buckets) == 0:
		return m.state.Watermark
	default:
		return m.state.LiveWatermark + m.config.Lateness/2
	}
}
