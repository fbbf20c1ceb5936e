package rules

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// pointRequest asks for the points of one recorded name at the times in (after, through].
type pointRequest struct {
	recording      *recording
	after, through int64

	// series holds the points and stale markers, in label order.
	series []summary.Series
	// err is set if the points could not be determined.
	err error
	// ruleErrors holds the last error of each rule. As in Prometheus, a step whose
	// expression fails has no points.
	ruleErrors map[*rule]error
}

// maxChainLength bounds the recording rules that one evaluation passes through.
const maxChainLength = 100

// chain is the context value of the evaluation of a recording rule.
type chain struct {
	// reader is nil if the rule has no HiddenNames.
	reader *rule
	length int
}

func getChain(ctx context.Context) chain {
	current, _ := ctx.Value(chain{}).(chain)
	return current
}

// computePoints answers the requests at one epoch. The result is a function of
// the epoch's samples, and the same however a time range is split into requests.
func (s *Service) computePoints(ctx context.Context, published topology.Published, requests []*pointRequest) {
	batches, tasksByRequest := map[*rule][]*task{}, make([][]*task, len(requests))
	for i, request := range requests {
		for _, member := range request.recording.rules {
			var reader *rule
			if len(member.HiddenNames) > 0 {
				reader = member
			}
			// The step before the first decides its stale markers.
			steps := listSteps(max(request.after-member.interval, member.Since), min(request.through, cmp.Or(member.Until, request.through)), member.interval)
			added := &task{rule: member, steps: steps}
			tasksByRequest[i], batches[reader] = append(tasksByRequest[i], added), append(batches[reader], added)
		}
	}
	for reader, tasks := range batches {
		runTasks(context.WithValue(ctx, chain{}, chain{reader, getChain(ctx).length + 1}), s.engine, published, tasks)
	}
	for i, request := range requests {
		request.ruleErrors = map[*rule]error{}
		for _, evaluated := range tasksByRequest[i] {
			request.series = mergeSeries(request.series, request.convertTask(evaluated))
		}
	}
}

// convertTask returns the points of one rule, with a stale marker at the first
// step at which a series is missing.
func (r *pointRequest) convertTask(evaluated *task) []summary.Series {
	definition := evaluated.rule
	if evaluated.steps.Count == 0 {
		return nil
	}
	steps := evaluated.steps
	steps.Count = min(steps.Count+1, listSteps(steps.Start-1, r.through, steps.Interval).Count) // An ended rule has one more step, with no points.
	points := matrix.New(steps, nil)
	rowIndexes := map[string]int{}
	for _, part := range evaluated.parts {
		err := part.Err
		if err == nil {
			err = copyRecordedRows(definition, part.Matrix, points, rowIndexes)
		}
		if err != nil {
			r.ruleErrors[definition] = err
			if _, kind := errid.From(err); kind != errid.Execution && kind != errid.Invalid {
				r.err = err
			}
		}
	}
	return convertRows(points.SortRows(), r.after)
}

// copyRecordedRows copies result into points, under the rule's name and labels.
// It leaves a step empty if that step breaks the limit or has equal label sets.
func copyRecordedRows(definition *rule, result, points *matrix.Matrix, rowIndexes map[string]int) (err error) {
	offset := points.Steps.CountThrough(result.Steps.Start - 1)
	counts, isInvalid := make([]int, result.Steps.Count), map[int]bool{}
	builder := labels.NewBuilder(labels.EmptyLabels())
	var key []byte
	for row, source := range result.Labels {
		builder.Reset(source)
		for name, value := range definition.Labels {
			builder.Set(name, value)
		}
		set := builder.Set(model.MetricNameLabel, definition.Name).Labels()
		key = set.Bytes(key)
		target, found := rowIndexes[string(key)]
		if !found {
			target, rowIndexes[string(key)] = points.RowCount(), points.RowCount()
			points.AppendRow(set)
		}
		for step, value := range result.Row(row) {
			if !result.HasPoint(row, step) {
				continue
			}
			if counts[step]++; points.HasPoint(target, offset+step) {
				isInvalid[step], err = true, errRuleResult.Errorf("vector contains metrics with the same labelset after applying rule labels: %s", set)
			} else if definition.Limit > 0 && counts[step] > definition.Limit {
				isInvalid[step], err = true, errRuleResult.Errorf("exceeded limit of %d with %d series", definition.Limit, counts[step])
			}
			if points.Row(target)[offset+step] = value; result.Histogram(row, step) != nil {
				points.SetHistogram(target, offset+step, result.Histogram(row, step))
			}
		}
	}
	for step := range isInvalid {
		for row := range points.Labels {
			if points.Row(row)[offset+step] = matrix.Absent; points.Histograms != nil {
				points.SetHistogram(row, offset+step, nil)
			}
		}
	}
	return err
}

