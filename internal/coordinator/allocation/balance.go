package allocation

import (
	"cmp"
	"slices"

	"panedb/internal/topology"
)

const (
	// The destinations considered in one plan are the least loaded nodes of each zone.
	maxDestinationsPerZone = 8
	maxDestinations        = 32
	// Every query waits for the coordinator, so from unloadCoordinatorSize nodes it has the least share of leaders.
	unloadCoordinatorSize = 16
	// Disk use weighs as much as load from fullWeightBytes per active series, about 10 hours of samples.
	// Below that it weighs less, because it mostly shows which partitions have taken a checkpoint.
	fullWeightBytes = 2048
)

// computeSizePerByte returns the factor that gives all groups' files at most their total load.
func computeSizePerByte(groups []Group, fixedLoad float64) float64 {
	var load, diskBytes float64
	for _, group := range groups {
		load, diskBytes = load+group.Load+fixedLoad, diskBytes+group.DiskBytes
	}
	return 1 / max(diskBytes/load, fullWeightBytes)
}

// balanceReplicas moves replicas from the most to the least used nodes. A move must lower the sum of
// the nodes' squared loads and sizes by more than a tolerance, so the process cannot oscillate.
func (p *planner) balanceReplicas() {
	nodes := slices.DeleteFunc(slices.Clone(p.nodes), func(node *nodeState) bool { return !node.canReceive() || node.holdsNoPartition })
	slices.SortStableFunc(nodes, func(a, b *nodeState) int { return cmp.Compare(a.getUsage(), b.getUsage()) })
	meanLoad := 0.0
	for _, node := range nodes {
		meanLoad += node.load / float64(len(nodes))
	}
	tolerance, maxBytes := balanceTolerance*meanLoad, p.getMaxBalancedBytes()
	destinations := selectDestinations(slices.DeleteFunc(slices.Clone(nodes), func(node *nodeState) bool {
		return p.cluster.IsBusy && node.load >= underusedLoad*meanLoad
	}))
	for _, source := range slices.Backward(nodes) {
		for _, destination := range destinations {
			if destination.incoming >= maxRebalancesPerNode || max(source.load-destination.load, source.size-destination.size) <= tolerance {
				continue
			}
			if group := p.chooseGroupToMove(source, destination, tolerance, maxBytes); group != 0 {
				p.moveReplica(group, source, destination)
			}
		}
	}
}

// selectDestinations returns the first nodes of each zone that can take a further replica.
func selectDestinations(nodes []*nodeState) (destinations []*nodeState) {
	zoneCounts := map[string]int{}
	for _, node := range nodes {
		if !node.Slow && node.incoming < maxRebalancesPerNode && zoneCounts[node.Zone] < maxDestinationsPerZone && len(destinations) < maxDestinations {
			zoneCounts[node.Zone]++
			destinations = append(destinations, node)
		}
	}
	return destinations
}

// canMoveReplica reports whether a healthy group may replace source by destination.
func (p *planner) canMoveReplica(index int, source, destination *nodeState) bool {
	desired := p.groups[index].Desired
	if destination.HasSlowStorage || !p.canJoin(destination, index, withoutNode(desired, source.ID)) {
		return false
	}
	keepsZones := source.Zone == destination.Zone || p.countInZone(desired, destination.Zone) < p.countInZone(desired, source.Zone)
	return keepsZones && p.isHealthy(index) && p.canStartMove(index)
}

func (p *planner) moveReplica(index int, source, destination *nodeState) {
	p.addMove(index, append(withoutNode(p.groups[index].Desired, source.ID), destination.ID))
}

