package placement

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/tenant"
	"panedb/internal/work"
)

// Costs of work are in seconds, and their rates in cores. All come from counted work.
const (
	// placementOverhead, in cores, is the fixed work of the advances of one live summary.
	placementOverhead = 0.5e-3 / 15
	// minCoresPerByte prices memory even within the budget, since the page cache could
	// use it. It is a little under the ratio in common machines, 4 GiB per core.
	minCoresPerByte = 0.2 / (1 << 30)
	// A read that costs over latencyThreshold endangers the latency target, since the
	// panels of a dashboard refresh together. It pays the excess, up to maxExcess, thrice.
	latencyThreshold = 3e-3
	maxExcess        = 25e-3
	// estimatorCacheBytes bounds each of the two caches of an estimator.
	estimatorCacheBytes = 64 << 20
)

// estimator predicts the sizes and costs of summaries. It is safe for concurrent use.
type estimator struct {
	// getMemoryShare is Config.GetMemoryShare.
	getMemoryShare            func(tenant.ID) float64
	summaries                 Summaries
	evaluator                 Evaluator
	partitionLabel            string
	nodeCount, partitionCount atomic.Int64

	statistics *budget.Cache[string, *statistics]
	samplings  singleflight.Group
	profiles   *budget.Cache[compiler.Fingerprint, *profile]
}

func newEstimator(config Config, partitionLabel string) *estimator {
	e := &estimator{
		summaries: config.Summaries, evaluator: config.Evaluator, partitionLabel: partitionLabel, getMemoryShare: config.GetMemoryShare,
		// The budget must not evict statistics, since they bound the scans that fill it.
		statistics: budget.NewCache[string, *statistics](nil, "placement", min(estimatorCacheBytes, config.Budget.GetLimit()/64)),
		profiles:   budget.NewCache[compiler.Fingerprint, *profile](config.Budget, "placement", estimatorCacheBytes),
	}
	e.nodeCount.Store(1)
	return e
}

// profile is what placement derives from the text of a summary.
type profile struct {
	summary     compiler.Summary
	fingerprint compiler.Fingerprint
	// sourceGrouped is summary.GroupBySourceLabels.
	sourceGrouped compiler.Summary
	// populations is parallel to the selectors. scanKey joins their keys.
	populations []population
	scanKey     string
	isPinned    bool
	// listGeneralizations returns the summaries that the compiler can derive this one from, itself first.
	listGeneralizations func() []generalization
	size                atomic.Pointer[size]
}

type generalization struct {
	summary    compiler.Summary
	derivation compiler.Derivation
}

// size is estimated from samples.
type size struct {
	// metricSeries ignores the matchers that seriesCount applies.
	seriesCount, metricSeries, groupCount float64
	labelBytes                            float64
	samples                               []*statistics
}

func (e *estimator) getProfile(target compiler.Summary) *profile {
	fingerprint := target.Fingerprint()
	// A tenant can choose a text whose fingerprint equals that of another tenant's summary.
	if cached, found := e.profiles.Get(fingerprint); found && cached.summary.Equal(target) {
		return cached
	}
	p := &profile{summary: target, fingerprint: fingerprint, sourceGrouped: target.GroupBySourceLabels()}
	_, p.isPinned = target.PinnedValues(e.partitionLabel)
	for i, selector := range target.Selectors() {
		p.populations = append(p.populations, findPopulation(target.Tenant, selector.LabelMatchers, e.partitionLabel))
		p.scanKey += p.populations[i].key
	}
	p.listGeneralizations = sync.OnceValue(func() (list []generalization) {
		for _, candidate := range compiler.Candidates(target) {
			// A summary of all instances has another owner.
			if derivation, _ := compiler.Derive(target, candidate); !p.isPinned || len(derivation.Filter) == 0 {
				list = append(list, generalization{candidate, derivation})
			}
		}
		return list
	})
	e.profiles.Put(fingerprint, p, int64(1024+8*target.MeasureTextBytes()))
	return p
}

func (p *profile) keepsLabel(name string) bool {
	return p.summary.Merge == compiler.MergeRows || slices.Contains(p.summary.Grouping, name) != p.summary.Without
}

// hasTrimmedRows reports whether compiler.RestLabel replaces the labels outside the grouping.
func (p *profile) hasTrimmedRows() bool {
	return p.summary.Merge == compiler.MergeRows && len(p.summary.Grouping) > 0
}

// thresholdSelectivity is the share of rows that are assumed to pass a comparison, until tiles show it.
const thresholdSelectivity = 0.02

func (p *profile) hasThreshold() bool {
	return p.summary.Merge == compiler.MergeRows && slices.ContainsFunc(p.listGeneralizations(), func(g generalization) bool { return g.derivation.Threshold != nil })
}

