package tenants_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// At its rate, the history of tenant a would take days, and the watermark of a new cluster follows it.
func TestRateOfAHistoryLoadHoldsNoOtherTenantsWatermark(t *testing.T) {
	t.Parallel()
	path := harness.WriteFile(t, "runtime.yaml", "overrides: {a: {ingestion_rate: 0.001, ingestion_burst_size: 10}}")
	cluster, end := harness.StartCluster(t, 1, map[string]any{"runtime-config": path, "partitions": 2}), getRecentPane()
	limited := client{t, cluster.URLs()[0], "a", cluster.AdminToken}
	other := limited.withTenant("b")
	for start := end - time.Hour.Milliseconds(); start < end; start += 5 * 60_000 {
		var text strings.Builder
		for minute := range int64(5) {
			text.WriteString(formatSeries("history", 4, start+(minute+1)*60_000))
		}
		limited.importText(text.String())
		other.importText(formatSeries("current", 1, end))
	}
	require.Equal(t, map[string]string{"{}": "1"}, other.query("count(current)", end))
	require.Equal(t, map[string]string{"{}": "240"}, limited.query("sum(count_over_time(history[2h]))", end))
	reply := limited.send(http.MethodPost, importPath, formatSeries("history", 4, time.Now().UnixMilli()))
	require.Equal(t, http.StatusServiceUnavailable, reply.Status, "current samples are charged")
}
