package waiting

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/rules/condition"
	"panedb/internal/rules/timeline"
	"panedb/internal/topology"
)

// maxPredictionShift is how far, in milliseconds, jitter moves the Due of a gap between two reads.
const maxPredictionShift = 1000

// gap is the series of a group that lack the same samples.
type gap struct {
	condition.Gap
	// progressAt is the start of their timeout, on the cluster clock, or timedOut.
	progressAt int64
	// firingProgressAt is progressAt for a timeline.WaitIfFiring. The return of a silent series without its backlog does not renew it,
	// since the hosts of a large fleet return all the time.
	firingProgressAt int64
	// faultEnd is the end of the fault that has delayed them, or 0.
	faultEnd int64
	// isSilencedByFault reports silent series that have stopped during a fault that ended less than Timeout ago, or goes on.
	isSilencedByFault bool
}

// countScheduled omits the ended series, so it changes only with a new sample of the group.
func (g gap) countScheduled() int { return g.Count - g.EndedCount }

func compareGaps(a, b gap) int { return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.End, b.End)) }

// group is the overdue series of one input that can reach one alert. It is immutable.
type group struct {
	// gaps ascends.
	gaps        []gap
	seriesCount int
	waits       []timeline.Wait
	// allSilentSince is the last Due, if every series is silent. Otherwise it is 0.
	allSilentSince int64
}

// newSilentWait keeps the last samples of silent series from starting a firing.
func newSilentWait(from, through, activeBefore int64) timeline.Wait {
	return timeline.Wait{From: from, Through: through, Kind: timeline.WaitIfFiring, IsWithinTolerance: true, IsSilent: true, ActiveBefore: activeBefore}
}

// holdsInactiveAlert reports a wait that the markers of the rule reflect, since its alert can start once the samples arrive.
func holdsInactiveAlert(wait timeline.Wait) bool {
	return wait.Kind != timeline.WaitIfEnding && wait.Kind != timeline.WaitIfFiring
}

// groupUpdate is what the groups of one input share in one Update.
type groupUpdate struct {
	*Moment
	input *condition.Input
	// groupKey is that of the present group.
	groupKey uint64
	// lastWatermark is 0 in the first update.
	lastWatermark int64
	resumed       Progress
	// inherited, unless it is nil, is the result of listTimers for the same series in other groups.
	inherited map[condition.Gap]gap
}

