package placement

import (
	"slices"

	"panedb/internal/placement/solver"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// applyMemoryShares removes from the solution what exceeds a tenant's share of budget, least beneficial first.
// With ModeAuto the other tenants get that memory.
func (p *problem) applyMemoryShares(mode Mode, budget int64) {
	if p.getMemoryShare == nil {
		return
	}
	usedBytes, isLimited, isChosen := map[tenant.ID]int64{}, map[tenant.ID]bool{}, slices.Clone(p.solution.IsChosen)
	for _, c := range p.listChosen() {
		id := c.summary.Tenant
		if share := p.getMemoryShare(id); share > 0 && float64(usedBytes[id]+c.Bytes) > share*float64(budget) {
			isLimited[id], isChosen[c.index] = true, false
		} else {
			usedBytes[id] += c.Bytes
		}
	}
	if len(isLimited) == 0 {
		return
	}
	bytePrice := p.solution.BytePrice
	if mode == ModeAuto {
		prices := p.prices
		prices.Candidates = slices.Clone(prices.Candidates)
		for _, c := range p.candidates {
			// Only a tenant without a share may gain summaries, so none can exceed its own.
			if !isChosen[c.index] && p.getMemoryShare(c.summary.Tenant) > 0 {
				prices.Candidates[c.index].Bytes, prices.Candidates[c.index].IsCurrent = budget+1, false
			}
		}
		solved := solver.Solve(prices)
		isChosen, bytePrice = solved.IsChosen, solved.BytePrice
	}
	p.solution = solver.Evaluate(p.prices, isChosen)
	p.solution.BytePrice = bytePrice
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
