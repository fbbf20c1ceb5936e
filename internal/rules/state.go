package rules

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/retry"
	"panedb/internal/syncutil"
)

// The series that hold the state of alerts.
const (
	alertsMetric    = "ALERTS"
	forStateMetric  = "ALERTS_FOR_STATE"
	alertStateLabel = "alertstate"
	// stateMetric is forStateMetric with ruleLabel, which tells rules of one name apart. It is in
	// event time, and negative while the alert is pending only because its steps are deferred.
	stateMetric = "panedb_alert_active_since_seconds"
	// evaluatedMetric has a sample at a rule's last evaluation whose state is saved. Its value
	// is the number of steps, through that one, whose changes Alertmanager may not have.
	evaluatedMetric = "panedb_rule_evaluated"
	// deliveredMetric has a sample at such an evaluation once Alertmanager has its changes.
	deliveredMetric = "panedb_rule_delivered"
	// deferredMetric accompanies a sample of evaluatedMetric if some steps of the rule are
	// deferred. Its value is the age, in milliseconds, of the last time that is complete for all sending producers.
	deferredMetric = "panedb_rule_deferred"
	ruleLabel      = "panedb_rule"
	// stateRefreshInterval is the longest time, in milliseconds, between an
	// evaluation and the last sample of stateMetric of each active alert.
	stateRefreshInterval = 120_000
)

const (
	// maxQueuedBatches bounds the state that waits to be saved, as Service.getMaxQueuedPoints does.
	maxQueuedBatches = 64
	maxQueueWait     = 15 * time.Second
	// appendBatchSize is the number of samples in one write. A write of state points is larger if a node
	// at its alert budget would otherwise need more than writeRoundsPerPane write latencies.
	appendBatchSize     = 20_000
	maxConcurrentWrites = 4
	writeRoundsPerPane  = 4
	// maxFlushWait is how long the evaluator waits for its queued state before it reads saved state.
	maxFlushWait = 5 * time.Second
)

// retryPolicy applies to writes and to notifications.
var retryPolicy = retry.Policy{MinDelay: 250 * time.Millisecond, MaxDelay: 2 * time.Second}

// sampleBuffers holds empty slices for one write.
var sampleBuffers = sync.Pool{New: func() any { return new([]ingest.Sample) }}

func releaseSampleBuffer(buffer *[]ingest.Sample) {
	*buffer = slices.Delete(*buffer, 0, len(*buffer))
	sampleBuffers.Put(buffer)
}

// statePoint is the state of one alert at one step. It becomes up to two samples
// of alertsMetric, from previous and state, and two of its start time if savesValue.
type statePoint struct {
	alertLabels
	// series labels the sample of alertsMetric for state.
	series labels.Labels
	time   int64
	// value is that of stateMetric.
	value           float64
	previous, state alertState
	savesValue      bool
}

func (r *alertRule) newStatePoint(current *alert, stepTime int64, isNew, isRefresh bool) statePoint {
	point := statePoint{alertLabels: current.alertLabels, time: stepTime, value: float64(current.activeAt) / 1000}
	if current.appliedAt == stepTime {
		point.previous, point.state = current.savedState, current.state
	}
	if current.state == stateInactive {
		point.value = matrix.Absent
	} else if current.state < r.rule.getActiveState(current.activeAt, stepTime) {
		point.value = -point.value
	}
	point.savesValue = isNew && (isRefresh || point.value != current.savedValue)
	return point
}

// setSeries builds the labels of the point only if they differ from the last ones of its alert.
func (p *statePoint) setSeries(current *alert) {
	if p.state != stateInactive && (p.state != p.previous || current.series.IsEmpty()) {
		current.series = p.buildSeries(labels.NewBuilder(labels.EmptyLabels()), p.state)
	}
	p.series = current.series
}

func (p *statePoint) buildSeries(builder *labels.Builder, state alertState) labels.Labels {
	return p.load(builder).Set(model.MetricNameLabel, alertsMetric).Set(alertStateLabel, state.String()).Labels()
}

