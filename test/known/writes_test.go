package known

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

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
