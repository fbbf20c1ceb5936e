package placement

import (
	"math"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/placement/solver"
)

const (
	// The slowdown needs minSlowdownSamples summaries. Its limits keep a workload that
	// the formula does not describe from distorting the prices that are not measured.
	minSlowdownSamples       = 16
	minSlowdown, maxSlowdown = 0.5, 8.0
)

// calibration holds the ratios of measured to modelled values of one formula.
type calibration map[calibrationKey]logRatio

// calibrationKey names a set of similar summaries. One-instance summaries, whose
// costs are mostly fixed, are kept apart.
type calibrationKey struct {
	family   compiler.Fingerprint
	metrics  string
	merge    string
	isPinned bool
	// isRule sets rules apart, which keep their bindings and share their scans.
	isRule bool
}

// logRatio is a weighted geometric mean, which an outlier moves little.
type logRatio struct{ sum, weight float64 }

// The functions below list the sets that predict a summary, the best first.

func listRebuildSets(v *vertex) []calibrationKey {
	return []calibrationKey{{family: v.family, isPinned: v.isPinned}, {metrics: v.metrics, isPinned: v.isPinned}, {isPinned: v.isPinned}}
}

func listDemandSets(d *demand) []calibrationKey {
	sets := listRebuildSets(d.need)
	for i := range sets {
		sets[i].isRule = d.isRule()
	}
	return sets
}

// The summaries of a metric divide one scan, which dominates their upkeep.
func listUpkeepSets(v *vertex) []calibrationKey {
	return append([]calibrationKey{{metrics: v.metrics, merge: v.summary.Merge.String(), isPinned: v.isPinned}}, listRebuildSets(v)[1:]...)
}

// Bytes are exact for most merge functions, so one family says nothing about another.
func listByteSets(v *vertex) []calibrationKey { return listRebuildSets(v)[:1] }

func (c calibration) add(sets []calibrationKey, measured, modelled float64) {
	if measured <= 0 {
		return
	}
	weight, logarithm := math.Sqrt(modelled), math.Log(measured/modelled)
	for _, key := range sets {
		c[key] = logRatio{c[key].sum + weight*logarithm, c[key].weight + weight}
	}
}

func (c calibration) correct(sets []calibrationKey, modelled float64) float64 {
	for _, key := range sets {
		if r, isKnown := c[key]; isKnown {
			return modelled * math.Exp(r.sum/r.weight)
		}
	}
	return modelled
}

type ratio struct{ measured, modelled float64 }

func (r ratio) correct(modelled float64) float64 { return modelled * r.measured / r.modelled }

// reconcile returns the value nearest to modelled that is within a factor of measured.
func reconcile(modelled, measured, factor float64) float64 {
	return min(max(modelled, measured/factor), measured*factor)
}

// measureSlowdown compares the newest panes with the formula. With too few, the last value stays.
func (p *planner) measureSlowdown(entries []*entry, now time.Time) float64 {
	newest, sampleCount, all := calibration{}, 0, []calibrationKey{{}}
	for _, e := range entries {
		if now.Sub(e.sampledAt) < 2*assumedInterval {
			newest.add(all, e.lastUpkeep, modelUpkeep(e.vertex, e.size, e.paneWidth, p.last.planSharing.getCPUPerSeries(e.vertex), p.nodeCount))
			sampleCount++
		}
	}
	if sampleCount < minSlowdownSamples {
		return p.slowdown
	}
	return min(max(newest.correct(all, 1), minSlowdown), maxSlowdown)
}

// calibrateRebuilds compares the formula with all rebuilds that have been measured.
func (r *round) calibrateRebuilds() {
	r.rebuilds = calibration{}
	for _, d := range r.demandOrder {
		if d.rebuildCPU.isKnown() {
			r.rebuilds.add(listDemandSets(d), d.rebuildCPU.getMean(), modelDemandCPU(d, d.need.size, r.nodeCount))
		}
	}
}

// calibrateEntries compares the formulas with the owners' measurements.
func (r *round) calibrateEntries(entries []*entry) {
	r.upkeeps, r.bytes = calibration{}, calibration{}
	for _, e := range entries {
		if e.upkeep.isKnown() {
			r.upkeeps.add(listUpkeepSets(e.vertex), e.upkeep.getMean(), modelUpkeep(e.vertex, e.size, e.paneWidth, r.planSharing.getCPUPerSeries(e.vertex), r.nodeCount))
		}
		// An empty summary has no bytes, and says nothing about those of a group.
		if e.bytes > 0 && e.size.groupCount > 0 {
			r.bytes.add(listByteSets(e.vertex), float64(e.bytes), modelBytes(e.vertex, e.size, e.paneCount))
		}
	}
	r.reads = r.last.compareReads()
}

// compareReads returns the measured and the modelled cores of the round's reads from cells.
func (r *round) compareReads() ratio {
	const prior = 1e-4
	result := ratio{prior, prior}
	for i, d := range r.demands {
		index := r.solution.Sources[i]
		if index == solver.Rebuild {
			continue
		}
		if e := r.candidates[index].entry; e != nil && e.readCPU.isKnown() {
			result.measured += d.rate * e.readCPU.getMean()
			result.modelled += d.rate * r.modelRead(d, d.need.findSource(e.vertex))
		}
	}
	return result
}
