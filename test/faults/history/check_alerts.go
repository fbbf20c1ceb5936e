package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"

	"panedb/test/harness"
)

// maxHealthDelay is how soon the rules API must show that a rule fails or waits, in milliseconds.
const maxHealthDelay = 60_000

// incompleteAlertName is the alert that a node raises about itself.
const incompleteAlertName = "PanedbRuleEvaluationIncomplete"

// maxIncompleteValidity is how long that alert may outlive its cause, in milliseconds.
const maxIncompleteValidity = 180_000

// RuleHealth is a successful reply of the rules API.
type RuleHealth struct {
	URL    string
	SentAt int64
	// HealthyNames holds the rules with the health `ok` and no error.
	HealthyNames []string
}

// alertState is what the record has shown about the alerts of the fleet.
type alertState struct {
	// notified holds the first notification of each transition, and latest the last one of each alert.
	notified map[transition]notification
	latest   map[string]notification
	// expected is the recomputed transitions up to through. It is nil until the final samples are read.
	expected map[transition]bool
	through  int64
	// incompleteUntil holds until when each alert named incompleteAlertName fires without a known cause.
	incompleteUntil map[string]int64
	// maxPostedEnds holds when each alert's ended firings have had their true durations, counted from their posted starts.
	maxPostedEnds map[string]int64
}

type notification struct {
	transition
	rule fleetAlert
	// validUntil is when Alertmanager resolves a firing alert that is not sent again. Both are in milliseconds.
	receivedAt, validUntil int64
}

func (c *Checker) addNotifications(alerts []model.Alert) {
	for _, posted := range alerts {
		alert, err := harness.RestoreTrueTimes(posted, time.UnixMilli(c.event.Time/1000+maxClockSkew))
		if err != nil {
			c.reportViolation(RuleFalseNotification, "%v", err)
		}
		if alert.Name() == incompleteAlertName {
			c.addIncompleteAlert(alert)
		}
		index := slices.IndexFunc(fleetAlerts, func(rule fleetAlert) bool { return rule.name == alert.Name() })
		if run, hasRun := alert.Labels["run"]; index < 0 || (hasRun && string(run) != c.layout.Run) {
			continue
		}
		c.Report.Notifications++
		labelSet := model.Metric(alert.Labels).String()
		next := notification{transition{point{labelSet, alert.StartsAt.UnixMilli()}, false}, fleetAlerts[index], c.event.Time / 1000, alert.EndsAt.UnixMilli()}
		c.addNotified(next)
		if next.validUntil <= next.receivedAt+maxClockSkew {
			next.time, next.isEnd = next.validUntil, true
			c.addNotified(next)
			c.checkPostedEnd(labelSet, posted, alert.EndsAt.Sub(alert.StartsAt))
		}
		if previous, found := c.alerts.latest[labelSet]; found && !previous.isEnd && previous.validUntil < next.receivedAt {
			c.reportViolation(RuleFalseNotification, "%s expired in Alertmanager at %s, while it was firing", labelSet, formatTime(previous.validUntil*1000))
		}
		c.alerts.latest[labelSet] = next
	}
}

// checkPostedEnd requires that an end is delayed by no more than a start of its alert was.
func (c *Checker) checkPostedEnd(labelSet string, posted model.Alert, trueDuration time.Duration) {
	maxEnd := max(c.alerts.maxPostedEnds[labelSet], posted.StartsAt.Add(trueDuration).UnixMilli())
	if c.alerts.maxPostedEnds[labelSet] = maxEnd; posted.EndsAt.UnixMilli() > maxEnd {
		c.reportViolation(RuleFalseNotification, "%s has endsAt %s, but its true duration ends at %s", labelSet, formatTime(posted.EndsAt.UnixMicro()), formatTime(maxEnd*1000))
	}
}

// addIncompleteAlert does not count an alert that names the failing rule while that fails, unless it
// would outlive the failure by over maxIncompleteValidity.
func (c *Checker) addIncompleteAlert(alert model.Alert) {
	until, phase := alert.EndsAt.UnixMilli(), (c.event.Time/1000-c.fleet.Origin)%failurePeriod
	if strings.Contains(string(alert.Annotations["description"]), failingName) && phase > failureStart && phase < failureEnd+maxHealthDelay {
		until -= maxIncompleteValidity
	}
	if until > c.event.Time/1000+maxClockSkew {
		fmt.Fprintf(c.log, "%s %v fires: %s\n", c.formatLogPrefix(), alert.Labels, alert.Annotations["description"])
	}
	c.alerts.incompleteUntil[alert.Labels.String()] = until
}

func (c *Checker) addNotified(next notification) {
	if _, found := c.alerts.notified[next.transition]; !found {
		c.alerts.notified[next.transition] = next
		c.checkNotified(next)
	}
}

