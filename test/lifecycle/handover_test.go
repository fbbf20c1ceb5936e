package lifecycle

import (
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestStoppingNodeRefusesNoRequest(t *testing.T) {
	t.Parallel()
	cluster, sampleTime := harness.StartCluster(t, 3, nil), time.Now().UnixMilli()
	harness.Import(t, cluster.Nodes[0].URL, fmt.Sprintf("other 1 %d\n", sampleTime))
	var acknowledged sync.Map
	for index, node := range cluster.Nodes {
		var client sync.WaitGroup
		var isStopped atomic.Bool
		client.Go(func() {
			for count := 0; !isStopped.Load(); count++ {
				series := fmt.Sprintf(`{instance="%d-%d"}`, index, count)
				// Only the closed listener may fail a request.
				if reply, err := harness.Send("POST", node.URL+"/api/v1/import/prometheus", fmt.Sprintf("up%s 1 %d\n", series, sampleTime)); err == nil {
					assert.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
					acknowledged.Store(series, true)
				}
				if reply, err := harness.Send("GET", node.URL+"/api/v1/query?"+url.Values{"query": {"count(up)"}}.Encode(), ""); err == nil {
					assert.Equal(t, http.StatusOK, reply.Status, reply.Body)
				}
			}
		})
		node.Stop()
		isStopped.Store(true)
		client.Wait()
		require.NoError(t, node.Start())
		harness.WaitReady(t, node)
	}
	actual := harness.Query(t, cluster.Nodes[0].URL, "sum by (instance) (up)", sampleTime)
	for series := range acknowledged.Range {
		require.EqualValues(t, 1, actual[series.(string)], series)
	}
}
