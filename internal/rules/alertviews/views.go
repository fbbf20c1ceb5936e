// Package alertviews makes queries see the corrections that package alertseries describes.
package alertviews

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/alertseries"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Views adds the corrections of alerts to the views of the recording rules.
type Views struct {
	recording.Views
	Environment *ruleeval.Environment
}

// IsView implements query.Views.
func (v Views) IsView(matchers []*labels.Matcher) bool {
	return ruleset.CanSelectAlerts(matchers) || v.Views.IsView(matchers)
}

// ReadSamples implements query.Views.
func (v Views) ReadSamples(ctx context.Context, published topology.Published, selection summary.Selection) ([]summary.Series, error) {
	if !slices.ContainsFunc(selection.MatcherSets, ruleset.CanSelectAlerts) {
		return v.Views.ReadSamples(ctx, published, selection)
	}
	after, through := max(selection.MinTime, ruleset.MinTime)-1, min(selection.MaxTime, published.Watermark)
	selection.MinTime, selection.MaxTime = after-ruleset.MaxCorrectionDelay, through+ruleset.MaxCorrectionDelay
	stored, err := v.Views.ReadSamples(ctx, published, selection)
	if err != nil {
		return nil, err
	}
	corrected := slices.Clone(stored)
	err = alertseries.ApplyCorrections(ctx, v.Environment, published, corrected)
	return ruleeval.SliceSeries(corrected, after, through), err
}

// ReadCondensed implements query.Condenser. A digest of stored samples would count the corrected ones too.
func (v Views) ReadCondensed(ctx context.Context, published topology.Published, request query.CondensedRead) (*query.Condensed, error) {
	if slices.ContainsFunc(request.MatcherSets, ruleset.CanSelectAlerts) {
		return nil, nil
	}
	return v.Views.ReadCondensed(ctx, published, request)
}

// Rewrite implements query.Rewriter. The steps that read no corrected sample stay ordinary queries, which can be pushed down and maintained.
func (v Views) Rewrite(ctx context.Context, published topology.Published, text string, steps matrix.Steps) ([]query.Segment, error) {
	segments, err := v.Views.Rewrite(ctx, published, text, steps)
	if scope := ruleeval.GetScope(ctx); err != nil || steps.Count == 0 || published.Watermark == 0 || scope.NeedsRawReads() || scope.IgnoresRules {
		return segments, err
	}
	selectors := alertseries.ListSelectors(text)
	if len(segments) > 0 && segments[len(segments)-1].Text != text {
		selectors = alertseries.ListSelectors(segments[len(segments)-1].Text)
	}
	if len(selectors) == 0 || len(segments) == 0 && slices.ContainsFunc(selectors, func(input compiler.Input) bool { return v.Views.IsView(input.Matchers) }) {
		return segments, nil
	} else if len(segments) == 0 {
		segments = []query.Segment{{Text: text, Steps: steps}}
	}
	isCorrected, err := v.markCorrectedSteps(ctx, published, selectors, steps)
	if err != nil || !slices.Contains(isCorrected, true) {
		return segments, err
	} else if tree, err := compiler.Parser().ParseExpr(text); err != nil || ruleset.RangeDependencePattern.MatchString(tree.String()) {
		return nil, nil // The compiler reports the error.
	}
	isCorrected[steps.Count-1] = true // The engine would keep the steps before an ordinary last segment, as if they were settled.
	return splitSegments(segments, text, isCorrected), nil
}

// markCorrectedSteps reports for each of steps whether selectors can read a correction.
func (v Views) markCorrectedSteps(ctx context.Context, published topology.Published, selectors []compiler.Input, steps matrix.Steps) ([]bool, error) {
	isCorrected := make([]bool, steps.Count)
	for _, input := range selectors {
		if !ruleset.CanSelectAlerts(input.Matchers) {
			continue
		}
		getReadTimes := func(first, last int64) ruleset.TimeRange {
			if input.HasTime {
				first, last = input.Time, input.Time
			}
			return ruleset.TimeRange{After: first - input.MaxAge - ruleset.MaxCorrectionDelay, Through: last - input.MinAge}
		}
		markers, err := alertseries.ReadMarkers(ctx, v.Environment, published, ruleeval.CorrectedMetric, getReadTimes(steps.Start, steps.End()))
		if err != nil {
			return nil, err
		}
		for id, marker := range markers {
			if rule := v.Environment.GetRuleSet().AlertsByID[id]; rule != nil && !rule.CanHaveAlerts(input.Matchers) {
				continue
			}
			for step := range isCorrected {
				read := getReadTimes(steps.Time(step), steps.Time(step))
				index, _ := slices.BinarySearch(marker.Timestamps, read.After+1)
				isCorrected[step] = isCorrected[step] || index < len(marker.Timestamps) && marker.Timestamps[index] <= read.Through
			}
		}
	}
	return isCorrected, nil
}

// splitSegments makes the corrected steps evaluate text with views.
func splitSegments(segments []query.Segment, text string, isCorrected []bool) (split []query.Segment) {
	for _, whole := range segments {
		for whole.Steps.Count > 0 {
			part, count := whole, slices.Index(isCorrected[:whole.Steps.Count], !isCorrected[0])
			if count < 0 {
				count = whole.Steps.Count
			}
			if isCorrected[0] {
				part = query.Segment{Text: text, UsesViews: true}
			}
			part.Steps, whole.Steps, isCorrected = whole.Steps.Slice(0, count), whole.Steps.Slice(count, whole.Steps.Count), isCorrected[count:]
			split = append(split, part)
		}
	}
	return split
}
