package condition

import (
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

// Counting the series of all groups would read every label at every epoch. Sizes matter in only two kinds of group: in a
// large one, a small share can be negligible, and in a stalled one, it matters whether any series is still current.
const (
	// minLargeSeries is the size of the smallest large group.
	minLargeSeries = 32
	// Those are counted again every maxLargeAge milliseconds, or once their source has changed by 1/recountDivisor.
	// All groupings of a source do so at one pane, whether they have a gap or not, and so share its labels.
	maxLargeAge, recountDivisor = 300_000, 32
	// A source of minCostlySeries is counted at most at every other pane. If it has no large group, its groups
	// are very many, and all are counted again only after it has grown by half.
	minCostlySeries = 1 << 14
	// A stalled group has a gap that has been open for minStalledAge milliseconds, and may have no current series. Its size is at most that old.
	minStalledAge = 3 * topology.PaneWidth
)

// groupSizes holds the sizes of some groups of a grouping. It is safe for concurrent use.
type groupSizes struct {
	mutex          sync.Mutex
	large, stalled census
}

// census is the sizes of groups, by their keys, at one watermark. It is immutable.
type census struct {
	watermark         int64
	sourceSeriesCount int
	byKey             map[uint64]int
}

// countRequest asks for the sizes of the groups in scope, of which those with stalledKeys are stalled.
type countRequest struct {
	scope       *compiler.KeySet
	stalledKeys []uint64
}

// setSizes sets the SeriesCount of groups. It returns a request if some are outdated.
func (g *grouping) setSizes(groups map[uint64]*Group, watermark int64, sourceSeriesCount int) *countRequest {
	g.sizes.mutex.Lock()
	large, stalled := g.sizes.large, g.sizes.stalled
	g.sizes.mutex.Unlock()
	var request countRequest
	var stalledLabels []labels.Labels
	isStalledKnown := true
	for key, group := range groups {
		group.SeriesCount = large.byKey[key]
		if g.isStalled(group, watermark) {
			request.stalledKeys, stalledLabels = append(request.stalledKeys, key), append(stalledLabels, group.Labels)
			group.SeriesCount = stalled.byKey[key]
			isStalledKnown = isStalledKnown && group.SeriesCount > 0 && watermark-stalled.watermark <= minStalledAge
		}
		for _, gap := range group.Gaps {
			group.SeriesCount = max(group.SeriesCount, gap.Count)
		}
	}
	growth := sourceSeriesCount - large.sourceSeriesCount
	phase := int64(xxh3.HashString(g.getSourceKey()) % maxLargeAge)
	isLargeKnown := (watermark+phase)/maxLargeAge <= (large.watermark+phase)/maxLargeAge && max(growth, -growth) <= sourceSeriesCount/recountDivisor
	if len(large.byKey) == 0 && large.sourceSeriesCount > minCostlySeries {
		isLargeKnown = growth <= large.sourceSeriesCount/2
	}
	switch {
	case g.hasSingleSeries() || g.isUncounted || len(groups) == 0 && sourceSeriesCount <= minCostlySeries:
		return nil
	case !isLargeKnown && !g.Keys.Contains(topology.DefaultPartitionLabel) && (sourceSeriesCount <= minCostlySeries || watermark-large.watermark > topology.PaneWidth):
		return &request
	case !isStalledKnown && (sourceSeriesCount <= minCostlySeries || watermark-stalled.watermark >= minStalledAge-topology.PaneWidth):
		request.scope = chooseScope(listScopeNames(g.Keys), stalledLabels)
		return &request
	}
	return nil
}

// isStalled takes a group with its size as a large one, or 0. That size is not off by half.
func (g *grouping) isStalled(group *Group, watermark int64) bool {
	openCount, hasOldGap := 0, false
	for _, gap := range group.Gaps {
		if gap.End == 0 {
			openCount, hasOldGap = openCount+gap.Count, hasOldGap || gap.Due-g.MinAge <= watermark-minStalledAge
		}
	}
	return hasOldGap && 2*openCount > group.SeriesCount
}

// storeSizes takes the answer to request.
func (g *grouping) storeSizes(request *countRequest, parts []seriesPart, watermark int64, sourceSeriesCount int) {
	all, large, stalled := map[uint64]int{}, map[uint64]int{}, map[uint64]int{}
	for _, part := range parts {
		key := g.getGroupKey(part.labels)
		if all[key] += part.value.SeriesCount; all[key] >= minLargeSeries {
			large[key] = all[key]
		}
	}
	for _, key := range request.stalledKeys {
		stalled[key] = all[key]
	}
	g.sizes.mutex.Lock()
	defer g.sizes.mutex.Unlock()
	if g.sizes.stalled = (census{watermark, sourceSeriesCount, stalled}); request.scope == nil {
		g.sizes.large = census{watermark, sourceSeriesCount, large}
	}
}
