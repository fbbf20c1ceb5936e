package otlp

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch/batchtest"
)

func TestNullFieldIsAbsent(t *testing.T) {
	output := batchtest.NewBatch([]byte(`{"resourceMetrics": [{"resource": null, "scopeMetrics": [{"metrics": [
		{"name": "ratio", "sum": null, "gauge": {"dataPoints": [{"timeUnixNano": "5000000000", "asDouble":null}]}},
		{"name": "latency", "histogram": {"aggregationTemporality": 2, "dataPoints": [{"timeUnixNano": "5000000000", "count": 1, "sum" :
			null, "min": null, "max": null}]}},
		{"name": "m", "gauge": {"dataPoints": [{"startTimeUnixNano": null, "timeUnixNano": "5000000000", "asInt": "1", "attributes": [
			{"key": "shard", "value": {"doubleValue": null}}, {"key": "text", "value": {"stringValue": "\"a\":null\\"}}]}]}}]}]}]}`))
	rejectedCount, err := decodeWhole(t, JSON, output)
	require.NoError(t, err)
	require.Equal(t, 1, rejectedCount)
	require.Equal(t, []string{
		`{__name__="latency_count"} 5000`, `{__name__="latency_bucket", le="+Inf"} 5000`, `{__name__="m", text="\"a\":null\\"} 5000`,
	}, listSamples(output))
}

func FuzzHideNullFields(f *testing.F) {
	f.Add([]byte(`{"a\"\\": null, "b": ["null", null, {"": null}], "c": "\":null"}`))
	f.Add([]byte(`{"explicitBounds": [null, null], "bucketCounts": [[null]], "quantileValues": [{"value": null}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if json.Valid(body) {
			require.True(t, json.Valid(replaceNulls(body)))
		}
	})
}
