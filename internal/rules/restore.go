package rules

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/serieskey"
	"panedb/internal/summary"
	"panedb/internal/topology"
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
	var started stateBatch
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
			if saved[state.rule.id] != nil {
				state.restore(saved[state.rule.id], e.getClock())
				e.gate.noteFault()
			} else {
				started = append(started, state.start(firstWatermark))
			}
		}
	}
	e.enqueueState(started)
}

// savedState is what a rule's previous evaluator left in the store.
type savedState struct {
	evaluatedAt, deliveredThrough int64
	// completeThrough is the time through which no step is deferred.
	completeThrough int64
	alerts          []summary.Series
}

// readEvaluationMarkers returns, by ID and without alerts, the state of the rules whose last step at or before after is saved.
func (s *Service) readEvaluationMarkers(ctx context.Context, published topology.Published, definitions []*rule, after int64) (map[string]*savedState, error) {
	saved, intervals := map[string]*savedState{}, map[string]int64{}
	if len(definitions) == 0 {
		return saved, nil
	}
	var maxDelay int64
	for _, definition := range definitions {
		intervals[definition.id], maxDelay = definition.interval, max(maxDelay, definition.interval+definition.QueryOffset.Milliseconds())
	}
	ids := rewrite.NewSetMatcher(labels.MatchRegexp, ruleLabel, slices.Collect(maps.Keys(intervals)))
	names := rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, []string{evaluatedMetric, deliveredMetric, deferredMetric})
	markers, err := s.readSeries(ctx, published, after-maxDelay, names, ids)
	for _, marker := range slices.Backward(markers) { // In label order, evaluatedMetric is last.
		id, last := marker.Labels.Get(ruleLabel), len(marker.Timestamps)-1
		if last < 0 {
			continue
		}
		switch name, time, value := marker.Labels.Get(model.MetricNameLabel), marker.Timestamps[last], int64(marker.Values[last]); {
		case name == evaluatedMetric:
			stepCount := min(max(value, 1), alertValidity.Milliseconds()/intervals[id]+1)
			saved[id] = &savedState{evaluatedAt: time, completeThrough: time, deliveredThrough: time - stepCount*intervals[id]}
		case saved[id] == nil || saved[id].evaluatedAt != time:
		case name == deliveredMetric:
			saved[id].deliveredThrough = time
		default:
			saved[id].completeThrough = time - value
		}
	}
	return saved, err
}

func (s *Service) readSavedState(ctx context.Context, published topology.Published, states []*alertRule) (map[string]*savedState, error) {
	saved := map[string]*savedState{}
	for _, age := range []int64{recentStateAge, maxBacklog} {
		var missing []*rule
		for _, state := range states {
			if saved[state.rule.id] == nil {
				missing = append(missing, state.rule)
			}
		}
		found, err := s.readEvaluationMarkers(ctx, published, missing, published.Watermark-age)
		if err != nil {
			return nil, err
		}
		maps.Copy(saved, found)
	}
	if len(saved) == 0 {
		return nil, nil
	}
	oldest := int64(math.MaxInt64)
	for _, state := range saved {
		oldest = min(oldest, state.deliveredThrough)
	}
	ids := rewrite.NewSetMatcher(labels.MatchRegexp, ruleLabel, slices.Collect(maps.Keys(saved)))
	selection := newSelection(published, oldest-2*stateRefreshInterval, newNameMatcher(stateMetric), ids)
	if len(states) > 1 {
		selection.MaxBytes = maxRestoreBytes
	}
	alerts, err := s.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range alerts {
		if state := saved[series.Labels.Get(ruleLabel)]; state != nil {
			state.alerts = append(state.alerts, series)
		}
	}
	return saved, err
}

func newNameMatcher(metric string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric)
}

// newSelection selects stored samples from a time on.
func newSelection(published topology.Published, from int64, matchers ...*labels.Matcher) summary.Selection {
	return summary.Selection{MatcherSets: [][]*labels.Matcher{matchers}, MinTime: from, MaxTime: published.Watermark, IsForRules: true}
}

func (s *Service) readSeries(ctx context.Context, published topology.Published, from int64, matchers ...*labels.Matcher) ([]summary.Series, error) {
	return s.config.Summaries.ReadSamples(ctx, published.Epoch, newSelection(published, from, matchers...))
}

// start begins a rule that has no saved state: at its load or, if the cluster had no
// watermark then, at firstWatermark. The output saves that time for the next evaluator.
func (r *alertRule) start(firstWatermark int64) ruleOutput {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startedAt = max(cmp.Or(r.rule.Since, firstWatermark-r.rule.QueryOffset.Milliseconds()-1), firstWatermark-r.rule.QueryOffset.Milliseconds()-maxBacklog)
	r.isRestored, r.evaluatedAt, r.deliveredThrough = true, r.startedAt, r.startedAt
	return r.newOutput(nil)
}

// restore continues from the state that the previous evaluator has saved.
func (r *alertRule) restore(saved *savedState, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRestored, r.startedAt = true, r.rule.Since
	r.restoredAt, r.deliveredThrough, r.evaluatedAt = saved.evaluatedAt, saved.deliveredThrough, saved.evaluatedAt
	r.resendAt = now.Add(maxFailureDuration)
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, series := range saved.alerts {
		builder.Reset(series.Labels)
		r.restoreAlert(newAlertWithLabels(builder.Del(model.MetricNameLabel, ruleLabel).Labels()), series)
	}
	if len(r.active)+len(r.changes) > 0 {
		r.evaluatedAt = saved.deliveredThrough - r.rule.interval - r.rule.KeepFiringFor.Milliseconds()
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
			queueStart(roundDown(endAt-1, r.rule.interval))
			if restored.state == stateFiring {
				r.addChange(restored.endAt(endAt))
			}
		}
		restored.activeAt = 0
	}
	if restored.activeAt != 0 && series.Timestamps[count-1] >= r.restoredAt-2*stateRefreshInterval {
		restored.seenAt, restored.appliedAt = r.restoredAt, r.restoredAt
		queueStart(r.restoredAt)
		restored.savedState, r.active[restored.key] = restored.state, restored
	}
}

// restoreValues replays a step of the previous evaluator. It gives the restored
// alerts their samples, for the annotations, and their keep_firing_for timers. It requires the mutex.
func (r *alertRule) restoreValues(stepTime int64, observations []observation) {
	for _, current := range r.active {
		if current.keepFiringSince == 0 && stepTime > current.activeAt {
			current.keepFiringSince = stepTime
		}
	}
	byKey := map[serieskey.Hash]observation{}
	for _, observed := range observations {
		if current := r.active[observed.alert.key]; current != nil {
			current.setObservation(observed, stepTime)
		}
		if len(r.changes) > 0 {
			byKey[observed.alert.key] = observed
		}
	}
	for i := range r.changes {
		change := &r.changes[i]
		if observed, found := byKey[change.key]; found && stepTime < cmp.Or(change.resolvedAt, math.MaxInt64) {
			change.setObservation(observed, stepTime)
		}
	}
}
