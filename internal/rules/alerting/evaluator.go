package alerting

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/waiting"
	"panedb/internal/tenant"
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
	alertBytes = 640
	// refreshIdleFactor is the least ratio of idle to busy time between the batches of one pane that have no new step.
	refreshIdleFactor = 9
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
	// moment has the faults through published. restoredEpoch is the first that has all samples of the last restore of a backup.
	moment        waiting.Moment
	restoredEpoch uint64
	tracker       waiting.Tracker
	// refreshAt is the earliest time of the next batch that only looks for awaited samples.
	refreshAt time.Time
	// start is when the present epoch was received.
	start                   time.Time
	mainGroup, catchUpGroup ruleGroup
	// backgroundRuns counts the running batches of all groups but the main one.
	backgroundRuns sync.WaitGroup
	// readerEpochCount counts the epochs that the evaluator has requested for readers of ALERTS.
	readerEpochCount int64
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
	e.publications.addEpoch(published.Epoch, e.start)
	e.progress.observeWatermark(published.Watermark, e.start)
	if published.Number > e.published.Number {
		e.published = published
	}
	e.observeFaults()
	e.outputQueue.observeWatermark(e.published.Watermark)
	states := slices.Collect(maps.Values(e.assignAlertRules()))
	if e.Config.Tenant == tenant.Anonymous { // The tables hold the rules of all tenants.
		e.tableMemory.Set(e.stateTable.CountLocalBytes())
	}
	if len(states) == 0 {
		e.ledger.removeTenant(e.Config.Tenant)
	}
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
			state.trimSegments(e.published.Watermark)
		}
	}
	e.evaluateRules(ctx, states)
	states = slices.DeleteFunc(states, (*alertRule).isRunning)
	e.saveRules(ctx, states)
}

// evaluateRules starts the background groups last if one of their rules waits for its prerequisites, and asks those
// before. A rule cannot ask while its batch runs, and a batch that only reads its earlier steps can be due at every epoch.
func (e *evaluator) evaluateRules(ctx context.Context, states []*alertRule) {
	main, background := splitElements(states, func(state *alertRule) bool {
		return state.isRestored() && !state.isRunning() && !state.isRetired.Load() && e.findGroup(state) != &e.mainGroup
	})
	if !slices.ContainsFunc(background, e.waitsForPrerequisites) {
		e.evaluateDueSteps(ctx, slices.Clone(states))
		return
	}
	e.evaluateDueSteps(ctx, main)
	e.updateSavedTimes(ctx, background)
	e.evaluateDueSteps(ctx, background)
}

// evaluateDueSteps runs batches until the rules wait, or have run for maxEpochDuration. It asks the prerequisites
// at most once between two batches, since the batch that a reader waits for can need stateMutex to finish.
func (e *evaluator) evaluateDueSteps(ctx context.Context, states []*alertRule) {
	hasEvaluated, hasAsked := false, false
	for e.GetClock().Sub(e.start) < maxEpochDuration || !hasEvaluated {
		states = slices.DeleteFunc(states, func(state *alertRule) bool {
			return !state.isRestored() || state.isRunning() || state.isRetired.Load() || state.hasPendingTransaction() || !e.hasWork(state)
		})
		if len(states) == 0 {
			break
		}
		hasSteps := e.evaluateNextSteps(ctx, states)
		if !hasSteps && (hasAsked || !e.updateSavedTimes(ctx, states)) {
			break
		}
		hasEvaluated, hasAsked = hasEvaluated || hasSteps, !hasSteps
		states = slices.DeleteFunc(states, func(state *alertRule) bool {
			return state.isRunning() || hasSteps && slices.ContainsFunc(state.segments, func(next *segment) bool { return next.err != nil })
		})
	}
}

func (e *evaluator) hasWork(state *alertRule) bool {
	if cmp.Or(cmp.Compare(e.published.Watermark, state.minEpoch.Watermark), cmp.Compare(e.published.Number, state.minEpoch.Number)) < 0 {
		return false
	}
	return e.listDueSteps(state).Count > 0 || e.needsRefresh(state) || e.waitsForPrerequisites(state)
}

func (e *evaluator) listDueSteps(state *alertRule) matrix.Steps {
	_, steps := state.findDueSteps(e.published.Watermark)
	return steps
}

// needsRefresh reports that a rule must read its earlier steps even without a new one: at each pane,
// when a reader asks for it, when it can complete a round of its verification, and at each epoch while a notification waits.
func (e *evaluator) needsRefresh(state *alertRule) bool {
	if state.needsFinalStep() || state.uncertain.needsCheck(e.published.Watermark) || slices.ContainsFunc(state.segments, state.isUnread) {
		return true
	} else if !state.hasUnsettledSteps() || state.readEpoch.Number == e.published.Number {
		return false
	}
	return state.readEpoch.Watermark < e.published.Watermark || state.readEpoch.Number < state.requestedEpoch.Load() ||
		state.verification.completesRound(state.verification.verifiedAlerts) || state.held.hasChange && !e.GetClock().Before(e.refreshAt)
}

