package clients

import (
	"net/url"
	"testing"

	"github.com/prometheus/client_golang/exp/api/remote"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// newVersion2Request returns a counter with an exemplar, an exponential histogram
// and a histogram with custom buckets, all at one timestamp.
func newVersion2Request(timestamp int64, counterValue float64) *writev2.Request {
	symbols := writev2.NewSymbolTable()
	symbolize := func(name string) []uint32 {
		return symbols.SymbolizeLabels(labels.FromStrings("__name__", name, "instance", "a", "http.route", "/ü"), nil)
	}
	spans := []histogram.Span{{Offset: 1, Length: 2}}
	series := []writev2.TimeSeries{{
		LabelsRefs: symbolize("requests_total"),
		Samples:    []writev2.Sample{{Timestamp: timestamp, Value: counterValue, StartTimestamp: timestamp - 60_000}},
		Exemplars:  []writev2.Exemplar{{LabelsRefs: symbols.SymbolizeLabels(labels.FromStrings("trace_id", "1"), nil), Value: 1, Timestamp: timestamp}},
		Metadata:   writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER, HelpRef: symbols.Symbolize("Requests.")},
	}, {
		// (1, 2] and (2, 4] hold 3 and 1 observations.
		LabelsRefs: symbolize("exponential_seconds"),
		Histograms: []writev2.Histogram{writev2.FromIntHistogram(0, timestamp, &histogram.Histogram{
			Count: 4, Sum: 7.5, PositiveSpans: spans, PositiveBuckets: []int64{3, -2},
		})},
	}, {
		// (10, 20] and (20, 30] hold 2 observations each.
		LabelsRefs: symbolize("custom_seconds"),
		Histograms: []writev2.Histogram{writev2.FromFloatHistogram(0, timestamp, &histogram.FloatHistogram{
			Schema: histogram.CustomBucketsSchema, CustomValues: []float64{10, 20, 30},
			Count: 4, Sum: 80, PositiveSpans: spans, PositiveBuckets: []float64{2, 2},
		})},
	}}
	return &writev2.Request{Symbols: symbols.Symbols(), Timeseries: series}
}

func TestClientLibrarySendsVersion2WithNativeHistograms(t *testing.T) {
	t.Parallel()
	nodeURL, now := startNode(t), getPaneEnd()
	client, err := remote.NewAPI(nodeURL)
	require.NoError(t, err)
	for range 2 {
		written, err := client.Write(t.Context(), remote.WriteV2MessageType, newVersion2Request(now, 7))
		require.ErrorContains(t, err, "exemplars-not-stored")
		require.Equal(t, []int{1, 2, 0}, []int{written.Samples, written.Histograms, written.Exemplars})
	}
	plain := newVersion2Request(now, 7)
	plain.Timeseries[0].Exemplars = nil
	_, err = client.Write(t.Context(), remote.WriteV2MessageType, plain)
	require.NoError(t, err)
	_, err = client.Write(t.Context(), remote.WriteV2MessageType, newVersion2Request(now, 8))
	require.ErrorContains(t, err, "sample-conflict: 1 refused")

	for expression, expected := range map[string]float64{
		`requests_total{"http.route"="/ü"}`:             7,
		`histogram_count(exponential_seconds)`:          4,
		`histogram_sum(sum(exponential_seconds))`:       7.5,
		`histogram_quantile(0.75, exponential_seconds)`: 2,
		`histogram_quantile(0.75, custom_seconds)`:      25,
	} {
		require.Equal(t, map[string]float64{"{}": expected}, harness.Query(t, nodeURL, "sum("+expression+")", now), expression)
	}
	var metadata map[string][]map[string]string
	harness.GetData(t, nodeURL, "/api/v1/metadata", url.Values{"metric": {"requests_total"}}, &metadata)
	require.Equal(t, []map[string]string{{"type": "counter", "help": "Requests.", "unit": ""}}, metadata["requests_total"])
}