// appendChanges appends the samples of the point besides that of its series.
func (p *statePoint) appendChanges(samples []ingest.Sample, builder *labels.Builder, definition *rule) []ingest.Sample {
	if p.previous != p.state && p.previous != stateInactive {
		samples = append(samples, ingest.Sample{Labels: p.buildSeries(builder, p.previous), Timestamp: p.time, Value: matrix.Absent})
	}
	if !p.savesValue {
		return samples
	}
	activeSince := matrix.Absent
	if !matrix.IsAbsent(p.value) {
		activeSince = math.Floor(math.Abs(p.value) + definition.QueryOffset.Seconds())
	}
	return append(samples,
		ingest.Sample{Labels: p.load(builder).Set(model.MetricNameLabel, forStateMetric).Labels(), Timestamp: p.time, Value: activeSince},
		ingest.Sample{Labels: builder.Set(model.MetricNameLabel, stateMetric).Set(ruleLabel, definition.id).Labels(), Timestamp: p.time, Value: p.value})
}

// ruleOutput is the state of one rule at the steps of one evaluation.
type ruleOutput struct {
	rule    *rule
	points  []statePoint
	markers []ingest.Sample
}

// newOutput requires the mutex.
func (r *alertRule) newOutput(points []statePoint) ruleOutput {
	undelivered := min(r.evaluatedAt-r.deliveredThrough, alertValidity.Milliseconds())
	marker := newMarker(evaluatedMetric, r.rule.id, r.evaluatedAt, float64(max(undelivered-1, 0)/r.rule.interval+1))
	return ruleOutput{r.rule, points, []ingest.Sample{marker}}
}

// confirmDeliveries saves that changes have been delivered, so that the next evaluator does not repeat them.
func (e *evaluator) confirmDeliveries(states []*alertRule) {
	var batch stateBatch
	for _, state := range states {
		state.updateDeliveredThrough()
		// The queues drop the changes of a retired state, so the fence is checked after them.
		if state.hasUnconfirmedChanges && state.deliveredThrough == state.evaluatedAt && !state.isRetired.Load() && e.ctx.Err() == nil {
			state.hasUnconfirmedChanges = false
			batch = append(batch, ruleOutput{rule: state.rule, markers: []ingest.Sample{newMarker(deliveredMetric, state.rule.id, state.evaluatedAt, 1)}})
		}
	}
	e.enqueueState(batch)
}

// stateBatch is the output of one evaluation. Its markers are saved after all
// its points, so a marker proves that the state at its time is complete.
type stateBatch []ruleOutput

func (b stateBatch) countPoints() (count int64) {
	for _, output := range b {
		count += int64(len(output.points))
	}
	return count
}

// getMaxQueuedPoints allows a few panes of a node that is at its alert budget.
func (s *Service) getMaxQueuedPoints() int64 { return 4 * int64(s.alertBudget) }

// enqueueState waits for room, which slows a catch-up to the speed of writes. If writes stay
// behind, it stops waiting, so that alerts stay on time, and drops first the unchanged points, then whole batches.
func (e *evaluator) enqueueState(batch stateBatch) {
	if len(batch) == 0 {
		return
	}
	e.hasNewState = true
	count, timeout := batch.countPoints(), time.After(maxQueueWait)
	for !e.isDroppingState && !e.canQueue(count, e.getMaxQueuedPoints()) {
		select {
		case <-e.stateSaved:
		case <-e.ctx.Done():
			return
		case <-timeout:
			e.isDroppingState = true
		}
	}
	e.isDroppingState = !e.canQueue(count, e.getMaxQueuedPoints())
	if e.isDroppingState {
		batch = e.dropPoints(batch)
	}
	if batch != nil {
		e.queuedPoints.Add(batch.countPoints())
		e.queuedBatches.Add(1)
		e.stateBatches <- batch // The evaluator is the only sender, so there is room.
	}
}

func (s *Service) canQueue(pointCount, maxQueuedPoints int64) bool {
	queued := s.queuedPoints.Load()
	return len(s.stateBatches) < maxQueuedBatches && (queued == 0 || queued+pointCount <= maxQueuedPoints)
}

// flushState waits for the queued state to be saved, at most maxFlushWait.
func (e *evaluator) flushState(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxFlushWait)
	defer cancel()
	for e.queuedBatches.Load() > 0 && ctx.Err() == nil {
		select {
		case <-e.stateSaved:
		case <-ctx.Done():
		}
	}
}

