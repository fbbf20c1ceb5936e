package ruleeval

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/notifier"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// SavedTimes holds, by rule ID, how far an epoch has the ALERTS series of an alert rule.
type SavedTimes map[string]*SavedState

// ReadSavedTimes returns the times of the prerequisites of readers that can matter after a time.
func (s *Environment) ReadSavedTimes(ctx context.Context, published topology.Published, readers []*ruleset.Rule, after int64) (SavedTimes, error) {
	var inputs []*ruleset.Rule
	finished := SavedTimes{}
	for _, reader := range readers {
		for _, input := range slices.Concat(reader.Prerequisites, reader.RemovedPrerequisites) {
			// A removed rule writes no further marker, so it holds no reader that has passed it, and none for good.
			if until := input.Rule.Until; until != 0 && until <= max(after, published.GetSettledTime()) {
				finished[input.Rule.RuleID] = &SavedState{CompleteThrough: until}
			} else {
				inputs = append(inputs, input.Rule)
			}
		}
	}
	times, err := s.ReadEvaluationMarkers(ctx, published, inputs, after)
	maps.Copy(times, finished)
	return times, err
}

// GetLimit returns the last time at which the prerequisites of a rule allow a step, and the rule that sets it.
func (t SavedTimes) GetLimit(reader *ruleset.Rule) (through int64, limiting *ruleset.Rule) {
	through = math.MaxInt64
	for _, input := range slices.Concat(reader.Prerequisites, reader.RemovedPrerequisites) {
		savedAt := input.Rule.Since
		if saved := t[input.Rule.RuleID]; saved != nil {
			savedAt = max(savedAt, saved.CompleteThrough)
		}
		limit, version := FindNextStep(input.Rule, savedAt)
		if version == nil {
			continue
		} else if input.IsEarlier {
			limit--
		}
		// As in Prometheus, a rule does not wait out the larger query offset of another.
		limit += max(0, (version.QueryOffset - reader.QueryOffset).Milliseconds())
		if limit < through {
			through, limiting = limit, input.Rule
		}
	}
	return through, limiting
}

// ListVersions returns the definitions that an alert rule has had lately, in order. Each has the steps through its GetStepEnd.
func ListVersions(rule *ruleset.Rule) []*ruleset.Rule {
	if rule.Until != 0 {
		return rule.CompiledRevisions
	}
	return append(slices.Clip(rule.CompiledRevisions), rule)
}

// FindNextStep returns the first step of an alert rule after a time, and its definition, which is nil if the rule has no further step.
func FindNextStep(rule *ruleset.Rule, after int64) (stepTime int64, version *ruleset.Rule) {
	for _, version := range ListVersions(rule) {
		if steps := version.ListRevisionSteps(after); steps.Count > 0 {
			return steps.Start, version
		}
		after = max(after, version.GetStepEnd())
	}
	return 0, nil
}

// SavedState is what a rule's previous evaluator left in the store.
type SavedState struct {
	EvaluatedAt, DeliveredThrough int64
	// IsConverted reports that the series do not hold the rule's state.
	IsConverted bool
	// CompleteThrough is the time through which no step is deferred.
	CompleteThrough int64
	// deferrals is the series of DeferredMetric.
	deferrals summary.Series
	Alerts    []summary.Series
	// Applied holds the ALERTS samples after the result of GetOldestDeferredTime.
	Applied []summary.Series
}

// GetOldestDeferredTime returns the time through which no evaluation from a time on has deferred a step.
func (s *SavedState) GetOldestDeferredTime(from int64) int64 {
	oldest := s.EvaluatedAt
	for i, time := range s.deferrals.Timestamps {
		if time >= from {
			oldest = min(oldest, time-int64(s.deferrals.Values[i]))
		}
	}
	return oldest
}

// ReadEvaluationMarkers returns, by ID and without alerts, the state of the rules whose last step at or before after is saved.
func (s *Environment) ReadEvaluationMarkers(ctx context.Context, published topology.Published, definitions []*ruleset.Rule, after int64) (map[string]*SavedState, error) {
	saved, intervals := map[string]*SavedState{}, map[string]int64{}
	if len(definitions) == 0 {
		return saved, nil
	}
	var maxDelay int64
	for _, definition := range definitions {
		delay := definition.StepInterval + definition.QueryOffset.Milliseconds()
		for _, revision := range definition.CompiledRevisions { // Each can have ended just before its first step.
			delay += revision.StepInterval + revision.QueryOffset.Milliseconds()
		}
		intervals[definition.RuleID], maxDelay = definition.StepInterval, max(maxDelay, delay)
	}
	ids := rewrite.NewSetMatcher(labels.MatchRegexp, RuleLabel, slices.Collect(maps.Keys(intervals)))
	names := rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, []string{EvaluatedMetric, DeliveredMetric, DeferredMetric})
	markers, err := s.ReadSeries(ctx, published, after-maxDelay, names, ids)
	for _, marker := range slices.Backward(markers) { // In label order, EvaluatedMetric is last.
		id, last := marker.Labels.Get(RuleLabel), len(marker.Timestamps)-1
		if last < 0 {
			continue
		}
		switch name, time, value := marker.Labels.Get(model.MetricNameLabel), marker.Timestamps[last], int64(marker.Values[last]); {
		case name == EvaluatedMetric:
			stepCount := min(max(value, 1), notifier.AlertValidity.Milliseconds()/intervals[id]+1)
			saved[id] = &SavedState{EvaluatedAt: time, CompleteThrough: time, DeliveredThrough: time - stepCount*intervals[id], IsConverted: value == 0}
		case saved[id] == nil:
		case name == DeferredMetric:
			saved[id].deferrals = marker
			saved[id].CompleteThrough = saved[id].GetOldestDeferredTime(saved[id].EvaluatedAt)
		case time == saved[id].EvaluatedAt:
			saved[id].DeliveredThrough = time
		}
	}
	return saved, err
}
