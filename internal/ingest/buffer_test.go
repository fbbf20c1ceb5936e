package ingest

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Concurrent requests overwrite each other's evicted buffers before the leader asks for their keys.
func TestEvictedBuffersYieldTheirOwnKeys(t *testing.T) {
	runOnEachRoute(t, Limits{}, func(t *testing.T, cluster *testCluster, node *testNode) {
		var expected []string
		var senders sync.WaitGroup
		for index := range 64 {
			name, encoding := fmt.Sprintf("m%02d", index), supportedEncodings[index%len(supportedEncodings)]
			expected = append(expected, formatSample(fmt.Sprintf(`{__name__=%q}`, name), 0, 1.0))
			body := compressBody(t, encoding, marshalMessage(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{
				newSeries(0, 1, "__name__", name), newSeries(0, 2, "__name__", name),
			}}))
			senders.Go(func() {
				reply := sendRequest(node.service.ServeRemoteWrite, body, "Content-Encoding", encoding)
				assert.Equal(t, http.StatusBadRequest, reply.Code)
				assert.Contains(t, reply.Body.String(), fmt.Sprintf(`example: {__name__=%q}`, name))
			})
		}
		senders.Wait()
		require.Equal(t, expected, slices.Sorted(slices.Values(cluster.readSamples())))
	})
}
