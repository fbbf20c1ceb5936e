package checker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/loadgen/fleet"
)

// evaluate returns the expected rows of the check's groups and steps.
func (c *Checker) evaluate(ctx context.Context, k *check) (promql.Matrix, error) {
	if k.pooled != nil {
		return k.evaluatePooledQuantile(), nil
	}
	return evaluation{checker: c, check: k, start: k.start, end: k.end, step: k.answer.Step}.evaluateExpression(ctx, k.expression)
}

// evaluation is a range query over the scrapes of a check: its own query, or a recording rule.
type evaluation struct {
	checker          *Checker
	check            *check
	start, end, step int64
	// inherited restricts every selector.
	inherited []*labels.Matcher
}

func (e evaluation) evaluateExpression(ctx context.Context, expression parser.Expr) (promql.Matrix, error) {
	if err := e.checkRankings(ctx, expression); err != nil {
		return nil, err
	}
	return e.runQuery(ctx, expression.String())
}

// checkRankings returns ErrUnsupported if a topk or bottomk drops a row, since it may then have
// broken a tie. Joins use a grouped topk only as a guard against duplicates.
func (e evaluation) checkRankings(ctx context.Context, expression parser.Expr) (err error) {
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		ranking, ok := node.(*parser.AggregateExpr)
		if !ok || !isRanking(ranking) {
			return nil
		}
		count := &parser.AggregateExpr{Op: parser.COUNT, Expr: ranking.Expr, Grouping: ranking.Grouping, Without: ranking.Without}
		var excess promql.Matrix
		excess, err = e.runQuery(ctx, fmt.Sprintf("%s > (%s)", count, ranking.Param))
		if len(excess) > 0 {
			err = fmt.Errorf("%w: grouped topk that drops rows", ErrUnsupported)
		}
		return err
	})
	return err
}

func (e evaluation) runQuery(ctx context.Context, text string) (promql.Matrix, error) {
	queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return e.selectSeriesSet(ctx, hints, slices.Concat(matchers, e.inherited))
		},
	}}
	query, err := e.checker.engine.NewRangeQuery(ctx, queryable, nil, text, time.UnixMilli(e.start), time.UnixMilli(e.end), time.Duration(e.step)*time.Millisecond)
	if err != nil {
		return nil, err
	}
	// The query is not closed, because that would recycle the points of the returned matrix.
	return query.Exec(ctx).Matrix()
}

func (e evaluation) selectSeriesSet(ctx context.Context, hints *storage.SelectHints, matchers []*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{index: -1}
	for _, series := range e.check.selectSeries(e.checker.fleet.NewSelector(matchers)) {
		set.series = append(set.series, generatedSeries{&series})
	}
	// planQuery has verified that every selector has a metric name.
	name := matchers[slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel })].Value
	for _, rule := range e.checker.listRules(name, matchers) {
		recorded, err := e.selectRecorded(ctx, rule, hints, matchers)
		if err != nil {
			return storage.ErrSeriesSet(err)
		}
		set.series = append(set.series, recorded...)
	}
	return set
}

func (k *check) selectSeries(selector *fleet.Selector) []fleet.Series {
	var series []fleet.Series
	for _, t := range k.scrapes {
		if selector.CountSeries(t.target) > 0 {
			series = selector.AppendSeries(series, t.scrapes)
		}
	}
	return series
}

// evaluatePooledQuantile returns, per group and step, the sample of rank floor(q * (n - 1)).
func (k *check) evaluatePooledQuantile() promql.Matrix {
	window := k.expression.(*parser.MatrixSelector)
	offset := window.VectorSelector.(*parser.VectorSelector).OriginalOffset.Milliseconds()
	type pool struct {
		labels labels.Labels
		values [maxPooledSteps][]float64
	}
	pools := map[string]*pool{}
	var timestamps []int64
	var values []float64
	for _, series := range k.selectSeries(k.selectors[0]) {
		groupLabels := labels.NewBuilder(series.Labels).Keep(k.pooled.grouping...).Labels()
		key := groupLabels.String()
		if pools[key] == nil {
			pools[key] = &pool{labels: groupLabels}
		}
		p := pools[key]
		timestamps, values = series.AppendSamples(timestamps[:0], values[:0])
		for index := range k.countSteps() {
			end := k.start + int64(index)*k.answer.Step - offset
			for i, timestamp := range timestamps {
				if timestamp > end-window.Range.Milliseconds() && timestamp <= end && !value.IsStaleNaN(values[i]) {
					p.values[index] = append(p.values[index], values[i])
				}
			}
		}
	}
	var rows promql.Matrix
	for _, p := range pools {
		row := promql.Series{Metric: p.labels}
		for index, pooled := range p.values {
			if len(pooled) > 0 {
				slices.Sort(pooled)
				rank := int(k.pooled.quantile * float64(len(pooled)-1))
				row.Floats = append(row.Floats, promql.FPoint{T: k.start + int64(index)*k.answer.Step, F: pooled[rank]})
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// seriesSet presents series to Prometheus's engine.
type seriesSet struct {
	series []storage.Series
	index  int
}

func (s *seriesSet) Next() bool                      { s.index++; return s.index < len(s.series) }
func (s *seriesSet) At() storage.Series              { return s.series[s.index] }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }

type generatedSeries struct{ series *fleet.Series }

func (s generatedSeries) Labels() labels.Labels { return s.series.Labels }

func (s generatedSeries) Iterator(previous chunkenc.Iterator) chunkenc.Iterator {
	if s.series.IsHistogram() {
		timestamps, histograms := s.series.AppendHistograms(nil, nil)
		points := make([]promql.HPoint, len(histograms))
		for index, h := range histograms {
			points[index] = promql.HPoint{T: timestamps[index], H: h.ToFloat(nil)}
		}
		return promql.NewStorageSeries(promql.Series{Histograms: points}).Iterator(previous)
	}
	it, ok := previous.(*sampleIterator)
	if !ok {
		it = &sampleIterator{}
	}
	it.timestamps, it.values = s.series.AppendSamples(it.timestamps[:0], it.values[:0])
	it.index = -1
	return it
}

type sampleIterator struct {
	timestamps []int64
	values     []float64
	index      int
}

func (it *sampleIterator) Next() chunkenc.ValueType {
	if it.index++; it.index < len(it.timestamps) {
		return chunkenc.ValFloat
	}
	return chunkenc.ValNone
}

// unixMilliseconds keeps go vet from mistaking Seek for a malformed io.Seeker method.
type unixMilliseconds = int64

func (it *sampleIterator) Seek(timestamp unixMilliseconds) chunkenc.ValueType {
	found, _ := slices.BinarySearch(it.timestamps, timestamp)
	it.index = max(it.index, found) - 1
	return it.Next()
}

func (it *sampleIterator) At() (int64, float64) { return it.timestamps[it.index], it.values[it.index] }
func (it *sampleIterator) AtT() int64           { return it.timestamps[it.index] }
func (*sampleIterator) AtST() int64             { return 0 }
func (*sampleIterator) Err() error              { return nil }

func (*sampleIterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) { return 0, nil }

func (*sampleIterator) AtFloatHistogram(*histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	return 0, nil
}
