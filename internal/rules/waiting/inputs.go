package waiting

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/condition"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/topology"
)

// Inputs is the overdue inputs of one rule at one epoch. It is immutable. The zero value has none.
type Inputs struct {
	inputs         []trackedInput
	incompleteFrom int64
	// lastRestoredStep is the result of GetLastRestoredStep.
	lastRestoredStep int64
}

// GetLastRestoredStep returns the time through which steps can read a part of a backup that is being restored.
func (in Inputs) GetLastRestoredStep() int64 { return in.lastRestoredStep }

type trackedInput struct {
	condition.Input
	*grouping
}

// findGroup returns an empty group if the row has no overdue series.
func (i *trackedInput) findGroup(row labels.Labels) *group {
	if len(i.groups) == 0 {
		return emptyGroup
	} else if found := i.groups[i.GetGroupKey(row)]; found != nil && i.IncludesRow(row) {
		return found
	}
	return emptyGroup
}

var emptyGroup = &group{}

// appendWaits extends the waits of a group to the steps whose windows contain them.
func (i *trackedInput) appendWaits(waits []timeline.Wait, found *group) []timeline.Wait {
	for _, wait := range found.waits {
		if wait.From > i.LastGapTime {
			continue
		} else if wait.Through != math.MaxInt64 {
			wait.Through += i.WindowAge + i.Delay + i.PointAge
		}
		wait.NeedsBounds = wait.NeedsBounds || wait.Kind == timeline.WaitIfFiring && !wait.IsSilent && !i.IsLowTotal
		wait.AllowsOmission = wait.Kind == timeline.WaitIfFiring && !i.IsLowTotal && !wait.IsSilent
		if wait.From += i.Delay; wait.ActiveBefore != 0 {
			wait.ActiveBefore += i.Delay
		}
		waits = append(waits, wait)
	}
	// The markers of the rules say nothing of a sender's series with the same alert name.
	if index := slices.IndexFunc(found.gaps, isAwaitedOpenGap); i.IsAlerts && index >= 0 {
		waits = append(waits, i.newRepeatedAlertWait(found.gaps[index].Due+i.OffsetDelay+i.Delay, math.MaxInt64))
	}
	if i.CanStartByAbsence {
		// An alert lacks samples for as long as its rule holds it, and keeps its state meanwhile. The series of a sender have the usual timeout.
		waits = i.appendAbsenceWait(waits, found, timeline.WaitIfAlertIsHeld, func(g gap) bool { return g.End == 0 })
		waits = i.appendAbsenceWait(waits, found, timeline.WaitIfStarting, isAwaitedOpenGap)
	}
	return waits
}

func isAwaitedOpenGap(g gap) bool { return g.End == 0 && g.progressAt != timedOut }

// newRepeatedAlertWait keeps the last sample of a series of ALERTS from starting a firing.
func (i *trackedInput) newRepeatedAlertWait(from, through int64) timeline.Wait {
	wait := newSilentWait(from, through, 0)
	wait.NeedsBounds, wait.AllowsOmission = !i.Keys.Contains(topology.DefaultPartitionLabel), true
	return wait
}

// appendAbsenceWait appends a wait from the step at which the series of the first counted gap leave the range of the selector.
func (i *trackedInput) appendAbsenceWait(waits []timeline.Wait, found *group, kind timeline.WaitKind, isCounted func(gap) bool) []timeline.Wait {
	if index := slices.IndexFunc(found.gaps, isCounted); index >= 0 {
		waits = append(waits, timeline.Wait{From: found.gaps[index].Due + i.AbsenceDelay, Through: math.MaxInt64, Kind: kind})
	}
	return waits
}

// getSilentSince returns the step from which all series of a group are silent, or 0.
func (i *trackedInput) getSilentSince(found *group) int64 {
	if found.allSilentSince == 0 {
		return 0
	}
	return found.allSilentSince + i.Delay
}

// GetProgress returns a Progress whose AwaitedAfter is math.MaxInt64 if nothing is awaited.
func (in Inputs) GetProgress() Progress {
	progress := Progress{AwaitedAfter: math.MaxInt64}
	for _, input := range in.inputs {
		if progress = progress.Merge(input.progress); in.incompleteFrom != math.MaxInt64 {
			progress.AwaitedAfter = min(progress.AwaitedAfter, in.incompleteFrom+input.MinAge-1)
		}
	}
	return progress
}

