package placement

import (
	"slices"

	"panedb/internal/placement/solver"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// applyMemoryShares keeps each tenant within its share of budget. With ModeAuto the other tenants get the memory that this frees.
func (p *problem) applyMemoryShares(mode Mode, budget int64) {
	if p.getMemoryShare == nil {
		return
	}
	isKept := p.trimToShares(budget)
	if mode == ModeAuto && !slices.Equal(isKept, p.solution.IsChosen) {
		// Smaller summaries may replace one that exceeds the share by itself.
		p.solveWithout(budget, func(c *candidate, share float64) bool { return float64(c.Bytes) > share*float64(budget) })
		if isKept = p.trimToShares(budget); !slices.Equal(isKept, p.solution.IsChosen) {
			p.solveWithout(budget, func(c *candidate, _ float64) bool { return !isKept[c.index] })
		}
	} else if !slices.Equal(isKept, p.solution.IsChosen) {
		p.solution = solver.Evaluate(p.prices, isKept)
	}
}

// trimToShares returns solution.IsChosen without the least beneficial summaries of the tenants that exceed their shares.
func (p *problem) trimToShares(budget int64) (isKept []bool) {
	usedBytes, isKept := map[tenant.ID]int64{}, slices.Clone(p.solution.IsChosen)
	for _, c := range p.listChosen() {
		id := c.summary.Tenant
		if share := p.getMemoryShare(id); share > 0 && float64(usedBytes[id]+c.Bytes) > share*float64(budget) {
			isKept[c.index] = false
		} else {
			usedBytes[id] += c.Bytes
		}
	}
	return isKept
}

// solveWithout replaces the solution. isExcluded is called for the candidates of the tenants that have a share.
func (p *problem) solveWithout(budget int64, isExcluded func(c *candidate, share float64) bool) {
	prices := p.prices
	prices.Candidates = slices.Clone(prices.Candidates)
	for _, c := range p.candidates {
		if share := p.getMemoryShare(c.summary.Tenant); share > 0 && isExcluded(c, share) {
			prices.Candidates[c.index].Bytes, prices.Candidates[c.index].IsCurrent = budget+1, false
		}
	}
	p.solution = solver.Solve(prices)
}

// selectTenant returns r without the demands and the chosen summaries of other tenants.
func (r *round) selectTenant(id tenant.ID) *round {
	selected, own := *r, *r.problem
	selected.problem, selected.flipCount = &own, 0
	own.demands, own.prices.Demands = nil, nil
	for index, d := range r.demands {
		if d.last.Summary.Tenant == id {
			own.demands, own.prices.Demands = append(own.demands, d), append(own.prices.Demands, r.prices.Demands[index])
		}
	}
	isChosen := make([]bool, len(r.candidates))
	for _, c := range r.candidates {
		isChosen[c.index] = r.solution.IsChosen[c.index] && c.summary.Tenant == id
	}
	own.solution = solver.Evaluate(own.prices, isChosen)
	own.solution.BytePrice = r.solution.BytePrice
	return &selected
}

// getTenantStatus is getStatus for the reads of one tenant.
func (r *round) getTenantStatus(node topology.NodeID, request StatusRequest, id tenant.ID) Status {
	candidateCount := 0
	for _, c := range r.candidates {
		if c.summary.Tenant == id {
			candidateCount++
		}
	}
	if candidateCount == len(r.candidates) && !slices.ContainsFunc(r.demands, func(d *pricedDemand) bool { return d.last.Summary.Tenant != id }) {
		return r.getStatus(node, request)
	}
	status := r.selectTenant(id).getStatus(node, request)
	status.CandidateCount = candidateCount
	return status
}
