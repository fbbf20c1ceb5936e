package ruleeval

import (
	"context"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// FindLastSampleTimes returns the time of the last stored sample of each of the metric names that has one within ruleset.InitialHistory.
// A name that cannot be read gets the watermark, so that a load of rules needs no partition.
func (s *Environment) FindLastSampleTimes(ctx context.Context, published topology.Published, names []string) map[string]int64 {
	ctx, cancel := context.WithTimeout(WithScope(s.WithTenant(ctx), Scope{IgnoresRules: true}), ruleset.PublishTimeout/6)
	defer cancel()
	after, times := published.Watermark-ruleset.InitialHistory, map[string]int64{}
	selection := s.NewSelection(published, after, rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, names))
	stored, err := s.Config.Summaries.ListLabelValues(ctx, published.Epoch, model.MetricNameLabel, selection)
	if err != nil {
		stored = names
	}
	queries := make([]query.BatchQuery, len(stored))
	for i, name := range stored {
		selector := ruleset.FormatSelector([]*labels.Matcher{ruleset.NewNameMatcher(name)})
		queries[i] = query.BatchQuery{Query: "max(timestamp(" + selector + "))", Steps: ruleset.ListSteps(after, published.Watermark, topology.PaneWidth), IsOneOff: true}
	}
	for i, result := range s.Engine.RangeBatch(ctx, published, queries) {
		if result.Err != nil {
			times[stored[i]] = published.Watermark
			continue
		}
		for step := range result.Matrix.RowCount() * result.Matrix.Steps.Count {
			if result.Matrix.HasPoint(0, step) {
				times[stored[i]] = max(times[stored[i]], int64(result.Matrix.Row(0)[step]*1000+0.5))
			}
		}
	}
	return times
}
