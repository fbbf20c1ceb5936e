package recording

import (
	"context"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// maxSearchDuration bounds isUnread. Its result only spares a deletion the wait, so heavy rules must not delay the reply.
const maxSearchDuration = 5 * time.Second

// deletionReach relates a deletion to the unstored steps. It follows from the selectors alone, so no new series invalidates it.
type deletionReach struct {
	// matcherSets is the selectors of the deletion without protectedMetrics, and pointSelectors their part for recorded names.
	matcherSets, pointSelectors [][]*labels.Matcher
	// minTime is the oldest time at which an unstored step can read or record a selected series.
	minTime int64
	// isNear is false if the deletion ends so long before minTime that no node's cached boundaries can matter.
	isNear bool
	// readers and recorders hold the rules with such a step through the deletion's watermark.
	readers, recorders []*ruleset.Rule
	// isRestoring reports that the cluster has no watermark yet, and so no stored step.
	isRestoring bool
}

func (r deletionReach) hasAwaitedRules() bool {
	return len(r.readers)+len(r.recorders) > 0 || r.isRestoring
}

func (r deletionReach) listAwaitedNames() (names []string) {
	for _, member := range slices.Concat(r.readers, r.recorders) {
		names = append(names, member.Name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// listUnreadSelectors returns the part of matcherSets whose metrics no awaited rule reads or records, or nil if no rule is awaited.
func (r deletionReach) listUnreadSelectors() (selectors []string) {
	var awaited [][]*labels.Matcher
	for _, member := range r.readers {
		awaited = append(awaited, member.Selectors...)
	}
	for _, member := range r.recorders {
		awaited = append(awaited, []*labels.Matcher{ruleset.NewNameMatcher(member.Name)})
	}
	for index := 0; len(awaited) > 0 && index < len(r.matcherSets); index++ {
		if unread := excludeMetrics(r.matcherSets[index], awaited); unread != nil {
			selectors = append(selectors, ruleset.FormatSelector(unread))
		}
	}
	return selectors
}

// excludeMetrics returns matchers without the metrics in which they intersect any of selectors, or nil if it finds no other metric.
func excludeMetrics(matchers []*labels.Matcher, selectors [][]*labels.Matcher) []*labels.Matcher {
	// The empty pattern excludes no metric, and gives the result a key that differs from that of matchers.
	patterns := []string{""}
	for _, selector := range selectors {
		if len(ruleset.IntersectSelectors([][]*labels.Matcher{matchers}, [][]*labels.Matcher{selector})) == 0 {
			continue
		}
		index := slices.IndexFunc(selector, func(m *labels.Matcher) bool {
			return m.Name == model.MetricNameLabel && (m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp)
		})
		if index < 0 || !rewrite.IsWildcard(matchers) {
			return nil
		} else if selector[index].Type == labels.MatchEqual {
			patterns = append(patterns, regexp.QuoteMeta(selector[index].Value))
		} else {
			patterns = append(patterns, "(?:"+selector[index].Value+")")
		}
	}
	excluded, err := labels.NewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, strings.Join(slices.Compact(slices.Sorted(slices.Values(patterns))), "|"))
	if err != nil {
		return nil
	}
	return append(slices.Clip(matchers), excluded)
}

// getMinWatermark returns the first watermark at which the awaited rules can be stored through that of deletion.
func (r deletionReach) getMinWatermark(deletion Deletion, published topology.Published) int64 {
	var lookahead int64
	for _, member := range slices.Concat(r.readers, r.recorders) {
		lookahead = max(lookahead, member.Lookahead)
	}
	return cell.AlignDown(deletion.Watermark+lookahead+published.GetLateness(), topology.PaneWidth) + topology.PaneWidth
}

// parseSelectors returns a reach with only its matchers, and the rules that record them. It reads no partition.
func (s *Service) parseSelectors(set *ruleset.Set, deletion Deletion) (reach deletionReach, isSelected map[*ruleset.Rule]bool, err error) {
	matcherSets, err := compiler.Parser().ParseMetricSelectors(deletion.Selectors)
	reach, isSelected = deletionReach{matcherSets: s.excludeMarkers(set, matcherSets), minTime: math.MaxInt64}, map[*ruleset.Rule]bool{}
	for _, matchers := range reach.matcherSets {
		var names []string
		for _, member := range set.FindRecordingRules(matchers) {
			isSelected[member], names = true, append(names, member.Name)
		}
		if len(names) > 0 {
			reach.pointSelectors = append(reach.pointSelectors, append(slices.Clip(matchers), rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, names)))
		}
	}
	return reach, isSelected, err
}

func (s *Service) findReach(ctx context.Context, published topology.Published, deletion Deletion) (deletionReach, error) {
	set := s.GetRuleSet()
	reach, isSelected, err := s.parseSelectors(set, deletion)
	if err != nil || published.Watermark == 0 {
		reach.isRestoring, reach.pointSelectors = published.Watermark == 0, nil
		return reach, err
	}
	for _, member := range set.AllRules {
		isReader := member.IsRecording && len(ruleset.IntersectSelectors(member.Selectors, reach.matcherSets)) > 0
		if !isReader && !isSelected[member] {
			continue
		}
		boundary, err := s.GetBoundary(ctx, published, member)
		if err != nil {
			return reach, err
		}
		addRule := func(rules *[]*ruleset.Rule, minTime int64) {
			if member.Recorded.GetNextSampleTime(boundary-maxStoreRange) != math.MaxInt64 {
				reach.minTime = min(reach.minTime, minTime)
			}
			if minTime <= deletion.MaxTime && member.Recorded.GetNextSampleTime(boundary) <= deletion.Watermark {
				*rules = append(*rules, member)
			}
		}
		if isReader { // The step before the first decides its stale markers.
			addRule(&reach.readers, member.ClampToLastStep(boundary)-member.StepInterval-member.GetMaxInputAge())
		}
		if isSelected[member] {
			addRule(&reach.recorders, boundary+1)
		}
	}
	reach.isNear = deletion.MaxTime >= reach.minTime-maxStoreRange
	return reach, nil
}

// isUnread reports that no awaited rule of a deletion that has begun reads or records any of its series. After an error it reports false.
func (s *Service) isUnread(ctx context.Context, published topology.Published, deletion Deletion, reach deletionReach) bool {
	ctx, cancel := context.WithTimeout(ctx, maxSearchDuration)
	defer cancel()
	selection := summary.Selection{Tenant: s.Config.Tenant, MatcherSets: reach.matcherSets, MinTime: max(deletion.MinTime, deletion.PendingFrom), MaxTime: min(deletion.MaxTime, deletion.Watermark)}
	names, err := s.Config.Summaries.ListLabelValues(ctx, published.Epoch, model.MetricNameLabel, selection)
	if err != nil || reach.isRestoring {
		return false
	}
	for _, member := range reach.readers {
		inputs := selection
		inputs.Limit, inputs.MatcherSets = 1, slices.DeleteFunc(ruleset.IntersectSelectors(member.Selectors, reach.matcherSets), func(matchers []*labels.Matcher) bool {
			return !rewrite.IsWildcard(matchers) && !slices.Contains(names, compiler.FindMetricName(matchers))
		})
		if len(inputs.MatcherSets) == 0 {
			continue
		} else if listed, err := s.Config.Summaries.ListSeries(ctx, published.Epoch, inputs); err != nil || len(listed) > 0 {
			return false
		}
	}
	// An earlier deletion can still add points, as under absent or topk.
	isEarlier := func(other Deletion) bool { return other.Watermark < deletion.Watermark && other.ID != deletion.ID }
	if len(reach.recorders) > 0 && slices.ContainsFunc(s.deletions.getValue().listPending(s.Config.Tenant), isEarlier) {
		return false
	}
	if selection.MatcherSets, err = s.narrowPointSelectors(ctx, published, reach.pointSelectors); err != nil {
		return false
	}
	points, err := s.readUnstoredPoints(ctx, published, s.GetRuleSet(), selection)
	return err == nil && len(points) == 0
}

// narrowPointSelectors leaves out, without evaluating them, the rules that cannot pass a matcher because none of their inputs does.
func (s *Service) narrowPointSelectors(ctx context.Context, published topology.Published, selectors [][]*labels.Matcher) (narrowed [][]*labels.Matcher, err error) {
	for _, matchers := range selectors {
		candidates := s.GetRuleSet().FindRecordingRules(matchers)
		for _, matcher := range matchers {
			if len(candidates) == 0 || matcher.Name == model.MetricNameLabel || matcher.Matches("") {
				continue
			}
			selection := summary.Selection{Tenant: s.Config.Tenant, MatcherSets: [][]*labels.Matcher{{matcher}}, MinTime: ruleset.MinTime, MaxTime: published.Watermark}
			names, err := s.Config.Summaries.ListLabelValues(ctx, published.Epoch, model.MetricNameLabel, selection)
			if err != nil {
				return nil, err
			}
			candidates = slices.DeleteFunc(candidates, func(member *ruleset.Rule) bool {
				return !canPassMatcher(member, matcher, names, map[*ruleset.Rule]bool{})
			})
		}
		for _, member := range candidates {
			narrowed = append(narrowed, append(slices.Clip(matchers), ruleset.NewNameMatcher(member.Name)))
		}
	}
	return narrowed, nil
}

// canPassMatcher takes a matcher that needs its label, and the names of the stored series that pass it.
func canPassMatcher(member *ruleset.Rule, matcher *labels.Matcher, names []string, isVisited map[*ruleset.Rule]bool) bool {
	if isVisited[member] {
		return false
	}
	isVisited[member] = true
	readsName := func(matchers []*labels.Matcher) bool {
		return slices.ContainsFunc(names, func(name string) bool { return ruleset.CanSelectLabel(matchers, model.MetricNameLabel, name) })
	}
	return !member.IsRecording || slices.Contains(member.WrittenLabels, matcher.Name) || matcher.Matches(member.Labels[matcher.Name]) ||
		slices.ContainsFunc(member.Selectors, readsName) ||
		slices.ContainsFunc(member.Inputs, func(input *ruleset.Rule) bool { return canPassMatcher(input, matcher, names, isVisited) })
}

// protectedMetrics are the markers of the recording rules, and those of the alert rules that they wait for.
var protectedMetrics = slices.Concat(markerMetrics, []string{PointMetric, ruleeval.EvaluatedMetric, ruleeval.DeferredMetric, ruleeval.DeliveredMetric})

// excludeMarkers returns the selectors of a deletion without protectedMetrics. Without those, stored steps
// would be computed again, and deleted points would return.
func (s *Service) excludeMarkers(set *ruleset.Set, matcherSets [][]*labels.Matcher) [][]*labels.Matcher {
	restricted := slices.Clone(matcherSets)
	hasMarkers := len(set.Recordings) > 0 || topology.ReadDeltaIndex(s.Config.Cluster).Names.MayContain(PointMetric)
	for i, matchers := range matcherSets {
		canSelect := func(name string) bool {
			return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
				return m.Name != ruleeval.RuleLabel && m.Name != topology.PointSeriesLabel && m.Name != topology.DeltaPointLabel &&
					!m.Matches(ruleeval.NewMarker(name, "", 0, 0).Labels.Get(m.Name))
			})
		}
		if hasMarkers && slices.ContainsFunc(protectedMetrics, canSelect) {
			restricted[i] = append(slices.Clone(matchers), rewrite.NewSetMatcher(labels.MatchNotRegexp, model.MetricNameLabel, protectedMetrics))
		}
	}
	return restricted
}

