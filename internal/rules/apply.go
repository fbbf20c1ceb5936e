package rules

import "time"

// application applies the result of one task to its members.
type application struct {
	service   *Service
	task      *sharedTask
	admitted  *admission
	templates *expander
	// start is when the evaluation began.
	start time.Time
	// results is parallel to the parts of task.
	results []internedMatrix
}

func (a *application) applyToMembers() stateBatch {
	a.results = make([]internedMatrix, len(a.task.parts))
	for i, evaluated := range a.task.parts {
		if evaluated.Err == nil {
			a.results[i] = internRows(evaluated.Matrix)
		}
	}
	batch := make(stateBatch, len(a.task.members))
	for i, state := range a.task.members {
		batch[i] = a.applyToRule(state)
	}
	return batch
}

// applyToRule applies the steps in order, up to the first that may succeed later.
// A step that fails for good keeps the state and is skipped.
func (a *application) applyToRule(state *alertRule) ruleOutput {
	state.updateDeliveredThrough()
	var err error
	output, evaluatedAt, rowCount := ruleOutput{ruleID: state.rule.id}, state.evaluatedAt, state.rowCount
	for i, evaluated := range a.task.parts {
		if err = evaluated.Err; isTransient(err) {
			break
		} else if err != nil {
			rowCount = a.task.rowCount
		}
		for step := 0; evaluated.Err == nil && step < evaluated.steps.Count; step++ {
			observations := state.listObservations(a.results[i], step)
			rowCount, err = len(observations), a.applyStep(state, observations, evaluated.steps.Time(step), &output)
		}
		evaluatedAt = evaluated.steps.End()
	}
	output.undeliveredSteps = min((output.appliedAt-state.deliveredThrough-1)/state.rule.interval+1, maxUndeliveredSteps)
	if state.evaluatedAt != 0 {
		a.service.metrics.skippedSteps.Add(float64(max(0, a.task.steps.Start-max(state.evaluatedAt, state.restoredAt)-1) / a.task.steps.Interval))
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.evaluatedAt < state.restoredAt && evaluatedAt >= state.restoredAt {
		state.resendAt = time.Time{}
	}
	state.evaluatedAt, state.rowCount = evaluatedAt, rowCount
	a.service.updateHealth(state.rule, &state.health, a.start, err)
	return output
}

func (a *application) applyStep(state *alertRule, observations []observation, stepTime int64, output *ruleOutput) error {
	if limit := state.rule.Limit; limit > 0 && len(observations) > limit {
		return errRuleResult.Errorf("exceeded limit of %d with %d alerts", limit, len(observations))
	}
	isReplay := stepTime <= state.restoredAt
	if !isReplay {
		growth, err := a.admitted.reserveAlerts(state, len(observations), stepTime)
		if err != nil {
			return err
		}
		expectedCount := len(state.active) + growth
		defer func() { a.admitted.addAlerts(len(state.active) - expectedCount) }()
	}
	if err := state.identifyAlerts(observations, stepTime, a.templates); err != nil {
		return err
	}
	if isReplay {
		state.restoreValues(stepTime, observations)
	} else {
		output.points, output.appliedAt = state.applyStep(stepTime, observations, output.points), stepTime
	}
	return nil
}
