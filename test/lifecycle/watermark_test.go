package lifecycle

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/test/harness"
)

// One of ten pods is replaced every 10 minutes, without stale markers.
func TestInstantQueryIsAnsweredRightAfterAHistoryWithChurn(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	nodeURL, start := harness.StartCluster(t, 1, nil).URLs()[0], time.Now().Add(-time.Hour)
	for scrapeIndex := range 13 {
		var text strings.Builder
		for pod := range 10 {
			fmt.Fprintf(&text, "up{instance=\"%d\"} 1 %d\n", pod+scrapeIndex/2, start.Add(time.Duration(scrapeIndex)*5*time.Minute).UnixMilli())
		}
		harness.Import(t, nodeURL, text.String())
		if scrapeIndex == 0 {
			harness.Query(t, nodeURL, "up", start.UnixMilli())
		}
	}
	reply, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/query?query=max(up)", "")
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	require.Contains(t, reply.Body, `"1"]`)
}

func TestOperatorMovesTheWatermark(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, nil)
	nodeURL, start := cluster.URLs()[0], time.Now().Add(-5*time.Hour).Truncate(time.Minute).UnixMilli()
	advanceWatermark := func(token, parameters string) int {
		reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/admin/watermark"+parameters, "", "Authorization", "Bearer "+token)
		require.NoError(t, err)
		return reply.Status
	}
	harness.Import(t, nodeURL, fmt.Sprintf("old 1 %d\n", start))
	harness.Query(t, nodeURL, "old", start)
	require.Equal(t, http.StatusUnauthorized, advanceWatermark("wrong", ""))
	require.Equal(t, http.StatusBadRequest, advanceWatermark(cluster.AdminToken, "?time=soon"))

	target := start + time.Hour.Milliseconds()
	require.Less(t, advanceWatermark(cluster.AdminToken, "?time="+harness.FormatTime(target)), 300)
	require.Empty(t, harness.Query(t, nodeURL, "old", target))
	require.Contains(t, harness.TryImport(t, nodeURL, fmt.Sprintf("old 2 %d\n", start+1000)).Body, "sample-too-late")
	harness.Import(t, nodeURL, fmt.Sprintf("old 3 %d\n", target))
	reply, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/query?query=old", "")
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	require.Contains(t, reply.Body, "/api/v1/admin/watermark")

	require.Less(t, advanceWatermark(cluster.AdminToken, ""), 300)
	require.Len(t, harness.Query(t, nodeURL, "sum_over_time(old[6h]) == 4", time.Now().Add(-time.Minute).UnixMilli()), 1)
}
