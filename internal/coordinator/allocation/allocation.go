// Package allocation decides which nodes hold and lead each Raft group.
//
// [ComputePlan] is a pure, deterministic function from the cluster's state to its next few steps.
// Applying the steps and calling it again converges. In order of priority it
//
//  1. replaces replicas on lost, draining and long-unreachable nodes, and reaches the replica count;
//  2. in a large cluster, gives nodes a role and moves partitions off the dedicated ones;
//  3. spreads each group over as many zones as possible;
//  4. moves replicas off the nodes that exceed the size limit;
//  5. balances replicas by measured load and disk use, and then leaders by load.
//
// Group 0 is the metadata group. It has its own replica count and no load.
package allocation

import (
	"math"
	"slices"
	"time"

	"panedb/internal/topology"
)

const (
	// maxRepairsPerNode and maxRebalancesPerNode bound the replicas that one node receives at once.
	maxRepairsPerNode    = 8
	maxRebalancesPerNode = 2
	// maxSnapshotsPerNode bounds the moves that one leader serves at once.
	maxSnapshotsPerNode = 8
	// maxMovesPerPlan and maxTransfersPerPlan bound the work of one call.
	maxMovesPerPlan     = 128
	maxTransfersPerPlan = 256
	// abandonMoveAfter is how long a move waits for an unreachable destination, and a drain for any unreachable member.
	abandonMoveAfter = 15 * time.Second
	// replaceMetadataAfter caps Cluster.ReplaceAfter for the metadata group, which is cheap to move.
	replaceMetadataAfter = time.Minute
	// largeClusterSize is the node count from which the metadata group has five voters, unless only three survive the loss of any zone.
	largeClusterSize = 9
	// balanceTolerance is the load difference, as a fraction of the mean, that is left alone.
	balanceTolerance = 0.08
	// underusedLoad is the load, as a fraction of the mean, below which a node of a busy cluster receives replicas.
	underusedLoad = 0.5
	// overusedLoad is the multiple of the mean load that no error of measurement explains.
	overusedLoad = 4
)

// Node is the state of one node.
type Node struct {
	ID   topology.NodeID
	Zone string
	// UnreachableFor is 0 for a node that is alive.
	UnreachableFor time.Duration
	Draining       bool
	// Lost marks a node that will never return.
	Lost bool
	// HasStorageFault is set while the node cannot store a further replica.
	HasStorageFault bool
	// HasSlowStorage makes the node the last choice for a further replica.
	HasSlowStorage bool
	// CanLead is false while the node is slow or its replicas are catching up.
	CanLead bool
	// Slow makes the node give up its leaderships.
	Slow bool
	// TakesRequests is set if the node receives far more client requests than most.
	TakesRequests bool
	Role          topology.Role
	ShedLevel     topology.ShedLevel
}

// Group is the state of one Raft group.
type Group struct {
	// Replicas are the voters. Desired differs from it while the group moves. Both are sorted.
	Replicas, Desired []topology.NodeID
	Leader            topology.NodeID // 0 if the group has none
	// Load is the number of active series, and DiskBytes the size of one replica's files.
	Load, DiskBytes float64
	// size is DiskBytes in units of Load. The planner sets it.
	size float64
}

// Cluster is the input of ComputePlan.
type Cluster struct {
	Nodes        []Node  // sorted by ID; includes every node that Groups names
	Groups       []Group // indexed by group ID
	ReplicaCount int
	ReplaceAfter time.Duration
	// IsLoadChanging suspends balancing, except of leaders whose counts are uneven too. Loads are measured
	// at different times, so while series are created quickly their differences are mostly noise.
	IsLoadChanging bool
	// IsBusy limits the balancing of replicas to filling underused nodes, such as new ones. Other
	// moves would add snapshots to an overload, on loads that the overload has skewed.
	IsBusy bool
	// SizeLimit, unless it is 0, is the bytes of a node from which samples expire.
	SizeLimit float64
}

// Move sets the desired voters of a group.
type Move struct {
	Group   int
	Desired []topology.NodeID
}

// Transfer asks a group's leader to hand over.
type Transfer struct {
	Group    int
	From, To topology.NodeID
}

// RoleChange gives a node a new role.
type RoleChange struct {
	Node topology.NodeID
	Role topology.Role
}

// Plan is the output of ComputePlan.
type Plan struct {
	Roles     []RoleChange
	Moves     []Move
	Transfers []Transfer
}

