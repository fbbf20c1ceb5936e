package rules

import (
	"slices"
	"time"

	"panedb/internal/ingest"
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
		if state.isHistorySlow && a.task.steps.Start > max(state.evaluatedAt, state.restoredAt)+state.rule.interval {
			state.restartPendingAlerts(a.task.steps.Start)
		}
		a.applyToRule(state)
	}
}

// getDeferredAge returns the value of deferredMetric, or 0 if the rule needs none.
func (a *application) getDeferredAge(state *alertRule) int64 {
	if !state.rule.hasProducerLabels || state.rule.waitsForAllProducers() {
		return 0
	}
	sets := a.gate.listSets(state.rule)
	for _, producer := range a.lag.sending {
		if producer.isDraining || sets.mayReadInstance(producer.hash, producer.FirstSeen) {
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
	for _, evaluated := range a.task.parts {
		for step := 0; !isTransient(err) && step < evaluated.steps.Count; step++ {
			if evaluatedAt > previous && !a.task.isDeferred && !a.admitted.hasLabelMemory() {
				break // The ends of the earlier steps come first. The next batch has the rest.
			}
			rowCount, err = a.task.rowCount, evaluated.Err
			if err == nil {
				a.observations = state.appendObservations(slices.Grow(a.observations[:0], len(state.active)), evaluated.Matrix, step)
				rowCount, err = len(a.observations), a.applyStep(state, a.observations, evaluated.steps.Time(step), &points)
			}
			if isTransient(err) {
				break
			} else if err != nil {
				a.applyFailedStep(state, evaluated.steps.Time(step), &points)
			}
			evaluatedAt = evaluated.steps.Time(step)
			if evaluatedAt > previous {
				a.observeDelay(state, evaluatedAt)
			}
		}
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if isTransient(err) {
		a.gate.recordError(err)
		rowCount = state.rowCount
	} else if a.task.isDeferred && len(a.revisedTasks) == 0 {
		state.lag, state.deferredAfter = a.lag, 0
	}
	if !a.task.isDeferred || err != nil || isTransient(state.health.err) { // A replay does not clear the failure of a newer step.
		a.updateHealth(state.rule, &state.health, a.start, err)
	}
	if evaluatedAt > state.evaluatedAt { // Otherwise the steps were deferred ones.
		a.metrics.skippedSteps.Add(float64(max(0, a.task.steps.Start-max(state.evaluatedAt, state.restoredAt, state.rule.Since, state.getStepStart())-1) / a.task.steps.Interval))
		if state.evaluatedAt < state.restoredAt && evaluatedAt >= state.restoredAt {
			state.resendAt = time.Time{}
		}
		state.evaluatedAt, state.rowCount = evaluatedAt, rowCount
	}
	var markers []ingest.Sample
	if state.evaluatedAt > previous {
		markers = append(markers, state.newEvaluatedMarker())
		if age := a.getDeferredAge(state); age > 0 {
			markers = append(markers, newMarker(deferredMetric, state.rule.id, state.evaluatedAt, float64(age)))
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
	if err := state.identifyAlerts(observations, stepTime, a.templates, a.config.MemoryLimit/labelMemoryDivisor); err != nil {
		return err
	}
	var limitErr error
	if isOverLimit {
		limitErr = errRuleResult.Errorf("exceeded limit of %d with %d alerts", state.rule.Limit, len(observations))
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
