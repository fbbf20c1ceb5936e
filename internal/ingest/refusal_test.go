package ingest

import (
	"net/http"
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
