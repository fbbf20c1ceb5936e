package alerting

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/rules/gate"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// maxHistorySteps bounds how far a rule follows a history load. Older steps of history are skipped.
	maxHistorySteps = 41
	// maxBatchSteps bounds the steps of one batch, and so the memory of a catch-up.
	maxBatchSteps = 24
	// maxEpochDuration is how long a catch-up reads one epoch before it continues with the newest.
	maxEpochDuration = 10 * time.Second
	// alertBytes approximates the heap of one active alert.
	alertBytes = 576
)

// evaluator applies the steps of this node's alert rules.
type evaluator struct {
	*Service
	// stateMutex makes the evaluator's goroutines act as one: it guards the fields, and what only the evaluator changes elsewhere.
	stateMutex sync.Mutex
	// published is the epoch that it reads. savedTimes holds for that epoch.
	published  topology.Published
	savedTimes ruleeval.SavedTimes
	// hasNewState reports that state has been queued since published was opened.
	hasNewState bool
	gate        *gate.Gate
	// start is when the present epoch was received.
	start                   time.Time
	mainGroup, catchUpGroup ruleGroup
	// backgroundRuns counts the running batches of all groups but the main one.
	backgroundRuns sync.WaitGroup
	// restoreAt is the earliest time of the next attempt to restore rules.
	restoreAt time.Time
	// The backlogs are measured before each batch.
	changeBacklog, outputBacklog notifier.Backlog
}

func (s *Service) runAlertEvaluator(ctx context.Context) {
	s.VisitEpochs(ctx, s.ThrottleDuringHistory(func(published topology.Published) { s.evaluator.evaluateEpoch(ctx, published) }))
}

func (e *evaluator) evaluateEpoch(ctx context.Context, published topology.Published) {
	e.stateMutex.Lock()
	defer e.stateMutex.Unlock()
	e.start = e.GetClock()
	e.publications.addWatermark(published.Watermark, e.start)
	e.progress.observeWatermark(published.Watermark, e.start)
	if published.Number > e.published.Number {
		e.published = published
	}
	e.gate.ObserveEpoch(e.published)
	states := slices.Collect(maps.Values(e.assignAlertRules()))
	e.tableMemory.Set(e.stateTable.CountLocalBytes())
	if published.Watermark == 0 {
		for _, state := range states {
			state.isKnownEmpty.Store(true)
		}
		return
	}
	ctx = ruleeval.WithScope(work.WithMeter(ctx, &e.metrics.alertWork), ruleeval.Scope{IsStrict: true})
	e.restoreAlertRules(ctx, states)
	external := e.notifier.GetExternalLabels()
	for _, state := range states {
		state.setExternalLabels(external)
		if !state.isRunning() {
			state.selectRevision(e.published.Watermark)
		}
	}
	e.resolveEndedRules(ctx, states)
	e.evaluateDueSteps(ctx, slices.Clone(states))
	states = slices.DeleteFunc(states, (*alertRule).isRunning)
	e.saveRules(ctx, states)
}

// evaluateDueSteps runs batches until the rules wait, or have run for maxEpochDuration.
func (e *evaluator) evaluateDueSteps(ctx context.Context, states []*alertRule) {
	hasEvaluated := false
	for e.GetClock().Sub(e.start) < maxEpochDuration || !hasEvaluated {
		states = slices.DeleteFunc(states, func(state *alertRule) bool {
			return !state.isRestored || state.isRunning() || state.isRetired.Load() || state.hasPendingTransaction() ||
				state.rule.Until != 0 || !e.hasDueSteps(state) && !state.mayReplayBetweenSteps()
		})
		if len(states) == 0 {
			break
		}
		hasSteps, err := e.evaluateNextSteps(ctx, states)
		if err != nil {
			e.failRules(slices.DeleteFunc(states, func(state *alertRule) bool { return !e.hasDueSteps(state) }), err)
			break
		} else if !hasSteps && !e.updateSavedTimes(ctx, states) {
			break
		}
		hasEvaluated = hasEvaluated || hasSteps
		states = slices.DeleteFunc(states, func(state *alertRule) bool {
			return state.isRunning() || hasSteps && ruleeval.IsTransient(state.health.Err)
		})
	}
}

