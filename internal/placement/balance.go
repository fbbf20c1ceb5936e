package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"panedb/internal/placement/solver"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// The load of a summary is the work that only its owner does, in cores: reads,
// merging the nodes' partial cells, and memory at its price.
//
// One owner's summaries of a metric share a scan, and those of one window also
// the window function. So a metric is split only if it overloads its owner, and
// then between windows.
const (
	// readOverheadCPU covers the call and the final operators of one read.
	readOverheadCPU = 200e-6
	// mergeCPU is the time to decode and merge one partial cell.
	mergeCPU = 400e-9
	// A warm-up merges every pane, at warmUpMergeCPU per partial cell. It counts as if
	// it had to end within warmUpSeconds, so that the next cold start is even too.
	warmUpMergeCPU = 20e-9
	warmUpSeconds  = 120
	// maxFanIn is the most replies that an owner merges; larger clusters use relays.
	maxFanIn = 64
	// minMeasuredSeconds is the observed time from which measured reads replace modelled ones.
	minMeasuredSeconds = 45

	// A node's load limit is loadShare of its cores, or evenLoadFactor times an
	// even share of all load if that is more. In a cluster of over maxFanIn nodes,
	// whose scans are short next to an owner's merges, it is largeClusterLoadShare.
	loadShare             = 0.1
	largeClusterLoadShare = 0.01
	evenLoadFactor        = 1.25
	// Warm summaries leave a node whose load is overloadFactor times its limit.
	overloadFactor = 1.5
	// One metric moves if a node has maxImbalance times the load of another, and
	// at least minRebalanceLoad.
	maxImbalance     = 3
	minRebalanceLoad = (8 << 20) * coresPerByte
	// rebalanceInterval separates moves of warm summaries for either reason.
	rebalanceInterval = time.Minute

	// A slow node keeps keptLoadShare of its load each shedInterval, and keeps the lower
	// limit for shedMemory. Below minSlowLoadShare of its cores, and with no warm-up,
	// its summaries are not the cause, and all of them leave.
	shedInterval     = 15 * time.Second
	keptLoadShare    = 0.6
	shedMemory       = 10 * time.Minute
	minSlowLoadShare = loadShare / 4
)

// shedding is the load limit of a node that was slow.
type shedding struct {
	loadLimit float64
	updatedAt time.Time
}

// windowKey names the summaries that share a window function.
type windowKey struct {
	metrics string
	window  time.Duration
}

func (v *vertex) getWindowKey() windowKey { return windowKey{v.metrics, v.window} }

// nodeLoad is the load of the summaries of which a node is the first owner.
type nodeLoad struct {
	load, loadLimit float64
	metricLoads     map[string]float64
	windowLoads     map[windowKey]float64
}

// addLoad adds the load of c, or with a sign of -1 removes it.
func (n *nodeLoad) addLoad(c *candidate, sign float64) {
	add := func(total float64) float64 {
		// Rounding must not leave a trace of a removed summary.
		if total += sign * c.load; total > 1e-12 {
			return total
		}
		return 0
	}
	n.load, n.metricLoads[c.metrics], n.windowLoads[c.getWindowKey()] = add(n.load), add(n.metricLoads[c.metrics]), add(n.windowLoads[c.getWindowKey()])
}

func (n *ownerNode) getUtilization() float64 { return n.load / float64(n.coreCount) }

func compareUtilization(a, b *ownerNode) int {
	return cmp.Compare(a.getUtilization(), b.getUtilization())
}

