package alerting

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/timeline"
)

// A list of alerts takes StatusMemoryFactor times the size of its JSON, in which an alert has alertJSONBytes besides its texts.
const StatusMemoryFactor, alertJSONBytes = 3, 160

func (s *Service) describeAlertRule(r *alertRule, templates *expander, memory *budget.Reservation, excludeAlerts bool, now time.Time, stall string) ruleeval.Evaluation {
	r.mutex.Lock()
	health, definition, state := s.getObservedHealth(r, now), r.rule, timeline.Inactive
	if r.held.count > 0 && (health.WaitCause == "" || r.held.since.Before(health.WaitingSince)) {
		health.WaitCause, health.WaitingSince = r.held.cause, r.held.since
	}
	evaluation := health.Describe(now, stall)
	type activeAlert struct {
		timeline.Observation[*alertstore.Identity]
		timeline.Status
	}
	var alerts []activeAlert
	for alert := range r.iterateAlerts(timeline.Pending) {
		if state = max(state, alert.GetStatus().State); !excludeAlerts {
			alerts = append(alerts, activeAlert{alert.Observation, alert.GetStatus()})
		} else if state == timeline.Firing {
			break
		}
	}
	if !r.isRestored() && !r.isKnownEmpty.Load() {
		evaluation.Health, evaluation.IsStateUnknown, evaluation.LastError = "unknown", true, cmp.Or(evaluation.LastError, "its node is reading its saved state")
	} else if r.isRetired.Load() {
		evaluation.Health, evaluation.IsStateUnknown, evaluation.LastError = "unknown", true, "the rule waits, because its node has lost contact with the coordinator"
	}
	r.mutex.Unlock()
	evaluation.State = state.String()
	builder, previousBytes := labels.NewBuilder(labels.EmptyLabels()), memory.GetBytes()
	for i := range alerts {
		current := &alerts[i]
		described := ruleeval.Alert{
			Labels: current.Labels.Load(builder).Labels(), Annotations: templates.annotate(definition, new(newNotification(current.Observation, current.FiredAt, 0))), State: current.State.String(),
			ActiveAt: definition.GetReportedTime(current.ActiveAt), Value: strconv.FormatFloat(current.Value, 'e', -1, 64),
		}
		if current.KeepFiringSince != 0 {
			described.KeepFiringSince = definition.GetReportedTime(current.KeepFiringSince)
		}
		if err := memory.Grow(StatusMemoryFactor * int64(alertJSONBytes+described.Labels.ByteSize()+described.Annotations.ByteSize())); err != nil {
			memory.Shrink(memory.GetBytes() - previousBytes)
			evaluation.Alerts, evaluation.IsStateUnknown = nil, true
			evaluation.LastError = fmt.Sprintf("the labels and annotations of its %d alerts are too large to list; use exclude_alerts=true: %v", len(alerts), err)
			break
		}
		evaluation.Alerts = append(evaluation.Alerts, described)
	}
	slices.SortFunc(evaluation.Alerts, func(a, b ruleeval.Alert) int { return labels.Compare(a.Labels, b.Labels) })
	return evaluation
}

// DescribeRules returns the evaluations of those rules with ids that this node evaluates, and of its own alert. memory grows with their alerts.
func (s *Service) DescribeRules(ctx context.Context, ids []string, excludeAlerts bool, memory *budget.Reservation) map[string]ruleeval.Evaluation {
	templates, owned, now := s.newExpander(ctx), *s.alertRules.Load(), s.GetClock()
	described, stall := map[string]ruleeval.Evaluation{ruleeval.IncompleteAlertName: s.describeAlertRule(s.incomplete, templates, memory, excludeAlerts, now, "")}, s.DescribeStall(now)
	for _, id := range ids {
		if state := owned[id]; state != nil {
			described[id] = s.describeAlertRule(state, templates, memory, excludeAlerts, now, stall)
		}
	}
	return described
}

// DescribeStall returns "" while this node sees the watermark move.
func (s *Service) DescribeStall(now time.Time) string { return s.progress.describeStall(now) }
