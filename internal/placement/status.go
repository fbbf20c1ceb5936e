package placement

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/placement/solver"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// StatusRequest selects the parts of a Status.
type StatusRequest struct {
	// Limit bounds Status.Summaries and Status.Rebuilt.
	Limit int
	// HasCurve asks for Status.Curve, which takes many solutions to compute.
	HasCurve bool
	// Tenant selects the reads and the summaries. The zero ID stands for tenant.Anonymous.
	Tenant tenant.ID `json:",omitzero"`
}

// Status describes the newest plans of some nodes. CPU times are in seconds.
type Status struct {
	Mode Mode `json:"mode"`
	// PlannedAt is in Unix milliseconds.
	PlannedAt int64 `json:"plannedAt"`
	// DemandCount counts the distinct reads that are expected to repeat.
	DemandCount       int     `json:"demandCount"`
	RequestsPerSecond float64 `json:"requestsPerSecond"`
	CandidateCount    int     `json:"candidateCount"`
	// FlipCount counts the summaries that entered or left the plans since the nodes started.
	FlipCount int    `json:"flipCount"`
	Plan      Totals `json:"plan"`
	// LowerBound is a Totals.Cost that no plan of the priced candidates is below,
	// within UsableBytes: the part of all budgets that the planner fills.
	LowerBound  float64 `json:"lowerBound"`
	UsableBytes int64   `json:"usableBytes"`
	// CoresPerGiB is what more memory would save. It is 0 if the budget does not bind.
	CoresPerGiB float64 `json:"coresPerGiB"`
	// RebuildAll and MaintainAll price the two extremes, the latter with no budget.
	RebuildAll  Totals       `json:"rebuildAll"`
	MaintainAll Totals       `json:"maintainAll"`
	Nodes       []NodeStatus `json:"nodes"`
	// MissingNodes lists the nodes that have not answered.
	MissingNodes []topology.NodeID `json:"missingNodes,omitempty"`
	// Summaries lists the maintained summaries, most beneficial first.
	Summaries []Candidate `json:"summaries"`
	// Rebuilt lists the demands that no maintained summary serves, most expensive first, without their options.
	Rebuilt []Decision   `json:"rebuilt"`
	Curve   []CurvePoint `json:"curve,omitempty"`
}

// NodeStatus is the memory and the load of one owner.
type NodeStatus struct {
	ID     topology.NodeID `json:"id"`
	Bytes  int64           `json:"bytes"`
	Budget int64           `json:"budget"`
	// LoadCores is the work, on all nodes, of the reads and summaries of this one.
	LoadCores float64 `json:"loadCores"`
}

// CurvePoint prices the present workload under another total budget.
type CurvePoint struct {
	Budget       int64   `json:"budget"`
	Auto         Totals  `json:"auto"`
	MostFrequent Totals  `json:"mostFrequent"`
	LowerBound   float64 `json:"lowerBound"`
}

// Candidate is a summary on a pane grid, maintained or not.
type Candidate struct {
	Fingerprint string `json:"fingerprint"`
	Summary     string `json:"summary"`
	// PaneWidth is in milliseconds.
	PaneWidth     int64 `json:"paneWidth"`
	RetainedPanes int   `json:"retainedPanes"`
	// Owners is empty unless the summary is maintained.
	Owners []topology.NodeID `json:"owners,omitempty"`
	// State is the owner's, before the newest plan.
	State       summary.State `json:"state,omitempty"`
	SeriesCount int           `json:"seriesCount"`
	GroupCount  int           `json:"groupCount"`
	// Predicted is estimated, and Measured is counted by the owner.
	// A field is 0 if it is not known.
	Predicted Price `json:"predicted"`
	Measured  Price `json:"measured"`
	// BenefitCores is the cost of reads that the summary saves, given the rest of the plan.
	BenefitCores float64 `json:"benefitCores"`
	// ReaderCount counts the distinct reads that it serves, and Readers names some.
	ReaderCount int      `json:"readerCount"`
	Readers     []string `json:"readers,omitempty"`
	// MetricNames are those of compiler.Summary.MetricNames.
	MetricNames []string `json:"metricNames,omitempty"`
}

// Price is what a maintained summary takes.
type Price struct {
	// UpkeepCores covers pane closes and corrections.
	UpkeepCores float64 `json:"upkeepCores"`
	// CorrectionCores is the part of UpkeepCores that late samples cause.
	CorrectionCores float64 `json:"correctionCores"`
	// WarmUpCPU is the cost of computing its tiles from samples.
	WarmUpCPU float64 `json:"warmUpCpu"`
	Bytes     int64   `json:"bytes"`
}