// ComputePlan returns the next steps. It does not modify cluster.
func ComputePlan(cluster Cluster) Plan {
	p := newPlanner(cluster)
	p.assignRoles()
	for group := range p.groups {
		p.repairGroup(group)
	}
	if !p.needsRepair {
		p.relieveFullNodes()
	}
	if !p.needsRepair && !cluster.IsLoadChanging {
		p.balanceReplicas()
	}
	p.balanceLeaders()
	return p.plan
}

// AssignInitial places the groups of a new cluster. The first voter of each group is its leader.
func AssignInitial(nodes []Node, partitionCount, replicaCount int) ([][]topology.NodeID, []RoleChange) {
	p := newPlanner(Cluster{Nodes: nodes, Groups: make([]Group, partitionCount+1), ReplicaCount: replicaCount})
	assignments := make([][]topology.NodeID, len(p.groups))
	for group := range assignments {
		var voters []topology.NodeID
		for range p.getReplicaCount(group) {
			chosen := p.chooseDestination(group, voters)
			chosen.load += p.groups[group].Load
			voters = append(voters, chosen.ID)
		}
		leaderIndex := 0
		for index, id := range voters {
			if isBetterLeader(p.byID[id], p.byID[voters[leaderIndex]], p.groups[group].Load) {
				leaderIndex = index
			}
		}
		voters[0], voters[leaderIndex] = voters[leaderIndex], voters[0]
		p.byID[voters[0]].leaderLoad += p.groups[group].Load
		assignments[group] = voters
		if group == 0 {
			p.groups[0].Desired = voters
			p.assignRoles()
		}
	}
	return assignments, p.plan.Roles
}

// nodeState is a Node with the totals that the planner maintains. Loads count desired replicas.
type nodeState struct {
	Node
	load, size, leaderLoad float64
	diskBytes              float64
	ledCount               int // of partitions
	incoming, outgoing     int
	groups                 []int
	holdsNoPartition       bool // because of its role
}

func (n *nodeState) isActive() bool { return !n.Lost && !n.Draining }

// weighLeaderLoad returns the node's leader load plus addedLoad, relative to its share.
func (n *nodeState) weighLeaderLoad(addedLoad float64) float64 {
	return (n.leaderLoad + addedLoad) / n.ShedLevel.GetLeaderWeight()
}

// getDestinationCost orders the nodes of equally used zones as destinations. An owner or gateway joins
// the metadata group, and so changes its role, only if the spread over zones requires it.
func (n *nodeState) getDestinationCost(group int) float64 {
	if n.HasSlowStorage || (group == 0 && n.Role.IsDedicated()) {
		return math.Inf(1)
	}
	return n.getUsage()
}

func (n *nodeState) getUsage() float64 { return n.load + n.size }

func (n *nodeState) canReceive() bool { return n.isActive() && n.UnreachableFor == 0 }

type planner struct {
	cluster     Cluster
	groups      []Group
	nodes       []*nodeState
	byID        map[topology.NodeID]*nodeState
	activeCount int
	// The receivers are the active nodes that are reachable.
	receiverCount              int
	activeZones, receiverZones ZoneCounts
	needsRepair                bool
	plan                       Plan
}

// suspendDrains returns the nodes, with as many draining ones made active as the replica count
// needs. Nodes can fail after a drain has begun, and a drain must not lower the number of copies.
func suspendDrains(cluster Cluster) []Node {
	nodes, missingCount := slices.Clone(cluster.Nodes), cluster.ReplicaCount
	isUsable := func(node Node) bool { return !node.Lost && node.UnreachableFor <= cluster.ReplaceAfter }
	for _, node := range nodes {
		if isUsable(node) && !node.Draining {
			missingCount--
		}
	}
	for index, node := range nodes {
		if missingCount > 0 && isUsable(node) && node.Draining {
			nodes[index].Draining = false
			missingCount--
		}
	}
	return nodes
}

