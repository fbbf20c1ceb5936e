package senders

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestAlertsOfAClientOneMillisecondApartAreTwoSamples(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	end := time.Now().Truncate(15 * time.Second).Add(-30 * time.Second).UnixMilli()
	harness.Import(t, nodeURL, fmt.Sprintf("ALERTS{alertname=\"A\"} 1 %d\nALERTS{alertname=\"A\"} 1 %d\n", end-1001, end-1000))
	require.EqualValues(t, 2, harness.Query(t, nodeURL, "sum(count_over_time(ALERTS[1m]))", end)["{}"])
	reply, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/export?match[]=ALERTS", "")
	require.NoError(t, err)
	require.Contains(t, reply.Body, fmt.Sprintf(`"timestamps":[%d,%d]`, end-1001, end-1000))
}
