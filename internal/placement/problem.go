package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/placement/solver"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A wide summary also groups by the labels that other reads of its metric use, for as long
// as it has one of these numbers of series per group, or gains no group.
var wideSeriesPerGroup = [...]float64{2000, 200}

// wideDiscount is the share of its price that a wide summary is expected to repay by serving future reads.
// One with few series per group has none, or a single read would be computed with a group per host.
const wideDiscount = 0.25

// problem is some demands, the summaries that can serve them, and their prices.
// It is immutable once it has a solution.
type problem struct {
	*estimator
	// demands and candidates are parallel to those of prices.
	demands    []*pricedDemand
	candidates []*candidate
	prices     solver.Problem
	solution   solver.Solution

	statuses map[summary.Key]*summary.Status
	calibration
	// proposals lists the distinct summaries of the candidates, by local expression.
	proposals map[string][]*proposal
}

type pricedDemand struct {
	demand
	// profile is nil if the demand has no grid.
	*profile
	size size
	// cost is that of one rebuild. scanCores is the demand's share of its metrics' scan at each pane close.
	cost, scanCores float64
	// own is the demand's own summary on its grid, or nil if that has been demoted.
	own     *candidate
	options []option
}

// option is the cost of one read from a candidate.
type option struct {
	*candidate
	readCost float64
}

// proposal is a summary, and the demands that derive from it.
type proposal struct {
	*profile
	isWide     bool
	readers    []reader
	candidates []*candidate
}

type reader struct {
	*pricedDemand
	derivation compiler.Derivation
	// sourceGrid is the least that the source must cover.
	sourceGrid grid
}

// candidate is a summary on a grid.
type candidate struct {
	*profile
	grid
	index int
	size  size
	// status is nil unless the node has tiles of the summary at that pane width.
	status *summary.Status
	// Price leaves out the work that the live summaries of a metric share.
	Price
}

// newProblem prices demands. The work of computing missing tiles is spread over horizon.
func (e *estimator) newProblem(demands []demand, statuses []summary.Status, horizon time.Duration) *problem {
	p := &problem{estimator: e, statuses: map[summary.Key]*summary.Status{}, proposals: map[string][]*proposal{}}
	for i, status := range statuses {
		p.statuses[status.Placement.Key()] = &statuses[i]
	}
	p.calibrate(statuses)
	var proposals []*proposal
	demandCounts := map[string]float64{}
	for _, d := range demands {
		priced := &pricedDemand{demand: d, cost: d.rebuildCost}
		p.demands = append(p.demands, priced)
		if d.paneWidth > 0 {
			priced.profile = e.getProfile(d.last.Summary)
			demandCounts[priced.scanKey]++
			proposals = p.proposeSources(proposals, priced.profile)
		}
	}
	for _, status := range statuses {
		if p.proposals[status.Placement.Summary.Local] != nil {
			proposals, _ = p.addProposal(proposals, status.Placement.Summary)
		}
	}
	for _, d := range p.demands {
		if d.profile != nil {
			p.priceDemand(d, demandCounts[d.scanKey])
		}
	}
	for _, proposed := range proposals {
		p.addCandidates(proposed, horizon)
	}
	for _, d := range p.demands {
		priced := solver.Demand{RebuildCost: d.getCores(d.cost)}
		for _, o := range d.options {
			priced.Options = append(priced.Options, solver.Option{Candidate: o.index, Cost: d.getCores(o.readCost) + d.scanCores})
		}
		p.prices.Demands = append(p.prices.Demands, priced)
	}
	return p
}

// getCores returns the price of the demand's reads if each has that cost.
func (d *pricedDemand) getCores(cost float64) float64 {
	if d.profile == nil {
		return d.getRate() * cost
	}
	return d.getRate() * addLatencyPenalty(cost)
}

func (p *problem) addProposal(list []*proposal, target compiler.Summary) ([]*proposal, *proposal) {
	for _, existing := range p.proposals[target.Local] {
		if existing.summary.Equal(target) {
			return list, existing
		}
	}
	created := &proposal{profile: p.getProfile(target)}
	p.proposals[target.Local] = append(p.proposals[target.Local], created)
	return append(list, created), created
}

// proposeSources appends the generalizations of a summary, and the wide forms of the most general one.
func (p *problem) proposeSources(list []*proposal, read *profile) []*proposal {
	for _, general := range read.listGeneralizations() {
		list, _ = p.addProposal(list, general.summary)
	}
	lifted := findLifted(read)
	if read.isPinned || lifted.Merge == compiler.MergeRows || lifted.Without {
		return list
	}
	for _, wide := range p.listWideForms(p.getProfile(lifted)) {
		var added *proposal
		list, added = p.addProposal(list, wide)
		added.isWide = true
	}
	return list
}

// findLifted returns the generalization that serves the most other summaries.
func findLifted(read *profile) compiler.Summary {
	return slices.MaxFunc(read.listGeneralizations(), func(a, b generalization) int {
		return len(a.derivation.Filter) + a.derivation.Panes - len(b.derivation.Filter) - b.derivation.Panes
	}).summary
}

