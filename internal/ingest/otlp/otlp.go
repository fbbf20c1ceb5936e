// Package otlp decodes OTLP/HTTP metrics requests into a batch.Batch, with
// Prometheus's translator, and encodes the replies.
//
// Resources that differ get different labels. A delta is stored as it is, so that a
// resent or late one counts once. Data points that have no Prometheus equivalent (no
// timestamp or temporality, an unusable name) are counted as refused; the others are kept.
package otlp

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/config"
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

// maxAttributes bounds a resource or data point, whose translation takes quadratic time.
const maxAttributes = 1024

// Memory charged for each byte of the body (a packed varint grows eightfold), and for one translated histogram.
const (
	bodyExpansion  = 8
	histogramBytes = 512
	bucketBytes    = 24
)

var translatorSettings = prometheusremotewrite.Settings{
	AddMetricSuffixes:                    true,
	AllowDeltaTemporality:                true,
	PromoteResourceAttributes:            prometheusremotewrite.NewPromoteResourceAttributes(config.OTLPConfig{PromoteResourceAttributes: promotedAttributes}),
	LookbackDelta:                        time.Duration(topology.LookbackDelta) * time.Millisecond,
	LabelNameUnderscoreSanitization:      true,
	LabelNamePreserveMultipleUnderscores: true,
}

// Decode decodes the ExportMetricsServiceRequest in output.Buffer and returns
// its number of data points.
func (e Encoding) Decode(ctx context.Context, output *batch.Batch) (dataPointCount int, err error) {
	request := pmetricotlp.NewExportRequest()
	if err := e.unmarshalRequest(request, output); err != nil {
		return 0, batch.ErrMalformedRequest.Errorf("the body is not an OTLP metrics request in %s: %s",
			e, batch.TruncateText(err.Error(), 300))
	}
	metrics := request.Metrics()
	dataPointCount = metrics.DataPointCount()
	prepareMetrics(metrics, &output.Refusals)
	if err := translateMetrics(ctx, metrics, output); err != nil {
		return 0, err
	}
	return dataPointCount, errors.Join(output.Err(), ctx.Err())
}

// translateMetrics turns a panic of the translator into an error. It panics for a
// label above batch.MaxLabelBytes, and a sender would repeat such a request forever.
func translateMetrics(ctx context.Context, metrics pmetric.Metrics, output *batch.Batch) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = batch.ErrMalformedRequest.Errorf("the request cannot be translated: %v", cause)
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, failures := prometheusremotewrite.NewPrometheusConverter(&appender{output: output, cancel: cancel}).FromMetrics(ctx, metrics, translatorSettings)
	// The translator does not say how many data points an error affects.
	count, first := countErrors(failures)
	if output.Refusals.Add(batch.Untranslatable, count) {
		output.Refusals.SetExample(batch.Untranslatable, "%.300q", first.Error())
	}
	return nil
}

// unmarshalRequest bounds the nesting and the memory first, because pdata limits neither.
// It leaves request empty if output refuses the memory.
func (e Encoding) unmarshalRequest(request pmetricotlp.ExportRequest, output *batch.Batch) error {
	body := output.Buffer
	var structBytes int
	unmarshal := request.UnmarshalProto
	if e == JSON {
		if err := json.Unmarshal(body, &struct{}{}); err != nil {
			return err
		}
		// pdata makes a struct of a null element too.
		structBytes, unmarshal = jsonObjectBytes*(bytes.Count(body, []byte("{"))+bytes.Count(body, []byte("null"))), request.UnmarshalJSON
	} else {
		var isTooDeep bool
		structBytes, isTooDeep = measureMessage(body, 0)
		if isTooDeep {
			return fmt.Errorf("messages are nested more than %d deep", maxNesting)
		}
	}
	if !output.Charge(max(bodyExpansion*len(body), structBytes+len(body))) {
		return nil
	}
	return unmarshal(body)
}

// countErrors returns the number of leaves in a tree made by errors.Join, and the first.
// The text of the whole tree takes quadratic time.
func countErrors(err error) (count int, first error) {
	for pending := []error{err}; len(pending) > 0; {
		err, pending = pending[len(pending)-1], pending[:len(pending)-1]
		if joined, ok := err.(interface{ Unwrap() []error }); ok {
			pending = append(pending, joined.Unwrap()...)
		} else if err != nil {
			count, first = count+1, err
		}
	}
	return count, first
}

