package ingest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
)

func TestDroppedExemplarsAndStartTimestampsAreReported(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	requireDropped := func(reply *httptest.ResponseRecorder, exemplarCount, startCount string) {
		t.Helper()
		require.Equal(t, []string{exemplarCount, startCount}, []string{reply.Header().Get(exemplarsDroppedHeader), reply.Header().Get(startTimestampsDroppedHeader)})
	}
	series := newSeries(0, 1, "__name__", "a")
	requireDropped(node.writeSeries(series), "", "")
	series.Exemplars = []prompb.Exemplar{{Value: 1}, {Value: 2}}
	reply := node.writeSeries(series)
	requireReply(t, reply, http.StatusNoContent, 1, 0)
	requireDropped(reply, "2", "")

	body := marshalMessage(&writev2.Request{Symbols: []string{"", "__name__", "b"}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2}, Exemplars: []writev2.Exemplar{{Value: 1}},
		Samples:    []writev2.Sample{{Value: 1, Timestamp: testNow, StartTimestamp: 1}, {Value: 1, Timestamp: testNow + 1}},
		Histograms: []writev2.Histogram{{Count: &writev2.Histogram_CountInt{}, Timestamp: testNow + 2, StartTimestamp: 1}},
	}}})
	reply = sendRequest(node.service.ServeRemoteWrite, snappy.Encode(nil, body), "Content-Type", protobufMediaType+";proto="+remoteWrite2Message)
	requireReply(t, reply, http.StatusBadRequest, 2, 1, "exemplars-not-stored", "saved: 3")
	requireDropped(reply, "1", "2")

	reply = sendRequest(node.service.ServeTextImport, []byte("c 1 # {trace_id=\"1\"} 1\nd 1\n# EOF\n"), "Content-Type", openMetricsMediaType)
	requireReply(t, reply, http.StatusNoContent, 2, 0)
	requireDropped(reply, "1", "")

	reply = sendRequest(node.service.ServeOTLP, []byte(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "e", "gauge": {"dataPoints": [
		{"startTimeUnixNano": "1", "timeUnixNano": "1800000000000000000", "asInt": "1", "exemplars": [{"asInt": "1"}]}]}}]}]}]}`), "Content-Type", "application/json")
	requireReply(t, reply, http.StatusOK, 1, 0, "{}")
	requireDropped(reply, "1", "1")

	counters := node.service.telemetry
	require.Equal(t, []float64{5, 3}, []float64{testutil.ToFloat64(counters.droppedExemplars), testutil.ToFloat64(counters.droppedStartTimestamps)})
}
