package allocation

import (
	"cmp"
	"slices"
)

// The fullest node decides which samples expire in the whole cluster, and expiry cannot be undone. So under
// Cluster.SizeLimit the bytes of the nodes come before their loads. The constants are fractions of that limit.
const (
	// Balancing may always fill a node to safeFill.
	safeFill = 0.7
	// minRelief keeps the noise of checkpoints from moving the replicas of a cluster that is at its limit.
	minRelief = 0.02
)

// getMaxBalancedBytes returns the bytes to which balancing may fill a destination.
func (p *planner) getMaxBalancedBytes() float64 {
	fullestBytes := safeFill * p.cluster.SizeLimit
	for _, node := range p.nodes {
		fullestBytes = max(fullestBytes, node.diskBytes)
	}
	return min(fullestBytes, p.cluster.SizeLimit)
}

// relieveFullNodes moves a replica off each node over the limit, or swaps it for a smaller one. A node that has
// gained replicas expires nothing for an hour. Each step lowers the greater bytes of two nodes, so it cannot oscillate.
func (p *planner) relieveFullNodes() {
	receivers := slices.DeleteFunc(slices.Clone(p.nodes), func(node *nodeState) bool { return !node.canReceive() || node.holdsNoPartition })
	slices.SortStableFunc(receivers, func(a, b *nodeState) int { return cmp.Compare(a.diskBytes, b.diskBytes) })
	for _, source := range slices.Backward(receivers) {
		if p.cluster.SizeLimit == 0 || source.diskBytes <= p.cluster.SizeLimit {
			continue
		}
		var best relief
		for _, destination := range selectDestinations(receivers) {
			if found := p.findRelief(source, destination); found.gain > best.gain {
				best = found
			}
		}
		if best.gain >= minRelief*p.cluster.SizeLimit {
			if p.moveReplica(best.group, source, best.destination); best.returnedGroup != 0 {
				p.moveReplica(best.returnedGroup, best.destination, source)
			}
		}
	}
}

// relief moves group to destination, and returnedGroup, unless it is 0, the other way. It lowers the greater bytes of the two nodes by gain.
type relief struct {
	destination          *nodeState
	group, returnedGroup int
	gain                 float64
}

// findRelief prefers a single move that brings both nodes within the limit to any swap.
func (p *planner) findRelief(source, destination *nodeState) (best relief) {
	gap := source.diskBytes - destination.diskBytes
	if gap < 2*minRelief*p.cluster.SizeLimit {
		return best
	}
	offered := p.listMovableGroups(source, destination)
	compareSwaps := func(returnedGroup int, returnedBytes float64) {
		for _, group := range offered {
			movedBytes := p.groups[group].DiskBytes - returnedBytes
			if gain := min(movedBytes, gap-movedBytes); gain > best.gain {
				best = relief{destination, group, returnedGroup, gain}
			}
		}
	}
	compareSwaps(0, 0)
	if isEnough := best.gain >= max(source.diskBytes-p.cluster.SizeLimit, minRelief*p.cluster.SizeLimit); !isEnough && source.incoming < maxRebalancesPerNode {
		for _, returnedGroup := range p.listMovableGroups(destination, source) {
			compareSwaps(returnedGroup, p.groups[returnedGroup].DiskBytes)
		}
	}
	return best
}

func (p *planner) listMovableGroups(source, destination *nodeState) []int {
	return slices.DeleteFunc(slices.Clone(source.groups), func(index int) bool { return index == 0 || !p.canMoveReplica(index, source, destination) })
}
