package rules

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sync/errgroup"

	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// maxStateAge is the age, in milliseconds of event time, up to which saved state is restored.
	maxStateAge = 3600_000
	// maxQueuedBatches and maxQueuedSamples bound the state that waits to be saved.
	maxQueuedBatches = 64
	maxQueuedSamples = 2 << 20
	maxQueueWait     = 15 * time.Second
	// appendBatchSize is the number of samples in one write.
	appendBatchSize     = 20_000
	maxConcurrentWrites = 4
	retryInterval       = time.Second
)

// stateBatch is the output of one evaluation. Its markers are saved after all
// its samples, so a marker proves that the state at its time is complete.
type stateBatch struct{ samples, markers []ingest.Sample }

// enqueueState waits for room, which slows a catch-up to the speed of writes. If
// writes are stuck it drops batches without waiting, so that alerts stay on time.
func (s *Service) enqueueState(batch stateBatch) {
	count := int64(len(batch.samples))
	if len(batch.samples)+len(batch.markers) == 0 {
		return
	}
	timeout := time.After(maxQueueWait)
	for queued := s.queuedSamples.Load(); len(s.stateBatches) == maxQueuedBatches || queued > 0 && queued+count > maxQueuedSamples; queued = s.queuedSamples.Load() {
		if s.isDroppingState {
			s.metrics.droppedSamples.Add(float64(count))
			s.config.Logger.Error("Writes are too far behind, so the ALERTS series misses an evaluation; notifications are not affected", "samples", count)
			return
		}
		syncutil.Signal(s.dispatchRequests)
		select {
		case <-s.stateSaved:
		case <-s.ctx.Done():
			return
		case <-timeout:
			s.isDroppingState = true
		}
	}
	s.isDroppingState = false
	s.queuedSamples.Add(count)
	s.stateBatches <- batch // The evaluator is the only sender, so there is room.
}

func (s *Service) runStateWriter(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case batch := <-s.stateBatches:
			s.saveState(ctx, batch)
		}
	}
}

func (s *Service) saveState(ctx context.Context, batch stateBatch) {
	if s.saveSamples(ctx, batch.samples) == nil {
		_ = s.saveSamples(ctx, batch.markers) // It fails only when ctx ends.
	}
	s.queuedSamples.Add(-int64(len(batch.samples)))
	syncutil.Signal(s.stateSaved)
}

// saveSamples retries until each sample is saved or refused for good, or ctx ends.
func (s *Service) saveSamples(ctx context.Context, samples []ingest.Sample) error {
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentWrites)
	for chunk := range slices.Chunk(samples, appendBatchSize) {
		writes.Go(func() error { return s.saveChunk(ctx, chunk) })
	}
	return writes.Wait()
}

func (s *Service) saveChunk(ctx context.Context, samples []ingest.Sample) error {
	for {
		err := s.appender.Append(ctx, samples, ingest.AppendOptions{Recorded: true})
		if err == nil {
			return nil
		}
		if _, kind := errid.From(err); kind == errid.Invalid {
			s.metrics.refusedWrites.Inc()
			s.logLimiter.Do(func() { s.config.Logger.Warn("Some samples of rules were refused", "err", err) })
			return nil
		}
		if !syncutil.Sleep(ctx, retryInterval) {
			return ctx.Err()
		}
	}
}