// convertRows returns the samples of points after a time. The first missing point
// after a present one is a sample too: matrix.Absent is the stale marker.
func convertRows(points *matrix.Matrix, after int64) (converted []summary.Series) {
	first := points.Steps.CountThrough(after)
	for row, set := range points.Labels {
		series := summary.Series{Labels: set, Timestamps: make([]int64, 0, points.Steps.Count-first), Values: make([]float64, 0, points.Steps.Count-first)}
		for step := first; step < points.Steps.Count; step++ {
			if points.HasPoint(row, step) || step > 0 && points.HasPoint(row, step-1) {
				appendSample(&series, points.Steps.Time(step), points.Row(row)[step], points.Histogram(row, step))
			}
		}
		if len(series.Timestamps) > 0 {
			converted = append(converted, series)
		}
	}
	return converted
}

func appendSample(series *summary.Series, timestamp int64, value float64, point *histogram.FloatHistogram) {
	if point != nil {
		if value = 0; series.Histograms == nil {
			series.Histograms = make([]*histogram.FloatHistogram, len(series.Timestamps), len(series.Timestamps)+1)
		}
	}
	if series.Histograms != nil {
		series.Histograms = append(series.Histograms, point)
	}
	series.Timestamps, series.Values = append(series.Timestamps, timestamp), append(series.Values, value)
}

func getHistogram(series summary.Series, index int) *histogram.FloatHistogram {
	if series.Histograms == nil {
		return nil
	}
	return series.Histograms[index]
}

// mergeSeries merges two lists in label order, and modifies neither.
func mergeSeries(first, second []summary.Series) []summary.Series {
	merged := make([]summary.Series, 0, max(len(first), len(second)))
	for len(first) > 0 && len(second) > 0 {
		switch order := labels.Compare(first[0].Labels, second[0].Labels); {
		case order < 0:
			merged, first = append(merged, first[0]), first[1:]
		case order > 0:
			merged, second = append(merged, second[0]), second[1:]
		default:
			merged, first, second = append(merged, mergeSamples(first[0], second[0])), first[1:], second[1:]
		}
	}
	return append(append(merged, first...), second...)
}

// mergeSamples keeps, at a timestamp that both have, the sample of first unless that is a stale marker.
func mergeSamples(first, second summary.Series) summary.Series {
	capacity := len(first.Timestamps) + len(second.Timestamps)
	merged := summary.Series{Labels: first.Labels, Timestamps: make([]int64, 0, capacity), Values: make([]float64, 0, capacity)}
	for i, j := 0, 0; i < len(first.Timestamps) || j < len(second.Timestamps); {
		hasFirst := i < len(first.Timestamps) && (j == len(second.Timestamps) || first.Timestamps[i] <= second.Timestamps[j])
		hasSecond := j < len(second.Timestamps) && (!hasFirst || first.Timestamps[i] == second.Timestamps[j])
		source, index := first, i
		if !hasFirst || hasSecond && getHistogram(first, i) == nil && matrix.IsAbsent(first.Values[i]) {
			source, index = second, j
		}
		if appendSample(&merged, source.Timestamps[index], source.Values[index], getHistogram(source, index)); hasFirst {
			i++
		}
		if hasSecond {
			j++
		}
	}
	return merged
}

// filterSeries returns the series that match all matchers of any of the sets, or all if there is no set.
func filterSeries(series []summary.Series, matcherSets [][]*labels.Matcher) (selected []summary.Series) {
	for _, candidate := range series {
		if matchesAny(matcherSets, candidate.Labels.Get) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func matchesAny(matcherSets [][]*labels.Matcher, getValue func(name string) string) bool {
	return len(matcherSets) == 0 || slices.ContainsFunc(matcherSets, func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(getValue(m.Name)) })
	})
}
