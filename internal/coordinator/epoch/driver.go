// Package epoch holds the two sides of the coordinator's protocol as pure state machines.
//
// The [Driver] runs on the leader of the metadata group. In each round it sends every node one
// [Directive], and each node's [Agent] answers with a [Report]. Rounds detect failures, carry
// catalog changes and collect producer progress, and complete epochs:
//
//	commit Open -> round: barriers -> directives to the owners: advance -> commit Publish -> round: announce
//
// Safety rests on the metadata log and the partition logs alone. Every wait here has a timeout, and
// a timeout costs only latency. Times are monotonic milliseconds unless they are named clock.
package epoch

import (
	"cmp"
	"slices"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// Durations in milliseconds.
const (
	// MaxAge is how long after it was opened an epoch may be served (invariant I3).
	MaxAge = 28_000
	// publishMargin is the part of MaxAge that is left for committing the next publication.
	publishMargin = 1_500
	// When no pane closes, epochs are epochDutyFactor times their duration apart, within these bounds.
	epochDutyFactor  = 3
	minEpochInterval = 2_000
	maxEpochInterval = 6_000
	// catchUpEpochInterval is the least time between the epochs of a watermark that is catching up.
	catchUpEpochInterval = 1_000
	// Epochs on demand are demandInterval apart on average over demandWindow. Each costs fsyncs on every node.
	demandInterval = 50
	demandWindow   = 2_000
	// barrierTimeout is how long the owners' advance waits for the barriers.
	barrierTimeout = 3_000
	// minPublishTimeout is how long a publication waits if there is no epoch to serve meanwhile.
	minPublishTimeout = 300
	// maxAdvanceTime is the longest advance with which an owner can keep up with the panes.
	maxAdvanceTime = topology.PaneWidth
	// commitTimeout is how long a partition may leave a barrier uncommitted and still count as serving.
	commitTimeout = 5_000
	// waitTick is the resolution of timeouts while replies are outstanding.
	waitTick = 50
)

// maxEagerMembers is the cluster size up to which every publication has its own round. In larger
// clusters only the dedicated nodes, which run the queries and rules, are told at once.
const maxEagerMembers = 100

// Config configures a Driver.
type Config struct {
	Address string // the coordinator's peer address
	Term    uint64
	// FirstRound must be above the Round of any earlier Driver of the same Term.
	FirstRound   uint64
	Retention    time.Duration
	Lateness     time.Duration
	ReplaceAfter time.Duration
	// RetentionBytes is the size limit of this node, or 0. The placement assumes it for all.
	RetentionBytes int64
	// MaxPushedBytes, unless it is 0, bounds the deltas in the directives of one round. A node that
	// gets none must fetch it.
	MaxPushedBytes int
}

// Effects is the work that a Driver asks its host to do.
type Effects struct {
	// Directives go to the nodes named in them. The slice is reused by the next Step.
	Directives []Directive
	// Commands are proposed to the metadata group, concurrently. For each one the host calls
	// Complete or, if the proposal fails, discards the Driver.
	Commands []metadata.Command
	// WakeAt is when Step must be called again if nothing else happens.
	WakeAt int64
}

// Freshness is the time before which an epoch was not yet opened.
type Freshness struct {
	Number   uint64
	OpenedAt int64
}

type phase uint8

const (
	phaseIdle phase = iota
	phaseOpening
	phaseBarriers
	phaseAdvancing
	phasePublishing
)

// Driver is the coordinator's state machine for one term. Call Step after any other method.
type Driver struct {
	config    Config
	catalog   *metadata.Catalog
	machine   *watermark.Machine
	effects   Effects
	steppedAt int64

	roundState
	placementState

	phase             phase
	opened            metadata.Opened
	advance           topology.Epoch
	published         metadata.Published
	hasPublished      bool
	isDemanded        bool
	isAnnouncementDue bool
	openedAt          int64 // when Open was proposed
	committedAt       int64 // when it was committed
	publishedOpenedAt int64 // the openedAt of the published epoch
	nextDemandAt      int64
	// correctionTime is the time from opening to publication of the last epoch that closed no pane.
	correctionTime  int64
	nextPaneCloseAt int64
	// awaitedPartitions (by group) and awaitedOwners are what the current phase still waits for.
	awaitedPartitions map[int]bool
	awaitedOwners     map[topology.NodeID]bool
	ownerCount        int // of awaitedOwners at the start of the phase
}

// NewDriver returns the Driver of a leader that has applied every committed command up to state.
func NewDriver(config Config, state metadata.State, now, clock int64) *Driver {
	machineConfig := watermark.Config{PaneWidth: topology.PaneWidth, Lateness: max(state.Opened.Lateness, topology.MaxLateness)}
	d := &Driver{
		config: config, opened: state.Opened, published: state.Published, advance: state.Published.Epoch, steppedAt: now,
		machine:           watermark.NewMachine(machineConfig, watermark.State{Watermark: state.Opened.Watermark, LiveWatermark: state.Opened.LiveWatermark}, now),
		awaitedPartitions: map[int]bool{}, awaitedOwners: map[topology.NodeID]bool{},
	}
	d.clockOffset, d.startedAt, d.round = clock-now, now, max(config.FirstRound, 1)-1
	d.members, d.awaitedReports = map[topology.NodeID]*member{}, map[topology.NodeID]bool{}
	d.groups = slices.Repeat([]groupState{{progressedAt: now, series: UnknownSize, diskBytes: UnknownSize}}, len(state.Catalog.Groups))
	d.SetCatalog(state.Catalog, now)
	d.restoreDowntimes(state.Downtimes, now)
	return d
}

// Round returns the number of the last round.
func (d *Driver) Round() uint64 { return d.round }

// Demand makes the next epoch open as soon as possible.
func (d *Driver) Demand() { d.isDemanded = true }

// Freshness returns the age bound of the epoch that the Driver is about to publish or has published.
func (d *Driver) Freshness() Freshness {
	return Freshness{Number: d.opened.Number, OpenedAt: d.openedAt}
}

// Complete reports that a command of Effects was applied without error.
func (d *Driver) Complete(command metadata.Command, now int64) {
	switch {
	case command.Open != nil:
		d.startBarriers(*command.Open, now)
	case command.Publish != nil:
		if d.hasPublished && len(d.members) > maxEagerMembers {
			d.isAnnouncementDue = true
		} else {
			d.isRoundDue = true
		}
		if command.Publish.Watermark == d.published.Watermark {
			d.correctionTime = now - d.openedAt
		} else {
			d.nextPaneCloseAt = d.openedAt + topology.PaneWidth
		}
		d.phase, d.published, d.hasPublished, d.publishedOpenedAt = phaseIdle, *command.Publish, true, d.openedAt
	case command.Update != nil:
		d.isUpdating = false
	}
}

// Step returns the effects that are due. Between timeouts its cost does not depend on the size of
// the cluster, so it can be called after every report.
func (d *Driver) Step(now int64) Effects {
	d.effects = Effects{Directives: d.effects.Directives[:0]}
	if now-d.steppedAt > localPause+d.getRoundInterval(heartbeatInterval) {
		d.restartReplyTimeouts(now)
	}
	d.steppedAt = now
	if now >= d.checkedAt+waitTick {
		d.dropSuspects(now)
	}
	if d.isCollecting && (len(d.awaitedReports) == 0 || now >= d.getNextRoundTime()) {
		d.finishRound(now)
	}
	d.stepEpoch(now)
	d.stepPlacement(now)
	if now >= d.getNextRoundTime() {
		d.startRound(now)
	}
	if d.isAnnouncementDue {
		d.isAnnouncementDue = false
		d.repeatDirective(topology.Role.IsDedicated, now)
	}
	d.sendDueDirectives(now)

	d.effects.WakeAt = d.getNextRoundTime()
	if len(d.unsentMembers) > 0 {
		d.effects.WakeAt = min(d.effects.WakeAt, d.nextBurstAt)
	}
	if d.phase == phaseIdle {
		d.effects.WakeAt = min(d.effects.WakeAt, d.getNextOpenTime())
	}
	if d.isCollecting || d.phase == phaseBarriers || d.phase == phaseAdvancing || d.isPlacementStale {
		d.effects.WakeAt = min(d.effects.WakeAt, now+waitTick)
	}
	return d.effects
}

func (d *Driver) propose(command metadata.Command) {
	d.effects.Commands = append(d.effects.Commands, command)
}

func (d *Driver) getClock(now int64) int64 { return now + d.clockOffset }

func (d *Driver) stepEpoch(now int64) {
	if d.phase == phaseIdle && now >= d.getNextOpenTime() {
		d.openEpoch(now)
	}
	isOverdue := now >= d.getPublishDeadline()
	if d.phase == phaseBarriers && (len(d.awaitedPartitions) == 0 || now-d.committedAt >= barrierTimeout || isOverdue) {
		d.startAdvance(now)
	}
	// The times of a published fault are permanent, so they must not come from this node's clock alone.
	if d.phase == phaseAdvancing && (d.isAdvanceComplete() || isOverdue) && (d.calibratedRound != 0 || d.calibrateClock(now)) {
		d.phase = phasePublishing
		published := metadata.Published{Epoch: d.opened.Epoch, Lateness: d.opened.Lateness, Producers: d.published.Producers, LaggingProducers: d.published.LaggingProducers}
		if d.hasCounts {
			published.Producers, published.LaggingProducers = d.producerCount, d.laggingCount
		}
		published.Fault = d.getFault(now)
		d.propose(metadata.Command{Publish: &published})
	}
}

// getFault continues the run of faults of the previous epoch, which may be another coordinator's.
func (d *Driver) getFault(now int64) topology.Fault {
	fault, isOpen := d.machine.GetFault(now)
	if !isOpen {
		return topology.Fault{}
	}
	published := d.published.Fault
	if fault.HasOutage {
		servedAt := max(cmp.Or(d.published.Watermark, fault.Watermark), published.ServedAt)
		if d.hasPublished {
			servedAt = d.getClock(d.publishedOpenedAt)
		}
		published.AddOutage(topology.Outage{Start: servedAt, End: d.getClock(now) - fault.OutageAge})
		if fault.OutageStart != 0 {
			published.Outages = [topology.MaxOutages]topology.Outage{{Start: fault.OutageStart, End: d.getClock(now) - fault.OutageAge}}
		}
	}
	published.Watermark, published.End = cmp.Or(published.Watermark, fault.Watermark), d.getClock(now)-fault.Age
	published.ServedAt = d.getClock(d.openedAt)
	if fault.HasRefusal && d.catalog.GetClusterVersion() >= topology.ClusterVersion6 {
		published.RefusedAt = d.getClock(now) - fault.RefusalAge
	}
	return published
}

// getPublishDeadline returns when the opened epoch is published even if owners have not reached it.
// Queries would then wait for them, so the previous epoch is served for as long as I3 allows.
func (d *Driver) getPublishDeadline() int64 {
	deadline := d.committedAt + minPublishTimeout
	if d.hasPublished {
		deadline = max(deadline, d.publishedOpenedAt+MaxAge-publishMargin)
	}
	return deadline
}

// getNextOpenTime returns when an idle Driver opens the next epoch. Epochs are at least one
// millisecond per node apart, which bounds the message rate.
func (d *Driver) getNextOpenTime() int64 {
	minInterval, next := int64(len(d.members)), d.machine.State().Watermark
	switch {
	case !d.hasPublished:
		return d.startedAt
	case next == d.opened.Watermark+topology.PaneWidth && d.getClock(d.steppedAt)-next < topology.PaneWidth:
		return d.openedAt + minInterval
	case d.isDemanded:
		return max(d.openedAt+minInterval, d.nextDemandAt)
	case next != d.opened.Watermark:
		return d.openedAt + max(catchUpEpochInterval, minInterval)
	default:
		return d.getNextCorrectionTime()
	}
}

// getNextCorrectionTime returns when to open an epoch that closes no pane. One that would still run
// at the expected close of the next pane gives way to it.
func (d *Driver) getNextCorrectionTime() int64 {
	openAt := d.openedAt + max(epochDutyFactor*d.correctionTime, minEpochInterval)
	if openAt < d.nextPaneCloseAt && d.nextPaneCloseAt < openAt+d.correctionTime {
		openAt = d.nextPaneCloseAt + d.correctionTime
	}
	return min(openAt, d.openedAt+maxEpochInterval)
}

func (d *Driver) openEpoch(now int64) {
	state := d.machine.State()
	opened := metadata.Opened{
		Epoch:         topology.Epoch{Number: d.opened.Number + 1, Watermark: state.Watermark},
		Lateness:      d.getLateness(state.Watermark),
		LiveWatermark: state.LiveWatermark,
	}
	d.setRetention(&opened, now)
	if d.isDemanded {
		d.nextDemandAt = max(d.nextDemandAt, now-demandWindow) + demandInterval
	}
	d.phase, d.openedAt, d.isDemanded = phaseOpening, now, false
	d.propose(metadata.Command{Open: &opened, Downtimes: d.measureDowntimes(now)})
}

// getLateness returns the longest lateness window that any member has. A shorter one refuses
// samples, so it applies only once every member has reported in this term. A longer one grows
// with the watermark, so that no settled time becomes unsettled, also none of a restored backup.
func (d *Driver) getLateness(nextWatermark int64) int64 {
	lateness := max(d.config.Lateness.Milliseconds(), topology.MaxLateness)
	for _, member := range d.memberList {
		lateness = max(lateness, member.report.Lateness)
		if member.report.Round == 0 {
			lateness = max(lateness, d.opened.Lateness)
		}
	}
	if d.opened.Watermark != 0 {
		lateness = min(lateness, max(d.opened.Lateness, topology.MaxLateness)+nextWatermark-d.opened.Watermark)
	}
	if settledTime := metadata.ParseTimeDocument(d.catalog.Documents[metadata.MinSettledTimeKey].Value); settledTime != 0 && nextWatermark != 0 {
		lateness = min(lateness, max(nextWatermark-settledTime, topology.MaxLateness))
	}
	return min(lateness, topology.MaxLatenessLimit)
}

// startBarriers waits for every partition but those that missed the previous barrier too.
func (d *Driver) startBarriers(opened metadata.Opened, now int64) {
	d.machine.SetLateness(opened.Lateness)
	clear(d.awaitedPartitions)
	for group := 1; group < len(d.groups); group++ {
		if !d.hasPublished || d.groups[group].barrier >= d.opened.Number {
			d.awaitedPartitions[group], d.groups[group].progressedAt = true, now
		}
	}
	d.phase, d.opened, d.committedAt, d.nextRoundAt = phaseBarriers, opened, now, now
}

// startAdvance waits for every owner that is neither dead nor slow. If a partition has also missed
// the previous barrier, no owner can advance, so it waits for none.
func (d *Driver) startAdvance(now int64) {
	previous := d.advance.Number
	d.phase, d.advance = phaseAdvancing, d.opened.Epoch
	d.repeatDirective(topology.Role.CanOwn, now)
	clear(d.awaitedOwners)
	if slices.ContainsFunc(d.groups[1:], func(group groupState) bool { return group.barrier < previous }) {
		return
	}
	for _, member := range d.memberList {
		if member.role.CanOwn() && !member.isDead(now) && !member.isSlow {
			d.awaitedOwners[member.id] = true
		}
	}
	d.ownerCount = len(d.awaitedOwners)
}

// isAdvanceComplete ignores a minority of owners whose advances take over maxAdvanceTime.
func (d *Driver) isAdvanceComplete() bool {
	for id := range d.awaitedOwners {
		if d.members[id].report.AdvanceTime <= maxAdvanceTime || 2*len(d.awaitedOwners) >= d.ownerCount {
			return false
		}
	}
	return true
}
