package querytest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"panedb/internal/compiler"
	"panedb/internal/query"
)

// Prometheus is Prometheus's engine with the settings of a default server.
var Prometheus = NewPrometheus(parser.Options{})

// NewPrometheus is Prometheus with other options of the parser.
func NewPrometheus(options parser.Options) *promql.Engine {
	return promql.NewEngine(promql.EngineOpts{
		MaxSamples:               50_000_000,
		Timeout:                  time.Minute,
		EnableAtModifier:         true,
		EnableNegativeOffset:     true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return time.Minute.Milliseconds() },
		Parser:                   parser.NewParser(options),
	})
}

// Reference is the simplest possible store of one epoch. It shares no code with
// the store under test.
type Reference struct {
	series    map[string]*promql.Series
	pending   []promql.Sample
	watermark int64
}

// NewReference returns an empty Reference.
func NewReference() *Reference { return &Reference{series: map[string]*promql.Series{}} }

// Add records a sample, which becomes visible at the next Publish.
func (r *Reference) Add(set labels.Labels, timestamp int64, value float64, histogramValue *histogram.FloatHistogram) {
	r.pending = append(r.pending, promql.Sample{Metric: set, T: timestamp, F: value, H: histogramValue})
}

// Publish makes the recorded samples up to watermark visible.
func (r *Reference) Publish(watermark int64) {
	for _, sample := range r.pending {
		key := string(sample.Metric.Bytes(nil))
		if r.series[key] == nil {
			r.series[key] = &promql.Series{Metric: sample.Metric}
		}
		if series := r.series[key]; sample.H != nil {
			series.Histograms = append(series.Histograms, promql.HPoint{T: sample.T, H: sample.H})
		} else {
			series.Floats = append(series.Floats, promql.FPoint{T: sample.T, F: sample.F})
		}
	}
	for _, series := range r.series {
		slices.SortFunc(series.Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
		slices.SortFunc(series.Histograms, func(a, b promql.HPoint) int { return cmp.Compare(a.T, b.T) })
	}
	r.pending, r.watermark = nil, watermark
}

// Select returns a copy of the visible samples of the matching series, in label order.
func (r *Reference) Select(matchers ...*labels.Matcher) promql.Matrix {
	var selected promql.Matrix
	for _, series := range r.series {
		if (compiler.Derivation{Filter: matchers}).Matches(series.Metric) {
			selected = append(selected, promql.Series{
				Metric:     series.Metric,
				Floats:     slices.DeleteFunc(slices.Clone(series.Floats), func(point promql.FPoint) bool { return point.T > r.watermark }),
				Histograms: slices.DeleteFunc(slices.Clone(series.Histograms), func(point promql.HPoint) bool { return point.T > r.watermark }),
			})
		}
	}
	slices.SortFunc(selected, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return selected
}

// Evaluate returns Prometheus's answer to a request, as Run reads it, whose
// times are at or before the watermark.
func (r *Reference) Evaluate(ctx context.Context, request query.Request) *promql.Result {
	queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return query.NewSeriesSet(r.Select(matchers...))
		},
	}}
	if request.Step == 0 && request.Time == nil {
		request.Time = &r.watermark
	}
	return EvaluateOn(ctx, Prometheus, queryable, request)
}

// EvaluateOn returns the answer of any Prometheus engine to a request.
func EvaluateOn(ctx context.Context, engine promql.QueryEngine, queryable storage.Queryable, request query.Request) *promql.Result {
	var prepared promql.Query
	var err error
	if request.Step == 0 {
		prepared, err = engine.NewInstantQuery(ctx, queryable, nil, request.Query, time.UnixMilli(*request.Time))
	} else {
		start, end, step := time.UnixMilli(request.Start), time.UnixMilli(request.End), time.Duration(request.Step)*time.Millisecond
		prepared, err = engine.NewRangeQuery(ctx, queryable, nil, request.Query, start, end, step)
	}
	if err != nil {
		return &promql.Result{Err: err}
	}
	return prepared.Exec(ctx)
}
