package placement

import (
	"maps"
	"slices"
	"time"

	"panedb/internal/placement/solver"
	"panedb/internal/summary"
)

const (
	// New summaries fill fillFraction of the budget, and may then grow to all of it.
	fillFraction = 0.9
	// A change of the plan must repay its missing tiles within planHorizon. The source
	// of a waiting read must do so within scanHorizon.
	planHorizon = 10 * time.Minute
	scanHorizon = 2 * time.Minute
	// maxSharedScanBytes bounds the shared summaries of one scan. Their tables are merged by one node while reads wait.
	maxSharedScanBytes = 192 << 20
	// No read waits for a shared summary that costs over maxScanFactor times the waiting reads.
	maxScanFactor = 10
	// priceMargin lowers the price of a member, and raises that of a newcomer. A wholly
	// different plan must also save minSaving of the total cost.
	priceMargin = 0.15
	minSaving   = 0.025
)

// makePlan chooses the live summaries for demands within budget bytes.
func (e *estimator) makePlan(mode Mode, demands []demand, statuses []summary.Status, budget int64) *problem {
	if mode == ModeAuto {
		demands = slices.DeleteFunc(demands, func(d demand) bool { return !d.needsLiveTail() })
	}
	p := e.newPlanProblem(demands, statuses, budget)
	switch mode {
	case ModeMaintainAll:
		p.solution = solver.Evaluate(p.prices, p.chooseMostFrequent(p.prices.Budget))
	case ModeRebuildAll:
		p.solution = solver.Evaluate(p.prices, nil)
	default:
		p.solution = solver.Solve(p.prices)
	}
	p.applyMemoryShares(mode, budget)
	return p
}

func (e *estimator) newPlanProblem(demands []demand, statuses []summary.Status, budget int64) *problem {
	p := e.newProblem(demands, statuses, planHorizon)
	p.prices.Budget, p.prices.Margin, p.prices.MinSaving = int64(fillFraction*float64(budget)), priceMargin, minSaving
	p.prices.Slack = budget - p.prices.Budget
	return p
}

// getPlan returns the solution, and the number of summaries that it adds and removes.
func (p *problem) getPlan() (plan summary.Plan, flipCount int) {
	isPlanned := map[summary.Key]bool{}
	for _, c := range p.listChosen() {
		plan.Placements = append(plan.Placements, summary.Placement{Source: c.getSource(), RetainedPanes: c.paneCount})
		isPlanned[c.getSource().Key()] = true
	}
	plan.CoresPerByte, flipCount = minCoresPerByte+p.solution.BytePrice, len(isPlanned)
	for key, status := range p.statuses {
		if status.Placement.RetainedPanes > 0 && isPlanned[key] {
			flipCount--
		} else if status.Placement.RetainedPanes > 0 {
			flipCount++
		}
	}
	return plan, flipCount
}

// listScanStatuses returns the argument of chooseSources. A scan computes only missing
// tiles, so the statuses have none, and retain only the panes that they lack.
func listScanStatuses(statuses []summary.Status) map[string][]summary.Status {
	byLocal := map[string][]summary.Status{}
	for _, status := range statuses {
		placement := status.Placement
		if placement.RetainedPanes > 0 || status.State == summary.StateDemoted {
			placement.RetainedPanes = max(placement.RetainedPanes-status.HeldPanes, 0)
			byLocal[placement.Summary.Local] = append(byLocal[placement.Summary.Local], summary.Status{Placement: placement, State: status.State})
		}
	}
	return byLocal
}

// chooseSources solves the same problem for the reads that wait for one scan. Each is assumed
// to repeat, and is computed by itself unless a shared summary costs less. The tables fit maxBytes.
func (e *estimator) chooseSources(usages []summary.Usage, statusesByLocal map[string][]summary.Status, maxBytes int64, bytePrice float64) []summary.Source {
	demands, locals := make([]demand, len(usages)), map[string]bool{}
	for i, usage := range usages {
		demands[i] = demand{last: usage, grid: newGrid(usage.PaneWidth, usage.Phase, usage.Steps.End()-usage.Steps.Start+usage.PaneWidth)}
		for _, general := range e.getProfile(usage.Summary).listGeneralizations() {
			locals[general.summary.Local] = true
		}
	}
	var statuses []summary.Status
	for _, local := range slices.Sorted(maps.Keys(locals)) {
		statuses = append(statuses, statusesByLocal[local]...)
	}
	p := e.newProblem(demands, statuses, scanHorizon)
	p.prices.Budget = maxBytes
	waitingCost := 0.0
	for _, d := range p.demands {
		waitingCost += d.cost
	}
	for i, c := range p.candidates {
		priced := &p.prices.Candidates[i]
		priced.Cost, priced.Bytes = priced.Cost+bytePrice*float64(priced.Bytes), c.getShape(c.size).EstimateTableBytes(c.paneCount)
		// The plan pays the upkeep of its summaries in any case, and the scan of the panes that they lack.
		if c.status != nil {
			priced.Cost = 0
		}
		if c.WarmUpCPU > maxScanFactor*waitingCost {
			priced.Bytes = maxBytes + 1
		}
	}
	for i, d := range p.demands {
		for _, o := range p.prices.Demands[i].Options {
			if d.own != nil && o.Candidate == d.own.index {
				p.prices.Demands[i].RebuildCost = o.Cost + p.prices.GetPrice(o.Candidate, 0)
			}
		}
	}
	sources := make([]summary.Source, len(usages))
	for i, index := range solver.Solve(p.prices).Sources {
		sources[i] = usages[i].Source
		if index != solver.Rebuild {
			sources[i] = p.candidates[index].getSource()
		}
	}
	return sources
}