// listWideForms adds the used labels to a grouping, those with the fewest values first.
func (e *estimator) listWideForms(lifted *profile) (forms []compiler.Summary) {
	liftedSize := e.getSize(lifted)
	if len(liftedSize.samples) == 0 || liftedSize.samples[0] == nil {
		return nil
	}
	sample := liftedSize.samples[0]
	for _, name := range lifted.summary.Grouping {
		if sample.columns[name] != nil {
			sample.usedLabels.LoadOrStore(name, true)
		}
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(sample.columns)), func(name string) bool {
		_, isUsed := sample.usedLabels.Load(name)
		return !isUsed
	})
	slices.SortStableFunc(names, func(a, b string) int { return len(sample.columns[a].values) - len(sample.columns[b].values) })
	for _, seriesPerGroup := range wideSeriesPerGroup {
		wide, maxGroups := lifted.summary, max(liftedSize.seriesCount/seriesPerGroup, liftedSize.groupCount)
		for _, name := range names {
			wider := wide
			wider.Grouping = slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(wide.Grouping), name))))
			if e.getSize(e.getProfile(wider)).groupCount <= maxGroups {
				wide = wider
			}
		}
		forms = append(forms, wide)
	}
	return forms
}

// getSizes returns the size that prices a summary, and that of its existing tiles, if there are any.
// The first stays the estimate unless that is far off: the estimates of similar summaries
// have the same bias, so a measured one would always be replaced by one that is not.
func (p *problem) getSizes(target *profile, panes cell.Grid) (priced, measured size) {
	const maxBias = 3
	priced = p.getSize(target)
	measured = priced
	if status := p.statuses[summary.Key{Fingerprint: target.fingerprint, Grid: panes}]; hasTiles(status) {
		measured.groupCount = float64(max(status.GroupCount, 1))
	}
	if ratio := measured.groupCount / priced.groupCount; max(ratio, 1/ratio) > maxBias {
		return measured, measured
	}
	return priced, measured
}

// priceDemand prices the rebuilds of d, and adds it to the readers of every proposal that it derives from.
func (p *problem) priceDemand(d *pricedDemand, sharingCount float64) {
	d.size, _ = p.getSizes(d.profile, d.getPanes())
	d.cost = p.estimateScan(d.profile, d.size, grid{paneWidth: d.last.Steps.Interval, paneCount: d.last.Steps.Count})
	_, scanCost := p.estimatePane(d.profile, d.size, d.paneWidth)
	d.scanCores = p.calibration.getLine(d.profile, paneSeconds).slope * scanCost * 1000 / float64(d.paneWidth) / sharingCount
	for _, general := range d.listGeneralizations() {
		sourceGrid := d.grid
		if width := general.derivation.PaneWidth; general.derivation.Panes > 1 {
			sourceGrid = newGrid(width, d.phase, d.getHistory()+int64(general.derivation.Panes-1)*width)
		}
		if d.paneWidth%sourceGrid.paneWidth != 0 || sourceGrid.paneCount > maxRetainedPanes {
			continue
		}
		for _, source := range p.proposals[general.summary.Local] {
			isListed := len(source.readers) > 0 && source.readers[len(source.readers)-1].pricedDemand == d
			if !isListed && rollsUpTo(source.summary, general.summary) {
				source.readers = append(source.readers, reader{d, general.derivation, sourceGrid})
			}
		}
	}
}

// rollsUpTo is a fast sufficient condition for compiler.Derive on equal local expressions.
func rollsUpTo(source, target compiler.Summary) bool {
	isMissing := func(name string) bool { return !slices.Contains(source.Grouping, name) }
	return source.Equal(target) || source.Tenant == target.Tenant &&
		source.Merge == target.Merge && source.K >= target.K && !source.Without && !target.Without && !slices.ContainsFunc(target.Grouping, isMissing)
}

// addCandidates prices a proposal on the grids of its readers, and on those that it is maintained on.
func (p *problem) addCandidates(proposed *proposal, horizon time.Duration) {
	for _, r := range proposed.readers {
		p.addCandidate(proposed, r.sourceGrid, horizon)
		for _, width := range []int64{r.sourceGrid.paneWidth, topology.PaneWidth} {
			panes := cell.Grid{PaneWidth: width, Phase: r.sourceGrid.phase % width}
			if status := p.statuses[summary.Key{Fingerprint: proposed.fingerprint, Grid: panes}]; status != nil && status.Placement.RetainedPanes > 0 {
				p.addCandidate(proposed, grid{width, panes.Phase, status.Placement.RetainedPanes}, horizon)
			}
		}
	}
	// A slightly longer grid can also serve the readers of a coarser one.
	exact := proposed.candidates
	for _, fine := range exact {
		for _, coarse := range exact {
			longer := grid{fine.paneWidth, fine.phase, int(coarse.getHistory() / fine.paneWidth)}
			if longer.covers(coarse.grid) && longer.paneCount > fine.paneCount && longer.paneCount <= fine.paneCount*3/2 {
				p.addCandidate(proposed, longer, horizon)
			}
		}
	}
	for _, r := range proposed.readers {
		stepCount := r.last.Steps.Count
		if r.last.IsIncremental {
			stepCount = min(stepCount, 2*minRetainedPanes)
		}
		for _, c := range proposed.candidates {
			if c.covers(r.sourceGrid) && (r.derivation.Panes <= 1 || c.paneWidth == r.sourceGrid.paneWidth) {
				r.options = append(r.options, option{c, estimateRead(r.pricedDemand, c, r.derivation, stepCount)})
			}
			if c.fingerprint == r.fingerprint && c.grid == r.grid {
				r.own = c
			}
		}
	}
}

