package watermark

// The time from a backup to its restore is an outage of the backup's producers. No Tracker of the restored
// cluster knows them, so the backup states where they continue, and the Machine holds the watermark there.

// Restore describes the senders that a restored backup awaits. The zero value awaits none. Times are event times.
type Restore struct {
	// Watermark is that of the backup.
	Watermark int64 `json:"watermark"`
	// ResumeTime is the oldest timestamp after which one of its producers may continue.
	ResumeTime int64 `json:"resumeTime"`
	// IsPresumed is set if no restore has begun: the backup is only in the target of a new cluster, which may be unrelated to it.
	IsPresumed bool `json:"isPresumed,omitempty"`
}

// GetLimit returns the highest watermark at which those producers can continue, or that of the backup if that is higher.
// historyEnd is Observation.HistoryEnd: an import that fills the time after the backup moves the limit.
func (r Restore) GetLimit(config Config, historyEnd int64) int64 {
	refusalLimit := Request{Lateness: config.Lateness}.getRefusalLimit(r.ResumeTime)
	return floorTo(max(refusalLimit, r.Watermark, historyEnd+config.PaneWidth-1), config.PaneWidth)
}

// restoreHold is the state of the wait for the senders of a Restore.
type restoreHold struct {
	Restore
	// hasSender is set from the first write of a sender on.
	// isOutage is set while the outage awaits the first watermark.
	hasSender, isOutage, hasEnded bool
	// servingSince is the monotonic time from which senders have had the time to return.
	servingSince int64
}

// trackRestore returns the limit of observation.Restore, or Unbounded. Its senders have maxHoldTimeout after the first
// of them has written, and after each fault. A new Machine starts that time again, unless the watermark has passed the limit.
func (m *Machine) trackRestore(observation *Observation) int64 {
	hold, now := &m.restore, observation.Now
	if observation.Restore == (Restore{}) {
		*hold = restoreHold{hasEnded: true}
	} else if hold.Restore != observation.Restore {
		*hold = restoreHold{Restore: observation.Restore, servingSince: now}
	}
	limit := hold.GetLimit(m.config, observation.HistoryEnd)
	if hold.hasEnded = hold.hasEnded || m.state.Watermark > limit; hold.hasEnded {
		return Unbounded
	}
	if !hold.hasSender {
		hold.hasSender, hold.servingSince = (m.state.Watermark != 0 || hold.IsPresumed) && observation.Progress.Producers > 0, now
	}
	// The outage ends with the first write of a sender, or a current watermark. That of a restore is recorded once there is a watermark.
	if awaitsWatermark := m.state.Watermark == 0 && !hold.IsPresumed; hold.isOutage || awaitsWatermark || !hold.hasSender && !m.isCurrent(observation.Clock) {
		hold.isOutage = awaitsWatermark
		m.recordFault(now)
		m.faults.fleetBlockedAt, m.faults.outageStart = now, hold.Watermark
	}
	hold.servingSince = max(hold.servingSince, m.partitionsServingSince)
	if servingTime := now - hold.servingSince; servingTime >= maxFaultHold || servingTime >= maxHoldTimeout && !m.faults.isOpen {
		hold.hasEnded = true
		return Unbounded
	}
	return limit
}

// defersFirstWatermark reports whether a cluster that the limit of trackRestore holds stays without a watermark, and so refuses no
// backlog either. Rules start at the first watermark, which therefore must follow from the samples or from a restore.
func (m *Machine) defersFirstWatermark() bool {
	return m.state.Watermark == 0 && m.restore.IsPresumed && m.restore.hasSender
}

// Resumption describes the producers that can continue after a backup of their partition.
type Resumption struct {
	// ResumeTime is the oldest timestamp after which one that is still sending continues, or 0 if there is none.
	ResumeTime int64 `json:"resumeTime,omitempty"`
	// Producers holds their IDs, unless ProducerCount is over MaxListedProducers.
	Producers     []uint64 `json:"producers,omitempty"`
	ProducerCount int      `json:"producerCount,omitempty"`
}

// MaxListedProducers bounds Resumption.Producers.
const MaxListedProducers = 1024

// Merge adds the producers of other to r.
func (r *Resumption) Merge(other Resumption) {
	if other.ResumeTime != 0 && (r.ResumeTime == 0 || other.ResumeTime < r.ResumeTime) {
		r.ResumeTime = other.ResumeTime
	}
	if r.ProducerCount += other.ProducerCount; r.ProducerCount <= MaxListedProducers {
		r.Producers = append(r.Producers, other.Producers...)
	} else {
		r.Producers = nil
	}
}

// GetResumption describes the producers at monotonic time now.
func (t *Tracker) GetResumption(lateness, now int64) (resumption Resumption) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.producers {
		p := &t.producers[index]
		if p.isSignedOff() || !p.isTracked(Request{Watermark: t.watermark, Lateness: lateness}) {
			continue
		}
		resumeTime := p.newest.timestamp
		if p.hasBacklog() && p.hasGap() {
			resumeTime = p.settled.timestamp
		}
		if p.trailing != 0 && now-p.trailingArrival < maxHoldTimeout {
			resumeTime = min(resumeTime, p.trailing)
		}
		if !p.mayReturn(t.servingTime) && t.servingTime-p.newest.heardAt >= p.getPeriod()+maxHoldTimeout {
			resumeTime = 0
		}
		resumption.Merge(Resumption{resumeTime, []uint64{p.id}, 1})
	}
	return resumption
}

// HasResumed reports whether a producer is tracked, and has begun with a sample at or before maxTime.
func (t *Tracker) HasResumed(id uint64, maxTime int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, found := t.indexes[id]
	return found && t.producers[index].firstSeen <= maxTime
}
