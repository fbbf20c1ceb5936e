package solver

import (
	"cmp"
	"math"
	"slices"
)

// boundIterations is the number of golden-section steps over the byte price.
const boundIterations = 18

// ComputeLowerBound returns a cost, without margins and entry costs, that no
// choice within problem.Budget is below.
//
// It relaxes the budget to a byte price (Lagrangian relaxation), and bounds the
// remaining facility location problem by a feasible solution of its dual.
func ComputeLowerBound(problem Problem) float64 {
	dual := newDual(newGraph(problem))
	best := dual.computeBound(0)
	low, high := dual.getPriceRange()
	if high == 0 {
		return best
	}
	// The bound is close to concave in the price, and flat towards a price of 0.
	const ratio = 0.6180339887498949
	low, high = math.Log(low), math.Log(high)
	left, right := high-ratio*(high-low), low+ratio*(high-low)
	leftBound, rightBound := dual.computeBound(math.Exp(left)), dual.computeBound(math.Exp(right))
	for range boundIterations {
		if leftBound > rightBound {
			high, right, rightBound = right, left, leftBound
			left = high - ratio*(high-low)
			leftBound = dual.computeBound(math.Exp(left))
		} else {
			low, left, leftBound = left, right, rightBound
			right = low + ratio*(high-low)
			rightBound = dual.computeBound(math.Exp(right))
		}
	}
	return max(best, leftBound, rightBound)
}

// dual assigns each demand a payment, at most its rebuild cost. What a payment
// exceeds an option's cost by counts against that candidate's price. While no
// price is exceeded, the payments add up to a lower bound.
type dual struct {
	*graph
	// order lists the demands with few options first: they use up the least slack.
	order  []int
	slacks []float64
}

func newDual(g *graph) *dual {
	d := &dual{graph: g, order: make([]int, len(g.Demands)), slacks: make([]float64, len(g.Candidates))}
	for index := range d.order {
		d.order[index] = index
	}
	slices.SortStableFunc(d.order, func(a, b int) int { return cmp.Compare(len(g.options[a]), len(g.options[b])) })
	return d
}

func (d *dual) computeBound(bytePrice float64) float64 {
	for index, candidate := range d.Candidates {
		if d.slacks[index] = candidate.Cost + bytePrice*float64(candidate.Bytes); candidate.Bytes > d.Budget {
			d.slacks[index] = math.Inf(1)
		}
	}
	bound := -bytePrice * float64(d.Budget)
	for _, demand := range d.order {
		payment := d.Demands[demand].RebuildCost
		for _, option := range d.options[demand] {
			payment = min(payment, option.Cost+d.slacks[option.Candidate])
		}
		for _, option := range d.options[demand] {
			d.slacks[option.Candidate] -= max(payment-option.Cost, 0)
		}
		bound += payment
	}
	return bound
}
