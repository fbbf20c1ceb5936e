package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"panedb/internal/placement/solver"
	"panedb/internal/topology"
)

const (
	// New summaries fill a node to fillFraction of its budget. They may then grow
	// to maxFraction before the planner removes some.
	fillFraction = 0.95
	maxFraction  = 0.99
	// warmUpHorizon, in seconds, is the time within which a change must repay its warm-up.
	warmUpHorizon = 3600.0
	// A warm-up of over expensiveWarmUp CPU seconds delays the others, and reads are
	// rebuilt meanwhile. The excess must also be repaid within expensiveHorizon.
	expensiveWarmUp  = 1.0
	expensiveHorizon = 900.0
	// wideCredit is the share of that excess that a wide summary is expected to save
	// again, by serving a future read without a rebuild and a warm-up.
	wideCredit = 0.5
	// upkeepTolerance is the factor by which the formula may differ from a measured
	// upkeep. Pricing members by their noise would replace each unlucky one.
	upkeepTolerance = 3
	maxSolveCount   = 3
	// excludedBytes is a size that no budget holds.
	excludedBytes = 1 << 45
	// Warm-ups have a backlog if over minBacklog, and a tenth of the plan, are pending.
	minBacklog = 32
	// assumedGroupCount applies to a need of which only the series are counted.
	assumedGroupCount = 20
	// maxGrids bounds the grids on which one shared summary is priced.
	maxGrids = 12
)

// round is one planning problem, priced from the planner's measurements, and its solution.
type round struct {
	*planner
	now time.Time
	// demands and candidates are parallel to those of problem.
	demands    []pricedDemand
	candidates []*candidate
	problem    solver.Problem
	solution   solver.Solution
	nodes      []*ownerNode
	// offers has the candidates of each vertex.
	offers map[*vertex]*offer
	// maxBytes is the size of the largest summary that fits a node.
	maxBytes   int64
	hasBacklog bool
	// pendingCPU is that of the placed summaries that are not warm.
	pendingCPU float64

	// metricSeries estimates the series count of each metric.
	metricSeries map[string]int
	// demandSharing prices candidates, and planSharing predicts measurements.
	demandSharing, planSharing sharing

	// slowdown updates the planner's. It also scales the prices that are not measured,
	// so that a busy machine changes no decision.
	slowdown float64

	rebuilds, upkeeps, bytes calibration
	reads                    ratio
}

type pricedDemand struct {
	*demand
	size size
	// rate is in requests per second, and cpu in seconds per rebuild.
	rate, cpu float64
	// slowdown is that of the round.
	slowdown float64
	// offers is parallel to the sources of the need.
	offers []*offer
}

// getCost returns the cost, in cores, of the demand's reads if each takes cpu.
func (d pricedDemand) getCost(cpu float64) float64 {
	if d.isRule() {
		return d.rate * cpu
	}
	return d.rate * d.slowdown * addLatencyPenalty(cpu/d.slowdown)
}

// getTurnoverCost returns the cores that a shared source saves the demand's successors.
func (d pricedDemand) getTurnoverCost() float64 {
	if d.isRule() || d.need.isPinned {
		return 0
	}
	return (d.slowdown*flipCPU + turnoverRebuilds*d.cpu) / turnoverSeconds
}

// offer lists the grids that demands ask of one summary, and then its candidates.
type offer struct {
	size                     size
	grids                    []requestedGrid
	needCount                int
	lastNeed                 *vertex
	isExact, hasUnpinnedNeed bool
	isWide, isInherited      bool
	// isProvisional reports an estimated size. Its candidates keep the solver from
	// choosing a larger source for lack of an alternative, but wait for their probe.
	isProvisional bool
	// isAwaited reports that the solver chose a candidate that has to wait.
	isAwaited  bool
	candidates []*candidate
	// potential is the rebuild cost, in cores, of all demands that the summary can serve.
	potential float64
	// unsizedCount counts those of the demands whose size has no estimate.
	unsizedCount int
}

