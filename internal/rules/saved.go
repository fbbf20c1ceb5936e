package rules

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/rewrite"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A cluster of version 1 has saved the state of an alert rule in series,
// and a restore infers the rest. Each rule is converted to the StateTable once, from that state.
const (
	// stateMetric is forStateMetric with ruleLabel, which tells rules of one name apart. It is in
	// event time, and negative while the alert is pending only because its steps are deferred or have failed.
	stateMetric = "panedb_alert_active_since_seconds"
	// deliveredMetric has a sample at a rule's evaluation once Alertmanager has its changes.
	deliveredMetric = "panedb_rule_delivered"
	// stateRefreshInterval is the longest time, in milliseconds, between an
	// evaluation and the last sample of stateMetric of each active alert.
	stateRefreshInterval = 120_000
)

// savedState is what a rule's previous evaluator left in the store.
type savedState struct {
	evaluatedAt, deliveredThrough int64
	// isConverted reports that the series do not hold the rule's state.
	isConverted bool
	// completeThrough is the time through which no step is deferred.
	completeThrough int64
	// deferrals is the series of deferredMetric.
	deferrals summary.Series
	alerts    []summary.Series
	// applied holds the ALERTS samples after the result of getOldestDeferredTime.
	applied []summary.Series
}

// getOldestDeferredTime returns the time through which no evaluation from a time on has deferred a step.
func (s *savedState) getOldestDeferredTime(from int64) int64 {
	oldest := s.evaluatedAt
	for i, time := range s.deferrals.Timestamps {
		if time >= from {
			oldest = min(oldest, time-int64(s.deferrals.Values[i]))
		}
	}
	return oldest
}

// readEvaluationMarkers returns, by ID and without alerts, the state of the rules whose last step at or before after is saved.
func (s *Service) readEvaluationMarkers(ctx context.Context, published topology.Published, definitions []*rule, after int64) (map[string]*savedState, error) {
	saved, intervals := map[string]*savedState{}, map[string]int64{}
	if len(definitions) == 0 {
		return saved, nil
	}
	var maxDelay int64
	for _, definition := range definitions {
		delay := definition.interval + definition.QueryOffset.Milliseconds()
		for _, revision := range definition.revisions { // Each can have ended just before its first step.
			delay += revision.interval + revision.QueryOffset.Milliseconds()
		}
		intervals[definition.id], maxDelay = definition.interval, max(maxDelay, delay)
	}
	ids := rewrite.NewSetMatcher(labels.MatchRegexp, ruleLabel, slices.Collect(maps.Keys(intervals)))
	names := rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, []string{evaluatedMetric, deliveredMetric, deferredMetric})
	markers, err := s.readSeries(ctx, published, after-maxDelay, names, ids)
	for _, marker := range slices.Backward(markers) { // In label order, evaluatedMetric is last.
		id, last := marker.Labels.Get(ruleLabel), len(marker.Timestamps)-1
		if last < 0 {
			continue
		}
		switch name, time, value := marker.Labels.Get(model.MetricNameLabel), marker.Timestamps[last], int64(marker.Values[last]); {
		case name == evaluatedMetric:
			stepCount := min(max(value, 1), alertValidity.Milliseconds()/intervals[id]+1)
			saved[id] = &savedState{evaluatedAt: time, completeThrough: time, deliveredThrough: time - stepCount*intervals[id], isConverted: value == 0}
		case saved[id] == nil:
		case name == deferredMetric:
			saved[id].deferrals = marker
			saved[id].completeThrough = saved[id].getOldestDeferredTime(saved[id].evaluatedAt)
		case time == saved[id].evaluatedAt:
			saved[id].deliveredThrough = time
		}
	}
	return saved, err
}

func (s *Service) readSavedState(ctx context.Context, published topology.Published, states []*alertRule) (map[string]*savedState, error) {
	saved := map[string]*savedState{}
	for _, age := range []int64{recentStateAge, maxBacklog} {
		var missing []*rule
		for _, state := range states {
			if saved[state.rule.id] == nil {
				missing = append(missing, state.rule)
			}
		}
		found, err := s.readEvaluationMarkers(ctx, published, missing, published.Watermark-age)
		if err != nil {
			return nil, err
		}
		maps.Copy(saved, found)
	}
	if len(saved) == 0 {
		return nil, nil
	}
	oldest := int64(math.MaxInt64)
	for _, state := range saved {
		oldest = min(oldest, state.deliveredThrough)
	}
	ids := rewrite.NewSetMatcher(labels.MatchRegexp, ruleLabel, slices.Collect(maps.Keys(saved)))
	selection := newSelection(published, oldest-2*stateRefreshInterval, newNameMatcher(stateMetric), ids)
	if len(states) > 1 {
		selection.MaxBytes = maxRestoreBytes
	}
	alerts, err := s.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range alerts {
		if state := saved[series.Labels.Get(ruleLabel)]; state != nil {
			state.alerts = append(state.alerts, series)
		}
	}
	if err == nil {
		err = s.readAppliedSteps(ctx, published, states, saved, selection.MaxBytes)
	}
	return saved, err
}

// readAppliedSteps sets savedState.applied for the rules that have deferred steps.
func (s *Service) readAppliedSteps(ctx context.Context, published topology.Published, states []*alertRule, saved map[string]*savedState, maxBytes int64) error {
	byName, oldest := map[string][]*savedState{}, published.Watermark
	for _, state := range states {
		if current := saved[state.rule.id]; current != nil && current.getOldestDeferredTime(current.deliveredThrough) < current.evaluatedAt {
			// A producer that is further behind still is, so the gate's report has its progress.
			current.completeThrough = max(current.completeThrough, current.evaluatedAt-recentStateAge, state.rule.Since)
			byName[state.rule.Name] = append(byName[state.rule.Name], current)
			oldest = min(oldest, max(current.getOldestDeferredTime(current.deliveredThrough), current.evaluatedAt-recentStateAge))
		}
	}
	if len(byName) == 0 {
		return nil
	}
	names := rewrite.NewSetMatcher(labels.MatchRegexp, model.AlertNameLabel, slices.Collect(maps.Keys(byName)))
	selection := newSelection(published, oldest+1, newNameMatcher(alertsMetric), names)
	selection.MaxBytes = maxBytes
	applied, err := s.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range applied {
		for _, current := range byName[series.Labels.Get(model.AlertNameLabel)] {
			current.applied = append(current.applied, series)
		}
	}
	return err
}

func newNameMatcher(metric string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric)
}

// newSelection selects stored samples from a time on.
func newSelection(published topology.Published, from int64, matchers ...*labels.Matcher) summary.Selection {
	return summary.Selection{MatcherSets: [][]*labels.Matcher{matchers}, MinTime: from, MaxTime: published.Watermark, IsForRules: true}
}

func (s *Service) readSeries(ctx context.Context, published topology.Published, from int64, matchers ...*labels.Matcher) ([]summary.Series, error) {
	return s.config.Summaries.ReadSamples(ctx, published.Epoch, newSelection(published, from, matchers...))
}
