package rules

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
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
		s.dispatchAlerts(time.Now())
	}
}

func (s *Service) dispatchAlerts(now time.Time) {
	s.updateIncompleteAlert(s.describeIncompleteness(now), now)
	senders := s.getSenders()
	for _, state := range append(slices.Collect(maps.Values(*s.alertRules.Load())), s.incomplete) {
		state.dispatch(senders, now, true)
	}
}

// dispatch gives the senders the rule's changes and, if mayResend, the resends that are due.
// It does so under the mutex, which keeps the changes of concurrent calls in order.
func (r *alertRule) dispatch(senders map[string]*sender, now time.Time, mayResend bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.evaluatedAt < r.restoredAt && now.Before(r.resendAt) {
		return // The restored alerts have no values yet.
	}
	changes := r.takeChanges()
	var resends []serieskey.Hash
	if mayResend && r.takeResendTurn(now) && len(senders) > 0 {
		resends = r.listResends(changes)
	}
	for _, target := range senders {
		target.enqueue(r, changes, resends)
	}
}

// takeChanges requires the mutex.
func (r *alertRule) takeChanges() (changes []alert) {
	for _, change := range r.changes {
		if delete(r.recentEnds, change.key); change.resolvedAt != 0 {
			r.recentEnds[change.key] = new(change)
		}
	}
	changes, r.changes = r.changes, nil
	return changes
}

// takeResendTurn returns true once in each resendInterval. It requires the mutex.
func (r *alertRule) takeResendTurn(now time.Time) bool {
	switch {
	case now.Before(r.resendAt):
		return false
	case r.resendAt.IsZero():
		r.resendAt = now.Add(drawFirstResendDelay())
	default:
		r.resendAt = now.Add(resendInterval)
	}
	maps.DeleteFunc(r.recentEnds, func(_ serieskey.Hash, ended *alert) bool {
		return r.evaluatedAt-ended.resolvedAt > resolvedResendPeriod
	})
	return true
}

// listResends returns the alerts that are firing or have recently ended, except those
// among changes. It requires the mutex.
func (r *alertRule) listResends(changes []alert) (keys []serieskey.Hash) {
	for key, current := range r.active {
		if current.state == stateFiring {
			keys = append(keys, key)
		}
	}
	// A node that is cut off must not end an alert that the next evaluator has fired again.
	if r.evaluatedAt > r.resentThrough {
		keys, r.resentThrough = slices.AppendSeq(keys, maps.Keys(r.recentEnds)), r.evaluatedAt
	}
	isChanged := make(map[serieskey.Hash]bool, len(changes))
	for _, change := range changes {
		isChanged[change.key] = true
	}
	return slices.DeleteFunc(keys, func(key serieskey.Hash) bool { return isChanged[key] })
}

// copyAlerts returns the present state of the alerts with keys that are firing or have recently ended.
func (r *alertRule) copyAlerts(keys []serieskey.Hash) delivery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	copied := r.newDelivery()
	for _, key := range keys {
		if current := r.active[key]; current != nil && current.state == stateFiring {
			copied.alerts = append(copied.alerts, *current)
		} else if ended := r.recentEnds[key]; ended != nil {
			copied.alerts = append(copied.alerts, *ended)
		}
	}
	return copied
}

// updateDeliveredThrough notes that nothing is undelivered, if so. The evaluator calls it between steps.
func (r *alertRule) updateDeliveredThrough() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.changes) == 0 && r.queuedChangeCount.Load() == 0 {
		r.deliveredThrough = max(r.evaluatedAt, r.restoredAt)
	}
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

// incompleteRule defines the node's own alert. Its state holds a copy with the present annotations.
var incompleteRule = &rule{
	id: IncompleteAlertName, query: "panedb_rule_evaluation_incomplete > 0",
	Definition: Definition{Group: "panedb", Name: IncompleteAlertName, Labels: map[string]string{"severity": "critical"}},
}

// updateIncompleteAlert fires the node's own alert, or ends it if description is empty.
// It is not saved in ALERTS: writes may be impossible, and its times are not event times.
func (s *Service) updateIncompleteAlert(description string, now time.Time) {
	state := s.incomplete
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.evaluatedAt = now.UnixMilli()
	state.health.update(now, nil)
	current := newAlertWithLabels(labels.NewBuilder(labels.FromMap(state.rule.Labels)).Set(model.AlertNameLabel, IncompleteAlertName).
		Set("node", strconv.Itoa(int(s.config.Cluster.LocalNode()))).Labels())
	previous := state.active[current.key]
	if description == "" {
		if s.metrics.incomplete.Set(0); previous != nil {
			state.changeState(previous, stateInactive, now.UnixMilli())
		}
		return
	}
	described := *state.rule
	described.Annotations = map[string]string{"summary": "Rule evaluation is incomplete, so alerts keep their last state", "description": quoteTemplate(description)}
	state.rule = &described
	if s.metrics.incomplete.Set(1); previous == nil {
		s.config.Logger.Warn("Rule evaluation is incomplete", "cause", description)
		current.value, current.activeAt, state.active[current.key] = 1, now.UnixMilli(), current
		state.changeState(current, stateFiring, now.UnixMilli())
	}
}
