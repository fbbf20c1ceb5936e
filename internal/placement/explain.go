package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/placement/solver"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Explanation is the graph of a query and the placement of its summaries.
type Explanation struct {
	Graph     compiler.Explanation `json:"graph"`
	Decisions []Decision           `json:"decisions"`
	// Steps describes one run of the query, if the request had a range.
	Steps *summary.StepSources `json:"steps,omitempty"`
}

// Decision is the placement of one summary for the reads on one pane grid.
type Decision struct {
	// Fingerprint is that of a node of the graph.
	Fingerprint string `json:"fingerprint"`
	Summary     string `json:"summary"`
	// PaneWidth, in milliseconds, and StepCount describe the reads. PaneWidth is 0 off the grid.
	PaneWidth         int64   `json:"paneWidth"`
	StepCount         int     `json:"stepCount"`
	RequestsPerSecond float64 `json:"requestsPerSecond"`
	// IsAssumed means that nobody has asked for the summary recently, and the
	// figures are for a panel of one hour that is refreshed every 15 s.
	IsAssumed bool `json:"isAssumed"`
	IsRule    bool `json:"isRule"`
	// RebuildCPU is the estimated cost of one rebuild, in seconds. CountedCPU is the
	// counted cost of the last one, or 0.
	RebuildCPU float64 `json:"rebuildCpu"`
	CountedCPU float64 `json:"countedCpu"`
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

// assumeDemand returns the demand of a panel of one hour.
func assumeDemand(read compiler.Summary) demand {
	usage := summary.Usage{Source: summary.Source{Summary: read, PaneWidth: topology.PaneWidth}, MaxAge: time.Hour.Milliseconds(), IsOwned: true}
	usage.Steps = cell.GetPanes(0, usage.MaxAge, usage.PaneWidth)
	return demand{last: usage, grid: findGrid(usage)}
}

func (r *round) explainSummary(node topology.NodeID, read compiler.Summary) (decisions []Decision) {
	readers := r.listReaders()
	for index, d := range r.demands {
		if !d.last.Summary.Equal(read) {
			continue
		}
		decision, options := r.describeDemand(index)
		for _, o := range options[:min(len(options), maxListedOptions)] {
			decision.Options = append(decision.Options, Option{r.describeCandidate(node, o.candidate, readers[o.index]), o.readCost})
		}
		decisions = append(decisions, decision)
	}
	return decisions
}

// describeDemand returns the Decision of a demand, and apart from it the options, best first.
func (r *round) describeDemand(index int) (Decision, []option) {
	d, chosen := r.demands[index], r.solution.Sources[index]
	decision := Decision{
		Fingerprint: d.last.Summary.Fingerprint().String(), Summary: d.last.Summary.String(), PaneWidth: d.last.PaneWidth, StepCount: d.last.Steps.Count,
		RequestsPerSecond: d.getRate(), IsAssumed: d.readAt.IsZero(), IsRule: d.last.IsRule,
		RebuildCPU: d.cost, CountedCPU: d.rebuildCost, RebuiltCores: d.getRate() * d.cost, IsMaintained: chosen != solver.Rebuild,
	}
	getRank := func(o option) float64 {
		if o.index == chosen {
			return math.Inf(1)
		}
		return r.solution.Benefits[o.index] - r.prices.GetPrice(o.index, r.solution.BytePrice)
	}
	options := slices.SortedStableFunc(slices.Values(d.options), func(a, b option) int { return cmp.Compare(getRank(b), getRank(a)) })
	switch {
	case r.mode == ModeRebuildAll || r.mode == ModeMaintainAll && decision.IsMaintained:
		decision.Reason = "--placement is " + string(r.mode)
	case len(options) == 0:
		decision.Reason = r.explainNoOption(d)
	default:
		decision.Reason = r.explainOption(d, options[0].candidate, decision.IsMaintained)
	}
	if len(options) > 0 {
		decision.MaintainedCores = options[0].UpkeepCores + d.scanCores + d.getRate()*options[0].readCost
	}
	return decision, options
}

func (r *round) explainNoOption(d *pricedDemand) string {
	switch status := r.statuses[d.last.Key()]; {
	case d.last.IsRule:
		return "a rule is rebuilt at the cost of a pane close"
	case !d.last.IsOwned:
		return fmt.Sprintf("it pins %s, and a rebuild costs under %s", r.partitionLabel, minTileCost)
	case d.last.PaneWidth == 0:
		return "its times lie on no grid, so no later read repeats them"
	case status != nil && status.State == summary.StateDemoted:
		return "its owner dropped it: " + status.DemotionReason
	}
	return fmt.Sprintf("it begins over %d panes before the watermark", maxRetainedPanes)
}

func (r *round) explainOption(d *pricedDemand, best *candidate, isMaintained bool) string {
	benefit, charge := 1e3*r.solution.Benefits[best.index], 1e3*r.prices.GetPrice(best.index, 0)
	switch {
	case isMaintained:
		return fmt.Sprintf("the summary saves its readers %.3g millicores, latency penalties included, for an upkeep of %.3g", benefit, 1e3*best.UpkeepCores)
	case r.mode == ModeAuto && benefit <= charge:
		return fmt.Sprintf("a summary would save %.3g millicores, less than the %.3g of its upkeep, memory, missing tiles and hysteresis margin", benefit, charge)
	case best.Bytes > r.prices.Budget:
		return fmt.Sprintf("a summary needs %d bytes, and --summary-memory allows one at most %d", best.Bytes, r.prices.Budget)
	case r.solution.Bytes+best.Bytes > r.prices.Budget || r.mode == ModeAuto && benefit < 1e3*r.prices.GetPrice(best.index, r.solution.BytePrice):
		return fmt.Sprintf("a summary would save a net %.3g millicores, but its %d bytes of --summary-memory save more elsewhere", benefit-charge, best.Bytes)
	case !d.needsLiveTail():
		return "it has not repeated; as a dashboard panel it would be maintained"
	}
	return "a summary would pay, and waits for the next plan"
}
