package otlp

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"pgregory.net/rapid"

	"panedb/internal/ingest/batch/batchtest"
)

var attributeNames = rapid.SliceOfN(rapid.SampledFrom([]string{
	"a.b", "a_b", "c", "d", "e", "1", "_", "", "__name__", "le", "job", "instance", "service.name", "service.instance.id",
	"host.name", "__replica__", "otel_temporality", "otel_scope_name", "otel.resource.hash",
}), 0, 3)

func drawAttributes(t *rapid.T, target pcommon.Map, names []string) {
	for _, name := range names {
		raw := rapid.SampledFrom([]any{"x", "x", "y", "y", "", "x;y", 1, true, nil}).Draw(t, "value")
		require.NoError(t, target.PutEmpty(name).FromRaw(raw))
	}
}

func drawNumberMetric(t *rapid.T, metric pmetric.Metric) {
	metric.SetName(rapid.SampledFrom([]string{"m", "m.total", "n", ""}).Draw(t, "name"))
	metric.SetUnit(rapid.SampledFrom([]string{"", "s", "1"}).Draw(t, "unit"))
	metric.SetDescription(rapid.SampledFrom([]string{"", "Help."}).Draw(t, "help"))
	points := metric.SetEmptyGauge().DataPoints()
	if temporality := rapid.Int32Range(0, 2).Draw(t, "temporality"); temporality > 0 {
		metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporality(temporality))
		metric.Sum().SetIsMonotonic(rapid.Bool().Draw(t, "isMonotonic"))
		points = metric.Sum().DataPoints()
	}
	for range 2 {
		names := attributeNames.Draw(t, "names")
		for number := range int64(3) {
			data := points.AppendEmpty()
			data.SetTimestamp(1e9)
			data.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(number == 2))
			if data.SetDoubleValue(0.5); number == 1 {
				data.SetIntValue(7)
			}
			drawAttributes(t, data.Attributes(), names)
		}
	}
}

func TestPlainPointsGetTheResultOfTheTranslator(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		metrics := pmetric.NewMetrics()
		for range 2 {
			owner := metrics.ResourceMetrics().AppendEmpty()
			drawAttributes(t, owner.Resource().Attributes(), attributeNames.Draw(t, "resource"))
			parent := owner.ScopeMetrics().AppendEmpty()
			parent.Scope().SetName(rapid.SampledFrom([]string{"", "library"}).Draw(t, "scope"))
			for range 3 {
				drawNumberMetric(t, parent.Metrics().AppendEmpty())
			}
		}
		body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
		require.NoError(t, err)
		describeResult := func(usesOnlyTranslator bool) (result []any) {
			output := batchtest.NewBatch(body)
			output.SetReplicaLabels([]string{"__replica__"})
			parsed, err := Protobuf.Parse(output, 1<<30)
			require.NoError(t, err)
			parsed.usesOnlyTranslator = usesOnlyTranslator
			require.NoError(t, parsed.Translate(t.Context(), nil, func(points []PointRows) error {
				result = append(result, points)
				return nil
			}))
			return append(result, fmt.Sprint(output.Rows), batchtest.FormatRows(output), output.Metadata, output.Refusals, parsed.RejectedPointCount)
		}
		require.Equal(t, describeResult(true), describeResult(false))
	})
}