// trackGroup continues previous, which may be nil.
func (u *groupUpdate) trackGroup(listed *condition.Group, previous *group) *group {
	// Most groups have one hole, which stays for the lateness window after its timeout.
	isFinal := func(old gap, next condition.Gap) bool { return old.progressAt == timedOut && old.Gap == next }
	if previous != nil && len(previous.waits)+len(listed.Ends) == 0 && slices.EqualFunc(previous.gaps, listed.Gaps, isFinal) {
		return previous
	}
	tracked := &group{gaps: make([]gap, len(listed.Gaps)), seriesCount: listed.SeriesCount}
	for i, next := range listed.Gaps {
		if tracked.gaps[i].Gap = next; u.input.IsAlerts { // A rule is evaluated before its own sample of a step, and those of later rules.
			tracked.gaps[i].Due++
		}
	}
	slices.SortFunc(tracked.gaps, compareGaps)
	if previous == nil {
		u.setTimers(tracked.gaps, nil)
	} else {
		u.setTimers(tracked.gaps, previous.gaps)
	}
	// The markers of an alert rule tell its readers when it awaits no input any more.
	isAwaited := func(g gap) bool { return g.progressAt != timedOut && !u.input.IsAlerts }
	isSilent := func(g gap) bool { return !isAwaited(g) && g.End == 0 }
	isDelayedByFault := func(g gap) bool { return isAwaited(g) && g.faultEnd != 0 }
	tolerance := tracked.seriesCount / toleranceDivisor
	tracked.addWaits(timeline.Wait{Kind: timeline.WaitAlways}, tolerance, func(g gap) bool { return isAwaited(g) && (g.End == 0 || g.faultEnd != 0) })
	tracked.addWaits(timeline.Wait{Kind: timeline.WaitIfRelated}, tolerance, isAwaited)
	tracked.addWaits(timeline.Wait{Kind: timeline.WaitIfEnding}, 0, func(g gap) bool { return isAwaited(g) || g.End == 0 })
	if tolerance > 0 {
		tracked.addWaits(timeline.Wait{Kind: timeline.WaitAlways, IsWithinTolerance: true}, 0, isDelayedByFault)
		tracked.addWaits(timeline.Wait{Kind: timeline.WaitIfFiring, IsWithinTolerance: true}, 0, func(g gap) bool { return isAwaited(g) && g.firingProgressAt != timedOut })
	}
	for _, end := range listed.Ends {
		if timestamp := end - u.input.MinAge; !u.input.IsAlerts && u.Faults.published.findSpan(timestamp) != (span{}) && u.Now-timestamp < Timeout {
			tracked.waits = append(tracked.waits, timeline.Wait{From: end, Through: math.MaxInt64, Kind: timeline.WaitAlways})
			break
		}
	}
	silentCount, silencedCount := 0, 0
	for i, next := range tracked.gaps {
		if isSilent(next) {
			if !u.input.IsAlerts && u.Faults.canSilence(next.Due-u.input.MinAge, next.Interval, u.Now) {
				tracked.gaps[i].isSilencedByFault, silencedCount = true, silencedCount+next.Count
				wait := newSilentWait(next.Due, math.MaxInt64, next.Due)
				wait.NeedsBounds = silencedCount <= tolerance
				tracked.waits = append(tracked.waits, wait)
			}
			if silentCount += next.Count; silentCount >= tracked.seriesCount {
				tracked.allSilentSince = next.Due
			}
		}
	}
	return tracked
}

// setTimers continues the timeout of each gap that is unchanged since previous. Any other has just begun,
// or is what remains of one after late samples. Those of a backlog inherit the fault that has caused it.
func (u *groupUpdate) setTimers(gaps, previous []gap) {
	shrunk := gap{Gap: condition.Gap{Due: math.MaxInt64}}
	for _, old := range previous {
		if old.faultEnd <= u.Watermark-topology.MaxLateness {
			continue
		} else if index, found := slices.BinarySearchFunc(gaps, old, compareGaps); !found || gaps[index].countScheduled() < old.countScheduled() {
			shrunk.Due, shrunk.faultEnd = min(shrunk.Due, old.Due), max(shrunk.faultEnd, old.faultEnd)
		}
	}
	for i := range gaps {
		next := &gaps[i]
		timestamp := next.Due - u.input.MinAge
		inherited, isInherited := u.inherited[condition.Gap{Due: next.Due, End: next.End}]
		switch index, found := slices.BinarySearchFunc(previous, *next, compareGaps); {
		case isInherited:
			next.progressAt, next.faultEnd = inherited.progressAt, inherited.faultEnd
		case found && previous[index].countScheduled() == next.countScheduled():
			next.progressAt, next.faultEnd = previous[index].progressAt, previous[index].faultEnd
		case found && previous[index].faultEnd != 0:
			next.progressAt, next.faultEnd = u.Now, previous[index].faultEnd
		case u.lastWatermark == 0:
			next.progressAt, next.faultEnd = u.resumeTimer(next.Gap), u.Faults.delaying.findSpan(timestamp).end
		case timestamp > u.lastWatermark:
			next.progressAt, next.faultEnd = u.Now-topology.PaneWidth, u.Faults.delaying.findSpan(timestamp).end
			next.progressAt = max(next.progressAt, min(timestamp, u.Now))
		case next.Due >= shrunk.Due-faultMargin: // The prediction of a gap can move when it gets its end.
			next.progressAt, next.faultEnd = u.Now, shrunk.faultEnd
		default:
			next.progressAt = u.Now
		}
		if next.progressAt != timedOut && u.Faults.measureServingTime(next.progressAt, u.Now) >= Timeout {
			next.progressAt = timedOut
		}
	}
	u.setFiringTimers(gaps, previous)
}

