package epoch

import (
	"slices"
	"time"

	"panedb/internal/coordinator/allocation"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// Durations in milliseconds.
const (
	// planInterval is the time between allocation plans while the catalog does not change.
	planInterval = 5_000
	// transferInterval is the least time between two batches of leadership transfers.
	transferInterval = 2_000
	// loadSettleTime is how long balancing waits after the cluster's series count has grown by a
	// tenth, and by at least minLoadGrowth series.
	loadSettleTime = 15_000
	// The cluster is busy for busyTime after a node has stopped answering, or after the watermark
	// was more than busyWatermarkAge behind the clock.
	busyTime         = 60_000
	busyWatermarkAge = 120_000
)

const minLoadGrowth = 100_000

// groupState is the Driver's knowledge of one Raft group.
type groupState struct {
	leader            topology.NodeID
	term              uint64
	ledAt             int64 // when leader last reported its leadership
	barrier           uint64
	voters            []topology.NodeID // as of membershipVersion, or nil
	membershipVersion uint64
	series, diskBytes int64
	waitingFor        []topology.NodeID
	waitingAt         int64
}

type placementState struct {
	groups           []groupState
	startedAt        int64
	isPlacementStale bool // the catalog may differ from the reports
	isPlanDue        bool
	isUpdating       bool // an Update is being committed
	comparedAt       int64
	plannedAt        int64
	transferredAt    int64
	// referenceSeries is the lowest series count since the last growth, which delays balancing until settledAt.
	referenceSeries, settledAt int64
	busyUntil                  int64
}

func (d *Driver) receiveGroup(node topology.NodeID, report GroupReport, now int64) {
	group := &d.groups[report.Group]
	// During an election the followers wait for the old leader, which needs no operator.
	if report.IsLeader || d.getLeader(report.Group, now) == 0 {
		group.waitingFor, group.waitingAt = report.WaitingFor, now
	}
	if group.barrier = max(group.barrier, report.Barrier); group.barrier >= d.opened.Number {
		delete(d.awaitedPartitions, report.Group)
	}
	if !report.IsLeader || (report.Term < group.term && now-group.ledAt <= maxReportAge) {
		return
	}
	d.isPlacementStale = d.isPlacementStale || group.leader != node
	group.leader, group.term, group.ledAt = node, report.Term, now
	group.series, group.diskBytes = report.Series, report.DiskBytes
	if len(report.Voters) > 0 && report.MembershipVersion >= group.membershipVersion {
		group.voters, group.membershipVersion, d.isPlacementStale = report.Voters, report.MembershipVersion, true
	}
}

// stepPlacement commits what the reports have changed or, if nothing, the planner's next moves.
func (d *Driver) stepPlacement(now int64) {
	if !d.isPlacementStale || d.isUpdating || now < d.comparedAt+max(waitTick, int64(len(d.members))/4) {
		return
	}
	d.isPlacementStale, d.comparedAt = false, now
	update := d.compareWithCatalog(now)
	isCurrent := len(update.Alive)+len(update.Groups) == 0
	if d.isOverloadSuspected(update, now) {
		d.busyUntil = now + busyTime
	}
	hasHeardAll := now >= d.startedAt+deadAfter
	if isCurrent && hasHeardAll && (d.isPlanDue || now >= d.plannedAt+planInterval) {
		d.isPlanDue, d.plannedAt = false, now
		d.applyPlan(allocation.ComputePlan(d.describeCluster(now)), &update, now)
	}
	if len(update.Alive)+len(update.Groups) > 0 {
		d.isUpdating = true
		d.propose(metadata.Command{Update: &update})
	}
}

// isOverloadSuspected reports a node that stops answering, or a history load or backlog.
// A node that has never answered is still starting.
func (d *Driver) isOverloadSuspected(update metadata.Update, now int64) bool {
	for id, isAlive := range update.Alive {
		if !isAlive && d.members[id].report.Round != 0 {
			return true
		}
	}
	return d.published.Watermark != 0 && d.getClock(now)-d.published.Watermark > busyWatermarkAge
}

func (d *Driver) compareWithCatalog(now int64) metadata.Update {
	update := metadata.Update{Alive: map[topology.NodeID]bool{}, Groups: map[int]metadata.Group{}}
	for _, member := range d.memberList {
		if member.report.Round == 0 && now < d.startedAt+connectTimePerNode*int64(len(d.members)) {
			continue
		}
		if isAlive := member.getSilence(now) < deadAfter; isAlive != d.catalog.Nodes[member.id].Alive {
			update.Alive[member.id] = isAlive
		}
	}
	isUnknown := func(id topology.NodeID) bool { return d.catalog.Nodes[id].ID == 0 }
	for index, group := range d.catalog.Groups {
		state := &d.groups[index]
		hasNewVoters := state.voters != nil && state.membershipVersion > group.MembershipVersion && !slices.ContainsFunc(state.voters, isUnknown)
		if hasNewVoters {
			group.Replicas, group.MembershipVersion = state.voters, state.membershipVersion
		}
		if hasNewVoters || (state.leader != 0 && state.leader != group.Leader) {
			group.Leader = state.leader
			update.Groups[index] = group
		}
	}
	return update
}

func (d *Driver) describeCluster(now int64) allocation.Cluster {
	cluster := allocation.Cluster{
		ReplicaCount: d.catalog.ReplicaCount, ReplaceAfter: d.config.ReplaceAfter,
		IsLoadChanging: d.observeLoad(now), IsBusy: now < d.busyUntil,
	}
	for _, node := range d.catalog.ListNodes() {
		described := allocation.Node{ID: node.ID, Zone: node.Zone, Draining: node.State == metadata.Draining, Lost: node.State == metadata.Lost}
		if member := d.members[node.ID]; member != nil {
			described.Slow, described.CanLead = member.isSlow, member.report.CaughtUp && now >= member.leadsAfter && !member.isSuspect(now)
			if !node.Alive {
				described.UnreachableFor = time.Duration(member.getSilence(now)) * time.Millisecond
			}
		}
		cluster.Nodes = append(cluster.Nodes, described)
	}
	for index, group := range d.catalog.Groups {
		cluster.Groups = append(cluster.Groups, allocation.Group{
			Replicas: group.Replicas, Desired: group.Desired, Leader: d.getLeader(index, now), Load: float64(d.groups[index].series),
		})
	}
	return cluster
}

// observeLoad reports whether the series count has recently grown quickly.
func (d *Driver) observeLoad(now int64) (isChanging bool) {
	var series int64
	for index := range d.groups {
		series += d.groups[index].series
	}
	// The first reports with series cover only some partitions, however few series they count.
	isFirstLoad := d.referenceSeries == 0 && series > 0
	if isFirstLoad || series-d.referenceSeries > max(d.referenceSeries/10, minLoadGrowth) {
		d.referenceSeries, d.settledAt = series, now+loadSettleTime
	}
	d.referenceSeries = min(d.referenceSeries, series)
	return now < d.settledAt
}

func (d *Driver) applyPlan(plan allocation.Plan, update *metadata.Update, now int64) {
	for _, move := range plan.Moves {
		group := d.catalog.Groups[move.Group]
		group.Desired = move.Desired
		update.Groups[move.Group] = group
	}
	if len(plan.Transfers) == 0 || now < d.transferredAt+transferInterval {
		return
	}
	d.transferredAt, d.isRoundDue = now, true
	for _, transfer := range plan.Transfers {
		if member := d.members[transfer.From]; member != nil {
			member.transfers = append(member.transfers, Transfer{Group: transfer.Group, Successor: transfer.To})
		}
	}
}

// getLeader returns the node that has recently reported leading a group, or 0.
func (d *Driver) getLeader(group int, now int64) topology.NodeID {
	if now-d.groups[group].ledAt > maxReportAge {
		return 0
	}
	return d.groups[group].leader
}

// Health is the Driver's soft state, for status pages.
type Health struct {
	Clock  int64
	Nodes  map[topology.NodeID]NodeHealth
	Groups []GroupHealth // indexed by group ID
}

// NodeHealth is the soft state of a node.
type NodeHealth struct {
	Slow      bool
	DiskBytes int64
	ClockSkew int64 // the node's clock minus the cluster clock
}

// GroupHealth is the soft state of a group.
type GroupHealth struct {
	Leader            topology.NodeID
	WaitingFor        []topology.NodeID
	Series, DiskBytes int64
}

// GetHealth returns a copy of the soft state.
func (d *Driver) GetHealth(now int64) Health {
	health := Health{Clock: d.getClock(now), Nodes: map[topology.NodeID]NodeHealth{}}
	for _, member := range d.memberList {
		if member.hasRecentReport(now) {
			health.Nodes[member.id] = NodeHealth{Slow: member.isSlow, DiskBytes: member.report.DiskBytes, ClockSkew: member.clockOffset - d.clockOffset}
		}
	}
	for index, group := range d.groups {
		described := GroupHealth{Leader: d.getLeader(index, now), Series: group.series, DiskBytes: group.diskBytes}
		if now-group.waitingAt <= maxReportAge {
			described.WaitingFor = group.waitingFor
		}
		health.Groups = append(health.Groups, described)
	}
	return health
}
