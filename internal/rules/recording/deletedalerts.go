package recording

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// The samples of a pending deletion stay visible, so their alerts go on firing for up to the lookback, and write
// the deleted labels again. If no client has continued any selected series, the end of the deletion removes those points.

var alertMetrics = []string{ruleset.AlertsMetric, ruleset.ForStateMetric}

// addMatchers returns a copy of each of matcherSets with added.
func addMatchers(matcherSets [][]*labels.Matcher, added ...*labels.Matcher) (narrowed [][]*labels.Matcher) {
	for _, matchers := range matcherSets {
		narrowed = append(narrowed, slices.Concat(matchers, added))
	}
	return narrowed
}

func selectAlertSeries(matcherSets [][]*labels.Matcher) [][]*labels.Matcher {
	return addMatchers(matcherSets, rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, alertMetrics))
}

// findEndedAlerts returns the selectors of the alerts that have outlasted the watermark of a deletion, and have all ended by that of published.
func (s *Service) findEndedAlerts(ctx context.Context, published topology.Published, pending Deletion, reach deletionReach) ([][]*labels.Matcher, error) {
	// After HeldUntil, the wider range of the deletion's end could have stored points of recording rules.
	mayHaveLaterPoints := pending.HeldUntil != 0 && s.getNow() >= pending.HeldUntil-maxHoldDuration/2
	if !pending.GuardsAlerts || pending.PartialEnd != 0 || mayHaveLaterPoints || min(pending.MaxTime, published.Watermark) <= pending.Watermark {
		return nil, nil
	}
	alerts := summary.Selection{Tenant: s.Config.Tenant, MatcherSets: selectAlertSeries(reach.matcherSets), MinTime: pending.Watermark + 1, MaxTime: published.Watermark}
	// The samples of the panes that were open at the call are selected too.
	continued := summary.Selection{
		Tenant: s.Config.Tenant, MinTime: max(pending.Watermark, pending.CommittedAt) + 1, MaxTime: published.Watermark, Limit: 1,
		MatcherSets: addMatchers(reach.matcherSets, rewrite.NewSetMatcher(labels.MatchNotRegexp, model.MetricNameLabel, alertMetrics)),
	}
	if continued.MinTime > continued.MaxTime {
		continued.MinTime = alerts.MinTime
	}
	if listed, err := s.Config.Summaries.ListSeries(ctx, published.Epoch, continued); err != nil || len(listed) > 0 {
		return nil, err
	}
	stored, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, alerts)
	if isOverQueryLimit(err) { // The deletion must end nonetheless.
		return nil, nil
	}
	hasEnded := map[string]bool{}
	for _, series := range stored {
		name := series.Labels.Get(model.AlertNameLabel)
		haveOthersEnded, isKnown := hasEnded[name]
		hasEnded[name] = (haveOthersEnded || !isKnown) && len(series.Values) > 0 && value.IsStaleNaN(series.Values[len(series.Values)-1])
	}
	var names []string
	for name, isEnded := range hasEnded {
		if isEnded && name != "" {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return nil, err
	}
	return addMatchers(alerts.MatcherSets, rewrite.NewSetMatcher(labels.MatchRegexp, model.AlertNameLabel, names)), err
}
