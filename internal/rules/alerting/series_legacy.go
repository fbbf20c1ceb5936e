package alerting

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// stateRefreshInterval is the longest time, in milliseconds, between an
// evaluation and the last sample of StateMetric of each active alert.
const stateRefreshInterval = 120_000

func (s *Service) readSavedState(ctx context.Context, published topology.Published, states []*alertRule) (map[string]*ruleeval.SavedState, error) {
	saved := map[string]*ruleeval.SavedState{}
	for _, age := range []int64{recentStateAge, ruleset.MaxBacklog} {
		var missing []*ruleset.Rule
		for _, state := range states {
			if saved[state.rule.RuleID] == nil {
				missing = append(missing, state.rule)
			}
		}
		found, err := s.ReadEvaluationMarkers(ctx, published, missing, published.Watermark-age)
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
		oldest = min(oldest, state.DeliveredThrough)
	}
	ids := rewrite.NewSetMatcher(labels.MatchRegexp, ruleeval.RuleLabel, slices.Collect(maps.Keys(saved)))
	selection := ruleeval.NewSelection(published, oldest-2*stateRefreshInterval, ruleset.NewNameMatcher(ruleset.StateMetric), ids)
	if len(states) > 1 {
		selection.MaxBytes = maxRestoreBytes
	}
	alerts, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range alerts {
		if state := saved[series.Labels.Get(ruleeval.RuleLabel)]; state != nil {
			state.Alerts = append(state.Alerts, series)
		}
	}
	if err == nil {
		err = s.readAppliedSteps(ctx, published, states, saved, selection.MaxBytes)
	}
	return saved, err
}

// readAppliedSteps sets SavedState.Applied for the rules that have deferred steps.
func (s *Service) readAppliedSteps(ctx context.Context, published topology.Published, states []*alertRule, saved map[string]*ruleeval.SavedState, maxBytes int64) error {
	byName, oldest := map[string][]*ruleeval.SavedState{}, published.Watermark
	for _, state := range states {
		if current := saved[state.rule.RuleID]; current != nil && current.GetOldestDeferredTime(current.DeliveredThrough) < current.EvaluatedAt {
			// A producer that is further behind still is, so the gate's report has its progress.
			current.CompleteThrough = max(current.CompleteThrough, current.EvaluatedAt-recentStateAge, state.rule.Since)
			byName[state.rule.Name] = append(byName[state.rule.Name], current)
			oldest = min(oldest, max(current.GetOldestDeferredTime(current.DeliveredThrough), current.EvaluatedAt-recentStateAge))
		}
	}
	if len(byName) == 0 {
		return nil
	}
	names := rewrite.NewSetMatcher(labels.MatchRegexp, model.AlertNameLabel, slices.Collect(maps.Keys(byName)))
	selection := ruleeval.NewSelection(published, oldest+1, ruleset.NewNameMatcher(ruleset.AlertsMetric), names)
	selection.MaxBytes = maxBytes
	applied, err := s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range applied {
		for _, current := range byName[series.Labels.Get(model.AlertNameLabel)] {
			current.Applied = append(current.Applied, series)
		}
	}
	return err
}

// restore continues from the series that an evaluator has saved at cluster version 1.
func (r *alertRule) restore(saved *ruleeval.SavedState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRestored, r.startedAt, r.appliedAt = true, r.rule.Since, saved.EvaluatedAt
	r.restoredAt, r.deliveredThrough, r.evaluatedAt = saved.EvaluatedAt, saved.DeliveredThrough, saved.EvaluatedAt
	for _, series := range saved.Alerts {
		r.restoreAlert(newAlertOfSeries(series), series)
	}
	r.restoreEndTimes(saved.Applied)
	if r.rule.HasProducerLabels && ruleset.ListSteps(saved.CompleteThrough, r.restoredAt, r.rule.StepInterval).Count > 0 {
		r.restoreDeferral(saved)
	}
	if len(r.active)+len(r.legacyChanges) > 0 {
		r.evaluatedAt = min(saved.DeliveredThrough, saved.CompleteThrough) - r.rule.StepInterval - r.rule.KeepFiringFor.Milliseconds()
	}
}

func newAlertOfSeries(series summary.Series) *alert {
	builder := labels.NewBuilder(series.Labels).Del(model.MetricNameLabel, ruleeval.RuleLabel)
	if series.Labels.Get(model.MetricNameLabel) == ruleset.AlertsMetric {
		builder.Del(alertStateLabel)
	}
	return newAlertWithLabels(builder.Labels())
}

