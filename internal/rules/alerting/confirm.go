package alerting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
)

// heldAlerts describes the alerts of a rule that wait for their inputs.
type heldAlerts struct {
	count int
	cause string
	since time.Time
	// hasChange reports that one of them would start or end.
	hasChange bool
}

// evaluateRule applies a read, and confirms the steps whose inputs are complete. It can run for several rules at once.
func (r *groupRun) evaluateRule(ctx context.Context, read *ruleRead) {
	state := read.state
	applied := application{groupRun: r, state: state, templates: r.newExpander(ctx), builder: labels.NewBuilder(labels.EmptyLabels())}
	applied.yieldAt = r.GetClock().Add(slowStepDuration)
	err := applied.applySegments(read.segments)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if read.needsOwnGroup = errors.Is(err, errSlowCorrection); read.needsOwnGroup {
		return
	} else if err != nil {
		r.UpdateHealth(state.rule, &state.health, r.start, err)
		return
	}
	newCount := read.newSteps.CountThrough(state.timeline.GetLastStepTime())
	if applied.hasYielded {
		read.newSteps.Count = newCount // adaptGroup judges the speed by it.
	}
	for step := range newCount {
		r.observeDelay(state, read.newSteps.Time(step))
	}
	err = selectStepError(state.timeline.CheckLastStep())
	if errors.Is(err, timeline.ErrNotRead) { // The step is settled, or the previous evaluator's.
		if err = state.health.Err; ruleeval.IsTransient(err) {
			err = nil
		}
	}
	if err = cmp.Or(err, applied.correctionErr, state.updateLateFailure()); newCount > 0 || err != nil || state.health.Err != nil {
		r.UpdateHealth(state.rule, &state.health, r.start, err)
	}
	verification := r.prepareVerification(state)
	if state.needsFinalStep() {
		state.addFinalStep(r.published.Watermark)
		verification.IsFinalStep = true
	}
	r.confirmSteps(state, verification)
}

func selectStepError(setErr, rowsErr error) error {
	if rowsErr != nil {
		return ruleeval.ErrRuleResult.Errorf("%v", rowsErr)
	}
	return setErr
}

// updateLateFailure returns the error of the steps that late samples have failed, until the rule has
// had as many further steps, or other samples have repaired the last of them. It requires the mutex.
func (r *alertRule) updateLateFailure() error {
	last, failure := r.timeline.GetLastStepTime(), &r.lateFailure
	if times := r.timeline.ListRevisedFailures(); len(times) > 0 {
		stepTime := times[len(times)-1]
		*failure = ruleeval.LateFailure{Err: selectStepError(r.timeline.CheckStep(stepTime)), StepTime: stepTime, Until: max(failure.Until, last+int64(len(times))*r.rule.StepInterval)}
	} else if last < failure.Until && selectStepError(r.timeline.CheckStep(failure.StepTime)) == nil {
		*failure = ruleeval.LateFailure{}
	}
	return failure.GetError(last)
}

// confirmSteps turns the effects of the timeline into changes and outputs, which the next commit releases. It requires the rule's mutex.
func (r *groupRun) confirmSteps(state *alertRule, verification timeline.Verification[*alertstore.Identity]) {
	if state.evaluatedAt < state.timeline.GetLastStepTime() {
		state.advancedAt = r.GetClock()
	}
	state.evaluatedAt, state.isUnsaved = state.timeline.GetLastStepTime(), true
	settledTime, completeThrough, waits := min(r.published.GetSettledTime(), state.finalThrough), state.evaluatedAt, []timeline.Wait(nil)
	confirmed := confirmedSteps{through: state.evaluatedAt, epoch: r.published.Number, awaited: state.readable.awaited}
	state.progress = waiting.Progress{AwaitedAfter: r.published.Watermark}
	for _, next := range state.segments {
		settledTime = min(settledTime, r.published.GetSettledTime()-next.definition.Lookahead)
		knownThrough := next.readableThrough
		if state.isUnread(next) {
			settledTime, knownThrough = min(settledTime, next.readThrough), min(knownThrough, next.readThrough)
			confirmed.epoch = 0
		}
		if knownThrough < state.evaluatedAt && next.listSteps(knownThrough, state.evaluatedAt).Count > 0 {
			waits = append(waits, timeline.Wait{From: max(knownThrough, next.After) + 1, Through: next.Through, Kind: timeline.WaitAlways})
			confirmed.through = min(confirmed.through, max(knownThrough, next.After))
		}
		progress := next.inputs.GetProgress()
		if state.progress = state.progress.Merge(progress); progress.AwaitedAfter < next.Through {
			completeThrough = min(completeThrough, max(progress.AwaitedAfter, next.After))
		}
		confirmed.inputs = append(confirmed.inputs, next.inputs)
	}
	if completeThrough = min(completeThrough, confirmed.through, confirmed.awaited.GetFirstTime()-1); completeThrough < state.evaluatedAt {
		state.progress.AwaitedAfter = min(state.progress.AwaitedAfter, completeThrough)
	}
	state.progress = state.progress.Compact()
	if after := state.progress.AwaitedAfter; after < state.evaluatedAt && alertstore.RepeatsAwaitedSteps(state.rule.HasProducerLabels, r.Config.Cluster.Map().ClusterVersion) {
		waits = append(waits, timeline.Wait{From: after + 1, Through: math.MaxInt64, Kind: timeline.WaitAlways})
		completeThrough, confirmed.through = min(completeThrough, after), min(confirmed.through, after)
	}
	if after := state.progress.AwaitedAfter; after < state.evaluatedAt {
		waits = append(waits, timeline.Wait{From: after + 1, Through: math.MaxInt64, Kind: timeline.WaitIfFailed})
	}
	state.failRestoredSteps(max(settledTime, state.skippedThrough), r.moment.RestoresSince)
	sharedCount := len(waits)
	effects := state.timeline.Confirm(max(settledTime, state.skippedThrough), func(row *alertstore.Identity) []timeline.Wait {
		waits = waits[:sharedCount]
		if waits = state.appendInputWaits(waits, row); !state.readable.mayReadHeldAlert(row.Source.Value()) {
			waits = slices.DeleteFunc(waits, func(wait timeline.Wait) bool { return wait.Kind == timeline.WaitIfAlertIsHeld })
		}
		waits = state.readable.awaited.AppendWaits(waits, row.Source.Value())
		return waits
	}, verification)
	state.verification.observeDeferrals(effects.Deferrals, r.published.Epoch, r.GetClock())
	confirmed.changing, confirmed.held = effects.Deferrals.Changing, effects.HeldActive
	confirmed.uncertain, completeThrough = effects.UncertainStarts, min(completeThrough, r.observeUncertainStarts(state, effects.UncertainStarts)-1)
	state.addChanges(effects.Changes)
	state.addOutput(state.convertPoints(effects.Points), state.takeMarkers(&effects, completeThrough, r.published.Watermark)...)
	confirmed.outputSequence = state.nextOutputSequence
	state.confirmed = append(state.confirmed, confirmed)
	state.trimConfirmedSteps()
	state.held = r.describeHeldAlerts(state, &effects)
	state.measureSizes()
}

