package timeline

import (
	"cmp"
	"slices"
)

// Change is the start or, with ResolvedAt, the end of a firing.
type Change[L any] struct {
	Observation[L]
	ActiveAt, FiredAt, ResolvedAt int64
	// order ascends among the changes of one alert, and is equal for the changes of one step.
	order int64
}

// Transition is the states of an alert before and at a step.
type Transition struct{ Previous, State State }

// Point is what ALERTS and ALERTS_FOR_STATE must have for one alert at one step. It replaces any earlier one.
type Point[L any] struct {
	Row[L]
	Time, ActiveAt int64
	Transition
}

// HeldAlert is an active alert whose steps are held.
type HeldAlert[L any] struct {
	ChangingAlert[L]
	// EndTime is the step at which the present rows end its firing, or NotEnded.
	EndTime int64
}

// Effects is the result of Confirm.
type Effects[L any] struct {
	// Changes must be sent in order.
	Changes []Change[L]
	Points  []Point[L]
	// ContradictedTimes holds, in order, the steps at which Points may contradict earlier ones.
	ContradictedTimes []int64
	// Held is, of the alerts that are active or about to be, the one with the oldest unconfirmed step, or nil.
	// That step is at HeldStepTime. HeldCount counts those alerts.
	Held         *Alert[L]
	HeldStepTime int64
	HeldCount    int
	// HeldActive holds those of them that are active, whose series of ALERTS therefore lack samples.
	HeldActive []HeldAlert[L]
	// UncertainStarts can have an alert twice.
	UncertainStarts []UncertainStart[L]
	// HasHeldChange reports that the present rows of such an alert give a start or an end.
	HasHeldChange bool
	Deferrals     Deferrals[L]
}

// Confirm recomputes the alerts whose confirmed steps have changed, and confirms the further steps that
// listWaits allows. No step through settledTime waits, and those steps are dropped.
func (t *Timeline[L]) Confirm(settledTime int64, listWaits func(L) []Wait, verification Verification[L]) (effects Effects[L]) {
	changedAfter := int64(unchanged)
	for i := range slices.Backward(t.steps) {
		if step := &t.steps[i]; step.confirmedOutcome != step.getOutcome() {
			step.confirmedOutcome, changedAfter = step.getOutcome(), step.after
		}
	}
	for index, alert := range t.alerts {
		if len(effects.Points) == 1 {
			effects.Points = slices.Grow(effects.Points, min(len(t.alerts)-index, t.CountRows(t.lastStepTime)))
		}
		if alert.markChanged(changedAfter); alert.changedAfter != unchanged || alert.ConfirmedThrough < t.lastStepTime || alert.IsDeferred() {
			pass := confirmation[L]{Timeline: t, alert: alert, effects: &effects, settledTime: settledTime, waits: listWaits(alert.Labels), verification: &verification}
			pass.recomputeSteps()
			if verification.RoundCount == 0 {
				pass.notifyChanges() // confirmSteps notifies the later steps.
			}
			if pass.confirmSteps(); verification.RoundCount > 0 {
				pass.notifyChanges()
			}
		}
	}
	slices.SortStableFunc(effects.Changes, func(a, b Change[L]) int { return cmp.Compare(a.order, b.order) })
	effects.ContradictedTimes = slices.Compact(slices.Sorted(slices.Values(effects.ContradictedTimes)))
	for _, time := range effects.ContradictedTimes {
		t.AssumeContradictions(time)
	}
	t.steps = t.steps[len(t.listSteps(t.GetSettledTime(), settledTime)):]
	for _, alert := range t.alerts {
		alert.compact(t.GetSettledTime())
	}
	t.ForgetEndedAlerts(t.GetSettledTime())
	return effects
}

// compact drops what only settled steps need, and the samples of confirmed and notified steps.
func (a *Alert[L]) compact(settledTime int64) {
	notifiedThrough := a.ConfirmedThrough
	if a.IsDeferred() {
		notifiedThrough = a.Notified.DeferredFrom - 1
		settledTime = min(settledTime, notifiedThrough)
	}
	a.Phases = slices.Delete(a.Phases, 0, findPhase(a.Phases, settledTime))
	count := 0
	for _, next := range a.Runs {
		if count > 0 && next.Through <= min(a.ConfirmedThrough, a.changedAfter, notifiedThrough) && a.Runs[count-1].precedes(&next) {
			next.After = a.Runs[count-1].After
			a.Runs[count-1] = next
		} else if next.Through > settledTime {
			a.Runs[count], count = next, count+1
		}
	}
	if a.Runs = slices.Delete(a.Runs, count, len(a.Runs)); cap(a.Runs) > 4*count {
		a.Runs = slices.Clone(a.Runs)
	}
}

