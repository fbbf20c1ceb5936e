package recording

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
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
	progress map[*ruleset.Rule]*sequenceProgress
	// markedSeries caches the results of readPointMarkers.
	markedSeries map[ruleStep]map[string]bool
}

type ruleStep struct {
	rule *ruleset.Rule
	time int64
}

// sequenceProgress holds the samples of one rule from its boundary to before nextStep.
type sequenceProgress struct {
	ruleeval.RulePoints
	boundary, nextStep int64
}

// sequenceStep is the evaluation of one rule at one time.
type sequenceStep struct {
	// mutex serializes the step's selectors, which extend the sequence.
	mutex sync.Mutex
	*sequence
	reader *ruleset.Rule
	// firstTime is the time of the reader's first step in the sequence.
	time, firstTime int64
}

func (s *Service) newSequence(published topology.Published, through int64) *sequence {
	return &sequence{service: s, published: published, through: through, progress: map[*ruleset.Rule]*sequenceProgress{}, markedSeries: map[ruleStep]map[string]bool{}}
}

// EvaluateSequentially evaluates text at each of steps, with the points that reader may see at that step.
func (s *Service) EvaluateSequentially(ctx context.Context, published topology.Published, reader *ruleset.Rule, text string, steps matrix.Steps) (parts []ruleeval.Part) {
	evaluator := s.newSequence(published, steps.End())
	for i := range steps.Count {
		parts = append(parts, evaluator.evaluateStep(ctx, reader, text, steps.Time(i), steps.Start).Parts...)
	}
	return parts
}

// getSequenceStep returns nil unless the query of ctx is one step of a sequential rule.
func getSequenceStep(ctx context.Context) *sequenceStep {
	step, _ := ruleeval.GetScope(ctx).Step.(*sequenceStep)
	return step
}

// evaluateStep evaluates text at one time, with the points that reader may see.
func (q *sequence) evaluateStep(ctx context.Context, reader *ruleset.Rule, text string, time, firstTime int64) *ruleeval.Task {
	current := ruleeval.GetScope(ctx)
	current.Step = &sequenceStep{sequence: q, reader: reader, time: time, firstTime: min(firstTime, time)}
	current.HiddenDeletionID = getPreview(ctx).findHiddenID(reader, time)
	if current.Retained = reader.ListRetainedSamples(time); len(current.Retained) > 0 || current.HiddenDeletionID != 0 {
		text = formatGatheringQuery(reader.Tree)
	}
	evaluated := ruleeval.NewTask(reader, text, matrix.Steps{Start: time, Interval: reader.StepInterval, Count: 1})
	current.Depth++
	ruleeval.RunTasks(ruleeval.WithScope(ctx, current), q.service.Engine, q.published, &evaluated)
	return &evaluated
}

// getPoints returns the rule's unstored samples in (after, through].
func (q *sequence) getPoints(ctx context.Context, definition *ruleset.Rule, after, through int64) (ruleeval.RulePoints, error) {
	progress := q.progress[definition]
	if progress == nil {
		boundary, err := q.service.GetBoundary(ctx, q.published, definition)
		if err != nil {
			return ruleeval.RulePoints{}, err
		}
		progress = &sequenceProgress{boundary: boundary, nextStep: definition.Recorded.GetNextSampleTime(boundary)}
		progress.Failures, q.progress[definition] = map[int64]error{}, progress
		// The last successful step decides the first stale markers.
		for time := cell.AlignDown(definition.ClampToLastStep(boundary), definition.StepInterval); time > definition.Since; time -= definition.StepInterval {
			if err := q.addStep(ctx, definition, progress, time); err != nil {
				return ruleeval.RulePoints{}, err
			}
			if progress.Failures[time] == nil || time <= boundary-topology.LookbackDelta {
				break
			}
		}
		open, err := q.service.listOpenSeries(ctx, q.published, definition, nil, boundary)
		if err != nil {
			return ruleeval.RulePoints{}, err
		}
		progress.Series = ruleeval.MergeSeries(open, progress.Series)
	}
	for ; progress.nextStep <= through; progress.nextStep = definition.Recorded.GetNextSampleTime(progress.nextStep) {
		if err := q.addStep(ctx, definition, progress, progress.nextStep); err != nil {
			return ruleeval.RulePoints{}, err
		}
	}
	return ruleeval.RulePoints{Series: ruleeval.SliceSeries(progress.Series, max(after, progress.boundary), through), Failures: progress.Failures}, nil
}

