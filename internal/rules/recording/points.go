package recording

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
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// pointRequest asks for the points of a rule in (after, through].
type pointRequest struct {
	rule *ruleset.Rule
	// text is the rule's text, or that of restriction, which is nil or selects some of its series.
	text           string
	restriction    parser.Expr
	after, through int64
	// failedSteps holds the times at which the rule has failed, though its restriction may not.
	failedSteps []int64
	// maxBytes, unless it is 0, fails the request with errBatchTooLarge once bytes, the size of its points, exceeds it.
	maxBytes, bytes int64
	// isMaintained evaluates the steps as a client's query, from tiles, since its next refresh needs most of them again.
	isMaintained bool

	ruleeval.RulePoints
	// err is set if the points could not be determined.
	err error
}

var errBatchTooLarge = budget.ErrExhausted.Errorf("the points of a recording rule exceed the memory of one batch")

// computePoints answers the requests at one epoch. The result is a function of
// the epoch's samples, and the same however a time range is split into requests.
// memory grows with the points as they are computed.
func (s *Service) computePoints(ctx context.Context, published topology.Published, requests []*pointRequest, memory *budget.Reservation) {
	current := ruleeval.GetScope(ctx)
	ctx = ruleeval.WithScope(ctx, ruleeval.Scope{IsStrict: current.IsStrict, Depth: current.Depth + 1})
	var batched []*pointRequest
	var tasks []*ruleeval.Task
	for _, request := range requests {
		if request.rule.IsSequential {
			request.RulePoints, request.err = s.newSequence(published, request.through).getPoints(ctx, request.rule, request.after, request.through)
			request.err = cmp.Or(request.err, memory.Grow(ruleeval.EstimateBytes(request.Series)))
			continue
		}
		// The step before the first decides its stale markers.
		steps := request.rule.ListEvaluatedSteps(request.rule.ClampToLastStep(request.after)-request.rule.StepInterval, request.through)
		added := ruleeval.NewTask(request.rule, request.text, steps)
		added.IsOneOff = request.through <= published.GetSettledTime()
		added.Compact = func(evaluated *ruleeval.Part) error { return request.compactPart(evaluated, memory) }
		batched, tasks = append(batched, request), append(tasks, &added)
	}
	s.runPointTasks(ctx, published, batched, tasks)
	var extendedRequests []*pointRequest
	var extended []*ruleeval.Task
	for i, evaluated := range tasks {
		// If that step has failed, the last successful one within the lookback decides.
		if request := batched[i]; len(evaluated.Parts) > 0 && evaluated.Parts[0].HasFailedFirstStep() {
			request.bytes = 0
			evaluated.Steps = request.rule.ListEvaluatedSteps(request.rule.ClampToLastStep(request.after)-max(topology.LookbackDelta, request.rule.StepInterval), request.through)
			extendedRequests, extended = append(extendedRequests, request), append(extended, evaluated)
		}
	}
	s.runPointTasks(ctx, published, extendedRequests, extended)
	for i, request := range batched {
		request.RulePoints, request.err = request.convertTask(tasks[i])
	}
}

// runPointTasks evaluates tasks, which are parallel to requests.
func (s *Service) runPointTasks(ctx context.Context, published topology.Published, requests []*pointRequest, tasks []*ruleeval.Task) {
	var batched []*ruleeval.Task
	for i, pending := range tasks {
		if len(requests[i].rule.ListRetainedSamples(pending.Steps.Start)) > 0 || getPreview(ctx).findHiddenID(requests[i].rule, pending.Steps.End()) != 0 {
			s.runRetainingTask(ctx, published, requests[i], pending)
		} else if requests[i].isMaintained {
			ruleeval.RunTasks(ctx, clientEngine{s.Engine}, published, pending)
		} else {
			batched = append(batched, pending)
		}
	}
	ruleeval.RunTasks(ctx, s.Engine, published, batched...)
}

// compactPart replaces the matrix of a part by its samples, and reserves them. With short-lived
// rows they are far smaller than the matrix, and that than a matrix of all steps.
func (r *pointRequest) compactPart(evaluated *ruleeval.Part, memory *budget.Reservation) error {
	evaluated.Points, evaluated.Matrix = r.convertPart(evaluated.Matrix), matrix.New(evaluated.Steps, nil)
	bytes := ruleeval.EstimateBytes(evaluated.Points.Series)
	if r.bytes += bytes; r.maxBytes > 0 && r.bytes > r.maxBytes {
		return errBatchTooLarge
	}
	return memory.Grow(bytes)
}

func (r *pointRequest) convertPart(result *matrix.Matrix) *ruleeval.PartPoints {
	failures := map[int64]error{}
	for _, time := range r.failedSteps {
		if time >= result.Steps.Start && time <= result.Steps.End() {
			failures[time] = ruleeval.ErrRuleResult
		}
	}
	recorded := relabelRows(r.rule, result, failures)
	checkLimit(r.rule.Limit, recorded, failures)
	return convertRows(recorded, r.after, failures)
}

