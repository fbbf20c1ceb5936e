package placement

import (
	"cmp"
	"maps"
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
	// A summary gets a second owner if one of its rebuilds takes more CPU time than
	// secondOwnerCPU: even spread over 8 cores, it misses 100 ms.
	secondOwnerCPU = 0.8
	// secondOwnerShare bounds the upkeep of second owners, relative to that of first ones.
	secondOwnerShare = 0.25
	// maxSecondUpkeep, in cores, excludes the summaries that delay each epoch the most.
	maxSecondUpkeep = 0.02
	// retentionFactor widens these limits for an existing second owner.
	retentionFactor = 1.5
	// One metric moves each rebalanceInterval while a node holds maxImbalance times
	// the bytes of another, and at least minRebalanceBytes.
	rebalanceInterval = time.Minute
	maxImbalance      = 3
	minRebalanceBytes = 8 << 20
)

// ownerNode is a node that may own summaries, and what a plan gives it.
type ownerNode struct {
	id            topology.NodeID
	zone          string
	budget, bytes int64
	// expectedBytes counts each of the node's metrics in full, unassigned summaries included.
	expectedBytes int64
	// metricBytes splits bytes by metric.
	metricBytes map[string]int64
}

func (n *ownerNode) getLimit(fraction float64) int64 { return int64(fraction * float64(n.budget)) }

// tryOwn adds c to the node if that leaves it within fraction of its budget.
func (n *ownerNode) tryOwn(c *candidate, fraction float64) bool {
	if n.bytes+c.bytes > n.getLimit(fraction) || slices.Contains(c.owners, n.id) {
		return false
	}
	if n.metricBytes[c.metrics] == 0 {
		n.expectedBytes += c.metricBytes
	}
	n.bytes, c.owners = n.bytes+c.bytes, append(c.owners, n.id)
	n.metricBytes[c.metrics] += c.bytes
	return true
}

// chooseOwnerNodes returns up to maxOwnerNodes live nodes: present owners first,
// and the coordinator last.
func (p *planner) chooseOwnerNodes(cluster *topology.Map, coordinator topology.NodeID) []*ownerNode {
	ranks := map[topology.NodeID]int{coordinator: 1}
	for _, e := range p.entries {
		for _, id := range e.owners {
			ranks[id] = -1
		}
	}
	var nodes []*ownerNode
	for id, node := range cluster.Nodes {
		budget, isReported := p.budgets[id]
		if !isReported {
			budget = p.defaultBudget
		}
		if node.Alive && !node.Draining && budget > 0 {
			nodes = append(nodes, &ownerNode{id: id, zone: node.Zone, budget: budget})
		}
	}
	slices.SortFunc(nodes, func(a, b *ownerNode) int { return cmp.Or(ranks[a.id]-ranks[b.id], cmp.Compare(a.id, b.id)) })
	return nodes[:min(len(nodes), maxOwnerNodes)]
}

// assignFirstOwners starts a new assignment. It returns the chosen and the held
// candidates, and gives an owner to each chosen one that fits a node.
func (r *round) assignFirstOwners() []*candidate {
	nodes := r.nodes
	for _, node := range nodes {
		node.bytes, node.expectedBytes, node.metricBytes = 0, 0, map[string]int64{}
	}
	for _, c := range r.candidates {
		c.owners = nil
	}
	benefits := r.solution.Benefits
	chosen := slices.DeleteFunc(slices.Clone(r.candidates), func(c *candidate) bool { return !r.solution.IsChosen[c.index] && !c.isHeld })
	slices.SortStableFunc(chosen, func(a, b *candidate) int {
		return cmp.Compare(benefits[b.index]*float64(a.bytes), benefits[a.index]*float64(b.bytes))
	})
	metricBytes := map[string]int64{}
	for _, c := range chosen {
		metricBytes[c.metrics] += c.bytes
	}
	for _, c := range chosen {
		c.metricBytes = metricBytes[c.metrics]
	}
	// Large summaries go first, so that small ones move rather than fragment the nodes.
	for _, isLarge := range []bool{true, false} {
		part := slices.DeleteFunc(slices.Clone(chosen), func(c *candidate) bool {
			return !r.solution.IsChosen[c.index] || (c.bytes > r.maxBytes/largeDivisor) != isLarge
		})
		// A summary stays where it is, if its node is alive and has the memory.
		part = slices.DeleteFunc(part, func(c *candidate) bool { return keepOwner(c, nodes) })
		slices.SortStableFunc(part, func(a, b *candidate) int { return cmp.Compare(b.bytes, a.bytes) })
		for _, c := range part {
			addOwner(c, nodes, maxFraction)
		}
	}
	return chosen
}