const maxListedReaders = 8

// curveFractions are the budgets of Status.Curve, relative to the bytes of maintain-all.
var curveFractions = []float64{0, 0.01, 0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1}

// Totals are the expected costs of a plan. UpkeepCores is counted for the summaries that exist.
type Totals struct {
	SummaryCount int     `json:"summaryCount"`
	Bytes        int64   `json:"bytes"`
	UpkeepCores  float64 `json:"upkeepCores"`
	ReadCores    float64 `json:"readCores"`
	RebuildCores float64 `json:"rebuildCores"`
	// RebuiltShare is the fraction of reads that are rebuilt, and SlowShare the
	// fraction that costs more than the latency threshold.
	RebuiltShare float64 `json:"rebuiltShare"`
	SlowShare    float64 `json:"slowShare"`
	// Cost is what the planner minimizes, in cores: upkeep, reads, rebuilds,
	// latency penalties, memory and a fixed overhead per summary.
	Cost float64 `json:"cost"`
}

// add adds the totals of another node, which has the share weight of the reads of both.
func (t *Totals) add(other Totals, weight float64) {
	t.SummaryCount += other.SummaryCount
	t.Bytes += other.Bytes
	t.UpkeepCores += other.UpkeepCores
	t.ReadCores += other.ReadCores
	t.RebuildCores += other.RebuildCores
	t.Cost += other.Cost
	t.RebuiltShare += weight * (other.RebuiltShare - t.RebuiltShare)
	t.SlowShare += weight * (other.SlowShare - t.SlowShare)
}

func (s *Status) add(other Status) {
	s.PlannedAt, s.CoresPerGiB = max(s.PlannedAt, other.PlannedAt), max(s.CoresPerGiB, other.CoresPerGiB)
	s.DemandCount += other.DemandCount
	s.RequestsPerSecond += other.RequestsPerSecond
	s.CandidateCount += other.CandidateCount
	s.FlipCount += other.FlipCount
	s.LowerBound += other.LowerBound
	s.UsableBytes += other.UsableBytes
	weight := other.RequestsPerSecond / cmp.Or(s.RequestsPerSecond, 1)
	s.Plan.add(other.Plan, weight)
	s.RebuildAll.add(other.RebuildAll, weight)
	s.MaintainAll.add(other.MaintainAll, weight)
	s.Nodes, s.Summaries, s.Rebuilt = append(s.Nodes, other.Nodes...), append(s.Summaries, other.Summaries...), append(s.Rebuilt, other.Rebuilt...)
	for i, point := range other.Curve {
		if i == len(s.Curve) {
			s.Curve = append(s.Curve, CurvePoint{})
		}
		s.Curve[i].Budget += point.Budget
		s.Curve[i].LowerBound += point.LowerBound
		s.Curve[i].Auto.add(point.Auto, weight)
		s.Curve[i].MostFrequent.add(point.MostFrequent, weight)
	}
}

// keepLargest sorts the summaries and the rebuilt demands, and keeps limit of each.
func (s *Status) keepLargest(limit int) {
	slices.SortStableFunc(s.Summaries, func(a, b Candidate) int { return cmp.Compare(b.BenefitCores, a.BenefitCores) })
	slices.SortStableFunc(s.Rebuilt, func(a, b Decision) int { return cmp.Compare(b.RebuiltCores, a.RebuiltCores) })
	s.Summaries, s.Rebuilt = s.Summaries[:min(max(limit, 0), len(s.Summaries))], s.Rebuilt[:min(max(limit, 0), len(s.Rebuilt))]
}

// getCountedUpkeep returns the cores that pane closes and corrections have taken so far, or 0.
func (c *candidate) getCountedUpkeep() float64 {
	if c.status == nil {
		return 0
	}
	return measureQuantities(c.status).getPrice(c.paneWidth).UpkeepCores
}

