package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
)

const (
	// resendInterval is how often a firing alert is sent again.
	resendInterval = time.Minute
	// alertValidity is how long Alertmanager keeps an alert firing without a
	// resend. It covers the time during which no node can take a rule over.
	alertValidity = 15 * time.Minute
	// resolvedResendPeriod is how long the end of an alert is sent again, in milliseconds
	// of event time, so that a restart of Alertmanager loses no resolved notification.
	resolvedResendPeriod = 300_000
	// dispatchInterval is how often resends and the node's health are checked.
	dispatchInterval = 5 * time.Second
	// maxUnsentAge is the age, in milliseconds of event time, up to which an alert
	// that fired and ended between two dispatches is still sent.
	maxUnsentAge = 120_000

	// IncompleteAlertName is the alert that a node raises while it cannot evaluate its rules.
	IncompleteAlertName = "PanedbRuleEvaluationIncomplete"
	// An evaluation is incomplete when a rule has failed for maxFailureDuration, or the
	// watermark has not moved for maxStallDuration, or is maxWatermarkAge behind the clock.
	maxFailureDuration = 30 * time.Second
	maxStallDuration   = 45 * time.Second
	maxWatermarkAge    = 2 * time.Minute
)

// runDispatcher gives alerts to the senders. It does not wait for evaluations,
// so firing alerts stay alive while those fail or hang.
func (s *Service) runDispatcher(ctx context.Context) {
	ticker := time.NewTicker(dispatchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.dispatchRequests:
		}
		s.dispatchAlerts(ctx, time.Now())
	}
}

// dispatchAlerts sends changes first. Resends stop when new changes wait.
func (s *Service) dispatchAlerts(ctx context.Context, now time.Time) {
	s.updateIncompleteAlert(s.describeIncompleteness(now), now)
	templates, states := s.newExpander(ctx), append(slices.Collect(maps.Values(*s.alertRules.Load())), s.incomplete)
	for _, state := range states {
		s.dispatchChanges(state, templates, now)
	}
	for i := 0; i < len(states) && len(s.dispatchRequests) == 0; i++ {
		definition, due := states[i].takeResends(now)
		s.sendAlerts(states[i], definition, due, priorityResend, templates, now)
	}
}

func (s *Service) dispatchChanges(state *alertRule, templates *expander, now time.Time) {
	definition, due := state.takeChanges(now)
	s.sendAlerts(state, definition, due, priorityChange, templates, now)
}

func (s *Service) sendAlerts(state *alertRule, definition *rule, due []*alert, priority priority, templates *expander, now time.Time) {
	senders := s.getSenders()
	if len(due) == 0 || len(senders) == 0 {
		return
	}
	generatorURL := strings.TrimSuffix(s.externalURL.text, "/") + "/#query?query=" + url.QueryEscape(definition.query)
	notifications := make([]notification, len(due))
	for i, current := range state.annotate(due, templates) {
		endsAt := now.Add(alertValidity)
		if current.resolvedAt != 0 {
			endsAt = time.UnixMilli(current.resolvedAt)
		}
		startsAt := time.UnixMilli(current.activeAt).Add(definition.For)
		if startsAt.After(endsAt) {
			startsAt = endsAt
		}
		notifications[i] = notification{key: current.key, priority: priority, expiresAt: now.Add(alertValidity)}
		notifications[i].payload, _ = json.Marshal(postableAlert{ // Label sets and valid times always marshal.
			Labels: current.labels, Annotations: current.annotations, StartsAt: startsAt.UTC(), EndsAt: endsAt.UTC(), GeneratorURL: generatorURL,
		})
	}
	for _, target := range senders {
		target.enqueue(notifications)
	}
}

// takeChanges returns the alerts that have fired or ended, and marks them as sent.
func (r *alertRule) takeChanges(now time.Time) (definition *rule, due []*alert) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.evaluatedAt < r.restoredAt && now.Before(r.resendAt) {
		return r.rule, nil // The restored alerts have no values yet.
	}
	var postponed []*alert
	for _, ended := range r.resolved {
		switch successor := r.active[ended.key]; {
		case successor != nil && successor.state == stateFiring:
		case ended.isSent:
			due, r.sentEnds[ended.key] = append(due, ended), ended
		case r.evaluatedAt-ended.resolvedAt <= maxUnsentAge:
			// It fired and ended during a catch-up. Its end follows in the next dispatch.
			firing := *ended
			firing.resolvedAt, ended.isSent = 0, true
			due, postponed = append(due, &firing), append(postponed, ended)
			delete(r.sentEnds, ended.key)
		}
	}
	if r.hasNews {
		for _, current := range r.active {
			if current.state == stateFiring && !current.isSent {
				due, current.isSent = append(due, current), true
				delete(r.sentEnds, current.key)
			}
		}
	}
	for _, current := range due {
		current.changeSentAt = now.UnixNano()
	}
	r.resolved, r.hasNews = postponed, false
	return r.rule, due
}

