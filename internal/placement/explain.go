package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/placement/solver"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Explanation is the graph of a query and the placement of its summaries.
type Explanation struct {
	Graph     compiler.Explanation `json:"graph"`
	Decisions []Decision           `json:"decisions"`
}

// Decision is the placement of one summary for the reads on one pane grid.
type Decision struct {
	// Fingerprint is that of a node of the graph.
	Fingerprint string `json:"fingerprint"`
	Summary     string `json:"summary"`
	// PaneWidth, in milliseconds, and StepCount describe the reads.
	PaneWidth         int64   `json:"paneWidth"`
	StepCount         int     `json:"stepCount"`
	RequestsPerSecond float64 `json:"requestsPerSecond"`
	// IsAssumed means that nobody has asked for the summary recently, and the
	// figures are for a panel of one hour that is refreshed every 15 s.
	IsAssumed bool `json:"isAssumed"`
	IsRule    bool `json:"isRule"`
	// RebuildCPU is in seconds per read. It is an estimate unless RebuildLatency,
	// the measured elapsed time, is positive.
	RebuildCPU     float64 `json:"rebuildCpu"`
	RebuildLatency float64 `json:"rebuildLatency"`
	// RebuiltCores and MaintainedCores are the two prices of these reads alone.
	// The second includes the whole upkeep of the first option.
	RebuiltCores    float64 `json:"rebuiltCores"`
	MaintainedCores float64 `json:"maintainedCores"`
	// IsMaintained means that the first option serves the reads.
	IsMaintained bool   `json:"isMaintained"`
	Reason       string `json:"reason"`
	// Options lists summaries that can serve the reads, best first.
	Options []Option `json:"options"`
}

// Option is a candidate as a source of some reads.
type Option struct {
	Candidate
	// ReadCPU is the estimated time in seconds of one read from its cells.
	ReadCPU float64 `json:"readCpu"`
}

const maxListedOptions = 5

// assumedUsage stands in for the reads of a summary that has none.
var assumedUsage = summary.Usage{PaneWidth: topology.PaneWidth, StepCount: 241, MaxAge: time.Hour.Milliseconds(), RequestCount: 1}

// listUnknown returns the needs whose size has not been measured.
func (p *planner) listUnknown(needs []compiler.Summary, now time.Time) []compiler.Summary {
	return slices.DeleteFunc(slices.Clone(needs), func(need compiler.Summary) bool {
		v := p.lattice.getNeed(need, now)
		return p.getSize(v).isKnown() || now.Before(p.probes[v.shape].retryAt)
	})
}

// explain prices the present plan with the demands of needs, assuming one where there is none.
func (p *planner) explain(needs []compiler.Summary, now time.Time) (decisions []Decision) {
	isRequested := map[*vertex]bool{}
	for _, d := range p.demands {
		isRequested[d.need] = isRequested[d.need] || d.isActive(now)
	}
	var assumed []*demand
	isExplained := map[*vertex]bool{}
	for _, need := range needs {
		v := p.lattice.getNeed(need, now)
		if isExplained[v] = true; !isRequested[v] {
			d := &demand{need: v}
			d.grid, _ = findUsageGrid(assumedUsage)
			d.addUsage(assumedUsage, false, now)
			assumed = append(assumed, d)
		}
	}
	r := p.newRound(p.last.nodes, assumed, now)
	isChosen := make([]bool, len(r.candidates))
	for _, c := range r.candidates {
		if isChosen[c.index] = c.entry != nil; c.entry != nil {
			c.owners = c.entry.owners
		}
	}
	r.solution = solver.Evaluate(r.problem, isChosen)
	r.solution.BytePrice = p.last.solution.BytePrice
	readers := r.listReaders()
	for index, d := range r.demands {
		if isExplained[d.need] {
			decisions = append(decisions, r.explainDemand(index, !isRequested[d.need], readers))
		}
	}
	return decisions
}

