// Package otlp encodes a fleet's scrapes as OTLP/HTTP requests, as a collector that scrapes it does.
//
// A server that names series as Prometheus's translator does gets the labels and samples of remote
// write: job and instance are the resource, and every other label is an attribute of the point.
package otlp

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"panedb/internal/loadgen/fleet"
)

// Encoder builds gzip-compressed protobuf requests. It is safe for concurrent use.
type Encoder struct {
	fleet          *fleet.Fleet
	selector       *fleet.Selector
	externalLabels labels.Labels
}

// NewEncoder returns an encoder that adds externalLabels to the attributes of every resource.
func NewEncoder(f *fleet.Fleet, externalLabels labels.Labels) *Encoder {
	return &Encoder{f, f.NewSelector(nil), externalLabels}
}

var compressors = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return compressor
}}

// EncodeRequest is fleet.Encoder.EncodeRequest for segments of one whole scrape each.
func (e *Encoder) EncodeRequest(buffer []byte, segments []fleet.Segment) (grown, body []byte, sampleCount int) {
	request := pmetric.NewMetrics()
	for _, segment := range segments {
		scrape := e.fleet.GetScrape(segment.Target, segment.Number)
		series := e.selector.AppendSeries(nil, []fleet.Scrape{scrape})
		resource := request.ResourceMetrics().AppendEmpty()
		attributes := resource.Resource().Attributes()
		attributes.PutStr("service.name", series[0].Labels.Get(model.JobLabel))
		attributes.PutStr("service.instance.id", series[0].Labels.Get(model.InstanceLabel))
		e.externalLabels.Range(func(l labels.Label) { attributes.PutStr(l.Name, l.Value) })
		w := scrapeWriter{
			output: resource.ScopeMetrics().AppendEmpty().Metrics(), timestamp: pcommon.NewTimestampFromTime(time.UnixMilli(scrape.Timestamp)),
			metrics: map[string]pmetric.Metric{}, histograms: map[histogramKey]pmetric.HistogramDataPoint{},
		}
		for _, s := range series {
			w.addSeries(s)
		}
		sampleCount += len(series)
	}
	encoded, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(request) // It never fails, and nor does a bytes.Buffer.
	output, compressor := bytes.NewBuffer(buffer[:0]), compressors.Get().(*gzip.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(output)
	_, _ = compressor.Write(encoded)
	_ = compressor.Close()
	return output.Bytes(), output.Bytes(), sampleCount
}

// CheckReply returns an error unless the body of a 2xx reply says that every point was accepted.
func CheckReply(body []byte) error {
	reply := pmetricotlp.NewExportResponse()
	if err := reply.UnmarshalProto(body); err != nil {
		return fmt.Errorf("malformed OTLP reply: %w", err)
	}
	if partial := reply.PartialSuccess(); partial.RejectedDataPoints() > 0 {
		return fmt.Errorf("%d data points rejected: %s", partial.RejectedDataPoints(), partial.ErrorMessage())
	}
	return nil
}

type histogramKey struct {
	name       string
	labelsHash uint64
}

// scrapeWriter converts the series of one scrape.
type scrapeWriter struct {
	output     pmetric.MetricSlice
	timestamp  pcommon.Timestamp
	metrics    map[string]pmetric.Metric
	histograms map[histogramKey]pmetric.HistogramDataPoint
}

// getMetric creates the metric if needed.
func (w *scrapeWriter) getMetric(name string, metricType pmetric.MetricType) pmetric.Metric {
	metric, found := w.metrics[name]
	if found {
		return metric
	}
	metric = w.output.AppendEmpty()
	metric.SetName(name)
	switch metricType {
	case pmetric.MetricTypeSum:
		metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		metric.Sum().SetIsMonotonic(true)
	case pmetric.MetricTypeHistogram:
		metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	case pmetric.MetricTypeExponentialHistogram:
		metric.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	default:
		metric.SetEmptyGauge()
	}
	w.metrics[name] = metric
	return metric
}

type dataPoint interface {
	Attributes() pcommon.Map
	SetTimestamp(pcommon.Timestamp)
	SetFlags(pmetric.DataPointFlags)
}

func (w *scrapeWriter) initializePoint(point dataPoint, set labels.Labels, sample float64) {
	point.SetTimestamp(w.timestamp)
	point.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(value.IsStaleNaN(sample)))
	attributes := point.Attributes()
	attributes.EnsureCapacity(set.Len())
	set.Range(func(l labels.Label) {
		switch l.Name {
		case model.MetricNameLabel, model.JobLabel, model.InstanceLabel, model.BucketLabel:
		default:
			attributes.PutStr(l.Name, l.Value)
		}
	})
}

func (w *scrapeWriter) addSeries(series fleet.Series) {
	name := series.Labels.Get(model.MetricNameLabel)
	if series.IsHistogram() {
		w.addNativeHistogram(name, series)
		return
	}
	_, samples := series.AppendSamples(nil, nil)
	if w.addHistogramPart(name, series.Labels, samples[0]) {
		return
	}
	var point pmetric.NumberDataPoint
	if strings.HasSuffix(name, "_total") {
		point = w.getMetric(name, pmetric.MetricTypeSum).Sum().DataPoints().AppendEmpty()
	} else {
		point = w.getMetric(name, pmetric.MetricTypeGauge).Gauge().DataPoints().AppendEmpty()
	}
	w.initializePoint(point, series.Labels, samples[0])
	point.SetDoubleValue(samples[0])
}

// addHistogramPart reports whether the series belongs to a classic histogram, whose buckets must
// come first and in ascending order.
func (w *scrapeWriter) addHistogramPart(name string, set labels.Labels, sample float64) bool {
	suffix := name[max(0, strings.LastIndexByte(name, '_')):]
	if suffix != "_bucket" && suffix != "_count" && suffix != "_sum" {
		return false
	}
	key := histogramKey{name: strings.TrimSuffix(name, suffix)}
	key.labelsHash, _ = set.HashWithoutLabels(make([]byte, 0, 512), model.BucketLabel)
	point, found := w.histograms[key]
	if suffix != "_bucket" {
		if found && suffix == "_sum" {
			point.SetSum(sample)
		}
		return found
	}
	if !found {
		point = w.getMetric(key.name, pmetric.MetricTypeHistogram).Histogram().DataPoints().AppendEmpty()
		w.initializePoint(point, set, sample)
		w.histograms[key] = point
	}
	if value.IsStaleNaN(sample) {
		sample = 0
	}
	point.BucketCounts().Append(uint64(sample) - point.Count())
	point.SetCount(uint64(sample))
	if bound, _ := strconv.ParseFloat(set.Get(model.BucketLabel), 64); !math.IsInf(bound, 1) { // The fleet formatted it.
		point.ExplicitBounds().Append(bound)
	}
	return true
}

func (w *scrapeWriter) addNativeHistogram(name string, series fleet.Series) {
	_, samples := series.AppendHistograms(nil, nil)
	h := samples[0]
	point := w.getMetric(name, pmetric.MetricTypeExponentialHistogram).ExponentialHistogram().DataPoints().AppendEmpty()
	w.initializePoint(point, series.Labels, h.Sum)
	point.SetScale(h.Schema)
	point.SetCount(h.Count)
	point.SetSum(h.Sum)
	for buckets := h.PositiveBucketIterator(); buckets.Next(); { // The fleet's buckets are consecutive.
		if point.Positive().BucketCounts().Len() == 0 {
			point.Positive().SetOffset(buckets.At().Index - 1) // OTLP numbers a bucket by its lower bound.
		}
		point.Positive().BucketCounts().Append(buckets.At().Count)
	}
}
