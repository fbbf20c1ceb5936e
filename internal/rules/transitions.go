package rules

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"panedb/internal/cell"
	"panedb/internal/serieskey"
)

// minLastStepAge is how long, in milliseconds, alertRule.lastSteps keeps an alert although no producer is
// that far behind. Another node can report a producer as further behind than this one does.
const minLastStepAge = 900_000

// applyStep advances the alerts to stepTime, with Prometheus's transitions, as far as lag allows for their
// producers. A step through r.appliedAt affects only the alerts for which it was deferred. If isOverLimit,
// alerts only end. It requires the mutex.
func (r *alertRule) applyStep(stepTime int64, observations []observation, lag *lagReport, isOverLimit bool) {
	canDetectSilence := sync.OnceValue(r.rule.canDetectSilence)
	for _, observed := range observations {
		current, appliedAt, producer := observed.alert, observed.alert.appliedAt, observed.getProducer()
		if appliedAt == 0 && stepTime <= r.appliedAt {
			appliedAt = max(r.lastSteps[current.key], min(r.lag.getLimits(producer).getReplayStart(r.appliedAt), cmp.Or(r.deferredAfter, r.appliedAt)))
		}
		limits := lag.getLimits(producer)
		if stepTime <= appliedAt || stepTime > limits.decidedThrough || isOverLimit && current.state == stateInactive {
			continue
		}
		// A row that only repeats the last samples of a silent producer can start an alert, but advances none.
		isRepetition := stepTime > limits.completeThrough && !limits.isShared && stepTime > r.rule.getHistoryEnd()
		if isRepetition && current.state != stateInactive && !canDetectSilence() {
			continue
		}
		// A missing row may have ended the alert. Its later steps are deferred too, because a replay starts at its appliedAt.
		if current.state == stateFiring && stepTime > limits.completeThrough && r.hasUnappliedStep(current, stepTime) {
			continue
		}
		if current.state == stateInactive {
			current.activeAt = stepTime
			r.addAlert(current)
		} else if current.state == statePending && r.hasUnappliedStep(current, stepTime) {
			current.activeAt = stepTime
		}
		current.setObservation(observed, stepTime)
	}
	for _, current := range r.ordered {
		if current.appliedAt < stepTime && (current.seenAt == stepTime || stepTime <= lag.getLimits(current.producer).completeThrough) {
			next := r.getNextState(current, stepTime)
			if isOverLimit && next != stateInactive {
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
	return current.appliedAt < r.appliedAt && listSteps(current.appliedAt, min(r.appliedAt, stepTime-1), r.rule.interval).Count > 0
}

// applyFailedStep advances the alerts to stepTime in their present states, so
// that ALERTS has them at that step. It requires the mutex.
func (r *alertRule) applyFailedStep(stepTime int64, lag *lagReport) {
	for _, current := range r.ordered {
		limits := lag.getLimits(current.producer)
		if current.appliedAt < stepTime && (stepTime <= limits.completeThrough || stepTime <= limits.decidedThrough && !r.hasUnappliedStep(current, stepTime)) {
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
		if point.state != stateInactive || point.previous != stateInactive {
			point.setSeries(current)
			points = append(points, point)
		}
		if current.appliedAt == stepTime {
			current.savedState = current.state
		}
		if isNew && current.state == stateInactive {
			delete(r.active, current.key)
			hasEnded = true
			if r.rule.hasProducerLabels {
				r.lastSteps[current.key] = current.appliedAt
			}
		}
		isSorted = isSorted && current.isOrdered
	}
	if hasEnded {
		r.ordered = slices.DeleteFunc(r.ordered, func(current *alert) bool { return current.state == stateInactive })
	}
	if !isSorted {
		r.sortAlerts()
	}
	r.measureActiveLabels()
	return points
}

func (r *alertRule) expireLastSteps() {
	oldest := r.appliedAt - minLastStepAge
	if r.lag != nil && len(r.lag.sending) > 0 {
		oldest = min(oldest, r.lag.sending[0].CompleteThrough)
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

func (r *alertRule) getNextState(current *alert, stepTime int64) alertState {
	if current.seenAt != stepTime {
		if current.keepFiringSince == 0 {
			current.keepFiringSince = stepTime
		}
		if current.state != stateFiring || stepTime-current.keepFiringSince >= r.rule.KeepFiringFor.Milliseconds() {
			return stateInactive
		}
	}
	return r.rule.getActiveState(current.activeAt, stepTime)
}

func (r *rule) getActiveState(activeAt, stepTime int64) alertState {
	if stepTime-activeAt >= r.For.Milliseconds() {
		return stateFiring
	}
	return statePending
}

// getFiringTime returns the first step at which an alert that stays active fires.
func (r *rule) getFiringTime(activeAt int64) int64 {
	return cell.AlignDown(activeAt+r.For.Milliseconds()-1, r.interval) + r.interval
}

// changeState requires the mutex. state may be the alert's current state.
func (r *alertRule) changeState(current *alert, state alertState, stepTime int64) {
	previous := current.state
	current.state = state
	if state != previous && state == stateFiring {
		current.firedAt = stepTime
		r.addChange(*current)
	} else if state != previous && previous == stateFiring {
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
		r.changeState(current, stateInactive, r.evaluatedAt)
	}
	r.addOutput(r.finishStep(r.evaluatedAt, nil), r.newEvaluatedMarker())
}
