package known

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Two scrapes show no interval, and a line need not have all samples of its time range. So nothing tells the second server from further samples of the first.
func TestShortSeriesOfTwoUnlabeledServersMerge(t *testing.T) {
	t.Parallel()
	cluster, start := harness.StartCluster(t, 1, map[string]any{"partitions": 1}), time.Now().Add(-2*time.Hour).UnixMilli()
	importURL := strings.Replace(cluster.URLs()[0], "//", "//admin:"+cluster.AdminToken+"@", 1) + "/api/v1/import"
	importScrapes := func(firstTime, firstValue int64) int {
		line := fmt.Sprintf(`{"metric":{"__name__":"requests_total"},"values":[%d,%d],"timestamps":[%d,%d]}`, firstValue, firstValue+1500, firstTime, firstTime+15_000)
		return harness.SendUntilAvailable(t, http.MethodPost, importURL, line).Status
	}
	require.Equal(t, http.StatusNoContent, importScrapes(start, 0))
	expectBug(t, http.StatusBadRequest, http.StatusNoContent, importScrapes(start+7_000, 5_000_000))
}