// getReaderLimit returns the least watermark of the pending deletions whose samples can reach the points of a name.
// It holds after their HeldUntil too, since a later point would keep the deleted share for good.
func (s *Service) getReaderLimit(recorded *ruleset.Recording) int64 {
	limit := int64(math.MaxInt64)
	for _, pending := range s.deletions.getValue().listPending(s.Config.Tenant) {
		if pending.HeldUntil == 0 || s.getNow() < pending.HeldUntil-maxHoldDuration/2 {
			continue // The limit of all names applies.
		}
		matcherSets, _ := compiler.Parser().ParseMetricSelectors(pending.Selectors) // They were parsed before the commit.
		if _, isRead := findReadAge(recorded.Rules, matcherSets); isRead {
			limit = min(limit, pending.Watermark)
		}
	}
	return limit
}

// findReadAge reports whether any of rules can read a series of matcherSets, directly or through other rules, and up to which age.
func findReadAge(rules []*ruleset.Rule, matcherSets [][]*labels.Matcher) (maxAge int64, isRead bool) {
	isReader := func(member *ruleset.Rule) bool {
		return len(ruleset.IntersectSelectors(member.Selectors, matcherSets)) > 0
	}
	return findInputAge(rules, isReader, map[*ruleset.Rule]int64{})
}

