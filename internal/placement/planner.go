package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/placement/solver"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	// takeoverTime is how long a new planner keeps inherited summaries for which
	// it has seen no demand.
	takeoverTime = 90 * time.Second
	// saturationSeconds of pending warm-ups on every core make measured rebuilds unreliable.
	saturationSeconds = 2
	// A demoted summary is barred for minBackoff, doubled at each demotion up to maxBackoff.
	minBackoff = 20 * time.Second
	maxBackoff = 10 * time.Minute
)

// entryKey identifies a summary on a grid.
type entryKey struct {
	fingerprint compiler.Fingerprint
	grid
}

// entry is a maintained summary.
type entry struct {
	*vertex
	grid
	owners []topology.NodeID
	// predicted is the estimate at the time of the decision. It is zero if inherited.
	predicted price
	// reports has the newest report of each owner.
	reports map[topology.NodeID]entryReport
	// upkeep is in cores for all owners, and readCPU in seconds per read.
	upkeep  trimmedMean
	readCPU average
	// lastUpkeep is the newest sample, not divided by the slowdown. sampled is the report that ended it.
	lastUpkeep float64
	sampled    entryReport
	sampledAt  time.Time
	bytes      int64
	// readCores is the first owner's work for reads, last reported at readsReportedAt.
	readCores       average
	readsReportedAt time.Time
	// neededAt is when the summary could last serve an active demand.
	neededAt time.Time
}

func (e *entry) getKey() entryKey { return entryKey{e.fingerprint, e.grid} }

func (e *entry) isInherited() bool { return e.predicted == price{} }

// isPending reports that no present owner has the summary warm.
func (e *entry) isPending() bool {
	for _, reported := range e.reports {
		if reported.state == summary.StateWarm {
			return false
		}
	}
	return !e.isInherited() || len(e.reports) > 0
}

// isQueued reports that no owner is known to have started the warm-up.
func (e *entry) isQueued() bool {
	for _, reported := range e.reports {
		if reported.state != summary.StateQueued {
			return false
		}
	}
	return !e.isInherited() || len(e.reports) > 0
}

// price is what one copy of a maintained summary takes.
type price struct {
	upkeep, warmUpCPU float64
	bytes             int64
}

// demotion records that an owner gave a summary up.
type demotion struct {
	count  int
	until  time.Time
	reason string
}

// planner turns reports into plans. It has no clock, does no I/O, and is not
// safe for concurrent use.
type planner struct {
	mode Mode
	// defaultResources applies to a node that has not reported its own.
	defaultResources resources
	resources        map[topology.NodeID]resources
	startedAt        time.Time
	hasInheritedPlan bool

	// nodeCount is the size of the cluster, and slowNodes lists those that have long answered slowly.
	nodeCount int
	slowNodes []topology.NodeID
	sheddings map[topology.NodeID]shedding
	// deadAt is when a plan last found each node dead, and lastDeathAt when it first found the latest.
	deadAt      map[topology.NodeID]time.Time
	lastDeathAt time.Time

	lattice *lattice
	demands map[demandKey]*demand
	// demandOrder lists the demands as they arrived, which is also their order in memory.
	demandOrder []*demand
	probes      map[string]probe
	demotions   map[compiler.Fingerprint]demotion
	entries     map[entryKey]*entry
	// wide has the wide summaries of the newest round.
	wide map[*vertex]bool

	// slowdown is the ratio of the newest measured upkeep to the formula's. Measurements
	// are stored divided by it, so that those of a busy and of a quiet time compare.
	slowdown float64

	// saturatedAt is the time of the last round that found the nodes saturated.
	saturatedAt time.Time

	discovery discovery
	// searchedAt is when the solver last searched for another plan, and nearBestAt when it found no much better one.
	searchedAt, nearBestAt time.Time
	// freshAt is when a discovery last chose the plan anew.
	freshAt time.Time

	// hasNews reports a change that should not wait for the periodic plan.
	hasNews                 bool
	flipCount               int
	rebalancedAt, cleanedAt time.Time
	// last is the newest round.
	last *round
}

// newPlanner returns a planner that continues from the inherited plan.
func newPlanner(mode Mode, partitionLabel string, defaultResources resources, inherited []summary.Placement, now time.Time) *planner {
	p := &planner{
		mode: mode, nodeCount: 1, slowdown: 1, defaultResources: defaultResources, resources: map[topology.NodeID]resources{}, startedAt: now, rebalancedAt: now, nearBestAt: now,
		sheddings: map[topology.NodeID]shedding{}, deadAt: map[topology.NodeID]time.Time{},
		lattice: newLattice(partitionLabel), demands: map[demandKey]*demand{}, probes: map[string]probe{},
		demotions: map[compiler.Fingerprint]demotion{}, entries: map[entryKey]*entry{}, hasNews: true, hasInheritedPlan: len(inherited) > 0,
	}
	p.last = &round{planner: p, now: now}
	for _, placement := range inherited {
		e := &entry{
			vertex: p.lattice.getVertex(placement.Summary, now), grid: grid{placement.PaneWidth, placement.RetainedPanes},
			owners: placement.Owners,
		}
		p.entries[e.getKey()] = e
	}
	return p
}

