// Package otlp decodes OTLP/HTTP metrics requests into a batch.Batch, with
// Prometheus's translator at its default settings, and encodes the replies.
//
// Data points that have no Prometheus equivalent (delta temporality, no
// timestamp, an unusable name) are counted as refused; the others are kept.
package otlp

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// Encoding is one of the two encodings of OTLP/HTTP, named by its Content-Type.
type Encoding string

// The encodings.
const (
	Protobuf Encoding = "application/x-protobuf"
	JSON     Encoding = "application/json"
)

// Memory charged for the unmarshaled request, and for one translated histogram.
const (
	bodyExpansion  = 8
	histogramBytes = 512
	bucketBytes    = 24
)

var translatorSettings = prometheusremotewrite.Settings{
	AddMetricSuffixes:                    true,
	LookbackDelta:                        time.Duration(topology.LookbackDelta) * time.Millisecond,
	LabelNameUnderscoreSanitization:      true,
	LabelNamePreserveMultipleUnderscores: true,
}

// Decode decodes the ExportMetricsServiceRequest in output.Buffer and returns
// its number of data points.
func (e Encoding) Decode(ctx context.Context, output *batch.Batch) (dataPointCount int, err error) {
	if !output.Charge(bodyExpansion * len(output.Buffer)) {
		return 0, output.Err()
	}
	request := pmetricotlp.NewExportRequest()
	if err := e.unmarshalRequest(request, output.Buffer); err != nil {
		return 0, batch.ErrMalformedRequest.Errorf("the body is not an OTLP metrics request in %s: %s",
			e, batch.TruncateText(err.Error(), 300))
	}
	metrics := request.Metrics()
	dataPointCount = metrics.DataPointCount()
	removeUntranslatable(metrics, &output.Refusals)
	if err = translateMetrics(ctx, metrics, output); errors.Is(err, batch.ErrMalformedRequest) {
		return 0, err
	}
	if output.Err() != nil || ctx.Err() != nil {
		return 0, errors.Join(output.Err(), ctx.Err())
	}
	// The translator does not say how many data points an error affects.
	if output.Refusals.Add(batch.Untranslatable, countErrors(err)) {
		output.Refusals.SetExample(batch.Untranslatable, "%.300q", err.Error())
	}
	return dataPointCount, nil
}

// translateMetrics turns a panic of the translator into an error. It panics for a
// label above batch.MaxLabelBytes, and a sender would repeat such a request forever.
func translateMetrics(ctx context.Context, metrics pmetric.Metrics, output *batch.Batch) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = batch.ErrMalformedRequest.Errorf("the request cannot be translated: %v", cause)
		}
	}()
	_, err = prometheusremotewrite.NewPrometheusConverter(&appender{output: output}).FromMetrics(ctx, metrics, translatorSettings)
	return err
}

// unmarshalRequest bounds the nesting first, because pdata recurses without a limit.
func (e Encoding) unmarshalRequest(request pmetricotlp.ExportRequest, body []byte) error {
	if e == JSON {
		if err := json.Unmarshal(body, &struct{}{}); err != nil {
			return err
		}
		return request.UnmarshalJSON(body)
	}
	if exceedsNesting(body, maxNesting) {
		return fmt.Errorf("messages are nested more than %d deep", maxNesting)
	}
	return request.UnmarshalProto(body)
}

// countErrors returns the number of leaves in a tree made by errors.Join.
func countErrors(err error) int {
	count := 0
	for pending := []error{err}; len(pending) > 0; {
		err, pending = pending[len(pending)-1], pending[:len(pending)-1]
		if joined, ok := err.(interface{ Unwrap() []error }); ok {
			pending = append(pending, joined.Unwrap()...)
		} else if err != nil {
			count++
		}
	}
	return count
}

// removeUntranslatable removes the data points that are not cumulative or have
// no timestamp, and counts them exactly.
func removeUntranslatable(metrics pmetric.Metrics, refusals *batch.Refusals) {
	for _, resource := range metrics.ResourceMetrics().All() {
		for _, scope := range resource.ScopeMetrics().All() {
			scope.Metrics().RemoveIf(func(metric pmetric.Metric) bool { return filterMetric(metric, refusals) == 0 })
		}
	}
}

// filterMetric returns the number of data points that remain in metric.
func filterMetric(metric pmetric.Metric, refusals *batch.Refusals) int {
	const cumulative = pmetric.AggregationTemporalityCumulative
	switch metric.Type() {
	case pmetric.MetricTypeGauge:
		return filterDataPoints(metric, metric.Gauge().DataPoints(), cumulative, refusals)
	case pmetric.MetricTypeSummary:
		return filterDataPoints(metric, metric.Summary().DataPoints(), cumulative, refusals)
	case pmetric.MetricTypeSum:
		return filterDataPoints(metric, metric.Sum().DataPoints(), metric.Sum().AggregationTemporality(), refusals)
	case pmetric.MetricTypeHistogram:
		return filterDataPoints(metric, metric.Histogram().DataPoints(), metric.Histogram().AggregationTemporality(), refusals)
	case pmetric.MetricTypeExponentialHistogram:
		data := metric.ExponentialHistogram()
		return filterDataPoints(metric, data.DataPoints(), data.AggregationTemporality(), refusals)
	}
	return 0
}

type dataPoint interface{ Timestamp() pcommon.Timestamp }

type dataPointSlice[Point dataPoint] interface {
	Len() int
	RemoveIf(func(Point) bool)
}

func filterDataPoints[Point dataPoint](
	metric pmetric.Metric, points dataPointSlice[Point], temporality pmetric.AggregationTemporality, refusals *batch.Refusals,
) int {
	count := points.Len()
	if temporality != pmetric.AggregationTemporalityCumulative {
		if refusals.Add(batch.Untranslatable, count) {
			refusals.SetExample(batch.Untranslatable, "metric %.128q has temporality %s; configure the exporter for cumulative temporality",
				metric.Name(), temporality)
		}
		return 0
	}
	points.RemoveIf(func(point Point) bool { return point.Timestamp() == 0 })
	if refusals.Add(batch.Untranslatable, count-points.Len()) {
		refusals.SetExample(batch.Untranslatable, "a data point of metric %.128q has no time_unix_nano", metric.Name())
	}
	return points.Len()
}

// appender receives the translator's output.
type appender struct {
	output     *batch.Batch
	lastFamily string
}

func (a *appender) Append(
	_ storage.SeriesRef, set labels.Labels, _, timestamp int64, value float64,
	integerHistogram *histogram.Histogram, floatHistogram *histogram.FloatHistogram, options storage.AppendV2Options,
) (storage.SeriesRef, error) {
	if options.MetricFamilyName != a.lastFamily {
		a.lastFamily = options.MetricFamilyName
		a.output.AddMetadata(options.MetricFamilyName, options.Metadata)
	}
	if integerHistogram != nil {
		floatHistogram = integerHistogram.ToFloat(nil)
	}
	series := a.output.BindLabels(set)
	if floatHistogram == nil {
		a.output.AddFloat(&series, timestamp, value)
	} else if a.output.Charge(histogramBytes + bucketBytes*(len(floatHistogram.PositiveBuckets)+len(floatHistogram.NegativeBuckets))) {
		a.output.AddHistogram(&series, timestamp, floatHistogram)
	}
	return 0, a.output.Err()
}

func (*appender) Commit() error   { return nil }
func (*appender) Rollback() error { return nil }
