package ingest

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnconfirmedClockRefusesNoSampleForGood(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	isConfirmed := false
	node.service.config.GetClockSpread = func() (time.Duration, bool) { return 0, isConfirmed }
	ahead, line := newSeries(15*60_000, 1, "__name__", "m"), []byte("text 1\n")
	require.Equal(t, http.StatusServiceUnavailable, node.writeSeries(ahead).Code)
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(node.service.ServeTextImport, line).Code)
	requireReply(t, node.writeSeries(newSeries(0, 1, "__name__", "m")), http.StatusNoContent, 1, 0)
	isConfirmed = true
	requireReply(t, node.writeSeries(ahead), http.StatusBadRequest, 0, 0, "sample-too-far-ahead")
	requireReply(t, sendRequest(node.service.ServeTextImport, line), http.StatusNoContent, 1, 0)
}

func TestLaterOfTwoMiddleClocksDecidesWhatIsTooFarAhead(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	node.service.config.GetClockSpread = func() (time.Duration, bool) { return 20 * time.Minute, true }
	requireReply(t, node.writeSeries(newSeries(30*60_000, 1, "__name__", "m")), http.StatusNoContent, 1, 0)
	requireReply(t, node.writeSeries(newSeries(30*60_000+1, 1, "__name__", "m")), http.StatusBadRequest, 0, 0, "sample-too-far-ahead")
}