// assignOwners returns the maintained candidates in the order of their warm-ups.
// It clears r.solution.IsChosen for one that fits no node.
func (r *round) assignOwners() []*candidate {
	chosen, nodes, benefits := r.assignFirstOwners(), r.nodes, r.solution.Benefits
	for _, c := range chosen {
		if c.isHeld && len(c.owners) == 0 && !keepOwner(c, nodes) {
			addOwner(c, nodes, fillFraction)
		}
		r.solution.IsChosen[c.index] = len(c.owners) > 0
	}
	chosen = slices.DeleteFunc(chosen, func(c *candidate) bool { return len(c.owners) == 0 })
	if r.now.Sub(r.rebalancedAt) > rebalanceInterval {
		r.rebalancedAt = r.now
		moveMetric(chosen, nodes)
	}
	slices.SortStableFunc(chosen, func(a, b *candidate) int {
		return cmp.Compare(benefits[b.index]*a.warmUpCPU, benefits[a.index]*b.warmUpCPU)
	})
	if r.mode == ModeAuto {
		r.addSecondOwners(chosen, nodes)
	}
	return chosen
}

// keepOwner gives c the first of its present owners that it does not have yet and that fits.
func keepOwner(c *candidate, nodes []*ownerNode) bool {
	return c.entry != nil && slices.ContainsFunc(c.entry.owners, func(id topology.NodeID) bool {
		index := slices.IndexFunc(nodes, func(n *ownerNode) bool { return n.id == id })
		return index >= 0 && nodes[index].tryOwn(c, maxFraction)
	})
}

// addOwner prefers another zone than that of c's first owner, then the node with
// most of c's metric, whose scan it shares, then the node with the fewest bytes.
func addOwner(c *candidate, nodes []*ownerNode, fraction float64) bool {
	first := slices.IndexFunc(nodes, func(n *ownerNode) bool { return slices.Contains(c.owners, n.id) })
	getZoneRank := func(n *ownerNode) int {
		if first >= 0 && n.zone == nodes[first].zone {
			return 1
		}
		return 0
	}
	ordered := slices.SortedStableFunc(slices.Values(nodes), func(a, b *ownerNode) int {
		return cmp.Or(getZoneRank(a)-getZoneRank(b), cmp.Compare(b.metricBytes[c.metrics], a.metricBytes[c.metrics]), cmp.Compare(a.expectedBytes, b.expectedBytes))
	})
	return slices.ContainsFunc(ordered, func(n *ownerNode) bool { return n.tryOwn(c, fraction) })
}

// moveMetric moves the largest metric that narrows the gap from the fullest node to the emptiest.
func moveMetric(chosen []*candidate, nodes []*ownerNode) {
	if len(nodes) < 2 {
		return
	}
	compareBytes := func(a, b *ownerNode) int { return cmp.Compare(a.bytes, b.bytes) }
	from, to := slices.MaxFunc(nodes, compareBytes), slices.MinFunc(nodes, compareBytes)
	if from.bytes < max(maxImbalance*to.bytes, minRebalanceBytes) {
		return
	}
	moved, movedBytes := "", int64(0)
	for _, metric := range slices.Sorted(maps.Keys(from.metricBytes)) {
		if bytes := from.metricBytes[metric]; bytes > movedBytes && bytes <= (from.bytes-to.bytes)/2 {
			moved, movedBytes = metric, bytes
		}
	}
	for _, c := range chosen {
		if movedBytes > 0 && c.metrics == moved && c.owners[0] == from.id && to.tryOwn(c, fillFraction) {
			c.owners, from.bytes = c.owners[1:], from.bytes-c.bytes
			from.metricBytes[moved] -= c.bytes
		}
	}
}

// addSecondOwners spends leftover memory on the summaries whose loss would hurt most.
func (r *round) addSecondOwners(chosen []*candidate, nodes []*ownerNode) {
	worstCPU, allowance := make([]float64, len(r.candidates)), 0.0
	for i, index := range r.solution.Sources {
		if index >= 0 && r.demands[i].reportCount > 2 {
			worstCPU[index] = max(worstCPU[index], r.demands[i].cpu)
		}
	}
	for _, c := range chosen {
		allowance += secondOwnerShare * c.upkeep
	}
	spent := 0.0
	for _, c := range chosen {
		isNeeded := c.isHeld || worstCPU[c.index] > secondOwnerCPU/retentionFactor && spent+c.upkeep <= retentionFactor*allowance &&
			c.upkeep <= retentionFactor*maxSecondUpkeep
		if isNeeded && c.entry != nil && len(c.entry.owners) > 1 && keepOwner(c, nodes) {
			spent += c.upkeep
		}
	}
	if r.hasBacklog {
		return
	}
	for _, c := range chosen {
		// The second owner waits for the first, whose cells seed its warm-up.
		isNeeded := len(c.owners) == 1 && worstCPU[c.index] > secondOwnerCPU && spent+c.upkeep <= allowance && c.upkeep <= maxSecondUpkeep
		if isNeeded && c.entry != nil && c.entry.upkeep.isKnown() && addOwner(c, nodes, fillFraction) {
			spent += c.upkeep
		}
	}
}
