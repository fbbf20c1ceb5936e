package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// rulePoints is the output of one recording rule over a range of time. It is immutable.
type rulePoints struct {
	// series holds the points and stale markers, in label order.
	series []summary.Series
	// failures holds the errors by step time. As in Prometheus, a step that fails has
	// neither points nor stale markers.
	failures map[int64]error
}

// pointRequest asks for the points of a rule in (after, through].
type pointRequest struct {
	rule *rule
	// text is the rule's text, or a restriction of it to some series.
	text           string
	after, through int64
	// failedSteps holds the times at which the rule has failed, though its restriction may not.
	failedSteps []int64

	rulePoints
	// err is set if the points could not be determined.
	err error
}

// listEvaluatedSteps returns the rule's steps in (after, through].
func (r *rule) listEvaluatedSteps(after, through int64) matrix.Steps {
	return listSteps(max(after, r.Since), min(through, cmp.Or(r.Until, through)), r.interval)
}

// computePoints answers the requests at one epoch. The result is a function of
// the epoch's samples, and the same however a time range is split into requests.
func (s *Service) computePoints(ctx context.Context, published topology.Published, requests []*pointRequest) {
	current := getScope(ctx)
	ctx = withScope(ctx, scope{isStrict: current.isStrict, depth: current.depth + 1})
	var batched []*pointRequest
	var tasks []*task
	for _, request := range requests {
		if request.rule.isSequential {
			request.rulePoints, request.err = s.newSequence(published, request.through).getPoints(ctx, request.rule, request.after, request.through)
			continue
		}
		// The step before the first decides its stale markers.
		steps := request.rule.listEvaluatedSteps(request.after-request.rule.interval, request.through)
		added := request.rule.newTask(request.text, steps)
		added.isOneOff = request.through <= published.GetSettledTime()
		batched, tasks = append(batched, request), append(tasks, &added)
	}
	runTasks(ctx, s.engine, published, tasks...)
	var extended []*task
	for i, evaluated := range tasks {
		// If that step has failed, the last successful one within the lookback decides.
		if request := batched[i]; len(evaluated.parts) > 0 && (isRuleFailure(evaluated.parts[0].Err) || slices.Contains(request.failedSteps, evaluated.steps.Start)) {
			evaluated.steps = request.rule.listEvaluatedSteps(request.after-max(topology.LookbackDelta, request.rule.interval), request.through)
			extended = append(extended, evaluated)
		}
	}
	runTasks(ctx, s.engine, published, extended...)
	for i, request := range batched {
		request.rulePoints, request.err = request.convertTask(tasks[i])
	}
}

// convertTask returns the requested samples, given the results of the rule's steps.
func (r *pointRequest) convertTask(evaluated *task) (points rulePoints, err error) {
	definition, steps := r.rule, evaluated.steps
	if steps.Count == 0 {
		return points, nil
	}
	points.failures = map[int64]error{}
	for _, time := range r.failedSteps {
		if time >= steps.Start && time <= steps.End() {
			points.failures[time] = errRuleResult
		}
	}
	var results []*matrix.Matrix
	for _, evaluatedPart := range evaluated.parts {
		switch {
		case evaluatedPart.Err == nil:
			results = append(results, evaluatedPart.Matrix)
		case isRuleFailure(evaluatedPart.Err):
			results, points.failures[evaluatedPart.steps.Start] = append(results, matrix.New(evaluatedPart.steps, nil)), evaluatedPart.Err
		default:
			return points, evaluatedPart.Err
		}
	}
	if definition.Until != 0 && steps.Time(steps.Count) <= r.through { // An ended rule has one more step, with no points.
		steps.Count++
		results = append(results, matrix.New(steps.Slice(steps.Count-1, steps.Count), nil))
	}
	recorded := relabelRows(definition, matrix.Concatenate(steps, results), points.failures)
	checkLimit(definition.Limit, recorded, points.failures)
	points.series = convertRows(recorded, r.after, points.failures)
	return points, nil
}