func (p *problem) sumSolution(solution solver.Solution) Totals {
	totals, totalRate := Totals{Bytes: solution.Bytes, Cost: solution.Cost}, 0.0
	for index, c := range p.candidates {
		if solution.IsChosen[index] {
			totals.SummaryCount, totals.UpkeepCores = totals.SummaryCount+1, totals.UpkeepCores+cmp.Or(c.getCountedUpkeep(), c.UpkeepCores)
		}
	}
	for i, d := range p.demands {
		cost, rate := d.cost, d.getRate()
		if position := slices.IndexFunc(d.options, func(o option) bool { return o.index == solution.Sources[i] }); position < 0 {
			totals.RebuildCores, totals.RebuiltShare = totals.RebuildCores+rate*cost, totals.RebuiltShare+rate
		} else {
			cost = d.options[position].readCost
			totals.ReadCores += rate * cost
			if d.options[position].getCountedUpkeep() == 0 {
				totals.UpkeepCores += d.scanCores
			}
		}
		totalRate += rate
		if cost > latencyThreshold && !d.last.IsRule {
			totals.SlowShare += rate
		}
	}
	totals.RebuiltShare, totals.SlowShare = totals.RebuiltShare/cmp.Or(totalRate, 1), totals.SlowShare/cmp.Or(totalRate, 1)
	return totals
}

func (r *round) getStatus(node topology.NodeID, request StatusRequest) Status {
	prices := r.prices
	prices.Budget = max(prices.Budget, r.solution.Bytes)
	status := Status{
		Mode: r.mode, PlannedAt: r.plannedAt.UnixMilli(), DemandCount: len(r.demands), CandidateCount: len(r.candidates), FlipCount: r.flipCount,
		Plan: r.sumSolution(r.solution), LowerBound: solver.ComputeLowerBound(prices, r.solution), UsableBytes: prices.Budget,
		CoresPerGiB: r.solution.BytePrice * (1 << 30), RebuildAll: r.sumSolution(solver.Evaluate(prices, nil)),
		MaintainAll: r.sumSolution(solver.Evaluate(prices, r.chooseMostFrequent(math.MaxInt64))),
	}
	status.Nodes = []NodeStatus{{node, r.solution.Bytes, r.prices.Budget + r.prices.Slack, status.Plan.UpkeepCores + status.Plan.ReadCores + status.Plan.RebuildCores}}
	for index, d := range r.demands {
		status.RequestsPerSecond += d.getRate()
		if r.solution.Sources[index] == solver.Rebuild {
			decision, _ := r.describeDemand(index)
			status.Rebuilt = append(status.Rebuilt, decision)
		}
	}
	readers := r.listReaders()
	for _, c := range r.listChosen() {
		status.Summaries = append(status.Summaries, r.describeCandidate(node, c, readers[c.index]))
	}
	status.keepLargest(request.Limit)
	if request.HasCurve {
		status.Curve = r.computeCurve(status.MaintainAll.Bytes)
	}
	return status
}

func (p *problem) computeCurve(maintainAllBytes int64) (curve []CurvePoint) {
	prices := p.prices
	prices.Slack, prices.Candidates = 0, slices.Clone(prices.Candidates)
	for index := range prices.Candidates {
		prices.Candidates[index].IsCurrent = false
	}
	for _, fraction := range curveFractions {
		prices.Budget = int64(fraction * float64(maintainAllBytes))
		auto, mostFrequent := solver.Solve(prices), solver.Evaluate(prices, p.chooseMostFrequent(prices.Budget))
		curve = append(curve, CurvePoint{prices.Budget, p.sumSolution(auto), p.sumSolution(mostFrequent), solver.ComputeLowerBound(prices, auto)})
	}
	return curve
}

// listReaders returns the demands that each candidate serves.
func (p *problem) listReaders() map[int][]*pricedDemand {
	readers := map[int][]*pricedDemand{}
	for i, index := range p.solution.Sources {
		readers[index] = append(readers[index], p.demands[i])
	}
	return readers
}

func (p *problem) describeCandidate(node topology.NodeID, c *candidate, readers []*pricedDemand) Candidate {
	described := Candidate{
		Fingerprint: c.fingerprint.String(), Summary: c.summary.String(), PaneWidth: c.paneWidth, RetainedPanes: c.paneCount,
		SeriesCount: int(c.size.seriesCount), GroupCount: int(c.size.groupCount), Predicted: p.predictPrice(c),
		BenefitCores: p.solution.Benefits[c.index], ReaderCount: len(readers), MetricNames: c.summary.MetricNames(),
	}
	for _, d := range readers[:min(len(readers), maxListedReaders)] {
		described.Readers = append(described.Readers, d.summary.String())
	}
	if p.solution.IsChosen[c.index] {
		described.Owners, described.State = []topology.NodeID{node}, summary.StateWarming
	}
	if c.status != nil {
		described.State = c.status.State
	}
	if hasTiles(c.status) {
		described.Measured = c.measurePrice()
	}
	return described
}
