package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// sequence evaluates sequential rules step by step, on demand. A step reads only points
// that precede it, by time or by the order of rules, so a cycle of rules ends.
type sequence struct {
	service   *Service
	published topology.Published
	// through is the last time that any of its rules is evaluated at.
	through  int64
	progress map[*rule]*sequenceProgress
}

// sequenceProgress holds the samples of one rule from its boundary to before nextStep.
type sequenceProgress struct {
	rulePoints
	boundary, nextStep int64
}

// sequenceStep is the evaluation of one rule at one time.
type sequenceStep struct {
	// mutex serializes the step's selectors, which extend the sequence.
	mutex sync.Mutex
	*sequence
	reader *rule
	// firstTime is the time of the reader's first step in the sequence.
	time, firstTime int64
}

func (s *Service) newSequence(published topology.Published, through int64) *sequence {
	return &sequence{service: s, published: published, through: through, progress: map[*rule]*sequenceProgress{}}
}

// evaluateStep evaluates text at one time, with the points that reader may see.
func (q *sequence) evaluateStep(ctx context.Context, reader *rule, text string, time, firstTime int64) *task {
	current := getScope(ctx)
	current.step = &sequenceStep{sequence: q, reader: reader, time: time, firstTime: min(firstTime, time)}
	if current.retained = reader.listRetainedSamples(time); len(current.retained) > 0 {
		text = formatGatheringQuery(reader.tree)
	}
	evaluated := reader.newTask(text, matrix.Steps{Start: time, Interval: reader.interval, Count: 1})
	current.depth++
	runTasks(withScope(ctx, current), q.service.engine, q.published, &evaluated)
	return &evaluated
}

// getPoints returns the rule's unstored samples in (after, through].
func (q *sequence) getPoints(ctx context.Context, definition *rule, after, through int64) (rulePoints, error) {
	progress := q.progress[definition]
	if progress == nil {
		boundary, err := q.service.getBoundary(ctx, q.published, definition)
		if err != nil {
			return rulePoints{}, err
		}
		progress = &sequenceProgress{boundary: boundary, nextStep: definition.recorded.GetNextSampleTime(boundary)}
		progress.failures, q.progress[definition] = map[int64]error{}, progress
		// The last successful step decides the first stale markers.
		for time := cell.AlignDown(definition.clampToLastStep(boundary), definition.interval); time > definition.Since; time -= definition.interval {
			if err := q.addStep(ctx, definition, progress, time); err != nil {
				return rulePoints{}, err
			}
			if progress.failures[time] == nil || time <= boundary-topology.LookbackDelta {
				break
			}
		}
	}
	for ; progress.nextStep <= through; progress.nextStep = definition.recorded.GetNextSampleTime(progress.nextStep) {
		if err := q.addStep(ctx, definition, progress, progress.nextStep); err != nil {
			return rulePoints{}, err
		}
	}
	return rulePoints{sliceSeries(progress.series, max(after, progress.boundary), through), progress.failures}, nil
}

func (q *sequence) addStep(ctx context.Context, definition *rule, progress *sequenceProgress, time int64) (err error) {
	var added rulePoints
	if definition.Until == 0 || time <= definition.Until {
		request := pointRequest{rule: definition, after: time - 1, through: time}
		added, err = request.convertTask(q.evaluateStep(ctx, definition, definition.text, time, progress.boundary))
	}
	if err != nil || len(added.failures) > 0 {
		maps.Copy(progress.failures, added.failures)
		return err
	}
	progress.series = combineSeries(progress.series, added.series, func(earlier, next summary.Series) summary.Series {
		appendSample(&earlier, time, next.Values[0], getHistogram(next, 0))
		return earlier
	})
	for i, series := range progress.series {
		if last := len(series.Timestamps) - 1; series.Timestamps[last] < time && !isStaleMarker(series, last) {
			appendSample(&progress.series[i], time, matrix.Absent, nil)
		}
	}
	return nil
}

// getLastVisibleTime returns the time through which the step sees the points of a rule.
func (s *sequenceStep) getLastVisibleTime(input *rule) int64 {
	// The step is due at this watermark, and precedes the reloads at it.
	watermark := s.time + max(0, s.reader.QueryOffset.Milliseconds())
	time := min(s.time, input.getVisibleTime(watermark, watermark-1))
	if s.reader.isBefore(input) {
		return min(time, s.time-1)
	}
	return time
}

// findRecorder returns the rule of selected that has recorded a stored sample, or else the oldest that has recorded its series, or nil.
func (s *sequenceStep) findRecorder(selected []*rule, series labels.Labels, time int64) *rule {
	var current, ended, oldest *rule
	for _, input := range selected {
		switch {
		case input.Since >= s.time || !input.hasRecorded(series):
		case input.Since < time && (input.Until == 0 || time <= input.Until):
			if current == nil || current.pointDelay != input.pointDelay && !current.canSelectInputs(series) {
				current = input
			}
		case time == input.recorded.EndTime:
			ended = cmp.Or(ended, input)
		case oldest == nil || input.Since < oldest.Since:
			oldest = input
		}
	}
	return cmp.Or(current, ended, oldest)
}

// hideStoredPoints removes the stored points that the step must not see. The selected
// rules' names, labels and selectors tell which of them has recorded a series.
func (s *sequenceStep) hideStoredPoints(stored []summary.Series, selected []*rule) (visible []summary.Series) {
	for i, series := range stored {
		through := s.time
		if s.reader.isLaterAlert(series.Labels) {
			through--
		}
		for _, time := range slices.Backward(series.Timestamps) {
			if input := s.findRecorder(selected, series.Labels, time); time <= through && (input == nil || time <= s.getLastVisibleTime(input)) {
				break
			}
			through = min(through, time-1)
		}
		visible = append(visible, sliceSeries(stored[i:i+1], minTime, through)...)
	}
	return visible
}

func (r *rule) hasRecorded(set labels.Labels) bool {
	hasLabels := set.Get(model.MetricNameLabel) == r.Name
	for name, value := range r.Labels {
		hasLabels = hasLabels && set.Get(name) == value
	}
	return hasLabels
}

// canSelectInputs is false if the labels of a recorded series contradict the matchers of all selectors of the rule.
func (r *rule) canSelectInputs(recorded labels.Labels) bool {
	selectors, canRecord := r.listSeriesSelectors(recorded)
	return canRecord && (len(selectors) == 0 || slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
			return m.Type == labels.MatchEqual && !canSelectLabel(matchers, m.Name, m.Value)
		})
	}))
}
