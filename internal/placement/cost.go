package placement

import (
	"math"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/topology"
)

// CPU times are in seconds, and rates of CPU use in cores.
//
// Each formula gives the proportions between summaries. Its scale comes from the
// most similar summaries that have been measured; see calibration.
const (
	// placementOverhead, in cores, prices the plan entry, the routing and the
	// advance requests of one maintained summary, which no owner measures.
	placementOverhead = 1e-3 / 15
	// coresPerByte prices memory even within the budget, since the page cache could
	// use it. It is a little under the ratio in common machines, 4 GiB per core.
	coresPerByte = 0.2 / (1 << 30)
	// latencyThreshold is the CPU time above which a read endangers the 25 ms
	// target: the panels of a dashboard refresh together.
	latencyThreshold = 5e-3
	// The penalty is penaltyFactor times the excess, which counts up to maxExcess:
	// a miss is a miss, and the CPU time is priced by itself.
	penaltyFactor = 2
	maxExcess     = 25e-3

	// A read is assumed to give way to a similar one after turnoverSeconds. Unless a
	// shared summary covers that, it costs flipCPU and turnoverRebuilds rebuilds: the
	// first read, weighted for its latency, and a warm-up.
	turnoverSeconds  = 3600.0
	flipCPU          = 0.5
	turnoverRebuilds = 4

	// The work of a pane close per series: the scan and each window function, which
	// summaries share, and the addition to one summary's cells.
	scanCPU       = 200e-9
	windowCPU     = 5e-9
	accumulateCPU = 4e-9
	// ruleSharedCPU is a rule's typical part of the scan and the window function.
	ruleSharedCPU = 15e-9
	// partialCellCPU creates, sends and merges one node's cell of one group.
	partialCellCPU = 1.5e-6
	// requestCPU is the fixed work for one summary on one node, and callCPU that for one call.
	requestCPU = 25e-6
	callCPU    = 130e-6

	assumedScrapeInterval = 20.0
)

// size is the number of series that a summary reads and of groups that it has.
type size struct {
	seriesCount, groupCount int
	measuredAt              time.Time
}

func (s size) isKnown() bool { return !s.measuredAt.IsZero() }

// addLatencyPenalty returns the price of one read that takes cpu.
func addLatencyPenalty(cpu float64) float64 {
	return cpu + penaltyFactor*min(max(cpu-latencyThreshold, 0), maxExcess)
}

func countAskedNodes(v *vertex, nodeCount int) int {
	if v.isPinned {
		return 1
	}
	return nodeCount
}

// estimatePartialCells returns the cells per step that partCount parts of the fleet send
// to be merged. A group has one in each part that holds any of its series.
func estimatePartialCells(v *vertex, s size, partCount int) float64 {
	series, groups, parts := float64(s.seriesCount), float64(s.groupCount), float64(partCount)
	if v.hasLocalGroups || series <= groups {
		return groups
	}
	return max(groups, parts*groups*series/(parts*groups+series))
}

// modelRebuildCPU returns the CPU time to compute stepCount steps, spread over history milliseconds.
func modelRebuildCPU(v *vertex, s size, stepCount int, history int64, nodeCount int) float64 {
	steps, window := float64(stepCount), v.window.Seconds()
	samples := (min(float64(history)/1000, steps*max(window, assumedScrapeInterval)) + window) / assumedScrapeInterval
	fanOutCPU := requestCPU
	if !v.isPinned {
		fanOutCPU = callCPU * float64(nodeCount)
	}
	return fanOutCPU + float64(s.seriesCount)*(0.5e-6+3e-9*samples+4e-9*steps) + estimatePartialCells(v, s, nodeCount)*(partialCellCPU+60e-9*steps)
}

// modelDemandCPU returns the CPU time of one rebuild for a demand.
func modelDemandCPU(d *demand, s size, nodeCount int) float64 {
	if !d.isRule() {
		return modelRebuildCPU(d.need, s, d.stepCount, d.getHistory(), nodeCount)
	}
	// Rules keep their bindings and share their scans, as pane closes do.
	return modelUpkeep(d.need, s, topology.PaneWidth, ruleSharedCPU, nodeCount) * float64(topology.PaneWidth) / 1000
}

// modelSketchCPU returns the time per series and step that a maintained sketch adds.
// It inserts every sample of its window at every step, whereas a rebuild merges panes.
func modelSketchCPU(v *vertex) float64 {
	if v.summary.Merge != compiler.MergeSketch {
		return 0
	}
	return 100e-9 + 30e-9*v.window.Seconds()/assumedScrapeInterval
}

// modelWarmUpCPU returns the CPU time to build a summary on a grid.
func modelWarmUpCPU(v *vertex, s size, g grid, nodeCount int) float64 {
	return modelRebuildCPU(v, s, g.paneCount, g.getHistory(), nodeCount) + float64(s.seriesCount*g.paneCount)*modelSketchCPU(v)
}

// countMembers returns the series in a cell of top-k or bottom-k, and otherwise 0.
func countMembers(v *vertex, s size) float64 {
	return min(float64(v.summary.K), float64(s.seriesCount)/float64(max(s.groupCount, 1)))
}

// modelUpkeep returns the cores that pane closes and corrections take, if the
// summary's part of the shared work is sharedCPU per series and pane.
func modelUpkeep(v *vertex, s size, paneWidth int64, sharedCPU float64, nodeCount int) float64 {
	// The window does not matter: a pane reads its ends, or block headers.
	// The root stands for the shards, whose number grows more slowly than the series.
	series := float64(s.seriesCount)
	perPane := requestCPU*float64(countAskedNodes(v, nodeCount)) + 4e-6*math.Sqrt(series) + series*(accumulateCPU+sharedCPU+modelSketchCPU(v)) +
		partialCellCPU*estimatePartialCells(v, s, nodeCount)*(1+countMembers(v, s))
	// Series churn and late samples, a fifth of the work, do not depend on the pane width.
	return 1000 * perPane * (0.8/float64(paneWidth) + 0.2/float64(topology.PaneWidth))
}

func modelBytes(v *vertex, s size, paneCount int) float64 {
	bytes := float64(cell.EstimateHistoryBytes(v.summary.Merge, max(s.groupCount, 1), paneCount))
	switch cellCount := float64(s.groupCount * paneCount); v.summary.Merge {
	case compiler.MergeTopK, compiler.MergeBottomK:
		bytes += cellCount * 16 * countMembers(v, s)
	case compiler.MergeSketch:
		samples := float64(s.seriesCount) / float64(max(s.groupCount, 1)) * v.window.Seconds() / assumedScrapeInterval
		bytes += cellCount * 8 * min(samples, 300)
	}
	return bytes
}

// modelReadCPU returns the CPU time to read stepCount steps of a need from a source.
func modelReadCPU(from source, needed, maintained size, stepCount int) float64 {
	groups := float64(maintained.groupCount)
	if len(from.derivation.Filter) > 0 {
		groups *= min(float64(needed.seriesCount)/float64(max(maintained.seriesCount, 1)), 1)
	}
	perCell := 4e-9
	if merge := from.summary.Merge; merge == compiler.MergeSketch {
		perCell = 300e-9
	} else if from.summary.K > 0 {
		perCell = 40e-9
	}
	cells := max(groups, float64(needed.groupCount)) * float64(stepCount+from.derivation.Panes+10)
	if from.derivation.Panes > 1 {
		cells *= 3
	}
	return 10e-6 + cells*perCell + float64(needed.groupCount*stepCount)*4e-9
}
