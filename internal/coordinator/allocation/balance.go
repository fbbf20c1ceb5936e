package allocation

import (
	"cmp"
	"slices"
)

const (
	// The destinations considered in one plan are the least loaded nodes of each zone.
	maxDestinationsPerZone = 8
	maxDestinations        = 32
)

// balanceReplicas moves replicas from the most to the least loaded nodes. A move must narrow the
// gap between its two nodes by more than the tolerance, so the process cannot oscillate.
func (p *planner) balanceReplicas() {
	nodes := slices.DeleteFunc(slices.Clone(p.nodes), func(node *nodeState) bool { return !node.canReceive() })
	slices.SortStableFunc(nodes, func(a, b *nodeState) int { return cmp.Compare(a.load, b.load) })
	var destinations []*nodeState
	meanLoad := 0.0
	for _, node := range nodes {
		meanLoad += node.load / float64(len(nodes))
	}
	zoneCounts, tolerance := map[string]int{}, balanceTolerance*meanLoad
	for _, node := range nodes {
		if p.cluster.IsBusy && node.load >= underusedLoad*meanLoad {
			break
		}
		if !node.Slow && node.incoming < maxRebalancesPerNode && zoneCounts[node.Zone] < maxDestinationsPerZone && len(destinations) < maxDestinations {
			zoneCounts[node.Zone]++
			destinations = append(destinations, node)
		}
	}
	for _, source := range slices.Backward(nodes) {
		for _, destination := range destinations {
			if destination.incoming >= maxRebalancesPerNode || source.load-destination.load <= tolerance {
				continue
			}
			if group := p.chooseGroupToMove(source, destination, tolerance); group != 0 {
				p.addMove(group, append(withoutNode(p.groups[group].Desired, source.ID), destination.ID))
			}
		}
	}
}

// chooseGroupToMove returns the partition group whose move best evens out two nodes, or 0.
func (p *planner) chooseGroupToMove(source, destination *nodeState, tolerance float64) int {
	gap := source.load - destination.load
	best, bestGain := 0, 0.0
	for _, index := range source.groups {
		group := &p.groups[index]
		gain := group.Load * (gap - group.Load) // half the decrease of the sum of squared loads
		if group.Load+tolerance >= gap || gain <= bestGain || slices.Contains(group.Desired, destination.ID) {
			continue
		}
		keepsZones := source.Zone == destination.Zone || p.countInZone(group.Desired, destination.Zone) < p.countInZone(group.Desired, source.Zone)
		if keepsZones && p.isHealthy(index) && p.canStartMove(index) {
			best, bestGain = index, gain
		}
	}
	return best
}

// balanceLeaders moves leaderships off slow and draining nodes, and evens out the rest.
func (p *planner) balanceLeaders() {
	tolerance := 0.0
	for _, node := range p.nodes {
		tolerance += balanceTolerance * node.leaderLoad / float64(max(p.activeCount, 1))
	}
	for index := range p.groups {
		group := &p.groups[index]
		leader := p.byID[group.Leader]
		if leader == nil || leader.UnreachableFor != 0 || p.isMoving(index) || len(p.plan.Transfers) >= maxTransfersPerPlan {
			continue
		}
		var successor *nodeState
		for _, id := range group.Replicas {
			node := p.byID[id]
			if node != leader && node.canReceive() && node.CanLead && (successor == nil || node.leaderLoad < successor.leaderLoad) {
				successor = node
			}
		}
		if successor == nil {
			continue
		}
		isUnbalanced := index != 0 && !p.cluster.IsLoadChanging && successor.leaderLoad+group.Load+tolerance < leader.leaderLoad
		if isUnbalanced || leader.Slow || !leader.isActive() {
			leader.leaderLoad -= group.Load
			successor.leaderLoad += group.Load
			p.plan.Transfers = append(p.plan.Transfers, Transfer{Group: index, From: leader.ID, To: successor.ID})
		}
	}
}