// estimateLoads sets the load of each chosen candidate, and resets the loads and limits of the nodes.
func (r *round) estimateLoads(chosen []*candidate) {
	readCores := make([]float64, len(r.candidates))
	for i, index := range r.solution.Sources {
		if d := r.demands[i]; index != solver.Rebuild {
			readCores[index] += d.rate * (readOverheadCPU + r.getReadCPU(d, d.need.findSource(r.candidates[index].vertex)))
		}
	}
	totalLoad, totalCores := 0.0, 0
	for _, c := range chosen {
		if c.entry != nil && c.entry.readCores.weight > minMeasuredSeconds {
			readCores[c.index] = c.entry.readCores.getMean()
		}
		cellCount := estimatePartialCells(c.vertex, r.offers[c.vertex].size, min(r.nodeCount, maxFanIn))
		mergeCores := cellCount * (mergeCPU/(float64(c.paneWidth)/1000) + warmUpMergeCPU*float64(c.paneCount)/warmUpSeconds)
		c.load = readCores[c.index] + mergeCores + coresPerByte*float64(max(c.bytes, 1))
		totalLoad += c.load
	}
	for _, node := range r.nodes {
		totalCores += node.coreCount
	}
	share := loadShare
	if r.nodeCount > maxFanIn {
		share = largeClusterLoadShare
	}
	for _, node := range r.nodes {
		node.nodeLoad = nodeLoad{metricLoads: map[string]float64{}, windowLoads: map[windowKey]float64{}}
		node.loadLimit = float64(node.coreCount) * max(share, evenLoadFactor*totalLoad/float64(totalCores))
		if shed, isShedding := r.sheddings[node.id]; isShedding {
			node.loadLimit = min(node.loadLimit, shed.loadLimit)
		}
	}
}

// updateSheddings lowers the load limits of the slow nodes.
func (p *planner) updateSheddings(now time.Time) {
	maps.DeleteFunc(p.sheddings, func(_ topology.NodeID, shed shedding) bool { return now.Sub(shed.updatedAt) > shedMemory })
	for _, node := range p.last.nodes {
		if slices.Contains(p.slowNodes, node.id) && now.Sub(p.sheddings[node.id].updatedAt) >= shedInterval {
			shed := shedding{updatedAt: now}
			if node.getUtilization() > minSlowLoadShare || p.isWarmingOn(node.id) {
				shed.loadLimit = keptLoadShare * node.load
			}
			p.sheddings[node.id] = shed
		}
	}
}

func (p *planner) isWarmingOn(node topology.NodeID) bool {
	for _, e := range p.entries {
		if e.reports[node].state == summary.StateWarming {
			return true
		}
	}
	return false
}

// groupByWindow returns the summaries of each window: the metric with the most
// load first, and in it the longest window first, since long ones share a lookahead.
func groupByWindow(candidates []*candidate) (groups [][]*candidate) {
	metricLoads := map[string]float64{}
	for _, c := range candidates {
		metricLoads[c.metrics] += c.load
	}
	sorted := slices.SortedStableFunc(slices.Values(candidates), func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(metricLoads[b.metrics], metricLoads[a.metrics]), cmp.Compare(a.metrics, b.metrics),
			cmp.Compare(b.window, a.window), cmp.Compare(b.bytes, a.bytes))
	})
	for i, c := range sorted {
		if i == 0 || c.getWindowKey() != sorted[i-1].getWindowKey() {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], c)
	}
	return groups
}

func sumLoads(candidates []*candidate) (load float64) {
	for _, c := range candidates {
		load += c.load
	}
	return load
}

// rankNodes returns the nodes in the order in which they should be offered c.
// groupLoad is that of c and of the summaries of its window that follow it.
func rankNodes(nodes []*ownerNode, c *candidate, groupLoad float64) []*ownerNode {
	getRank := func(n *ownerNode) int {
		switch {
		case n.isAvoided:
			return 4
		case n.windowLoads[c.getWindowKey()] > 0 && n.load+c.load <= evenLoadFactor*n.loadLimit:
			return 0
		case n.metricLoads[c.metrics] > 0 && n.load+groupLoad <= n.loadLimit:
			return 1
		case n.load < n.loadLimit:
			return 2
		}
		return 3
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *ownerNode) int {
		return cmp.Or(getRank(a)-getRank(b), compareUtilization(a, b))
	})
}

