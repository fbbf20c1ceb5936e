package solver

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxFillPasses bounds the greedy passes of complete.
	maxFillPasses       = 4
	maxForcedCandidates = 6
	// tolerance is the gain, relative to the cost of all demands, below which a move is rounding error.
	tolerance = 1e-12
)

// choice is a set of candidates, with the state that prices a move in time
// proportional to the options of the moved candidate.
type choice struct {
	*graph
	bytePrice float64
	isChosen  []bool
	// losses has, for each chosen candidate, the cost that its removal adds to the demands.
	losses      []float64
	assignments []assignment
	demandCost  float64
	bytes       int64

	// changes lists the candidates added or removed, in order, for revert.
	changes []int
	// lossReductions and displaced are the scratch space of estimateMove.
	lossReductions []float64
	displaced      []int
}

// assignment holds a demand's source, its cost, and the cost without that source.
type assignment struct {
	source         int
	cost, fallback float64
}

func newChoice(g *graph) *choice {
	count := len(g.Candidates)
	c := &choice{
		graph: g, isChosen: make([]bool, count), losses: make([]float64, count), lossReductions: make([]float64, count),
		assignments: make([]assignment, len(g.Demands)),
	}
	for index, demand := range g.Demands {
		c.assignments[index] = assignment{Rebuild, demand.RebuildCost, demand.RebuildCost}
		c.demandCost += demand.RebuildCost
	}
	return c
}

func (c *choice) getPrice(index int) float64 {
	return c.GetPrice(index, c.bytePrice)
}

// updateCurrent makes an empty choice the current one, and makes the single moves that pay.
func (c *choice) updateCurrent() {
	for index, candidate := range c.Candidates {
		if candidate.IsCurrent {
			c.toggle(index)
		}
	}
	c.complete(c.Budget + c.Slack)
}

func (c *choice) getBiasedCost() float64 {
	total := c.demandCost
	for index, isChosen := range c.isChosen {
		if isChosen {
			total += c.getPrice(index)
		}
	}
	return total
}

// toggle adds a candidate that is not chosen, or removes one that is.
func (c *choice) toggle(index int) {
	c.changes = append(c.changes, index)
	c.isChosen[index] = !c.isChosen[index]
	if c.isChosen[index] {
		c.bytes += c.Candidates[index].Bytes
	} else {
		c.bytes -= c.Candidates[index].Bytes
	}
	for _, e := range c.edges[index] {
		if e.cost <= c.assignments[e.demand].fallback {
			c.assignDemand(e.demand)
		}
	}
}

func (c *choice) assignDemand(demand int) {
	old, rebuildCost := c.assignments[demand], c.Demands[demand].RebuildCost
	next := assignment{Rebuild, rebuildCost, rebuildCost}
	for _, option := range c.options[demand] {
		if !c.isChosen[option.Candidate] {
			continue
		}
		if next.source != Rebuild {
			next.fallback = option.Cost
			break
		}
		next.source, next.cost = option.Candidate, option.Cost
	}
	if old.source != Rebuild {
		c.losses[old.source] -= old.fallback - old.cost
	}
	if next.source != Rebuild {
		c.losses[next.source] += next.fallback - next.cost
	}
	c.assignments[demand] = next
	c.demandCost += next.cost - old.cost
}

// estimateMove returns the gain and the added bytes of adding a candidate and
// then dropping the members that stop paying, which it leaves in c.displaced.
// The gain is too high if two of those members are each other's fallback.
func (c *choice) estimateMove(index int) (gain float64, bytes int64) {
	gain, bytes, c.displaced = -c.getPrice(index), c.Candidates[index].Bytes, c.displaced[:0]
	for _, e := range c.edges[index] {
		current := &c.assignments[e.demand]
		if e.cost >= current.fallback {
			continue
		}
		gain += max(current.cost-e.cost, 0)
		if reduction := current.fallback - max(e.cost, current.cost); current.source != Rebuild && reduction > 0 {
			if c.lossReductions[current.source] == 0 {
				c.displaced = append(c.displaced, current.source)
			}
			c.lossReductions[current.source] += reduction
		}
	}
	c.displaced = slices.DeleteFunc(c.displaced, func(member int) bool {
		saving := c.getPrice(member) - (c.losses[member] - c.lossReductions[member])
		c.lossReductions[member] = 0
		if saving > 0 {
			gain, bytes = gain+saving, bytes-c.Candidates[member].Bytes
		}
		return saving <= 0
	})
	return gain, bytes
}

// tryChange calls change, and reverts it unless it lowers the biased cost and fits budget.
func (c *choice) tryChange(budget int64, change func()) bool {
	start, gain, scale := len(c.changes), c.demandCost, c.demandCost
	change()
	changed := c.changes[start:]
	// Going back through the changes gives each toggle its sign.
	for _, index := range slices.Backward(changed) {
		c.isChosen[index] = !c.isChosen[index]
		if c.isChosen[index] {
			gain += c.getPrice(index)
		} else {
			gain -= c.getPrice(index)
		}
	}
	for _, index := range changed {
		c.isChosen[index] = !c.isChosen[index]
	}
	if gain-c.demandCost > tolerance*scale && c.bytes <= budget {
		return true
	}
	for _, index := range slices.Backward(changed) {
		c.toggle(index)
	}
	c.changes = c.changes[:start]
	return false
}