// chooseGroupToMove returns the partition group whose move best evens out two nodes, or 0. maxBytes, unless it is 0, bounds the destination.
func (p *planner) chooseGroupToMove(source, destination *nodeState, tolerance, maxBytes float64) int {
	loadGap, sizeGap := source.load-destination.load, source.size-destination.size
	best, bestGain := 0, 0.0
	for _, index := range source.groups {
		group := &p.groups[index]
		gain := group.Load*(loadGap-group.Load) + group.size*(sizeGap-group.size) // half the decrease of the sum of squares
		fitsLimit := maxBytes == 0 || group.DiskBytes == 0 || destination.diskBytes+group.DiskBytes <= maxBytes
		if gain > max(bestGain, tolerance*max(group.Load, group.size)) && fitsLimit && p.canMoveReplica(index, source, destination) {
			best, bestGain = index, gain
		}
	}
	return best
}

// isBetterLeader prefers a node that is not dedicated to another job, and then the less loaded one.
func isBetterLeader(node, other *nodeState, groupLoad float64) bool {
	if node.Role.IsDedicated() != other.Role.IsDedicated() {
		return other.Role.IsDedicated()
	}
	return node.weighLeaderLoad(groupLoad) < other.weighLeaderLoad(groupLoad)
}

// chargeExcessLoad counts a node's replicas beyond overusedLoad as leader load, since no move
// can take a part of one huge partition off its followers. It returns the mean leader load before that.
func (p *planner) chargeExcessLoad() (meanLeaderLoad float64) {
	var load, leaderLoad, holderCount, leaderCount float64
	for _, node := range p.nodes {
		load, leaderLoad = load+node.load, leaderLoad+node.leaderLoad
		if node.load > 0 {
			holderCount++
		}
		if node.isActive() && !node.Role.IsDedicated() {
			leaderCount++
		}
	}
	for _, node := range p.nodes {
		node.leaderLoad += max(node.load-overusedLoad*load/max(holderCount, 1), 0)
	}
	return leaderLoad / max(min(leaderCount, float64(len(p.groups)-1)), 1)
}

// balanceLeaders moves leaderships off slow, draining and dedicated nodes, and evens out the rest.
func (p *planner) balanceLeaders() {
	meanLoad := p.chargeExcessLoad()
	if coordinator := p.byID[p.groups[0].Leader]; coordinator != nil && p.activeCount >= unloadCoordinatorSize {
		coordinator.ShedLevel = topology.MaxShedLevel
	}
	for index := range p.groups {
		group := &p.groups[index]
		leader := p.byID[group.Leader]
		if leader == nil || leader.UnreachableFor != 0 || len(p.plan.Transfers) >= maxTransfersPerPlan {
			continue
		}
		successor := p.chooseSuccessor(group)
		if successor == nil {
			continue
		}
		isMisplaced := leader.Role.IsDedicated() && !successor.Role.IsDedicated() && index != 0
		isMeasured := index != 0 && (!p.cluster.IsLoadChanging || leader.ledCount > successor.ledCount+1 || leader.leaderLoad > overusedLoad*meanLoad)
		isUnbalanced := isMeasured && isBetterLeader(successor, leader, 0) && successor.weighLeaderLoad(group.Load)+balanceTolerance*meanLoad < leader.weighLeaderLoad(0)
		// A transfer restarts the snapshot of a move, which only a dedicated node is better off not sending.
		if isMisplaced || (!p.isMoving(index) && (isUnbalanced || leader.Slow || !leader.isActive())) {
			leader.leaderLoad -= group.Load
			successor.leaderLoad += group.Load
			if index != 0 {
				leader.ledCount--
				successor.ledCount++
			}
			p.plan.Transfers = append(p.plan.Transfers, Transfer{Group: index, From: leader.ID, To: successor.ID})
		}
	}
}

// chooseSuccessor returns the best other voter that stays in the group, or nil.
func (p *planner) chooseSuccessor(group *Group) (successor *nodeState) {
	for _, id := range group.Replicas {
		node := p.byID[id]
		isFit := id != group.Leader && node.canReceive() && node.CanLead && slices.Contains(group.Desired, id)
		if isFit && (successor == nil || isBetterLeader(node, successor, group.Load)) {
			successor = node
		}
	}
	return successor
}
