package placement

import "panedb/internal/placement/solver"

// Totals are the expected costs of a plan.
type Totals struct {
	SummaryCount int `json:"summaryCount"`
	// Bytes includes second owners, which share the evaluations of the first.
	Bytes        int64   `json:"bytes"`
	UpkeepCores  float64 `json:"upkeepCores"`
	ReadCores    float64 `json:"readCores"`
	RebuildCores float64 `json:"rebuildCores"`
	// RebuiltShare is the fraction of reads that are rebuilt, and SlowShare the
	// fraction that takes more CPU time than the latency threshold.
	RebuiltShare float64 `json:"rebuiltShare"`
	SlowShare    float64 `json:"slowShare"`
	// Cost is what the planner minimizes, in cores: one copy's upkeep, reads,
	// rebuilds, latency penalties, memory and a fixed overhead per summary.
	Cost float64 `json:"cost"`
}

// getTotals returns the totals of the round's plan.
func (r *round) getTotals() Totals {
	totals := r.sumSolution(r.solution)
	for _, c := range r.candidates {
		if len(c.owners) > 1 {
			totals.Bytes += c.bytes
		}
	}
	return totals
}

// sumSolution returns the totals of a solution with one owner per summary.
func (r *round) sumSolution(solution solver.Solution) Totals {
	totals, totalRate := Totals{Bytes: solution.Bytes, Cost: solution.Cost}, 0.0
	for index, c := range r.candidates {
		if solution.IsChosen[index] {
			totals.SummaryCount, totals.UpkeepCores = totals.SummaryCount+1, totals.UpkeepCores+c.upkeep
		}
	}
	for i, d := range r.demands {
		cpu := d.cpu
		if index := solution.Sources[i]; index == solver.Rebuild {
			totals.RebuildCores, totals.RebuiltShare = totals.RebuildCores+d.rate*cpu, totals.RebuiltShare+d.rate
		} else {
			cpu = r.getReadCPU(d, d.need.findSource(r.candidates[index].vertex))
			totals.ReadCores += d.rate * cpu
		}
		if totalRate += d.rate; cpu > latencyThreshold {
			totals.SlowShare += d.rate
		}
	}
	if totalRate > 0 {
		totals.RebuiltShare, totals.SlowShare = totals.RebuiltShare/totalRate, totals.SlowShare/totalRate
	}
	return totals
}
