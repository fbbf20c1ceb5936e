package ingest

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch"
)

const remoteWrite2ContentType = "application/x-protobuf;proto=io.prometheus.write.v2.Request"

func compressBody(t testing.TB, encoding string, body []byte) []byte {
	var buffer bytes.Buffer
	var writer io.WriteCloser
	switch encoding {
	case encodingIdentity:
		return body
	case encodingSnappy:
		return snappy.Encode(nil, body)
	case encodingGzip:
		writer = gzip.NewWriter(&buffer)
	case encodingZstd:
		writer, _ = zstd.NewWriter(&buffer, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	}
	_, err := writer.Write(body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.Bytes()
}

func newOTLPGauge(offsets ...int64) []byte {
	var points []string
	for _, offset := range offsets {
		points = append(points, fmt.Sprintf(`{"asDouble": 1.5, "timeUnixNano": "%d000000", "attributes": [{"key": "a", "value": {"stringValue": "b"}}]}`, testNow+offset))
	}
	return fmt.Appendf(nil, `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "m", "gauge": {"dataPoints": [%s]}}]}]}]}`, strings.Join(points, ","))
}

// Every format and encoding carries the same sample, so all but the first are duplicates.
func TestFormatsAgreeOnSeriesIdentity(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 8})
	service := cluster.nodes[0].service
	version1 := marshalMessage(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{newSeries(0, 1.5, "a", "b", "instance", "", "__name__", "m")}})
	version2 := marshalMessage(&writev2.Request{Symbols: []string{"", "__name__", "m", "a", "b"}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Value: 1.5, Timestamp: testNow}}, Exemplars: []writev2.Exemplar{{Value: 1}},
	}}})
	for _, test := range []struct {
		handler        http.HandlerFunc
		contentType    string
		body           []byte
		expectedStatus int
	}{
		{service.ServeRemoteWrite, "", version1, http.StatusNoContent},
		{service.ServeRemoteWrite, "Application/X-Protobuf; proto=prometheus.WriteRequest", version1, http.StatusNoContent},
		{service.ServeRemoteWrite, remoteWrite2ContentType, version2, http.StatusBadRequest}, // It has an exemplar.
		{service.ServeTextImport, "application/x-www-form-urlencoded", []byte(`m{a="b"} 1.5`), http.StatusNoContent},
		{service.ServeTextImport, "", fmt.Appendf(nil, "\ufeffm{a=\"b\"} 1.5 %d\r\n\r\n", testNow), http.StatusNoContent},
		{service.ServeTextImport, openMetricsMediaType, fmt.Appendf(nil, "m{a=\"b\"} 1.5 %d\n# EOF\n", testNow/1000), http.StatusNoContent},
		{service.ServeOTLP, "application/json; charset=utf-8", newOTLPGauge(0), http.StatusOK},
	} {
		for _, encoding := range supportedEncodings {
			reply := sendRequest(test.handler, compressBody(t, encoding, test.body), "Content-Type", test.contentType, "Content-Encoding", encoding)
			requireReply(t, reply, test.expectedStatus, 1, 0)
		}
	}
	requireReply(t, cluster.nodes[0].writeSeries(), http.StatusNoContent, 0, 0)
	require.Equal(t, []string{`{__name__="m", a="b"} @0 1.5`}, cluster.readSamples())
}

func TestRequestsRefusedAsAWhole(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{
		MaxRequestBytes: 256 << 10, MaxDecompressedBytes: 1 << 20, MaxInFlightBytes: 4 << 20,
	}})
	service := cluster.nodes[0].service
	for _, headers := range [][]string{
		{"Content-Encoding", "br"},
		{"Content-Type", "application/json"},
		{"Content-Type", "application/x-protobuf;proto=io.prometheus.write.v3.Request"},
		{"Content-Type", "application/x-protobuf;proto"},
		{"X-Prometheus-Remote-Write-Version", "3.0.0"},
	} {
		requireReply(t, sendRequest(service.ServeRemoteWrite, nil, headers...), http.StatusUnsupportedMediaType, 0, 0, "(write-unsupported-format)")
	}
	requireReply(t, sendRequest(service.ServeOTLP, nil), http.StatusUnsupportedMediaType, 0, 0, "(write-unsupported-format)")
	requireReply(t, sendRequest(service.ServeOTLP, []byte("{"), "Content-Type", "application/json"), http.StatusBadRequest, 0, 0, `{"message":`, "(write-malformed)")
	requireReply(t, sendRequest(service.ServeTextImport, []byte("m 1\n\nm one\n")), http.StatusBadRequest, 0, 0, "line 3:", "(write-malformed)")
	requireReply(t, sendRequest(service.ServeTextImport, make([]byte, 256<<10+1)), http.StatusBadRequest, 0, 0, "--max-write-size, which is 262144")
	requireReply(t, sendRequest(service.ServeTextImport, bytes.Repeat([]byte("m 1\n"), 50_000)), http.StatusBadRequest, 0, 0, "--write-memory", "(write-too-large)")
	for _, encoding := range []string{encodingSnappy, encodingZstd, encodingGzip} {
		requireReply(t, sendRequest(service.ServeRemoteWrite, compressBody(t, encoding, make([]byte, 1<<20+1)), "Content-Encoding", encoding),
			http.StatusBadRequest, 0, 0, "--max-write-decompressed-size, which is 1048576", "(write-too-large)")
		requireReply(t, sendRequest(service.ServeRemoteWrite, []byte("this is not compressed"), "Content-Encoding", encoding),
			http.StatusBadRequest, 0, 0, "(write-malformed)")
	}

	sendStream := func(body io.Reader) *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		service.ServeTextImport(reply, httptest.NewRequest(http.MethodPost, "/", io.MultiReader(strings.NewReader("m 1"), body)))
		return reply
	}
	requireReply(t, sendStream(bytes.NewReader(make([]byte, 256<<10))), http.StatusBadRequest, 0, 0, "--max-write-size")
	requireReply(t, sendStream(iotest.ErrReader(io.ErrUnexpectedEOF)), http.StatusServiceUnavailable, 0, 0, "was not received")
	require.Empty(t, cluster.readSamples())
	require.Zero(t, service.memory.usedBytes.Load())
}

