package rules

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
)

// applyStep advances the alerts to stepTime, with Prometheus's transitions, as far as lag
// allows for their producers. A step through r.appliedAt affects only the alerts for
// which it was deferred. It requires the mutex.
func (r *alertRule) applyStep(stepTime int64, observations []observation, lag *lagReport) {
	for _, observed := range observations {
		current, appliedAt, producer := observed.alert, observed.alert.appliedAt, observed.getProducer()
		if appliedAt == 0 && stepTime <= r.appliedAt {
			appliedAt = min(r.lag.getLimits(producer).decidedThrough, cmp.Or(r.deferredAfter, r.appliedAt))
		}
		if stepTime <= appliedAt || stepTime > lag.getLimits(producer).decidedThrough {
			continue
		}
		if current.state == stateInactive {
			current.activeAt = stepTime
			r.addAlert(current)
		}
		current.setObservation(observed, stepTime)
	}
	for _, current := range r.ordered {
		if current.appliedAt < stepTime && (current.seenAt == stepTime || stepTime <= lag.getLimits(current.producer).completeThrough) {
			current.appliedAt = stepTime
			r.changeState(current, r.getNextState(current, stepTime), stepTime)
		}
	}
}

// finishStep appends the points of a step. ALERTS has each alert at the steps that were
// applied to it. The start times, from which the next evaluator continues, are saved at
// new steps only, which also forget the inactive alerts. It requires the mutex.
func (r *alertRule) finishStep(stepTime int64, points []statePoint) []statePoint {
	isNew := stepTime > r.appliedAt
	r.appliedAt = max(r.appliedAt, stepTime)
	// A step of history repeats the ALERTS sample of an unchanged alert only as often as the lookback needs.
	isRefresh := isNew && r.takeRefresh(stepTime)
	savesUnchanged := isRefresh || stepTime > r.rule.getHistoryEnd()
	if savesUnchanged && isNew {
		points = slices.Grow(points, len(r.active))
	}
	hasEnded, isSorted := false, true
	for _, current := range r.ordered {
		point := r.newStatePoint(current, stepTime, isNew, isRefresh)
		if point.savesValue || point.state != point.previous || point.state != stateInactive && savesUnchanged {
			point.setSeries(current)
			points = append(points, point)
		}
		if current.appliedAt == stepTime {
			current.savedState = current.state
		}
		if point.savesValue {
			current.savedValue = point.value
		}
		if isNew && current.state == stateInactive {
			delete(r.active, current.key)
			hasEnded = true
		}
		isSorted = isSorted && current.isOrdered
	}
	if hasEnded {
		r.ordered = slices.DeleteFunc(r.ordered, func(current *alert) bool { return current.state == stateInactive })
	}
	if !isSorted {
		r.sortAlerts()
	}
	return points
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

// takeRefresh reports whether stepTime must save the start time of every alert. Rules
// that start together refresh at different steps.
func (r *alertRule) takeRefresh(stepTime int64) bool {
	switch {
	case r.refreshedAt == 0:
		r.refreshedAt = stepTime - int64(xxh3.HashString(r.rule.id)%stateRefreshInterval)
	case stepTime-r.refreshedAt >= stateRefreshInterval:
		r.refreshedAt = stepTime
	default:
		return false
	}
	return true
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
func (r *alertRule) resolveAll(watermark int64) ruleOutput {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.evaluatedAt = max(watermark-r.rule.QueryOffset.Milliseconds(), r.evaluatedAt+1, r.restoredAt+1)
	for _, current := range r.ordered {
		current.appliedAt = r.evaluatedAt
		r.changeState(current, stateInactive, r.evaluatedAt)
	}
	return r.newOutput(r.finishStep(r.evaluatedAt, nil))
}
