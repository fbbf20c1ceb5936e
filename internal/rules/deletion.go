package rules

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// An unstored point exists only as its rule's expression. So the points that a deletion can
// change are stored before it. Late samples no longer correct those, and still correct all others.
// Steps for which most producers are behind are not stored, because alert rules wait for their correction.

// maxListedDeletions bounds the deleted series of one selector by which the unaffected points are told apart.
const maxListedDeletions = 100_000

// deletedInputs describes the series that a deletion removes from the unstored steps of one rule.
type deletedInputs struct {
	rule *rule
	// steps holds the times of the samples of rule that can change.
	steps timeRange
	// completeThrough is the last time at which most producers of each selector of rule are not behind.
	completeThrough int64
	// pairs holds each label of any of those series. It is incomplete if isTruncated.
	pairs       map[labels.Label]bool
	isTruncated bool
}

// KeepRecordedPoints precedes the deletion of the samples from minTime to maxTime, inclusive, that match any of matcherSets.
func (s *Service) KeepRecordedPoints(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	if len(s.getRuleSet().recordings) == 0 {
		return nil
	}
	published, err := s.config.Cluster.SyncDocuments(ctx)
	if err != nil || published.Watermark == 0 {
		return err
	}
	deleted := summary.Selection{MatcherSets: matcherSets, MinTime: max(minTime, allTimes.after), MaxTime: min(maxTime, published.Watermark)}
	names, err := s.config.Summaries.ListLabelValues(ctx, published.Epoch, model.MetricNameLabel, deleted)
	if err != nil {
		return err
	}
	set := s.getRuleSet()
	for _, name := range set.recordedNames {
		// The points of a rule over a query limit have not been returned.
		if err := s.keepPointsOfName(ctx, published, set, set.recordings[name], deleted, names); err != nil && !isOverQueryLimit(err) {
			return fmt.Errorf("store the points of %s that the deletion would change: %w", name, err)
		}
	}
	return nil
}

func (s *Service) keepPointsOfName(ctx context.Context, published topology.Published, set *ruleSet, recorded *recording, deleted summary.Selection, deletedNames []string) error {
	var affected []deletedInputs
	for _, member := range recorded.rules {
		inputs, err := s.findDeletedInputs(ctx, published, set, member, deleted, deletedNames)
		if err != nil {
			return err
		} else if len(inputs.pairs) > 0 || inputs.isTruncated {
			if inputs.completeThrough, err = s.findCompleteTime(ctx, published, member); err != nil {
				return err
			}
			inputs.steps.through = min(inputs.steps.through, inputs.completeThrough)
			affected = append(affected, inputs)
		}
	}
	if len(affected) == 0 {
		return nil
	}
	return s.visitPointsOfName(ctx, published, set, recorded, func(points []summary.Series) error {
		var kept []summary.Series
		for _, inputs := range affected {
			changed := slices.DeleteFunc(sliceSeries(points, inputs.steps.after, inputs.steps.through), func(series summary.Series) bool {
				isDeleted := series.Timestamps[0] >= deleted.MinTime && getLastTime(series.Timestamps) <= deleted.MaxTime && matchesAny(deleted.MatcherSets, series.Labels.Get)
				return isDeleted || !inputs.canChange(series.Labels)
			})
			kept = mergeSeries(kept, set.addFinalMarkers(changed, inputs.rule, inputs.completeThrough))
		}
		return s.savePoints(ctx, kept, true)
	})
}

// findCompleteTime returns deletedInputs.completeThrough for member.
func (s *Service) findCompleteTime(ctx context.Context, published topology.Published, member *rule) (int64, error) {
	producers := gate{service: s, sets: map[string]*producerSet{}}
	if err := producers.update(ctx, published, []*alertRule{{rule: member}}); err != nil {
		return 0, err
	}
	through := published.Watermark
	for _, limit := range producers.limits {
		through = min(through, limit.through)
	}
	return through, nil
}

