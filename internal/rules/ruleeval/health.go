package ruleeval

import (
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/ruleset"
)

const (
	// IncompleteAlertName is the alert that a node raises while it cannot evaluate its rules.
	IncompleteAlertName = "PanedbRuleEvaluationIncomplete"
	// MinReportedWait is how long a rule waits before the API says so.
	MinReportedWait = 10 * time.Second
)

// Health is the outcome of a rule's last evaluation, and what holds the next.
type Health struct {
	FinishedAt time.Time
	Duration   time.Duration
	Err        error
	// FailingSince is the end of the first of the consecutive failed evaluations.
	FailingSince time.Time
	// WaitCause, unless it is empty, has held the rule's next step since WaitingSince.
	WaitCause    string
	WaitingSince time.Time
	// RunningSince is zero between evaluations.
	RunningSince time.Time
}

// LateFailure is the error of steps that have failed only once their late samples arrived. The newest step lacks those, and can keep succeeding.
type LateFailure struct {
	// Err is that of the step at StepTime.
	Err      error
	StepTime int64
	// Until is the time from which the rule no longer reports it.
	Until int64
}

// GetError returns what the rule reports at the time present.
func (f LateFailure) GetError(present int64) error {
	if f.Err == nil || present >= f.Until {
		return nil
	}
	return fmt.Errorf("late samples have failed the step at %s: %w", time.UnixMilli(f.StepTime).UTC().Format(time.RFC3339), f.Err)
}

// SetWaitCause takes the time since which the rule's next step has been due.
func (h *Health) SetWaitCause(cause string, since time.Time) {
	h.WaitingSince = since
	h.WaitCause = cause
	if cause != "" && IsTransient(h.Err) {
		h.Err = nil // The cluster answers again.
	}
}

// UpdateHealth records the outcome of an evaluation, and logs the first of consecutive failures.
func (s *Environment) UpdateHealth(evaluated *ruleset.Rule, current *Health, start time.Time, err error) {
	s.evaluations.Inc()
	current.FinishedAt = s.GetClock()
	if err != nil {
		s.evaluationFailures.Inc()
	}
	if err != nil && current.Err == nil {
		current.FailingSince = current.FinishedAt
		s.logLimiter.Do(func() {
			s.Config.Logger.Warn("A rule evaluation failed", "file", evaluated.File, "line", evaluated.Line, "rule", evaluated.Name, "err", err)
		})
	}
	current.Duration, current.Err = current.FinishedAt.Sub(start), err
}

// Describe takes the result of progress.describeStall.
func (h Health) Describe(now time.Time, stall string) Evaluation {
	evaluation := Evaluation{Health: "unknown", EvaluationTime: h.Duration.Seconds(), LastEvaluation: h.FinishedAt.UTC()}
	switch {
	case h.Err != nil:
		evaluation.Health, evaluation.LastError = "err", h.Err.Error()
	case h.WaitCause != "" && now.Sub(h.WaitingSince) >= MinReportedWait:
		evaluation.LastError = h.WaitCause
	case !h.RunningSince.IsZero() && now.Sub(h.RunningSince) >= MinReportedWait:
		evaluation.LastError = fmt.Sprintf("the rule waits, because a query of its batch is slow: it has run for %s", now.Sub(h.RunningSince).Round(time.Second))
	case stall != "":
		evaluation.LastError = "the rule waits, because " + stall
	case !h.FinishedAt.IsZero():
		evaluation.Health = "ok"
	}
	return evaluation
}

// Alert is an active alert in the format of the Prometheus API.
type Alert struct {
	Labels          labels.Labels `json:"labels"`
	Annotations     labels.Labels `json:"annotations"`
	State           string        `json:"state"`
	ActiveAt        time.Time     `json:"activeAt"`
	KeepFiringSince time.Time     `json:"keepFiringSince,omitzero"`
	Value           string        `json:"value"`
}

// Evaluation is the part of a RuleStatus that the evaluating node supplies.
type Evaluation struct {
	State          string    `json:"state,omitempty"`
	Alerts         []Alert   `json:"alerts,omitzero"`
	Health         string    `json:"health"`
	LastError      string    `json:"lastError,omitempty"`
	EvaluationTime float64   `json:"evaluationTime"`
	LastEvaluation time.Time `json:"lastEvaluation"`
	// IsStateUnknown reports that the rule's alerts could not be read.
	IsStateUnknown bool `json:"stateUnknown,omitempty"`
}
