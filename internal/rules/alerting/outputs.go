package alerting

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/rules/alertseries"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/timeline"
	"panedb/internal/syncutil"
)

const (
	// A write of points has 1/writeMemoryDivisor of Config.MemoryLimit in labels.
	writeMemoryDivisor = 1024
	// maxOutputPoints bounds the record of one output.
	maxOutputPoints = 20_000
	// pointBytes approximates the size of a point besides its labels.
	pointBytes = 64
	// maxFlushWait is how long the evaluator waits for its queued outputs before it reads saved ones.
	maxFlushWait = 5 * time.Second
)

// ruleOutput is an output of a rule in the writer's queue.
type ruleOutput struct {
	state *alertRule
	alertstore.Output
	// isPostponed marks an element of alertRule.postponed.
	isPostponed bool
}

// finish follows the write of o, except for the parts that are postponed.
func (o *ruleOutput) finish() {
	if o.isPostponed {
		o.state.mutex.Lock()
		defer o.state.mutex.Unlock()
		o.state.postponed = o.state.postponed[1:]
		return
	}
	o.state.queuedPoints.Add(-o.getSize())
	o.state.writtenOutputSequence.Store(o.Sequence + 1)
}

// getSize returns what the output counts toward the backlog. The point of an active alert shares its labels.
func (o *ruleOutput) getSize() int64 {
	size := int64(len(o.Points) + 1)
	for i := range o.Points {
		if o.Points[i].State == timeline.Inactive {
			size += int64(o.Points[i].GetBytes() / notifier.LabelBytesPerEnd)
		}
	}
	return size
}

// convertPoints builds the labels of a point only if they differ from the last ones of its alert. It requires the mutex.
func (r *alertRule) convertPoints(points []timeline.Point[*alertstore.Identity]) []alertstore.Point {
	converted, builder := make([]alertstore.Point, len(points)), labels.NewBuilder(labels.EmptyLabels())
	for i, point := range points {
		row := point.Labels
		converted[i] = alertstore.Point{Key: point.Key, AlertLabels: row.AlertLabels, Time: point.Time, ActiveSince: matrix.Absent, Transition: point.Transition}
		if point.State == timeline.Inactive {
			continue
		} else if row.SeriesState != point.State {
			row.Series, row.SeriesState = alertseries.BuildStateSeries(row.AlertLabels, point.State, builder), point.State
		}
		converted[i].Series, converted[i].ActiveSince = row.Series, float64(r.rule.GetReportedTime(point.ActiveAt).Unix())
	}
	return converted
}

// newEvaluatedMarker requires the mutex.
func (r *alertRule) newEvaluatedMarker() ingest.Sample {
	return ruleeval.NewMarker(ruleeval.EvaluatedMetric, r.rule.RuleID, r.markedThrough, 0)
}

// takeMarkers returns the markers that follow the points of effects, if no input is awaited through completeThrough. It requires the mutex.
func (r *alertRule) takeMarkers(effects *timeline.Effects[*alertstore.Identity], completeThrough, watermark int64) (markers []ingest.Sample) {
	if through := r.timeline.FindStepTime(completeThrough); through > r.markedThrough {
		r.markedThrough = through
		markers = append(markers, r.newEvaluatedMarker())
	}
	if isHeld := effects.HeldCount > 0 && effects.HeldStepTime <= r.markedThrough; (isHeld || r.isMarkedAsHeld) && watermark > r.heldMarkedAt {
		r.heldMarkedAt, r.isMarkedAsHeld = watermark, isHeld
		markers = append(markers, ruleeval.NewMarker(ruleeval.HeldMetric, r.rule.RuleID, watermark, float64(map[bool]int64{true: effects.HeldStepTime}[isHeld])))
	}
	for _, time := range effects.ContradictedTimes {
		markers = append(markers, ruleeval.NewMarker(ruleeval.CorrectedMetric, r.rule.RuleID, time, 1))
	}
	return markers
}

// repeatMarker writes the marker of a waiting rule again, once in each notifier.ResendInterval. Rules that wait for each
// other's markers would never continue after a deletion of those. It requires the mutex.
func (r *alertRule) repeatMarker(now time.Time) {
	if len(r.rule.Prerequisites) > 0 && r.queuedPoints.Load() == 0 && min(now.Sub(r.health.WaitingSince), now.Sub(r.markerRepeatedAt)) >= notifier.ResendInterval {
		r.markerRepeatedAt = now
		r.addOutput(nil, r.newEvaluatedMarker())
	}
}

