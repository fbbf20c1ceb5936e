package placement

import (
	"slices"
	"time"

	"panedb/internal/placement/solver"
)

// Measured times change with the load of the machines, so a plan that followed them
// would never stop flipping. The plan follows the workload instead: new demands
// get their summaries, and the rest changes only for a large or a lasting saving.
const (
	// priceMargin lowers the price of a member, and raises that of a newcomer.
	priceMargin = 0.1
	// settleTime is how long a demand is new, from its first offer of a summary.
	settleTime = 45 * time.Second
	// flipShare of the total cost is what a single change that serves no new demand must save.
	flipShare = 0.01
	// Another plan replaces the updated one if it saves urgentSaving of the total
	// cost, or has saved lastingSaving in every search for lastingTime.
	urgentSaving  = 0.15
	lastingSaving = 0.025
	lastingTime   = 6 * time.Minute
	// The plan of a discovery rests on formulas. For revisionTime after it, revisionLastingTime replaces lastingTime.
	revisionTime        = 4 * time.Minute
	revisionLastingTime = time.Minute
	// searchInterval separates those searches while memory is ample.
	searchInterval = 15 * time.Second
	// freshSaving applies during a discovery in which over freshShare of the demands are new.
	freshShare  = 0.2
	freshSaving = 0.002
)

// Dashboards refresh in turn, so a new workload appears over one refresh interval,
// and its first reads would get summaries of their own that shared ones then replace.
// A burst of new demands therefore starts a discovery, in which probes run without
// a pause and only wide summaries enter the plan.
const (
	// A burst is over minBurstDemands, and burstShare of all demands, within burstTime.
	minBurstDemands = 48
	burstShare      = 0.02
	burstTime       = 3 * time.Second
	// A discovery ends with its burst or after one refresh interval, once the shared
	// summaries are probed, and at the latest after maxDiscoveryTime.
	maxDiscoveryTime = 30 * time.Second
	// wideDiscoveryTime of a burst shows nearly all groupings.
	wideDiscoveryTime = 8 * time.Second
)

// discovery tracks bursts of new demands.
type discovery struct {
	// arrivals has the times of the new demands within burstTime, oldest first.
	arrivals []time.Time
	// startedAt is zero outside a discovery.
	startedAt, endedAt time.Time
}

func (d *discovery) addArrival(now time.Time) {
	if len(d.arrivals) < maxDemands {
		d.arrivals = append(d.arrivals, now)
	}
}

func (d *discovery) removeOldArrivals(now time.Time) {
	d.arrivals = slices.DeleteFunc(d.arrivals, func(at time.Time) bool { return now.Sub(at) > burstTime })
}

func (d *discovery) isActive() bool { return !d.startedAt.IsZero() }

// updateDiscovery starts or ends a discovery. It returns the metrics whose wide summaries must wait for probes.
func (r *round) updateDiscovery() (unprobedMetrics map[string]bool) {
	d := &r.discovery
	isBurst := len(d.arrivals) > max(minBurstDemands, int(burstShare*float64(len(r.demands))))
	// The gap between two discoveries keeps an endless burst from starving its own demands.
	if !d.isActive() && isBurst && r.now.Sub(d.endedAt) > assumedInterval {
		d.startedAt = d.arrivals[0]
		r.discardFirstRebuilds()
	}
	if !d.isActive() {
		return nil
	}
	unprobedMetrics, isProbed := map[string]bool{}, true
	for _, v := range r.listDueProbes(r.now) {
		o := r.offers[v]
		isProbed = isProbed && (!o.isShared() || v.isPinned)
		unprobedMetrics[v.metrics] = unprobedMetrics[v.metrics] || o.isWide
	}
	if age := r.now.Sub(d.startedAt); isProbed && (!isBurst || age >= assumedInterval) || age >= maxDiscoveryTime {
		d.startedAt, d.endedAt = time.Time{}, r.now
	}
	return unprobedMetrics
}

func (d *demand) isNew(now time.Time) bool {
	return d.offeredAt.IsZero() || now.Sub(d.offeredAt) < settleTime
}

// discardFirstRebuilds forgets the times of the reads that began a burst; see addUsage.
func (r *round) discardFirstRebuilds() {
	for _, d := range r.demandOrder {
		if d.isNew(r.now) {
			d.rebuildCPU, d.rebuildLatency = average{}, average{}
		}
	}
}

// deferNewcomers removes from the solution the newcomers that must wait for a probe or for the end of a discovery.
func (r *round) deferNewcomers(unprobedMetrics map[string]bool) {
	isDiscovering, admitsWide := r.discovery.isActive(), r.now.Sub(r.discovery.startedAt) >= wideDiscoveryTime
	for _, c := range r.candidates {
		if o := r.offers[c.vertex]; c.entry != nil {
			c.isHeld = c.isHeld || isDiscovering && o.needCount > 0
		} else if o.isProvisional || isDiscovering && (!admitsWide || !o.isWide || unprobedMetrics[c.metrics]) {
			o.isAwaited, r.solution.IsChosen[c.index] = o.isAwaited || r.solution.IsChosen[c.index], false
		}
	}
}

// setHysteresis completes the problem with the terms that keep the plan as it is.
func (r *round) setHysteresis() {
	newCount := 0
	for i, d := range r.demands {
		isNew := d.isNew(r.now)
		// A demand stays new for as long as its summary has to wait.
		if len(r.problem.Demands[i].Options) == 0 || isNew && (r.discovery.isActive() || d.offers[0].isProvisional) {
			d.offeredAt = time.Time{}
		} else if d.offeredAt.IsZero() {
			d.offeredAt = r.now
		}
		if isNew && len(r.problem.Demands[i].Options) > 0 {
			r.problem.Demands[i].IsNew = true
			newCount++
		}
	}
	r.problem.FlipShare, r.problem.MinSaving = flipShare, urgentSaving
	// The demands that a new coordinator discovers are those that its plan was made for.
	isTakeover := r.hasInheritedPlan && r.now.Sub(r.startedAt) < takeoverTime
	isFresh := !isTakeover && float64(newCount) > freshShare*float64(len(r.demands))
	if isFresh && (r.discovery.isActive() || r.discovery.endedAt.Equal(r.now)) {
		r.problem.MinSaving, r.freshAt = freshSaving, r.now
	} else if age := r.now.Sub(r.nearBestAt); age > lastingTime || age > revisionLastingTime && r.now.Sub(r.freshAt) < revisionTime && !r.hasBacklog {
		r.problem.MinSaving = lastingSaving
	}
}

// solveProblem searches for another plan if that is due, and otherwise only updates the present one.
func (r *round) solveProblem(problem solver.Problem) solver.Solution {
	// Within a binding budget, only a search can make room for a newcomer.
	if r.now.Sub(r.searchedAt) < searchInterval && problem.MinSaving == urgentSaving && r.last.solution.BytePrice == 0 {
		return solver.Update(problem)
	}
	solution := solver.Solve(problem)
	if r.searchedAt = r.now; solution.ForgoneSaving < lastingSaving {
		r.nearBestAt = r.now
	}
	return solution
}
