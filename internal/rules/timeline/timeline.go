// Package timeline is the state machine of one alert rule. It does no I/O and reads no clock.
//
// # Contract
//
// A Timeline holds the rows of the rule's steps that late samples can still change. The caller adds steps,
// replaces rows in any order, and calls Confirm, which returns the notifications and ALERTS points as data.
//
// Each alert is confirmed step by step, with Prometheus's transitions, until a step at which its own inputs
// are overdue. When the rows of a confirmed step change, the alert is recomputed from that step, and the
// difference is notified. So once no input is overdue, every alert has the state that Prometheus
// computes from the final rows, and each of its firings has been notified. A Verification
// defers the notifications, but not the points, of a rule whose rows depend on those of other rules.
//
// Times are event times in Unix milliseconds.
package timeline

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/serieskey"
)

// ErrNotRead is the error of a step whose rows have not been set.
var ErrNotRead = errors.New("the step has not been read")

// Row identifies a row of the rule's result, and the alert that it gives. Labels is opaque to this package.
type Row[L any] struct {
	// Key is the hash of the alert's labels, and Source that of the row's.
	Key, Source serieskey.Hash
	Labels      L
}

// Sample is the result of a row at one step.
type Sample struct {
	Value     float64
	Histogram *histogram.FloatHistogram
}

func (s Sample) isEqual(other Sample) bool {
	if s.Histogram != nil {
		return s.Histogram.Equals(other.Histogram)
	}
	return other.Histogram == nil && math.Float64bits(s.Value) == math.Float64bits(other.Value)
}

// Observation is the last row of an alert as of some step, which it had at SeenAt.
type Observation[L any] struct {
	Row[L]
	Sample
	SeenAt int64
}

// Alert is one label set of the rule. Its exported fields are its whole saved state. Only a Timeline changes them.
type Alert[L any] struct {
	// Observation is as of ConfirmedThrough.
	Observation[L]
	// Phases is what has been written for the steps through ConfirmedThrough. It is not empty.
	// No step through the Since of the first is recomputed.
	Phases           []Phase
	ConfirmedThrough int64
	// Runs ascends by After. Those of different sources can overlap, which fails the step.
	Runs []Run[L]
	// Notified is nil if exactly the firings of Phases have been notified.
	Notified *Notified

	// changedAfter is the time after which confirmed steps may have changed, or unchanged.
	changedAfter int64
}

const unchanged = math.MaxInt64

// GetStatus returns the status at ConfirmedThrough.
func (a *Alert[L]) GetStatus() Status { return a.Phases[len(a.Phases)-1].Status }

// IsForgotten reports that the Timeline no longer has the alert.
func (a *Alert[L]) IsForgotten() bool { return a.Phases == nil }

// HasEnded reports that the alert is inactive, and has no row at an unconfirmed step and no deferred notification.
func (a *Alert[L]) HasEnded() bool {
	return a.GetStatus().State == Inactive && !a.hasRowAfter(a.ConfirmedThrough) && !a.IsDeferred()
}

// Run is a row at the consecutive steps in (After, Through]. Its Sample is that of the last, and of all unconfirmed ones.
type Run[L any] struct {
	After, Through int64
	Source         serieskey.Hash
	Labels         L
	Sample
}

func (r *Run[L]) contains(time int64) bool { return r.After < time && time <= r.Through }

// findRun returns nil if the alert has no row at a step.
func (a *Alert[L]) findRun(time int64) *Run[L] {
	for i := len(a.Runs) - 1; i >= 0; i-- {
		if a.Runs[i].contains(time) {
			return &a.Runs[i]
		}
	}
	return nil
}

func (a *Alert[L]) markChanged(after int64) {
	if after < a.ConfirmedThrough {
		a.changedAfter = min(a.changedAfter, after)
	}
}

type stepState struct {
	Step
	// after is the time of the previous step.
	after                    int64
	rowCount, duplicateCount int
	err                      error
	// isRestricted reports that err only keeps alerts from starting.
	isRestricted bool
	// confirmedOutcome is the outcome at the last call of Confirm.
	confirmedOutcome outcome
}

func (s *stepState) getOutcome() outcome {
	switch {
	case s.err != nil && !s.isRestricted, s.duplicateCount > 0:
		return outcomeFailed
	case s.isRestricted, s.Limit > 0 && s.rowCount > s.Limit:
		return outcomeOverLimit
	}
	return outcomeSucceeded
}