// addFirstOwners gives an owner to each of the candidates that fits a node.
func (r *round) addFirstOwners(candidates []*candidate, fraction float64) {
	for _, group := range groupByWindow(candidates) {
		groupLoad := sumLoads(group)
		for _, c := range group {
			for _, node := range rankNodes(r.nodes, c, groupLoad) {
				if node.tryOwn(c, fraction) {
					node.addLoad(c, 1)
					break
				}
			}
			groupLoad -= c.load
		}
	}
}

// moveSummary makes to the only owner of c, if it has the memory.
func moveSummary(c *candidate, from, to *ownerNode) {
	if to.tryOwn(c, fillFraction) {
		c.owners, from.bytes = c.owners[1:], from.bytes-c.bytes
		from.addLoad(c, -1)
		to.addLoad(c, 1)
	}
}

// rebalance moves summaries away from slow and overloaded nodes. A queued one
// moves at any time, since no work is lost.
func (r *round) rebalance(chosen []*candidate) {
	isDue := !r.hasBacklog && r.now.Sub(r.rebalancedAt) > rebalanceInterval
	owned := map[topology.NodeID][]*candidate{}
	for _, c := range chosen {
		owned[c.owners[0]] = append(owned[c.owners[0]], c)
	}
	for _, node := range r.nodes {
		if node.isSlow || node.load > overloadFactor*node.loadLimit {
			r.shedLoad(node, slices.DeleteFunc(slices.Clone(owned[node.id]), func(c *candidate) bool {
				if c.entry == nil || c.entry.isQueued() || node.loadLimit == 0 {
					return false
				}
				// A warm-up that moves starts again, and overloads the next node.
				return c.entry.reports[node.id].state == summary.StateWarming || !isDue && !node.isSlow
			}))
		}
	}
	if isDue {
		r.rebalancedAt = r.now
		r.moveMetric(chosen)
	}
}

// shedLoad moves windows, or else single summaries, until from is within its limit.
// Those of its smaller metrics go first, because their scans stay shared.
func (r *round) shedLoad(from *ownerNode, movable []*candidate) {
	others := slices.DeleteFunc(slices.Clone(r.nodes), func(n *ownerNode) bool { return n == from || n.isAvoided })
	groups := groupByWindow(movable)
	slices.Reverse(groups)
	for _, c := range slices.SortedStableFunc(slices.Values(movable), func(a, b *candidate) int { return cmp.Compare(a.load, b.load) }) {
		groups = append(groups, []*candidate{c})
	}
	for _, group := range groups {
		if from.load <= from.loadLimit || len(others) == 0 {
			return
		}
		load := sumLoads(group)
		if len(group) > 1 && from.load-load < from.loadLimit/2 {
			continue
		}
		to := rankNodes(others, group[0], load)[0]
		if group[0].owners[0] != from.id || !from.isSlow && to.load+load > max(to.loadLimit, (from.load+to.load)/2) {
			continue
		}
		for _, c := range group {
			moveSummary(c, from, to)
		}
	}
}

// moveMetric moves the largest metric that narrows the gap from the busiest node to the idlest.
func (r *round) moveMetric(chosen []*candidate) {
	targets := slices.DeleteFunc(slices.Clone(r.nodes), func(n *ownerNode) bool { return n.isAvoided || n.load >= n.loadLimit })
	if len(targets) == 0 {
		return
	}
	from, to := slices.MaxFunc(r.nodes, compareUtilization), slices.MinFunc(targets, compareUtilization)
	if from.getUtilization() < maxImbalance*to.getUtilization() || from.load < minRebalanceLoad {
		return
	}
	moved, movedLoad := "", 0.0
	for _, metric := range slices.Sorted(maps.Keys(from.metricLoads)) {
		if load := from.metricLoads[metric]; load > movedLoad && load <= min((from.load-to.load)/2, to.loadLimit-to.load) {
			moved, movedLoad = metric, load
		}
	}
	for _, c := range chosen {
		if movedLoad > 0 && c.metrics == moved && c.owners[0] == from.id {
			moveSummary(c, from, to)
		}
	}
}
