package condition

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// InputResult describes the inputs of one rule. Rules share its parts, so the caller must not modify them.
type InputResult struct {
	// Inputs has each selector of the rule, and of the recording rules below it, unless it has a fixed time.
	Inputs []Input
	Err    error
}

// Input is the incomplete series of one selector, within the lateness window.
type Input struct {
	Selector string
	// These are as in compiler.Input. MinAge has been added to all times of Groups, so that they compare with step times.
	MinAge, MaxAge, WindowAge int64
	// Groups holds the groups with a gap or an end. A row depends only on the group with its GetGroupKey.
	Groups      map[uint64]*Group
	GetGroupKey func(row labels.Labels) uint64
}

// Group is the series of a selector that agree in the labels that reach a row.
type Group struct {
	Labels labels.Labels
	// SeriesCount may be minutes old, and is at least that of any Gap. In a group that has
	// an instance, or under minCountedSeries, it is only that lower bound.
	inputs.Group
}

// Gap is a time in which some series lack samples.
type Gap = inputs.Gap

const (
	// minCountedSeries is the size from which a share of a group's series can be negligible.
	minCountedSeries = 32
	// Groups are counted again after maxCountAge milliseconds, or once their source has changed by 1/recountDivisor.
	maxCountAge, recountDivisor = 300_000, 32
)

// groupSizes holds, by their keys, the sizes of the large groups of a grouping at one watermark.
type groupSizes struct {
	watermark         int64
	sourceSeriesCount int
	byKey             map[uint64]int
}

// ReadInputs returns the inputs of each of rules. It reports stale markers from minEndTime on.
func (r *Reader) ReadInputs(ctx context.Context, published topology.Published, rules []*ruleset.Rule, minEndTime int64) []InputResult {
	current, groups := r.getCatalog(), map[*grouping]map[uint64]*Group{}
	var pending []*grouping
	for _, rule := range rules {
		prepared := current.getCondition(rule)
		for i, member := range prepared.groupings {
			if _, isListed := groups[member]; !isListed && !prepared.selectors[i].HasTime {
				groups[member], pending = nil, append(pending, member)
			}
		}
	}
	// A second round counts the groups whose sizes the first has shown to be outdated.
	for len(pending) > 0 && published.Watermark != 0 {
		batch := gapBatch{published: published, minEndTime: minEndTime, requestIndexes: map[*inputs.Source]int{}, members: map[reportIndex][]*grouping{}}
		for _, member := range pending {
			batch.addGrouping(member)
		}
		reports, err := r.environment.Config.Summaries.ListGaps(work.WithMeter(ctx, &r.InputWork), published.Epoch, batch.requests)
		if err != nil {
			return slices.Repeat([]InputResult{{Err: err}}, len(rules))
		}
		pending = batch.acceptReports(reports, groups)
	}
	results := make([]InputResult, len(rules))
	for i, rule := range rules {
		prepared := current.getCondition(rule)
		for index, member := range prepared.groupings {
			if ages := prepared.selectors[index]; !ages.HasTime {
				results[i].Inputs = append(results[i].Inputs, Input{member.text, ages.MinAge, ages.MaxAge, ages.WindowAge, groups[member], member.getGroupKey})
			}
		}
	}
	return results
}

// gapBatch is the requests for some groupings. Those of one source share a request, and if they can a report.
type gapBatch struct {
	published      topology.Published
	minEndTime     int64
	requests       []inputs.GapRequest
	requestIndexes map[*inputs.Source]int
	members        map[reportIndex][]*grouping
}

type reportIndex struct{ request, report int }

func (b *gapBatch) addGrouping(member *grouping) {
	if _, found := b.requestIndexes[member.source]; !found {
		b.requestIndexes[member.source] = len(b.requests)
		window := inputs.TimeRange{MinTime: b.published.GetSettledTime() + 1, MaxTime: b.published.Watermark}
		b.requests = append(b.requests, inputs.GapRequest{Source: *member.source, Window: window})
	}
	sizes := member.sizes.Load()
	needed := inputs.ReportRequest{Projection: member.projection, MinEndTime: b.minEndTime}
	needed.CountsSeries = !member.Keys.Contains(topology.DefaultPartitionLabel) && (sizes == nil || b.published.Watermark-sizes.watermark > maxCountAge)
	if !member.Keys.IsFinite && len(member.Keys.Names) == 0 { // No other series can succeed an ended one in its group.
		needed.MinEndTime = math.MaxInt64
	}
	request := &b.requests[b.requestIndexes[member.source]]
	index := reportIndex{b.requestIndexes[member.source], slices.IndexFunc(request.Reports, needed.Equal)}
	if index.report < 0 {
		index.report, request.Reports = len(request.Reports), append(request.Reports, needed)
	}
	b.members[index] = append(b.members[index], member)
}

// acceptReports sets the groups of each grouping. It returns those that must be counted.
func (b *gapBatch) acceptReports(reports [][]inputs.Report, groups map[*grouping]map[uint64]*Group) (outdated []*grouping) {
	for index, members := range b.members {
		report, isCounted := reports[index.request][index.report], b.requests[index.request].Reports[index.report].CountsSeries
		parts := newLabelIndex(report.Groups)
		for _, member := range members {
			sizes := member.sizes.Load()
			if isCounted {
				sizes = &groupSizes{b.published.Watermark, report.SeriesCount, member.countSeries(parts)}
				member.sizes.Store(sizes)
			} else if sizes != nil && max(report.SeriesCount-sizes.sourceSeriesCount, sizes.sourceSeriesCount-report.SeriesCount) > report.SeriesCount/recountDivisor {
				member.sizes.Store(nil)
				outdated = append(outdated, member)
			}
			groups[member] = member.buildGroups(parts, sizes)
		}
	}
	return outdated
}

func (g *grouping) getGroupKey(row labels.Labels) uint64 {
	var buffer [256]byte
	if g.Keys.IsFinite {
		return xxh3.Hash(row.BytesWithLabels(buffer[:0], g.keyNames...))
	}
	return xxh3.Hash(row.BytesWithoutLabels(buffer[:0], g.keyNames...))
}

// countSeries returns groupSizes.byKey.
func (g *grouping) countSeries(parts *labelIndex[*inputs.Group]) map[uint64]int {
	all, large := map[uint64]int{}, map[uint64]int{}
	for series, part := range parts.iterateMatches(g.selector) {
		key := g.getGroupKey(series)
		if all[key] += part.SeriesCount; all[key] >= minCountedSeries {
			large[key] = all[key]
		}
	}
	return large
}

// buildGroups returns Input.Groups. sizes may be nil.
func (g *grouping) buildGroups(parts *labelIndex[*inputs.Group], sizes *groupSizes) map[uint64]*Group {
	groups := map[uint64]*Group{}
	for series, part := range parts.iterateMatches(g.selector) {
		if len(part.Gaps)+len(part.Ends) == 0 {
			continue
		}
		key := g.getGroupKey(series)
		if groups[key] == nil {
			groups[key] = &Group{Labels: series.MatchLabels(g.Keys.IsFinite, g.keyNames...)}
		}
		groups[key].Merge(part, g.MinAge)
	}
	for key, group := range groups {
		group.Normalize()
		if sizes != nil {
			group.SeriesCount = sizes.byKey[key]
		}
		for _, gap := range group.Gaps {
			group.SeriesCount = max(group.SeriesCount, gap.Count)
		}
	}
	return groups
}
