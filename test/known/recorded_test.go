package known

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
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

// formatIdleSeries returns more series of load than a deletion retains samples for, with the value 0.
func formatIdleSeries(time int64) string {
	var text strings.Builder
	for index := range 5000 {
		fmt.Fprintf(&text, "load{instance=\"idle\",index=\"%d\"} 0 %d\n", index, time)
	}
	return text.String()
}

// A deletion stores the points of a large rule that read a deleted series, so a sample of a new producer no longer corrects them.
func TestLateSampleMissesThePointsThatADeletionStored(t *testing.T) {
	t.Parallel()
	cluster, paneEnd := startRuleGroup(t, "{record: total, expr: sum(load)}")
	nodeURL := cluster.URLs()[0]
	harness.Import(t, nodeURL, formatIdleSeries(paneEnd)+fmt.Sprintf("load{instance=\"a\"} 1 %d\n", paneEnd))
	require.Equal(t, 1.0, harness.Query(t, nodeURL, "sum(total)", paneEnd)["{}"])
	deleteSeries(t, cluster, `load{instance="a"}`)
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"b\"} 10 %d\n", paneEnd))
	harness.WaitUntil(t, func() error {
		if len(harness.Query(t, nodeURL, `load{instance="b"}`, paneEnd)) == 0 {
			return fmt.Errorf("host b has no sample at %d", paneEnd)
		}
		return nil
	})
	expectBug(t, 11, 1, harness.Query(t, nodeURL, "sum(total)", paneEnd)["{}"])
}

// Host c is behind, so the step of a large rule is not stored, and loses the share of the deleted series.
// A producer that is 90 s overdue is silent and no longer counts, so c lacks only the scrape of the newest pane.
func TestDeletionChangesIncompleteRecordedPoints(t *testing.T) {
	t.Parallel()
	cluster, _ := startRuleGroup(t, "{record: total, expr: sum(load)}")
	nodeURL, paneEnd := cluster.URLs()[0], time.Now().UnixMilli()/15_000*15_000
	for age := int64(4); age > 0; age-- {
		harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"a\"} 1 %[1]d\nload{instance=\"b\"} 10 %[1]d\nload{instance=\"c\"} 100 %[1]d\n", paneEnd-age*15_000))
	}
	harness.Import(t, nodeURL, formatIdleSeries(paneEnd)+fmt.Sprintf("load{instance=\"a\"} 1 %[1]d\nload{instance=\"b\"} 10 %[1]d\n", paneEnd))
	require.Equal(t, 111.0, harness.Query(t, nodeURL, "sum(total)", paneEnd)["{}"])
	deleteSeries(t, cluster, `load{instance="a"}`)
	require.Equal(t, 111.0, harness.Query(t, nodeURL, "sum(total)", paneEnd-15_000)["{}"], "the last complete step")
	expectBug(t, 111, 110, harness.Query(t, nodeURL, "sum(total)", paneEnd)["{}"])
}

// No label or matcher tells which rule has recorded a stored series, so the reader applies the first rule's query offset to both.
// The deletion only makes the rule store its points at once.
func TestReaderOfTwoIndistinguishableQueryOffsetsChangesWhenTheyAreStored(t *testing.T) {
	t.Parallel()
	path := harness.WriteFile(t, "rules.yaml", `groups:
- {name: a, rules: [{record: r, expr: prompt}]}
- {name: b, query_offset: 1m, rules: [{record: r, expr: sum by (instance) (load)}]}
- {name: c, rules: [{record: copy, expr: r}]}`)
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": []string{path}})
	nodeURL, paneEnd := cluster.URLs()[0], (time.Now().UnixMilli()/15_000-4)*15_000
	text := formatIdleSeries(paneEnd - 180_000)
	for step := range int64(13) {
		text += fmt.Sprintf("load{instance=\"b\"} %d %d\n", step, paneEnd-(12-step)*15_000)
	}
	harness.Import(t, nodeURL, text)
	queryCopy := func() float64 { return harness.Query(t, nodeURL, `sum(copy{instance="b"})`, paneEnd-60_000)["{}"] }
	require.Len(t, harness.Query(t, nodeURL, `load{instance="b"}`, paneEnd), 1)
	require.Equal(t, 4.0, queryCopy())
	deleteSeries(t, cluster, "load")
	expectBug(t, 4, 8, queryCopy())
}
