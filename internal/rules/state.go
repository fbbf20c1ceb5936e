package rules

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
)

// The series that hold the state of alerts.
const (
	alertsMetric    = "ALERTS"
	forStateMetric  = "ALERTS_FOR_STATE"
	alertStateLabel = "alertstate"
	// stateMetric is forStateMetric with ruleLabel, which tells rules of one name apart.
	stateMetric = "panedb_alert_active_since_seconds"
	// evaluatedMetric has a sample at a rule's last evaluation whose state is saved. Its value
	// is the number of steps, through that one, whose changes Alertmanager may not have.
	evaluatedMetric = "panedb_rule_evaluated"
	ruleLabel       = "panedb_rule"
	// stateRefreshInterval is the longest time, in milliseconds, between an
	// evaluation and the last sample of stateMetric of each active alert.
	stateRefreshInterval = 120_000
)

const (
	// maxQueuedBatches bounds the state that waits to be saved, as Service.getMaxQueuedPoints does.
	maxQueuedBatches = 64
	maxQueueWait     = 15 * time.Second
	// appendBatchSize is the number of samples, or of state points, in one write.
	appendBatchSize     = 20_000
	maxConcurrentWrites = 4
	retryInterval       = time.Second
)

// statePoint is the state of one alert at one step. It becomes up to four samples.
type statePoint struct {
	alertLabels
	time, activeAt  int64
	previous, state alertState
	savesActiveAt   bool
}

func newStatePoint(current *alert, previous alertState, stepTime int64, isRefresh bool) statePoint {
	return statePoint{
		alertLabels: current.alertLabels, time: stepTime, activeAt: current.activeAt, previous: previous, state: current.state,
		savesActiveAt: isRefresh || previous == stateInactive || current.state == stateInactive,
	}
}

func (p statePoint) appendSamples(samples []ingest.Sample, builder *labels.Builder, ruleID string) []ingest.Sample {
	addSample := func(metric, name, value string, point float64) {
		if p.load(builder).Set(model.MetricNameLabel, metric); name != "" {
			builder.Set(name, value)
		}
		samples = append(samples, ingest.Sample{Labels: builder.Labels(), Timestamp: p.time, Value: point})
	}
	if p.previous != p.state && p.previous != stateInactive {
		addSample(alertsMetric, alertStateLabel, p.previous.String(), matrix.Absent)
	}
	activeSince := matrix.Absent
	if p.state != stateInactive {
		addSample(alertsMetric, alertStateLabel, p.state.String(), 1)
		activeSince = math.Floor(float64(p.activeAt) / 1000)
	}
	if p.savesActiveAt {
		addSample(forStateMetric, "", "", activeSince)
		addSample(stateMetric, ruleLabel, ruleID, activeSince)
	}
	return samples
}

// ruleOutput is the state of one rule at the steps of one evaluation.
type ruleOutput struct {
	ruleID string
	points []statePoint
	// appliedAt is the time of the marker, or 0 for none, and undeliveredSteps is its value.
	appliedAt, undeliveredSteps int64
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

// enqueueState waits for room, which slows a catch-up to the speed of writes. If
// writes are stuck it drops batches without waiting, so that alerts stay on time.
func (s *Service) enqueueState(batch stateBatch) {
	if len(batch) == 0 {
		return
	}
	count, timeout := batch.countPoints(), time.After(maxQueueWait)
	for queued := s.queuedPoints.Load(); len(s.stateBatches) == maxQueuedBatches || queued > 0 && queued+count > s.getMaxQueuedPoints(); queued = s.queuedPoints.Load() {
		if s.isDroppingState {
			s.dropState(batch)
			return
		}
		select {
		case <-s.stateSaved:
		case <-s.ctx.Done():
			return
		case <-timeout:
			s.isDroppingState = true
		}
	}
	s.isDroppingState = false
	s.queuedPoints.Add(count)
	s.stateBatches <- batch // The evaluator is the only sender, so there is room.
}

// dropState makes the next step of each rule save all its alerts, since a marker will vouch for them.
func (s *Service) dropState(batch stateBatch) {
	s.metrics.droppedSamples.Add(float64(batch.countPoints()))
	s.config.Logger.Error("Writes are too far behind, so the ALERTS series misses an evaluation; notifications are not affected", "samples", batch.countPoints())
	for _, output := range batch {
		if state := (*s.alertRules.Load())[output.ruleID]; state != nil {
			state.refreshedAt = 0
		}
	}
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
	for _, chunk := range batch.splitPoints(appendBatchSize) {
		writes.Go(func() error { return s.saveChunk(ctx, chunk.buildSamples()) })
	}
	if writes.Wait() == nil {
		_ = s.saveSamples(ctx, batch.buildMarkers()) // It fails only when ctx ends.
	}
	s.queuedPoints.Add(-batch.countPoints())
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
			*last = append(*last, ruleOutput{ruleID: output.ruleID, points: points[:count]})
			points, room = points[count:], room-count
		}
	}
	return chunks
}

func (b stateBatch) buildSamples() []ingest.Sample {
	samples, builder := make([]ingest.Sample, 0, b.countPoints()), labels.NewBuilder(labels.EmptyLabels())
	for _, output := range b {
		for _, point := range output.points {
			samples = point.appendSamples(samples, builder, output.ruleID)
		}
	}
	return samples
}

func (b stateBatch) buildMarkers() (markers []ingest.Sample) {
	for _, output := range b {
		if output.appliedAt != 0 {
			set := labels.FromStrings(model.MetricNameLabel, evaluatedMetric, ruleLabel, output.ruleID)
			markers = append(markers, ingest.Sample{Labels: set, Timestamp: output.appliedAt, Value: float64(output.undeliveredSteps)})
		}
	}
	return markers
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