// addOutput keeps points and markers until they are written. It requires the mutex.
func (r *alertRule) addOutput(points []alertstore.Point, markers ...ingest.Sample) {
	if len(points)+len(markers) == 0 {
		return
	}
	for isLast := false; !isLast; r.nextOutputSequence++ {
		count := min(len(points), maxOutputPoints)
		part := alertstore.Output{Points: points[:count], Sequence: r.nextOutputSequence}
		if points, isLast = points[count:], count == len(points); isLast {
			part.Markers = markers
		}
		r.outputs = append(r.outputs, part)
	}
	r.isUnsaved = true
}

// stateBatch is outputs that are written together.
type stateBatch []ruleOutput

// outputQueue holds the outputs that wait for the writer. It drops none that a successor
// would not write: evaluator.outputBacklog holds the rules with too many instead.
type outputQueue struct {
	// count includes the outputs that are being written.
	count                atomic.Int64
	isFilled, hasWritten chan struct{}

	mutex   sync.Mutex
	outputs stateBatch
	// postponed holds the corrections that only a later watermark than postponedAt can show. count excludes them.
	postponed              stateBatch
	postponedAt, watermark int64
}

// releaseOutputs queues the rule's outputs before endSequence. It requires the rule's mutex.
func (s *Service) releaseOutputs(state *alertRule, endSequence uint64) {
	queue := &s.outputQueue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, saved := range state.outputs {
		if output := (ruleOutput{state: state, Output: saved}); output.Sequence >= state.queuedOutputSequence && output.Sequence < endSequence {
			queue.outputs = append(queue.outputs, output)
			queue.count.Add(1)
			state.queuedPoints.Add(output.getSize())
			syncutil.Signal(queue.isFilled)
		}
	}
	state.queuedOutputSequence = endSequence
}

// removeRetired removes the outputs that the next evaluator of their rule writes.
func (q *outputQueue) removeRetired() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previousCount := len(q.outputs)
	q.outputs = slices.DeleteFunc(q.outputs, func(output ruleOutput) bool { return output.state.isRetired.Load() })
	q.count.Add(int64(len(q.outputs) - previousCount))
	q.postponed = slices.DeleteFunc(q.postponed, func(output ruleOutput) bool { return output.state.isRetired.Load() })
}

// observeWatermark precedes the outputs of the steps at watermark.
func (q *outputQueue) observeWatermark(watermark int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.watermark = max(q.watermark, watermark)
	q.resumePostponed()
}

// postponeOutputs keeps outputs until the watermark exceeds a time.
func (q *outputQueue) postponeOutputs(outputs stateBatch, time int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.postponed, q.postponedAt = append(q.postponed, outputs...), time
	q.resumePostponed()
}

// resumePostponed requires the mutex.
func (q *outputQueue) resumePostponed() {
	if len(q.postponed) > 0 && q.postponedAt < q.watermark {
		q.count.Add(int64(len(q.postponed)))
		q.outputs, q.postponed = append(q.postponed, q.outputs...), nil
		syncutil.Signal(q.isFilled)
	}
}

func (q *outputQueue) takeOutputs() (batch stateBatch, watermark int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.outputs = q.outputs, nil
	return batch, q.watermark
}

// measureOutputBacklog allows a few panes of a node that is at its alert budget.
func (s *Service) measureOutputBacklog() notifier.Backlog {
	return notifier.MeasureBacklog(4*s.alertBudget, s.ledger.queuedPoints.bindTenant(s.Config.Tenant), *s.alertRules.Load(),
		func(state *alertRule) int64 { return state.queuedPoints.Load() })
}

// flushOutputs waits for the queued outputs to be written, at most maxFlushWait.
func (e *evaluator) flushOutputs(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxFlushWait)
	defer cancel()
	for e.outputQueue.count.Load() > 0 && ctx.Err() == nil {
		select {
		case <-e.outputQueue.hasWritten:
		case <-ctx.Done():
		}
	}
}

