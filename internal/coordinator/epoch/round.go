package epoch

import (
	"maps"
	"slices"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// Durations in milliseconds.
const (
	// heartbeatInterval is the longest time between rounds, and closingInterval the time between
	// them while a pane waits for its last scrapes. Both grow in large clusters.
	heartbeatInterval = 500
	closingInterval   = 250
	// A node that leaves a directive unanswered is not waited for after suspectAfter, and is marked
	// as not alive after deadAfter.
	suspectAfter = 700
	deadAfter    = 2_000
	// connectTimePerNode, times the node count, is how long a new coordinator may need to reach all.
	connectTimePerNode = 15
	// slowLatency is the average round trip from which a node is slow.
	slowLatency = 100
	// slowRecoveryTime is how long a node that was slow receives no leadership. Without it, the
	// leaders of an overloaded cluster move back and forth, and each move pauses writes.
	slowRecoveryTime = 30_000
	// maxReportAge is how long a report stands in for a newer one.
	maxReportAge = 3_000
	// maxObservationGap bounds how long changes of leaders can keep panes from closing.
	maxObservationGap = 6_000
	// localPause is the delay of a Step that means that the coordinator itself was paused.
	localPause = 500

	answered = -1
)

// A round sends firstBurstSize directives at once, and then burstSize every burstInterval milliseconds.
// Otherwise epoch reads and Raft messages queue behind a thousand directives and as many reports.
const (
	firstBurstSize = 48
	burstSize      = 8
	burstInterval  = 4
)

// member is the Driver's knowledge of a node that is not lost.
type member struct {
	id     topology.NodeID
	report Report // the newest; its Round is 0 until there is one
	// unansweredSince is when the first directive after the newest report was sent, or answered.
	unansweredSince int64
	reportedAt      int64
	sentRound       uint64 // of the last directive
	clockOffset     int64  // the node's wall clock minus the Driver's monotonic time
	latency         int64  // moving average of the reply time
	isSlow          bool
	wasDead         bool // at the last observation
	// cpuPercentSum adds up cpuSampleCount reports since the last adjustment of the shed levels.
	cpuPercentSum, cpuSampleCount int64
	leadsAfter                    int64      // the end of slowRecoveryTime
	transfers                     []Transfer // for the next directive
	role                          topology.Role
	// takesRequestsUntil is the last time at which the node had many client requests, plus gatewayHoldTime.
	takesRequestsUntil int64
}

func (m *member) getSilence(now int64) int64 {
	if m.unansweredSince == answered {
		return 0
	}
	return now - m.unansweredSince
}

func (m *member) isSuspect(now int64) bool { return m.getSilence(now) >= suspectAfter }

func (m *member) isDead(now int64) bool { return m.getSilence(now) >= deadAfter }

func (m *member) hasRecentReport(now int64) bool {
	return m.report.Round != 0 && now-m.reportedAt <= maxReportAge
}

type roundState struct {
	watch      watchState
	members    map[topology.NodeID]*member
	memberList []*member // sorted by ID

	round          uint64
	roundStartedAt int64
	// unsentMembers have not had this round's directive yet. deltas caches its deltas by the members' versions.
	unsentMembers    []*member
	nextBurstAt      int64
	deltas           map[uint64][]byte
	request          watermark.Request
	announcedVersion uint64 // of the catalog, in this round
	isCollecting     bool
	awaitedReports   map[topology.NodeID]bool
	isRoundDue       bool // the nodes have something new to learn
	nextRoundAt      int64
	observedAt       int64
	checkedAt        int64

	// clockOffset is the median of the members' offsets, so that no single clock moves the
	// watermark. Rounds from calibratedRound on were sent with it.
	clockOffset     int64
	calibratedRound uint64
	// clockSpread is the upper median of the offsets minus clockOffset, and requestClockSpread is the round's ClockSpread.
	clockSpread, requestClockSpread int64

	hasCounts                                bool
	producerCount, laggingCount, silentCount int
	sizeCutoff                               int64
}

// SetCatalog gives the Driver a newer catalog.
func (d *Driver) SetCatalog(catalog *metadata.Catalog, now int64) {
	if d.catalog != nil && catalog.Version <= d.catalog.Version {
		return
	}
	d.catalog, d.memberList, d.isRoundDue, d.isPlacementStale, d.isPlanDue = catalog, d.memberList[:0], true, true, true
	for _, node := range catalog.ListNodes() {
		if node.State == metadata.Lost {
			delete(d.members, node.ID)
			delete(d.awaitedReports, node.ID)
			delete(d.awaitedOwners, node.ID)
			continue
		}
		if d.members[node.ID] == nil {
			d.members[node.ID] = &member{id: node.ID, unansweredSince: answered}
			if node.Role == topology.RoleGateway {
				d.members[node.ID].takesRequestsUntil = now + gatewayHoldTime
			}
			if !node.Alive {
				d.members[node.ID].unansweredSince = now - deadAfter
			}
		}
		d.members[node.ID].role = node.Role
		d.memberList = append(d.memberList, d.members[node.ID])
	}
}

// Receive records a report.
func (d *Driver) Receive(report Report, now int64) {
	member := d.members[report.Node]
	if member == nil || report.ClusterID != d.catalog.ClusterID || report.Term != d.config.Term || report.Round > d.round || report.Round < d.config.FirstRound {
		return
	}
	previous := &member.report
	if report.Round < previous.Round || (report.Round == previous.Round && report.Sequence <= previous.Sequence) {
		return
	}
	if report.Round > previous.Round {
		// The cap keeps one long pause from making a node slow.
		member.latency += (min(now-report.EchoedTime, 4*slowLatency) - member.latency) / 8
	}
	// A node's first report tells its catalog version, without which it got no delta.
	isNew := previous.Round == 0 || member.isSuspect(now)
	d.isRoundDue = d.isRoundDue || (isNew && report.CatalogVersion < d.catalog.Version)
	d.isPlacementStale = d.isPlacementStale || isNew
	member.report, member.reportedAt, member.clockOffset, member.unansweredSince = report, now, report.Clock-now, now
	if report.Round == member.sentRound {
		member.unansweredSince = answered
	}
	if report.Round == d.round {
		delete(d.awaitedReports, member.id)
	}
	if report.Advanced >= d.advance.Number {
		delete(d.awaitedOwners, member.id)
	}
	d.receiveWatchedTimes(&report)
	for _, group := range report.Groups {
		if group.Group < len(d.groups) {
			d.receiveGroup(member.id, group, now)
		}
	}
}

// getRoundInterval stretches an interval so that timed rounds send at most 1,000 messages a second.
func (d *Driver) getRoundInterval(interval int64) int64 { return max(interval, int64(len(d.members))) }

// getNextRoundTime lets a due round start when the previous one has ended. In a large cluster it
// also keeps half the interval of timed rounds, so a stream of changes at most doubles the messages.
func (d *Driver) getNextRoundTime() int64 {
	switch {
	case d.phase == phaseOpening && d.hasPublished:
		return max(d.nextRoundAt, d.openedAt+reportDelay) // The barrier round replaces it.
	case !d.isRoundDue || d.isCollecting:
		return d.nextRoundAt
	case len(d.members) <= maxEagerMembers:
		return d.steppedAt
	default:
		return min(d.nextRoundAt, d.roundStartedAt+d.getRoundInterval(0)/2)
	}
}

func (d *Driver) newDirective() Directive {
	// An owner can learn of an epoch, and append its barrier, before the first round of that epoch.
	request := d.request
	request.Lateness = max(d.opened.Lateness, topology.MaxLateness)
	return Directive{
		ClusterID: d.catalog.ClusterID, CoordinatorAddress: d.config.Address, Term: d.config.Term, Round: d.round,
		Request: request, Opened: d.opened, Advance: d.advance, Published: d.published, CatalogVersion: d.announcedVersion, Watched: d.watch.complete,
	}
}

// repeatDirective sends the round's directive again, with the newest epochs, to the members with some roles.
func (d *Driver) repeatDirective(isRecipient func(topology.Role) bool, now int64) {
	directive := d.newDirective()
	for _, member := range d.memberList {
		if isRecipient(member.role) && !slices.Contains(d.unsentMembers, member) {
			d.sendDirective(member, directive, now)
		}
	}
}

func (d *Driver) sendDirective(to *member, directive Directive, now int64) {
	directive.To, directive.SentAt, to.sentRound = to.id, now, d.round
	directive.ClockSpread = d.requestClockSpread
	d.effects.Directives = append(d.effects.Directives, directive)
}

// startRound orders the members by urgency: dedicated nodes, then leaders, then the rest.
func (d *Driver) startRound(now int64) {
	d.round++
	d.request = d.machine.NewRequest(now, d.getClock(now))
	d.requestClockSpread = d.clockSpread
	if d.calibratedRound == 0 {
		d.requestClockSpread = UncalibratedClock
	}
	d.isCollecting, d.isRoundDue, d.nextRoundAt = true, false, now+d.getNextRoundDelay()
	d.roundStartedAt, d.nextBurstAt, d.announcedVersion, d.deltas = now, now, d.catalog.Version, map[uint64][]byte{}
	clear(d.awaitedReports)
	var dedicated, leaders, others []*member
	for _, member := range d.memberList {
		if !member.isSuspect(now) && !member.isSlow {
			d.awaitedReports[member.id] = true
		}
		switch {
		case member.role.IsDedicated():
			dedicated = append(dedicated, member)
		case len(member.report.Groups) > 0:
			leaders = append(leaders, member)
		default:
			others = append(others, member)
		}
	}
	d.unsentMembers = slices.Concat(dedicated, leaders, others)
}

// sendDueDirectives sends the round's bursts whose time has come.
func (d *Driver) sendDueDirectives(now int64) {
	for ; len(d.unsentMembers) > 0 && d.nextBurstAt <= now; d.nextBurstAt += burstInterval {
		count := burstSize
		if d.nextBurstAt == d.roundStartedAt {
			count = firstBurstSize
		}
		count = min(count, len(d.unsentMembers))
		directive := d.newDirective()
		for _, member := range d.unsentMembers[:count] {
			if member.unansweredSince == answered {
				member.unansweredSince = now
			}
			directive.Delta, directive.Transfers, member.transfers = d.getDelta(member, now), member.transfers, nil
			d.sendDirective(member, directive, now)
		}
		d.unsentMembers = d.unsentMembers[count:]
	}
}

// getDelta returns the encoded changes that a responsive member lacks, unless they are too large to be sent to every member.
func (d *Driver) getDelta(to *member, now int64) []byte {
	from := to.report.CatalogVersion
	if to.isSuspect(now) || to.report.Round == 0 || from >= d.announcedVersion {
		return nil
	}
	encoded, isCached := d.deltas[from]
	if !isCached {
		delta := d.catalog.GetDelta(from)
		if limit := d.config.MaxPushedBytes; limit == 0 || delta.EstimateBytes() <= limit/len(d.members) {
			encoded = metadata.Encode(delta)
		}
		d.deltas[from] = encoded
	}
	return encoded
}

// getNextRoundDelay polls at the end of the open pane, and quickly while that pane is closing.
func (d *Driver) getNextRoundDelay() int64 {
	untilPaneEnd := d.request.Watermark + topology.PaneWidth - d.request.Clock
	switch {
	case untilPaneEnd > 0:
		return d.getRoundInterval(min(untilPaneEnd, heartbeatInterval))
	case untilPaneEnd > -topology.PaneWidth:
		return d.getRoundInterval(closingInterval)
	default:
		return d.getRoundInterval(heartbeatInterval)
	}
}

// dropSuspects stops waiting for nodes that do not answer.
func (d *Driver) dropSuspects(now int64) {
	d.checkedAt = now
	maps.DeleteFunc(d.awaitedReports, func(id topology.NodeID, _ bool) bool { return d.members[id].isSuspect(now) })
	maps.DeleteFunc(d.awaitedOwners, func(id topology.NodeID, _ bool) bool { return !d.isAlive(d.members[id], now) })
}

// restartReplyTimeouts restarts the timeouts of nodes that were alive before the coordinator paused.
func (d *Driver) restartReplyTimeouts(now int64) {
	for _, member := range d.memberList {
		if member.unansweredSince != answered && d.catalog.Nodes[member.id].Alive {
			member.unansweredSince = now
		}
	}
}

// finishRound feeds the watermark with each node's newest report. That of a slow node is from an
// earlier round, which can only delay a pane.
func (d *Driver) finishRound(now int64) {
	d.isCollecting, d.isPlacementStale, d.sizeCutoff = false, true, 0
	d.markSlowMembers(now)
	isCalibrated := d.calibrateClock(now)
	observation := watermark.Observation{Now: now, Clock: min(d.request.Clock, d.getClock(now))}
	isServing := make([]bool, len(d.groups))
	for _, member := range d.memberList {
		if !isCalibrated || !member.hasRecentReport(now) || member.report.Round < d.calibratedRound {
			continue
		}
		d.sizeCutoff = max(d.sizeCutoff, member.report.SizeCutoff)
		servingCount := 0
		for _, group := range member.report.Groups {
			if group.Serving && group.Group < len(d.groups) && d.groups[group.Group].leader == member.id && d.isCommitting(group.Group, now) {
				isServing[group.Group] = true
				servingCount++
			}
		}
		if servingCount > 0 {
			observation.Progress.MergeAt(member.report.Progress, d.request.Watermark)
		}
	}
	for group := 1; group < len(d.groups); group++ {
		// Between the reports of an old and a new leader, the progress is incomplete but there is no outage.
		if !isServing[group] && d.hasCounts && now-d.observedAt < maxObservationGap && d.isGroupServing(group, now) {
			return
		}
	}
	for _, member := range d.memberList {
		if member.hasRecentReport(now) {
			observation.Refusals.Merge(member.report.Refusals)
		}
		isDead := member.isDead(now)
		observation.HasLostMember = observation.HasLostMember || (isDead && !member.wasDead && member.report.Round != 0)
		member.wasDead = isDead
	}
	observation.Serving = !slices.Contains(isServing[1:], false)
	observation.HistoryEnd = metadata.ParseTimeDocument(d.catalog.Documents[metadata.HistoryEndKey].Value)
	observation.MinWatermark = metadata.ParseTimeDocument(d.catalog.Documents[metadata.MinWatermarkKey].Value)
	observation.Restore = metadata.ParseRestoreDocument(d.catalog.Documents[metadata.RestoreKey].Value)
	observation.HasLegacyReports = d.catalog.GetClusterVersion() < topology.ClusterVersion4
	d.machine.Observe(observation)
	d.observedAt = now
	if observation.Serving {
		d.hasCounts, d.producerCount, d.laggingCount = true, observation.Progress.Producers, observation.Progress.Lagging
		d.silentCount = observation.Progress.Silent
	}
}

// calibrateClock sets the cluster clock to the lower median of the nodes' clocks, and reports
// whether enough of them are known.
func (d *Driver) calibrateClock(now int64) bool {
	offsets := make([]int64, 0, len(d.memberList))
	for _, member := range d.memberList {
		if member.hasRecentReport(now) {
			offsets = append(offsets, member.clockOffset)
		}
	}
	if len(offsets) < min(2, len(d.catalog.Groups[0].Replicas)) {
		return false
	}
	slices.Sort(offsets)
	d.clockOffset = offsets[(len(offsets)-1)/2]
	if d.getClock(now) < d.opened.Watermark {
		// The watermark never passed the cluster clock, so of two middle clocks this is the wrong one.
		d.clockOffset = offsets[len(offsets)/2]
	}
	d.clockSpread = offsets[len(offsets)/2] - d.clockOffset
	if d.calibratedRound == 0 {
		d.calibratedRound, d.isRoundDue = d.round+1, true
	}
	return true
}

// markSlowMembers marks nodes that answer slowly, unless most do: then the cause is not theirs.
func (d *Driver) markSlowMembers(now int64) {
	slowCount, responsiveCount := 0, 0
	for _, member := range d.memberList {
		member.isSlow = member.latency > slowLatency || (member.isSlow && member.latency > slowLatency/2)
		if !member.isDead(now) {
			responsiveCount++
			if member.isSlow {
				slowCount++
			}
		}
	}
	if 2*slowCount >= responsiveCount {
		for _, member := range d.memberList {
			member.isSlow = false
		}
	}
	for _, member := range d.memberList {
		if member.isSlow {
			member.leadsAfter = now + slowRecoveryTime
		}
	}
}
