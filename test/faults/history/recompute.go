package history

import (
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// exactPrecision is enough bits for any sum of float64 values.
const exactPrecision = 2200

var referenceEngine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1 << 30, Timeout: time.Hour, LookbackDelta: 5 * time.Minute})

// checkExpression compares the expression, bit for bit, at the steps whose windows the witnesses cover.
func (c *Checker) checkExpression(answer *parsedAnswer) {
	expression := Expressions[answer.Query.Expression]
	first := slices.IndexFunc(answer.steps, func(time int64) bool {
		if expression.Recorded != "" {
			return c.layout.RecordedSince != 0 && time >= c.layout.RecordedSince && time%WitnessWidth == 0
		}
		return time-expression.Window >= answer.steps[0]-WitnessWidth
	})
	if expression.Text == "" || first < 0 {
		return
	}
	start, end := answer.steps[first], answer.steps[len(answer.steps)-1]
	expected, err := recompute(c.layout.buildSeries(answer.visible), c.layout.expandSelectors(answer.Query, expression.Text), expression.SumBy, start, end)
	if err != nil {
		c.reportViolation(RuleRecomputation, "the reference engine failed: %v", err)
		return
	}
	c.Report.RecomputedPoints += len(expected)
	for key, value := range expected {
		if actual, found := answer.results[key]; !found || actual != value {
			c.reportViolation(RuleRecomputation, "point %v is %v (present: %t), expected %v", key, actual, found, value)
		}
	}
	for key, actual := range answer.results {
		if _, found := expected[key]; !found && key.time >= start {
			c.reportViolation(RuleRecomputation, "point %v is %v, expected none", key, actual)
		}
	}
}

func (l Layout) buildSeries(samples []visibleSample) []promql.Series {
	var series []promql.Series
	indexes := map[[4]int]int{}
	for _, sample := range samples {
		key := [4]int{sample.Host, sample.Metric, sample.Shard, getPod(sample.Scrape)}
		index, found := indexes[key]
		if !found {
			index, indexes[key] = len(series), len(series)
			series = append(series, promql.Series{Metric: l.GetLabels(sample.Sample)})
		}
		series[index].Floats = append(series[index].Floats, promql.FPoint{T: l.GetTimestamp(sample.Scrape), F: sample.GetValue(sample.variant)})
	}
	return series
}

// recompute evaluates text with Prometheus's engine, then sums exactly by the label sumBy if it is set.
func recompute(series []promql.Series, text, sumBy string, start, end int64) (map[point]float64, error) {
	queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return &seriesSet{remaining: series, selector: matchers}
		},
	}}
	ctx := context.Background()
	query, err := referenceEngine.NewRangeQuery(ctx, queryable, nil, text, time.UnixMilli(start), time.UnixMilli(end), WitnessWidth*time.Millisecond)
	if err != nil {
		return nil, err
	}
	defer query.Close()
	rows, err := query.Exec(ctx).Matrix()
	sums := map[point]*big.Float{}
	for _, row := range rows {
		metric := model.Metric{}
		row.Metric.Range(func(label labels.Label) {
			if sumBy == "" || label.Name == sumBy {
				metric[model.LabelName(label.Name)] = model.LabelValue(label.Value)
			}
		})
		printed := metric.String()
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
