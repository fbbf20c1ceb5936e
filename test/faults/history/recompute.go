package history

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// exactPrecision is enough bits for any sum of float64 values.
const exactPrecision = 2200

var referenceEngine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1 << 30, Timeout: time.Hour, LookbackDelta: 5 * time.Minute})

// checkExpression compares the expression with a recomputation over answer.visible, at the steps
// for which isCovered reports that those are all the samples of the window.
func (c *Checker) checkExpression(answer *parsedAnswer, isCovered func(time int64) bool) {
	expression := Expressions[answer.Query.Expression]
	steps := slices.DeleteFunc(slices.Clone(answer.steps), func(time int64) bool {
		hasRecordedPoint := c.layout.RecordedSince != 0 && time >= c.layout.RecordedSince && time%WitnessWidth == 0
		return !isCovered(time) || (expression.Recorded != "" && !hasRecordedPoint)
	})
	if expression.Text == "" || len(steps) == 0 {
		return
	}
	expected, tolerance, err := c.layout.recomputeExpression(answer, steps)
	if err != nil {
		c.reportViolation(RuleRecomputation, "the reference engine failed: %v", err)
		return
	}
	maps.DeleteFunc(expected, func(key point, _ float64) bool { return !slices.Contains(steps, key.time) })
	c.Report.RecomputedPoints += len(expected)
	for key, value := range expected {
		if actual, found := answer.results[key]; !found || (actual != value && !(math.Abs(actual-value) <= tolerance*value)) {
			c.reportViolation(RuleRecomputation, "point %v is %v (present: %t), expected %v", key, actual, found, value)
		}
	}
	for key, actual := range answer.results {
		if _, found := expected[key]; !found && slices.Contains(steps, key.time) {
			c.reportViolation(RuleRecomputation, "point %v is %v, expected none", key, actual)
		}
	}
}

// recomputeExpression returns the points at steps, and perhaps between them, with their relative tolerance.
func (l Layout) recomputeExpression(answer *parsedAnswer, steps []int64) (expected map[point]float64, tolerance float64, err error) {
	expression := Expressions[answer.Query.Expression]
	if expression.Quantile != 0 {
		return l.recomputeQuantiles(answer.visible, expression, steps), maxQuantileError, nil
	}
	expression.Text = l.expandSelectors(answer.Query, expression.Text)
	expected, err = recompute(l.buildSeries(answer.visible), expression, steps[0], steps[len(steps)-1], answer.Query.GetStep())
	return expected, 0, err
}

// recomputeQuantiles returns the sample of rank floor(q * (n - 1)) of each service's $left.
func (l Layout) recomputeQuantiles(samples []visibleSample, expression Expression, steps []int64) map[point]float64 {
	points := map[point]float64{}
	for _, time := range steps {
		valuesByService := map[int][]float64{}
		for _, sample := range samples {
			if timestamp := l.GetTimestamp(sample.Scrape); sample.Metric == 0 && timestamp > time-expression.Window && timestamp <= time {
				service := sample.Host / HostsPerService
				valuesByService[service] = append(valuesByService[service], l.GetValue(sample.Sample, sample.variant))
			}
		}
		for service, values := range valuesByService {
			slices.Sort(values)
			points[point{fmt.Sprintf(`{service="%d"}`, service), time}] = values[int(expression.Quantile*float64(len(values)-1))]
		}
	}
	return points
}

func (l Layout) buildSeries(samples []visibleSample) []promql.Series {
	var series []promql.Series
	indexes := map[seriesKey]int{}
	for _, sample := range samples {
		key := sample.getSeriesKey()
		index, found := indexes[key]
		if !found {
			index, indexes[key] = len(series), len(series)
			series = append(series, promql.Series{Metric: l.GetLabels(sample.Sample)})
		}
		series[index].Floats = append(series[index].Floats, promql.FPoint{T: l.GetTimestamp(sample.Scrape), F: l.GetValue(sample.Sample, sample.variant)})
	}
	return series
}

// recompute evaluates the Text of expression with Prometheus's engine, then applies its SumBy or TopCount.
func recompute(series []promql.Series, expression Expression, start, end, step int64) (map[point]float64, error) {
	queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return &seriesSet{remaining: series, selector: matchers}
		},
	}}
	ctx := context.Background()
	query, err := referenceEngine.NewRangeQuery(ctx, queryable, nil, expression.Text, time.UnixMilli(start), time.UnixMilli(end), time.Duration(step)*time.Millisecond)
	if err != nil {
		return nil, err
	}
	defer query.Close()
	rows, err := query.Exec(ctx).Matrix()
	if expression.TopCount != 0 {
		return selectTopPoints(rows, expression.TopCount), err
	}
	sums := map[point]*big.Float{}
	for _, row := range rows {
		if expression.SumBy != "" {
			row.Metric = row.Metric.MatchLabels(true, expression.SumBy)
		}
		printed := toMetric(row.Metric).String()
		for _, sample := range row.Floats {
			key := point{printed, sample.T}
			if sums[key] == nil {
				sums[key] = new(big.Float).SetPrec(exactPrecision)
			}
			sums[key].Add(sums[key], big.NewFloat(sample.F))
		}
	}
	points := make(map[point]float64, len(sums))
	for key, sum := range sums {
		points[key], _ = sum.Float64()
	}
	return points, err
}

// selectTopPoints keeps the count largest points of each step. The lower label set wins a tie.
func selectTopPoints(rows promql.Matrix, count int) map[point]float64 {
	samplesByTime := map[int64]promql.Vector{}
	for _, row := range rows {
		for _, sample := range row.Floats {
			samplesByTime[sample.T] = append(samplesByTime[sample.T], promql.Sample{Metric: row.Metric, F: sample.F})
		}
	}
	points := map[point]float64{}
	for time, samples := range samplesByTime {
		slices.SortFunc(samples, func(a, b promql.Sample) int { return cmp.Or(cmp.Compare(b.F, a.F), labels.Compare(a.Metric, b.Metric)) })
		for _, sample := range samples[:min(count, len(samples))] {
			points[point{toMetric(sample.Metric).String(), time}] = sample.F
		}
	}
	return points
}

// seriesSet iterates over the series that match selector.
type seriesSet struct {
	remaining []promql.Series
	selector  labels.Selector
	current   promql.Series
}

func (s *seriesSet) Next() bool {
	for len(s.remaining) > 0 {
		if s.current, s.remaining = s.remaining[0], s.remaining[1:]; s.selector.Matches(s.current.Metric) {
			return true
		}
	}
	return false
}

func (s *seriesSet) At() storage.Series                { return promql.NewStorageSeries(s.current) }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