type requestedGrid struct {
	grid
	rate float64
}

// candidate is a summary on a grid.
type candidate struct {
	*vertex
	grid
	price
	index int
	// load is set for chosen candidates; see estimateLoads.
	load float64
	// entry is nil unless the summary is maintained.
	entry  *entry
	owners []topology.NodeID
	// isHeld keeps a summary in the plan, memory permitting, even if it is not chosen.
	isHeld bool
}

// newRound prices the active demands and the assumed ones.
func (p *planner) newRound(owners []*ownerNode, assumed []*demand, now time.Time) *round {
	r := &round{planner: p, now: now, nodes: owners, offers: make(map[*vertex]*offer, len(p.lattice.vertices)), problem: solver.Problem{Margin: priceMargin}}
	for _, owner := range owners {
		r.problem.Budget += owner.getLimit(fillFraction)
		r.problem.Slack += owner.getLimit(maxFraction) - owner.getLimit(fillFraction)
		r.maxBytes = max(r.maxBytes, owner.getLimit(maxFraction))
	}
	entries := slices.SortedFunc(maps.Values(p.entries), func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.fingerprint, b.fingerprint), compareGrids(a.grid, b.grid))
	})
	pendingCount := 0
	for _, e := range entries {
		if e.isPending() {
			pendingCount++
		}
	}
	r.hasBacklog = pendingCount > max(minBacklog, len(entries)/10)
	r.slowdown = p.measureSlowdown(entries, now)
	r.calibrateRebuilds()
	for v := range p.wide {
		r.getOffer(v).isWide = true
	}
	members := make([]*vertex, len(entries))
	for i, e := range entries {
		o := r.getOffer(e.vertex)
		members[i], o.isInherited = e.vertex, o.isInherited || e.isInherited()
	}
	r.demands = make([]pricedDemand, 0, len(p.demandOrder)+len(assumed))
	for _, d := range slices.Concat(p.demandOrder, assumed) {
		if d.isActive(now) {
			r.addDemand(d)
		}
	}
	r.measureMetrics()
	r.demandSharing, r.planSharing = r.getDemandSharing(), r.getPlanSharing(members)
	r.calibrateEntries(entries)
	for _, e := range entries {
		r.addEntry(e)
	}
	r.problem.Demands = make([]solver.Demand, 0, len(r.demands))
	for _, d := range r.demands {
		r.problem.Demands = append(r.problem.Demands, solver.Demand{RebuildCost: d.getCost(d.cpu) + d.getTurnoverCost(), Options: r.listOptions(d)})
	}
	return r
}

func compareGrids(a, b grid) int {
	return cmp.Or(cmp.Compare(a.paneWidth, b.paneWidth), a.paneCount-b.paneCount)
}

func (r *round) modelRead(d pricedDemand, from source) float64 {
	return modelReadCPU(from, d.size, r.offers[from.vertex].size, d.stepCount)
}

func (r *round) getReadCPU(d pricedDemand, from source) float64 {
	return r.slowdown * r.reads.correct(r.modelRead(d, from))
}

func (r *round) getOffer(v *vertex) *offer {
	o := r.offers[v]
	if o == nil {
		o = &offer{size: r.getSize(v)}
		r.offers[v] = o
	}
	return o
}

// addEntry makes a maintained summary a candidate.
func (r *round) addEntry(e *entry) {
	c := r.addCandidate(e.vertex, e.grid, e)
	if c != nil && e.isInherited() && r.now.Sub(r.startedAt) < takeoverTime && r.mode != ModeRebuildAll {
		// Nothing is lost with a queued one, once each dashboard has refreshed.
		c.isHeld = c.isHeld || !e.isQueued() || r.now.Sub(r.startedAt) < 2*assumedInterval
	}
}

