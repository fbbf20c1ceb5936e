package waiting

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/topology"
)

// maxSavedTimers bounds Progress.Timers. The other timeouts start again after a failover.
const maxSavedTimers = 128

// Progress is what the next evaluator of a rule needs to continue its timeouts. The zero value restarts them all.
type Progress struct {
	// AwaitedAfter is a time through which every gap has timed out, or is within the tolerance.
	AwaitedAfter int64
	// Timers ascends by Due. No gap before the first running one, and through AwaitedAfter, has made progress since its Due. It is immutable.
	Timers []Timer
}

// Timer is the start of the timeout of the gaps that begin at Due. It is 0 once that has passed.
type Timer struct{ Due, ProgressAt int64 }

func (t Timer) isRunning() bool { return t.ProgressAt != timedOut }

// Merge returns the Progress of the inputs of both.
func (p Progress) Merge(other Progress) Progress {
	return Progress{min(p.AwaitedAfter, other.AwaitedAfter), normalizeTimers(slices.Concat(p.Timers, other.Timers))}
}

// Compact omits the timers that AwaitedAfter implies.
func (p Progress) Compact() Progress {
	index := slices.IndexFunc(p.Timers, func(timer Timer) bool { return timer.isRunning() || timer.Due > p.AwaitedAfter })
	if index < 0 {
		return Progress{AwaitedAfter: p.AwaitedAfter}
	}
	return Progress{p.AwaitedAfter, p.Timers[index:]}
}

func (p Progress) findTimer(due int64) (index int, found bool) {
	return slices.BinarySearchFunc(p.Timers, due, func(timer Timer, due int64) int { return cmp.Compare(timer.Due, due) })
}

// normalizeTimers keeps the latest start for each Due, the first running timer, and the newest ones.
func normalizeTimers(timers []Timer) []Timer {
	slices.SortFunc(timers, func(a, b Timer) int {
		return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(b.ProgressAt, a.ProgressAt))
	})
	timers = slices.CompactFunc(timers, func(a, b Timer) bool { return a.Due == b.Due })
	dropped := max(0, len(timers)-maxSavedTimers)
	if index := slices.IndexFunc(timers[:dropped], Timer.isRunning); index >= 0 {
		timers[dropped] = timers[index]
	}
	return timers[dropped:]
}

func measureProgress(groups map[uint64]*group, now int64) Progress {
	progress := Progress{AwaitedAfter: math.MaxInt64}
	for _, tracked := range groups {
		for _, wait := range tracked.waits {
			if holdsInactiveAlert(wait) {
				progress.AwaitedAfter = min(progress.AwaitedAfter, wait.From-1)
			}
		}
		for _, next := range tracked.gaps {
			progress.Timers = append(progress.Timers, Timer{next.Due, next.progressAt})
		}
	}
	if len(progress.Timers) > maxSavedTimers { // Those of reordered scrapes have just started.
		progress.Timers = slices.DeleteFunc(progress.Timers, func(timer Timer) bool { return min(timer.Due, timer.ProgressAt) > now-topology.PaneWidth })
	}
	progress.Timers = slices.Clone(normalizeTimers(progress.Timers))
	return progress
}