// dropPoints returns the points that a restore needs, or nil if those do not fit twice the queue either.
// The next step of each rule then saves all its alerts, since its marker covers them.
func (e *evaluator) dropPoints(batch stateBatch) stateBatch {
	count := batch.countPoints()
	isUnchanged := func(point statePoint) bool { return !point.savesValue && point.state == point.previous }
	for i, output := range batch {
		batch[i].points = slices.Clone(slices.DeleteFunc(output.points, isUnchanged))
	}
	if !e.canQueue(batch.countPoints(), 2*e.getMaxQueuedPoints()) {
		for _, output := range batch {
			if state := (*e.alertRules.Load())[output.rule.id]; state != nil {
				state.refreshedAt = 0
			}
		}
		batch = nil
	}
	count -= batch.countPoints()
	e.metrics.droppedSamples.Add(float64(count))
	e.config.Logger.Error("Writes are too far behind, so the ALERTS series misses an evaluation; notifications are not affected", "samples", count)
	return batch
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
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentWrites)
	for _, chunk := range batch.splitPoints(min(max(appendBatchSize, s.alertBudget/(writeRoundsPerPane*maxConcurrentWrites)), maxWritePoints)) {
		writes.Go(func() error {
			buffer := sampleBuffers.Get().(*[]ingest.Sample)
			defer releaseSampleBuffer(buffer)
			*buffer = chunk.appendSamples(*buffer)
			return s.saveChunk(ctx, *buffer)
		})
	}
	if writes.Wait() == nil {
		_ = s.saveSamples(ctx, batch.buildMarkers()) // It fails only when ctx ends.
	}
	s.queuedPoints.Add(-batch.countPoints())
	s.queuedBatches.Add(-1)
	syncutil.Signal(s.stateSaved)
}

// splitPoints returns the points in batches of at most size.
func (b stateBatch) splitPoints(size int) (chunks []stateBatch) {
	room := 0
	for _, output := range b {
		for points := output.points; len(points) > 0; {
			if room == 0 {
				chunks, room = append(chunks, nil), size
			}
			count, last := min(room, len(points)), &chunks[len(chunks)-1]
			*last = append(*last, ruleOutput{rule: output.rule, points: points[:count]})
			points, room = points[count:], room-count
		}
	}
	return chunks
}

// appendSamples puts the series that every step writes first, so that they get consecutive IDs in the store.
func (b stateBatch) appendSamples(samples []ingest.Sample) []ingest.Sample {
	for _, output := range b {
		for i := range output.points {
			if point := &output.points[i]; point.state != stateInactive {
				samples = append(samples, ingest.Sample{Labels: point.series, Timestamp: point.time, Value: 1})
			}
		}
	}
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, output := range b {
		for i := range output.points {
			samples = output.points[i].appendChanges(samples, builder, output.rule)
		}
	}
	return samples
}

func (b stateBatch) buildMarkers() (markers []ingest.Sample) {
	for _, output := range b {
		markers = append(markers, output.markers...)
	}
	return markers
}

// saveSamples retries until each sample is saved or refused permanently, or ctx ends.
func (s *Service) saveSamples(ctx context.Context, samples []ingest.Sample) error {
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentWrites)
	for chunk := range slices.Chunk(samples, appendBatchSize) {
		writes.Go(func() error { return s.saveChunk(ctx, chunk) })
	}
	return writes.Wait()
}

func (s *Service) saveChunk(ctx context.Context, samples []ingest.Sample) error {
	_, err := s.appendChunk(ctx, samples)
	return err
}

// appendChunk returns the refusal of some samples, or an error if ctx ends first.
func (s *Service) appendChunk(ctx context.Context, samples []ingest.Sample) (refusal, err error) {
	err = retryPolicy.Run(ctx, func() error {
		err := s.appender.Append(ctx, samples, ingest.AppendOptions{Recorded: true})
		if _, kind := errid.From(err); kind == errid.Invalid {
			s.metrics.refusedWrites.Inc()
			s.logLimiter.Do(func() { s.config.Logger.Warn("Some samples of rules were refused", "err", err) })
			refusal, err = err, nil
		}
		return err
	})
	return refusal, err
}
