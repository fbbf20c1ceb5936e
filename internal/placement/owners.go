package placement

import (
	"cmp"
	"slices"
	"time"

	"panedb/internal/topology"
)

const (
	// maxOwnerNodes bounds the nodes that own summaries, because each of them sends
	// a request to every node at every epoch.
	maxOwnerNodes = 32
	// A summary is large if it takes over 1/largeDivisor of a node's budget.
	largeDivisor = 8
	// A summary gets a second owner if its warm-up takes over secondOwnerCPU: without
	// one, its node's death leaves its reads to rebuilds that delay all the warm-ups.
	secondOwnerCPU = 0.25
	// Second owners share the first owners' evaluations, so they cost mostly memory. They
	// get secondOwnerShare of the first owners' bytes, and at least minSecondShare of all budgets.
	secondOwnerShare = 0.4
	minSecondShare   = 0.05
	// retentionFactor widens these limits for an existing second owner.
	retentionFactor = 1.5
	// recoveryTime is how long a node that was dead gets only summaries that fit no other.
	recoveryTime = time.Minute
)

// ownerNode is a node that may own summaries, and what a plan gives it.
type ownerNode struct {
	id            topology.NodeID
	zone          string
	budget, bytes int64
	coreCount     int
	nodeLoad
	// isAvoided reports a node that is slow or that has just returned.
	isSlow, isAvoided bool
}

func (n *ownerNode) getLimit(fraction float64) int64 { return int64(fraction * float64(n.budget)) }

// tryOwn adds c to the node if that leaves it within fraction of its budget.
func (n *ownerNode) tryOwn(c *candidate, fraction float64) bool {
	if n.bytes+c.bytes > n.getLimit(fraction) || slices.Contains(c.owners, n.id) {
		return false
	}
	n.bytes, c.owners = n.bytes+c.bytes, append(c.owners, n.id)
	return true
}

// rankOwnerNodes returns a rank for each node that is not an ordinary choice. Lower is better.
func (p *planner) rankOwnerNodes(cluster *topology.Map, coordinator topology.NodeID) map[topology.NodeID]int {
	ranks := map[topology.NodeID]int{}
	for id := range p.sheddings {
		ranks[id] = 1
	}
	for _, id := range cluster.MetadataReplicas {
		ranks[id] = 2
	}
	ranks[coordinator] = 3
	for _, e := range p.entries {
		for _, id := range e.owners {
			// A large cluster has nodes to spare, and its coordinator is busier.
			if ranks[id] < 2 || len(cluster.Nodes) <= maxFanIn {
				ranks[id] = -1
			}
		}
	}
	return ranks
}

// chooseOwnerNodes returns up to maxOwnerNodes live nodes: present owners first,
// and slow nodes, the metadata replicas and the coordinator last.
func (p *planner) chooseOwnerNodes(cluster *topology.Map, coordinator topology.NodeID, now time.Time) []*ownerNode {
	ranks := p.rankOwnerNodes(cluster, coordinator)
	var nodes []*ownerNode
	for id, node := range cluster.Nodes {
		resources, isReported := p.resources[id]
		if !isReported {
			resources = p.defaultResources
		}
		if !node.Alive {
			if now.Sub(p.deadAt[id]) > recoveryTime {
				p.lastDeathAt = now
			}
			p.deadAt[id] = now
		} else if !node.Draining && resources.budget > 0 {
			isSlow := slices.Contains(p.slowNodes, id)
			nodes = append(nodes, &ownerNode{
				id: id, zone: node.Zone, budget: resources.budget, coreCount: max(resources.coreCount, 1),
				isSlow: isSlow, isAvoided: isSlow || now.Sub(p.deadAt[id]) < recoveryTime,
			})
		}
	}
	slices.SortFunc(nodes, func(a, b *ownerNode) int { return cmp.Or(ranks[a.id]-ranks[b.id], cmp.Compare(a.id, b.id)) })
	return nodes[:min(len(nodes), maxOwnerNodes)]
}

// assignFirstOwners starts a new assignment. It returns the chosen and the held
// candidates, and gives an owner to each chosen one that fits a node.
func (r *round) assignFirstOwners() []*candidate {
	for _, node := range r.nodes {
		node.bytes = 0
	}
	for _, c := range r.candidates {
		c.owners = nil
	}
	benefits := r.solution.Benefits
	chosen := slices.DeleteFunc(slices.Clone(r.candidates), func(c *candidate) bool { return !r.solution.IsChosen[c.index] && !c.isHeld })
	slices.SortStableFunc(chosen, func(a, b *candidate) int {
		return cmp.Compare(benefits[b.index]*float64(a.bytes), benefits[a.index]*float64(b.bytes))
	})
	r.estimateLoads(chosen)
	for _, c := range chosen {
		if present := r.listPresentOwners(c); len(present) > 0 {
			present[0].addLoad(c, 1)
		}
	}
	// Large summaries go first, so that small ones move rather than fragment the nodes.
	for _, isLarge := range []bool{true, false} {
		part := slices.DeleteFunc(slices.Clone(chosen), func(c *candidate) bool {
			return !r.solution.IsChosen[c.index] || (c.bytes > r.maxBytes/largeDivisor) != isLarge
		})
		r.addFirstOwners(slices.DeleteFunc(part, r.keepFirstOwner), maxFraction)
	}
	return chosen
}

