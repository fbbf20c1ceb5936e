package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/query"
	"panedb/internal/tenant"
)

// serveFederation sends the newest sample of each series that has one in the lookback window, as Prometheus does.
func (x exportEndpoints) serveFederation(ctx context.Context, e exchange) error {
	p := parameters{form: e.request.Form}
	request := query.ExportRequest{Selectors: p.requireSelectors(x.engine), IsNewest: true}
	if p.err != nil {
		return p.err
	}
	export, err := x.openExport(ctx, e, request)
	if err != nil {
		return err
	}
	samples, err := collectNewestSamples(ctx, e, export)
	if err != nil {
		return err
	}
	var invalidName string
	samples = slices.DeleteFunc(samples, func(sample promql.Sample) bool {
		// A rule can record negative counts, for which Prometheus discards the whole scrape.
		if sample.H == nil || sample.H.Validate() == nil {
			return false
		}
		invalidName = sample.Metric.Get(model.MetricNameLabel)
		return true
	})
	if invalidName != "" {
		e.response.Header().Add(warningHeader, fmt.Sprintf("histograms with negative counts are omitted, such as those of %+.128q", invalidName))
	}
	if tenant.FromContext(ctx) != tenant.Anonymous {
		x.externalLabels = nil
	}
	format := expfmt.NegotiateAccept(e.request.Header, expfmt.DefaultAcceptedFormats()...)
	body := bodyStream{exchange: e, contentType: string(format)}
	var encoded bytes.Buffer
	encoder := expfmt.NewEncoder(&encoded, format)
	for len(samples) > 0 && err == nil {
		var family *dto.MetricFamily
		if family, samples = x.takeFamily(samples, format.FormatType() == expfmt.TypeProtoDelim); len(family.Metric) == 0 {
			continue
		}
		encoded.Reset()
		err = encoder.Encode(family)
		body.pending = append(body.pending, encoded.Bytes()...)
		err = cmp.Or(err, body.flushIfFull())
	}
	return body.finish(err)
}

// federatedBytesPerLabelByte estimates a sample in a dto.MetricFamily and its encoding, for each byte of its labels.
const federatedBytesPerLabelByte = 8

// collectNewestSamples returns them by metric name, floats before histograms.
func collectNewestSamples(ctx context.Context, e exchange, export *query.Export) (samples promql.Vector, err error) {
	err = export.VisitSeries(ctx, func(series promql.Series) error {
		newest := promql.Sample{Metric: series.Metric}
		if count := len(series.Floats); count > 0 {
			newest.T, newest.F = series.Floats[count-1].T, series.Floats[count-1].F
		}
		size := federatedBytesPerLabelByte * int64(series.Metric.ByteSize())
		if count := len(series.Histograms); count > 0 && (len(series.Floats) == 0 || series.Histograms[count-1].T > newest.T) {
			point := series.Histograms[count-1]
			newest.T, newest.F, newest.H, size = point.T, point.H.Sum, point.H, size+int64(point.H.Size())
		}
		if last := len(samples) - 1; last >= 0 && labels.Equal(samples[last].Metric, series.Metric) {
			samples = samples[:last]
		}
		samples = append(samples, newest)
		return e.memory.Grow(size)
	})
	samples = slices.DeleteFunc(samples, func(sample promql.Sample) bool {
		return value.IsStaleNaN(sample.F) || !sample.Metric.Has(model.MetricNameLabel)
	})
	slices.SortStableFunc(samples, compareFamilies)
	return samples, err
}

func compareFamilies(a, b promql.Sample) int {
	return cmp.Or(cmp.Compare(a.Metric.Get(model.MetricNameLabel), b.Metric.Get(model.MetricNameLabel)), cmp.Compare(getMetricType(a), getMetricType(b)))
}

func getMetricType(sample promql.Sample) dto.MetricType {
	switch {
	case sample.H == nil:
		return dto.MetricType_UNTYPED
	case sample.H.CounterResetHint == histogram.GaugeType:
		return dto.MetricType_GAUGE_HISTOGRAM
	}
	return dto.MetricType_HISTOGRAM
}

// takeFamily converts the first samples that have one name and type. The text format cannot carry exponential buckets.
func (x exportEndpoints) takeFamily(samples promql.Vector, hasNativeHistograms bool) (family *dto.MetricFamily, rest promql.Vector) {
	first := samples[0]
	family = &dto.MetricFamily{Name: new(first.Metric.Get(model.MetricNameLabel)), Type: new(getMetricType(first))}
	// An empty instance keeps the scraper from adding that of its target.
	added := map[string]string{model.InstanceLabel: ""}
	maps.Copy(added, x.externalLabels)
	addedNames := slices.Sorted(maps.Keys(added))
	for ; len(samples) > 0 && compareFamilies(first, samples[0]) == 0; samples = samples[1:] {
		sample := samples[0]
		metric := &dto.Metric{TimestampMs: new(sample.T)}
		sample.Metric.Range(func(label labels.Label) {
			if label.Name != model.MetricNameLabel {
				metric.Label = append(metric.Label, &dto.LabelPair{Name: &label.Name, Value: &label.Value})
			}
		})
		for _, name := range addedNames {
			if !sample.Metric.Has(name) {
				metric.Label = append(metric.Label, &dto.LabelPair{Name: new(name), Value: new(added[name])})
			}
		}
		switch {
		case sample.H == nil:
			metric.Untyped = &dto.Untyped{Value: new(sample.F)}
		case hasNativeHistograms || sample.H.UsesCustomBuckets():
			metric.Histogram = convertHistogram(sample.H)
		default:
			continue
		}
		family.Metric = append(family.Metric, metric)
	}
	return family, samples
}

// convertHistogram gives a histogram with custom bounds the classic form.
func convertHistogram(source *histogram.FloatHistogram) *dto.Histogram {
	converted := &dto.Histogram{SampleCountFloat: new(source.Count), SampleSum: new(source.Sum)}
	if source.UsesCustomBuckets() {
		counts, total := map[float64]float64{}, 0.0
		for buckets := source.PositiveBucketIterator(); buckets.Next(); {
			counts[buckets.At().Upper] = buckets.At().Count
		}
		for _, bound := range source.CustomValues {
			total += counts[bound]
			converted.Bucket = append(converted.Bucket, &dto.Bucket{UpperBound: new(bound), CumulativeCountFloat: new(total)})
		}
		return converted
	}
	converted.Schema, converted.ZeroThreshold, converted.ZeroCountFloat = new(source.Schema), new(source.ZeroThreshold), new(source.ZeroCount)
	converted.PositiveSpan, converted.PositiveCount = convertSpans(source.PositiveSpans), source.PositiveBuckets
	converted.NegativeSpan, converted.NegativeCount = convertSpans(source.NegativeSpans), source.NegativeBuckets
	if len(converted.PositiveSpan) == 0 { // An empty span marks a histogram as native.
		converted.PositiveSpan = convertSpans([]histogram.Span{{}})
	}
	return converted
}

func convertSpans(spans []histogram.Span) (converted []*dto.BucketSpan) {
	for _, span := range spans {
		converted = append(converted, &dto.BucketSpan{Offset: new(span.Offset), Length: new(span.Length)})
	}
	return converted
}