// setFiringTimers follows setTimers. A hole stays timed out if the open gap that it has closed was, and so does the rest of that gap.
func (u *groupUpdate) setFiringTimers(gaps, previous []gap) {
	closed := map[int64]int64{}
	for i := range gaps {
		next := &gaps[i]
		index, found := slices.BinarySearchFunc(previous, *next, compareGaps)
		if next.firingProgressAt = next.progressAt; found && previous[index].countScheduled() == next.countScheduled() {
			next.firingProgressAt = min(previous[index].firingProgressAt, next.progressAt)
		} else if open := findClosedGap(*next, gaps, previous); open != nil && open.firingProgressAt == timedOut && next.faultEnd == 0 {
			next.firingProgressAt, closed[open.Due] = open.firingProgressAt, open.firingProgressAt
		}
	}
	for i := range gaps {
		next := &gaps[i]
		if progressAt, found := closed[next.Due]; found && next.End == 0 {
			next.firingProgressAt = progressAt
		}
		if next.firingProgressAt != timedOut && u.Faults.measureServingTime(next.firingProgressAt, u.Now) >= Timeout {
			next.firingProgressAt = timedOut
		}
	}
}

// findClosedGap returns the open gap of previous from which the series of hole have left, or nil. Its prediction can move when it gets its end.
func findClosedGap(hole gap, gaps, previous []gap) *gap {
	first, _ := slices.BinarySearchFunc(previous, gap{Gap: condition.Gap{Due: hole.Due - maxPredictionShift}}, compareGaps)
	for i := first; hole.End != 0 && i < len(previous) && previous[i].Due <= hole.Due+maxPredictionShift; i++ {
		if index, found := slices.BinarySearchFunc(gaps, previous[i], compareGaps); previous[i].End == 0 && (!found || gaps[index].countScheduled() < previous[i].countScheduled()) {
			return &previous[i]
		}
	}
	return nil
}

// addWaits adds a copy of template for each time in which the counted gaps have more than tolerance series.
func (g *group) addWaits(template timeline.Wait, tolerance int, isCounted func(gap) bool) {
	type edge struct {
		time   int64
		weight int
	}
	edges := make([]edge, 0, 8)
	for _, next := range g.gaps {
		if isCounted(next) && next.End == 0 {
			edges = append(edges, edge{next.Due, next.Count})
		} else if isCounted(next) {
			edges = append(edges, edge{next.Due, next.Count}, edge{next.End, -next.Count})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.weight, b.weight)) })
	total := 0
	for _, next := range edges {
		wasExceeded := total > tolerance
		if total += next.weight; total > tolerance && !wasExceeded {
			template.From, template.Through = next.time, math.MaxInt64
			g.waits = append(g.waits, template)
		} else if total <= tolerance && wasExceeded {
			g.waits[len(g.waits)-1].Through = next.time - 1
		}
	}
}

// countOverdue returns the number of series that lack samples for a step.
func (g *group) countOverdue(stepTime, windowAge int64) (count int) {
	for _, next := range g.gaps {
		if next.Due <= stepTime && (next.End == 0 || next.End+windowAge > stepTime) {
			count += next.Count
		}
	}
	return min(count, g.seriesCount)
}

// resumeTimer returns the progressAt of a gap that the Tracker sees in its first update.
func (u *groupUpdate) resumeTimer(next condition.Gap) int64 {
	switch index, found := u.resumed.findTimer(next.Due); {
	case u.input.QuietGaps.HasGap(u.groupKey, next):
		return u.Now - Timeout
	case found:
		return u.resumed.Timers[index].ProgressAt
	case u.input.QuietGaps == nil && next.Due <= u.resumed.AwaitedAfter && !slices.ContainsFunc(u.resumed.Timers[:index], Timer.isRunning):
		return min(next.Due-u.input.MinAge, u.Now)
	}
	return u.Now
}
