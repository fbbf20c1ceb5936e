package placement

import (
	"cmp"
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	// probeLifetime is the age at which the size of a summary is measured again.
	probeLifetime = 30 * time.Minute
	// probeRetryInterval follows a probe that could not read every partition.
	probeRetryInterval = 10 * time.Second
	// minProbePotential, in cores, is the rebuild cost below which sharing is not explored.
	minProbePotential = 10 * placementOverhead
	maxProbeBatch     = 96
)

// probe is the outcome of evaluating one step of a summary that is not built.
// It applies to every summary of the same shape.
type probe struct {
	size
	// failure is the error text if the summary cannot be evaluated, or is too large.
	failure string
	// retryAt is when the shape is probed again.
	retryAt time.Time
}

// getSize returns the best knowledge of a summary's size.
func (p *planner) getSize(v *vertex) size {
	// A rebuild or an owner has seen all the groups of a range, and a probe only those of one step.
	probed := p.probes[v.shape]
	if probed.failure != "" || v.size.isKnown() && probed.measuredAt.Sub(v.size.measuredAt) < probeLifetime {
		return v.size
	}
	return probed.size
}

// listDueProbes returns the summaries of unknown or old size that are worth a probe.
func (r *round) listDueProbes(now time.Time) (due []*vertex) {
	for v, o := range r.offers {
		// A summary of all instances is the most expensive to probe, and a few one-instance reads cannot pay for it.
		whole := size{seriesCount: r.metricSeries[v.metrics]}
		if !v.isPinned && !o.hasUnpinnedNeed && o.potential < modelUpkeep(v, whole, topology.PaneWidth, scanCPU+windowCPU, r.nodeCount) {
			continue
		}
		isWorthwhile := o.isAwaited || o.isExact && (!r.hasBacklog || !v.isPinned && o.potential > minProbePotential) || r.mode == ModeAuto && o.needCount > 1 && (o.potential > minProbePotential || o.unsizedCount > 1)
		// Groupings are united by their probed sizes, so a wide summary is probed even if it is built.
		if (isWorthwhile && now.Sub(v.size.measuredAt) > probeLifetime || o.isWide && o.needCount > 0) && !now.Before(r.probes[v.shape].retryAt) {
			due = append(due, v)
		}
	}
	return due
}

// listProbes returns the next batch: shared summaries, then awaited ones, then those that could save the most.
func (p *planner) listProbes(now time.Time) []compiler.Summary {
	if p.mode == ModeRebuildAll {
		return nil
	}
	due, offers := p.last.listDueProbes(now), p.last.offers
	getRank := func(v *vertex) int {
		switch {
		case v.isPinned:
			return 3
		case offers[v].isShared():
			return 0
		case offers[v].isAwaited:
			return 1
		}
		return 2
	}
	slices.SortFunc(due, func(a, b *vertex) int {
		return cmp.Or(getRank(a)-getRank(b), cmp.Compare(offers[b].getUrgency(), offers[a].getUrgency()), cmp.Compare(a.fingerprint, b.fingerprint))
	})
	var batch []compiler.Summary
	isListed := map[string]bool{}
	for _, v := range due {
		if len(batch) < maxProbeBatch && getRank(v) == getRank(due[0]) && !isListed[v.shape] {
			batch, isListed[v.shape] = append(batch, v.summary), true
		}
	}
	return batch
}

// getUrgency orders probes. A read of unknown size counts as one that misses its latency target.
func (o *offer) getUrgency() float64 {
	return o.potential + float64(o.unsizedCount)*maxExcess/assumedInterval.Seconds()
}

func (p *planner) addProbe(probed compiler.Summary, measured summary.Measurement, now time.Time) {
	shape := getShape(probed)
	result := probe{size: size{measured.SeriesCount, measured.GroupCount, now}, retryAt: now.Add(probeLifetime)}
	if measured.Err != nil {
		if _, kind := errid.From(measured.Err); kind == errid.Limit || kind == errid.Execution {
			result.failure = measured.Err.Error()
		} else {
			result = p.probes[shape]
			result.retryAt = now.Add(probeRetryInterval)
		}
	}
	p.hasNews = p.hasNews || result.isKnown() && !p.probes[shape].isKnown()
	p.probes[shape] = result
}
