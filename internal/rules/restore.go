package rules

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/serieskey"
	"panedb/internal/summary"
)

const (
	// recentStateAge is the age, in milliseconds of event time, within which saved state is
	// looked for first. Only the rules that have none are looked for within maxBacklog.
	recentStateAge = 600_000
	// maxRestoreBytes bounds one read of the saved state of several rules.
	maxRestoreBytes = 256 << 20
	// restoreRetryDelay keeps a failing restore, which asks for an epoch, from being started by that epoch.
	restoreRetryDelay = 3 * time.Second
)

// restoreAlertRules reads the saved state of the rules that are new on this node.
func (e *evaluator) restoreAlertRules(ctx context.Context, states []*alertRule) {
	pending := slices.DeleteFunc(slices.Clone(states), func(state *alertRule) bool { return state.isRestored })
	if len(pending) == 0 || e.start.Before(e.restoreAt) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	firstWatermark := e.published.Watermark
	if err := e.waitForSavedState(ctx); err != nil {
		e.failRules(pending, err)
		return
	}
	e.checkFence()
	e.outputQueue.removeRetired()
	pending = e.loadRules(ctx, pending)
	for size := len(pending); len(pending) > 0; {
		chunk := pending[:min(size, len(pending))]
		saved, err := e.readSavedState(ctx, e.published, chunk)
		if errors.Is(err, summary.ErrMemoryLimit) && len(chunk) > 1 {
			size = (len(chunk) + 3) / 4
			continue
		}
		pending = pending[len(chunk):]
		if err != nil {
			e.failRules(chunk, err)
			e.restoreAt = e.getClock().Add(restoreRetryDelay)
			continue
		}
		for _, state := range chunk {
			if found := saved[state.rule.id]; found != nil && !found.isConverted {
				state.restore(found, e.getClock())
				e.gate.recordFault()
			} else {
				state.start(firstWatermark, found)
			}
		}
	}
}

// start begins a rule that has no saved state: at its load or, if the cluster had no watermark then,
// at firstWatermark. If previous is not nil, the rule has lost its table, as in a restored backup,
// and repeats none of its steps.
func (r *alertRule) start(firstWatermark int64, previous *savedState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startedAt = max(cmp.Or(r.rule.Since, firstWatermark-r.rule.QueryOffset.Milliseconds()-1), firstWatermark-r.rule.QueryOffset.Milliseconds()-maxBacklog)
	if previous != nil {
		r.startedAt = max(r.rule.Since, previous.evaluatedAt)
	}
	r.table = newSavedTable(0)
	r.abandonedThrough = r.rule.Until // A removed rule with no state has finished its steps.
	r.isRestored, r.isUnsaved, r.evaluatedAt = true, true, r.startedAt
	if previous == nil && r.rule.Until == 0 {
		r.addOutput(nil, r.newEvaluatedMarker())
	}
}

// restore continues from the series that an evaluator has saved at cluster version 1.
func (r *alertRule) restore(saved *savedState, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRestored, r.startedAt, r.appliedAt = true, r.rule.Since, saved.evaluatedAt
	r.restoredAt, r.deliveredThrough, r.evaluatedAt = saved.evaluatedAt, saved.deliveredThrough, saved.evaluatedAt
	r.resendAt = now.Add(maxFailureDuration)
	for _, series := range saved.alerts {
		r.restoreAlert(newAlertOfSeries(series), series)
	}
	r.restoreEndTimes(saved.applied)
	if r.rule.hasProducerLabels && listSteps(saved.completeThrough, r.restoredAt, r.rule.interval).Count > 0 {
		r.restoreDeferral(saved)
	}
	if len(r.active)+len(r.outbox.changes) > 0 {
		r.evaluatedAt = min(saved.deliveredThrough, saved.completeThrough) - r.rule.interval - r.rule.KeepFiringFor.Milliseconds()
	}
}

func newAlertOfSeries(series summary.Series) *alert {
	builder := labels.NewBuilder(series.Labels).Del(model.MetricNameLabel, ruleLabel)
	if series.Labels.Get(model.MetricNameLabel) == alertsMetric {
		builder.Del(alertStateLabel)
	}
	return newAlertWithLabels(builder.Labels())
}