// Timeline is the steps and alerts of one rule. It is not safe for concurrent use.
type Timeline[L any] struct {
	// steps holds the steps that are not settled, in order. lastStepTime stays when its step is.
	steps        []stepState
	lastStepTime int64
	// startTime is the time through which an alert that the Timeline lacks stays inactive.
	startTime int64
	// No step after contradictedThrough has been in Effects.ContradictedTimes.
	contradictedThrough int64
	alerts              []*Alert[L]
	byKey               map[serieskey.Hash]*Alert[L]
	// bySource holds the alert to which each source was last added.
	bySource map[serieskey.Hash]*Alert[L]
}

// New returns a Timeline whose steps follow a time.
func New[L any](after int64) *Timeline[L] {
	return &Timeline[L]{lastStepTime: after, startTime: after, byKey: map[serieskey.Hash]*Alert[L]{}, bySource: map[serieskey.Hash]*Alert[L]{}}
}

// AssumeContradictions declares that the steps through a time can have been in the Effects.ContradictedTimes of another Timeline.
func (t *Timeline[L]) AssumeContradictions(through int64) {
	t.contradictedThrough = max(t.contradictedThrough, through)
}

// GetContradictedTime returns a time after which no step has been in Effects.ContradictedTimes.
func (t *Timeline[L]) GetContradictedTime() int64 { return t.contradictedThrough }

// ListActivePoint returns the point of an alert, if that is confirmed as active at a step. Its Previous is its State.
func (t *Timeline[L]) ListActivePoint(key serieskey.Hash, time int64) []Point[L] {
	if alert := t.byKey[key]; alert == nil || time > alert.ConfirmedThrough || t.FindStepTime(time) < time {
		return nil
	}
	return t.ListLastActivePoint(key, time)
}

// ListLastActivePoint is ListActivePoint for any time, with the status of the last confirmed step through it.
func (t *Timeline[L]) ListLastActivePoint(key serieskey.Hash, time int64) []Point[L] {
	if alert := t.byKey[key]; alert == nil {
		return nil
	} else if phase := alert.Phases[findPhase(alert.Phases, time)]; phase.Since <= time && phase.State != Inactive {
		return []Point[L]{{alert.Row, time, phase.ActiveAt, Transition{phase.State, phase.State}}}
	}
	return nil
}

// GetLastStepTime returns the time of the last step, or the argument of New.
func (t *Timeline[L]) GetLastStepTime() int64 { return t.lastStepTime }

// GetSettledTime returns the time through which the Timeline holds no step.
func (t *Timeline[L]) GetSettledTime() int64 {
	if len(t.steps) == 0 {
		return t.lastStepTime
	}
	return t.steps[0].after
}

// GetStartTime returns the time through which no further alert can become active.
func (t *Timeline[L]) GetStartTime() int64 { return t.startTime }

// ListAlerts includes the inactive alerts that are still remembered. The result is valid until the next change.
func (t *Timeline[L]) ListAlerts() []*Alert[L] { return t.alerts }

// GetAlert returns nil if the Timeline lacks the alert.
func (t *Timeline[L]) GetAlert(key serieskey.Hash) *Alert[L] { return t.byKey[key] }

// FindAlert returns the alert whose Row has a source, or nil.
func (t *Timeline[L]) FindAlert(source serieskey.Hash) *Alert[L] {
	if alert := t.bySource[source]; alert != nil && alert.Source == source {
		return alert
	}
	return nil
}

// RestoreAlert adds an alert from its exported fields, once the Timeline has the steps of its Runs.
func (t *Timeline[L]) RestoreAlert(saved Alert[L]) {
	saved.changedAfter = unchanged
	t.alerts, t.byKey[saved.Key] = append(t.alerts, &saved), &saved
	for index, run := range saved.Runs {
		t.bySource[run.Source] = &saved
		for steps, i := t.listSteps(run.After, run.Through), 0; i < len(steps); i++ {
			if steps[i].rowCount++; hasRowAt(saved.Runs[:index], steps[i].Time) {
				steps[i].duplicateCount++
			}
		}
	}
}

func hasRowAt[L any](runs []Run[L], time int64) bool {
	return slices.ContainsFunc(runs, func(run Run[L]) bool { return run.contains(time) })
}

// AddStep appends a step with the error ErrNotRead. It ignores one that is not after the last.
func (t *Timeline[L]) AddStep(step Step) {
	if step.Time > t.lastStepTime {
		t.steps, t.lastStepTime = append(t.steps, stepState{Step: step, after: t.lastStepTime, err: ErrNotRead}), step.Time
	}
}

// listSteps returns the steps in (after, through].
func (t *Timeline[L]) listSteps(after, through int64) []stepState {
	if count := len(t.steps); count > 0 && after == t.steps[count-1].after && through >= t.lastStepTime {
		return t.steps[count-1:]
	}
	countThrough := func(time int64) int {
		count, _ := slices.BinarySearchFunc(t.steps, time, func(step stepState, time int64) int { return cmp.Or(cmp.Compare(step.Time, time), -1) })
		return count
	}
	return t.steps[countThrough(after):countThrough(max(after, through))]
}