func (e *evaluator) hasDueSteps(state *alertRule) bool {
	return state.listDueSteps(e.published.Watermark).Count > 0
}

// mayReplayBetweenSteps reports deferred steps that should not wait for the rule's next step, which can be panes away.
func (r *alertRule) mayReplayBetweenSteps() bool {
	return r.rule.StepInterval > topology.PaneWidth && r.rule.HasProducerLabels && r.lag != nil && r.lag.DefersSteps(r.appliedAt)
}

// evaluateNextSteps runs a batch of the main group, and starts one of each other group. It
// reports whether any rule was allowed a step.
func (e *evaluator) evaluateNextSteps(ctx context.Context, states []*alertRule) (hasSteps bool, err error) {
	gateCtx, cancel := context.WithTimeout(work.WithMeter(ctx, &e.metrics.producerWork), ruleeval.EvaluationTimeout)
	defer cancel()
	if err := e.gate.Update(gateCtx, e.published, listRules(slices.Values(states))); err != nil {
		return false, err
	}
	e.skipToNewestEpoch(ctx)
	admitted := newAdmission(e.alertBudget, *e.alertRules.Load())
	e.changeBacklog, e.outputBacklog = e.notifier.MeasureChanges(), e.measureOutputBacklog()
	var mainRun *groupRun
	for group, members := range e.listIdleGroups(states) {
		run := e.prepareRun(group, members, admitted)
		group.isRunning = len(run.members) > 0
		hasSteps = hasSteps || group.isRunning
		if group.isRunning && group == &e.mainGroup {
			mainRun = run
		} else if group.isRunning {
			for _, state := range run.members {
				state.isolatedGroup = group
			}
			e.backgroundRuns.Go(func() {
				e.stateMutex.Lock()
				defer e.stateMutex.Unlock()
				run.evaluateGroup(ctx)
			})
		}
	}
	if mainRun != nil {
		mainRun.evaluateGroup(ctx)
	}
	return hasSteps, nil
}

// skipToNewestEpoch stays at the watermark. The partitions' caches serve the newest epoch best.
func (e *evaluator) skipToNewestEpoch(ctx context.Context) {
	if newest, err := e.Config.Cluster.WaitPublished(ctx, 0); err == nil && newest.Number > e.published.Number && newest.Watermark == e.published.Watermark {
		e.published = newest
	}
}

func (e *evaluator) prepareRun(group *ruleGroup, states []*alertRule, admitted *admission) *groupRun {
	run := &groupRun{evaluator: e, group: group, published: e.published, lag: e.gate.Lag, start: e.start, admitted: admitted}
	deferred, stepLimit := newDeferredTasks(e.gate), max(1, min(group.batchSteps, 2*e.alertBudget/(1+admitted.activeCount)))
	for _, state := range states {
		if !e.hasDueSteps(state) {
			if deferred.addSteps(state) {
				run.members = append(run.members, state)
			} else {
				state.lag = e.gate.Lag
			}
		} else if steps := e.listAllowedSteps(state, stepLimit); steps.Count > 0 {
			run.members = append(run.members, state)
			run.due.addRule(state, sharingKey{expression: state.getSharedExpression(), steps: steps}, nil)
			if !deferred.addSteps(state) {
				state.lag = e.gate.Lag
			}
		}
	}
	run.deferred, run.prefetchedTasks = deferred.buildTasks()
	run.revisedTasks = deferred.revised
	return run
}

// listAllowedSteps returns at most limit due steps, and records what holds the rule, if anything.
func (e *evaluator) listAllowedSteps(state *alertRule, limit int) matrix.Steps {
	steps := state.listDueSteps(e.published.Watermark)
	through, cause := e.getStepLimit(state)
	if backlogCause := e.describeBacklog(state); backlogCause != "" {
		through, cause = max(state.evaluatedAt, state.restoredAt), backlogCause
	}
	if through >= steps.End() {
		cause = ""
	} else {
		state.heldThrough = steps.End()
	}
	state.mutex.Lock()
	since := e.getDueTime(state, steps.Start)
	if steps.End()-through > topology.PaneWidth && e.GetClock().Sub(since) < ruleeval.MinReportedWait {
		since = since.Add(-ruleeval.MinReportedWait) // The wait began before this node took the rule over.
	}
	state.health.SetWaitCause(cause, since)
	if cause != "" {
		state.repeatMarker(e.GetClock())
	}
	state.mutex.Unlock()
	if state.restoredAt == 0 && state.rowCount < 0 {
		limit = 1 // The limit does not reflect this rule's alerts yet.
	}
	if state.deferredAfter != 0 && steps.Start <= state.restoredAt {
		through = state.restoredAt // The deferred steps come between the replayed and the new ones.
	}
	steps.Count = min(steps.CountThrough(through), limit)
	return steps
}

