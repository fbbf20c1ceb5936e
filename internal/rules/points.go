package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/budget"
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
	// text is the rule's text, or that of restriction, which is nil or selects some of its series.
	text           string
	restriction    parser.Expr
	after, through int64
	// failedSteps holds the times at which the rule has failed, though its restriction may not.
	failedSteps []int64
	// maxBytes, unless it is 0, fails the request with errBatchTooLarge once bytes, the size of its points, exceeds it.
	maxBytes, bytes int64

	rulePoints
	// err is set if the points could not be determined.
	err error
}

var errBatchTooLarge = budget.ErrExhausted.Errorf("the points of a recording rule exceed the memory of one batch")

// listEvaluatedSteps returns the rule's steps in (after, through].
func (r *rule) listEvaluatedSteps(after, through int64) matrix.Steps {
	return listSteps(max(after, r.Since), min(through, cmp.Or(r.Until, through)), r.interval)
}

// clampToLastStep limits a time to Until, unless the rule has no sample after it.
func (r *rule) clampToLastStep(time int64) int64 {
	if r.Until != 0 && time < r.recorded.EndTime {
		return min(time, r.Until)
	}
	return time
}

// computePoints answers the requests at one epoch. The result is a function of
// the epoch's samples, and the same however a time range is split into requests.
// memory grows with the points as they are computed.
func (s *Service) computePoints(ctx context.Context, published topology.Published, requests []*pointRequest, memory *budget.Reservation) {
	current := getScope(ctx)
	ctx = withScope(ctx, scope{isStrict: current.isStrict, depth: current.depth + 1})
	var batched []*pointRequest
	var tasks []*task
	for _, request := range requests {
		if request.rule.isSequential {
			request.rulePoints, request.err = s.newSequence(published, request.through).getPoints(ctx, request.rule, request.after, request.through)
			request.err = cmp.Or(request.err, memory.Grow(estimateBytes(request.series)))
			continue
		}
		// The step before the first decides its stale markers.
		steps := request.rule.listEvaluatedSteps(request.rule.clampToLastStep(request.after)-request.rule.interval, request.through)
		added := request.rule.newTask(request.text, steps)
		added.isOneOff = request.through <= published.GetSettledTime()
		added.compact = func(evaluated *part) error { return request.compactPart(evaluated, memory) }
		batched, tasks = append(batched, request), append(tasks, &added)
	}
	s.runPointTasks(ctx, published, batched, tasks)
	var extendedRequests []*pointRequest
	var extended []*task
	for i, evaluated := range tasks {
		// If that step has failed, the last successful one within the lookback decides.
		if request := batched[i]; len(evaluated.parts) > 0 && evaluated.parts[0].hasFailedFirstStep() {
			request.bytes = 0
			evaluated.steps = request.rule.listEvaluatedSteps(request.rule.clampToLastStep(request.after)-max(topology.LookbackDelta, request.rule.interval), request.through)
			extendedRequests, extended = append(extendedRequests, request), append(extended, evaluated)
		}
	}
	s.runPointTasks(ctx, published, extendedRequests, extended)
	for i, request := range batched {
		request.rulePoints, request.err = request.convertTask(tasks[i])
	}
}

// runPointTasks evaluates tasks, which are parallel to requests.
func (s *Service) runPointTasks(ctx context.Context, published topology.Published, requests []*pointRequest, tasks []*task) {
	var batched []*task
	for i, pending := range tasks {
		if len(requests[i].rule.listRetainedSamples(pending.steps.Start)) > 0 {
			s.runRetainingTask(ctx, published, requests[i], pending)
		} else {
			batched = append(batched, pending)
		}
	}
	runTasks(ctx, s.engine, published, batched...)
}

// partPoints is the output of a rule in one part of a task, as if the rule had no earlier step.
type partPoints struct {
	rulePoints
	// successfulTimes has the time of each step that has not failed, and lastRows the series with a point at the last of them.
	successfulTimes []int64
	lastRows        []labels.Labels
}

func (p part) hasFailedFirstStep() bool {
	return isRuleFailure(p.Err) || p.points != nil && p.points.failures[p.steps.Start] != nil
}

// compactPart replaces the matrix of a part by its samples, and reserves them. With short-lived
// rows they are far smaller than the matrix, and that than a matrix of all steps.
func (r *pointRequest) compactPart(evaluated *part, memory *budget.Reservation) error {
	evaluated.points, evaluated.Matrix = r.convertPart(evaluated.Matrix), matrix.New(evaluated.steps, nil)
	bytes := estimateBytes(evaluated.points.series)
	if r.bytes += bytes; r.maxBytes > 0 && r.bytes > r.maxBytes {
		return errBatchTooLarge
	}
	return memory.Grow(bytes)
}