// ResetSteps removes all rows of the steps from first to last. With an error, the steps fail, and change no alert.
func (t *Timeline[L]) ResetSteps(first, last int64, err error) {
	t.RemoveRows(first, last, selectAll)
	steps := t.listSteps(first-1, last)
	for i := range steps {
		steps[i].err, steps[i].isRestricted = err, false
	}
}

// RestrictStep treats a step as one over its Limit, because of err.
func (t *Timeline[L]) RestrictStep(time int64, err error) {
	if steps := t.listSteps(time-1, time); len(steps) > 0 {
		steps[0].err, steps[0].isRestricted = err, true
	}
}

// RemoveRows removes the rows whose labels are selected from the steps from first to last.
func (t *Timeline[L]) RemoveRows(first, last int64, isSelected func(L) bool) {
	steps := t.listSteps(first-1, last)
	if !slices.ContainsFunc(steps, func(step stepState) bool { return step.rowCount > 0 }) {
		return
	}
	for _, alert := range t.alerts {
		if slices.ContainsFunc(alert.Runs, func(r Run[L]) bool { return r.Through >= first && r.After < last && isSelected(r.Labels) }) {
			t.removeRuns(alert, steps, isSelected)
		}
	}
}

func selectAll[L any](L) bool { return true }

// removeRuns removes the selected rows of an alert at steps, which is not empty.
func (t *Timeline[L]) removeRuns(alert *Alert[L], steps []stepState, isSelected func(L) bool) {
	var kept []Run[L]
	for index, whole := range alert.Runs {
		before, behind := whole, whole
		before.Through, behind.After = max(whole.After, steps[0].after), min(whole.Through, steps[len(steps)-1].Time)
		if before.Through >= behind.After || !isSelected(whole.Labels) {
			kept = append(kept, whole)
			continue
		}
		removed := t.listSteps(before.Through, behind.After)
		for i := range removed {
			time := removed[i].Time
			if removed[i].rowCount--; removed[i].duplicateCount > 0 && (hasRowAt(kept, time) || hasRowAt(alert.Runs[index+1:], time)) {
				removed[i].duplicateCount--
			}
		}
		alert.markChanged(before.Through)
		for _, part := range [...]Run[L]{before, behind} {
			if part.After < part.Through {
				kept = append(kept, part)
			}
		}
	}
	slices.SortStableFunc(kept, func(a, b Run[L]) int { return cmp.Compare(a.After, b.After) })
	alert.Runs = kept
}

// AddRow adds a row to a step that lacks its source. It ignores a time that is no step.
func (t *Timeline[L]) AddRow(time int64, row Row[L], sample Sample) {
	alert := t.byKey[row.Key]
	if alert == nil && time <= t.startTime {
		return
	} else if alert == nil {
		t.RestoreAlert(Alert[L]{Observation: Observation[L]{Row: row}, Phases: []Phase{{Since: t.startTime}}, ConfirmedThrough: t.startTime})
		alert = t.alerts[len(t.alerts)-1]
	} else if alert.GetStatus().State == Inactive {
		alert.Row = row // Its inputs decide whether the next start waits.
	}
	t.AddAlertRow(alert, time, row, sample)
}

// AddAlertRow is AddRow for a row whose alert is known.
func (t *Timeline[L]) AddAlertRow(alert *Alert[L], time int64, row Row[L], sample Sample) {
	steps := t.steps[max(0, len(t.steps)-1):]
	if time != t.lastStepTime {
		steps = t.listSteps(time-1, time)
	}
	if len(steps) == 0 {
		return
	}
	if count := len(alert.Runs); count == 0 || alert.Runs[count-1].Source != row.Source {
		t.bySource[row.Source] = alert
	}
	step := &steps[0]
	if step.rowCount++; alert.findRun(time) != nil {
		step.duplicateCount++
	}
	alert.markChanged(step.after)
	index := len(alert.Runs)
	for index > 0 && alert.Runs[index-1].After > step.after {
		index--
	}
	if added := (Run[L]{step.after, time, row.Source, row.Labels, sample}); index > 0 && alert.Runs[index-1].precedes(&added) && alert.Runs[index-1].isEqual(sample) {
		alert.Runs[index-1].Through = time
	} else {
		alert.Runs = slices.Insert(alert.Runs, index, added)
	}
}

// precedes reports that next continues r at the following step.
func (r *Run[L]) precedes(next *Run[L]) bool {
	return r.Through == next.After && r.Source == next.Source
}