func (r *round) explainDemand(index int, isAssumed bool, readers map[int][]*vertex) Decision {
	d, chosen := r.demands[index], r.solution.Sources[index]
	decision := Decision{
		Fingerprint: d.need.fingerprint.String(), Summary: d.need.summary.String(), PaneWidth: d.paneWidth, StepCount: d.stepCount,
		RequestsPerSecond: d.rate, IsAssumed: isAssumed, IsRule: d.isRecurring,
		RebuildCPU: d.cpu, RebuiltCores: d.rate * d.cpu, IsMaintained: chosen != solver.Rebuild,
	}
	if d.rebuildLatency.isKnown() {
		decision.RebuildLatency = d.rebuildLatency.getMean()
	}
	var options []*candidate
	for _, option := range r.problem.Demands[index].Options {
		options = append(options, r.candidates[option.Candidate])
	}
	slices.SortStableFunc(options, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(max(a.bytes, r.maxBytes), max(b.bytes, r.maxBytes)),
			cmp.Compare(r.getNetBenefit(b)-r.solution.BytePrice*float64(b.bytes), r.getNetBenefit(a)-r.solution.BytePrice*float64(a.bytes)))
	})
	if position := slices.IndexFunc(options, func(c *candidate) bool { return c.index == chosen }); position > 0 {
		options = slices.Insert(slices.Delete(options, position, position+1), 0, r.candidates[chosen])
	}
	for _, c := range options[:min(len(options), maxListedOptions)] {
		decision.Options = append(decision.Options, Option{r.describeCandidate(c, readers[c.index]), r.getReadCPU(d, d.need.findSource(c.vertex))})
	}
	if len(options) == 0 {
		decision.Reason = r.explainNoOption(d)
		return decision
	}
	decision.MaintainedCores = options[0].upkeep + d.rate*decision.Options[0].ReadCPU
	decision.Reason = r.explainOption(decision, options[0], d.isNew(r.now))
	return decision
}

func (r *round) getNetBenefit(c *candidate) float64 {
	return r.solution.Benefits[c.index] - r.problem.GetPrice(c.index, 0)
}

func (r *round) explainNoOption(d pricedDemand) string {
	switch record := r.demotions[d.need.fingerprint]; {
	case d.isRule() && r.mode == ModeAuto:
		return "a rule is rebuilt at the cost of a pane close, and no summary of a panel can serve it"
	case r.now.Before(record.until):
		return fmt.Sprintf("its owner dropped it, and it is barred for %s: %s", record.until.Sub(r.now).Round(time.Second), record.reason)
	case r.probes[d.need.shape].failure != "":
		return "its size could not be measured: " + r.probes[d.need.shape].failure
	}
	return "its size has not been measured yet"
}

func (r *round) explainOption(decision Decision, best *candidate, isNew bool) string {
	benefit, charge := 1e3*r.solution.Benefits[best.index], 1e3*r.problem.GetPrice(best.index, 0)
	switch {
	case r.mode == ModeRebuildAll || r.mode == ModeMaintainAll && decision.IsMaintained:
		return "--placement is " + string(r.mode)
	case decision.IsMaintained:
		return fmt.Sprintf("the summary saves its readers %.3g millicores, latency penalties included, for an upkeep of %.3g", benefit, 1e3*best.upkeep)
	case r.mode == ModeAuto && benefit <= charge:
		return fmt.Sprintf("a summary would save %.3g millicores, less than the %.3g of its upkeep, memory, overhead, warm-up and hysteresis margin", benefit, charge)
	case best.bytes > r.maxBytes:
		return fmt.Sprintf("a summary needs %d bytes, and --summary-memory allows one at most %d", best.bytes, r.maxBytes)
	case r.solution.Bytes+best.bytes > r.problem.Budget || r.mode == ModeAuto && r.solution.BytePrice*float64(best.bytes) > r.getNetBenefit(best):
		return fmt.Sprintf("a summary would save a net %.3g millicores, but its %d bytes of --summary-memory save more elsewhere", benefit-charge, best.bytes)
	case decision.IsAssumed:
		return "nobody has asked for it recently; as a dashboard panel it would be maintained"
	case r.mode == ModeAuto && !isNew:
		return fmt.Sprintf("a summary would save a net %.3g millicores, too little to change a settled plan", benefit-charge)
	}
	return "a summary would pay, and waits for the next plan or for a node with enough free --summary-memory"
}
