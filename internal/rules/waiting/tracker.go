// Package waiting decides at which steps an alert waits for its overdue inputs. It does no I/O and reads no clock.
//
// # Contract
//
// The input series that can reach one alert form a group. A step is awaited while over 2% of the group is
// overdue, or any series that a fault has delayed, until those have made no progress for Timeout of serving
// time. A series that has ended during a fault is awaited too, because its successor can be in a retry.
// Series that are still overdue after that are silent, and hold only what timeline.Wait says.
// The end of a firing waits for every overdue series, and so does a start that they are shown to be able to disprove.
package waiting

import (
	"math"
	"sync"

	"panedb/internal/compiler"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

const (
	// Timeout is the serving time, in milliseconds, for which overdue series are awaited without progress.
	Timeout = topology.RetryTimeout
	// toleranceDivisor gives the part of a group that holds only starts and ends. A large fleet always has some late scrapes.
	toleranceDivisor = 50
	// timedOut is the start of a timer that has expired.
	timedOut = 0
)

// Moment is the present of an update.
type Moment struct {
	topology.Epoch
	Faults Faults
	// Now is the cluster clock.
	Now int64
	// IncompleteFrom is the time from which any series, even an unknown one, can lack samples.
	IncompleteFrom int64
	// RestoredAt is the watermark of the state from which the rule continues on this node. What the Tracker has from before it is outdated.
	RestoredAt int64
	// Restores describes the backups whose samples the epoch can lack. It is immutable.
	Restores map[int64]ruleeval.RunningRestore
	// RestoresSince is the watermark at which the node has learned of the newest of them. SettledTime is that of the epoch.
	RestoresSince, SettledTime int64
}

// findLastRestoredStep returns the time through which steps can read a sample of Restores by input, or ruleset.MinTime.
func (m *Moment) findLastRestoredStep(input *condition.Input) int64 {
	last := int64(ruleset.MinTime)
	for _, restore := range m.Restores {
		through := restore.NewestTime + input.MaxAge
		if input.HasFixedTime {
			through = math.MaxInt64
		}
		if through > last && (!input.HasFixedTime || input.FixedMinTime <= restore.NewestTime) {
			if matchers, err := compiler.Parser().ParseMetricSelector(input.Selector); err != nil || restore.Labels.CanMatch(matchers) {
				last = through
			}
		}
	}
	return last
}

// GetMinEndTime returns the time before which no stale marker makes an alert wait.
func (m *Moment) GetMinEndTime() int64 {
	for _, fault := range m.Faults.published {
		if m.Now-fault.end < Timeout {
			return fault.start
		}
	}
	return math.MaxInt64
}

// Tracker follows the overdue series of a node's rules, once for all rules that group them alike.
// The zero value is ready. It is safe for concurrent use.
type Tracker struct {
	// entries maps a condition.Input.GroupsID to its *trackerEntry.
	entries sync.Map
}

type trackerEntry struct {
	mutex  sync.Mutex
	newest *grouping
}

// grouping is the groups of an input at one epoch. It is immutable.
type grouping struct {
	epoch topology.Epoch
	// lastWatermark is that of the previous update, or 0.
	lastWatermark int64
	groups        map[uint64]*group
	progress      Progress
}

// Update takes the inputs of a rule at an epoch. Timeouts that the Tracker lacks continue from resumed.
func (t *Tracker) Update(inputs []condition.Input, moment Moment, resumed Progress) Inputs {
	tracked := Inputs{incompleteFrom: moment.IncompleteFrom, lastRestoredStep: ruleset.MinTime}
	for _, input := range inputs {
		if tracked.lastRestoredStep = max(tracked.lastRestoredStep, moment.findLastRestoredStep(&input)); tracked.lastRestoredStep > moment.SettledTime {
			tracked.incompleteFrom = ruleset.MinTime
		}
		if !input.HasFixedTime {
			tracked.inputs = append(tracked.inputs, trackedInput{input, t.updateInput(&input, &moment, resumed)})
		} else if tracked.incompleteFrom == ruleset.MinTime { // Only a restore makes it wait.
			tracked.inputs = append(tracked.inputs, trackedInput{input, &grouping{progress: Progress{AwaitedAfter: math.MaxInt64}}})
		}
	}
	return tracked
}

func (t *Tracker) updateInput(input *condition.Input, moment *Moment, resumed Progress) *grouping {
	var unjoined *grouping
	if input.Unjoined != nil {
		unjoined = t.updateInput(input.Unjoined, moment, resumed)
	}
	entry, found := t.entries.Load(input.GroupsID)
	if !found {
		entry, _ = t.entries.LoadOrStore(input.GroupsID, &trackerEntry{newest: &grouping{}})
	}
	return entry.(*trackerEntry).update(groupUpdate{Moment: moment, input: input, resumed: resumed}, unjoined)
}

// update keeps no result for an older epoch, at which a slow rule can still be evaluated.
// If e has missed an update of unjoined, which may be nil, it continues the timeouts of that.
func (e *trackerEntry) update(update groupUpdate, unjoined *grouping) *grouping {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.newest.epoch == update.Epoch {
		return e.newest
	}
	if e.newest.epoch.Watermark < update.RestoredAt-topology.PaneWidth { // Other rules of this node can be a pane behind.
		e.newest = &grouping{}
	}
	next := &grouping{epoch: update.Epoch, groups: make(map[uint64]*group, len(update.input.Groups))}
	update.lastWatermark, next.lastWatermark = e.newest.epoch.Watermark, e.newest.epoch.Watermark
	previous := e.newest.groups
	if unjoined != nil && unjoined.lastWatermark > update.lastWatermark {
		previous, update.inherited = nil, unjoined.listTimers()
	}
	for key, listed := range update.input.Groups {
		update.groupKey = key
		next.groups[key] = update.trackGroup(listed, previous[key])
	}
	if next.progress = measureProgress(next.groups, update.Now); next.epoch.Number > e.newest.epoch.Number {
		e.newest = next
	}
	return next
}

// listTimers returns, by Due and End, the gaps with their latest timeouts and faults.
func (g *grouping) listTimers() map[condition.Gap]gap {
	timers := map[condition.Gap]gap{}
	for _, tracked := range g.groups {
		for _, next := range tracked.gaps {
			key := condition.Gap{Due: next.Due, End: next.End}
			timers[key] = gap{progressAt: max(timers[key].progressAt, next.progressAt), faultEnd: max(timers[key].faultEnd, next.faultEnd)}
		}
	}
	return timers
}

// Trim forgets the inputs that have had no update since a watermark.
func (t *Tracker) Trim(watermark int64) {
	for id, value := range t.entries.Range {
		entry := value.(*trackerEntry)
		entry.mutex.Lock()
		if entry.newest.epoch.Watermark < watermark {
			t.entries.Delete(id)
		}
		entry.mutex.Unlock()
	}
}