// convertTask returns the requested samples, given the results of the rule's steps.
func (r *pointRequest) convertTask(evaluated *ruleeval.Task) (points ruleeval.RulePoints, err error) {
	steps := evaluated.Steps
	if steps.Count == 0 {
		return points, nil
	}
	var parts []*ruleeval.PartPoints
	for _, evaluatedPart := range evaluated.Parts {
		switch {
		case ruleeval.IsRuleFailure(evaluatedPart.Err):
			parts = append(parts, &ruleeval.PartPoints{RulePoints: ruleeval.RulePoints{Failures: map[int64]error{evaluatedPart.Steps.Start: evaluatedPart.Err}}})
		case evaluatedPart.Err != nil:
			return points, evaluatedPart.Err
		case evaluatedPart.Points == nil:
			parts = append(parts, r.convertPart(evaluatedPart.Matrix))
		default:
			parts = append(parts, evaluatedPart.Points)
		}
	}
	if endTime := r.rule.Recorded.EndTime; r.rule.Until != 0 && endTime <= r.through { // An ended rule has one more step, with no points.
		parts = append(parts, &ruleeval.PartPoints{SuccessfulTimes: []int64{endTime}})
	}
	return joinParts(parts, r.after), nil
}

// joinParts adds the stale markers, after a time, of the series that end between two parts.
func joinParts(parts []*ruleeval.PartPoints, after int64) ruleeval.RulePoints {
	if len(parts) == 1 {
		return parts[0].RulePoints
	}
	joined, indexes := ruleeval.RulePoints{Failures: map[int64]error{}}, map[labels.Labels]int{}
	getSeries := func(set labels.Labels) *summary.Series {
		index, found := indexes[set]
		if !found {
			index, joined.Series = len(joined.Series), append(joined.Series, summary.Series{Labels: set})
			indexes[set] = index
		}
		return &joined.Series[index]
	}
	var lastRows []labels.Labels
	for _, next := range parts {
		maps.Copy(joined.Failures, next.Failures)
		if len(next.SuccessfulTimes) == 0 {
			continue
		}
		for _, set := range lastRows {
			time := next.SuccessfulTimes[0]
			index, found := slices.BinarySearchFunc(next.Series, set, func(series summary.Series, set labels.Labels) int { return labels.Compare(series.Labels, set) })
			if time > after && (!found || next.Series[index].Timestamps[0] != time) {
				ruleeval.AppendSample(getSeries(set), time, matrix.Absent, nil)
			}
		}
		for _, series := range next.Series {
			target := getSeries(series.Labels)
			for i, time := range series.Timestamps {
				ruleeval.AppendSample(target, time, series.Values[i], ruleeval.GetHistogram(series, i))
			}
		}
		lastRows = next.LastRows
	}
	slices.SortFunc(joined.Series, func(a, b summary.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return joined
}

// relabelRows returns result under the rule's name and labels, in label order. A step at
// which two rows get equal labels is added to failures.
func relabelRows(definition *ruleset.Rule, result *matrix.Matrix, failures map[int64]error) *matrix.Matrix {
	relabeled := &matrix.Matrix{Steps: result.Steps, Labels: make([]labels.Labels, result.RowCount()), Values: result.Values, Histograms: result.Histograms}
	builder := labels.NewBuilder(labels.EmptyLabels())
	for row, source := range result.Labels {
		builder.Reset(source)
		definition.Recorded.Labels.Range(func(label labels.Label) { builder.Set(label.Name, label.Value) })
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
				failures[sorted.Steps.Time(step)] = ruleeval.ErrRuleResult.Errorf("vector contains metrics with the same labelset after applying rule labels: %s", set)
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
	return ruleeval.ErrRuleResult.Errorf("exceeded limit of %d with %d series", limit, count)
}

// convertRows returns the samples of points after a time. The first missing point
// after a present one is a sample too: matrix.Absent is the stale marker. Unless most
// points are missing, a series of consecutive floats shares the memory of points.
func convertRows(points *matrix.Matrix, after int64, failures map[int64]error) *ruleeval.PartPoints {
	converted, floatCount := &ruleeval.PartPoints{RulePoints: ruleeval.RulePoints{Series: make([]summary.Series, 0, points.RowCount()), Failures: failures}}, 0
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
			successfulSteps, converted.SuccessfulTimes = append(successfulSteps, step), append(converted.SuccessfulTimes, timestamps[step])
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
			converted.LastRows = append(converted.LastRows, set)
		}
		if len(sampleSteps) == 0 {
			continue
		}
		series, from, to := summary.Series{Labels: set}, sampleSteps[0], sampleSteps[len(sampleSteps)-1]+1
		if sharesMemory && to-from == len(sampleSteps) {
			series.Timestamps, series.Values = timestamps[from:to:to], points.Row(row)[from:to:to]
		} else {
			for _, step := range sampleSteps {
				ruleeval.AppendSample(&series, timestamps[step], points.Row(row)[step], points.Histogram(row, step))
			}
		}
		converted.Series = append(converted.Series, series)
	}
	return converted
}
