package otlp

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"pgregory.net/rapid"

	"panedb/internal/ingest/batch/batchtest"
)

var attributeNames = rapid.SliceOfN(rapid.SampledFrom([]string{
	"a.b", "a_b", "c", "d", "e", "1", "_", "", "__name__", "le", "quantile", "job", "instance", "service.name", "service.instance.id",
	"host.name", "__replica__", "otel_temporality", "otel_scope_name", "otel.resource.hash",
}), 0, 3)

func drawAttributes(t *rapid.T, target pcommon.Map, names []string) {
	for _, name := range names {
		raw := rapid.SampledFrom([]any{"x", "x", "y", "y", "", "x;y", 1, true, nil, strings.Repeat("z", 120)}).Draw(t, "value")
		if isRare(t) {
			raw = 1.5
		}
		require.NoError(t, target.PutEmpty(name).FromRaw(raw))
	}
}

type testPoint interface {
	SetStartTimestamp(pcommon.Timestamp)
	SetTimestamp(pcommon.Timestamp)
	SetFlags(pmetric.DataPointFlags)
	Attributes() pcommon.Map
}

var testBounds = rapid.SliceOfN(rapid.SampledFrom([]float64{0, 0.5, 1, 1e21, math.Inf(1), math.Inf(-1), math.NaN()}), 0, 3)

// isRare makes the input that no plain metric has.
func isRare(t *rapid.T) bool { return rapid.IntRange(0, 99).Draw(t, "rare") == 57 }

func drawPointValue(t *rapid.T, metric pmetric.Metric) testPoint {
	switch metric.Type() {
	case pmetric.MetricTypeHistogram:
		data, bounds := metric.Histogram().DataPoints().AppendEmpty(), testBounds.Draw(t, "bounds")
		data.ExplicitBounds().FromRaw(bounds)
		data.SetCount(1<<60 + 1)
		data.SetMin(1)
		if rapid.Bool().Draw(t, "hasSum") {
			data.SetSum(2.5)
			data.Exemplars().AppendEmpty().SetIntValue(1)
		}
		if isRare(t) {
			data.BucketCounts().Append(1)
		}
		if rapid.IntRange(0, 3).Draw(t, "hasBuckets") > 0 {
			data.BucketCounts().Append([]uint64{3, 0, 1 << 55, 7}[:len(bounds)+1]...)
			if !isRare(t) {
				data.SetCount([]uint64{3, 3, 1<<55 + 3, 1<<55 + 10}[len(bounds)])
			}
		}
		return data
	case pmetric.MetricTypeSummary:
		data := metric.Summary().DataPoints().AppendEmpty()
		data.SetCount(3)
		data.SetSum(rapid.SampledFrom([]float64{0, -1.5}).Draw(t, "sum"))
		for index, quantile := range testBounds.Draw(t, "quantiles") {
			added := data.QuantileValues().AppendEmpty()
			added.SetQuantile(quantile)
			added.SetValue(float64(index))
		}
		return data
	case pmetric.MetricTypeExponentialHistogram:
		return metric.ExponentialHistogram().DataPoints().AppendEmpty()
	}
	var data pmetric.NumberDataPoint
	if metric.Type() == pmetric.MetricTypeSum {
		data = metric.Sum().DataPoints().AppendEmpty()
	} else {
		data = metric.Gauge().DataPoints().AppendEmpty()
	}
	switch {
	case isRare(t):
	case rapid.Bool().Draw(t, "isInteger"):
		data.SetIntValue(rapid.Int64().Draw(t, "integer"))
		data.Exemplars().AppendEmpty()
	default:
		data.SetDoubleValue(rapid.Float64().Draw(t, "float"))
	}
	return data
}

func drawMetric(t *rapid.T, metric pmetric.Metric) {
	metric.SetName(rapid.SampledFrom([]string{"m", "m.total", "n", ""}).Draw(t, "name"))
	metric.SetUnit(rapid.SampledFrom([]string{"", "s", "1"}).Draw(t, "unit"))
	metric.SetDescription(rapid.SampledFrom([]string{"", "Help."}).Draw(t, "help"))
	metric.Metadata().PutStr("prometheus.type", "unknown")
	temporality := pmetric.AggregationTemporality(rapid.Int32Range(1, 2).Draw(t, "temporality"))
	if isRare(t) {
		temporality = pmetric.AggregationTemporalityUnspecified
	}
	switch rapid.IntRange(0, 4).Draw(t, "type") {
	case 0:
		metric.SetEmptySum().SetAggregationTemporality(temporality)
		metric.Sum().SetIsMonotonic(rapid.Bool().Draw(t, "isMonotonic"))
	case 1:
		metric.SetEmptyHistogram().SetAggregationTemporality(temporality)
	case 2:
		metric.SetEmptySummary()
	case 3:
		metric.SetEmptyGauge()
	default:
		metric.SetEmptyExponentialHistogram().SetAggregationTemporality(temporality)
	}
	for range rapid.IntRange(0, 2).Draw(t, "layoutCount") {
		names := attributeNames.Draw(t, "names")
		for number := range 3 {
			data := drawPointValue(t, metric)
			if !isRare(t) {
				data.SetTimestamp(rapid.SampledFrom([]pcommon.Timestamp{400e9, 1e9, 2e9 + 1, 1 << 62, 1 << 63}).Draw(t, "end"))
			}
			data.SetStartTimestamp(pcommon.Timestamp(number) * 1e9)
			data.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(number == 2))
			drawAttributes(t, data.Attributes(), names)
		}
	}
}

