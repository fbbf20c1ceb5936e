package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"panedb/test/faults/history"
)

// row is one sample as it is sent.
type row struct {
	labels    []prompb.Label
	timestamp int64
	value     float64
	histogram *histogram.Histogram // nil for a float
}

var formats = [history.FormatCount]struct {
	path, contentType string
	encode            func([]row) []byte
}{
	history.RemoteWrite1: {"/api/v1/write", "application/x-protobuf", encodeRemoteWrite1},
	history.RemoteWrite2: {"/api/v1/write", "application/x-protobuf;proto=io.prometheus.write.v2.Request", encodeRemoteWrite2},
	history.Text:         {"/api/v1/import/prometheus", "text/plain", encodeText},
	history.OTLP:         {"/api/v1/otlp/v1/metrics", "application/json", encodeOTLP},
}

// drawFormat favors remote write 1.0, which most senders use.
func drawFormat(write history.Write, random *rand.Rand) history.Format {
	format := history.Format(max(random.IntN(2*int(history.FormatCount))-int(history.FormatCount), 0))
	if format > history.RemoteWrite2 && slices.ContainsFunc(write.Scrapes, history.Scrape.HasHistogram) {
		return history.RemoteWrite2
	}
	return format
}

// listRows returns the samples of a write. One write in ten has unsorted labels and an empty one,
// which must not change the series.
func (w *Workload) listRows(write history.Write, random *rand.Rand) (rows []row) {
	hasIrregularLabels := random.IntN(10) == 0
	for _, scrape := range write.Scrapes {
		for _, sample := range w.layout.ListSamples(scrape) {
			next := row{labels: prompb.FromLabels(w.layout.GetLabels(sample), nil), timestamp: w.layout.GetTimestamp(scrape), value: w.layout.GetValue(sample, write.Variant)}
			if hasIrregularLabels {
				next.labels = append(next.labels, prompb.Label{Name: "empty"})
				random.Shuffle(len(next.labels), func(a, b int) { next.labels[a], next.labels[b] = next.labels[b], next.labels[a] })
			}
			if sample.IsHistogram() {
				next.histogram = &histogram.Histogram{
					Count: uint64(next.value), Sum: next.value, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []int64{int64(next.value)},
				}
			}
			rows = append(rows, next)
		}
	}
	return rows
}

func encodeRemoteWrite1(rows []row) []byte {
	var request prompb.WriteRequest
	for _, row := range rows {
		series := prompb.TimeSeries{Labels: row.labels}
		if row.histogram != nil {
			series.Histograms = []prompb.Histogram{prompb.FromIntHistogram(row.timestamp, row.histogram)}
		} else {
			series.Samples = []prompb.Sample{{Timestamp: row.timestamp, Value: row.value}}
		}
		request.Timeseries = append(request.Timeseries, series)
	}
	encoded, _ := request.Marshal() // It has no failure case.
	return snappy.Encode(nil, encoded)
}

func encodeRemoteWrite2(rows []row) []byte {
	var request writev2.Request
	symbols := writev2.NewSymbolTable()
	for _, row := range rows {
		var series writev2.TimeSeries
		for _, label := range row.labels {
			series.LabelsRefs = append(series.LabelsRefs, symbols.Symbolize(label.Name), symbols.Symbolize(label.Value))
		}
		if row.histogram != nil {
			series.Histograms = []writev2.Histogram{writev2.FromIntHistogram(0, row.timestamp, row.histogram)}
		} else {
			series.Samples = []writev2.Sample{{Timestamp: row.timestamp, Value: row.value}}
		}
		request.Timeseries = append(request.Timeseries, series)
	}
	request.Symbols = symbols.Symbols()
	encoded, _ := request.Marshal() // It has no failure case.
	return snappy.Encode(nil, encoded)
}

// splitName returns the metric name of a row, and its other labels.
func (r row) splitName() (name string, others []prompb.Label) {
	index := slices.IndexFunc(r.labels, func(label prompb.Label) bool { return label.Name == model.MetricNameLabel })
	return r.labels[index].Value, slices.Concat(r.labels[:index], r.labels[index+1:])
}

func encodeText(rows []row) (text []byte) {
	for _, row := range rows {
		name, others := row.splitName()
		pairs := make([]string, len(others))
		for index, label := range others {
			pairs[index] = fmt.Sprintf("%s=%q", label.Name, label.Value)
		}
		text = fmt.Appendf(text, "%s{%s} %.0f %d\n", name, strings.Join(pairs, ","), row.value, row.timestamp)
	}
	return text
}

func encodeOTLP(rows []row) []byte {
	request := pmetricotlp.NewExportRequest()
	metrics := request.Metrics().ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics()
	for _, row := range rows {
		name, others := row.splitName()
		metric := metrics.AppendEmpty()
		metric.SetName(name)
		dataPoint := metric.SetEmptyGauge().DataPoints().AppendEmpty()
		dataPoint.SetTimestamp(pcommon.Timestamp(row.timestamp * 1e6))
		dataPoint.SetDoubleValue(row.value)
		for _, label := range others {
			dataPoint.Attributes().PutStr(label.Name, label.Value)
		}
	}
	encoded, _ := request.MarshalJSON() // It has no failure case.
	return encoded
}
