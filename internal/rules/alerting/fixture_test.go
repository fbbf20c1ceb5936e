package alerting

import (
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"panedb/internal/budget"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
)

// dispatch returns what the dispatcher sends, except the node's own alert.
func (n *testNode) dispatch() (sent []notifier.PostableAlert) {
	n.dispatchAlerts(n.GetClock())
	n.waitForEmptyQueues()
	return n.TakeReceived()
}

// waitForEmptyQueues waits for the first Alertmanager.
func (n *testNode) waitForEmptyQueues() { n.waitForSender(n.AlertmanagerURL) }

func (n *testNode) getDeliveryStatus(url string) notifier.AlertmanagerStatus {
	return n.notifier.UpdateStatus()[strings.TrimSuffix(url, "/")+notifier.AlertsPath]
}

func (n *testNode) waitForSender(url string) {
	for n.getDeliveryStatus(url).QueuedCount > 0 && n.Context.Err() == nil {
		time.Sleep(100 * time.Microsecond)
	}
}

// dispatchChanges is dispatch without the resends that are due, as describeSent prints it.
func (n *testNode) dispatchChanges() []string {
	for _, state := range *n.alertRules.Load() {
		state.outbox.ScheduleResend(n.GetClock().Add(notifier.ResendInterval))
	}
	return describeSent(n.dispatch())
}

// describeSent prints each alert as its instance, and its start and end in panes after StartTime.
func describeSent(alerts []notifier.PostableAlert) (lines []string) {
	for _, alert := range alerts {
		line := fmt.Sprintf("%s from %d", alert.Labels.Get("instance"), (alert.StartsAt.UnixMilli()-startTime)/pane)
		if alert.EndsAt.Before(time.Now()) {
			line += fmt.Sprintf(" to %d", (alert.EndsAt.UnixMilli()-startTime)/pane)
		}
		lines = append(lines, line)
	}
	return lines
}

func (n *testNode) listAlerts() (alerts []ruleeval.Alert) {
	for _, state := range *n.alertRules.Load() {
		alerts = append(alerts, n.describeRule(state).Alerts...)
	}
	return alerts
}

func (n *testNode) describeRule(state *alertRule) ruleeval.Evaluation {
	memory := n.MemoryBudget.NewAccount("alert-lists", budget.ClassRead).NewReservation()
	defer memory.Close()
	return n.describeAlertRule(state, n.newExpander(n.T.Context()), memory, false, n.GetClock(), "")
}

// getEvaluation returns what the API says about the rule with a name.
func (n *testNode) getEvaluation(name string) (evaluation ruleeval.Evaluation) {
	n.visitHealth(func(definition *ruleset.Rule, current ruleeval.Health) {
		if definition.Name == name {
			evaluation = current.Describe(n.GetClock(), n.progress.describeStall(n.GetClock()))
		}
	})
	for _, state := range *n.alertRules.Load() {
		if state.rule.Name == name && state.rule.Until == 0 {
			evaluation = n.describeRule(state)
		}
	}
	return evaluation
}

// listPoints is QueryRange with one line for each point.
func (n *testNode) listPoints(text string) (points []string) {
	var series string
	for line := range strings.Lines(n.QueryRange(text) + "\n") {
		if strings.HasPrefix(line, "{") {
			series = strings.TrimSpace(line)
		} else {
			points = append(points, fmt.Sprint(series, " ", strings.TrimSpace(line), " of ", text))
		}
	}
	return points
}

// subtestDivisor exceeds 1 under the race detector, which makes a history about ten times slower.
var subtestDivisor uint32 = 1

// sampleSubtest runs about one in subtestDivisor of its callers in parallel, and skips the others.
func sampleSubtest(t *testing.T) {
	if crc32.ChecksumIEEE([]byte(t.Name()))%subtestDivisor != 0 {
		t.Skip("runs only without -race")
	}
	t.Parallel()
}