// restoreEndTimes moves the undelivered ends of deferred steps from the time of their saving to that of their step.
func (r *alertRule) restoreEndTimes(applied []summary.Series) {
	ends := map[serieskey.Hash][]*alert{}
	for i, change := range r.legacyChanges {
		if change.resolvedAt != 0 {
			ends[change.key] = append(ends[change.key], &r.legacyChanges[i])
		}
	}
	for i := 0; len(ends) > 0 && i < len(applied); i++ {
		if applied[i].Labels.Get(alertStateLabel) != StateFiring.String() {
			continue
		}
		for _, end := range ends[newAlertOfSeries(applied[i]).key] {
			for index, time := range applied[i].Timestamps {
				if time > end.firedAt && ruleeval.IsStaleMarker(applied[i], index) {
					end.resolvedAt = min(end.resolvedAt, time)
				}
			}
		}
	}
}

// restoreDeferral prepares to repeat the steps that may have been deferred, for all producers.
// The last ALERTS sample of an alert, active or not, tells which of them it has had.
func (r *alertRule) restoreDeferral(saved *ruleeval.SavedState) {
	r.deferredAfter = saved.CompleteThrough
	for _, current := range r.active {
		current.appliedAt, current.seenAt = r.deferredAfter, r.deferredAfter
	}
	for _, series := range ruleeval.SliceSeries(saved.Applied, r.deferredAfter, r.restoredAt) {
		current := newAlertOfSeries(series)
		current = cmp.Or(r.active[current.key], current)
		r.addAlert(current)
		current.appliedAt = max(current.appliedAt, ruleeval.GetLastTime(series.Timestamps))
	}
}

// restoreAlert replays the samples of StateMetric of one alert. It queues the changes
// that the previous evaluator may not have delivered, and keeps the alert if it is active.
func (r *alertRule) restoreAlert(restored *alert, series summary.Series) {
	// The alert stayed pending, whatever its age, at the steps before heldUntil.
	var heldUntil int64
	getState := func(stepTime int64) AlertState {
		if stepTime < heldUntil {
			return statePending
		}
		return getActiveState(r.rule, restored.activeAt, stepTime)
	}
	queueStart := func(lastStep int64) {
		restored.state, restored.firedAt = getState(lastStep), getFiringTime(r.rule, restored.activeAt)
		if restored.state == StateFiring && getState(r.deliveredThrough) != StateFiring {
			r.addChange(*restored)
		}
	}
	count, _ := slices.BinarySearch(series.Timestamps, r.restoredAt+1)
	for i, value := range series.Values[:count] {
		heldUntil = min(heldUntil, series.Timestamps[i])
		if value < 0 {
			heldUntil = math.MaxInt64
		}
		if !matrix.IsAbsent(value) {
			restored.activeAt, restored.savedValue = int64(math.Round(math.Abs(value)*1000)), value
			continue
		}
		if endAt := series.Timestamps[i]; restored.activeAt != 0 && endAt > r.deliveredThrough {
			queueStart(cell.AlignDown(endAt-1, r.rule.StepInterval))
			if restored.state == StateFiring {
				r.addChange(restored.endAt(endAt))
			}
		}
		restored.activeAt = 0
	}
	if restored.activeAt != 0 && series.Timestamps[count-1] >= r.restoredAt-2*stateRefreshInterval {
		restored.seenAt, restored.appliedAt = r.restoredAt, r.restoredAt
		queueStart(r.restoredAt)
		restored.savedState = restored.state
		r.addAlert(restored)
	}
}

// restoreValues replays a step of the previous evaluator. It gives the restored
// alerts their samples, for the annotations, and their keep_firing_for timers. It requires the mutex.
func (r *alertRule) restoreValues(stepTime int64, observations []observation) {
	for _, current := range r.active {
		if current.keepFiringSince == 0 && stepTime > current.activeAt && stepTime <= current.appliedAt {
			current.keepFiringSince = stepTime
		}
	}
	byKey := map[serieskey.Hash]observation{}
	for _, observed := range observations {
		if current := r.active[observed.alert.key]; current != nil && stepTime <= current.appliedAt {
			current.setObservation(observed, stepTime)
		}
		if len(r.legacyChanges) > 0 {
			byKey[observed.alert.key] = observed
		}
	}
	r.sortAlerts()
	for i := range r.legacyChanges {
		change := &r.legacyChanges[i]
		if observed, found := byKey[change.key]; found && stepTime < cmp.Or(change.resolvedAt, math.MaxInt64) {
			change.setObservation(observed, stepTime)
		}
	}
}

// hasLegacyState requires the mutex.
func (r *alertRule) hasLegacyState() bool { return r.table == nil && r.restoredAt != 0 }

// convertLegacyState follows the steps that have given the restored alerts their values. It requires the mutex.
func (r *alertRule) convertLegacyState() {
	r.table, r.isUnsaved = newSavedTable(0), true
	for _, changed := range r.legacyChanges {
		r.addChange(changed)
	}
	r.legacyChanges = nil
}
