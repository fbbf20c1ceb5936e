package rules

import (
	"slices"
	"time"
)

// application applies the result of one task to its members.
type application struct {
	*groupRun
	task      *sharedTask
	templates *expander
	// observations is the buffer of one step.
	observations []observation
}

func (a *application) applyToMembers() (batch stateBatch) {
	for _, state := range a.task.members {
		if !a.task.isDeferred && state.lag != a.lag {
			continue // Its deferred steps have failed, and must come first.
		}
		previous := max(state.evaluatedAt, state.restoredAt)
		if state.isHistorySlow && a.task.steps.Start > previous+state.rule.interval {
			state.restartPendingAlerts(a.task.steps.Start)
		}
		output := a.applyToRule(state)
		if state.evaluatedAt <= previous {
			output.markers = nil
		} else if age := a.getDeferredAge(state); age > 0 {
			output.markers = append(output.markers, newMarker(deferredMetric, state.rule.id, state.evaluatedAt, float64(age)))
		}
		if len(output.points)+len(output.markers) > 0 && !state.isRetired.Load() {
			batch = append(batch, output)
		}
	}
	return batch
}

// getDeferredAge returns the value of deferredMetric, or 0 if the rule needs none.
func (a *application) getDeferredAge(state *alertRule) int64 {
	if !state.rule.hasProducerLabels || state.rule.waitsForAllProducers() {
		return 0
	}
	sets := a.gate.listSets(state.rule)
	for _, producer := range a.lag.sending {
		if sets.mayReadInstance(producer.hash, producer.FirstSeen) {
			return max(0, state.evaluatedAt-producer.CompleteThrough)
		}
	}
	return 0
}

// applyToRule applies the steps in order, up to the first that may succeed later.
// A step that fails permanently keeps the state and is skipped.
func (a *application) applyToRule(state *alertRule) ruleOutput {
	state.updateDeliveredThrough()
	var err error
	var points []statePoint
	evaluatedAt, rowCount := state.evaluatedAt, state.rowCount
	for _, evaluated := range a.task.parts {
		for step := 0; !isTransient(err) && step < evaluated.steps.Count; step++ {
			rowCount, err = a.task.rowCount, evaluated.Err
			if err == nil {
				a.observations = state.appendObservations(slices.Grow(a.observations[:0], len(state.active)), evaluated.Matrix, step)
				rowCount, err = len(a.observations), a.applyStep(state, a.observations, evaluated.steps.Time(step), &points)
			}
			if isTransient(err) {
				break
			}
			evaluatedAt = evaluated.steps.Time(step)
			if evaluatedAt > max(state.evaluatedAt, state.restoredAt) {
				a.observeDelay(state, evaluatedAt)
			}
		}
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if isTransient(err) {
		a.gate.recordError(err)
		rowCount = state.rowCount
	} else if a.task.isDeferred {
		state.lag, state.deferredAfter = a.lag, 0
	}
	a.updateHealth(state.rule, &state.health, a.start, err)
	if evaluatedAt > state.evaluatedAt { // Otherwise the steps were deferred ones.
		a.metrics.skippedSteps.Add(float64(max(0, a.task.steps.Start-max(state.evaluatedAt, state.restoredAt, state.rule.Since)-1) / a.task.steps.Interval))
		if state.evaluatedAt < state.restoredAt && evaluatedAt >= state.restoredAt {
			state.resendAt = time.Time{}
		}
		state.evaluatedAt, state.rowCount = evaluatedAt, rowCount
	}
	return state.newOutput(points)
}

func (a *application) applyStep(state *alertRule, observations []observation, stepTime int64, points *[]statePoint) error {
	if limit := state.rule.Limit; limit > 0 && len(observations) > limit {
		return errRuleResult.Errorf("exceeded limit of %d with %d alerts", limit, len(observations))
	}
	isReplay := stepTime <= state.restoredAt && !a.task.isDeferred
	if !isReplay {
		growth, err := a.admitted.reserveAlerts(state, len(observations), stepTime)
		if err != nil {
			return err
		}
		expectedCount := len(state.active) + growth
		defer func() { a.admitted.addAlerts(len(state.active) - expectedCount) }()
	}
	if err := state.identifyAlerts(observations, stepTime, a.templates, a.config.MemoryLimit/labelMemoryDivisor); err != nil {
		return err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if isReplay {
		state.restoreValues(stepTime, observations)
		return nil
	}
	state.applyStep(stepTime, observations, a.lag)
	*points = state.finishStep(stepTime, *points)
	return nil
}