// prepareMetrics gives each resource its hash, and removes and counts the data points
// that cannot be translated.
func prepareMetrics(metrics pmetric.Metrics, refusals *batch.Refusals) {
	metrics.ResourceMetrics().RemoveIf(func(resource pmetric.ResourceMetrics) bool {
		attributes := resource.Resource().Attributes()
		if attributeCount := attributes.Len(); attributeCount > maxAttributes {
			removed := pmetric.NewMetrics()
			resource.MoveTo(removed.ResourceMetrics().AppendEmpty())
			if refusals.Add(batch.TooManyLabels, removed.DataPointCount()) {
				refusals.SetExample(batch.TooManyLabels, "a resource has %d attributes, and the limit is %d", attributeCount, maxAttributes)
			}
			return true
		}
		addResourceHash(attributes)
		for _, scope := range resource.ScopeMetrics().All() {
			scope.Metrics().RemoveIf(func(metric pmetric.Metric) bool { return filterMetric(metric, refusals) == 0 })
		}
		return false
	})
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
		removeInvalidHistograms(metric, refusals)
		return filterDataPoints(metric, metric.Histogram().DataPoints(), metric.Histogram().AggregationTemporality(), refusals)
	case pmetric.MetricTypeExponentialHistogram:
		data := metric.ExponentialHistogram()
		return filterDataPoints(metric, data.DataPoints(), data.AggregationTemporality(), refusals)
	}
	return 0
}

func removeInvalidHistograms(metric pmetric.Metric, refusals *batch.Refusals) {
	metric.Histogram().DataPoints().RemoveIf(func(point pmetric.HistogramDataPoint) bool {
		bucketCount, boundCount := point.BucketCounts().Len(), point.ExplicitBounds().Len()
		if bucketCount == 0 || bucketCount == boundCount+1 {
			return false
		}
		if refusals.Add(batch.InvalidHistogram, 1) {
			refusals.SetExample(batch.InvalidHistogram, "metric %.128q has %d bucket_counts for %d explicit_bounds", metric.Name(), bucketCount, boundCount)
		}
		return true
	})
}

type dataPoint interface {
	Timestamp() pcommon.Timestamp
	Attributes() pcommon.Map
}

type dataPointSlice[Point dataPoint] interface {
	Len() int
	RemoveIf(func(Point) bool)
}

func filterDataPoints[Point dataPoint](
	metric pmetric.Metric, points dataPointSlice[Point], temporality pmetric.AggregationTemporality, refusals *batch.Refusals,
) int {
	count := points.Len()
	if temporality != pmetric.AggregationTemporalityCumulative && temporality != pmetric.AggregationTemporalityDelta {
		if refusals.Add(batch.Untranslatable, count) {
			refusals.SetExample(batch.Untranslatable, "metric %.128q is neither cumulative nor delta", metric.Name())
		}
		return 0
	}
	points.RemoveIf(func(point Point) bool { return point.Timestamp() == 0 })
	if refusals.Add(batch.Untranslatable, count-points.Len()) {
		refusals.SetExample(batch.Untranslatable, "a data point of metric %.128q has no time_unix_nano", metric.Name())
	}
	count = points.Len()
	points.RemoveIf(func(point Point) bool { return point.Attributes().Len() > maxAttributes })
	if refusals.Add(batch.TooManyLabels, count-points.Len()) {
		refusals.SetExample(batch.TooManyLabels, "a data point of metric %.128q has over %d attributes", metric.Name(), maxAttributes)
	}
	return points.Len()
}

// appender receives the translator's output.
type appender struct {
	output     *batch.Batch
	lastFamily string
	// cancel stops the translator, which otherwise continues after an error.
	cancel context.CancelFunc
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
	if a.output.Err() != nil {
		a.cancel()
	}
	return 0, a.output.Err()
}

func (*appender) Commit() error   { return nil }
func (*appender) Rollback() error { return nil }