// tryMove makes the move of estimateMove if it gains and fits budget.
func (c *choice) tryMove(index int, budget int64) bool {
	if gain, bytes := c.estimateMove(index); gain <= 0 || c.bytes+bytes > budget {
		return false
	}
	return c.tryChange(budget, func() {
		c.toggle(index)
		c.dropUnprofitable(c.displaced)
	})
}

func (c *choice) dropUnprofitable(members []int) {
	for _, member := range members {
		if c.isChosen[member] && c.losses[member] <= c.getPrice(member) {
			c.toggle(member)
		}
	}
}

func (c *choice) listMembers() (members []int) {
	for index, isChosen := range c.isChosen {
		if isChosen {
			members = append(members, index)
		}
	}
	return members
}

// splitShared tries to replace each shared member by other options of its demands.
func (c *choice) splitShared(budget int64) {
	var others []int
	for _, member := range c.listMembers() {
		if !c.isChosen[member] || len(c.edges[member]) < 2 {
			continue
		}
		others = others[:0]
		for _, e := range c.edges[member] {
			for _, option := range c.options[e.demand] {
				if c.assignments[e.demand].source == member && option.Candidate != member {
					others = append(others, option.Candidate)
				}
			}
		}
		slices.SortFunc(others, func(a, b int) int { return cmp.Or(len(c.edges[a])-len(c.edges[b]), a-b) })
		c.tryChange(budget, func() {
			c.toggle(member)
			c.addAll(slices.Compact(others), budget)
		})
	}
}

// forceLargest tries to add, by dropping others, the candidates that gain most but do not fit.
func (c *choice) forceLargest() {
	order, gains := c.listByDensity(), make([]float64, len(c.Candidates))
	for _, index := range order {
		gains[index], _ = c.estimateMove(index)
	}
	largest := slices.SortedStableFunc(slices.Values(order), func(a, b int) int { return cmp.Compare(gains[b], gains[a]) })
	for _, index := range largest[:min(len(largest), maxForcedCandidates)] {
		c.tryChange(c.Budget, func() {
			start := len(c.changes)
			if c.isChosen[index] || !c.tryMove(index, math.MaxInt64) {
				return
			}
			c.shrink(c.Budget, index)
			dropped := slices.Clone(c.changes[start:])
			slices.Reverse(dropped)
			c.addAll(slices.Concat(dropped, order), c.Budget)
		})
	}
}

// addAll tries the moves of the candidates in order, and reports whether any succeeded.
func (c *choice) addAll(order []int, budget int64) (isChanged bool) {
	for _, index := range order {
		if !c.isChosen[index] && c.tryMove(index, budget) {
			isChanged = true
		}
	}
	return isChanged
}

// listByDensity returns the candidates whose move gains, by decreasing gain per byte.
func (c *choice) listByDensity() []int {
	var order []int
	densities := make([]float64, len(c.Candidates))
	for index, isChosen := range c.isChosen {
		if isChosen || c.Candidates[index].Bytes > c.Budget {
			continue
		}
		if gain, bytes := c.estimateMove(index); gain > 0 {
			order, densities[index] = append(order, index), gain/float64(max(bytes, 1))
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(densities[b], densities[a]), a-b) })
	return order
}

// complete drops the members that do not pay, shrinks the choice to maxBytes,
// and then fills the budget greedily.
func (c *choice) complete(maxBytes int64) {
	c.dropUnprofitable(c.listMembers())
	c.shrink(maxBytes, Rebuild)
	for pass := 0; pass < maxFillPasses && c.addAll(c.listByDensity(), c.Budget); pass++ {
	}
}

// shrink drops members other than kept, least gain per byte first, until the choice fits maxBytes.
func (c *choice) shrink(maxBytes int64, kept int) {
	getDensity := func(index int) float64 {
		return (c.losses[index] - c.getPrice(index)) / float64(max(c.Candidates[index].Bytes, 1))
	}
	for c.bytes > maxBytes {
		members := slices.DeleteFunc(c.listMembers(), func(index int) bool { return index == kept })
		densities := make([]float64, len(c.Candidates))
		for _, index := range members {
			densities[index] = getDensity(index)
		}
		slices.SortFunc(members, func(a, b int) int { return cmp.Or(cmp.Compare(densities[a], densities[b]), a-b) })
		for _, index := range members {
			// An earlier drop can make a member more valuable; the next round ranks it again.
			if c.bytes > maxBytes && getDensity(index) <= densities[index] {
				c.toggle(index)
			}
		}
	}
}

func (c *choice) toSolution() Solution {
	solution := Solution{IsChosen: c.isChosen, Benefits: make([]float64, len(c.Candidates)), Bytes: c.bytes}
	for _, current := range c.assignments {
		solution.Sources = append(solution.Sources, current.source)
		solution.Cost += current.cost
		if current.source != Rebuild {
			solution.Benefits[current.source] += current.fallback - current.cost
		}
	}
	for index, isChosen := range c.isChosen {
		if isChosen {
			solution.Cost += c.Candidates[index].Cost
			continue
		}
		for _, e := range c.edges[index] {
			solution.Benefits[index] += max(c.assignments[e.demand].cost-e.cost, 0)
		}
	}
	return solution
}
