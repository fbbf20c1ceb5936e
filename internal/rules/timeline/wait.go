package timeline

import "slices"

// WaitKind says in which cases overdue inputs keep a step of an alert from being confirmed.
type WaitKind uint8

const (
	// WaitAlways is for inputs whose timeout has not passed.
	WaitAlways WaitKind = iota
	// WaitIfRelated is WaitAlways, unless the alert has a later row whose outcome the step cannot change.
	// It is for inputs that are current again, and whose gap may never be filled.
	WaitIfRelated
	// WaitIfEnding holds a firing alert that lacks its row. It is for silent inputs, and for those within the tolerance.
	WaitIfEnding
	// WaitIfRepeating holds a firing alert that was active before Wait.From. It is for inputs that are all silent, whose last
	// samples must not be written as further steps of the firing. They complete a for.
	WaitIfRepeating
	// WaitIfStarting holds an alert that is not firing and has its row. It is for inputs whose absence can give that row.
	WaitIfStarting
	// WaitIfAlertIsHeld is WaitIfStarting for silent series of ALERTS. It is for those of an alert that its rule holds.
	WaitIfAlertIsHeld
	// WaitIfFiring holds the start of a firing that needs the row of such a step. It is for awaited inputs
	// within the tolerance, and for silent ones whose last samples are known, or likely, to be outdated.
	WaitIfFiring
	// WaitIfFailed holds a pending alert at a failed step, which would count toward its for. It is for all
	// awaited inputs of the rule, since the late stale marker of any series can end a duplicate match.
	WaitIfFailed
)

// Wait is the steps, from From to Through, at which inputs of one alert are overdue.
type Wait struct {
	From, Through int64
	Kind          WaitKind
	// IsWithinTolerance reports that the inputs hold no firing that CertainTimes give. It is set for every WaitIfFiring.
	IsWithinTolerance bool
	// CertainTimes holds, if IsWithinTolerance, the steps at which the alert has its row whatever samples the inputs get.
	CertainTimes []int64
	// ActiveBefore, unless it is 0, restricts a WaitIfFiring to the alerts that became active before it.
	ActiveBefore int64
	// NeedsBounds reports a WaitIfFiring that the caller omits unless it can find CertainTimes.
	NeedsBounds bool
	// AllowsOmission reports a WaitIfFiring whose CertainTimes may be those at which the alert also has its row without the inputs.
	AllowsOmission bool
	// HoldsFiring reports a WaitIfFiring that also holds the further steps of a firing, since another rule reads those.
	HoldsFiring bool
	// IsSilent reports a WaitIfFiring that can last for the lateness window. The readers of the rule do not wait with it.
	IsSilent bool
}

// HasStep reports whether w includes the step at a time.
func (w Wait) HasStep(time int64) bool { return w.From <= time && time <= w.Through }

// isHeld reports whether the alert must keep the status previous until the overdue inputs of a step arrive.
func (c *confirmation[L]) isHeld(previous Status, time int64) bool {
	return time > c.settledTime && slices.ContainsFunc(c.waits, func(wait Wait) bool {
		return c.isHeldBy(wait, previous, time) && !c.precedesCertainFiring(wait, previous, time)
	})
}

// isHeldBy ignores Wait.CertainTimes, and the starts that a WaitIfFiring holds.
func (c *confirmation[L]) isHeldBy(wait Wait, previous Status, time int64) bool {
	if !wait.HasStep(time) {
		return false
	}
	switch row := c.alert.findRun(time); wait.Kind {
	case WaitIfRelated:
		return previous.State != Inactive || row != nil || !c.precedesUnrelatedRow(time)
	case WaitIfEnding:
		return previous.State == Firing && row == nil
	case WaitIfFailed:
		return previous.State == Pending && c.listSteps(time-1, time)[0].confirmedOutcome == outcomeFailed
	case WaitIfStarting, WaitIfAlertIsHeld:
		return previous.State != Firing && row != nil
	case WaitIfFiring:
		return wait.HoldsFiring && previous.State == Firing && row != nil
	case WaitIfRepeating:
		return previous.State == Firing && previous.ActiveAt < wait.From
	}
	return wait.Kind == WaitAlways
}

// precedesUnrelatedRow reports that the alert has a later row, and that a firing at a step would end before it.
func (c *confirmation[L]) precedesUnrelatedRow(time int64) bool {
	status := Status{State: Firing}
	for _, step := range c.listSteps(time, c.lastStepTime) {
		if c.alert.findRun(step.Time) != nil {
			return false
		} else if status = c.applyStep(status, &step); status.State == Inactive {
			return c.alert.hasRowAfter(step.Time)
		}
	}
	return false
}
