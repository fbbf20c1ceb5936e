package otlp

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/batch/batchtest"
)

// decodeMetric decodes one metric of a resource that has target_info.
func decodeMetric(t *testing.T, kind string, points ...string) (output *batch.Batch, rejectedCount int) {
	output = batchtest.NewBatch(fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [
		{"key": "service.name", "value": {"stringValue": "shop"}}, {"key": "rack", "value": {"stringValue": "1"}}]},
		"scopeMetrics": [{"metrics": [{"name": "m", %q: {"aggregationTemporality": 2, "dataPoints": [%s]}}]}]}]}`, kind, strings.Join(points, ",")))
	rejectedCount, err := decodeWhole(t, JSON, output)
	require.NoError(t, err)
	return output, rejectedCount
}

func TestInvalidPointAffectsNoOther(t *testing.T) {
	const number, exponential = `{"timeUnixNano": "5000000000", "asInt": "1"}`, `{"timeUnixNano": "5000000000", "count": "1", "zeroCount": "1"}`
	for _, test := range []struct {
		kind, valid, invalid string
		reason               batch.Reason
	}{
		{"sum", number, `{"timeUnixNano": "1", "asInt": "1", "attributes": [{"key": "地域", "value": {"stringValue": "east"}}]}`, batch.Untranslatable},
		{"gauge", number, `{"timeUnixNano": "1"}`, batch.Untranslatable},
		{"gauge", number, `{"timeUnixNano": "9000000000000000000", "asInt": "1"}`, batch.TooFarAhead},
		{"exponentialHistogram", exponential, `{"timeUnixNano": "1", "scale": -5}`, batch.Untranslatable},
		{"exponentialHistogram", exponential, `{"timeUnixNano": "1", "count": "3", "sum": 1, "positive": {"bucketCounts": ["100"]}}`, batch.InvalidHistogram},
		{"exponentialHistogram", exponential, `{"timeUnixNano": "1", "zeroThreshold": "NaN"}`, batch.InvalidHistogram},
	} {
		output, rejectedCount := decodeMetric(t, test.kind, test.invalid, test.valid, test.invalid, test.valid)
		require.Equal(t, 2, rejectedCount, test.invalid)
		require.NotZero(t, output.Refusals.Counts[test.reason], test.invalid)
		require.Len(t, listSamples(output), 2, test.invalid)
	}
}

func TestInvalidExemplarDoesNotFailItsPoint(t *testing.T) {
	output, rejectedCount := decodeMetric(t, "sum", `{"timeUnixNano": "5000000000", "asInt": "1", "exemplars": [{}]}`)
	require.Zero(t, rejectedCount)
	require.Len(t, listSamples(output), 1)
}

func TestTargetInfoIsWrittenOnlyAtDataPoints(t *testing.T) {
	var points []string
	for _, seconds := range []int64{1, 1_700_000_000, 1_700_000_100, 1_700_000_200, 1_700_000_210} {
		points = append(points, fmt.Sprintf(`{"timeUnixNano": "%d000000000", "asInt": "1"}`, seconds))
	}
	output, _ := decodeMetric(t, "gauge", points...)
	require.Equal(t, []int64{1, 1_700_000_000, 1_700_000_200, 1_700_000_210}, listTargetInfoSeconds(output))
}

// A producer signs off only with a scrape of stale markers alone.
func TestPointWithNoRecordedValueHasNoTargetInfo(t *testing.T) {
	const marker = `{"timeUnixNano": "9000000000", "flags": 1}`
	for _, kind := range []string{"gauge", "sum", "histogram", "exponentialHistogram", "summary"} {
		output, rejectedCount := decodeMetric(t, kind, marker)
		require.Zero(t, rejectedCount, kind)
		require.NotEmpty(t, output.Rows, kind)
		require.Empty(t, listTargetInfoSeconds(output), kind)
	}
	for _, seconds := range []int64{5, 9, 12} {
		live := fmt.Sprintf(`{"timeUnixNano": "%d000000000", "asInt": "1", "attributes": [{"key": "disk", "value": {"stringValue": "a"}}]}`, seconds)
		output, _ := decodeMetric(t, "gauge", marker, live, marker)
		require.Equal(t, []int64{seconds}, listTargetInfoSeconds(output))
	}
}

func listTargetInfoSeconds(output *batch.Batch) (seconds []int64) {
	for index, row := range output.Rows {
		if batchtest.DecodeKey(output.GetKey(&output.Rows[index])).Get("__name__") == targetInfoName {
			seconds = append(seconds, row.Timestamp/1000)
		}
	}
	return seconds
}

func TestZeroThresholdIsKept(t *testing.T) {
	output, _ := decodeMetric(t, "exponentialHistogram", `{"timeUnixNano": "1", "count": "1", "zeroCount": "1", "zeroThreshold": 0.5}`)
	require.Equal(t, 0.5, output.GetHistogram(&output.Rows[0]).ZeroThreshold)
}

func TestHistogramWithNoRecordedValueEndsAllItsSeries(t *testing.T) {
	output, _ := decodeMetric(t, "histogram", `{"timeUnixNano": "1", "explicitBounds": [1, 2], "flags": 1}`)
	require.Len(t, listSamples(output), 5)
	for _, row := range output.Rows[:5] {
		require.True(t, value.IsStaleNaN(row.Value))
	}
}

func TestInconsistentHistogramPointIsRefused(t *testing.T) {
	const valid = `{"timeUnixNano": "5000000000", "count": 3, "explicitBounds": [1, "Infinity"], "bucketCounts": [1, 2, 0]}`
	for _, fields := range []string{
		`"count": 2, "explicitBounds": [1], "bucketCounts": [5, 5]`, `"count": 20, "explicitBounds": [1], "bucketCounts": [5, 5]`,
		`"count": 1, "explicitBounds": [1], "bucketCounts": ["18446744073709551615", 2]`, `"count": 1, "explicitBounds": [1], "bucketCounts": [1, null]`,
		`"count": 1, "explicitBounds": [2, 1], "bucketCounts": [1, 0, 0]`, `"count": 1, "explicitBounds": [1, 1], "bucketCounts": [1, 0, 0]`,
		`"count": 1, "explicitBounds": ["NaN"], "bucketCounts": [1, 0]`, `"count": 1, "explicitBounds": [null, 1], "bucketCounts": [1, 0, 0]`,
	} {
		for range 2 { // The second request finds the family in the cache, and so starts as a plain one.
			output, rejectedCount := decodeMetric(t, "histogram", `{"timeUnixNano": "1", `+fields+`}`, valid)
			require.Equal(t, 1, rejectedCount, fields)
			require.Equal(t, 1, output.Refusals.Counts[batch.InvalidHistogram], fields)
			require.Len(t, listSamples(output), 3, fields)
		}
	}
}

// JavaScript writes NaN and Infinity as null.
func TestNullNumberOfAListIsNotFinite(t *testing.T) {
	output, rejectedCount := decodeMetric(t, "histogram", `{"timeUnixNano": "1", "count": 3, "explicitBounds": [1, null ], "bucketCounts": [1, 2, 0]}`)
	require.Zero(t, rejectedCount)
	require.Equal(t, []float64{3, 1, 3}, []float64{output.Rows[0].Value, output.Rows[1].Value, output.Rows[2].Value})

	output, rejectedCount = decodeMetric(t, "summary", `{"timeUnixNano": "1", "quantileValues": [{"quantile": 0.5, "value": null}], "attributes": [{"key": "a", "value": null}]}`)
	require.Zero(t, rejectedCount)
	require.True(t, math.IsNaN(output.Rows[2].Value))
}

func TestFieldThatIsSplitIntoRecordsIsRefused(t *testing.T) {
	repeatField := func(number uint64, content []byte) []byte {
		return bytes.Repeat(appendField(nil, number<<3|bytesType, content), 2)
	}
	array := wrapMessage(repeatField(5, nil), valueTag)
	for name, metric := range map[string][]byte{
		"gauge":           repeatField(5, nil),
		"bucket_counts":   wrapMessage(repeatField(6, make([]byte, 8)), histogramTag, dataPointTag),
		"explicit_bounds": wrapMessage(repeatField(7, make([]byte, 8)), histogramTag, dataPointTag),
		"array_value":     wrapMessage(array, sumTag, dataPointTag, 7<<3|bytesType),
	} {
		_, err := decodeWhole(t, Protobuf, batchtest.NewBatch(wrapMessage(metric, resourceMetricsTag, scopeMetricsTag, metricTag)))
		require.ErrorIs(t, err, batch.ErrMalformedRequest, name)
		require.ErrorContains(t, err, name)
	}
}
