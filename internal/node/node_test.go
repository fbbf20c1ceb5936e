package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
	"panedb/internal/watermark"
)

func TestStoppingNodeReportsAFaultWhileARequestRuns(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	n := &Node{httpServer: server.Config, partitions: partition.NewSet(partition.Config{})}
	summarizeRefusals := func(delay time.Duration) watermark.Refusals {
		return n.partitions.GetRefusalLog().Summarize(watermark.Request{}, watermark.MonotonicNow()+delay.Milliseconds())
	}
	require.Zero(t, summarizeRefusals(0))

	stopResult := make(chan error, 1)
	go func() { stopResult <- n.stop() }()
	assert.Eventually(t, func() bool { return summarizeRefusals(0).IsRecent }, drainTimeout/2, 10*time.Millisecond)
	assert.Equal(t, watermark.Refusals{IsRecent: true, HasNewRequest: true}, summarizeRefusals(drainTimeout), "the fault lasts until the exit")
	require.NoError(t, response.Body.Close())
	require.NoError(t, <-stopResult)
}
