package rules

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// maxCatchUpSteps bounds the missed steps that a rule evaluates. Older ones are skipped.
	maxCatchUpSteps = 41
	// maxBatchSteps bounds the steps of one batch, and maxBatchAlertSteps their
	// product with the active alerts. They bound the memory of a catch-up.
	maxBatchSteps      = 7
	maxBatchAlertSteps = 500_000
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
	published = s.restoreAlertRules(ctx, published, owned)
	states := slices.Collect(maps.Values(owned))
	if states = s.evaluateNextSteps(ctx, published, states, start); len(states) == 0 {
		return
	}
	for len(states) > 0 && time.Since(start) < maxEpochDuration {
		states = slices.DeleteFunc(states, func(state *alertRule) bool { return isTransient(state.health.err) })
		states = s.evaluateNextSteps(ctx, published, states, start)
	}
	s.metrics.evaluationDelay.Observe(time.Since(start).Seconds())
	syncutil.Signal(s.dispatchRequests)
}

// evaluateNextSteps runs one batch, and returns the rules that had steps in it.
func (s *Service) evaluateNextSteps(ctx context.Context, published topology.Published, states []*alertRule, start time.Time) (evaluated []*alertRule) {
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	alertCount := 1
	for _, state := range states {
		alertCount += len(state.active)
	}
	stepLimit := max(1, min(maxBatchSteps, maxBatchAlertSteps/alertCount))
	var tasks []*task
	for _, state := range states {
		definition := state.rule
		through := published.Watermark - definition.QueryOffset.Milliseconds()
		steps := listSteps(max(state.evaluatedAt, through-maxCatchUpSteps*definition.interval, 0), through, definition.interval)
		if state.restoredAt == 0 && state.health.finishedAt.IsZero() {
			steps.Count = min(steps.Count, 1) // Its alerts are not in alertCount yet.
		}
		if steps.Count = min(steps.Count, stepLimit); state.isRestored && steps.Count > 0 {
			evaluated, tasks = append(evaluated, state), append(tasks, &task{rule: definition, steps: steps})
		}
	}
	runTasks(ctx, s.engine, published, tasks)
	var batch stateBatch
	templates := s.newExpander(ctx)
	for i, state := range evaluated {
		s.applyTask(state, tasks[i], templates, &batch, start)
	}
	s.enqueueState(batch)
	return evaluated
}

// applyTask applies the steps of a task in order, up to the first that may
// succeed later. A step that fails for good keeps the state and is skipped.
func (s *Service) applyTask(state *alertRule, evaluated *task, templates *expander, batch *stateBatch, start time.Time) {
	var err error
	var appliedAt int64
	evaluatedAt := state.evaluatedAt
	for _, part := range evaluated.parts {
		if err = part.Err; isTransient(err) {
			break
		}
		for step := 0; part.Err == nil && step < part.steps.Count; step++ {
			var observations []observation
			if observations, err = state.observe(part.Matrix, step, templates); err == nil && part.steps.Time(step) <= state.restoredAt {
				state.restoreValues(part.steps.Time(step), observations)
			} else if err == nil {
				appliedAt = part.steps.Time(step)
				batch.samples = state.applyStep(appliedAt, observations, batch.samples)
			}
		}
		evaluatedAt = part.steps.End()
	}
	if appliedAt != 0 {
		marker := labels.FromStrings(model.MetricNameLabel, evaluatedMetric, ruleLabel, state.rule.id)
		batch.markers = append(batch.markers, ingest.Sample{Labels: marker, Timestamp: appliedAt, Value: 1})
	}
	if state.evaluatedAt != 0 {
		s.metrics.skippedSteps.Add(float64(max(0, evaluated.steps.Start-max(state.evaluatedAt, state.restoredAt)-1) / evaluated.steps.Interval))
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.evaluatedAt < state.restoredAt && evaluatedAt >= state.restoredAt {
		state.resendAt = time.Time{}
	}
	state.evaluatedAt = evaluatedAt
	s.updateHealth(state.rule, &state.health, start, err)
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
// It resolves the alerts of a removed rule, and forgets those of a rule that moved.
func (s *Service) assignAlertRules(watermark int64) map[string]*alertRule {
	set, cluster, previous := s.getRuleSet(), s.config.Cluster.Map(), *s.alertRules.Load()
	if set == s.assignedSet && cluster == s.assignedCluster {
		return previous
	}
	owners, owned, isDefined := newAssignment(set, cluster), map[string]*alertRule{}, map[string]bool{}
	for _, definition := range set.rules {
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
	s.assignedSet, s.assignedCluster = set, cluster
	s.alertRules.Store(&owned)
	var batch stateBatch
	for id, state := range previous {
		if !isDefined[id] {
			batch.samples = state.resolveAll(batch.samples, watermark)
			s.dispatchChanges(state, s.newExpander(s.ctx), time.Now())
		}
	}
	s.enqueueState(batch)
	return owned
}