// confirmation is the work of Confirm for one alert.
type confirmation[L any] struct {
	*Timeline[L]
	alert         *Alert[L]
	effects       *Effects[L]
	settledTime   int64
	waits         []Wait
	verification  *Verification[L]
	isHoldCounted bool
}

// applyStep returns the status that follows previous. A failed step changes nothing, not even an earlier confirmation of it.
func (c *confirmation[L]) applyStep(previous Status, step *stepState) Status {
	if step.confirmedOutcome != outcomeFailed {
		return previous.applyStep(step.Step, c.alert.findRun(step.Time) != nil, step.confirmedOutcome == outcomeOverLimit)
	} else if step.EndsPendingAlerts && previous.State == Pending {
		return Status{}
	} else if confirmed := c.alert.Phases[findPhase(c.alert.Phases, step.Time)]; confirmed.Since == step.Time {
		return confirmed.Status
	}
	return previous
}

func (c *confirmation[L]) confirmSteps() {
	alert, steps := c.alert, c.listSteps(c.alert.ConfirmedThrough, c.lastStepTime)
	for i := range steps {
		previous, time := alert.GetStatus(), steps[i].Time
		if c.isHeld(previous, time) || c.startsUncertainFiring(previous, time) {
			c.recordHold(steps[i:])
			c.recordUncertainStart(previous, time)
			return
		}
		next := c.applyStep(previous, &steps[i])
		if row := alert.findRun(time); row != nil {
			alert.Observation = alert.observeRun(row, time)
		}
		if next.State == Firing && previous.State != Firing {
			c.notifyTransition(time, FiringTimes{next.ActiveAt, time, NotEnded})
		} else if next.State != Firing && previous.State == Firing {
			c.notifyTransition(time, FiringTimes{previous.ActiveAt, previous.FiredAt, time})
		}
		if previous.State != Inactive || next.State != Inactive {
			c.addPoint(time, previous, next)
		}
		alert.Phases, alert.ConfirmedThrough = appendPhase(alert.Phases, time, next), time
	}
}

// countHold ignores all calls but the first, which has the oldest step.
func (c *confirmation[L]) countHold(stepTime int64) {
	if c.isHoldCounted {
		return
	}
	c.isHoldCounted = true
	if c.effects.HeldCount++; c.effects.Held == nil || stepTime < c.effects.HeldStepTime {
		c.effects.Held, c.effects.HeldStepTime = c.alert, stepTime
	}
}

func (c *confirmation[L]) recordHold(unconfirmed []stepState) {
	if c.alert.HasEnded() {
		return
	}
	c.countHold(unconfirmed[0].Time)
	confirmed, changeTime := c.alert.GetStatus(), int64(NotEnded)
	for i, status := 0, confirmed; i < len(unconfirmed) && changeTime == NotEnded; i++ {
		if status = c.applyStep(status, &unconfirmed[i]); (status.State == Firing) != (confirmed.State == Firing) {
			changeTime, c.effects.HasHeldChange = unconfirmed[i].Time, true
		}
	}
	if confirmed.State == Pending {
		changeTime = NotEnded
	}
	if confirmed.State != Inactive {
		c.effects.HeldActive = append(c.effects.HeldActive, HeldAlert[L]{ChangingAlert[L]{c.alert.Labels, unconfirmed[0].Time}, changeTime})
	}
}