// assignOwners returns the maintained candidates in the order of their warm-ups.
// It clears r.solution.IsChosen for one that fits no node.
func (r *round) assignOwners() []*candidate {
	chosen, benefits := r.assignFirstOwners(), r.solution.Benefits
	r.addFirstOwners(slices.DeleteFunc(slices.Clone(chosen), func(c *candidate) bool {
		return r.solution.IsChosen[c.index] || r.keepFirstOwner(c)
	}), fillFraction)
	for _, c := range chosen {
		r.solution.IsChosen[c.index] = len(c.owners) > 0
	}
	chosen = slices.DeleteFunc(chosen, func(c *candidate) bool { return len(c.owners) == 0 })
	r.rebalance(chosen)
	slices.SortStableFunc(chosen, func(a, b *candidate) int {
		return cmp.Compare(benefits[b.index]*a.warmUpCPU, benefits[a.index]*b.warmUpCPU)
	})
	if r.mode == ModeAuto {
		r.addSecondOwners(chosen)
	}
	return chosen
}

// listPresentOwners returns the owners of c in the previous plan that may still own it.
func (r *round) listPresentOwners(c *candidate) (present []*ownerNode) {
	if c.entry == nil {
		return nil
	}
	for _, id := range c.entry.owners {
		if node := r.findNode(id); node != nil {
			present = append(present, node)
		}
	}
	return present
}

func (r *round) findNode(id topology.NodeID) *ownerNode {
	if index := slices.IndexFunc(r.nodes, func(n *ownerNode) bool { return n.id == id }); index >= 0 {
		return r.nodes[index]
	}
	return nil
}

// keepFirstOwner leaves c on the first of its present owners that has the memory.
// The first of them already counts its load.
func (r *round) keepFirstOwner(c *candidate) bool {
	present := r.listPresentOwners(c)
	index := slices.IndexFunc(present, func(n *ownerNode) bool { return n.tryOwn(c, maxFraction) })
	if index != 0 && len(present) > 0 {
		present[0].addLoad(c, -1)
	}
	if index > 0 {
		present[index].addLoad(c, 1)
	}
	return index >= 0
}

// keepSecondOwner leaves c on another of its present owners that has the memory.
func (r *round) keepSecondOwner(c *candidate) bool {
	return slices.ContainsFunc(r.listPresentOwners(c), func(n *ownerNode) bool { return !n.isSlow && n.tryOwn(c, maxFraction) })
}

// addSecondOwner prefers another zone than that of c's first owner, then the node with the fewest bytes.
func (r *round) addSecondOwner(c *candidate) bool {
	zone := r.findNode(c.owners[0]).zone
	getZoneRank := func(n *ownerNode) int {
		if n.zone == zone {
			return 1
		}
		return 0
	}
	ordered := slices.SortedStableFunc(slices.Values(r.nodes), func(a, b *ownerNode) int {
		return cmp.Or(getZoneRank(a)-getZoneRank(b), cmp.Compare(a.bytes, b.bytes))
	})
	return slices.ContainsFunc(ordered, func(n *ownerNode) bool { return !n.isAvoided && n.tryOwn(c, fillFraction) })
}

// addSecondOwners spends leftover memory on the summaries that take longest to warm up, per byte.
func (r *round) addSecondOwners(chosen []*candidate) {
	// New copies wait until the reads have one, and after a death until the cluster has settled.
	firstBytes, isRecovering := int64(0), r.hasBacklog || r.discovery.isActive() || r.now.Sub(r.lastDeathAt) < recoveryTime
	for _, c := range chosen {
		firstBytes += c.bytes
	}
	allowance, spent := max(secondOwnerShare*float64(firstBytes), minSecondShare*float64(r.problem.Budget)), 0.0
	ordered := slices.SortedStableFunc(slices.Values(chosen), func(a, b *candidate) int {
		return cmp.Compare(b.warmUpCPU*float64(a.bytes), a.warmUpCPU*float64(b.bytes))
	})
	for _, c := range ordered {
		isNeeded := c.isHeld || c.warmUpCPU > secondOwnerCPU/upkeepTolerance && spent+float64(c.bytes) <= retentionFactor*allowance
		if isNeeded && c.entry != nil && len(c.entry.owners) > 1 && r.keepSecondOwner(c) {
			spent += float64(c.bytes)
		}
	}
	for _, c := range ordered {
		// The second owner waits for the first, whose cells seed its warm-up.
		isNeeded := !isRecovering && len(c.owners) == 1 && c.warmUpCPU > secondOwnerCPU && spent+float64(c.bytes) <= allowance
		if isNeeded && c.entry != nil && c.entry.upkeep.isKnown() && !c.entry.isPending() && r.addSecondOwner(c) {
			spent += float64(c.bytes)
		}
	}
}
