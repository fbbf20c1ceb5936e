package history

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// fleetEnd is after one turn of each replica of the Pair.
const fleetEnd = origin + 300_000

var testFleet = Fleet{Run: testLayout.Run, Origin: origin, Scale: 1, Senders: []Sender{Sharded, Parallel, Delayed, Pair}, HasReceiver: true}

// newFleetChecker returns a checker whose fleet has been current since its first sample.
func newFleetChecker(t *testing.T) *Checker {
	checker := NewChecker(t.Output())
	checker.Check(Event{Layout: &testLayout})
	checker.Check(Event{Time: origin * 1000, Fleet: &testFleet})
	checker.Check(Event{Time: origin * 1000, Delivery: &Delivery{Samples: testFleet.listSamplesThrough(origin), Status: 204}})
	return checker
}

// isElected holds for the second replica of the Pair only while the first is stopped.
func isElected(sample FleetSample) bool {
	return sample.Replica == 0 || len(testFleet.ListSamples(Pair, 0, sample.Slot)) == 0
}

func newFleetRead(isSaved func(FleetSample) bool) Event {
	var rows model.Matrix
	for _, sample := range testFleet.listSamplesThrough(fleetEnd) {
		if isSaved(sample) {
			pair := model.SamplePair{Timestamp: model.Time(testFleet.GetTimestamp(sample)), Value: model.SampleValue(testFleet.GetValue(sample))}
			rows = append(rows, &model.SampleStream{Metric: toMetric(testFleet.GetLabels(sample)), Values: []model.SamplePair{pair}})
		}
	}
	body, _ := json.Marshal(map[string]any{"data": map[string]any{"result": rows}})
	return Event{Time: fleetEnd * 1000, FleetRead: &FleetRead{Through: fleetEnd, Body: string(body)}}
}

func requireViolations(t *testing.T, checker *Checker, expected ...Rule) {
	t.Helper()
	require.ElementsMatch(t, expected, slices.Collect(maps.Keys(checker.Report.Violations)))
}

func TestFleetRulesDetectTheirViolations(t *testing.T) {
	for name, test := range map[string]struct {
		event    Event
		expected []Rule
	}{
		"all saved":          {newFleetRead(isElected), nil},
		"sample lost":        {newFleetRead(func(s FleetSample) bool { return isElected(s) && s != FleetSample{Sender: Parallel, Slot: 9} }), []Rule{RuleSenderLoss}},
		"block refused":      {Event{Delivery: &Delivery{Samples: testFleet.ListSamples(Parallel, 0, 1), Status: 400}}, []Rule{RuleSenderLoss}},
		"both replicas":      {newFleetRead(func(s FleetSample) bool { return isElected(s) || s.Slot == 3 }), []Rule{RuleReplicaPair}},
		"takeover in 30 s":   {newFleetRead(func(s FleetSample) bool { return isElected(s) && (s.Replica == 0 || s.Slot >= replicaTurnSlots+4) }), nil},
		"slow takeover":      {newFleetRead(func(s FleetSample) bool { return isElected(s) && (s.Replica == 0 || s.Slot >= replicaTurnSlots+5) }), []Rule{RuleReplicaPair}},
		"short interruption": {Event{Interruption: &Interruption{Duration: 9_999, Limit: 10_000}}, nil},
		"long interruption":  {Event{Interruption: &Interruption{Duration: 10_000, Limit: 10_000}}, []Rule{RuleAvailability}},
	} {
		t.Run(name, func(t *testing.T) {
			checker := newFleetChecker(t)
			checker.Check(test.event)
			requireViolations(t, checker, test.expected...)
		})
	}
}

