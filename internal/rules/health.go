package rules

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

const (
	// IncompleteAlertName is the alert that a node raises while it cannot evaluate its rules.
	IncompleteAlertName = "PanedbRuleEvaluationIncomplete"
	// An evaluation is incomplete when a rule has failed for maxFailureDuration or waited for
	// maxWaitDuration, or the watermark has not moved for maxStallDuration, or is
	// maxWatermarkAge behind the clock.
	maxFailureDuration = 30 * time.Second
	maxWaitDuration    = 10 * time.Minute
	maxStallDuration   = 45 * time.Second
	maxWatermarkAge    = 2 * time.Minute
	// minReportedWait is how long a rule waits before the API says so.
	minReportedWait = 10 * time.Second
)

// health is the outcome of a rule's last evaluation, and what holds the next.
type health struct {
	finishedAt time.Time
	duration   time.Duration
	err        error
	// failingSince is the end of the first of the consecutive failed evaluations.
	failingSince time.Time
	// waitCause, unless it is empty, has held the rule's next step since waitingSince.
	waitCause    string
	waitingSince time.Time
	// runningSince is zero between evaluations.
	runningSince time.Time
}

// setWaitCause takes the time since which the rule's next step has been due.
func (h *health) setWaitCause(cause string, since time.Time) {
	h.waitingSince = since
	h.waitCause = cause
	if cause != "" && isTransient(h.err) {
		h.err = nil // The cluster answers again.
	}
}

// updateHealth records the outcome of an evaluation, and logs the first of consecutive failures.
func (s *Service) updateHealth(evaluated *rule, current *health, start time.Time, err error) {
	s.metrics.evaluations.Inc()
	current.finishedAt = s.getClock()
	if err != nil {
		s.metrics.evaluationFailures.Inc()
	}
	if err != nil && current.err == nil {
		current.failingSince = current.finishedAt
		s.logLimiter.Do(func() {
			s.config.Logger.Warn("A rule evaluation failed", "file", evaluated.File, "line", evaluated.Line, "rule", evaluated.Name, "err", err)
		})
	}
	current.duration, current.err = current.finishedAt.Sub(start), err
}

// describe takes the result of progress.describeStall.
func (h health) describe(now time.Time, stall string) Evaluation {
	evaluation := Evaluation{Health: "unknown", EvaluationTime: h.duration.Seconds(), LastEvaluation: h.finishedAt.UTC()}
	switch {
	case h.err != nil:
		evaluation.Health, evaluation.LastError = "err", h.err.Error()
	case h.waitCause != "" && now.Sub(h.waitingSince) >= minReportedWait:
		evaluation.LastError = h.waitCause
	case !h.runningSince.IsZero() && now.Sub(h.runningSince) >= minReportedWait:
		evaluation.LastError = fmt.Sprintf("the rule waits, because a query of its batch is slow: it has run for %s", now.Sub(h.runningSince).Round(time.Second))
	case stall != "":
		evaluation.LastError = "the rule waits, because " + stall
	case !h.finishedAt.IsZero():
		evaluation.Health = "ok"
	}
	return evaluation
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

func (p *progress) getWatermark() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.watermark
}

// restart forgets the watermark after a pause of the process, during which other nodes have evaluated its rules.
func (p *progress) restart(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watermark, p.advancedAt = 0, now
}

// describeStall returns "" while the evaluator sees the watermark move.
func (p *progress) describeStall(now time.Time) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stall := now.Sub(p.advancedAt); stall > maxStallDuration {
		return fmt.Sprintf("no pane has been evaluated for %s: the watermark is stalled, or no epoch is published", stall.Round(time.Second))
	}
	return ""
}

func (p *progress) describeDelay(now time.Time) string {
	if stall := p.describeStall(now); stall != "" {
		return stall
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if age := now.Sub(time.UnixMilli(p.watermark)); p.watermark != 0 && age > maxWatermarkAge {
		return fmt.Sprintf("the watermark is %s behind the clock", age.Round(time.Second))
	}
	return ""
}

// describeIncompleteness returns "" while this node's rules are evaluated in time.
func (s *Service) describeIncompleteness(now time.Time) string {
	description, ruleCount, failingCount := "", 0, 0
	s.visitHealth(func(definition *rule, current health) {
		ruleCount++
		if current.err != nil && now.Sub(current.failingSince) >= maxFailureDuration {
			description, failingCount = max(description, fmt.Sprintf("%s: %v", definition, current.err)), failingCount+1
		} else if current.waitCause != "" && now.Sub(current.waitingSince) >= maxWaitDuration {
			description, failingCount = max(description, fmt.Sprintf("%s: %s", definition, current.waitCause)), failingCount+1
		}
	})
	if failingCount > 0 {
		return fmt.Sprintf("%d rules are failing or waiting, such as %s", failingCount, description)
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
	state.health.finishedAt = now
	current := newAlertWithLabels(labels.NewBuilder(labels.FromMap(state.rule.Labels)).Set(model.AlertNameLabel, IncompleteAlertName).
		Set("node", strconv.Itoa(int(s.config.Cluster.LocalNode()))).Labels())
	previous := state.active[current.key]
	if description == "" {
		s.metrics.incomplete.Set(0)
		if previous != nil {
			state.changeState(previous, stateInactive, now.UnixMilli())
			delete(state.active, previous.key)
		}
		return
	}
	described := *state.rule
	described.Annotations = map[string]string{"summary": "Rule evaluation is incomplete, so alerts keep their last state", "description": quoteTemplate(description)}
	state.rule = &described
	s.metrics.incomplete.Set(1)
	if previous == nil {
		s.config.Logger.Warn("Rule evaluation is incomplete", "cause", description)
		current.value, current.activeAt, state.active[current.key] = 1, now.UnixMilli(), current
		state.changeState(current, stateFiring, now.UnixMilli())
	}
}
