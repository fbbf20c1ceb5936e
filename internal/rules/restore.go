package rules

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/serieskey"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	// maxStateAge is the age, in milliseconds of event time, up to which saved state is restored.
	maxStateAge = 3600_000
	// maxRestoreBytes bounds one read of the saved state of several rules.
	maxRestoreBytes = 256 << 20
)

// restoreAlertRules reads the saved state of the rules that are new on this
// node. It returns the epoch to evaluate, which is at least published.
func (s *Service) restoreAlertRules(ctx context.Context, published topology.Published, states []*alertRule) topology.Published {
	pending := slices.DeleteFunc(slices.Clone(states), func(state *alertRule) bool { return state.isRestored })
	if len(pending) == 0 {
		return published
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	// This epoch holds everything that the previous evaluator saved.
	current, err := s.config.Cluster.WaitEpoch(ctx, published.Watermark)
	if err != nil {
		s.failRestore(pending, start, err)
		return published
	}
	for size := len(pending); len(pending) > 0; {
		chunk := pending[:min(size, len(pending))]
		saved, err := s.readSavedState(ctx, current, chunk)
		if errors.Is(err, summary.ErrMemoryLimit) && len(chunk) > 1 {
			size = (len(chunk) + 3) / 4
			continue
		}
		if pending = pending[len(chunk):]; err != nil {
			s.failRestore(chunk, start, err)
			continue
		}
		for _, state := range chunk {
			state.restore(saved[state.rule.id], current.Watermark)
		}
	}
	return current
}

func (s *Service) failRestore(states []*alertRule, start time.Time, err error) {
	for _, state := range states {
		state.mutex.Lock()
		s.updateHealth(state.rule, &state.health, start, err)
		state.mutex.Unlock()
	}
}

// savedState is what a rule's previous evaluator left in the store.
type savedState struct {
	evaluatedAt, deliveredThrough int64
	alerts                        []summary.Series
}

func (s *Service) readSavedState(ctx context.Context, published topology.Published, states []*alertRule) (map[string]*savedState, error) {
	var maxDelay int64
	ids, intervals := make([]string, len(states)), map[string]int64{}
	for i, state := range states {
		ids[i], intervals[state.rule.id] = state.rule.id, state.rule.interval
		maxDelay = max(maxDelay, state.rule.interval+state.rule.QueryOffset.Milliseconds())
	}
	matcher := labels.MustNewMatcher(labels.MatchRegexp, ruleLabel, strings.Join(ids, "|"))
	markers, err := s.readSeries(ctx, published, evaluatedMetric, published.Watermark-maxStateAge-maxDelay, matcher)
	if err != nil || len(markers) == 0 {
		return nil, err
	}
	saved, oldest := map[string]*savedState{}, int64(math.MaxInt64)
	for _, marker := range markers {
		if id, last := marker.Labels.Get(ruleLabel), len(marker.Timestamps)-1; last >= 0 {
			stepCount := min(max(int64(marker.Values[last]), 1), maxUndeliveredSteps)
			saved[id] = &savedState{evaluatedAt: marker.Timestamps[last], deliveredThrough: marker.Timestamps[last] - stepCount*intervals[id]}
			oldest = min(oldest, saved[id].deliveredThrough)
		}
	}
	selection := newSelection(published, stateMetric, oldest-2*stateRefreshInterval, matcher)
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

// newSelection selects the stored samples of a metric from minTime on.
func newSelection(published topology.Published, metric string, minTime int64, matchers ...*labels.Matcher) summary.Selection {
	matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric))
	return summary.Selection{MatcherSets: [][]*labels.Matcher{matchers}, MinTime: minTime, MaxTime: published.Watermark, IsForRules: true}
}

func (s *Service) readSeries(ctx context.Context, published topology.Published, metric string, minTime int64, matchers ...*labels.Matcher) ([]summary.Series, error) {
	return s.config.Summaries.ReadSamples(ctx, published.Epoch, newSelection(published, metric, minTime, matchers...))
}

// restore applies saved. A rule with no saved state starts far enough in
// the past to recompute its timers from the samples.
func (r *alertRule) restore(saved *savedState, watermark int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRestored = true
	if saved == nil {
		history := min((r.rule.For + r.rule.KeepFiringFor + r.rule.Interval).Milliseconds(), (maxCatchUpSteps-1)*r.rule.interval)
		if r.rule.For+r.rule.KeepFiringFor == 0 {
			history = 0
		}
		r.evaluatedAt = roundDown(watermark-r.rule.QueryOffset.Milliseconds(), r.rule.interval) - history - 1
		return
	}
	r.restoredAt, r.deliveredThrough, r.evaluatedAt = saved.evaluatedAt, saved.deliveredThrough, saved.deliveredThrough-r.rule.interval
	r.resendAt = time.Now().Add(maxFailureDuration)
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, series := range saved.alerts {
		builder.Reset(series.Labels)
		r.restoreAlert(newAlertWithLabels(builder.Del(model.MetricNameLabel, ruleLabel).Labels()), series)
	}
	if len(r.active)+len(r.changes) > 0 {
		r.evaluatedAt -= r.rule.KeepFiringFor.Milliseconds()
	}
}

// restoreAlert replays the samples of stateMetric of one alert. It queues the changes
// that the previous evaluator may not have delivered, and keeps the alert if it is active.
func (r *alertRule) restoreAlert(restored *alert, series summary.Series) {
	queueStart := func(lastStep int64) {
		restored.state = r.rule.getActiveState(restored.activeAt, lastStep)
		if restored.state == stateFiring && r.rule.getActiveState(restored.activeAt, r.deliveredThrough) != stateFiring {
			r.changes = append(r.changes, *restored)
		}
	}
	count, _ := slices.BinarySearch(series.Timestamps, r.restoredAt+1)
	for i, activeSince := range series.Values[:count] {
		if !matrix.IsAbsent(activeSince) {
			restored.activeAt = int64(activeSince) * 1000
			continue
		}
		if endAt := series.Timestamps[i]; restored.activeAt != 0 && endAt > r.deliveredThrough {
			if queueStart(endAt - r.rule.interval); restored.state == stateFiring {
				r.changes = append(r.changes, restored.endAt(endAt))
			}
		}
		restored.activeAt = 0
	}
	if restored.activeAt != 0 && series.Timestamps[count-1] >= r.restoredAt-2*stateRefreshInterval {
		restored.seenAt = r.restoredAt
		queueStart(r.restoredAt)
		r.active[restored.key] = restored
	}
}

// restoreValues replays a step of the previous evaluator. It gives the restored
// alerts their samples, for the annotations, and their keep_firing_for timers.
func (r *alertRule) restoreValues(stepTime int64, observations []observation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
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
