package epoch

import (
	"slices"
	"time"

	"panedb/internal/coordinator/allocation"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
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
	// gatewayHoldTime is how long a node stays a gateway without requests, as during its restart.
	gatewayHoldTime = 600_000
)

const (
	minLoadGrowth = 100_000
	// A gateway has at least minGatewayRate client requests a second, and gatewayRateFactor times the mean.
	minGatewayRate    = 2
	gatewayRateFactor = 3
)

// groupState is the Driver's knowledge of one Raft group.
type groupState struct {
	leader            topology.NodeID
	term              uint64
	ledAt             int64 // when leader last reported its leadership
	isServing         bool
	barrier           uint64
	progressedAt      int64 // when barrier last grew, or became outdated
	behind            []topology.NodeID
	voters            []topology.NodeID // as of membershipVersion, or nil
	membershipVersion uint64
	series, diskBytes int64
	waitingFor        []topology.NodeID
	waitingAt         int64
}

type placementState struct {
	saturatedUntil   int64
	shedAdjustedAt   int64
	groups           []groupState
	isolatedNodes    map[topology.NodeID]bool // see reachability.go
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
	if report.Barrier > group.barrier {
		group.barrier, group.progressedAt = report.Barrier, now
	}
	if group.barrier >= d.opened.Number {
		delete(d.awaitedPartitions, report.Group)
	}
	if !report.IsLeader || (report.Term < group.term && now-group.ledAt <= maxReportAge) {
		return
	}
	d.isPlacementStale = d.isPlacementStale || group.leader != node
	group.leader, group.term, group.ledAt = node, report.Term, now
	group.isServing, group.behind = report.Serving, report.Behind
	if report.Series != UnknownSize {
		group.series, group.diskBytes = report.Series, report.DiskBytes
	}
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
	d.observeLinks(now)
	update := d.compareWithCatalog(now)
	isCurrent := update.IsEmpty()
	if d.isOverloadSuspected(update, now) {
		d.busyUntil = now + busyTime
	}
	hasHeardAll := now >= d.startedAt+deadAfter
	if isCurrent && hasHeardAll && (d.isPlanDue || now >= d.plannedAt+planInterval) {
		d.isPlanDue, d.plannedAt = false, now
		update.ShedLevels = d.adjustShedLevels(now)
		d.applyPlan(allocation.ComputePlan(d.describeCluster(now)), &update, now)
	}
	if !update.IsEmpty() {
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
		if isAlive := d.isAlive(member, now); isAlive != d.catalog.Nodes[member.id].Alive {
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
		IsLoadChanging: d.observeLoad(now), IsBusy: now < d.busyUntil, SizeLimit: float64(d.config.RetentionBytes),
	}
	d.observeRequestRates(now)
	d.observeCPU(now)
	canSpareNode := now >= d.saturatedUntil
	for _, node := range d.catalog.ListNodes() {
		described := allocation.Node{ID: node.ID, Zone: node.Zone, Role: node.Role, ShedLevel: node.ShedLevel, Draining: node.State == metadata.Draining, Lost: node.State == metadata.Lost}
		if member := d.members[node.ID]; member != nil {
			isReady := member.report.Round != 0 && len(member.report.UnreadyGroups) == 0 && member.report.StorageFault == ""
			described.Slow = member.isSlow && canSpareNode || d.isolatedNodes[node.ID]
			described.CanLead = isReady && !described.Slow && !member.isSuspect(now) && (now >= member.leadsAfter || !canSpareNode)
			described.HasSlowStorage = replica.IsTransientDelay(member.report.StorageFault)
			described.HasStorageFault = member.report.StorageFault != "" && !described.HasSlowStorage
			described.TakesRequests = now < member.takesRequestsUntil
			if !node.Alive && member.isDead(now) {
				described.UnreachableFor = time.Duration(member.getSilence(now)) * time.Millisecond
			}
		}
		cluster.Nodes = append(cluster.Nodes, described)
	}
	for index, group := range d.catalog.Groups {
		cluster.Groups = append(cluster.Groups, allocation.Group{
			Replicas: group.Replicas, Desired: group.Desired, Leader: d.getLeader(index, now),
			Load: float64(max(d.groups[index].series, 0)), DiskBytes: float64(max(d.groups[index].diskBytes, 0)),
		})
	}
	return cluster
}

// observeLoad reports whether the series count has recently grown quickly.
func (d *Driver) observeLoad(now int64) (isChanging bool) {
	var series int64
	for index := range d.groups {
		series += max(d.groups[index].series, 0)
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
	update.Roles = map[topology.NodeID]topology.Role{}
	for _, change := range plan.Roles {
		update.Roles[change.Node] = change.Role
	}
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

// isGroupServing reports whether a group has recently had a leader that commits new entries.
func (d *Driver) isGroupServing(group int, now int64) bool {
	return d.getLeader(group, now) != 0 && d.groups[group].isServing && d.isCommitting(group, now)
}

// isCommitting reports whether a partition keeps up with the barriers. A leader whose followers
// have full or stalled disks still hears their heartbeats, but commits nothing.
func (d *Driver) isCommitting(group int, now int64) bool {
	state := &d.groups[group]
	return state.barrier >= d.opened.Number || now-state.progressedAt < commitTimeout
}

// observeRequestRates finds the nodes that receive far more client requests than the mean.
func (d *Driver) observeRequestRates(now int64) {
	var totalRate int64
	for _, member := range d.memberList {
		totalRate += member.report.RequestRate
	}
	for _, member := range d.memberList {
		rate := member.report.RequestRate
		if member.hasRecentReport(now) && rate >= minGatewayRate && rate*int64(len(d.memberList)) >= gatewayRateFactor*totalRate {
			member.takesRequestsUntil = now + gatewayHoldTime
		}
	}
}
