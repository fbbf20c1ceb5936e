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
	// IsRecorded reports that the selector accepts a recorded name, and IsAlerts that it names the series of alert rules.
	IsRecorded, IsAlerts bool
	// These are as in compiler.Input. MinAge has been added to all times of Groups, so that they compare with step times.
	MinAge, MaxAge, WindowAge int64
	// Groups holds the groups with a gap or an end. A row depends only on the group with its GetGroupKey.
	Groups      map[uint64]*Group
	GetGroupKey func(row labels.Labels) uint64
}

// Group is the series of a selector that agree in the labels that reach a row.
type Group struct {
	Labels labels.Labels
	// SeriesCount is at least that of any Gap. It is counted in a group with a gap that has been open for
	// minStalledAge, and less often in a group without an instance that has minLargeSeries.
	inputs.Group
}

// Gap is a time in which some series lack samples.
type Gap = inputs.Gap

// ReadInputs returns the inputs of each of rules. It reports stale markers from minEndTime on.
func (r *Reader) ReadInputs(ctx context.Context, published topology.Published, rules []*ruleset.Rule, minEndTime int64) []InputResult {
	current, groups := r.getCatalog(), map[*grouping]map[uint64]*Group{}
	pending := map[*grouping]*countRequest{}
	for _, rule := range rules {
		prepared := current.getCondition(rule)
		for i, member := range prepared.groupings {
			if !prepared.selectors[i].HasTime {
				pending[member] = nil
			}
		}
	}
	// A second round counts the groups whose sizes the first has shown to be outdated.
	for len(pending) > 0 && published.Watermark != 0 {
		batch := gapBatch{published: published, minEndTime: minEndTime, counts: pending, requestIndexes: map[*inputs.Source]int{}, members: map[reportIndex][]*grouping{}}
		for member := range pending {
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
				results[i].Inputs = append(results[i].Inputs, Input{member.text, member.isRecorded, member.isAlerts(), ages.MinAge, ages.MaxAge, ages.WindowAge, groups[member], member.getGroupKey})
			}
		}
	}
	return results
}

// gapBatch is the requests for some groupings. Those of one source share a request, and if they can a report.
type gapBatch struct {
	published      topology.Published
	minEndTime     int64
	counts         map[*grouping]*countRequest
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
	needed := inputs.ReportRequest{Projection: member.projection, MinEndTime: b.minEndTime}
	if count := b.counts[member]; count != nil {
		needed.CountsSeries, needed.CountedKeys = true, count.scope
	}
	if member.hasSingleSeries() { // No other series can succeed an ended one in its group.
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
func (b *gapBatch) acceptReports(reports [][]inputs.Report, groups map[*grouping]map[uint64]*Group) map[*grouping]*countRequest {
	outdated := map[*grouping]*countRequest{}
	for index, members := range b.members {
		report := reports[index.request][index.report]
		parts := newLabelIndex(report.Groups)
		for _, member := range members {
			count := b.counts[member]
			if count != nil {
				member.storeSizes(count, parts, b.published.Watermark, report.SeriesCount)
			}
			groups[member] = member.buildGroups(parts)
			if next := member.setSizes(groups[member], b.published.Watermark, report.SeriesCount); next != nil && count == nil {
				outdated[member] = next
			}
		}
	}
	return outdated
}

// hasSingleSeries reports that every label of a series reaches the rows.
func (g *grouping) hasSingleSeries() bool { return !g.Keys.IsFinite && len(g.Keys.Names) == 0 }

func (g *grouping) isAlerts() bool {
	return g.metricName == ruleset.AlertsMetric || g.metricName == ruleset.ForStateMetric
}

func (g *grouping) getGroupKey(row labels.Labels) uint64 {
	var buffer [256]byte
	if g.Keys.IsFinite {
		return xxh3.Hash(row.BytesWithLabels(buffer[:0], g.keyNames...))
	}
	return xxh3.Hash(row.BytesWithoutLabels(buffer[:0], g.keyNames...))
}

// buildGroups returns Input.Groups.
func (g *grouping) buildGroups(parts *labelIndex[*inputs.Group]) map[uint64]*Group {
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
	for _, group := range groups {
		group.Normalize()
	}
	return groups
}