func (p *planner) addReport(r report, now time.Time) {
	p.resources[r.node] = r.resources
	for _, usage := range r.usages {
		p.addUsage(usage, now)
	}
	for _, reported := range r.entries {
		if e := p.entries[reported.key]; e != nil && slices.Contains(e.owners, r.node) {
			p.addEntryReport(e, r.node, reported, now)
		}
	}
}

func (p *planner) addUsage(usage summary.Usage, now time.Time) {
	d := p.findDemand(usage, now)
	if d == nil {
		return
	}
	wasActive := d.reportCount > 0 && d.isActive(now)
	wasPlanned := wasActive && d.rebuildCPU.isKnown()
	if !wasActive && usage.RequestCount > 0 {
		if d.offeredAt = (time.Time{}); !usage.Recurring {
			p.discovery.addArrival(now)
			p.hasNews = p.hasNews || len(p.discovery.arrivals) > minBurstDemands
		}
	}
	d.need.usedAt = now
	usage.RebuildCPU = time.Duration(float64(usage.RebuildCPU) / p.slowdown)
	// On saturated nodes a rebuild is mostly waiting, and one that is then maintained is never
	// measured again. The formula is the better estimate.
	d.addUsage(usage, now.Sub(p.saturatedAt) > planInterval+assumedInterval, now)
	if !wasPlanned && d.rebuildCPU.isKnown() && (d.rebuildCPU.getMean() > latencyThreshold/2 || p.mode == ModeMaintainAll) {
		p.hasNews = true
	}
}

// isSaturated reports a discovery, or warm-ups that take every core for seconds.
func (r *round) isSaturated() bool {
	coreCount := r.nodeCount * max(r.defaultResources.coreCount, 1)
	return r.discovery.isActive() || r.hasBacklog || r.pendingCPU > saturationSeconds*float64(coreCount)
}

// findDemand returns the demand of usage, which it adds if necessary, or nil.
func (p *planner) findDemand(usage summary.Usage, now time.Time) *demand {
	if usage.RequestCount == 0 {
		// The rebuild ended after the report that had its request.
		if need := p.lattice.vertices[usage.Summary.Fingerprint()]; need != nil {
			return p.demands[demandKey{need.fingerprint, need.lastGrids[usage.PaneWidth]}]
		}
		return nil
	}
	needed, isAllowed := findUsageGrid(usage)
	key := demandKey{usage.Summary.Fingerprint(), needed}
	if isAllowed && p.demands[key] == nil && len(p.demands) < maxDemands {
		p.demands[key] = &demand{need: p.lattice.getNeed(usage.Summary, now), grid: needed}
		p.demandOrder = append(p.demandOrder, p.demands[key])
	}
	d := p.demands[key]
	if d != nil {
		if d.need.lastGrids == nil {
			d.need.lastGrids = map[int64]grid{}
		}
		d.need.lastGrids[usage.PaneWidth] = needed
	}
	return d
}

func (p *planner) addEntryReport(e *entry, node topology.NodeID, reported entryReport, now time.Time) {
	if e.reports == nil {
		e.reports = map[topology.NodeID]entryReport{}
	}
	previous := e.reports[node]
	e.reports[node] = reported
	switch reported.state {
	case summary.StateDemoted:
		if record := p.demotions[e.fingerprint]; now.After(record.until) {
			backoff := min(minBackoff<<min(record.count, 10), maxBackoff)
			p.demotions[e.fingerprint], p.hasNews = demotion{record.count + 1, now.Add(backoff), reported.demotionReason}, true
		}
	case summary.StateWarm:
		e.bytes = max(reported.bytes, 1)
		e.size = size{seriesCount: cmp.Or(reported.seriesCount, e.size.seriesCount), groupCount: reported.groupCount, measuredAt: now}
		readCount, readCPU := float64(reported.readCount-previous.readCount), (reported.readCPU - previous.readCPU).Seconds()
		if readCount > 0 {
			e.readCPU.add(readCPU/p.slowdown, readCount, now)
		}
		if node == e.owners[0] {
			e.sampleUpkeep(reported, p.slowdown, now)
			if previous.state == summary.StateWarm && readCount >= 0 && !e.readsReportedAt.IsZero() {
				e.readCores.add(readCPU+readCount*readOverheadCPU, now.Sub(e.readsReportedAt).Seconds(), now)
			}
			e.readsReportedAt = now
		}
	}
}