// recomputeSteps replaces the phases of the changed steps. It leaves that to a later call while a step whose status would
// change is held, unless the first such step is about to be dropped. It omits an uncertain start until a later call.
// If a revealed firing reaches a held step, it moves ConfirmedThrough before that step instead.
func (c *confirmation[L]) recomputeSteps() {
	alert := c.alert
	if alert.changedAfter == unchanged {
		return
	}
	after := max(alert.changedAfter, alert.Phases[0].Since)
	steps, first := c.listSteps(after, alert.ConfirmedThrough), findPhase(alert.Phases, after)
	phases, omittedAfter := slices.Clone(alert.Phases[:first+1]), int64(unchanged)
	var firstChange *stepState
	for i := range steps {
		previous, time := phases[len(phases)-1].Status, steps[i].Time
		next, written := c.applyStep(previous, &steps[i]), alert.Phases[findPhase(alert.Phases, time)].Status
		if c.startsUncertainFiring(previous, time) && !isMovedStart(written, phases) {
			if omittedAfter == unchanged {
				c.countHold(time)
				c.recordUncertainStart(previous, time)
			}
			next, omittedAfter = previous, min(omittedAfter, steps[i].after)
		}
		if c.isRevealedFiring(previous) && c.isHeld(previous, time) {
			alert.ConfirmedThrough, steps = steps[i].after, steps[:i]
			break
		}
		if next != written {
			if firstChange = cmp.Or(firstChange, &steps[i]); firstChange.Time > c.settledTime && c.isHeld(previous, time) {
				c.countHold(firstChange.Time)
				c.recordUncertainStart(previous, time)
				alert.changedAfter = min(firstChange.after, omittedAfter)
				return
			}
		}
		phases = appendPhase(phases, time, next)
	}
	if !slices.Equal(phases, alert.Phases) {
		c.prepareChange(steps[0].Time)
		c.correctPoints(steps, phases)
	}
	alert.Observation, alert.Phases, alert.changedAfter = alert.findObservation(alert.ConfirmedThrough), phases, omittedAfter
}

// isRevealedFiring reports that recomputed is a firing from whose start on the alert was confirmed as inactive.
// No point or notification then depends on the confirmation of its later steps.
func (c *confirmation[L]) isRevealedFiring(recomputed Status) bool {
	last := c.alert.Phases[len(c.alert.Phases)-1]
	return recomputed.State == Firing && last.State == Inactive && last.Since <= recomputed.FiredAt
}

// correctPoints adds the points at which phases differs from the alert's.
func (c *confirmation[L]) correctPoints(steps []stepState, phases []Phase) {
	for i := range steps {
		step := &steps[i]
		getStatuses := func(phases []Phase) (previous, next Status) {
			return phases[findPhase(phases, step.Time-1)].Status, phases[findPhase(phases, step.Time)].Status
		}
		writtenPrevious, written := getStatuses(c.alert.Phases)
		previous, next := getStatuses(phases)
		isChanged := next.State != written.State || next.ActiveAt != written.ActiveAt
		if isChanged || previous.State != writtenPrevious.State {
			c.addPoint(step.Time, previous, next)
		}
		// A stale marker that is no longer needed stays, and would hide a value that a later recomputation gives its step.
		leavesMarker := previous.State != writtenPrevious.State && writtenPrevious.State != Inactive && writtenPrevious.State != written.State
		if leavesMarker || isChanged && (written.State != Inactive || writtenPrevious.State != Inactive) {
			c.effects.ContradictedTimes = append(c.effects.ContradictedTimes, step.Time)
		}
	}
}

func (c *confirmation[L]) addPoint(time int64, previous, next Status) {
	if time <= c.contradictedThrough { // A correction can have ended the alert there.
		c.effects.ContradictedTimes = append(c.effects.ContradictedTimes, time)
	}
	c.effects.Points = append(c.effects.Points, Point[L]{c.alert.Row, time, next.ActiveAt, Transition{previous.State, next.State}})
}

func (c *confirmation[L]) addChange(observed Observation[L], notified FiringTimes, order int64) {
	added := Change[L]{Observation: observed, ActiveAt: notified.ActiveAt, FiredAt: notified.Start, order: order}
	if notified.End != NotEnded {
		added.ResolvedAt = notified.End
	}
	c.effects.Changes = append(c.effects.Changes, added)
}

func (a *Alert[L]) observeRun(row *Run[L], time int64) Observation[L] {
	return Observation[L]{Row[L]{a.Key, row.Source, row.Labels}, row.Sample, min(time, row.Through)}
}

// findObservation returns the alert's last row through a time or, if no step has one, its Observation.
func (a *Alert[L]) findObservation(through int64) Observation[L] {
	for i := len(a.Runs) - 1; i >= 0; i-- {
		if a.Runs[i].After < through {
			return a.observeRun(&a.Runs[i], through)
		}
	}
	return a.Observation
}