// takeResends returns the alerts that were sent as firing or have recently ended,
// once in each resendInterval. It omits those that takeChanges has returned at now.
func (r *alertRule) takeResends(now time.Time) (definition *rule, due []*alert) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case now.Before(r.resendAt):
		return r.rule, nil
	case r.resendAt.IsZero():
		r.resendAt = now.Add(drawFirstResendDelay())
	default:
		r.resendAt = now.Add(resendInterval)
	}
	for _, current := range r.active {
		if current.isSent {
			due = append(due, current)
		}
	}
	maps.DeleteFunc(r.sentEnds, func(_ serieskey.Hash, ended *alert) bool {
		return r.evaluatedAt-ended.resolvedAt > resolvedResendPeriod
	})
	// A node that is cut off must not end an alert that the next evaluator has fired again.
	if r.evaluatedAt > r.resentThrough {
		due, r.resentThrough = slices.AppendSeq(due, maps.Values(r.sentEnds)), r.evaluatedAt
	}
	return r.rule, slices.DeleteFunc(due, func(current *alert) bool { return current.changeSentAt == now.UnixNano() })
}

// drawFirstResendDelay spreads the resends of rules that start together.
func drawFirstResendDelay() time.Duration {
	return resendInterval - rand.N(resendInterval-dispatchInterval)
}

// progress is what the alert evaluator last saw of the watermark.
type progress struct {
	hasEpoch atomic.Bool

	mutex     sync.Mutex
	watermark int64
	// advancedAt is when the watermark last moved, or was last seen to be 0.
	advancedAt time.Time
}

func (p *progress) observeWatermark(watermark int64, now time.Time) {
	p.hasEpoch.Store(true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if watermark > p.watermark || watermark == 0 {
		p.watermark, p.advancedAt = watermark, now
	}
}

func (p *progress) describeDelay(now time.Time) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stall := now.Sub(p.advancedAt); stall > maxStallDuration {
		return fmt.Sprintf("no pane has been evaluated for %s: the watermark is stalled, or no epoch is published", stall.Round(time.Second))
	}
	if age := now.Sub(time.UnixMilli(p.watermark)); p.watermark != 0 && age > maxWatermarkAge {
		return fmt.Sprintf("the watermark is %s behind the clock", age.Round(time.Second))
	}
	return ""
}

// describeIncompleteness returns "" while this node's rules are evaluated in time.
func (s *Service) describeIncompleteness(now time.Time) string {
	description, ruleCount, failingCount := "", 0, 0
	s.visitHealth(func(definition *rule, current health) {
		if ruleCount++; current.err != nil && now.Sub(current.failingSince) >= maxFailureDuration {
			description = max(description, fmt.Sprintf("%s (%s:%d): %v", definition.Name, definition.File, definition.Line, current.err))
			failingCount++
		}
	})
	if failingCount > 0 {
		return fmt.Sprintf("%d rules are failing, such as %s", failingCount, description)
	}
	// Before its first epoch a node cannot know whether it has rules to evaluate.
	if ruleCount == 0 && (s.progress.hasEpoch.Load() || len(s.startDefinitions)+len(s.getRuleSet().rules) == 0) {
		return ""
	}
	return s.progress.describeDelay(now)
}

func newIncompleteRule() *alertRule {
	return newAlertRule(&rule{
		id: IncompleteAlertName, query: "panedb_rule_evaluation_incomplete > 0",
		Definition: Definition{Group: "panedb", Name: IncompleteAlertName, Labels: map[string]string{"severity": "critical"}},
	})
}

// updateIncompleteAlert fires the node's own alert, or ends it if description is empty.
// It is not saved in ALERTS: writes may be impossible, and its times are not event times.
func (s *Service) updateIncompleteAlert(description string, now time.Time) {
	state := s.incomplete
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.evaluatedAt = now.UnixMilli()
	state.health.update(now, nil)
	set := labels.NewBuilder(labels.FromMap(state.rule.Labels)).Set(model.AlertNameLabel, IncompleteAlertName).
		Set("node", strconv.Itoa(int(s.config.Cluster.LocalNode()))).Labels()
	key := hashLabels(set, new([]byte))
	current := state.active[key]
	if description == "" {
		if s.metrics.incomplete.Set(0); current != nil {
			state.changeState(current, stateInactive, now.UnixMilli(), nil)
		}
		return
	}
	if s.metrics.incomplete.Set(1); current == nil {
		s.config.Logger.Warn("Rule evaluation is incomplete", "cause", description)
		current = &alert{key: key, labels: set, state: stateFiring, activeAt: now.UnixMilli(), annotatedAt: now.UnixMilli()}
		current.sample.F, state.active[key], state.hasNews = 1, current, true
	}
	current.annotations = labels.FromStrings("summary", "Rule evaluation is incomplete, so alerts keep their last state", "description", description)
}
