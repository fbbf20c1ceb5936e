package alerting

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/topology"
)

const (
	maxConcurrentLoads = 32
	// restoreRetryDelay keeps a failing restore, which asks for an epoch, from being started by that epoch.
	restoreRetryDelay = 3 * time.Second
)

// restoreAlertRules reads the saved state of the rules that are new on this node.
func (e *evaluator) restoreAlertRules(ctx context.Context, states []*alertRule) {
	pending := slices.DeleteFunc(slices.Clone(states), (*alertRule).isRestored)
	if len(pending) == 0 || e.start.Before(e.restoreAt) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	e.outputQueue.removeRetired()
	if pending = e.loadRules(ctx, pending); len(pending) == 0 {
		return
	}
	if err := e.startRules(ctx, pending); err != nil {
		e.failRestore(slices.DeleteFunc(pending, (*alertRule).isRestored), err)
	}
}

func (e *evaluator) failRestore(states []*alertRule, err error) {
	e.restoreAt = e.GetClock().Add(restoreRetryDelay)
	for _, state := range states {
		state.mutex.Lock()
		e.UpdateHealth(state.rule, &state.health, e.start, err)
		state.mutex.Unlock()
	}
}

// loadRules restores the rules that have state in the table. It returns those that have none.
func (e *evaluator) loadRules(ctx context.Context, states []*alertRule) (missing []*alertRule) {
	errs := make([]error, len(states))
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentLoads)
	for i, state := range states {
		loads.Go(func() error {
			errs[i] = e.loadRule(ctx, state)
			return nil
		})
	}
	_ = loads.Wait() // The errors are in errs.
	for i, state := range states {
		if errs[i] != nil {
			e.failRestore(states[i:i+1], errs[i])
		} else if !state.isRestored() {
			missing = append(missing, state)
		}
	}
	return missing
}

// loadRule continues from the previous evaluator's last transaction. The rule sends nothing
// before its own first one, which makes any further transaction of that evaluator fail.
func (s *Service) loadRule(ctx context.Context, state *alertRule) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	page, err := alertstore.ReadRecords(ctx, s.stateTable, s.getStateKey(state.rule.RuleID))
	if err != nil || page.Version == 0 {
		return err
	}
	saved, diff, err := alertstore.DecodeState(page.Records)
	if err != nil {
		return fmt.Errorf("read the rule's saved state: %w", err)
	}
	s.restoreAnnotations(saved.Annotations)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.outbox.Restore(*saved.Log)
	state.restore(saved, newSavedTable(page.Version, diff))
	state.advancedAt = s.GetClock()
	if state.minEpoch = saved.ReadEpoch; saved.EvaluatedAt > saved.ReadEpoch.Watermark {
		state.minEpoch = topology.Epoch{Watermark: saved.EvaluatedAt}
	}
	return nil
}

// restore requires the mutex.
func (r *alertRule) restore(saved *alertstore.State, table *savedTable) {
	r.table, r.isUnsaved, r.outputs = table, true, saved.Outputs
	if count := len(r.outputs); count > 0 {
		r.nextOutputSequence = r.outputs[count-1].Sequence + 1
	}
	r.heldMarkedAt, r.minClusterVersion = saved.ReadEpoch.Watermark, saved.MinClusterVersion
	r.evaluatedAt, r.progress, r.isHistorySlow = saved.EvaluatedAt, saved.Progress, saved.IsHistorySlow
	if r.health = (ruleeval.Health{FinishedAt: saved.FinishedAt, Duration: saved.Duration}); saved.Error != "" {
		r.health.Err, r.health.FailingSince = errors.New(saved.Error), saved.FinishedAt
	}
	r.timeline = timeline.New[*alertstore.Identity](saved.SettledAt)
	r.timeline.AssumeContradictions(saved.EvaluatedAt)
	r.appendSegments(saved.SettledAt)
	r.restoreSteps(saved)
	for _, alert := range saved.Alerts {
		if r.timeline.RestoreAlert(*alert); !alert.HasEnded() && alert.ConfirmedThrough < saved.EvaluatedAt {
			r.held = heldAlerts{count: r.held.count + 1, cause: "the rule waits with some of its alerts, whose inputs were overdue on its previous node"}
		}
	}
	r.timeline.ForgetEndedAlerts(saved.StartedAt)
	r.markedThrough, r.isMarkedAsHeld = saved.SettledAt, table.version != 0
	if r.measureSizes(); saved.Error == "" && saved.EvaluatedAt > saved.SettledAt {
		r.rowCount = r.sizes.alertCount
	}
}