// addDemand prices the rebuilds of d, and notes its grid with each source.
func (r *round) addDemand(d *demand) {
	priced := pricedDemand{demand: d, rate: d.requests.getMean(), slowdown: r.slowdown, offers: make([]*offer, len(d.need.sources))}
	for i, from := range d.need.sources {
		priced.offers[i] = r.getOffer(from.vertex)
	}
	priced.size = r.estimateSize(priced)
	if own := priced.offers[0]; !own.size.isKnown() && d.need.countedSeries > 0 && r.mode == ModeAuto && r.probes[d.need.shape].failure == "" {
		own.size, own.isProvisional = priced.size, true
	}
	priced.cpu = r.rebuilds.correct(listDemandSets(d), modelDemandCPU(d, priced.size, r.nodeCount))
	if d.rebuildCPU.isKnown() {
		// A read that is maintained after its first rebuild is not measured again, so few measurements bind loosely.
		priced.cpu = reconcile(priced.cpu, d.rebuildCPU.getMean(), 1+2/max(d.rebuildCPU.weight, 1))
	}
	priced.cpu *= r.slowdown
	r.demands = append(r.demands, priced)
	if d.isRule() && r.mode == ModeAuto {
		return
	}
	for i, o := range priced.offers {
		if needed, ok := d.findGrid(d.need.sources[i]); ok {
			o.addRequests(priced, needed)
			o.isExact = o.isExact || i == 0
		}
	}
}

// estimateSize returns the size of a need. Until a rebuild or a probe has measured
// it, it has the series that its reader counted. Failing that, it is as large as its
// smallest inherited source, or else an equal part of a probed one.
func (r *round) estimateSize(d pricedDemand) size {
	if d.offers[0].size.isKnown() {
		return d.offers[0].size
	}
	if d.need.countedSeries > 0 {
		return size{seriesCount: d.need.countedSeries, groupCount: min(d.need.countedSeries, assumedGroupCount)}
	}
	whole, part := math.MaxInt, 0
	for i, o := range d.offers {
		from, needCount := d.need.sources[i], 1
		if last := r.last.offers[from.vertex]; last != nil && len(from.derivation.Filter) > 0 {
			needCount = max(last.needCount, 1)
		}
		if part = max(part, o.size.seriesCount/needCount); o.isInherited {
			whole = min(whole, o.size.seriesCount)
		}
	}
	if d.need.isPinned && whole == math.MaxInt {
		return size{}
	}
	if whole < math.MaxInt {
		part = whole
	}
	return size{seriesCount: part, groupCount: 1}
}

func (o *offer) addRequests(d pricedDemand, needed grid) {
	if o.lastNeed != d.need {
		o.lastNeed, o.needCount = d.need, o.needCount+1
	}
	index := slices.IndexFunc(o.grids, func(g requestedGrid) bool { return g.grid == needed })
	if index < 0 {
		index, o.grids = len(o.grids), append(o.grids, requestedGrid{grid: needed})
	}
	o.grids[index].rate += d.rate
	o.hasUnpinnedNeed = o.hasUnpinnedNeed || !d.need.isPinned
	if o.potential += d.rate * d.cpu; d.size.seriesCount == 0 && !d.size.isKnown() && !d.need.isPinned {
		o.unsizedCount++
	}
}

// isUseful excludes a summary that only one other need could be derived from.
func (o *offer) isUseful() bool { return o.isExact || o.isShared() }

// isShared reports a summary that serves several needs, or is likely to.
func (o *offer) isShared() bool { return o.needCount > 1 || o.isWide && o.needCount > 0 }

