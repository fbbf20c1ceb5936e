package known

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// startRuleGroup returns a node with one group of rules, and a pane end about a minute ago.
func startRuleGroup(t *testing.T, rules string) (cluster *localcluster.Cluster, paneEnd int64) {
	path := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: ["+rules+"]}]")
	return harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": []string{path}}), (time.Now().UnixMilli()/15_000 - 4) * 15_000
}

// A step that is not stored yet has no point, and gets one when its rule's input is deleted.
func TestDeletionAddsRecordedPoints(t *testing.T) {
	t.Parallel()
	cluster, paneEnd := startRuleGroup(t, "{record: missing, expr: absent(load)}")
	nodeURL := cluster.URLs()[0]
	harness.Import(t, nodeURL, fmt.Sprintf("load 1 %d\nload 1 %d\n", paneEnd-30_000, paneEnd))
	require.Empty(t, harness.Query(t, nodeURL, "missing", paneEnd))
	reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/admin/tsdb/delete_series?match[]=load", "", "Authorization", "Bearer "+cluster.AdminToken)
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	expectBug(t, 0, 1, len(harness.Query(t, nodeURL, "missing", paneEnd)))
}