// checkNotified does nothing before the final samples are read. Each wrong transition counts as one violation.
func (c *Checker) checkNotified(notified notification) {
	if c.isDetermined(notified.rule, notified.time) && !c.alerts.expected[notified.transition] {
		clear(c.flagged)
		c.reportViolation(RuleFalseNotification, "%v was notified at %s, but the final samples do not give it", notified.transition, formatTime(notified.receivedAt*1000))
	}
}

// getFirstStep returns the first step that no node can have evaluated before the fleet was current.
func (c *Checker) getFirstStep() int64 {
	return ((c.fleet.startedAt+maxClockSkew)/ruleInterval + 1) * ruleInterval
}

// isDetermined reports whether the final samples determine the transitions of rule at time.
func (c *Checker) isDetermined(rule fleetAlert, time int64) bool {
	return time >= c.getFirstStep()+rule.getWarmUp() && time <= c.alerts.through
}

func (c *Checker) recomputeAlerts(series []promql.Series, through int64) {
	c.alerts.expected, c.alerts.through = map[transition]bool{}, through
	if !c.fleet.HasReceiver || !c.HasFleetStarted() || through < c.getFirstStep() {
		return
	}
	for _, rule := range fleetAlerts {
		transitions, err := rule.recomputeTransitions(series, c.getFirstStep(), through)
		if err != nil {
			c.reportViolation(RuleRecomputation, "the reference engine failed on %s: %v", rule.name, err)
		}
		for _, expected := range transitions {
			if c.isDetermined(rule, expected.time) {
				c.alerts.expected[expected] = true
			}
		}
	}
	c.Report.ExpectedTransitions = len(c.alerts.expected)
	for _, key := range slices.SortedFunc(maps.Keys(c.alerts.notified), compareTransitions) {
		c.checkNotified(c.alerts.notified[key])
	}
}

// listMissedTransitions returns the expected transitions that were not notified, or that a later
// notification of an older transition has undone.
func (c *Checker) listMissedTransitions() (missed []transition) {
	for expected := range c.alerts.expected {
		if _, found := c.alerts.notified[expected]; !found || c.alerts.latest[expected.labels].time < expected.time {
			missed = append(missed, expected)
		}
	}
	slices.SortFunc(missed, compareTransitions)
	return missed
}

func (c *Checker) listFiringIncompleteAlerts() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.alerts.incompleteUntil)), func(labelSet string) bool {
		return c.alerts.incompleteUntil[labelSet] <= c.event.Time/1000+maxClockSkew
	})
}

// HasAllNotifications reports whether every recomputed transition was notified, and no node's alert
// about itself still fires.
func (c *Checker) HasAllNotifications() bool {
	return len(c.listMissedTransitions())+len(c.listFiringIncompleteAlerts()) == 0
}

func (c *Checker) checkMissedNotifications() {
	if firing := c.listFiringIncompleteAlerts(); len(firing) > 0 {
		c.reportViolation(RuleHealthReported, "%v still fire after the faults", firing)
	}
	for _, missed := range c.listMissedTransitions() {
		clear(c.flagged)
		if _, found := c.alerts.notified[missed]; found {
			c.reportViolation(RuleMissedNotification, "%v was undone by a later notification of %v", missed, c.alerts.latest[missed.labels].transition)
		} else {
			c.reportViolation(RuleMissedNotification, "%v was not notified", missed)
		}
	}
}

// checkRuleHealth uses the watermark that answers had shown a minute before the request.
func (c *Checker) checkRuleHealth(health *RuleHealth) {
	watermark := c.watermarks.getValueBefore(health.SentAt - maxHealthDelay*1000)
	if !c.HasFleetStarted() || watermark < c.getFirstStep() {
		return
	}
	requireUnhealthy := func(name, cause string) {
		c.Report.RuleHealthChecks++
		if slices.Contains(health.HealthyNames, name) {
			c.reportViolation(RuleHealthReported, "%s shows %s as healthy, but its step at %s %s", health.URL, name, formatTime(watermark*1000), cause)
		}
	}
	periodStart := watermark - (watermark-c.fleet.Origin)%failurePeriod
	if slices.Contains(c.fleet.Senders, Sharded) && watermark >= periodStart+failureStart+SlotWidth && c.event.Time/1000+maxClockSkew < periodStart+failureEnd {
		requireUnhealthy(failingName, "has a duplicate match")
	}
	if slices.Contains(c.fleet.Senders, Delayed) && watermark > c.fleet.delayedThrough+maxBlockSpan+SlotWidth {
		requireUnhealthy(delayedAlertName, "lacks samples")
	}
}
