package otlp

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/batch/batchtest"
)

const exampleJSON = `{"resourceMetrics": [{
  "resource": {"attributes": [
    {"key": "service.name", "value": {"stringValue": "shop"}},
    {"key": "service.instance.id", "value": {"stringValue": "h1"}},
    {"key": "host.arch", "value": {"stringValue": "amd64"}}]},
  "scopeMetrics": [{"metrics": [
    {"name": "http.requests", "description": "Requests.", "sum": {"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [
      {"asInt": "7", "timeUnixNano": "5000000000", "attributes": [{"key": "http.method", "value": {"stringValue": "GET"}}]},
      {"asInt": "8"}]}},
    {"name": "unspecified", "sum": { "dataPoints": [{"asInt": "1", "timeUnixNano": "1"}, {"asInt": "1", "timeUnixNano": "2"}]}},
    {"name": "latency", "unit": "s", "histogram": {"aggregationTemporality": 2, "dataPoints": [
      {"timeUnixNano": "5000000000", "count": "3", "sum": 4, "explicitBounds": [0.5], "bucketCounts": ["1", "2"]},
      {"timeUnixNano": "6000000000", "count": "3", "explicitBounds": [1, 2, 3], "bucketCounts": ["3"]}]}},
    {"name": "size", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [
      {"timeUnixNano": "5000000000", "count": "3", "sum": 5, "positive": {"bucketCounts": ["1", "2"]}}]}},
    {"name": "...", "gauge": {"dataPoints": [{"asDouble": 1, "timeUnixNano": "5000000000"}]}}
  ]}]}]}`

// decodeWhole leaves all rows in output.
func decodeWhole(t *testing.T, encoding Encoding, output *batch.Batch) (rejectedCount int, err error) {
	return decodeWithRegistry(t, encoding, output, nil)
}

// decodeWithRegistry gives the labels of release 7a90b46, unless registry is nil.
func decodeWithRegistry(t *testing.T, encoding Encoding, output *batch.Batch, registry Registry) (rejectedCount int, err error) {
	request, err := encoding.Parse(output, Options{MemoryLimit: 1 << 40})
	if err == nil && registry != nil {
		err = request.ApplyLabelSwitch(t.Context(), math.MaxInt64, registry)
	}
	if err != nil {
		return 0, err
	}
	err = request.Translate(t.Context(), nil, func([]PointRows) error { return nil })
	return request.RejectedPointCount, err
}

func getExampleProtobuf(t require.TestingT) []byte {
	request := pmetricotlp.NewExportRequest()
	require.NoError(t, request.UnmarshalJSON([]byte(exampleJSON)))
	body, err := request.MarshalProto()
	require.NoError(t, err)
	return body
}

func TestDecodeTranslatesAsPrometheusDoes(t *testing.T) {
	formatSample := func(name string, value float64, sample *histogram.FloatHistogram, pairs ...string) string {
		return batchtest.FormatSample(labels.FromStrings(append(pairs, "__name__", name, "job", "shop", "instance", "h1", "otel_resource_hash", "1047c4fc8ed52e5b")...), 5000, value, sample)
	}
	for encoding, body := range map[Encoding][]byte{JSON: []byte(exampleJSON), Protobuf: getExampleProtobuf(t)} {
		output := batchtest.NewBatch(body)
		rejectedCount, err := decodeWhole(t, encoding, output)
		require.NoError(t, err)
		require.Equal(t, 5, rejectedCount)
		require.ErrorContains(t, output.Refusals.Err(), "invalid-histogram: 1 refused")
		require.ElementsMatch(t, []string{
			formatSample("http_requests_total", 7, nil, "http_method", "GET"),
			formatSample("latency_seconds_sum", 4, nil),
			formatSample("latency_seconds_count", 3, nil),
			formatSample("latency_seconds_bucket", 1, nil, "le", "0.5"),
			formatSample("latency_seconds_bucket", 3, nil, "le", "+Inf"),
			formatSample("size", 0, &histogram.FloatHistogram{
				ZeroThreshold: 1e-128, Count: 3, Sum: 5, PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []float64{1, 2},
			}),
			formatSample("target_info", 1, nil, "host_arch", "amd64"),
		}, batchtest.FormatRows(output))
		require.ErrorContains(t, output.Refusals.Err(), "otlp-untranslatable: 4 refused")
		require.Equal(t, "http_requests_total", output.Metadata[0].Family)
		require.Equal(t, "Requests.", output.Metadata[0].Help)
	}
}

