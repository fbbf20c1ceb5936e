package known

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestAlertsOfAClientOneMillisecondApartAreOneSample(t *testing.T) {
	nodeURL, end := startNode(t)
	harness.Import(t, nodeURL, fmt.Sprintf("ALERTS{alertname=\"A\"} 1 %d\nALERTS{alertname=\"A\"} 1 %d\n", end-1001, end-1000))
	require.EqualValues(t, 2, harness.Query(t, nodeURL, "sum(count_over_time(ALERTS[1m]))", end)["{}"])
	reply, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/export?match[]=ALERTS", "")
	require.NoError(t, err)
	expectBug(t, true, false, strings.Contains(reply.Body, fmt.Sprintf(`"timestamps":[%d,%d]`, end-1001, end-1000)))
	require.Contains(t, reply.Body, fmt.Sprintf(`"timestamps":[%d]`, end-1001))
}

// vmctl prints both a stale marker and a real NaN without quotes.
func TestBareNaNOfAJSONImportIsAStaleMarker(t *testing.T) {
	nodeURL, end := startNode(t)
	line := fmt.Sprintf(`{"metric":{"__name__":"ratio"},"values":[1,NaN],"timestamps":[%d,%d]}`, end-2000, end-1000)
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/import", line)
		require.NoError(t, err)
		if reply.Status != http.StatusNoContent {
			return fmt.Errorf("status %d: %s", reply.Status, reply.Body)
		}
		return nil
	})
	expectBug(t, 2, 1, harness.Query(t, nodeURL, "sum(count_over_time(ratio[1m]))", end)["{}"])
}