// evaluateNextSteps runs a batch of the main group, and starts one of each other group. It
// reports whether any rule was allowed a step.
func (e *evaluator) evaluateNextSteps(ctx context.Context, states []*alertRule) (hasSteps bool) {
	e.skipToNewestEpoch(ctx)
	e.observeFaults()
	admitted := newAdmission(e.alertBudget, *e.alertRules.Load())
	admitted.joinLedger(e.ledger, e.Config.Tenant)
	e.changeBacklog, e.outputBacklog = e.notifier.MeasureChanges(), e.measureOutputBacklog()
	var mainRun *groupRun
	for group, members := range e.listIdleGroups(states) {
		run := e.prepareRun(group, members, admitted)
		group.isRunning = len(run.reads) > 0
		hasSteps = hasSteps || group.isRunning
		if group.isRunning && group == &e.mainGroup {
			mainRun = run
		} else if group.isRunning {
			for _, read := range run.reads {
				read.state.isolatedGroup = group
			}
			e.backgroundRuns.Go(func() {
				e.stateMutex.Lock()
				defer e.stateMutex.Unlock()
				run.evaluateGroup(ctx)
			})
		}
	}
	if mainRun != nil {
		start := e.GetClock()
		mainRun.evaluateGroup(ctx)
		e.refreshAt = e.GetClock().Add(min(refreshIdleFactor*e.GetClock().Sub(start), ruleeval.MinReportedWait/2))
	}
	return hasSteps
}

// skipToNewestEpoch stays at the watermark. The partitions' caches serve the newest epoch best.
func (e *evaluator) skipToNewestEpoch(ctx context.Context) {
	if newest, err := e.Config.Cluster.WaitPublished(ctx, 0); err == nil && newest.Number > e.published.Number && newest.Watermark == e.published.Watermark {
		e.published = newest
	}
}

func (e *evaluator) prepareRun(group *ruleGroup, states []*alertRule, admitted *admission) *groupRun {
	run := &groupRun{evaluator: e, group: group, published: e.published, moment: e.moment, start: e.start, admitted: admitted}
	maxSteps := max(1, 2*e.alertBudget/(1+admitted.alerts.total))
	for _, state := range states {
		due, steps := state.findDueSteps(e.published.Watermark)
		if due != nil {
			e.metrics.skippedSteps.Add(float64(state.skipSteps(due, steps.Start)))
			steps = e.listAllowedSteps(state, due, steps, min(group.batchSteps, maxSteps))
		}
		if steps.Count > 0 || e.needsRefresh(state) && (due == nil || e.describeBacklog(state) == "") {
			for _, next := range state.segments {
				next.readableThrough, _ = e.getStepLimit(state, next)
			}
			state.finalThrough = e.getFinalAlertsTime(state)
			read := state.planRead(due, steps, min(maxReplaySteps, maxSteps), admitted)
			if steps.Count == 0 && state.uncertain.activeAt != 0 {
				read.uncertain, state.uncertain.checkedWatermark = state.uncertain, e.published.Watermark
			}
			run.reads, state.readEpoch = append(run.reads, read), e.published.Epoch
		}
	}
	return run
}

// listAllowedSteps returns at most limit of the due steps, and records what holds the rule, if anything.
func (e *evaluator) listAllowedSteps(state *alertRule, due *segment, steps matrix.Steps, limit int) matrix.Steps {
	through, cause := e.getStepLimit(state, due)
	if backlogCause := e.describeBacklog(state); backlogCause != "" {
		through, cause = state.evaluatedAt, backlogCause
	}
	if through >= steps.End() {
		cause = ""
	} else {
		state.delayedThrough = steps.End()
	}
	state.mutex.Lock()
	if cause == "" && state.health.WaitCause != "" {
		state.advancedAt = e.GetClock()
	}
	state.health.SetWaitCause(cause, e.getWaitStart(state, steps.Start))
	if cause != "" {
		state.repeatMarker(e.GetClock())
	}
	state.mutex.Unlock()
	if state.rowCount < 0 {
		limit = 1 // The limit does not reflect this rule's alerts yet.
	}
	steps.Count = min(steps.CountThrough(through), limit)
	return steps
}

// getWaitStart returns since when a step has waited.
func (e *evaluator) getWaitStart(state *alertRule, stepTime int64) time.Time {
	since := e.getDueTime(state, stepTime)
	// A healthy watermark is at most two panes old. A stalled one says nothing of how long its steps have been due.
	dueThrough := max(e.published.Watermark, e.GetClusterTime().UnixMilli()-topology.PaneWidth) - state.rule.QueryOffset.Milliseconds()
	if dueThrough > stepTime+topology.PaneWidth && e.GetClock().Sub(since) < ruleeval.MinReportedWait {
		return since.Add(-ruleeval.MinReportedWait) // The wait began before this node took the rule over.
	}
	return since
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
		} else if !state.isRunning() && state.rule != definition {
			state.setDefinition(definition, e.GetClock())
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
