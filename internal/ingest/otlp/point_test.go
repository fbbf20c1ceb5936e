package otlp

import (
	"fmt"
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