// awaitsUnknownSeries is true for any input during a restore, whose samples can also precede those of a known series.
func (in Inputs) awaitsUnknownSeries(input *trackedInput) bool {
	return in.incompleteFrom == ruleset.MinTime || in.incompleteFrom != math.MaxInt64 && input.CanMissUnknownSeries
}

// AppendWaits appends the waits of the alert of a row.
func (in Inputs) AppendWaits(waits []timeline.Wait, row labels.Labels) []timeline.Wait {
	allSilentSince, hasCurrentInput := int64(0), false
	for i := range in.inputs {
		input := &in.inputs[i]
		found := input.findGroup(row)
		waits, allSilentSince = input.appendWaits(waits, found), max(allSilentSince, input.getSilentSince(found))
		// A recorded name seldom has series of its own, and its rule's inputs are listed too.
		hasCurrentInput = hasCurrentInput || found.allSilentSince == 0 && (found != emptyGroup || !input.IsRecorded)
		if in.awaitsUnknownSeries(input) {
			waits = append(waits, timeline.Wait{From: in.incompleteFrom + input.MinAge, Through: math.MaxInt64, Kind: timeline.WaitAlways})
		}
	}
	if allSilentSince != 0 && !hasCurrentInput {
		waits = append(waits, timeline.Wait{From: allSilentSince, Through: math.MaxInt64, Kind: timeline.WaitIfRepeating})
	}
	return waits
}

// AppendEndingWaits appends the waits of a row that reads an alert whose end, at endTime, is held. The lookback repeats that alert's last sample.
func (in Inputs) AppendEndingWaits(waits []timeline.Wait, endTime int64) []timeline.Wait {
	for _, input := range in.inputs {
		if input.IsAlerts && input.MaxAge > input.WindowAge && endTime != math.MaxInt64 {
			through := endTime + input.MaxAge
			if endTime == ruleset.MinTime { // The time of the end is unknown.
				through = math.MaxInt64
			}
			waits = append(waits, input.newRepeatedAlertWait(endTime+input.MinAge, through))
		}
	}
	return waits
}

// DescribeWait returns why the alert of a row can wait at a step, or "".
func (in Inputs) DescribeWait(row labels.Labels, stepTime int64) string {
	hasStep := func(wait timeline.Wait) bool { return wait.HasStep(stepTime) }
	precedesStep := func(wait timeline.Wait) bool { return wait.Kind == timeline.WaitIfFiring && wait.From <= stepTime }
	earlierCause := ""
	for _, input := range in.inputs {
		found := input.findGroup(row)
		if waits := input.appendWaits(nil, found); slices.ContainsFunc(waits, hasStep) {
			if count := found.countOverdue(stepTime, input.WindowAge); count > 0 {
				return fmt.Sprintf("%d series of %s are overdue", count, input.Selector)
			}
			return fmt.Sprintf("a series of %s has ended during a fault, and its successor can be in a retry", input.Selector)
		} else if slices.ContainsFunc(waits, precedesStep) {
			earlierCause = fmt.Sprintf("series of %s are overdue in the steps of its for", input.Selector)
		}
	}
	if slices.ContainsFunc(in.inputs, func(input trackedInput) bool { return in.awaitsUnknownSeries(&input) }) {
		return "senders are retrying after an outage, or a backup is being restored"
	}
	return earlierCause
}

// ListTimedOutGaps returns the gaps that hold no start any more, in any group.
func (in Inputs) ListTimedOutGaps() map[condition.GapKey]bool {
	isTimedOut := map[condition.GapKey]bool{}
	for _, input := range in.inputs {
		for _, tracked := range input.groups {
			for _, next := range tracked.gaps {
				key := condition.GapKey{Selector: input.Selector, MinAge: input.MinAge, Due: next.Due, End: next.End}
				previous, found := isTimedOut[key]
				isTimedOut[key] = next.firingProgressAt == timedOut && !next.isSilencedByFault && !input.IsAlerts && (previous || !found)
			}
		}
	}
	return isTimedOut
}
