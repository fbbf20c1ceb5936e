package ingest

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// summarizeRefusals reads the log at monotonic time now, which must not be after the refusals.
func summarizeRefusals(service *Service, now int64) watermark.Refusals {
	return service.config.Partitions.GetRefusalLog().Summarize(watermark.Request{Watermark: testNow, Lateness: topology.MaxLateness}, now)
}

func TestOldestAcceptableSampleOfARefusedWriteIsReported(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1, limits: Limits{Timeout: 300 * time.Millisecond}})
	cluster.nodes[1].stop()
	cluster.nodes[2].stop()
	node, now := cluster.nodes[0], watermark.MonotonicNow()
	require.Zero(t, summarizeRefusals(node.service, now))
	reply := node.writeSeries(newSeries(0, 1, "__name__", "a"), newSeries(-500_000, 1, "__name__", "b"), newSeries(-700_000, 1, "__name__", "c"))
	require.Equal(t, http.StatusServiceUnavailable, reply.Code)
	require.EqualValues(t, testNow-500_000, summarizeRefusals(node.service, now).Oldest)
}

func TestWriteThatIsRefusedBeforeDecodingIsAFault(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 1 << 20}}).nodes[0]
	otherWrites, now := reservation{memory: &node.service.memory}, watermark.MonotonicNow()
	require.NoError(t, otherWrites.Reserve(node.service.memory.getRequestLimit()))
	defer otherWrites.release()
	require.Equal(t, http.StatusServiceUnavailable, node.writeSeries(newSeries(0, 1, "__name__", "m")).Code)
	require.True(t, summarizeRefusals(node.service, now).IsRecent)
}

func TestUploadThatTheNodeAbortsIsAFault(t *testing.T) {
	service := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxInFlightBytes: 4 << 20}}).nodes[0].service
	server, now := httptest.NewServer(http.HandlerFunc(service.ServeTextImport)), watermark.MonotonicNow()
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprint(connection, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 1000\r\n\r\nm")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return service.memory.interruptOldestUpload(nil) != nil }, waitTimeout, 10*time.Millisecond)
	require.Eventually(t, func() bool { return summarizeRefusals(service, now).IsRecent }, waitTimeout, time.Millisecond)
}