func TestTransitionsFollowForAndKeepFiringFor(t *testing.T) {
	series := promql.Series{Metric: labels.FromStrings(model.MetricNameLabel, "level")}
	for step, value := range []float64{1, 1, 0, 1, 1, 1, 0, 1, 0, 0, 0, 0} {
		series.Floats = append(series.Floats, promql.FPoint{T: origin + int64(step)*ruleInterval, F: value})
	}
	for rule, expectedSteps := range map[fleetAlert][]int64{
		{}:                     {0, 2, 3, 6, 7, 8},
		{holdDuration: 30_000}: {5, 6},
		{keepDuration: 30_000}: {0, 10},
	} {
		rule.name, rule.text = "Test", "level > 0"
		var expected []transition
		for index, step := range expectedSteps {
			expected = append(expected, transition{point{`{alertname="Test"}`, origin + step*ruleInterval}, index%2 == 1})
		}
		actual, err := rule.recomputeTransitions([]promql.Series{series}, origin, origin+11*ruleInterval)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestNotificationsMustEqualTheTransitions(t *testing.T) {
	const start, end = origin + 60_000, origin + 120_000
	labelSet := model.LabelSet{"alertname": "FleetLevelHigh"}
	newAlert := func(startsAt, endsAt int64) model.Alert {
		return model.Alert{Labels: labelSet, StartsAt: time.UnixMilli(startsAt), EndsAt: time.UnixMilli(endsAt)}
	}
	newLateAlert := func(trueEnd, postedEnd int64) model.Alert {
		alert := newAlert(fleetEnd, postedEnd)
		formatTime := func(milliseconds int64) model.LabelValue {
			return model.LabelValue(time.UnixMilli(milliseconds).Format(time.RFC3339))
		}
		alert.Annotations = model.LabelSet{"panedb_starts_at": formatTime(start), "panedb_ends_at": formatTime(trueEnd)}
		return alert
	}
	firing, resolved := newAlert(start, fleetEnd+3_600_000), newAlert(start, end)
	for name, test := range map[string]struct {
		alerts   []model.Alert
		expected []Rule
	}{
		"in order":        {[]model.Alert{firing, firing, resolved}, nil},
		"replayed":        {[]model.Alert{firing, resolved, firing, resolved}, nil},
		"late":            {[]model.Alert{newLateAlert(end, fleetEnd+60_000)}, nil},
		"late, too short": {[]model.Alert{newLateAlert(end-ruleInterval, fleetEnd+60_000), resolved}, []Rule{RuleFalseNotification}},
		"late, too long":  {[]model.Alert{newLateAlert(end, fleetEnd+3_600_000), resolved}, []Rule{RuleFalseNotification}},
		"late, extended":  {[]model.Alert{newLateAlert(end, fleetEnd+60_001)}, []Rule{RuleFalseNotification}},
		"never resolved":  {[]model.Alert{firing}, []Rule{RuleMissedNotification}},
		"fired again":     {[]model.Alert{firing, resolved, firing}, []Rule{RuleMissedNotification}},
		"resolved early":  {[]model.Alert{firing, newAlert(start, end-ruleInterval), resolved}, []Rule{RuleFalseNotification}},
		"timer was reset": {[]model.Alert{firing, newAlert(start+ruleInterval, end)}, []Rule{RuleFalseNotification}},
		"expired":         {[]model.Alert{newAlert(start, fleetEnd+30_000), firing, resolved}, []Rule{RuleFalseNotification}},
	} {
		t.Run(name, func(t *testing.T) {
			checker, printed := newFleetChecker(t), model.Metric(labelSet).String()
			checker.alerts.expected = map[transition]bool{{point{printed, start}, false}: true, {point{printed, end}, true}: true}
			checker.alerts.through = fleetEnd
			for minute, alert := range test.alerts {
				checker.Check(Event{Time: (fleetEnd + int64(minute)*60_000) * 1000, Alerts: []model.Alert{alert}})
			}
			checker.Check(Event{EndsNotifications: true})
			requireViolations(t, checker, test.expected...)
		})
	}
}

func TestRuleHealthIsDueAfterAMinute(t *testing.T) {
	const step = origin + failureStart + ruleInterval
	for _, name := range []string{failingName, delayedAlertName} {
		checker := newFleetChecker(t)
		checker.watermarks.addValue(step*1000, step)
		checkHealth := func(delay int64, healthyNames ...string) {
			checker.Check(Event{Time: (step + delay) * 1000, RuleHealth: &RuleHealth{SentAt: (step + delay) * 1000, HealthyNames: healthyNames}})
		}
		checkHealth(59_000, name)
		checkHealth(61_000, "FleetUp")
		requireViolations(t, checker)
		checkHealth(62_000, name)
		requireViolations(t, checker, RuleHealthReported)
	}
}

func TestIncompleteAlertNeedsACause(t *testing.T) {
	for name, test := range map[string]struct {
		description     model.LabelValue
		phase, validity int64
		expected        []Rule
	}{
		"resolved":            {"stalled", failureEnd, 0, nil},
		"the rule fails":      {failingName, failureEnd, maxIncompleteValidity, nil},
		"another cause":       {"stalled", failureEnd, maxIncompleteValidity, []Rule{RuleHealthReported}},
		"the failure is over": {failingName, failureEnd + maxHealthDelay, maxIncompleteValidity, []Rule{RuleHealthReported}},
		"valid for an hour":   {failingName, failureEnd, 3_600_000, []Rule{RuleHealthReported}},
	} {
		t.Run(name, func(t *testing.T) {
			checker, now := newFleetChecker(t), origin+test.phase
			checker.Check(Event{Time: now * 1000, Alerts: []model.Alert{{
				Labels: model.LabelSet{"alertname": incompleteAlertName}, Annotations: model.LabelSet{"description": test.description}, EndsAt: time.UnixMilli(now + test.validity),
			}}})
			checker.Check(Event{Time: now * 1000, EndsNotifications: true})
			requireViolations(t, checker, test.expected...)
		})
	}
}