// getSize returns the size of a summary by the present statistics. A metric without any counts as empty.
func (e *estimator) getSize(p *profile) size {
	result := size{groupCount: 1, samples: make([]*statistics, len(p.populations))}
	for i, population := range p.populations {
		result.samples[i], _ = e.statistics.Get(population.key)
	}
	if cached := p.size.Load(); cached != nil && slices.Equal(cached.samples, result.samples) {
		return *cached
	}
	for i, selector := range p.summary.Selectors() {
		if sample := result.samples[i]; sample != nil {
			seriesCount, groupCount, labelBytes := sample.estimateSize(selector.LabelMatchers, p)
			result.seriesCount += seriesCount
			result.metricSeries += sample.totalCount
			result.groupCount, result.labelBytes = max(result.groupCount, groupCount), max(result.labelBytes, labelBytes)
		}
	}
	if p.hasTrimmedRows() {
		const restLabelBytes = float64(2 + len(compiler.RestLabel) + 16)
		result.labelBytes += restLabelBytes
	}
	if p.hasThreshold() {
		result.groupCount = max(result.groupCount*thresholdSelectivity, 1)
	}
	p.size.Store(&result)
	return result
}

func (p *profile) getShape(s size) cell.Shape {
	return cell.Shape{Spec: cell.Spec{Merge: p.summary.Merge, K: p.summary.K}, GroupCount: s.groupCount, SeriesPerGroup: s.seriesCount / s.groupCount, LabelBytes: s.labelBytes}
}

// boundTableBytes predicts the size of a table, as if each computed label had as many values as its sources. Scans are batched by it.
func (e *estimator) boundTableBytes(p *profile, stepCount int) int64 {
	if !slices.Equal(p.sourceGrouped.Grouping, p.summary.Grouping) {
		p = e.getProfile(p.sourceGrouped)
	}
	return p.getShape(e.getSize(p)).EstimateTableBytes(stepCount)
}

// countOperatorWork returns the work on the series of a summary, whose samples begin at
// oldestTime. A summary that cannot be evaluated has none.
func (e *estimator) countOperatorWork(p *profile, seriesCount float64, steps matrix.Steps, oldestTime int64, isRecurring bool) work.Counts {
	counts, _ := e.evaluator.EstimateWork(operator.Request{Summary: p.summary, Steps: steps, Recurring: isRecurring}, int(seriesCount), oldestTime)
	return counts
}

// countCellWork returns the work of creating, sending and merging the nodes' partial cells, with labelBytes for each group.
func (e *estimator) countCellWork(p *profile, s size, paneCount int, labelBytes float64) work.Counts {
	const encodedCellBytes = 12
	// A group has a partial cell on each node that holds any of its series.
	groups, nodeCount := s.groupCount, float64(e.nodeCount.Load())
	if !p.isPinned && !p.keepsLabel(e.partitionLabel) {
		groups = max(groups, nodeCount*groups*s.seriesCount/(nodeCount*groups+s.seriesCount))
	}
	cells := groups * float64(paneCount) * (1 + p.getShape(s).CountCellItems())
	return work.Counts{
		work.GroupsCreated: int64(3 * groups), work.CellsMerged: int64(2 * cells),
		work.BytesSent: int64((labelBytes*groups + encodedCellBytes*cells) * (1 - 1/nodeCount)),
	}
}

// estimateScan returns the cost of computing a summary on a grid from samples that cover it.
func (e *estimator) estimateScan(p *profile, s size, g grid) float64 {
	return e.estimateSteps(p, s, matrix.Steps{Interval: g.paneWidth, Count: g.paneCount}, math.MinInt64)
}

// estimateSteps returns the cost of computing steps from samples that begin at oldestTime.
func (e *estimator) estimateSteps(p *profile, s size, steps matrix.Steps, oldestTime int64) float64 {
	counts := e.countOperatorWork(p, s.seriesCount, steps, oldestTime, false)
	counts.Add(e.countCellWork(p, s, steps.Count-steps.CountThrough(oldestTime), s.labelBytes))
	if !p.isPinned {
		counts[work.Calls], counts[work.IndexSearches] = e.nodeCount.Load(), e.partitionCount.Load()*int64(len(p.populations))
	}
	return counts.GetCost().Seconds()
}

// estimatePane returns the cost of one pane close of a summary, and that of
// the scan of its metrics, which all their live summaries share.
func (e *estimator) estimatePane(p *profile, s size, paneWidth int64) (ownCost, scanCost float64) {
	pane := matrix.Steps{Interval: paneWidth, Count: 1}
	own, whole, scan := e.countOperatorWork(p, s.seriesCount, pane, math.MinInt64, true), e.countOperatorWork(p, s.metricSeries, pane, math.MinInt64, true), work.Counts{}
	for _, kind := range []work.Kind{work.SeriesScanned, work.BatchesScanned, work.SamplesDecoded} {
		own[kind], scan[kind] = 0, whole[kind]
	}
	own.Add(e.countCellWork(p, s, 1, 0))
	return own.GetCost().Seconds(), scan.GetCost().Seconds()
}

// estimateRead returns the cost of reading stepCount steps of a demand from the tiles of source.
func estimateRead(d *pricedDemand, source *candidate, derivation compiler.Derivation, stepCount int) float64 {
	const cellsPerRow = 16 // for locating a row
	groups := max(source.size.groupCount*min(d.size.seriesCount/max(source.size.seriesCount, 1), 1), d.size.groupCount)
	cells := groups * float64(stepCount+derivation.Panes+cellsPerRow) * (1 + source.getShape(source.size).CountCellItems())
	return work.Counts{work.CellsMerged: int64(cells)}.GetCost().Seconds()
}

// addLatencyPenalty returns the price of one read of that cost.
func addLatencyPenalty(cost float64) float64 {
	return cost + 2*min(max(cost-latencyThreshold, 0), maxExcess)
}