func newPlanner(cluster Cluster) *planner {
	p := &planner{cluster: cluster, groups: slices.Clone(cluster.Groups), byID: make(map[topology.NodeID]*nodeState, len(cluster.Nodes))}
	p.activeZones, p.receiverZones = ZoneCounts{}, ZoneCounts{}
	for _, node := range suspendDrains(cluster) {
		state := &nodeState{Node: node}
		p.nodes, p.byID[node.ID] = append(p.nodes, state), state
		if state.isActive() {
			p.activeCount++
			p.activeZones[node.Zone]++
		}
		if state.canReceive() {
			p.receiverCount++
			p.receiverZones[node.Zone]++
		}
	}

	// Every partition has a fixed cost, so that empty ones are spread too.
	fixedLoad := 1.0
	for _, group := range p.groups {
		fixedLoad += group.Load / float64(10*len(p.groups))
	}
	sizePerByte := computeSizePerByte(p.groups, fixedLoad)
	for index := range p.groups {
		group := &p.groups[index]
		group.Load, group.size = group.Load+fixedLoad, group.DiskBytes*sizePerByte
		if index == 0 {
			group.Load, group.size, group.DiskBytes = 0, 0, 0
		}
		p.account(index, 1)
		for _, id := range group.Desired {
			p.byID[id].groups = append(p.byID[id].groups, index)
		}
		if leader := p.byID[group.Leader]; leader != nil && index != 0 {
			leader.leaderLoad += group.Load
			leader.ledCount++
		}
	}
	return p
}

// account adds (sign 1) or removes (sign -1) a group's contribution to the nodes' totals.
func (p *planner) account(index, sign int) {
	group := &p.groups[index]
	for _, id := range group.Desired {
		p.byID[id].load += float64(sign) * group.Load
		p.byID[id].diskBytes += float64(sign) * group.DiskBytes
		p.byID[id].size += float64(sign) * group.size
		if !slices.Contains(group.Replicas, id) {
			p.byID[id].incoming += sign
			if leader := p.byID[group.Leader]; leader != nil {
				leader.outgoing += sign
			}
		}
	}
}

func (p *planner) addMove(group int, desired []topology.NodeID) {
	slices.Sort(desired)
	p.account(group, -1)
	p.groups[group].Desired = desired
	p.account(group, 1)
	p.plan.Moves = append(p.plan.Moves, Move{Group: group, Desired: desired})
}

func (p *planner) getReplicaCount(group int) int {
	switch {
	case group != 0:
		return min(p.cluster.ReplicaCount, p.activeCount)
	case p.activeCount >= largeClusterSize && (p.activeZones.canAvoidMajority(5) || !p.activeZones.canAvoidMajority(3)):
		return 5
	default:
		return min(3, p.activeCount)
	}
}

func (p *planner) isMoving(group int) bool {
	return !slices.Equal(p.groups[group].Replicas, p.groups[group].Desired)
}

// canStartMove reports whether the group has a leader with capacity for another snapshot.
func (p *planner) canStartMove(group int) bool {
	leader := p.byID[p.groups[group].Leader]
	return leader != nil && leader.UnreachableFor == 0 && leader.outgoing < maxSnapshotsPerNode && len(p.plan.Moves) < maxMovesPerPlan
}

func (p *planner) countInZone(members []topology.NodeID, zone string) int {
	count := 0
	for _, id := range members {
		if p.byID[id].Zone == zone {
			count++
		}
	}
	return count
}

// canJoin reports whether node may become a further member of a group.
func (p *planner) canJoin(node *nodeState, group int, members []topology.NodeID) bool {
	fitsRole := group == 0 || !node.Role.IsDedicated() || (!node.holdsNoPartition && p.hasLeaderCandidate(members))
	return fitsRole && node.canReceive() && !node.HasStorageFault && !slices.Contains(members, node.ID)
}

// chooseDestination returns the node that should join members: in the least used zone, then with
// the least load. Ties rotate with the group, which varies the sets of nodes that share data.
func (p *planner) chooseDestination(group int, members []topology.NodeID) *nodeState {
	var best *nodeState
	bestZoneCount, offset := 0, (group*(2*len(members)+1)*7919)%max(len(p.nodes), 1)
	if group == 0 && p.activeCount >= enableRolesSize {
		offset = len(p.nodes) * 3 / 4 // The first nodes are usually the seeds and the clients' targets.
	}
	for index := range p.nodes {
		node := p.nodes[(index+offset)%len(p.nodes)]
		if (best != nil && bestZoneCount == 0 && node.getDestinationCost(group) >= best.getDestinationCost(group)) || !p.canJoin(node, group, members) {
			continue
		}
		zoneCount := p.countInZone(members, node.Zone)
		if best == nil || zoneCount < bestZoneCount || (zoneCount == bestZoneCount && node.getDestinationCost(group) < best.getDestinationCost(group)) {
			best, bestZoneCount = node, zoneCount
		}
	}
	return best
}

func withoutNode(members []topology.NodeID, id topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(members), func(member topology.NodeID) bool { return member == id })
}