// DuplicateError is the error of a step at which several rows give the alert with Labels.
type DuplicateError[L any] struct{ Labels L }

func (e DuplicateError[L]) Error() string {
	return fmt.Sprintf("vector contains metrics with the same labelset after applying alert labels: %v", e.Labels)
}

// CheckLastStep returns the error that the caller has set for the last step or, otherwise, the error of its rows.
func (t *Timeline[L]) CheckLastStep() (setErr, rowsErr error) {
	return t.CheckStep(t.lastStepTime)
}

// ListRevisedFailures returns the times of the steps that had succeeded at the last call of Confirm, and do not any more.
func (t *Timeline[L]) ListRevisedFailures() (times []int64) {
	for i := range t.steps {
		if step := &t.steps[i]; step.confirmedOutcome == outcomeSucceeded && step.getOutcome() != outcomeSucceeded {
			times = append(times, step.Time)
		}
	}
	return times
}

// CheckStep is CheckLastStep for the step at a time.
func (t *Timeline[L]) CheckStep(time int64) (setErr, rowsErr error) {
	steps := t.listSteps(time-1, time)
	if len(steps) == 0 {
		return ErrNotRead, nil
	}
	step := &steps[0]
	if step.err != nil || step.getOutcome() == outcomeSucceeded {
		return step.err, nil
	}
	for _, alert := range t.alerts {
		if first := slices.IndexFunc(alert.Runs, func(r Run[L]) bool { return r.contains(step.Time) }); first >= 0 && &alert.Runs[first] != alert.findRun(step.Time) {
			return nil, DuplicateError[L]{alert.Runs[first].Labels}
		}
	}
	return nil, fmt.Errorf("exceeded limit of %d with %d alerts", step.Limit, step.rowCount)
}

// HasRow reports whether a step has the source of row.
func (t *Timeline[L]) HasRow(time int64, row Row[L]) bool {
	alert := t.byKey[row.Key]
	return alert != nil && slices.ContainsFunc(alert.Runs, func(run Run[L]) bool { return run.Source == row.Source && run.contains(time) })
}

// CountRows returns the number of rows of a step.
func (t *Timeline[L]) CountRows(time int64) (count int) {
	for _, step := range t.listSteps(time-1, time) {
		count += step.rowCount
	}
	return count
}

// ListFailedTimes returns the steps in (after, through] for which the caller has set an error.
func (t *Timeline[L]) ListFailedTimes(after, through int64) (times []int64) {
	for _, step := range t.listSteps(after, through) {
		if step.err != nil {
			times = append(times, step.Time)
		}
	}
	return times
}

// FindStepTime returns the last step through a time or, if the Timeline has none, the result of GetSettledTime.
func (t *Timeline[L]) FindStepTime(through int64) int64 {
	if later := t.listSteps(through, t.lastStepTime); len(later) > 0 {
		return later[0].after
	}
	return t.lastStepTime
}

// FinalizeConfirmedSteps keeps every confirmed step from being recomputed. No further alert starts through completeThrough.
func (t *Timeline[L]) FinalizeConfirmedSteps(completeThrough int64) {
	t.startTime = max(t.startTime, min(completeThrough, t.lastStepTime))
	for _, alert := range t.alerts {
		if alert.IsDeferred() { // Its notifications follow from its earlier phases.
			continue
		}
		alert.Phases, alert.Notified = []Phase{{alert.ConfirmedThrough, alert.GetStatus()}}, nil
	}
}

// ForgetEndedAlerts frees the alerts that have been inactive since a time. In return, late samples
// start no further alert through that time, because it could be one that was notified.
func (t *Timeline[L]) ForgetEndedAlerts(through int64) {
	t.startTime = max(t.startTime, min(through, t.lastStepTime))
	count := len(t.alerts)
	t.alerts = slices.DeleteFunc(t.alerts, func(alert *Alert[L]) bool {
		last := alert.Phases[len(alert.Phases)-1]
		if last.State != Inactive || last.Since > t.startTime || alert.changedAfter != unchanged || alert.IsDeferred() || alert.hasRowAfter(min(t.startTime, alert.ConfirmedThrough)) {
			return false
		} else if len(alert.Runs) > 0 && len(t.steps) > 0 {
			t.removeRuns(alert, t.steps, selectAll)
		}
		delete(t.byKey, alert.Key)
		alert.Phases = nil
		return true
	})
	if len(t.alerts) < count {
		maps.DeleteFunc(t.bySource, func(_ serieskey.Hash, alert *Alert[L]) bool { return alert.IsForgotten() })
	}
}

func (a *Alert[L]) hasRowAfter(time int64) bool {
	return slices.ContainsFunc(a.Runs, func(r Run[L]) bool { return r.Through > time })
}
