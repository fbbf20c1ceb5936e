package ingest

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/watermark"
)

func TestWriteOverTheRateTakesNoMemoryFromOthersAndIsNoFault(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	node.service.config.Tenants = &fixedTenants{isOverRate: true}
	require.Equal(t, http.StatusNoContent, node.writeSeries(newSeries(0, 1, "__name__", "exempt")).Code)
	for _, usedBytes := range []int64{node.service.memory.limit / 2, node.service.memory.limit} {
		node.service.memory.usedBytes.Store(usedBytes)
		reply := node.writeSeries(newSeries(0, 1, "__name__", "m"))
		require.Equal(t, http.StatusServiceUnavailable, reply.Code)
		require.Contains(t, reply.Body.String(), "tenant-rate-limit")
		require.Zero(t, node.partitions.GetRefusalLog().Summarize(watermark.Request{}, watermark.MonotonicNow()))
	}
}

func TestWriteThatIsRefusedForTheRateBeforeDecodingIsCounted(t *testing.T) {
	node, tenants := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0], &fixedTenants{isOverRate: true}
	node.service.config.Tenants = tenants
	node.service.memory.usedBytes.Store(node.service.memory.limit / 2)
	require.Equal(t, http.StatusServiceUnavailable, node.writeSeries(newSeries(0, 1, "__name__", "m")).Code)
	require.Equal(t, 1, tenants.rateRefusalCount)
}
