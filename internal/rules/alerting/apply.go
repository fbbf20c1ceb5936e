package alerting

import (
	"slices"

	"panedb/internal/ingest"
	"panedb/internal/rules/ruleeval"
)

// application applies the result of one task to its members.
type application struct {
	*groupRun
	task      *sharedTask
	templates *expander
	// observations is the buffer of one step.
	observations []observation
}

func (a *application) applyToMembers() {
	for _, state := range a.task.members {
		if !a.task.isDeferred && state.lag != a.lag || a.interrupted[state] || state.hasPendingTransaction() {
			continue // Its deferred steps, or their commit, have failed and must come first.
		}
		if state.isHistorySlow && a.task.Steps.Start > max(state.evaluatedAt, state.restoredAt)+state.rule.StepInterval {
			state.restartPendingAlerts(a.task.Steps.Start)
		}
		a.applyToRule(state)
	}
}

// getDeferredAge returns the value of DeferredMetric, or 0 if the rule needs none.
func (a *application) getDeferredAge(state *alertRule) int64 {
	if !state.rule.HasProducerLabels || state.rule.WaitsForAllProducers() {
		return 0
	}
	sets := a.gate.ListSets(state.rule)
	for _, producer := range a.lag.Sending {
		if producer.IsDraining || sets.MayReadInstance(producer.Hash, producer.FirstSeen) {
			return max(0, state.evaluatedAt-producer.CompleteThrough)
		}
	}
	return 0
}

// applyToRule applies the steps in order, up to the first that may succeed later.
// A step that fails permanently keeps the alerts as they are.
func (a *application) applyToRule(state *alertRule) {
	var err error
	var points []statePoint
	evaluatedAt, rowCount, previous := state.evaluatedAt, state.rowCount, max(state.evaluatedAt, state.restoredAt)
	for _, evaluated := range a.task.Parts {
		for step := 0; !ruleeval.IsTransient(err) && step < evaluated.Steps.Count; step++ {
			if evaluatedAt > previous && !a.task.isDeferred && !a.admitted.hasLabelMemory() {
				break // The ends of the earlier steps come first. The next batch has the rest.
			}
			rowCount, err = a.task.rowCount, evaluated.Err
			if err == nil {
				a.observations = state.appendObservations(slices.Grow(a.observations[:0], len(state.active)), evaluated.Matrix, step)
				rowCount, err = len(a.observations), a.applyStep(state, a.observations, evaluated.Steps.Time(step), &points)
			}
			if ruleeval.IsTransient(err) {
				break
			} else if err != nil {
				a.applyFailedStep(state, evaluated.Steps.Time(step), &points)
			}
			evaluatedAt = evaluated.Steps.Time(step)
			if evaluatedAt > previous {
				a.observeDelay(state, evaluatedAt)
			}
		}
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if ruleeval.IsTransient(err) {
		a.gate.RecordError(err)
		rowCount = state.rowCount
	} else if a.task.isDeferred && len(a.revisedTasks) == 0 {
		state.lag, state.deferredAfter = a.lag, 0
	}
	if !a.task.isDeferred || err != nil || ruleeval.IsTransient(state.health.Err) { // A replay does not clear the failure of a newer step.
		a.UpdateHealth(state.rule, &state.health, a.start, err)
	}
	if evaluatedAt > state.evaluatedAt { // Otherwise the steps were deferred ones.
		a.metrics.skippedSteps.Add(float64(max(0, a.task.Steps.Start-max(state.evaluatedAt, state.restoredAt, state.rule.Since, state.getStepStart())-1) / a.task.Steps.Interval))
		state.evaluatedAt, state.rowCount = evaluatedAt, rowCount
	}
	var markers []ingest.Sample
	if state.evaluatedAt > previous {
		markers = append(markers, state.newEvaluatedMarker())
		if age := a.getDeferredAge(state); age > 0 {
			markers = append(markers, ruleeval.NewMarker(ruleeval.DeferredMetric, state.rule.RuleID, state.evaluatedAt, float64(age)))
		}
	}
	state.addOutput(points, markers...)
	state.isUnsaved = state.isUnsaved || a.task.isDeferred
}

// isReplay reports a step that the previous evaluator has applied, and saved as series.
func (a *application) isReplay(state *alertRule, stepTime int64) bool {
	return stepTime <= state.restoredAt && !a.task.isDeferred
}

func (a *application) applyFailedStep(state *alertRule, stepTime int64, points *[]statePoint) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !a.isReplay(state, stepTime) {
		state.applyFailedStep(stepTime, a.lag)
		*points = state.finishStep(stepTime, *points)
	}
}

func (a *application) applyStep(state *alertRule, observations []observation, stepTime int64, points *[]statePoint) error {
	isReplay, isOverLimit := a.isReplay(state, stepTime), state.rule.Limit > 0 && len(observations) > state.rule.Limit
	if !isReplay && !isOverLimit {
		growth, err := a.admitted.reserveAlerts(state, len(observations), stepTime)
		if err != nil {
			return err
		}
		expectedCount := len(state.active) + growth
		defer func() { a.admitted.addAlerts(state, len(state.active)-expectedCount) }()
	}
	if err := state.identifyAlerts(observations, stepTime, a.templates, a.Config.MemoryLimit/labelMemoryDivisor); err != nil {
		return err
	}
	var limitErr error
	if isOverLimit {
		limitErr = ruleeval.ErrRuleResult.Errorf("exceeded limit of %d with %d alerts", state.rule.Limit, len(observations))
	} else if !isReplay {
		limitErr = a.admitted.reserveLabels(state, observations)
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if isReplay {
		state.restoreValues(stepTime, observations)
	} else {
		state.applyStep(stepTime, observations, a.lag, limitErr != nil)
	}
	if limitErr == nil && !isReplay { // Otherwise the caller finishes the step as a failed one.
		*points = state.finishStep(stepTime, *points)
	}
	return limitErr
}
