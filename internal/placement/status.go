package placement

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/placement/solver"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// StatusRequest selects the parts of a Status.
type StatusRequest struct {
	// Limit bounds Status.Summaries.
	Limit int
	// HasCurve asks for Status.Curve, which takes many solutions to compute.
	HasCurve bool
}

// Status describes the newest plan. CPU times are in seconds.
type Status struct {
	Mode Mode `json:"mode"`
	// PlannedAt is in Unix milliseconds.
	PlannedAt int64 `json:"plannedAt"`
	// DemandCount counts the distinct reads that are expected to repeat.
	DemandCount       int     `json:"demandCount"`
	RequestsPerSecond float64 `json:"requestsPerSecond"`
	CandidateCount    int     `json:"candidateCount"`
	// FlipCount counts the summaries that entered or left the plan under this coordinator.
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
	// Summaries lists the maintained summaries, most beneficial first.
	Summaries []Candidate  `json:"summaries"`
	Curve     []CurvePoint `json:"curve,omitempty"`
}

// NodeStatus is the memory and the load of one owner.
type NodeStatus struct {
	ID     topology.NodeID `json:"id"`
	Bytes  int64           `json:"bytes"`
	Budget int64           `json:"budget"`
	// LoadCores covers reads, merges and priced memory. Above LoadLimitCores, new summaries go elsewhere.
	LoadCores      float64 `json:"loadCores"`
	LoadLimitCores float64 `json:"loadLimitCores"`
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
	// State is the first owner's, as last reported.
	State       summary.State `json:"state,omitempty"`
	SeriesCount int           `json:"seriesCount"`
	GroupCount  int           `json:"groupCount"`
	// Predicted is from before the summary was built, and Measured from its owners.
	// A field is 0 if it is not known.
	Predicted Price `json:"predicted"`
	Measured  Price `json:"measured"`
	// Modelled is what the formulas, corrected by all measurements, predict now.
	Modelled Price `json:"modelled"`
	// BenefitCores is the cost of reads that the summary saves, given the rest of the plan.
	BenefitCores float64 `json:"benefitCores"`
	// ReaderCount counts the distinct reads that it serves, and Readers names some.
	ReaderCount int      `json:"readerCount"`
	Readers     []string `json:"readers,omitempty"`
}

// Price is what one copy of a maintained summary takes.
type Price struct {
	// UpkeepCores covers pane closes and corrections.
	UpkeepCores float64 `json:"upkeepCores"`
	WarmUpCPU   float64 `json:"warmUpCpu"`
	Bytes       int64   `json:"bytes"`
}

const maxListedReaders = 8

// curveFractions are the budgets of Status.Curve, relative to the bytes of maintain-all.
var curveFractions = []float64{0, 0.01, 0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1}

// comparison holds solutions of a round's problem other than its plan.
type comparison struct {
	rebuildAll, maintainAll solver.Solution
	usableBytes             int64
	lowerBound              float64
	curve                   []curveSolutions
}

type curveSolutions struct {
	budget             int64
	auto, mostFrequent solver.Solution
	lowerBound         float64
}

// compare reads only what is immutable once the round has ended.
func (r *round) compare(hasCurve bool) comparison {
	problem := r.getFeasibleProblem()
	problem.Budget = max(problem.Budget, r.solution.Bytes)
	result := comparison{
		rebuildAll: solver.Evaluate(problem, nil), maintainAll: solver.Evaluate(r.problem, r.chooseMostFrequent(math.MaxInt64, excludedBytes)),
		usableBytes: problem.Budget, lowerBound: solver.ComputeLowerBound(problem, r.solution),
	}
	if !hasCurve {
		return result
	}
	problem.Slack, problem.Candidates = 0, slices.Clone(r.problem.Candidates)
	for index := range problem.Candidates {
		problem.Candidates[index].IsCurrent = false
	}
	for _, fraction := range curveFractions {
		problem.Budget = int64(fraction * float64(result.maintainAll.Bytes))
		auto := solver.Solve(problem)
		result.curve = append(result.curve, curveSolutions{
			problem.Budget, auto, solver.Evaluate(problem, r.chooseMostFrequent(problem.Budget, excludedBytes)), solver.ComputeLowerBound(problem, auto),
		})
	}
	return result
}

func (r *round) getStatus(others comparison, limit int) Status {
	status := Status{
		Mode: r.mode, PlannedAt: r.now.UnixMilli(), DemandCount: len(r.demands), CandidateCount: len(r.candidates), FlipCount: r.flipCount,
		Plan: r.getTotals(), LowerBound: others.lowerBound, UsableBytes: others.usableBytes, CoresPerGiB: r.solution.BytePrice * (1 << 30),
		RebuildAll: r.sumSolution(others.rebuildAll), MaintainAll: r.sumSolution(others.maintainAll),
	}
	for _, d := range r.demands {
		status.RequestsPerSecond += d.rate
	}
	for _, node := range r.nodes {
		status.Nodes = append(status.Nodes, NodeStatus{node.id, node.bytes, node.budget, node.load, node.loadLimit})
	}
	slices.SortFunc(status.Nodes, func(a, b NodeStatus) int { return cmp.Compare(a.ID, b.ID) })
	for _, point := range others.curve {
		status.Curve = append(status.Curve, CurvePoint{point.budget, r.sumSolution(point.auto), r.sumSolution(point.mostFrequent), point.lowerBound})
	}
	placed := slices.DeleteFunc(slices.Clone(r.candidates), func(c *candidate) bool { return len(c.owners) == 0 })
	slices.SortStableFunc(placed, func(a, b *candidate) int {
		return cmp.Compare(r.solution.Benefits[b.index], r.solution.Benefits[a.index])
	})
	readers := r.listReaders()
	for _, c := range placed[:min(max(limit, 0), len(placed))] {
		status.Summaries = append(status.Summaries, r.describeCandidate(c, readers[c.index]))
	}
	return status
}

// listReaders returns the needs that each candidate serves.
func (r *round) listReaders() map[int][]*vertex {
	readers := map[int][]*vertex{}
	for i, index := range r.solution.Sources {
		readers[index] = append(readers[index], r.demands[i].need)
	}
	return readers
}

func (p price) export() Price { return Price{p.upkeep, p.warmUpCPU, p.bytes} }

func (r *round) describeCandidate(c *candidate, readers []*vertex) Candidate {
	s := r.getSize(c.vertex)
	described := Candidate{
		Fingerprint: c.fingerprint.String(), Summary: c.summary.String(), PaneWidth: c.paneWidth, RetainedPanes: c.paneCount,
		Owners: c.owners, SeriesCount: s.seriesCount, GroupCount: s.groupCount, Predicted: c.export(),
		Modelled: r.predictPrice(c.vertex, s, c.grid, r.planSharing).export(), BenefitCores: r.solution.Benefits[c.index], ReaderCount: len(readers),
	}
	for _, reader := range readers[:min(len(readers), maxListedReaders)] {
		described.Readers = append(described.Readers, reader.summary.String())
	}
	if len(c.owners) > 0 {
		reported := c.entry.reports[c.owners[0]]
		described.State, described.Predicted = cmp.Or(reported.state, summary.StateQueued), c.entry.predicted.export()
		described.Measured = Price{WarmUpCPU: reported.warmUpCPU.Seconds(), Bytes: c.entry.bytes}
		if c.entry.upkeep.isKnown() {
			described.Measured.UpkeepCores = r.slowdown * c.entry.upkeep.getMean()
		}
	}
	return described
}