// restoreAlertRules reads the saved state of the rules that are new on this
// node. It returns the epoch to evaluate, which is at least published.
func (s *Service) restoreAlertRules(ctx context.Context, published topology.Published, owned map[string]*alertRule) topology.Published {
	pending := maps.Clone(owned)
	maps.DeleteFunc(pending, func(_ string, state *alertRule) bool { return state.isRestored })
	if len(pending) == 0 {
		return published
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	// This epoch holds everything that the previous evaluator saved.
	current, err := s.config.Cluster.WaitEpoch(ctx, published.Watermark)
	var saved map[string]*savedState
	if err == nil {
		published = current
		saved, err = s.readSavedState(ctx, published, pending)
	}
	for id, state := range pending {
		state.mutex.Lock()
		if err != nil {
			s.updateHealth(state.rule, &state.health, start, err)
		} else {
			state.restore(saved[id], published.Watermark)
		}
		state.mutex.Unlock()
	}
	return published
}

// savedState is what a rule's previous evaluator left in the store.
type savedState struct {
	evaluatedAt int64
	alerts      []summary.Series
}

func (s *Service) readSavedState(ctx context.Context, published topology.Published, states map[string]*alertRule) (map[string]*savedState, error) {
	var maxDelay int64
	for _, state := range states {
		maxDelay = max(maxDelay, state.rule.interval+state.rule.QueryOffset.Milliseconds())
	}
	ids := labels.MustNewMatcher(labels.MatchRegexp, ruleLabel, strings.Join(slices.Sorted(maps.Keys(states)), "|"))
	markers, err := s.readSeries(ctx, published, evaluatedMetric, published.Watermark-maxStateAge-maxDelay, ids)
	if err != nil || len(markers) == 0 {
		return nil, err
	}
	saved, oldest := map[string]*savedState{}, int64(math.MaxInt64)
	for _, marker := range markers {
		if count := len(marker.Timestamps); count > 0 {
			saved[marker.Labels.Get(ruleLabel)] = &savedState{evaluatedAt: marker.Timestamps[count-1]}
			oldest = min(oldest, marker.Timestamps[count-1])
		}
	}
	alerts, err := s.readSeries(ctx, published, stateMetric, oldest-2*stateRefreshInterval, ids)
	for _, series := range alerts {
		if state := saved[series.Labels.Get(ruleLabel)]; state != nil {
			state.alerts = append(state.alerts, series)
		}
	}
	return saved, err
}

// readSeries returns the stored samples of a metric from minTime on.
func (s *Service) readSeries(ctx context.Context, published topology.Published, metric string, minTime int64, matchers ...*labels.Matcher) ([]summary.Series, error) {
	matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric))
	selection := summary.Selection{MatcherSets: [][]*labels.Matcher{matchers}, MinTime: minTime, MaxTime: published.Watermark, IsForRules: true}
	return s.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
}

// restore requires the mutex. A rule with no saved state starts far enough in
// the past to recompute its timers from the samples.
func (r *alertRule) restore(saved *savedState, watermark int64) {
	r.isRestored = true
	if saved == nil {
		history := min((r.rule.For + r.rule.KeepFiringFor + r.rule.Interval).Milliseconds(), (maxCatchUpSteps-1)*r.rule.interval)
		if r.rule.For+r.rule.KeepFiringFor == 0 {
			history = 0
		}
		r.evaluatedAt = roundDown(watermark-r.rule.QueryOffset.Milliseconds(), r.rule.interval) - history - 1
		return
	}
	r.restoredAt, r.evaluatedAt = saved.evaluatedAt, saved.evaluatedAt-2*r.rule.interval
	r.resendAt = time.Now().Add(maxFailureDuration)
	var buffer []byte
	for _, series := range saved.alerts {
		count, _ := slices.BinarySearch(series.Timestamps, saved.evaluatedAt+1)
		if count == 0 || series.Timestamps[count-1] < saved.evaluatedAt-2*stateRefreshInterval {
			continue
		}
		set := labels.NewBuilder(series.Labels).Del(model.MetricNameLabel, ruleLabel).Labels()
		restored := &alert{key: hashLabels(set, &buffer), labels: set, sample: promql.Sample{Metric: set, T: saved.evaluatedAt, F: math.NaN()}}
		if activeSince := series.Values[count-1]; !matrix.IsAbsent(activeSince) {
			restored.activeAt = int64(activeSince) * 1000
			restored.setState(r.rule.getActiveState(restored.activeAt, saved.evaluatedAt))
			r.active[restored.key], restored.isSent = restored, restored.state == stateFiring
		} else if count > 1 && series.Timestamps[count-1] == saved.evaluatedAt && !matrix.IsAbsent(series.Values[count-2]) {
			// The previous evaluator may have stopped before it sent this end.
			restored.activeAt, restored.resolvedAt, restored.isSent = int64(series.Values[count-2])*1000, series.Timestamps[count-1], true
			if r.rule.getActiveState(restored.activeAt, restored.resolvedAt-r.rule.interval) == stateFiring {
				r.resolved = append(r.resolved, restored)
			}
		}
	}
	if len(r.active) > 0 {
		r.evaluatedAt -= r.rule.KeepFiringFor.Milliseconds()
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
	restored := maps.Clone(r.active)
	for _, ended := range r.resolved {
		restored[ended.key] = ended
	}
	for _, observed := range observations {
		if current := restored[observed.alert.key]; current != nil {
			current.sample, current.annotatedAt, current.keepFiringSince = observed.sample, 0, 0
		}
	}
}
