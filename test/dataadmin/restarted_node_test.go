package dataadmin

import (
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Node 4 is no voter of the metadata group, so it restarts without the rules of the reload.
func TestDeletionThroughARestartedNodeKeepsRecordedPoints(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", "groups: []\n")
	cluster := harness.StartCluster(t, 4, map[string]any{"partitions": 2, "rules": []string{rules}})
	nodeURL, restarted := cluster.URLs()[0], cluster.Nodes[3]
	require.NoError(t, os.WriteFile(rules, []byte("groups:\n- name: g\n  interval: 1m\n  rules:\n  - record: fleet:uptime\n    expr: sum(uptime_seconds_total)\n"), 0o600))
	reply, err := harness.Send(http.MethodPost, nodeURL+"/-/reload", "", "Authorization", "Bearer "+cluster.AdminToken)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	hosts := (&fleet{hostCount: 2, interval: minute, podLifetime: day}).startBeforeNow(day)
	for range 2 {
		hosts.write(t, nodeURL, 6*minute)
		harness.Query(t, nodeURL, "vector(1)", hosts.next-minute)
	}
	const expression = "sum_over_time(fleet:uptime[4m])"
	expected := harness.Query(t, nodeURL, expression, hosts.next-minute)
	require.Positive(t, expected["{}"])

	restarted.Kill()
	require.NoError(t, restarted.Start())
	address := cluster.URLs()[3] + "/api/v1/admin/tsdb/delete_series?" + url.Values{"match[]": {`uptime_seconds_total{instance="h0"}`}}.Encode()
	require.Eventually(t, func() bool {
		reply, err := harness.Send(http.MethodPost, address, "", "Authorization", "Bearer "+cluster.AdminToken)
		return err == nil && (reply.Status == http.StatusNoContent || strings.Contains(reply.Body, "the deletion is committed"))
	}, 3*time.Minute, time.Millisecond)
	sender := historySender{t, cluster, hosts.next}
	sender.advanceUntilDeleted(url.Values{"match[]": {`uptime_seconds_total{instance="h0"}`}})
	require.Equal(t, expected, harness.Query(t, nodeURL, expression, hosts.next-minute))
}
