package timeline

import "slices"

// A few series of a large group hold no step, since a large fleet always has some that are overdue. They hold only
// the start of a firing, and not even that once the steps at which they cannot remove the row give the same firing.

// startsUncertainFiring reports that the step at a time starts a firing which the series of a WaitIfFiring can disprove.
func (c *confirmation[L]) startsUncertainFiring(previous Status, time int64) bool {
	return time > c.settledTime && previous.State != Firing && slices.ContainsFunc(c.waits, func(wait Wait) bool { return wait.Kind == WaitIfFiring }) &&
		c.applyStep(previous, &c.listSteps(time-1, time)[0]).State == Firing && !c.findNextFiring(previous, time).isCertain
}

// precedesCertainFiring reports that wait does not hold a step. A firing is confirmed through its certain
// steps, so that a correction of its first ones moves its start, and does not end it.
func (c *confirmation[L]) precedesCertainFiring(wait Wait, previous Status, time int64) bool {
	if len(wait.CertainTimes) == 0 || slices.Max(wait.CertainTimes) < time {
		return false
	}
	return previous.State == Firing || c.findNextFiring(previous, time).isCertain
}

// nextFiring describes the first firing that the present rows give from some step on.
type nextFiring struct {
	isFound, isCertain bool
	// activeAt is that of the firing.
	activeAt int64
}

// findNextFiring takes the status before the step at a time, which is not Firing.
func (c *confirmation[L]) findNextFiring(status Status, time int64) (next nextFiring) {
	// certain is the status if the alert lacks its row at every step that can still lose it.
	certain, first := status, time
	if status.State == Pending {
		first = status.ActiveAt
	}
	steps := c.listSteps(first-1, c.lastStepTime)
	for i := range steps {
		step := &steps[i]
		if step.Time >= time {
			if status = c.applyStep(status, step); next.isFound && status.State != Firing {
				break
			}
			next.isFound, next.activeAt = status.State == Firing, status.ActiveAt
		}
		if step.confirmedOutcome != outcomeFailed {
			certain = certain.applyStep(step.Step, c.alert.findRun(step.Time) != nil && c.isRowCertain(step.Time, status.ActiveAt), step.confirmedOutcome == outcomeOverLimit)
		} else if next.isFound && certain.State != Firing { // A failed step keeps an earlier confirmation.
			certain = c.applyStep(certain, step)
		}
		if next.isCertain = next.isFound && certain.State == Firing; next.isCertain {
			break
		}
	}
	return next
}

func (c *confirmation[L]) isRowCertain(time, activeAt int64) bool {
	return time <= c.settledTime || !slices.ContainsFunc(c.waits, func(wait Wait) bool {
		return wait.Kind == WaitIfFiring && wait.HasStep(time) && (wait.ActiveBefore == 0 || activeAt < wait.ActiveBefore) && !slices.Contains(wait.CertainTimes, time)
	})
}

// recordUncertainStart follows a hold of the step at a time. It lists the alert if certain rows could release that.
func (c *confirmation[L]) recordUncertainStart(previous Status, time int64) {
	if slices.ContainsFunc(c.waits, func(wait Wait) bool { return !wait.IsWithinTolerance && c.isHeldBy(wait, previous, time) }) {
		return
	}
	allowsOmission := slices.ContainsFunc(c.waits, func(wait Wait) bool { return wait.AllowsOmission })
	if previous.State == Firing {
		if slices.ContainsFunc(c.waits, func(wait Wait) bool { return wait.HoldsFiring && c.isHeldBy(wait, previous, time) }) {
			c.effects.UncertainStarts = append(c.effects.UncertainStarts, UncertainStart[L]{ChangingAlert[L]{c.alert.Labels, time}, time, true, allowsOmission})
		}
		return
	}
	if next := c.findNextFiring(previous, time); next.isFound {
		isAwaited := slices.ContainsFunc(c.waits, func(wait Wait) bool {
			return wait.IsWithinTolerance && !wait.IsSilent && wait.From <= time && wait.Through >= min(time, next.activeAt)
		})
		c.effects.UncertainStarts = append(c.effects.UncertainStarts, UncertainStart[L]{ChangingAlert[L]{c.alert.Labels, time}, next.activeAt, isAwaited, allowsOmission})
	}
}

// UncertainStart is an alert that only series within the tolerance hold, and whose present rows give a firing with ActiveAt.
// If that has started, ActiveAt is its first held step.
type UncertainStart[L any] struct {
	ChangingAlert[L]
	ActiveAt int64
	// IsAwaited is false if only silent series hold it.
	IsAwaited bool
	// AllowsOmission is that of any of its waits.
	AllowsOmission bool
}

// isMovedStart reports that a start after the phases recomputed belongs to the firing written, because none of those overlaps that.
func isMovedStart(written Status, recomputed []Phase) bool {
	return written.State == Firing && !slices.ContainsFunc(recomputed[findPhase(recomputed, written.FiredAt):], func(phase Phase) bool { return phase.State == Firing })
}
