package rules

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// maxCatchUpSteps bounds the missed steps that a rule evaluates. Older ones are skipped.
	maxCatchUpSteps = 41
	// maxUndeliveredSteps bounds the steps whose changes the next evaluator sends again.
	maxUndeliveredSteps = maxCatchUpSteps - 1
	// maxBatchSteps bounds the steps of one batch, and so the memory of a catch-up.
	maxBatchSteps = 7
	// maxEpochDuration is how long a catch-up reads one epoch before it continues with the newest.
	maxEpochDuration = 15 * time.Second
	// evaluationTimeout bounds one batch.
	evaluationTimeout = time.Minute
)

func (s *Service) runAlertEvaluator(ctx context.Context) {
	s.visitEpochs(ctx, func(published topology.Published) { s.evaluateAlerts(ctx, published) })
}

func (s *Service) evaluateAlerts(ctx context.Context, published topology.Published) {
	start := time.Now()
	s.progress.observeWatermark(published.Watermark, start)
	owned := s.assignAlertRules(published.Watermark)
	if published.Watermark == 0 {
		return
	}
	states := slices.Collect(maps.Values(owned))
	published = s.restoreAlertRules(ctx, published, states)
	if states = s.evaluateNextSteps(ctx, published, states, start); len(states) == 0 {
		return
	}
	for len(states) > 0 && time.Since(start) < maxEpochDuration {
		states = slices.DeleteFunc(states, func(state *alertRule) bool { return isTransient(state.health.err) })
		states = s.evaluateNextSteps(ctx, published, states, start)
	}
	s.metrics.evaluationDelay.Observe(time.Since(start).Seconds())
}

// evaluateNextSteps evaluates a few steps of each rule, and returns the rules that had any.
func (s *Service) evaluateNextSteps(ctx context.Context, published topology.Published, states []*alertRule, start time.Time) (evaluated []*alertRule) {
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	admitted := newAdmission(s.alertBudget, *s.alertRules.Load())
	stepLimit := max(1, min(maxBatchSteps, 2*s.alertBudget/(1+admitted.activeCount)))
	var due taskSet
	for _, state := range states {
		if steps := state.listNextSteps(published.Watermark, stepLimit); state.isRestored && steps.Count > 0 {
			due.addRule(state, sharingKey{state.rule.sharingKey, steps})
			evaluated = append(evaluated, state)
		}
	}
	for tasks := due.tasks; len(tasks) > 0; {
		countRows(ctx, s.engine, published, tasks)
		batch, remaining := takeBatch(tasks, admitted, s.alertBudget/batchesPerBudget)
		finished, repeated := runBatch(ctx, s.engine, published, batch)
		output := s.applyTasks(ctx, finished, admitted, start)
		syncutil.Signal(s.dispatchRequests)
		s.enqueueState(output)
		tasks = append(remaining, repeated...)
	}
	return evaluated
}

// listNextSteps returns at most limit steps that are due at watermark.
func (r *alertRule) listNextSteps(watermark int64, limit int) matrix.Steps {
	through := watermark - r.rule.QueryOffset.Milliseconds()
	steps := listSteps(max(r.evaluatedAt, through-maxCatchUpSteps*r.rule.interval, 0), through, r.rule.interval)
	if r.restoredAt == 0 && r.health.finishedAt.IsZero() {
		limit = 1 // The limit does not reflect this rule's alerts yet.
	}
	steps.Count = min(steps.Count, limit)
	return steps
}

// applyTasks applies the results of tasks to their members, in parallel.
func (s *Service) applyTasks(ctx context.Context, tasks []*sharedTask, admitted *admission, start time.Time) stateBatch {
	outputs := make([]stateBatch, len(tasks))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, shared := range tasks {
		group.Go(func() error {
			applied := application{service: s, task: shared, admitted: admitted, templates: s.newExpander(ctx), start: start}
			outputs[i] = applied.applyToMembers()
			return nil
		})
	}
	_ = group.Wait() // Errors are in the health of the rules.
	return slices.Concat(outputs...)
}

// updateHealth records the outcome of an evaluation, and logs the first of consecutive failures.
func (s *Service) updateHealth(evaluated *rule, current *health, start time.Time, err error) {
	if s.metrics.evaluations.Inc(); err != nil {
		s.metrics.evaluationFailures.Inc()
		if current.err == nil {
			s.logLimiter.Do(func() {
				s.config.Logger.Warn("A rule evaluation failed", "file", evaluated.File, "line", evaluated.Line, "rule", evaluated.Name, "err", err)
			})
		}
	}
	current.update(start, err)
}

// assignAlertRules returns the states of the alert rules that this node evaluates now.
// It resolves the alerts of a removed rule, and forgets those of a rule that moved,
// after it has queued their changes.
func (s *Service) assignAlertRules(watermark int64) map[string]*alertRule {
	owners, previous := s.getAssignment(), *s.alertRules.Load()
	if owners == s.assigned {
		return previous
	}
	owned, isDefined := map[string]*alertRule{}, map[string]bool{}
	for _, definition := range owners.set.rules {
		isDefined[definition.id] = true
		if definition.IsRecording || owners.getOwner(definition) != s.config.Cluster.LocalNode() {
			continue
		}
		state := previous[definition.id]
		if state == nil {
			state = newAlertRule(definition)
		} else if state.rule != definition {
			state.replaceRule(definition)
		}
		owned[definition.id] = state
	}
	s.assigned = owners
	s.alertRules.Store(&owned)
	var batch stateBatch
	for id, state := range previous {
		if !isDefined[id] {
			batch = append(batch, ruleOutput{ruleID: id, points: state.resolveAll(watermark)})
		}
		if owned[id] == nil {
			state.dispatch(s.getSenders(), time.Now(), false)
		}
	}
	s.enqueueState(batch)
	return owned
}
