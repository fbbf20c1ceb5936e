package known

import (
	"fmt"
	"net/http"
	"net/url"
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

func deleteSeries(t *testing.T, cluster *localcluster.Cluster, selector string) {
	address := cluster.URLs()[0] + "/api/v1/admin/tsdb/delete_series?" + url.Values{"match[]": {selector}}.Encode()
	reply, err := harness.Send(http.MethodPost, address, "", "Authorization", "Bearer "+cluster.AdminToken)
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
}

// A deletion stores the points that read a deleted series, so a sample of a new producer no longer corrects them.
func TestLateSampleMissesThePointsThatADeletionStored(t *testing.T) {
	t.Parallel()
	cluster, paneEnd := startRuleGroup(t, "{record: total, expr: sum(load)}")
	nodeURL := cluster.URLs()[0]
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"a\"} 1 %d\n", paneEnd))
	require.Equal(t, 1.0, harness.Query(t, nodeURL, "sum(total)", paneEnd)["{}"])
	deleteSeries(t, cluster, `load{instance="a"}`)
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"b\"} 10 %d\n", paneEnd))
	harness.WaitUntil(t, func() error {
		if len(harness.Query(t, nodeURL, "load", paneEnd)) == 0 {
			return fmt.Errorf("load has no sample at %d", paneEnd)
		}
		return nil
	})
	expectBug(t, 11, 1, harness.Query(t, nodeURL, "sum(total)", paneEnd)["{}"])
}

// Host c is behind, so the step is not stored, and loses the share of the deleted series.
func TestDeletionChangesIncompleteRecordedPoints(t *testing.T) {
	t.Parallel()
	cluster, paneEnd := startRuleGroup(t, "{record: total, expr: sum(load)}")
	nodeURL := cluster.URLs()[0]
	for age := int64(6); age >= 0; age-- {
		text := fmt.Sprintf("load{instance=\"a\"} 1 %[1]d\nload{instance=\"b\"} 10 %[1]d\n", paneEnd-age*15_000)
		if age >= 3 {
			text += fmt.Sprintf("load{instance=\"c\"} 100 %d\n", paneEnd-age*15_000)
		}
		harness.Import(t, nodeURL, text)
	}
	require.Equal(t, 111.0, harness.Query(t, nodeURL, "sum(total)", paneEnd)["{}"])
	deleteSeries(t, cluster, `load{instance="a"}`)
	expectBug(t, 111, 110, harness.Query(t, nodeURL, "sum(total)", paneEnd)["{}"])
}
