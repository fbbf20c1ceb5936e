package timeline

import "slices"

// WaitKind says in which cases overdue inputs keep a step of an alert from being confirmed.
type WaitKind uint8

const (
	// WaitAlways is for inputs whose timeout has not passed.
	WaitAlways WaitKind = iota
	// WaitIfActive holds an alert that is active, or has a row at the step or the next. It is for
	// inputs that are current again, which must not delay an unrelated later start.
	WaitIfActive
	// WaitIfEnding holds a firing alert that lacks its row. It is for silent inputs.
	WaitIfEnding
	// WaitIfRepeating holds an alert that was active before Wait.From, unless it is pending and its value keeps changing.
	// It is for inputs that are all silent, whose last samples must not complete a for. A falling rate measures the silence itself.
	WaitIfRepeating
)

// Wait is the steps, from From to Through, at which inputs of one alert are overdue.
type Wait struct {
	From, Through int64
	Kind          WaitKind
}

// isHeld reports whether the alert must keep the status previous until the overdue inputs of a step arrive.
func (c *confirmation[L]) isHeld(previous Status, time int64) bool {
	return time > c.settledTime && slices.ContainsFunc(c.waits, func(wait Wait) bool {
		if time < wait.From || time > wait.Through {
			return false
		}
		var nextRow *Run[L]
		if later := c.listSteps(time, c.lastStepTime); len(later) > 0 {
			nextRow = c.alert.findRun(later[0].Time)
		}
		switch row := c.alert.findRun(time); wait.Kind {
		case WaitIfActive:
			return previous.State != Inactive || row != nil || nextRow != nil
		case WaitIfEnding:
			return previous.State == Firing && row == nil
		case WaitIfRepeating:
			return previous.State != Inactive && previous.ActiveAt < wait.From && (previous.State == Firing || row == nil || nextRow == nil || nextRow.isEqual(row.Sample))
		}
		return true
	})
}