func (p *problem) addCandidate(proposed *proposal, g grid, horizon time.Duration) {
	status := p.statuses[summary.Key{Fingerprint: proposed.fingerprint, Grid: g.getPanes()}]
	if status != nil && status.State == summary.StateDemoted || slices.ContainsFunc(proposed.candidates, func(c *candidate) bool { return c.grid == g }) {
		return
	}
	c := &candidate{profile: proposed.profile, grid: g, index: len(p.candidates), status: status}
	c.size, _ = p.getSizes(c.profile, g.getPanes())
	ownCost, _ := p.estimatePane(c.profile, c.size, g.paneWidth)
	marginal := applySizeFormulas(c.profile, c.size, g.paneCount)
	marginal[paneSeconds], marginal[correctionCores] = ownCost, ownCost
	for q := range quantityCount {
		marginal[q] *= p.calibration.getLine(c.profile, q).slope
	}
	marginal[groupBytes] += defaultLines[groupBytes].intercept
	c.Price = marginal.getPrice(g.paneWidth)
	c.WarmUpCPU = p.estimateScan(c.profile, c.size, g)
	cost := c.UpkeepCores + placementOverhead + minCoresPerByte*float64(c.Bytes)
	c.Bytes = c.correctBytes()
	priced := solver.Candidate{Cost: cost, EntryCost: c.WarmUpCPU / horizon.Seconds(), Bytes: c.Bytes}
	presentCount := 0
	if g.getHistory() > 2*store.SettledAge {
		presentCount = p.summaries.CountStoredPanes(summary.Placement{Source: c.getSource(), RetainedPanes: g.paneCount})
	}
	if status != nil {
		priced.IsCurrent = status.Placement.RetainedPanes == g.paneCount
		presentCount = max(presentCount, status.HeldPanes, status.Placement.RetainedPanes)
	}
	priced.EntryCost *= max(1-float64(presentCount)/float64(g.paneCount), 0)
	if proposed.isWide && c.size.seriesCount >= c.size.groupCount*slices.Min(wideSeriesPerGroup[:]) {
		priced.Cost, priced.EntryCost = priced.Cost*(1-wideDiscount), priced.EntryCost*(1-wideDiscount)
	}
	proposed.candidates, p.candidates, p.prices.Candidates = append(proposed.candidates, c), append(p.candidates, c), append(p.prices.Candidates, priced)
}

// chooseMostFrequent chooses each demand's own summary, by request rate, while it fits budget.
func (p *problem) chooseMostFrequent(budget int64) []bool {
	// Reads per minute are rounded, and members get a lead, so that noise does not reorder equal rates.
	getRank := func(d *pricedDemand) float64 {
		if p.prices.Candidates[d.own.index].IsCurrent {
			return math.Round(30*d.getRate()) + 1.5
		}
		return math.Round(30 * d.getRate())
	}
	ranked := slices.DeleteFunc(slices.Clone(p.demands), func(d *pricedDemand) bool { return d.own == nil })
	slices.SortStableFunc(ranked, func(a, b *pricedDemand) int { return cmp.Compare(getRank(b), getRank(a)) })
	isChosen := make([]bool, len(p.candidates))
	for _, d := range ranked {
		if d.own.Bytes <= budget {
			isChosen[d.own.index], budget = true, budget-d.own.Bytes
		}
	}
	return isChosen
}

// listChosen returns the chosen candidates by decreasing benefit per byte.
func (p *problem) listChosen() []*candidate {
	chosen := slices.DeleteFunc(slices.Clone(p.candidates), func(c *candidate) bool { return !p.solution.IsChosen[c.index] })
	slices.SortStableFunc(chosen, func(a, b *candidate) int {
		return cmp.Compare(p.solution.Benefits[b.index]*float64(a.Bytes), p.solution.Benefits[a.index]*float64(b.Bytes))
	})
	return chosen
}

func (c *candidate) getSource() summary.Source {
	return summary.Source{Summary: c.summary, PaneWidth: c.paneWidth, Phase: c.phase}
}