func (r *pointRequest) convertPart(result *matrix.Matrix) *partPoints {
	failures := map[int64]error{}
	for _, time := range r.failedSteps {
		if time >= result.Steps.Start && time <= result.Steps.End() {
			failures[time] = errRuleResult
		}
	}
	recorded := relabelRows(r.rule, result, failures)
	checkLimit(r.rule.Limit, recorded, failures)
	return convertRows(recorded, r.after, failures)
}

// convertTask returns the requested samples, given the results of the rule's steps.
func (r *pointRequest) convertTask(evaluated *task) (points rulePoints, err error) {
	steps := evaluated.steps
	if steps.Count == 0 {
		return points, nil
	}
	var parts []*partPoints
	for _, evaluatedPart := range evaluated.parts {
		switch {
		case isRuleFailure(evaluatedPart.Err):
			parts = append(parts, &partPoints{rulePoints: rulePoints{failures: map[int64]error{evaluatedPart.steps.Start: evaluatedPart.Err}}})
		case evaluatedPart.Err != nil:
			return points, evaluatedPart.Err
		case evaluatedPart.points == nil:
			parts = append(parts, r.convertPart(evaluatedPart.Matrix))
		default:
			parts = append(parts, evaluatedPart.points)
		}
	}
	if endTime := r.rule.recorded.EndTime; r.rule.Until != 0 && endTime <= r.through { // An ended rule has one more step, with no points.
		parts = append(parts, &partPoints{successfulTimes: []int64{endTime}})
	}
	return joinParts(parts, r.after), nil
}

// joinParts adds the stale markers, after a time, of the series that end between two parts.
func joinParts(parts []*partPoints, after int64) rulePoints {
	if len(parts) == 1 {
		return parts[0].rulePoints
	}
	joined, indexes := rulePoints{failures: map[int64]error{}}, map[labels.Labels]int{}
	getSeries := func(set labels.Labels) *summary.Series {
		index, found := indexes[set]
		if !found {
			index, joined.series = len(joined.series), append(joined.series, summary.Series{Labels: set})
			indexes[set] = index
		}
		return &joined.series[index]
	}
	var lastRows []labels.Labels
	for _, next := range parts {
		maps.Copy(joined.failures, next.failures)
		if len(next.successfulTimes) == 0 {
			continue
		}
		for _, set := range lastRows {
			time := next.successfulTimes[0]
			index, found := slices.BinarySearchFunc(next.series, set, func(series summary.Series, set labels.Labels) int { return labels.Compare(series.Labels, set) })
			if time > after && (!found || next.series[index].Timestamps[0] != time) {
				appendSample(getSeries(set), time, matrix.Absent, nil)
			}
		}
		for _, series := range next.series {
			target := getSeries(series.Labels)
			for i, time := range series.Timestamps {
				appendSample(target, time, series.Values[i], getHistogram(series, i))
			}
		}
		lastRows = next.lastRows
	}
	slices.SortFunc(joined.series, func(a, b summary.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return joined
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
// after a present one is a sample too: matrix.Absent is the stale marker. Unless most
// points are missing, a series of consecutive floats shares the memory of points.
func convertRows(points *matrix.Matrix, after int64, failures map[int64]error) *partPoints {
	converted, floatCount := &partPoints{rulePoints: rulePoints{make([]summary.Series, 0, points.RowCount()), failures}}, 0
	for _, value := range points.Values {
		if !matrix.IsAbsent(value) {
			floatCount++
		}
	}
	sharesMemory := points.Histograms == nil && 2*floatCount >= len(points.Values)
	timestamps, first := make([]int64, points.Steps.Count), points.Steps.CountThrough(after)
	var successfulSteps, sampleSteps []int
	for step := range timestamps {
		timestamps[step] = points.Steps.Time(step)
		if failures[timestamps[step]] == nil {
			successfulSteps, converted.successfulTimes = append(successfulSteps, step), append(converted.successfulTimes, timestamps[step])
		}
	}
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
		if hadPoint {
			converted.lastRows = append(converted.lastRows, set)
		}
		if len(sampleSteps) == 0 {
			continue
		}
		series, from, to := summary.Series{Labels: set}, sampleSteps[0], sampleSteps[len(sampleSteps)-1]+1
		if sharesMemory && to-from == len(sampleSteps) {
			series.Timestamps, series.Values = timestamps[from:to:to], points.Row(row)[from:to:to]
		} else {
			for _, step := range sampleSteps {
				appendSample(&series, timestamps[step], points.Row(row)[step], points.Histogram(row, step))
			}
		}
		converted.series = append(converted.series, series)
	}
	return converted
}