// restoreSteps adds the steps through evaluatedAt. Outside the segments, those are the steps at which an alert has changed.
func (r *alertRule) restoreSteps(saved *alertstore.State) {
	steps := map[int64]timeline.Step{}
	for _, next := range r.segments {
		next.readThrough, next.epoch = max(next.After, min(next.Through, saved.ReadThrough)), saved.ReadEpoch
		for times, i := next.listSteps(next.After, r.evaluatedAt), 0; i < times.Count; i++ {
			steps[times.Time(i)] = next.newStep(times.Time(i))
		}
	}
	for _, alert := range saved.Alerts {
		for _, phase := range alert.Phases[1:] {
			if !slices.ContainsFunc(r.segments, func(next *segment) bool { return next.After < phase.Since && phase.Since <= next.Through }) {
				steps[phase.Since] = timeline.Step{Time: phase.Since}
			}
		}
	}
	for _, time := range saved.FinalStepTimes {
		steps[time] = timeline.Step{Time: time}
	}
	for _, time := range slices.Sorted(maps.Keys(steps)) {
		r.timeline.AddStep(steps[time])
	}
	r.timeline.AddStep(timeline.Step{Time: r.evaluatedAt})
	r.timeline.ResetSteps(saved.SettledAt, saved.ReadThrough, nil)
	for _, time := range saved.FailedTimes {
		r.timeline.ResetSteps(time, time, timeline.ErrNotRead)
	}
	for _, time := range saved.FinalStepTimes {
		r.timeline.ResetSteps(time, time, nil)
	}
	r.finalStepTimes = saved.FinalStepTimes
	if _, version := ruleeval.FindNextStep(r.rule, r.evaluatedAt-1); version == nil && r.evaluatedAt >= r.rule.Until-r.rule.QueryOffset.Milliseconds() {
		r.timeline.ResetSteps(r.evaluatedAt, r.evaluatedAt, nil)
		r.hasFinalStep = true
	}
}

// startRules begins the rules that have no state in the table.
func (e *evaluator) startRules(ctx context.Context, states []*alertRule) error {
	firstWatermark := e.published.Watermark
	if err := e.waitForSavedState(ctx); err != nil {
		return err
	}
	rules := make([]*ruleset.Rule, len(states))
	for i, state := range states {
		rules[i] = state.rule
	}
	markers, err := e.findEvaluationMarkers(ctx, e.published, rules)
	if err != nil {
		return err
	}
	for _, state := range states {
		if found := markers[state.rule.RuleID]; found == nil || found.IsConverted {
			state.start(firstWatermark, e.GetRuleSet().Start, found, e.GetClock())
		} else if err := e.restoreFromSeries(ctx, state, found); err != nil {
			return err
		}
	}
	return nil
}

// start begins a rule that has no saved state: at its load or, if the cluster had no watermark then,
// at firstWatermark. If previous is not nil, the rule has lost its table, as in a restored backup,
// and repeats none of its steps.
func (r *alertRule) start(firstWatermark int64, document ruleset.StartDocument, previous *ruleeval.SavedState, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advancedAt = now
	firstStepTime := firstWatermark - r.rule.QueryOffset.Milliseconds()
	after := max(r.rule.Since, firstStepTime-ruleset.MaxBacklog)
	if previous != nil {
		after = max(r.rule.Since, previous.EvaluatedAt)
	} else if document.AwaitsWatermark(r.rule) {
		after = max(r.rule.Since, firstStepTime-1)
	}
	r.restore(&alertstore.State{Header: alertstore.Header{EvaluatedAt: after, SettledAt: after, StartedAt: after}}, newSavedTable(0, &alertstore.Diff{}))
	if r.rule.Until != 0 { // A removed rule with no state has finished its steps.
		r.segments, r.hasFinalStep = nil, true
	} else if previous == nil {
		r.addOutput(nil, r.newEvaluatedMarker())
	}
}
