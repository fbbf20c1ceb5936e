package solver

import (
	"cmp"
	"slices"
)

const (
	// maxFillPasses bounds the greedy passes of complete.
	maxFillPasses = 4
	// tolerance is the relative gain below which a move is rounding error.
	tolerance = 1e-9
)

// choice is a set of candidates, with the state that prices a move in time
// proportional to the options of the moved candidate.
type choice struct {
	*graph
	bytePrice float64

	isChosen []bool
	// losses has, for each chosen candidate, the cost that its removal adds to the demands.
	losses      []float64
	assignments []assignment
	demandCost  float64
	bytes       int64

	// reliefs and displaced are the scratch space of estimateMove.
	reliefs   []float64
	displaced []int
}

// assignment holds a demand's source, its cost, and the cost without that source.
type assignment struct {
	source         int
	cost, fallback float64
}

func newChoice(g *graph) *choice {
	count := len(g.Candidates)
	c := &choice{
		graph: g, isChosen: make([]bool, count), losses: make([]float64, count), reliefs: make([]float64, count),
		assignments: make([]assignment, len(g.Demands)),
	}
	for index, demand := range g.Demands {
		c.assignments[index] = assignment{Rebuild, demand.RebuildCost, demand.RebuildCost}
		c.demandCost += demand.RebuildCost
	}
	return c
}

func (c *choice) getPrice(index int) float64 { return c.GetPrice(index, c.bytePrice) }

func (c *choice) getBiasedCost() float64 {
	total := c.demandCost
	for index, isChosen := range c.isChosen {
		if isChosen {
			total += c.getPrice(index)
		}
	}
	return total
}

// setChosen adds a candidate that is not chosen, or removes one that is.
func (c *choice) setChosen(index int, isChosen bool) {
	if c.isChosen[index] = isChosen; isChosen {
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
		if relief := current.fallback - max(e.cost, current.cost); current.source != Rebuild && relief > 0 {
			if c.reliefs[current.source] == 0 {
				c.displaced = append(c.displaced, current.source)
			}
			c.reliefs[current.source] += relief
		}
	}
	c.displaced = slices.DeleteFunc(c.displaced, func(member int) bool {
		saving := c.getPrice(member) - (c.losses[member] - c.reliefs[member])
		if c.reliefs[member] = 0; saving > 0 {
			gain, bytes = gain+saving, bytes-c.Candidates[member].Bytes
		}
		return saving <= 0
	})
	return gain, bytes
}

// tryMove makes the move of estimateMove if it gains and fits budget.
func (c *choice) tryMove(index int, budget int64) bool {
	price := c.getPrice(index)
	if gain, bytes := c.estimateMove(index); gain <= tolerance*price || c.bytes+bytes > budget {
		return false
	}
	gain := c.demandCost - price
	c.setChosen(index, true)
	dropped := slices.DeleteFunc(c.displaced, func(member int) bool {
		if c.losses[member] >= c.getPrice(member) {
			return true
		}
		gain += c.getPrice(member)
		c.setChosen(member, false)
		return false
	})
	if gain-c.demandCost > tolerance*price && c.bytes <= budget {
		return true
	}
	for _, member := range dropped {
		c.setChosen(member, true)
	}
	c.setChosen(index, false)
	return false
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
	for index := range c.isChosen {
		if c.isChosen[index] && c.losses[index] <= c.getPrice(index) {
			c.setChosen(index, false)
		}
	}
	c.shrink(maxBytes)
	for pass := 0; pass < maxFillPasses && c.addAll(c.listByDensity(), c.Budget); pass++ {
	}
}

// shrink drops members, least gain per byte first, until the choice fits maxBytes.
func (c *choice) shrink(maxBytes int64) {
	getDensity := func(index int) float64 {
		return (c.losses[index] - c.getPrice(index)) / float64(max(c.Candidates[index].Bytes, 1))
	}
	for c.bytes > maxBytes {
		var members []int
		densities := make([]float64, len(c.Candidates))
		for index, isChosen := range c.isChosen {
			if isChosen {
				members, densities[index] = append(members, index), getDensity(index)
			}
		}
		slices.SortFunc(members, func(a, b int) int { return cmp.Or(cmp.Compare(densities[a], densities[b]), a-b) })
		for _, index := range members {
			// An earlier drop can make a member more valuable; the next round ranks it again.
			if c.bytes > maxBytes && getDensity(index) <= densities[index] {
				c.setChosen(index, false)
			}
		}
	}
}

func (c *choice) toSolution() Solution {
	solution := Solution{IsChosen: c.isChosen, Benefits: make([]float64, len(c.Candidates)), Bytes: c.bytes}
	for _, current := range c.assignments {
		solution.Sources = append(solution.Sources, current.source)
		if solution.Cost += current.cost; current.source != Rebuild {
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