func TestMemoryAdmission(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 1 << 20}}).nodes[0]
	otherWrites := reservation{memory: &node.service.memory}
	require.NoError(t, otherWrites.Reserve(node.service.memory.getRequestLimit()))
	requireReply(t, node.writeSeries(newSeries(0, 1, "__name__", "m")), http.StatusServiceUnavailable, 0, 0, "--write-memory", "(write-overloaded)")
	otherWrites.release()
	requireReply(t, node.writeSeries(newSeries(0, 1, "__name__", "m")), http.StatusNoContent, 1, 0)
}

func TestOTLPPartialSuccess(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.closeEpoch(testNow)
	reply := sendRequest(cluster.nodes[0].service.ServeOTLP, newOTLPGauge(-700_000, 0, 700_000), "Content-Type", "application/json")
	requireReply(t, reply, http.StatusOK, 1, 0, `"rejectedDataPoints":"2"`, "sample-too-late: 1 refused", "sample-too-far-ahead: 1 refused")
	require.Equal(t, "application/json", reply.Header().Get("Content-Type"))
}

func TestMetadataIsWrittenOnceAndReadAnywhere(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: 1})
	for _, help := range []string{"Old.", "New."} {
		for _, node := range append(cluster.nodes, cluster.nodes...) {
			text := fmt.Appendf(nil, "# HELP a %s\n# TYPE a counter\n# TYPE b gauge\n", help)
			requireReply(t, sendRequest(node.service.ServeTextImport, text), http.StatusNoContent, 0, 0)
		}
	}
	require.EqualValues(t, 2, cluster.countCommands())
	for _, node := range cluster.nodes {
		families, err := node.service.ReadMetadata(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, map[string][]metadata.Metadata{
			"a": {{Type: "counter", Help: "Old."}, {Type: "counter", Help: "New."}}, "b": {{Type: "gauge"}},
		}, families)
		families, err = node.service.ReadMetadata(t.Context(), "b")
		require.NoError(t, err)
		require.Equal(t, map[string][]metadata.Metadata{"b": {{Type: "gauge"}}}, families)
	}
}

// The constructors of labels.Labels panic for a label above batch.MaxLabelBytes.
func TestUnrepresentableLabelIsRefused(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2}).nodes[0]
	for _, size := range []int{batch.MaxLabelBytes + 1, batch.MaxLabelBytes + 2} {
		value := strings.Repeat("x", size)
		reply := node.writeSeries(newSeries(0, 1, "__name__", "m", "a", value), newSeries(0, 1, "__name__", "m"))
		requireReply(t, reply, http.StatusBadRequest, 1, 0, "label-too-long: 1 refused")

		reply = sendRequest(node.service.ServeTextImport, []byte("m 1\nm{a=\""+value+"\"} 1\n"))
		requireReply(t, reply, http.StatusBadRequest, 0, 0, "line 2:", "(write-malformed)")
	}
	body := bytes.Replace(newOTLPGauge(0), []byte(`"b"`), []byte(`"`+strings.Repeat("x", batch.MaxLabelBytes+2)+`"`), 1)
	requireReply(t, sendRequest(node.service.ServeOTLP, body, "Content-Type", "application/json"), http.StatusOK, 0, 0, `"rejectedDataPoints":"1"`, "label-too-long")
}

func TestEveryDescriptionOfAMetricIsKept(t *testing.T) {
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0].service
	for variant := range 12 {
		requireReply(t, sendRequest(service.ServeTextImport, fmt.Appendf(nil, "# HELP a Variant %d.\n", variant)), http.StatusNoContent, 0, 0)
	}
	families, err := service.ReadMetadata(t.Context(), "a")
	require.NoError(t, err)
	require.Len(t, families["a"], 12)
}
