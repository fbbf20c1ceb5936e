package solver

import (
	"cmp"
	"slices"
)

const (
	boundIterations = 300
	// The step length halves after maxStalledIterations without a better bound.
	maxStalledIterations = 12
	// momentum is the weight of the earlier directions in a step.
	momentum = 0.7
)

// ComputeLowerBound returns a cost, without margins and entry costs, that no
// choice within problem.Budget is below. known is any feasible solution; it only
// guides the search.
//
// The bound is a Lagrangian relaxation. Each demand offers a payment instead of
// having exactly one source. A candidate earns what the payments exceed its
// options by, and the most profitable ones fill the budget, the last in part.
// For any payments, their sum less that profit is a lower bound, and subgradient
// ascent raises it.
func ComputeLowerBound(problem Problem, known Solution) float64 {
	r := newRelaxation(newGraph(problem), known)
	best, stepLength, stalledCount := 0.0, 1.0, 0
	for range boundIterations {
		bound := r.evaluate()
		if stalledCount++; bound > best {
			best, stalledCount = bound, 0
		} else if stalledCount == maxStalledIterations {
			stepLength, stalledCount = stepLength/2, 0
		}
		if best > 0.999*known.Cost || !r.movePayments(stepLength*(known.Cost-bound)) {
			break
		}
	}
	return min(best, known.Cost)
}

type relaxation struct {
	*graph
	// payments are at most the rebuild costs.
	payments []float64
	// coverages has, for each demand, how many of the candidates in the budget take its payment.
	coverages, directions []float64
	profitable            []profit
}

type profit struct {
	candidate       int
	amount, density float64
}

// newRelaxation starts with the payments that share each candidate's price in known.
func newRelaxation(g *graph, known Solution) *relaxation {
	count := len(g.Demands)
	r := &relaxation{graph: g, payments: make([]float64, count), coverages: make([]float64, count), directions: make([]float64, count)}
	savings := make([]float64, len(g.Candidates))
	for index, edges := range g.edges {
		for _, e := range edges {
			if known.Sources[e.demand] == index {
				savings[index] += g.Demands[e.demand].RebuildCost - e.cost
			}
		}
	}
	for demand, options := range g.options {
		r.payments[demand] = g.Demands[demand].RebuildCost
		for _, option := range options {
			if candidate := g.Candidates[option.Candidate]; option.Candidate == known.Sources[demand] {
				share := min((candidate.Cost+known.BytePrice*float64(candidate.Bytes))/savings[option.Candidate], 1)
				r.payments[demand] = option.Cost + share*(r.payments[demand]-option.Cost)
			}
		}
	}
	return r
}

// evaluate returns the bound of the present payments, and sets coverages.
func (r *relaxation) evaluate() (bound float64) {
	for _, payment := range r.payments {
		bound += payment
	}
	r.profitable = r.profitable[:0]
	for index, edges := range r.edges {
		candidate := &r.Candidates[index]
		amount := -candidate.Cost
		for _, e := range edges {
			amount += max(r.payments[e.demand]-e.cost, 0)
		}
		if amount > 0 && candidate.Bytes <= r.Budget {
			r.profitable = append(r.profitable, profit{index, amount, amount / float64(candidate.Bytes)})
		}
	}
	slices.SortFunc(r.profitable, func(a, b profit) int { return cmp.Compare(b.density, a.density) })
	clear(r.coverages)
	freeBytes := r.Budget
	for _, taken := range r.profitable {
		fraction, bytes := 1.0, r.Candidates[taken.candidate].Bytes
		if bytes > freeBytes {
			fraction = float64(freeBytes) / float64(bytes)
		}
		bound -= fraction * taken.amount
		for _, e := range r.edges[taken.candidate] {
			if r.payments[e.demand] > e.cost {
				r.coverages[e.demand] += fraction
			}
		}
		if freeBytes -= bytes; freeBytes < 0 {
			break
		}
	}
	return bound
}

// movePayments raises the payments that nobody takes and lowers those taken
// twice, by a step that is expected to add gain to the bound. Costs span orders
// of magnitude, so each payment moves in proportion to itself.
func (r *relaxation) movePayments(gain float64) (isMoved bool) {
	norm := 0.0
	for demand, payment := range r.payments {
		direction := momentum*r.directions[demand] + 1 - r.coverages[demand]
		if direction > 0 && payment >= r.Demands[demand].RebuildCost {
			direction = 0
		}
		r.directions[demand] = direction
		norm += payment * direction * direction
	}
	if norm == 0 {
		return false
	}
	for demand, payment := range r.payments {
		factor := min(max(1+gain/norm*r.directions[demand], 0.5), 2)
		r.payments[demand] = min(payment*factor, r.Demands[demand].RebuildCost)
	}
	return true
}
