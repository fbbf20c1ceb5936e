package alerting

import (
	"cmp"
	"fmt"
	"time"

	"panedb/internal/rules/ruleeval"
)

// maxUnexplainedDelay is how long a step can be due, or a change undelivered, before that counts as a failure of its rule.
const maxUnexplainedDelay = 30 * time.Second

// getObservedHealth returns the health that the evaluator has recorded for a rule, with an error if the rule has stopped without
// one. It uses neither evaluator.stateMutex nor the evaluator's epoch, so no defect of the evaluator hides it. It requires the rule's mutex.
func (s *Service) getObservedHealth(state *alertRule, now time.Time) ruleeval.Health {
	health := state.health
	if health.Err != nil || state.rule.Until != 0 || !state.isRestored() {
		return health
	}
	if since := state.outbox.GetUndeliveredSince(); !since.IsZero() && now.Sub(since) >= maxUnexplainedDelay {
		cause := cmp.Or(health.WaitCause, "they are retried")
		health.Err = fmt.Errorf("no Alertmanager has accepted the rule's notifications for %s; %s", now.Sub(since).Round(time.Second), cause)
		health.FailingSince = since.Add(maxUnexplainedDelay)
		return health
	}
	stepTime, version := ruleeval.FindNextStep(state.rule, max(state.evaluatedAt, state.rule.GetHistoryEnd()))
	if version == nil {
		return health
	}
	since, isDue := s.publications.findReceiveTime(stepTime + version.QueryOffset.Milliseconds())
	if since.Before(state.advancedAt) { // It is catching up.
		since = state.advancedAt
	}
	if !isDue || now.Sub(since) < maxUnexplainedDelay {
		return health
	}
	cause := fmt.Errorf("the rule has not run its step at %s, which has been due for %s", formatTime(stepTime), now.Sub(since).Round(time.Second))
	if isExplained := health.WaitCause != "" || !health.RunningSince.IsZero(); !isExplained {
		health.Err, health.FailingSince = cause, since.Add(maxUnexplainedDelay)
	} else if now.Sub(since) >= maxWaitDuration && health.WaitCause == "" {
		health.WaitCause, health.WaitingSince = cause.Error(), since
	}
	return health
}
