package placement

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	// assumedInterval is the refresh interval of a read that has been seen once.
	assumedInterval = 15 * time.Second
	// minSilence is the shortest time without requests after which a demand is inactive.
	minSilence = 50 * time.Second
	// demandMemory is how long an inactive demand is remembered.
	demandMemory = 15 * time.Minute
	// halfLife applies to every measured average.
	halfLife = 5 * time.Minute
	// maxDemands bounds the planner's memory. Further reads are rebuilt.
	maxDemands = 250_000
	// maxRuleSteps is more than a rule's catch-up reads at once.
	maxRuleSteps = 16
	// minRetainedPanes lets a summary serve instant queries at recent epochs.
	minRetainedPanes = 4
	maxRetainedPanes = 1 << 16
)

// average is a ratio of two exponentially decaying sums.
type average struct {
	total, weight float64
	updatedAt     time.Time
}

func (a *average) add(total, weight float64, now time.Time) {
	decay := math.Exp2(-now.Sub(a.updatedAt).Seconds() / halfLife.Seconds())
	a.total, a.weight, a.updatedAt = a.total*decay+total, a.weight*decay+weight, now
}

func (a *average) isKnown() bool    { return a.weight > 0 }
func (a *average) getMean() float64 { return a.total / a.weight }

// trimmedMean is the mean of the newest samples, without those above outlierFactor
// times their median. Elapsed time includes preemption, which is not the work's cost.
type trimmedMean struct {
	samples []float64
	mean    float64
}

const (
	maxTrimmedSamples = 24
	outlierFactor     = 2.5
)

func (t *trimmedMean) add(sample float64) {
	t.samples = append(slices.Delete(t.samples, 0, max(len(t.samples)+1-maxTrimmedSamples, 0)), sample)
	sorted := slices.Sorted(slices.Values(t.samples))
	total, count := 0.0, 0
	for ; count < len(sorted) && sorted[count] <= outlierFactor*sorted[(len(sorted)-1)/2]; count++ {
		total += sorted[count]
	}
	t.mean = total / float64(count)
}

func (t *trimmedMean) isKnown() bool    { return len(t.samples) > 0 }
func (t *trimmedMean) getMean() float64 { return t.mean }

// grid is a pane width in milliseconds and a number of panes.
type grid struct {
	paneWidth int64
	paneCount int
}

func (g grid) getHistory() int64 { return g.paneWidth * int64(g.paneCount) }

// covers reports whether cells on g include those on needed.
func (g grid) covers(needed grid) bool {
	return needed.paneWidth%g.paneWidth == 0 && g.getHistory() >= needed.getHistory()
}

// newGrid rounds the pane count up by at most 1/16, so that similar reads share a grid.
func newGrid(paneWidth, history int64) grid {
	count := max(int(min((history+paneWidth-1)/paneWidth, 2*maxRetainedPanes)), minRetainedPanes)
	unit := max(1<<max(bits.Len(uint(count))-5, 0), minRetainedPanes)
	return grid{paneWidth, (count + unit - 1) / unit * unit}
}

// findUsageGrid returns the grid that serves the reads, if one is allowed.
func findUsageGrid(usage summary.Usage) (grid, bool) {
	if usage.PaneWidth < topology.PaneWidth {
		return grid{}, false
	}
	// The step count is steadier than the age, which varies with the watermark's lag.
	needed := newGrid(usage.PaneWidth, max(usage.MaxAge+usage.PaneWidth, int64(usage.StepCount)*usage.PaneWidth)+usage.PaneWidth)
	return needed, needed.paneCount <= maxRetainedPanes
}

type demandKey struct {
	fingerprint compiler.Fingerprint
	grid
}

// demand is the stream of reads of one need on one grid.
type demand struct {
	need *vertex
	grid
	stepCount   int
	isRecurring bool
	// requests is in requests per second, and intervals in seconds between reports.
	requests, intervals average
	reportCount         int
	requestedAt         time.Time
	// offeredAt is when a summary could first enter the plan for the demand.
	offeredAt time.Time
	// rebuildCPU and rebuildLatency are in seconds per whole rebuild.
	rebuildCPU, rebuildLatency average
}

// addUsage ignores the times of the rebuilds unless isReliable.
func (d *demand) addUsage(usage summary.Usage, isReliable bool, now time.Time) {
	if usage.RequestCount > 0 {
		interval := assumedInterval
		if d.reportCount++; d.reportCount > 1 {
			interval = now.Sub(d.requestedAt)
		}
		d.requests.add(float64(usage.RequestCount), interval.Seconds(), now)
		// Weighting by length keeps bursts of requests from shortening the mean.
		d.intervals.add(interval.Seconds()*interval.Seconds(), interval.Seconds(), now)
		d.stepCount, d.isRecurring, d.requestedAt = usage.StepCount, usage.Recurring, now
	}
	if usage.RebuildCount == 0 && usage.SeriesCount > 0 {
		d.need.countedSeries = usage.SeriesCount
	}
	// The cost of a few uncovered steps says little about a whole rebuild.
	if usage.RebuildCount > 0 && 2*usage.RebuiltSteps > usage.RebuildCount*d.stepCount {
		if isReliable {
			d.rebuildCPU.add(usage.RebuildCPU.Seconds(), float64(usage.RebuildCount), now)
			d.rebuildLatency.add(usage.RebuildLatency.Seconds(), float64(usage.RebuildCount), now)
		}
		d.need.size = size{seriesCount: usage.SeriesCount, groupCount: usage.GroupCount, measuredAt: now}
	}
}

// isRule reports that the demand reads one step at each pane close, or a few to catch up.
// Its rebuild is then the same work as a pane close, so a summary of its own saves nothing.
func (d *demand) isRule() bool { return d.isRecurring && d.stepCount <= maxRuleSteps }

// isActive reports whether more requests are expected. A read that ends near
// the watermark is assumed to repeat; one of the past has to repeat first.
func (d *demand) isActive(now time.Time) bool {
	if d.reportCount < 2 && d.paneCount > 2*d.stepCount+minRetainedPanes {
		return false
	}
	return now.Sub(d.requestedAt).Seconds() < max(minSilence.Seconds(), 3*d.intervals.getMean())
}

// findGrid returns the grid on which from must be maintained to serve d.
func (d *demand) findGrid(from source) (grid, bool) {
	if from.derivation.Panes <= 1 {
		return d.grid, true
	}
	width := from.derivation.PaneWidth
	needed := newGrid(width, d.getHistory()+int64(from.derivation.Panes-1)*width)
	return needed, d.paneWidth%width == 0 && width >= topology.PaneWidth && needed.paneCount <= maxRetainedPanes
}