func (q *sequence) addStep(ctx context.Context, definition *ruleset.Rule, progress *sequenceProgress, time int64) (err error) {
	var added ruleeval.RulePoints
	if definition.Until == 0 || time <= definition.Until {
		request := pointRequest{rule: definition, after: time - 1, through: time}
		added, err = request.convertTask(q.evaluateStep(ctx, definition, definition.Text, time, progress.boundary))
	}
	if err != nil || len(added.Failures) > 0 {
		maps.Copy(progress.Failures, added.Failures)
		return err
	}
	progress.Series = ruleeval.CombineSeries(progress.Series, added.Series, func(earlier, next summary.Series) summary.Series {
		ruleeval.AppendSample(&earlier, time, next.Values[0], ruleeval.GetHistogram(next, 0))
		return earlier
	})
	for i, series := range progress.Series {
		if last := len(series.Timestamps) - 1; series.Timestamps[last] < time && !ruleeval.IsStaleMarker(series, last) {
			ruleeval.AppendSample(&progress.Series[i], time, matrix.Absent, nil)
		}
	}
	return nil
}

// getLastVisibleTime returns the time through which the step sees the points of a rule.
func (s *sequenceStep) getLastVisibleTime(input *ruleset.Rule) int64 {
	// The step is due at this watermark, and precedes the reloads at it.
	watermark := s.time + max(0, s.reader.QueryOffset.Milliseconds())
	time := min(s.time, input.GetVisibleTime(watermark, watermark-1))
	if s.reader.IsBefore(input) {
		return min(time, s.time-1)
	}
	return time
}

// hasSeries reports whether listDelayMarkers has marked a series at a stored step.
func (q *sequence) hasSeries(ctx context.Context, step ruleStep, series labels.Labels) (bool, error) {
	if q.markedSeries[step] == nil {
		hashes, err := q.service.readPointMarkers(ctx, q.published, getDelayKey(step.rule), step.time)
		if err != nil {
			return false, err
		}
		q.markedSeries[step] = hashes
	}
	return q.markedSeries[step][topology.HashSeries(series)], nil
}

// isLikelierRecorder reports whether a stored sample is that of other rather than that of first, which has precedence.
func (q *sequence) isLikelierRecorder(ctx context.Context, first, other *ruleset.Rule, series labels.Labels, time int64) (bool, error) {
	if canSelect := first.CanSelectInputs(series); !canSelect || !other.CanSelectInputs(series) {
		return !canSelect, nil
	}
	isOfFirst, firstErr := q.hasSeries(ctx, ruleStep{first, time}, series)
	isOfOther, err := q.hasSeries(ctx, ruleStep{other, time}, series)
	return isOfOther && (!isOfFirst || other.PointDelay < first.PointDelay), cmp.Or(firstErr, err)
}

// findRecorder returns the rule of selected that has recorded the stored sample at an index, or else the oldest that has recorded its series, or nil.
func (s *sequenceStep) findRecorder(ctx context.Context, selected []*ruleset.Rule, series summary.Series, index int) (*ruleset.Rule, error) {
	var current, ended, oldest *ruleset.Rule
	time := series.Timestamps[index]
	for _, input := range selected {
		switch {
		case input.Since >= s.time || !input.HasRecorded(series.Labels):
		case input.Since < time && (input.Until == 0 || time <= input.Until):
			if current == nil {
				current = input
			} else if current.PointDelay != input.PointDelay && (time <= s.getLastVisibleTime(current)) != (time <= s.getLastVisibleTime(input)) {
				pointTime := time
				if index > 0 && ruleeval.IsStaleMarker(series, index) { // It is of the rule that had the point before it.
					pointTime = series.Timestamps[index-1]
				}
				if isLikelier, err := s.isLikelierRecorder(ctx, current, input, series.Labels, pointTime); err != nil {
					return nil, err
				} else if isLikelier {
					current = input
				}
			}
		case time == input.Recorded.EndTime:
			ended = cmp.Or(ended, input)
		case oldest == nil || input.Since < oldest.Since:
			oldest = input
		}
	}
	return cmp.Or(current, ended, oldest), nil
}

// hideStoredPoints removes the stored points that the step must not see.
func (s *sequenceStep) hideStoredPoints(ctx context.Context, stored []summary.Series, selected []*ruleset.Rule) (visible []summary.Series, err error) {
	for i, series := range stored {
		through := s.time
		if s.reader.IsLaterAlert(series.Labels) {
			through--
		}
		for index, time := range slices.Backward(series.Timestamps) {
			if input, err := s.findRecorder(ctx, selected, series, index); err != nil {
				return nil, err
			} else if time <= through && (input == nil || time <= s.getLastVisibleTime(input)) {
				break
			}
			through = min(through, time-1)
		}
		visible = append(visible, ruleeval.SliceSeries(stored[i:i+1], ruleset.MinTime, through)...)
	}
	return visible, nil
}
