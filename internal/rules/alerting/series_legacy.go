package alerting

import (
	"context"
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
)

// At cluster version 1, the state of an alert was a series of ruleset.StateMetric: the seconds at which it
// became active, negated while it was pending only because its steps were deferred or had failed.

// stateRefreshInterval is the longest time, in milliseconds, between an evaluation and the last sample of such a series.
const stateRefreshInterval = 120_000

// restoreFromSeries continues from the last step whose notifications were all delivered, and so repeats any others.
// That step is read again too, which gives the alerts their values.
func (e *evaluator) restoreFromSeries(ctx context.Context, state *alertRule, markers *ruleeval.SavedState) error {
	rule := state.rule
	through := max(min(markers.DeliveredThrough, markers.CompleteThrough), rule.Since)
	selection := e.NewSelection(e.published, through-2*stateRefreshInterval,
		ruleset.NewNameMatcher(ruleset.StateMetric), labels.MustNewMatcher(labels.MatchEqual, ruleeval.RuleLabel, rule.RuleID))
	selection.MaxTime = through
	allSeries, err := e.Config.Summaries.ReadSamples(ctx, e.published.Epoch, selection)
	if err != nil {
		return err
	}
	after := through - rule.StepInterval
	saved := &alertstore.State{Header: alertstore.Header{EvaluatedAt: through, SettledAt: after, StartedAt: through, Progress: waiting.Progress{AwaitedAfter: after}}}
	for _, series := range ruleeval.SliceSeries(allSeries, selection.MinTime-1, through) {
		value := series.Values[len(series.Values)-1]
		if matrix.IsAbsent(value) {
			continue
		}
		status := timeline.Status{State: timeline.Pending, ActiveAt: int64(math.Round(math.Abs(value) * 1000))}
		if firing := ruleset.ListSteps(status.ActiveAt+rule.For.Milliseconds()-1, through, rule.StepInterval); value > 0 && firing.Count > 0 {
			status.State, status.FiredAt = timeline.Firing, firing.Start
		}
		alert := &alertstore.Alert{Phases: []timeline.Phase{{Since: after, Status: status}}, ConfirmedThrough: through}
		alert.Row = alertstore.NewRowOfAlert(labels.NewBuilder(series.Labels).Del(model.MetricNameLabel, ruleeval.RuleLabel).Labels())
		alert.Value, alert.SeenAt = math.NaN(), through
		saved.Alerts = append(saved.Alerts, alert)
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.restore(saved, newSavedTable(0, &alertstore.Diff{}))
	return nil
}
