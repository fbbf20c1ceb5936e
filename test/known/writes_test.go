package known

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/test/harness"
)

func startNode(t *testing.T) (nodeURL string) {
	return harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0]
}

// sendDelta sends a delta of 1 of orders_total. Times are nanoseconds.
func sendDelta(t *testing.T, nodeURL string, start, end int64) {
	body := fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "orders", "sum": {
		"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": "1"}]}}]}]}]}`, start, end)
	sendOTLP(t, nodeURL, body)
}

func sendOTLP(t *testing.T, nodeURL, body string) {
	var reply harness.Reply
	harness.WaitUntil(t, func() (err error) {
		if reply, err = harness.Send(http.MethodPost, nodeURL+ingest.OTLPPath, body, "Content-Type", "application/json"); reply.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("the write got 503: %s", reply.Body)
		}
		return err
	})
	require.Equal(t, "{}", reply.Body)
}

func sumOrders(t *testing.T, nodeURL string, end time.Time) float64 {
	return harness.Query(t, nodeURL, "sum(sum_over_time(orders_total[1h]))", end.UnixMilli())["{}"]
}

// The rest of clients/20: two processes with equal resources write one stream, and one is 8 exports late.
func TestLateOverlappingDeltaOfOneMillisecondCountsOnce(t *testing.T) {
	t.Parallel()
	nodeURL, start := startNode(t), time.Now().Add(-time.Minute).Truncate(time.Second)
	for index := range int64(9) {
		sendDelta(t, nodeURL, start.UnixNano()+index*1e9, start.UnixNano()+(index+1)*1e9)
	}
	sendDelta(t, nodeURL, start.UnixNano()+400_000, start.UnixNano()+1e9+400_000)
	expectBug(t, 10, 9, sumOrders(t, nodeURL, start.Add(10*time.Second)))
}