// relabelRows returns result under the rule's name and labels, in label order. A step at
// which two rows get equal labels is added to failures.
func relabelRows(definition *rule, result *matrix.Matrix, failures map[int64]error) *matrix.Matrix {
	relabeled := &matrix.Matrix{Steps: result.Steps, Labels: make([]labels.Labels, result.RowCount()), Values: result.Values, Histograms: result.Histograms}
	builder := labels.NewBuilder(labels.EmptyLabels())
	for row, source := range result.Labels {
		builder.Reset(source)
		definition.recorded.Labels.Range(func(label labels.Label) { builder.Set(label.Name, label.Value) })
		relabeled.Labels[row] = builder.Set(model.MetricNameLabel, definition.Name).Labels()
	}
	sorted := relabeled.SortRows()
	var distinctRows []int
	for row, set := range sorted.Labels {
		if row == 0 || !labels.Equal(set, sorted.Labels[row-1]) {
			distinctRows = append(distinctRows, row)
		}
	}
	if len(distinctRows) == sorted.RowCount() {
		return sorted
	}
	merged := sorted.SelectRows(distinctRows)
	for row, set := range sorted.Labels {
		next, isDistinct := slices.BinarySearch(distinctRows, row)
		for step := 0; !isDistinct && step < sorted.Steps.Count; step++ {
			switch {
			case !sorted.HasPoint(row, step):
			case merged.HasPoint(next-1, step):
				failures[sorted.Steps.Time(step)] = errRuleResult.Errorf("vector contains metrics with the same labelset after applying rule labels: %s", set)
			case sorted.Histogram(row, step) != nil:
				merged.SetHistogram(next-1, step, sorted.Histogram(row, step))
			default:
				merged.Row(next - 1)[step] = sorted.Row(row)[step]
			}
		}
	}
	return merged
}

// checkLimit adds the steps with over limit points to failures. A limit of 0 allows any number.
func checkLimit(limit int, points *matrix.Matrix, failures map[int64]error) {
	for step := 0; limit > 0 && points.RowCount() > limit && step < points.Steps.Count; step++ {
		count := 0
		for row := range points.Labels {
			if points.HasPoint(row, step) {
				count++
			}
		}
		if count > limit {
			failures[points.Steps.Time(step)] = newSeriesLimitError(limit, count)
		}
	}
}

func newSeriesLimitError(limit, count int) error {
	return errRuleResult.Errorf("exceeded limit of %d with %d series", limit, count)
}

// convertRows returns the samples of points after a time. The first missing point
// after a present one is a sample too: matrix.Absent is the stale marker. A series
// of consecutive floats shares the memory of points.
func convertRows(points *matrix.Matrix, after int64, failures map[int64]error) []summary.Series {
	timestamps, first := make([]int64, points.Steps.Count), points.Steps.CountThrough(after)
	var successfulSteps, sampleSteps []int
	for step := range timestamps {
		timestamps[step] = points.Steps.Time(step)
		if failures[timestamps[step]] == nil {
			successfulSteps = append(successfulSteps, step)
		}
	}
	converted := make([]summary.Series, 0, points.RowCount())
	for row, set := range points.Labels {
		sampleSteps = sampleSteps[:0]
		hadPoint := false
		for _, step := range successfulSteps {
			hasPoint := points.HasPoint(row, step)
			if step >= first && (hasPoint || hadPoint) {
				sampleSteps = append(sampleSteps, step)
			}
			hadPoint = hasPoint
		}
		if len(sampleSteps) == 0 {
			continue
		}
		series, from, to := summary.Series{Labels: set}, sampleSteps[0], sampleSteps[len(sampleSteps)-1]+1
		if points.Histograms == nil && to-from == len(sampleSteps) {
			series.Timestamps, series.Values = timestamps[from:to:to], points.Row(row)[from:to:to]
		} else {
			for _, step := range sampleSteps {
				appendSample(&series, timestamps[step], points.Row(row)[step], points.Histogram(row, step))
			}
		}
		converted = append(converted, series)
	}
	return converted
}