func (s *Service) findDeletedInputs(ctx context.Context, published topology.Published, set *ruleSet, member *rule, deleted summary.Selection, deletedNames []string) (deletedInputs, error) {
	maxAge := rewrite.Expand(member.tree, 1, func([]*labels.Matcher) []*rewrite.Rule { return nil }).MaxAge + topology.LookbackDelta
	// The step after the last that reads a deleted sample has the stale markers.
	inputs := deletedInputs{rule: member, steps: timeRange{deleted.MinTime - member.lookahead - 1, deleted.MaxTime + maxAge + member.interval}, pairs: map[labels.Label]bool{}}
	selection := summary.Selection{MaxTime: deleted.MaxTime, Limit: maxListedDeletions}
	for _, matchers := range member.selectors {
		hasStoredSeries := slices.ContainsFunc(deletedNames, func(name string) bool { return canSelectLabel(matchers, model.MetricNameLabel, name) })
		for _, deletion := range deleted.MatcherSets {
			if combined := slices.Concat(matchers, deletion); hasStoredSeries || len(set.findRecordingRules(combined)) > 0 {
				selection.MatcherSets = append(selection.MatcherSets, combined)
			}
		}
	}
	if len(selection.MatcherSets) == 0 {
		return inputs, nil
	}
	boundary, err := s.getBoundary(ctx, published, member)
	selection.MinTime = max(deleted.MinTime, boundary-maxAge)
	if err != nil || selection.MinTime > selection.MaxTime || member.recorded.GetNextSampleTime(boundary) > published.Watermark {
		return inputs, err
	}
	listed, err := s.config.Summaries.ListSeries(ctx, published.Epoch, selection)
	if err != nil {
		return inputs, err
	}
	inputs.isTruncated = len(listed) == maxListedDeletions
	// A new recorded series has no stored point yet.
	unstored, err := s.readUnstoredPoints(ctx, published, set, selection)
	if isOverQueryLimit(err) { // The points of member can be within the limit.
		inputs.isTruncated, err = true, nil
	}
	for _, series := range unstored {
		listed = append(listed, series.Labels)
	}
	for _, series := range listed {
		series.Range(func(label labels.Label) { inputs.pairs[label] = true })
	}
	return inputs, err
}

// canChange reports whether the rule, restricted to a recorded series, can select a deleted one.
func (d deletedInputs) canChange(recorded labels.Labels) bool {
	var restrictions []*labels.Matcher
	recorded.Range(func(label labels.Label) {
		restrictions = append(restrictions, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
	})
	excludesAll := func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && m.Value != "" && !d.isTruncated && !d.pairs[labels.Label{Name: m.Name, Value: m.Value}]
	}
	restricted := d.rule.recorded.Restrict(restrictions)
	return restricted != nil && slices.ContainsFunc(parser.ExtractSelectors(restricted), func(matchers []*labels.Matcher) bool { return !slices.ContainsFunc(matchers, excludesAll) })
}

// addFinalMarkers ends the series just before the rule's first step after completeThrough, which continues those that
// still have inputs. That step finds no previous point, and so writes no stale marker for the others.
func (s *ruleSet) addFinalMarkers(series []summary.Series, member *rule, completeThrough int64) []summary.Series {
	next := member.recorded.GetNextSampleTime(completeThrough)
	isGapVisible := member.pointDelay > 0 || slices.ContainsFunc(s.rules, func(reader *rule) bool { return reader.isBefore(member) })
	for i := 0; !isGapVisible && i < len(series); i++ {
		last := len(series[i].Timestamps) - 1
		if time := series[i].Timestamps[last]; time+member.interval >= next && next-time < topology.LookbackDelta && next-1 > time && !isStaleMarker(series[i], last) {
			appendSample(&series[i], next-1, matrix.Absent, nil)
		}
	}
	return series
}
