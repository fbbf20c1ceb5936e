package alerting

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
)

const (
	// recentStateAge is the age, in milliseconds of event time, within which saved state is
	// looked for first. Only the rules that have none are looked for within MaxBacklog.
	recentStateAge = 600_000
	// maxRestoreBytes bounds one read of the saved state of several rules.
	maxRestoreBytes = 256 << 20
	// restoreRetryDelay keeps a failing restore, which asks for an epoch, from being started by that epoch.
	restoreRetryDelay = 3 * time.Second
)

// restoreAlertRules reads the saved state of the rules that are new on this node.
func (e *evaluator) restoreAlertRules(ctx context.Context, states []*alertRule) {
	pending := slices.DeleteFunc(slices.Clone(states), func(state *alertRule) bool { return state.isRestored })
	if len(pending) == 0 || e.start.Before(e.restoreAt) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	firstWatermark := e.published.Watermark
	if err := e.waitForSavedState(ctx); err != nil {
		e.failRules(pending, err)
		return
	}
	e.checkFence()
	e.outputQueue.removeRetired()
	pending = e.loadRules(ctx, pending)
	for size := len(pending); len(pending) > 0; {
		chunk := pending[:min(size, len(pending))]
		saved, err := e.readSavedState(ctx, e.published, chunk)
		if errors.Is(err, summary.ErrMemoryLimit) && len(chunk) > 1 {
			size = (len(chunk) + 3) / 4
			continue
		}
		pending = pending[len(chunk):]
		if err != nil {
			e.failRules(chunk, err)
			e.restoreAt = e.GetClock().Add(restoreRetryDelay)
			continue
		}
		for _, state := range chunk {
			if found := saved[state.rule.RuleID]; found != nil && !found.IsConverted {
				state.restore(found)
				e.gate.RecordFault()
			} else {
				state.start(firstWatermark, found)
			}
		}
	}
}

// start begins a rule that has no saved state: at its load or, if the cluster had no watermark then,
// at firstWatermark. If previous is not nil, the rule has lost its table, as in a restored backup,
// and repeats none of its steps.
func (r *alertRule) start(firstWatermark int64, previous *ruleeval.SavedState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startedAt = max(cmp.Or(r.rule.Since, firstWatermark-r.rule.QueryOffset.Milliseconds()-1), firstWatermark-r.rule.QueryOffset.Milliseconds()-ruleset.MaxBacklog)
	if previous != nil {
		r.startedAt = max(r.rule.Since, previous.EvaluatedAt)
	}
	r.table = newSavedTable(0)
	r.abandonedThrough = r.rule.Until // A removed rule with no state has finished its steps.
	r.isRestored, r.isUnsaved, r.evaluatedAt = true, true, r.startedAt
	if previous == nil && r.rule.Until == 0 {
		r.addOutput(nil, r.newEvaluatedMarker())
	}
}