// restoreEndTimes moves the undelivered ends of deferred steps from the time of their saving to that of their step.
func (r *alertRule) restoreEndTimes(applied []summary.Series) {
	ends := map[serieskey.Hash][]*alert{}
	for i, change := range r.outbox.changes {
		if change.resolvedAt != 0 {
			ends[change.key] = append(ends[change.key], &r.outbox.changes[i].alert)
		}
	}
	for i := 0; len(ends) > 0 && i < len(applied); i++ {
		if applied[i].Labels.Get(alertStateLabel) != stateFiring.String() {
			continue
		}
		for _, end := range ends[newAlertOfSeries(applied[i]).key] {
			for index, time := range applied[i].Timestamps {
				if time > end.firedAt && isStaleMarker(applied[i], index) {
					end.resolvedAt = min(end.resolvedAt, time)
				}
			}
		}
	}
	r.updateRecentEnds()
}

// updateRecentEnds copies the corrections that a restore has made to the ends in the outbox.
func (r *alertRule) updateRecentEnds() {
	for _, change := range r.outbox.changes {
		if ended := r.recentEnds[change.key]; ended != nil && change.resolvedAt != 0 {
			*ended = change
		}
	}
}

// restoreDeferral prepares to repeat the steps that may have been deferred, for all producers.
// The last ALERTS sample of an alert, active or not, tells which of them it has had.
func (r *alertRule) restoreDeferral(saved *savedState) {
	r.deferredAfter = saved.completeThrough
	for _, current := range r.active {
		current.appliedAt, current.seenAt = r.deferredAfter, r.deferredAfter
	}
	for _, series := range sliceSeries(saved.applied, r.deferredAfter, r.restoredAt) {
		current := newAlertOfSeries(series)
		current = cmp.Or(r.active[current.key], current)
		r.addAlert(current)
		current.appliedAt = max(current.appliedAt, getLastTime(series.Timestamps))
	}
}

// restoreAlert replays the samples of stateMetric of one alert. It queues the changes
// that the previous evaluator may not have delivered, and keeps the alert if it is active.
func (r *alertRule) restoreAlert(restored *alert, series summary.Series) {
	// The alert stayed pending, whatever its age, at the steps before heldUntil.
	var heldUntil int64
	getState := func(stepTime int64) alertState {
		if stepTime < heldUntil {
			return statePending
		}
		return r.rule.getActiveState(restored.activeAt, stepTime)
	}
	queueStart := func(lastStep int64) {
		restored.state, restored.firedAt = getState(lastStep), r.rule.getFiringTime(restored.activeAt)
		if restored.state == stateFiring && getState(r.deliveredThrough) != stateFiring {
			r.addChange(*restored)
		}
	}
	count, _ := slices.BinarySearch(series.Timestamps, r.restoredAt+1)
	for i, value := range series.Values[:count] {
		heldUntil = min(heldUntil, series.Timestamps[i])
		if value < 0 {
			heldUntil = math.MaxInt64
		}
		if !matrix.IsAbsent(value) {
			restored.activeAt, restored.savedValue = int64(math.Round(math.Abs(value)*1000)), value
			continue
		}
		if endAt := series.Timestamps[i]; restored.activeAt != 0 && endAt > r.deliveredThrough {
			queueStart(cell.AlignDown(endAt-1, r.rule.interval))
			if restored.state == stateFiring {
				r.addChange(restored.endAt(endAt))
			}
		}
		restored.activeAt = 0
	}
	if restored.activeAt != 0 && series.Timestamps[count-1] >= r.restoredAt-2*stateRefreshInterval {
		restored.seenAt, restored.appliedAt = r.restoredAt, r.restoredAt
		queueStart(r.restoredAt)
		restored.savedState = restored.state
		r.addAlert(restored)
	}
}

// restoreValues replays a step of the previous evaluator. It gives the restored
// alerts their samples, for the annotations, and their keep_firing_for timers. It requires the mutex.
func (r *alertRule) restoreValues(stepTime int64, observations []observation) {
	for _, current := range r.active {
		if current.keepFiringSince == 0 && stepTime > current.activeAt && stepTime <= current.appliedAt {
			current.keepFiringSince = stepTime
		}
	}
	byKey := map[serieskey.Hash]observation{}
	for _, observed := range observations {
		if current := r.active[observed.alert.key]; current != nil && stepTime <= current.appliedAt {
			current.setObservation(observed, stepTime)
		}
		if len(r.outbox.changes) > 0 {
			byKey[observed.alert.key] = observed
		}
	}
	r.sortAlerts()
	defer r.updateRecentEnds()
	for i := range r.outbox.changes {
		change := &r.outbox.changes[i]
		if observed, found := byKey[change.key]; found && stepTime < cmp.Or(change.resolvedAt, math.MaxInt64) {
			change.setObservation(observed, stepTime)
		}
	}
}