// describeBacklog returns "" unless the rule must wait for its earlier steps to be delivered or written.
func (e *evaluator) describeBacklog(state *alertRule) string {
	if e.changeBacklog.IsExceededBy(state.outbox.GetChangeWeight()) {
		return fmt.Sprintf("the rule waits, because Alertmanager has not accepted %d starts and ends of its alerts", state.outbox.CountChanges())
	} else if e.outputBacklog.IsExceededBy(state.queuedPoints.Load()) {
		return "the rule waits, because writes are behind with its ALERTS samples"
	}
	return ""
}

// listDueSteps returns the steps that the rule has yet to evaluate at watermark.
func (r *alertRule) listDueSteps(watermark int64) matrix.Steps {
	through := min(watermark-r.rule.QueryOffset.Milliseconds(), r.rule.GetStepEnd())
	historyRange := maxHistorySteps * r.rule.StepInterval
	if r.isHistorySlow {
		historyRange = min(historyRange, (r.rule.For+r.rule.KeepFiringFor).Milliseconds()+2*r.rule.StepInterval)
	}
	skippedHistory := max(min(through-historyRange, r.rule.GetHistoryEnd()), r.getStepStart())
	if len(r.rule.Prerequisites) > 0 {
		// Rules that wait for each other must agree on their steps, so this skips only what SavedTimes.GetLimit does.
		_, skippedHistory = r.definition.FindRevisionStep(r.evaluatedAt)
	}
	return ruleset.ListSteps(max(r.evaluatedAt, r.rule.Since, skippedHistory, through-max(ruleset.MaxBacklog, r.rule.StepInterval), 0), through, r.rule.StepInterval)
}

// failRules records an error that keeps the rules from being evaluated at this epoch.
func (e *evaluator) failRules(states []*alertRule, err error) {
	e.gate.RecordError(err)
	for _, state := range states {
		state.mutex.Lock()
		e.UpdateHealth(state.rule, &state.health, e.start, err)
		state.mutex.Unlock()
	}
}

// assignAlertRules returns the states of the alert rules that this node evaluates now. A retired state is replaced.
func (e *evaluator) assignAlertRules() map[string]*alertRule {
	e.checkFence()
	assigned, previous, owned := e.GetAssignment(), *e.alertRules.Load(), map[string]*alertRule{}
	for id, definition := range assigned.AlertRules[e.Config.Cluster.LocalNode()] {
		state := previous[id]
		if state == nil || state.isRetired.Load() {
			state = newAlertRule(definition)
			state.outbox = notifier.NewOutbox(notifier.OutboxConfig{RuleID: id, AlertName: definition.Name, Source: state}, e.notifier.GetExternalLabels())
			e.notifier.AddOutbox(state.outbox)
		} else if !state.isRunning() {
			state.definition, state.revisions = definition, definition.CompiledRevisions
			state.selectRevision(e.published.Watermark)
		}
		owned[id] = state
	}
	for id, state := range previous {
		if owned[id] != state {
			state.isRetired.Store(true)
		}
	}
	e.alertRules.Store(&owned)
	return owned
}

// resolveEndedRules ends the alerts of the rules that a reload has removed.
func (e *evaluator) resolveEndedRules(ctx context.Context, states []*alertRule) {
	var resolved []*alertRule
	for _, state := range states {
		if state.rule.Until != 0 && state.isRestored && (len(state.active) > 0 || state.evaluatedAt < state.restoredAt) {
			state.resolveAll(e.published.Watermark)
			resolved = append(resolved, state)
		}
	}
	e.saveRules(ctx, resolved)
}

func listRules(states iter.Seq[*alertRule]) (rules []*ruleset.Rule) {
	for state := range states {
		rules = append(rules, state.rule)
	}
	return rules
}