func (s *Service) runOutputWriter(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.outputQueue.isFilled:
		}
		batch, watermark := s.outputQueue.takeOutputs()
		postponed, err := s.writeOutputs(ctx, batch, watermark)
		if err != nil {
			return // It fails only when ctx ends.
		}
		for _, output := range postponed {
			output.state.mutex.Lock()
			output.state.postponed = append(slices.Clip(output.state.postponed), output.Output)
			output.state.mutex.Unlock()
		}
		for _, output := range batch {
			output.finish()
		}
		s.outputQueue.postponeOutputs(postponed, watermark)
		s.outputQueue.count.Add(-int64(len(batch)))
		syncutil.Signal(s.outputQueue.hasWritten)
	}
}

// writeOutputs returns the parts of batch that need a later watermark. It fails only when ctx ends.
func (s *Service) writeOutputs(ctx context.Context, batch stateBatch, watermark int64) (postponed stateBatch, err error) {
	related := s.listNamesakes()
	batch = related.replaceHidingEnds(batch)
	current, postponed := batch.separatePostponed(watermark)
	if current, err = s.writeCorrections(ctx, current, related); err != nil {
		return nil, err
	}
	hasRefusal, err := s.writePoints(ctx, current)
	if err != nil {
		return nil, err
	}
	hasMarked, err := s.markHiddenSteps(ctx, batch, related.listExposedPoints(current, hasRefusal))
	if hasMarked {
		current, postponed = batch.separatePostponed(watermark)
		current, err = s.writeCorrections(ctx, current, related)
	}
	if err != nil {
		return nil, err
	}
	return postponed, s.SaveSamples(ctx, current.buildMarkers())
}

func (s *Service) writePoints(ctx context.Context, batch stateBatch) (hasRefusal bool, _ error) {
	var isRefused atomic.Bool
	var writes errgroup.Group
	writes.SetLimit(ruleeval.MaxConcurrentWrites)
	saveChunk := func(samples []ingest.Sample) error {
		refusal, err := s.SaveChunk(ctx, samples)
		if refusal != nil {
			isRefused.Store(true)
		}
		return err
	}
	chunks := batch.splitPoints(int(min(s.Config.MemoryLimit/writeMemoryDivisor, ruleeval.MaxWritePoints*pointBytes)))
	deletions, doubtfulMarkers := s.recordings.ListRecentDeletions(), make([][]ingest.Sample, len(chunks))
	for index, chunk := range chunks {
		writes.Go(func() error {
			buffer := ruleeval.SampleBuffers.Get().(*[]ingest.Sample)
			defer ruleeval.ReleaseSampleBuffer(buffer)
			*buffer = slices.DeleteFunc(chunk.appendSamples(*buffer), func(sample ingest.Sample) (isDoubtful bool) {
				if isDoubtful = mayEndDeletedSeries(sample, deletions); isDoubtful {
					doubtfulMarkers[index] = append(doubtfulMarkers[index], sample)
				}
				return isDoubtful
			})
			return saveChunk(*buffer)
		})
	}
	err := writes.Wait()
	for _, markers := range doubtfulMarkers { // They can end the points of this batch.
		if err == nil {
			markers, err = s.selectEffectiveMarkers(ctx, markers)
		}
		if err == nil && len(markers) > 0 {
			err = saveChunk(markers)
		}
	}
	return isRefused.Load(), err
}

// splitPoints returns the points in batches that end once they have maxBytes.
func (b stateBatch) splitPoints(maxBytes int) (chunks []stateBatch) {
	room := 0
	for _, output := range b {
		for points := output.Points; len(points) > 0; {
			if room <= 0 {
				chunks, room = append(chunks, nil), max(1, maxBytes)
			}
			count, last := 0, &chunks[len(chunks)-1]
			for ; count < len(points) && room > 0; count++ {
				room -= pointBytes + points[count].GetBytes()
			}
			*last, points = append(*last, ruleOutput{Output: alertstore.Output{Points: points[:count]}}), points[count:]
		}
	}
	return chunks
}

// appendSamples puts the series of AlertsMetric first, so that they get consecutive IDs in the store.
func (b stateBatch) appendSamples(samples []ingest.Sample) []ingest.Sample {
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, output := range b {
		for _, point := range output.Points {
			samples = alertseries.AppendStateSample(samples, &point, builder)
		}
	}
	for _, output := range b {
		for i := range output.Points {
			samples = alertseries.AppendOtherSamples(samples, &output.Points[i], builder)
		}
	}
	return samples
}

func (b stateBatch) buildMarkers() (markers []ingest.Sample) {
	for _, output := range b {
		markers = append(markers, output.Markers...)
	}
	return markers
}