// appendInputWaits appends those of all segments. Silent inputs hold an alert only while the rule still reads any, since it ends anyway.
func (r *alertRule) appendInputWaits(waits []timeline.Wait, row *alertstore.Identity) []timeline.Wait {
	first, ignoresSilence, endTime := len(waits), r.hasFinalStep, r.readable.ending.FindFirstTime(row.Source.Value())
	for _, next := range r.segments {
		count := len(waits)
		if waits = next.appendWaits(waits, row, endTime); !r.hasFinalStep && next.readThrough > next.After {
			ignoresSilence = len(waits) == count
		}
	}
	if !ignoresSilence {
		return waits
	}
	isSilent := func(wait timeline.Wait) bool {
		return wait.Kind == timeline.WaitIfEnding || wait.Kind == timeline.WaitIfRepeating
	}
	return waits[:first+len(slices.DeleteFunc(waits[first:], isSilent))]
}

// appendWaits appends those of the segment's steps. endTime is the argument of waiting.Inputs.AppendEndingWaits.
func (s *segment) appendWaits(waits []timeline.Wait, row *alertstore.Identity, endTime int64) []timeline.Wait {
	count := len(waits)
	waits = s.inputs.AppendEndingWaits(s.inputs.AppendWaits(waits, row.Source.Value()), endTime)
	for i := count; i < len(waits); i++ {
		if waits[i].IsWithinTolerance && s.canRelease(waits[i]) {
			waits[i].CertainTimes = s.certainRows.ListTimes(row.Source.Value())
		}
		waits[i].HoldsFiring = s.isPrerequisite && waits[i].NeedsBounds && !waits[i].IsSilent
		if waits[i].Through = min(waits[i].Through, s.Through); waits[i].Kind != timeline.WaitIfRepeating {
			waits[i].From = max(waits[i].From, s.After+1)
		}
	}
	// Without certain rows, the start would be as late as the slowest host of the fleet, however far the value is from the threshold.
	return waits[:count+len(slices.DeleteFunc(waits[count:], func(wait timeline.Wait) bool { return wait.NeedsBounds && !s.canRelease(wait) }))]
}

// canRelease reports whether the segment's certain rows can end a wait.
func (s *segment) canRelease(wait timeline.Wait) bool {
	return s.certainty == condition.CertainByBounds || s.certainty == condition.CertainByOmission && wait.AllowsOmission
}

func (r *groupRun) describeHeldAlerts(state *alertRule, effects *timeline.Effects[*alertstore.Identity]) heldAlerts {
	if count := effects.Deferrals.Count; effects.Held == nil && count > 0 {
		cause := fmt.Sprintf("the rule waits to notify %d of its alerts, until the ALERTS that it reads are corrected", count)
		return heldAlerts{count: count, cause: cause, since: state.verification.since}
	} else if effects.Held == nil {
		return heldAlerts{}
	}
	cause := "ALERTS that it reads are not written yet, overdue series can change a failed step, or its node has just taken it over"
	for _, next := range state.segments {
		if next.listSteps(effects.HeldStepTime-1, effects.HeldStepTime).Count > 0 {
			cause = cmp.Or(next.inputs.DescribeWait(effects.Held.Labels.Source.Value(), effects.HeldStepTime), cause)
		}
	}
	cause = fmt.Sprintf("the rule waits with %d of its alerts, such as %.500s at %s: %s", effects.HeldCount, effects.Held.Labels, formatTime(effects.HeldStepTime), cause)
	return heldAlerts{effects.HeldCount, cause, r.getWaitStart(state, effects.HeldStepTime), effects.HasHeldChange}
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}

// observeFaults sets moment for the evaluator's epoch.
func (e *evaluator) observeFaults() {
	moment := &e.moment
	e.tracker.Trim(e.published.GetSettledTime())
	moment.Epoch, moment.Now = e.published.Epoch, e.GetClusterTime().UnixMilli()
	moment.Faults.ObserveEpoch(e.published, e.Config.Cluster.Map(), moment.Now)
	e.observeRestores()
	moment.IncompleteFrom = moment.Faults.GetRetryStart(moment.Now)
}