func drawMetrics(t *rapid.T) pmetric.Metrics {
	metrics := pmetric.NewMetrics()
	for range 2 {
		owner := metrics.ResourceMetrics().AppendEmpty()
		drawAttributes(t, owner.Resource().Attributes(), attributeNames.Draw(t, "resource"))
		for range rapid.IntRange(0, 2).Draw(t, "scopeCount") {
			parent := owner.ScopeMetrics().AppendEmpty()
			parent.Scope().SetName(rapid.SampledFrom([]string{"", "library", "other"}).Draw(t, "scope"))
			parent.SetSchemaUrl(rapid.SampledFrom([]string{"", "schema"}).Draw(t, "schema"))
			for range 3 {
				drawMetric(t, parent.Metrics().AppendEmpty())
			}
		}
	}
	return metrics
}

// describeRequest returns everything that the caller of Parse can observe, or nil after an error.
func describeRequest(encoding Encoding, body []byte, maxPlainBytes int64) (result []string, plainCount int) {
	output := batchtest.NewBatch(body)
	output.SetReplicaLabels([]string{"__replica__"})
	parsed, err := encoding.parseRequest(output, Options{MemoryLimit: 1 << 30}, maxPlainBytes)
	if err != nil || parsed.Translate(context.Background(), nil, func(points []PointRows) error {
		result = append(result, fmt.Sprint(points))
		return nil
	}) != nil {
		return nil, 0
	}
	for index := range output.Rows {
		row := &output.Rows[index]
		result = append(result, fmt.Sprintf("%q %d %x %v %d %d", output.GetKey(row), row.Timestamp, math.Float64bits(row.Value), row.Hash, row.Partition, row.Sender))
	}
	return append(result, fmt.Sprint(output.Metadata, output.Refusals, output.Dropped, parsed.RejectedPointCount)), len(parsed.plain.samples)
}

func TestPlainPointsGetTheResultOfTheTranslator(t *testing.T) {
	for encoding, marshaler := range map[Encoding]pmetric.Marshaler{Protobuf: new(pmetric.ProtoMarshaler), JSON: new(pmetric.JSONMarshaler)} {
		totalCount := 0
		rapid.Check(t, func(t *rapid.T) {
			body, err := marshaler.MarshalMetrics(drawMetrics(t))
			require.NoError(t, err)
			expected, plainCount := describeRequest(encoding, body, 0)
			require.NotEmpty(t, expected)
			require.Zero(t, plainCount)
			for _, maxPlainBytes := range []int64{1 << 29, 20_000} {
				actual, plainCount := describeRequest(encoding, body, maxPlainBytes)
				require.Equal(t, expected, actual)
				totalCount += plainCount
			}
		})
		require.Positive(t, totalCount, encoding)
	}
}

// requireResultOfTranslator allows a malformed body to be accepted, since a plain metric has parts that nothing reads.
func requireResultOfTranslator(t require.TestingT, body []byte) {
	expected, _ := describeRequest(Protobuf, body, 0)
	if actual, _ := describeRequest(Protobuf, body, 1<<29); expected != nil {
		require.Equal(t, expected, actual)
	}
}

func TestDamagedPlainPointsGetTheResultOfTheTranslator(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(drawMetrics(t))
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 20 {
			damaged := slices.Clone(body)
			damaged[random.IntN(len(body))] ^= 1 << random.IntN(8)
			requireResultOfTranslator(t, damaged)
		}
	})
}

func FuzzPlainMetrics(f *testing.F) {
	for seed := range 16 {
		body, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(rapid.Custom(drawMetrics).Example(seed))
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) { requireResultOfTranslator(t, body) })
}

func TestUsualAttributesArePlainInEitherOrder(t *testing.T) {
	for _, text := range []string{"x", strings.Repeat("x", 200)} {
		key, value := appendField(nil, keyTag, []byte("name")), wrapMessage([]byte(text), valueTag, stringValueTag)
		for _, encoded := range [][]byte{slices.Concat(key, value), slices.Concat(value, key)} {
			// A NumberDataPoint with that attribute, a time and a value.
			point := append(appendField(nil, 7<<3|bytesType, encoded), "\x19\x00\x00\x00\x00\x01\x00\x00\x00\x21\x00\x00\x00\x00\x00\x00\xf0\x3f"...)
			metric := append(appendField(nil, metricNameTag, []byte("m")), wrapMessage(point, gaugeTag, dataPointTag)...)
			body := wrapMessage(metric, resourceMetricsTag, scopeMetricsTag, metricTag)
			expected, _ := describeRequest(Protobuf, body, 0)
			actual, plainCount := describeRequest(Protobuf, body, 1<<29)
			require.Equal(t, expected, actual)
			require.Equal(t, 1, plainCount)
		}
	}
}
