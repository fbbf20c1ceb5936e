// Package solver chooses which candidates to maintain under a memory budget.
//
// The problem is facility location with a knapsack constraint: each demand pays
// for its cheapest chosen candidate, or for a rebuild; each chosen candidate
// costs upkeep and bytes. Solve returns a feasible choice, and ComputeLowerBound
// a cost that no feasible choice is below. Both are deterministic, pure functions.
package solver

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

// Problem is one instance. All costs have one unit, and none is negative.
type Problem struct {
	Candidates []Candidate
	Demands    []Demand
	// Budget bounds the bytes of a choice. The current choice may grow by Slack
	// more before it loses members.
	Budget, Slack int64
	// Margin is the fraction by which the price of a current member is lowered,
	// and that of any other candidate raised.
	Margin float64
	// MinSaving is the fraction of the total cost that a new choice must save over
	// an incremental update of the current one.
	MinSaving float64
}

// GetPrice returns what a candidate must save the demands to be worth choosing,
// if each of its bytes costs bytePrice.
func (p *Problem) GetPrice(index int, bytePrice float64) float64 {
	candidate := &p.Candidates[index]
	price := candidate.Cost + bytePrice*float64(candidate.Bytes)
	if candidate.IsCurrent {
		return price*(1-p.Margin) + candidate.EntryCost
	}
	return price*(1+p.Margin) + candidate.EntryCost
}

// Candidate is something that can be maintained.
type Candidate struct {
	Cost  float64
	Bytes int64
	// EntryCost is the amortized cost of the missing tiles.
	EntryCost float64
	IsCurrent bool
}

// Demand is a stream of reads.
type Demand struct {
	RebuildCost float64
	Options     []Option
}

// Option is the cost of serving a demand from one candidate. A demand has at
// most one per candidate.
type Option struct {
	Candidate int
	Cost      float64
}

// Rebuild is the source of a demand that no candidate serves.
const Rebuild = -1

// Solution is a feasible choice.
type Solution struct {
	IsChosen []bool
	// Benefits has, for each chosen candidate, the cost that its removal would add
	// to the demands; for any other, the cost that its addition would remove.
	Benefits []float64
	// Sources has, for each demand, the index of a candidate or Rebuild.
	Sources []int
	// Cost excludes margins and entry costs.
	Cost  float64
	Bytes int64
	// BytePrice is the cost per byte at which the budget is just met; 0 if it does not bind.
	BytePrice float64
}

// The logarithm of the byte price is bisected priceIterations times, or until the
// choices on both sides differ by byteTolerance of the budget.
const (
	priceIterations = 9
	byteTolerance   = 0.05
)

// Solve returns the best of an incremental update of the current choice and of
// greedy choices near the byte price that meets the budget.
func Solve(problem Problem) Solution {
	g := newGraph(problem)
	var searches sync.WaitGroup
	incremental, greedy := newChoice(g), newChoice(g)
	searches.Go(func() {
		incremental.updateCurrent()
		greedy.complete(problem.Budget)
	})
	choices, bytePrice := g.searchBytePrice()
	for _, alternative := range choices {
		searches.Go(func() {
			alternative.splitShared(math.MaxInt64)
			alternative.bytePrice = 0
			alternative.complete(problem.Budget)
		})
	}
	searches.Wait()
	best := slices.MinFunc(append(choices, greedy), func(a, b *choice) int { return cmp.Compare(a.getBiasedCost(), b.getBiasedCost()) })
	best.splitShared(problem.Budget)
	best.forceLargest()
	saving := 1 - best.getBiasedCost()/max(incremental.getBiasedCost(), math.SmallestNonzeroFloat64)
	if saving <= problem.MinSaving {
		best = incremental
	}
	solution := best.toSolution()
	solution.BytePrice = bytePrice
	return solution
}

// Evaluate returns the Solution of a given choice, feasible or not.
func Evaluate(problem Problem, isChosen []bool) Solution {
	c := newChoice(newGraph(problem))
	for index := range isChosen {
		if isChosen[index] {
			c.toggle(index)
		}
	}
	return c.toSolution()
}

// searchBytePrice returns the choices on both sides of the lowest byte price at
// which a greedy choice fits the budget, and that price.
func (g *graph) searchBytePrice() ([]*choice, float64) {
	order := newChoice(g).listByDensity()
	chooseAt := func(bytePrice float64) *choice {
		c := newChoice(g)
		c.bytePrice = bytePrice
		for range 2 {
			c.addAll(order, math.MaxInt64)
		}
		return c
	}
	over, within := chooseAt(0), newChoice(g)
	if over.bytes <= g.Budget {
		return []*choice{over}, 0
	}
	low, high := g.getPriceRange()
	for i := 0; i < priceIterations && float64(over.bytes-within.bytes) > byteTolerance*float64(g.Budget); i++ {
		middle := math.Sqrt(low * high)
		if c := chooseAt(middle); c.bytes <= g.Budget {
			within, high = c, middle
		} else {
			over, low = c, middle
		}
	}
	return []*choice{within, over}, high
}

// graph is a Problem with its options indexed by candidate. It has only the
// options that are cheaper than a rebuild, cheapest first.
type graph struct {
	Problem
	options [][]Option
	edges   [][]edge
}

type edge struct {
	demand int
	cost   float64
}

func newGraph(problem Problem) *graph {
	g := &graph{Problem: problem, options: make([][]Option, len(problem.Demands)), edges: make([][]edge, len(problem.Candidates))}
	// All lists are parts of two arrays, in the order in which they are scanned.
	counts, totalCount := make([]int, len(problem.Candidates)), 0
	for _, demand := range problem.Demands {
		for _, option := range demand.Options {
			counts[option.Candidate]++
		}
		totalCount += len(demand.Options)
	}
	freeEdges, freeOptions := make([]edge, totalCount), make([]Option, totalCount)
	for index, count := range counts {
		g.edges[index], freeEdges = freeEdges[:0:count], freeEdges[count:]
	}
	for index, demand := range problem.Demands {
		options := slices.DeleteFunc(append(freeOptions[:0], demand.Options...), func(o Option) bool { return o.Cost >= demand.RebuildCost })
		freeOptions = freeOptions[len(options):]
		slices.SortStableFunc(options, func(a, b Option) int { return cmp.Compare(a.Cost, b.Cost) })
		for _, option := range options {
			g.edges[option.Candidate] = append(g.edges[option.Candidate], edge{index, option.Cost})
		}
		g.options[index] = options
	}
	return g
}

// getPriceRange returns byte prices at which memory is almost free, and at which
// no candidate pays.
func (g *graph) getPriceRange() (low, high float64) {
	for index, edges := range g.edges {
		saving := 0.0
		for _, e := range edges {
			saving += g.Demands[e.demand].RebuildCost - e.cost
		}
		high = max(high, saving/float64(max(g.Candidates[index].Bytes, 1)))
	}
	return high * 1e-7, 2 * high
}