// addCandidates turns the grids of an offer into candidates: the most requested
// ones, and one that covers them all.
func (r *round) addCandidates(v *vertex, o *offer) {
	grids := o.grids
	slices.SortStableFunc(grids, func(a, b requestedGrid) int { return cmp.Compare(b.rate, a.rate) })
	if o.grids = nil; len(grids) == 0 || !o.isUseful() || !o.size.isKnown() && !o.isProvisional {
		return
	}
	width, history := grids[0].paneWidth, int64(0)
	for _, g := range grids {
		width, history = getGreatestCommonDivisor(width, g.paneWidth), max(history, g.getHistory())
	}
	grids = grids[:min(len(grids), maxGrids)]
	if all := newGrid(width, history); all.paneCount <= maxRetainedPanes {
		grids = append(grids, requestedGrid{grid: all})
	}
	for _, g := range grids {
		if !slices.ContainsFunc(o.candidates, func(c *candidate) bool { return c.grid == g.grid }) {
			r.addCandidate(v, g.grid, nil)
		}
	}
}

func getGreatestCommonDivisor(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// predictPrice returns the price of a summary from the calibrated formulas.
func (r *round) predictPrice(v *vertex, s size, g grid, shared sharing) price {
	// Each demotion is evidence that the summary outgrows its estimate.
	growth := math.Pow(1.5, float64(min(r.demotions[v.fingerprint].count, 10)))
	return price{
		upkeep:    r.slowdown * r.upkeeps.correct(listUpkeepSets(v), modelUpkeep(v, s, g.paneWidth, shared.getCPUPerSeries(v), r.nodeCount)),
		warmUpCPU: r.slowdown * r.rebuilds.correct(listRebuildSets(v), modelWarmUpCPU(v, s, g, r.nodeCount)),
		bytes:     int64(growth * r.bytes.correct(listByteSets(v), modelBytes(v, s, g.paneCount))),
	}
}

// addCandidate returns nil if the summary is barred.
func (r *round) addCandidate(v *vertex, g grid, e *entry) *candidate {
	o := r.getOffer(v)
	c := &candidate{vertex: v, grid: g, price: r.predictPrice(v, o.size, g, r.demandSharing), index: len(r.candidates), entry: e}
	if e != nil && e.upkeep.isKnown() {
		expected := r.predictPrice(v, o.size, g, r.planSharing).upkeep
		c.upkeep *= reconcile(expected, r.slowdown*e.upkeep.getMean(), upkeepTolerance) / expected
	}
	if e != nil && e.bytes > 0 {
		c.bytes = e.bytes
	}
	if r.now.Before(r.demotions[v.fingerprint].until) {
		return nil
	}
	o.candidates, r.candidates = append(o.candidates, c), append(r.candidates, c)
	priced := solver.Candidate{Cost: c.upkeep + r.slowdown*(placementOverhead+coresPerByte*float64(c.bytes)), Bytes: c.bytes, IsCurrent: e != nil}
	if e == nil || e.isQueued() {
		priced.EntryCost = r.slowdown * getWarmUpCost(c.warmUpCPU/r.slowdown, o.isWide)
	}
	// While warm-ups have a backlog, measurements are inflated and change quickly.
	// Work that has begun is then kept.
	if r.hasBacklog && e != nil && !e.isQueued() && r.mode == ModeAuto && (e.isPending() || c.warmUpCPU > expensiveWarmUp) {
		priced.Cost, c.isHeld = 0, true
	}
	r.problem.Candidates = append(r.problem.Candidates, priced)
	return c
}

// priceMembers replaces the upkeep of each placed candidate by the one that its owners should
// measure, and sums the pending warm-ups.
func (r *round) priceMembers(placed []*candidate) {
	members := make([]*vertex, len(placed))
	for i, c := range placed {
		members[i] = c.vertex
	}
	r.planSharing = r.getPlanSharing(members)
	for _, c := range placed {
		c.upkeep = r.predictPrice(c.vertex, r.offers[c.vertex].size, c.grid, r.planSharing).upkeep
		if c.entry == nil || c.entry.isPending() {
			r.pendingCPU += c.warmUpCPU
		}
	}
}

// getWarmUpCost returns the cores that a newcomer must save to repay a warm-up of cpu seconds.
func getWarmUpCost(cpu float64, isWide bool) float64 {
	excess := max(cpu-expensiveWarmUp, 0)
	if isWide {
		excess *= 1 - wideCredit
	}
	return cpu/warmUpHorizon + excess/expensiveHorizon
}

// holdIdleSummaries keeps an expensive summary that no read needs at present,
// until that has cost as much as warming it up again.
func (r *round) holdIdleSummaries() {
	for _, c := range r.candidates {
		o := r.offers[c.vertex]
		if c.entry == nil || c.entry.bytes == 0 {
			continue
		}
		if o.needCount > 0 {
			c.entry.neededAt = r.now
		} else if c.warmUpCPU > expensiveWarmUp && r.now.Sub(c.entry.neededAt).Seconds()*r.problem.Candidates[c.index].Cost < c.warmUpCPU {
			c.isHeld = true
		}
	}
}

func (r *round) listOptions(d pricedDemand) (options []solver.Option) {
	options = make([]solver.Option, 0, len(d.offers))
	for i, o := range d.offers {
		from := d.need.sources[i]
		if o.grids != nil {
			r.addCandidates(from.vertex, o)
		}
		needed, ok := d.findGrid(from)
		// A rule keeps no summary that the panels have left.
		if !ok || len(o.candidates) == 0 || d.isRule() && r.mode == ModeAuto && o.needCount == 0 {
			continue
		}
		cost := d.getCost(r.slowdown * r.reads.correct(modelReadCPU(from, d.size, o.size, d.stepCount)))
		if !o.isShared() {
			cost += d.getTurnoverCost()
		}
		for _, c := range o.candidates {
			if c.covers(needed) && (from.derivation.Panes <= 1 || c.paneWidth == needed.paneWidth) {
				options = append(options, solver.Option{Candidate: c.index, Cost: cost})
			}
		}
	}
	return options
}

// getFeasibleProblem returns a copy of the problem that excludes the candidates that fit no node.
func (r *round) getFeasibleProblem() solver.Problem {
	problem := r.problem
	problem.Candidates = slices.Clone(problem.Candidates)
	for index := range problem.Candidates {
		if problem.Candidates[index].Bytes > r.maxBytes {
			problem.Candidates[index].Bytes = excludedBytes
		}
	}
	return problem
}

// solve sets r.solution. The solver knows only the total budget, so it runs again
// without the summaries that fit no node, if they leave a gap worth filling.
func (r *round) solve() {
	r.holdIdleSummaries()
	unprobedMetrics := r.updateDiscovery()
	r.setHysteresis()
	problem := r.getFeasibleProblem()
	for range maxSolveCount {
		r.solution = r.solveProblem(problem)
		r.deferNewcomers(unprobedMetrics)
		lostBytes := int64(0)
		for _, c := range r.assignFirstOwners() {
			if len(c.owners) == 0 && r.solution.IsChosen[c.index] {
				lostBytes, problem.Candidates[c.index].Bytes = lostBytes+c.bytes, excludedBytes
			}
		}
		if lostBytes <= problem.Budget/100 {
			return
		}
	}
}

// chooseMostFrequent chooses each demand's own summary, by request rate, while it
// fits budget. It skips those above maxBytes.
func (r *round) chooseMostFrequent(budget, maxBytes int64) []bool {
	isChosen := make([]bool, len(r.candidates))
	var own []*candidate
	ranks := map[*candidate]float64{}
	for _, d := range r.demands {
		for _, c := range d.offers[0].candidates {
			if c.grid != d.grid {
				continue
			}
			// Requests per minute are rounded, so that noise does not reorder equal rates.
			if own, ranks[c] = append(own, c), math.Round(d.rate*60/2); c.entry != nil {
				ranks[c] += 1.5
			}
		}
	}
	slices.SortStableFunc(own, func(a, b *candidate) int { return cmp.Compare(ranks[b], ranks[a]) })
	for _, c := range own {
		if c.bytes <= min(budget, maxBytes) {
			isChosen[c.index], budget = true, budget-c.bytes
		}
	}
	return isChosen
}
