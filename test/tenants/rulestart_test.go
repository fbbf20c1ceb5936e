package tenants_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// The watermark is still at the end of another tenant's history when the group is posted.
func TestFirstAlertRulesAfterAnImportStartAtThePresent(t *testing.T) {
	t.Parallel()
	manager, end := startReceiver(t), getRecentPane()-2*time.Hour.Milliseconds()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "runtime-config": harness.WriteFile(t, "runtime.yaml", "overrides:\n"+formatAlertmanager("b", manager.url))})
	a := client{t, cluster.URLs()[0], "a", cluster.AdminToken}
	reply := a.sendUntilAvailable(http.MethodPost, "/api/v1/import", fmt.Sprintf(`{"metric":{"__name__":"load"},"values":[1,1],"timestamps":[%d,%d]}`, end-time.Hour.Milliseconds(), end))
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	a.getData("/api/v1/query", url.Values{"query": {"load"}, "time": {harness.FormatTime(end)}, "min_watermark": {harness.FormatTime(end)}})

	b, loadedAt := a.withTenant("b"), time.Now().Unix()
	b.putGroup("team", "{name: g, rules: [{alert: Always, expr: vector(1)}]}")
	b.importText(fmt.Sprintf("up 1 %d\n", time.Now().UnixMilli()))
	b.advanceWatermark(getRecentPane())
	manager.waitForChange(t, "Always")
	fields := strings.Fields(manager.listChanges()[0])
	startedAt, err := strconv.ParseInt(fields[len(fields)-2], 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, startedAt, loadedAt)
}