func TestResourcesThatDifferBecomeDifferentSeries(t *testing.T) {
	metrics := pmetric.NewMetrics()
	for _, pairs := range [][]string{
		{}, {"k8s.pod.name", "a"}, {"k8s.pod.name", "b"}, {"rack", "1", "slot", "2"}, {"rack", "2", "slot", "1"}, {"slot", "2", "rack", "1"},
	} {
		resource := metrics.ResourceMetrics().AppendEmpty()
		for index := 0; index < len(pairs); index += 2 {
			resource.Resource().Attributes().PutStr(pairs[index], pairs[index+1])
		}
		metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName("m")
		data := metric.SetEmptyGauge().DataPoints().AppendEmpty()
		data.SetTimestamp(1e9)
		data.SetIntValue(1)
	}
	body, err := pmetricotlp.NewExportRequestFromMetrics(metrics).MarshalProto()
	require.NoError(t, err)
	output := batchtest.NewBatch(body)
	_, err = decodeWhole(t, Protobuf, output)
	require.NoError(t, err)
	var series []string
	for index := range output.Rows {
		if set := batchtest.DecodeKey(output.GetKey(&output.Rows[index])); set.Get("__name__") == "m" {
			series = append(series, set.String())
		}
	}
	require.Equal(t, `{__name__="m"}`, series[0])
	require.Contains(t, series[1], `k8s_pod_name="a"`)
	require.Equal(t, series[3], series[5], "the order of attributes is no difference")
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(series))), 5)
}

func TestEmptyElementsAreChargedBeforeTheyAreUnmarshaled(t *testing.T) {
	for encoding, body := range map[Encoding]string{
		Protobuf: strings.Repeat("\x0a\x00", 1<<20),
		JSON:     `{"resourceMetrics":[{}` + strings.Repeat(",{}", 1<<20) + "]}",
	} {
		_, err := decodeWhole(t, encoding, batchtest.NewBatch([]byte(body)))
		require.ErrorIs(t, err, batch.ErrRequestTooLarge)
	}
}

func TestDeepNestingIsRefused(t *testing.T) {
	var nested []byte
	for range 2 * maxNesting {
		nested = protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), nested)
	}
	_, err := decodeWhole(t, Protobuf, batchtest.NewBatch(nested))
	require.ErrorIs(t, err, batch.ErrMalformedRequest)
	require.ErrorContains(t, err, "nested more than 100 deep")

	text := `{"resourceMetrics":[{"resource":{"attributes":[{"value":` + strings.Repeat(`{"arrayValue":{"values":[`, 100_000)
	_, err = decodeWhole(t, JSON, batchtest.NewBatch([]byte(text)))
	require.ErrorIs(t, err, batch.ErrMalformedRequest)
	require.ErrorContains(t, err, "exceeded max depth")
}

func TestResponsesAreReadableByPdata(t *testing.T) {
	for encoding, unmarshal := range map[Encoding]func(pmetricotlp.ExportResponse, []byte) error{
		JSON: pmetricotlp.ExportResponse.UnmarshalJSON, Protobuf: pmetricotlp.ExportResponse.UnmarshalProto,
	} {
		response := pmetricotlp.NewExportResponse()
		require.NoError(t, unmarshal(response, encoding.EncodeResponse(0, nil)))
		require.Zero(t, response.PartialSuccess().RejectedDataPoints())
		require.NoError(t, unmarshal(response, encoding.EncodeResponse(300, errors.New("too \"late\"\n"))))
		require.EqualValues(t, 300, response.PartialSuccess().RejectedDataPoints())
		require.Equal(t, "too \"late\"\n", response.PartialSuccess().ErrorMessage())
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(exampleJSON))
	f.Add(getExampleProtobuf(f))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, encoding := range []Encoding{JSON, Protobuf} {
			output := batchtest.NewBatch(body)
			if _, err := decodeWhole(t, encoding, output); err == nil {
				require.NoError(t, batchtest.CheckIdentities(output))
			}
		}
	})
}
