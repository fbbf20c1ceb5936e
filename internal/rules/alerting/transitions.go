package alerting

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"panedb/internal/cell"
	"panedb/internal/rules/gate"
	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

// applyStep advances the alerts to stepTime, with Prometheus's transitions, as far as lag allows for their
// producers. A step through r.appliedAt affects only the alerts for which it was deferred. If isOverLimit,
// alerts only end. It requires the mutex.
func (r *alertRule) applyStep(stepTime int64, observations []observation, lag *gate.LagReport, isOverLimit bool) {
	canDetectSilence := sync.OnceValue(func() bool { return canDetectSilence(r.rule) })
	for _, observed := range observations {
		current, appliedAt, producer := observed.alert, observed.alert.appliedAt, observed.getProducer()
		if appliedAt == 0 && stepTime <= r.appliedAt {
			appliedAt = max(r.lastSteps[current.key], min(r.lag.GetLimits(producer).GetReplayStart(r.appliedAt), cmp.Or(r.deferredAfter, r.appliedAt)))
		}
		limits := lag.GetLimits(producer)
		if stepTime <= appliedAt || stepTime > limits.DecidedThrough || isOverLimit && current.state == StateInactive {
			continue
		}
		// A row that only repeats the last samples of a silent producer can start an alert, but advances none.
		isRepetition := stepTime > limits.CompleteThrough && !limits.IsShared && stepTime > r.rule.GetHistoryEnd()
		if isRepetition && current.state != StateInactive && !canDetectSilence() {
			continue
		}
		// A missing row may have ended the alert. Its later steps are deferred too, because a replay starts at its appliedAt.
		if current.state == StateFiring && stepTime > limits.CompleteThrough && r.hasUnappliedStep(current, stepTime) {
			continue
		}
		if current.state == StateInactive {
			current.activeAt = stepTime
			r.addAlert(current)
		} else if current.state == statePending && r.hasUnappliedStep(current, stepTime) {
			current.activeAt = stepTime
		}
		current.setObservation(observed, stepTime)
	}
	for _, current := range r.ordered {
		if current.appliedAt < stepTime && (current.seenAt == stepTime || stepTime <= lag.GetLimits(current.producer).CompleteThrough) {
			next := r.getNextState(current, stepTime)
			if isOverLimit && next != StateInactive {
				next = current.state
			}
			current.appliedAt = stepTime
			r.changeState(current, next, stepTime)
		}
	}
}

// hasUnappliedStep reports that the rule had a step before stepTime that was not applied to an alert,
// because its row was missing while its producer was silent. Its condition may not have held then.
func (r *alertRule) hasUnappliedStep(current *alert, stepTime int64) bool {
	return current.appliedAt < r.appliedAt && ruleset.ListSteps(current.appliedAt, min(r.appliedAt, stepTime-1), r.rule.StepInterval).Count > 0
}

// applyFailedStep advances the alerts to stepTime in their present states, so
// that ALERTS has them at that step. It requires the mutex.
func (r *alertRule) applyFailedStep(stepTime int64, lag *gate.LagReport) {
	for _, current := range r.ordered {
		limits := lag.GetLimits(current.producer)
		if current.appliedAt < stepTime && (stepTime <= limits.CompleteThrough || stepTime <= limits.DecidedThrough && !r.hasUnappliedStep(current, stepTime)) {
			current.appliedAt = stepTime
		}
	}
}

// finishStep appends the points of a step. ALERTS has each alert at the steps that were
// applied to it. New steps also forget the inactive alerts. It requires the mutex.
func (r *alertRule) finishStep(stepTime int64, points []statePoint) []statePoint {
	isNew := stepTime > r.appliedAt
	r.appliedAt = max(r.appliedAt, stepTime)
	if isNew {
		points = slices.Grow(points, len(r.active))
		r.expireLastSteps()
	}
	hasEnded, isSorted := false, true
	for _, current := range r.ordered {
		point := r.newStatePoint(current, stepTime)
		if point.state != StateInactive || point.previous != StateInactive {
			point.setSeries(current)
			points = append(points, point)
		}
		if current.appliedAt == stepTime {
			current.savedState = current.state
		}
		if isNew && current.state == StateInactive {
			delete(r.active, current.key)
			hasEnded = true
			if r.rule.HasProducerLabels {
				r.lastSteps[current.key] = current.appliedAt
			}
		}
		isSorted = isSorted && current.isOrdered
	}
	if hasEnded {
		r.ordered = slices.DeleteFunc(r.ordered, func(current *alert) bool { return current.state == StateInactive })
	}
	if !isSorted {
		r.sortAlerts()
	}
	r.measureActiveLabels()
	return points
}

func (r *alertRule) expireLastSteps() {
	oldest := r.appliedAt - gate.MinLastStepAge
	if r.lag != nil && len(r.lag.Sending) > 0 {
		oldest = min(oldest, r.lag.Sending[0].CompleteThrough)
	}
	maps.DeleteFunc(r.lastSteps, func(_ serieskey.Hash, appliedAt int64) bool { return appliedAt < oldest })
}

// restartPendingAlerts follows skipped steps, at which their condition may not have held.
func (r *alertRule) restartPendingAlerts(stepTime int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, current := range r.ordered {
		if current.state == statePending {
			current.activeAt = stepTime
		}
	}
}

func (r *alertRule) getNextState(current *alert, stepTime int64) AlertState {
	if current.seenAt != stepTime {
		if current.keepFiringSince == 0 {
			current.keepFiringSince = stepTime
		}
		if current.state != StateFiring || stepTime-current.keepFiringSince >= r.rule.KeepFiringFor.Milliseconds() {
			return StateInactive
		}
	}
	return getActiveState(r.rule, current.activeAt, stepTime)
}

func getActiveState(r *ruleset.Rule, activeAt, stepTime int64) AlertState {
	if stepTime-activeAt >= r.For.Milliseconds() {
		return StateFiring
	}
	return statePending
}

// getFiringTime returns the first step at which an alert that stays active fires.
func getFiringTime(r *ruleset.Rule, activeAt int64) int64 {
	return cell.AlignDown(activeAt+r.For.Milliseconds()-1, r.StepInterval) + r.StepInterval
}

// changeState requires the mutex. state may be the alert's current state.
func (r *alertRule) changeState(current *alert, state AlertState, stepTime int64) {
	previous := current.state
	current.state = state
	if state != previous && state == StateFiring {
		current.firedAt = stepTime
		r.addChange(*current)
	} else if state != previous && previous == StateFiring {
		r.addChange(current.endAt(stepTime))
	}
}

func (a alert) endAt(stepTime int64) alert {
	a.resolvedAt = stepTime
	return a
}

// resolveAll ends the alerts of a rule that a reload removed.
func (r *alertRule) resolveAll(watermark int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.evaluatedAt = max(watermark-r.rule.QueryOffset.Milliseconds(), r.evaluatedAt+1, r.restoredAt+1)
	for _, current := range r.ordered {
		current.appliedAt = r.evaluatedAt
		r.changeState(current, StateInactive, r.evaluatedAt)
	}
	r.addOutput(r.finishStep(r.evaluatedAt, nil), r.newEvaluatedMarker())
}