// findInputAge is findReadAge for the series that the rules of isReader select. ages has the result for each visited rule, or 0.
func findInputAge(rules []*ruleset.Rule, isReader func(*ruleset.Rule) bool, ages map[*ruleset.Rule]int64) (maxAge int64, isRead bool) {
	for _, member := range rules {
		if _, isVisited := ages[member]; !isVisited {
			ages[member] = 0
			if inputAge, isIndirect := findInputAge(member.Inputs, isReader, ages); isIndirect || isReader(member) {
				ages[member] = min(inputAge+member.GetMaxInputAge(), ruleset.AllTimes.Through)
			}
		}
		maxAge = max(maxAge, ages[member])
	}
	return maxAge, maxAge > 0
}

// listEndingDeletions returns the pending deletions that leave their series no sample through the watermark of an epoch.
func (s *Service) listEndingDeletions(ctx context.Context, published topology.Published) (ending []Deletion, _ error) {
	for _, pending := range s.deletions.getValue().listPending(s.Config.Tenant) {
		if pending.MaxTime < pending.Watermark || published.Watermark <= pending.Watermark {
			continue
		}
		matcherSets, _ := compiler.Parser().ParseMetricSelectors(pending.Selectors) // They were parsed before the commit.
		hasSamples := false
		for _, times := range [][2]int64{{pending.PendingFrom, pending.MinTime - 1}, {pending.Watermark + 1, published.Watermark}} {
			if hasSamples || times[0] > times[1] {
				continue
			}
			listed, err := s.Config.Summaries.ListSeries(ctx, published.Epoch, summary.Selection{Tenant: s.Config.Tenant, MatcherSets: matcherSets, MinTime: times[0], MaxTime: times[1], Limit: 1})
			if err != nil {
				return nil, err
			}
			hasSamples = len(listed) > 0
		}
		if !hasSamples {
			ending = append(ending, pending)
		}
	}
	return ending, nil
}