// sampleUpkeep measures the panes since the last sample, and the corrections between them.
func (e *entry) sampleUpkeep(reported entryReport, slowdown float64, now time.Time) {
	paneCount, cpu := reported.paneCount-e.sampled.paneCount, (reported.upkeepCPU - e.sampled.upkeepCPU).Seconds()
	if paneCount == 0 {
		return
	}
	// The first pane builds the series bindings, so it is not typical.
	if e.sampled.paneCount > 0 && paneCount > 0 && cpu > 0 {
		// Two owners are each charged half of an evaluation.
		e.lastUpkeep, e.sampledAt = cpu*float64(len(e.owners))*1000/float64(int64(paneCount)*e.paneWidth), now
		e.upkeep.add(e.lastUpkeep / slowdown)
	}
	e.sampled = reported
}

// setSlowNodes records the nodes that have long answered slowly.
func (p *planner) setSlowNodes(slow []topology.NodeID) {
	p.slowNodes, p.hasNews = slow, p.hasNews || !slices.Equal(slow, p.slowNodes)
}

// makePlan decides, and returns the maintained summaries, most beneficial first.
func (p *planner) makePlan(cluster *topology.Map, coordinator topology.NodeID, now time.Time) []summary.Placement {
	p.removeUnused(now)
	if p.wide = nil; p.mode == ModeAuto {
		p.wide = p.proposeWideSummaries(now)
	} else {
		p.discovery = discovery{}
	}
	p.nodeCount = max(len(cluster.Nodes), 1)
	p.updateSheddings(now)
	r := p.newRound(p.chooseOwnerNodes(cluster, coordinator, now), nil, now)
	switch p.mode {
	case ModeMaintainAll:
		r.solution = solver.Evaluate(r.problem, r.chooseMostFrequent(r.problem.Budget, r.maxBytes))
	case ModeRebuildAll:
		r.solution = solver.Evaluate(r.problem, nil)
	default:
		r.solve()
	}
	placed, bytePrice := r.assignOwners(), r.solution.BytePrice
	r.solution = solver.Evaluate(r.problem, r.solution.IsChosen)
	r.solution.BytePrice = bytePrice
	r.priceMembers(placed)
	if p.slowdown = r.slowdown; r.isSaturated() {
		p.saturatedAt = now
	}
	p.last, p.hasNews = r, p.discovery.isActive()
	return p.replaceEntries(placed, now)
}

func (p *planner) replaceEntries(placed []*candidate, now time.Time) []summary.Placement {
	previous, placements := p.entries, make([]summary.Placement, len(placed))
	p.entries = make(map[entryKey]*entry, len(placed))
	for i, c := range placed {
		if c.entry == nil {
			c.entry = &entry{vertex: c.vertex, grid: c.grid, predicted: c.price}
			p.flipCount++
		}
		if len(c.entry.owners) > 0 && c.entry.owners[0] != c.owners[0] {
			c.entry.sampled = entryReport{}
		}
		c.entry.owners, c.usedAt = c.owners, now
		maps.DeleteFunc(c.entry.reports, func(node topology.NodeID, _ entryReport) bool { return !slices.Contains(c.owners, node) })
		p.entries[c.entry.getKey()] = c.entry
		delete(previous, c.entry.getKey())
		placements[i] = summary.Placement{Summary: c.summary, PaneWidth: c.paneWidth, RetainedPanes: c.paneCount, Owners: c.owners}
	}
	p.flipCount += len(previous)
	return placements
}

// removeUnused bounds the planner's memory.
func (p *planner) removeUnused(now time.Time) {
	p.discovery.removeOldArrivals(now)
	if now.Sub(p.cleanedAt) < time.Minute {
		return
	}
	p.cleanedAt = now
	cutoff := now.Add(-demandMemory)
	maps.DeleteFunc(p.demands, func(_ demandKey, d *demand) bool { return d.requestedAt.Before(cutoff) })
	p.demandOrder = slices.DeleteFunc(p.demandOrder, func(d *demand) bool { return d.requestedAt.Before(cutoff) })
	maps.DeleteFunc(p.probes, func(_ string, probed probe) bool { return now.Sub(probed.measuredAt) > 2*probeLifetime })
	maps.DeleteFunc(p.demotions, func(_ compiler.Fingerprint, record demotion) bool { return record.until.Before(cutoff) })
	for _, e := range p.entries {
		e.usedAt = now
	}
	p.lattice.removeUnused(cutoff)
}
