package ingest

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnconfirmedClockRefusesNoSampleForGood(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	isConfirmed := false
	node.service.config.IsClockConfirmed = func() bool { return isConfirmed }
	ahead := newSeries(15*60_000, 1, "__name__", "m")
	require.Equal(t, http.StatusServiceUnavailable, node.writeSeries(ahead).Code)
	requireReply(t, node.writeSeries(newSeries(0, 1, "__name__", "m")), http.StatusNoContent, 1, 0)
	isConfirmed = true
	requireReply(t, node.writeSeries(ahead), http.StatusBadRequest, 0, 0, "sample-too-far-ahead")
}