// omitDeletedPoints returns points without those of the series that one of deletions selects, at the steps after its watermark that can read it.
// The cluster computes those again when the deletion ends, which a copy cannot.
func (s *Service) omitDeletedPoints(points []summary.Series, deletions []Deletion) []summary.Series {
	set := s.GetRuleSet()
	for _, pending := range deletions {
		matcherSets, _ := compiler.Parser().ParseMetricSelectors(pending.Selectors) // They were parsed before the commit.
		var kept []summary.Series
		endTimes := map[*ruleset.Recording]int64{}
		for index, series := range points {
			recorded := set.Recordings[series.Labels.Get(model.MetricNameLabel)]
			if recorded == nil || !ruleset.MatchesAny(matcherSets, series.Labels.Get) {
				kept = append(kept, series)
				continue
			} else if _, isKnown := endTimes[recorded]; !isKnown {
				endTimes[recorded] = pending.Watermark
				if age, isRead := findReadAge(recorded.Rules, matcherSets); isRead {
					endTimes[recorded] = max(pending.Watermark, min(pending.MaxTime, pending.Watermark+2*topology.PaneWidth)+age)
				}
			}
			whole := points[index : index+1]
			kept = append(kept, omitTimes(whole, ruleset.TimeRange{After: pending.Watermark, Through: endTimes[recorded]})...)
		}
		points = kept
	}
	return points
}
