package tenants_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

func TestRelabelingKeepsEveryDeltaAndItsTemporality(t *testing.T) {
	t.Parallel()
	cluster, end := harness.StartCluster(t, 1, map[string]any{
		"runtime-config": harness.WriteFile(t, "runtime.yaml", `overrides: {a: {metric_relabel_configs: [{regex: "__name__|job", action: labelkeep}]}}`),
	}), getRecentPane()
	c := client{t: t, url: cluster.URLs()[0], tenant: "a"}
	var points []otlptest.Point
	for host, value := range []float64{1, 1, 5} {
		stream := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "service.instance.id": fmt.Sprint(host)}, Name: "orders", Kind: otlptest.DeltaSum}
		points = append(points, stream.NewPoint(end-1000, value))
	}
	for _, sent := range [][]otlptest.Point{points[:1], points, points[1:]} { // A resend counts once.
		reply := c.sendUntilAvailable(http.MethodPost, "/otlp/v1/metrics", string(otlptest.MarshalRequest(sent...)), "Content-Type", "application/x-protobuf")
		assert.Equal(t, []any{http.StatusOK, ""}, []any{reply.Status, reply.Body})
	}
	assert.Equal(t, map[string]string{"{job:shop,otel_temporality:delta}": "7"}, c.query("sum_over_time(orders[1m])", end))
	reply := c.sendUntilAvailable(http.MethodGet, "/api/v1/query?"+url.Values{"query": {"rate(orders[1m])"}, "time": {harness.FormatTime(end)}}.Encode(), "")
	require.Contains(t, reply.Body, "delta-is-no-counter")
}

func TestRelabelingKeepsOneSenderOfAPair(t *testing.T) {
	t.Parallel()
	cluster, end := harness.StartCluster(t, 1, map[string]any{
		"runtime-config": harness.WriteFile(t, "runtime.yaml", `overrides: {a: {metric_relabel_configs: [{source_labels: [host], target_label: instance}, {regex: host, action: labeldrop}]}}`),
	}), getRecentPane()
	c := client{t: t, url: cluster.URLs()[0], tenant: "a"}
	for timestamp := end - 7*scrapeInterval; timestamp <= end; timestamp += scrapeInterval {
		for replica := range int64(2) {
			c.importText(fmt.Sprintf("up{host=\"h\",__replica__=\"r%d\"} 1 %d\n", replica, timestamp-2000+1000*replica))
		}
	}
	require.Equal(t, map[string]string{"{instance:h}": "8"}, c.query("count_over_time(up[5m])", end))
}

func TestRelabeledDeltasOfManyStreamsAddUp(t *testing.T) {
	t.Parallel()
	cluster, end := harness.StartCluster(t, 1, map[string]any{
		"partitions": 2, "runtime-config": harness.WriteFile(t, "runtime.yaml", `overrides: {a: {metric_relabel_configs: [{regex: "user|otel_scope_name", action: labeldrop}]}}`),
	}), getRecentPane()
	c := client{t: t, url: cluster.URLs()[0], tenant: "a"}
	formatScope := func(scope string, userCount int) string {
		var sums, histograms []string
		for user := range userCount {
			common := fmt.Sprintf(`"attributes":[{"key":"user","value":{"intValue":"%d"}}],"startTimeUnixNano":"%d000000","timeUnixNano":"%d000000"`, user, end-11_000, end-1000)
			sums = append(sums, fmt.Sprintf(`{%s,"asInt":"1"}`, common))
			histograms = append(histograms, fmt.Sprintf(`{%s,"count":"1","sum":2,"scale":%d,"positive":{"offset":%d,"bucketCounts":["1"]}}`, common, user%3, user%7))
		}
		return fmt.Sprintf(`{"scope":{"name":%q},"metrics":[{"name":"orders","sum":{"aggregationTemporality":1,"dataPoints":[%s]}},
			{"name":"latency","exponentialHistogram":{"aggregationTemporality":1,"dataPoints":[%s]}}]}`, scope, strings.Join(sums, ","), strings.Join(histograms, ","))
	}
	large, small := formatScope("web", 100)+","+formatScope("worker", 30), formatScope("cron", 2)
	for _, scopes := range []string{large, small, large} { // A resend counts once.
		reply := c.sendUntilAvailable(http.MethodPost, "/otlp/v1/metrics", `{"resourceMetrics":[{"scopeMetrics":[`+scopes+`]}]}`, "Content-Type", "application/json")
		require.Equal(t, http.StatusOK, reply.Status)
		require.NotContains(t, reply.Body, "rejected")
	}
	for _, text := range []string{"sum(sum_over_time(orders[1m]))", "histogram_count(sum(sum_over_time(latency[1m])))", "histogram_sum(sum(sum_over_time(latency[1m]))) / 2"} {
		require.Equal(t, map[string]string{"{}": "132"}, c.query(text, end), text)
	}
}

func TestRelabelingAppliesToImportsAndSeesTheTenant(t *testing.T) {
	t.Parallel()
	cluster, end := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "runtime-config": harness.WriteFile(t, "runtime.yaml", `
overrides:
  a:
    metric_relabel_configs:
      - {source_labels: [__meta_tenant_id, __name__], regex: a;logins, action: keep}
      - {regex: email, action: labeldrop}
      - {source_labels: [passes], target_label: passes, replacement: "${1}x"}
`)}), getRecentPane()
	c := client{t, cluster.URLs()[0], "a", cluster.AdminToken}
	c.importText(fmt.Sprintf("logins{email=\"live\"} 1 %d\n", end))
	for _, name := range []string{"logins", "dropped"} {
		reply := c.sendUntilAvailable(http.MethodPost, "/api/v1/import", fmt.Sprintf(`{"metric":{"__name__":%q,"email":"lines"},"values":[1],"timestamps":[%d]}`, name, end-15_000))
		require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	}
	runCommand(t, cluster, "import", "--tenant=a", harness.WriteFile(t, "history.txt", fmt.Sprintf("logins{email=\"file\"} 1 %d\n# EOF\n", end/1000-30)))
	requireOneSeries := func() {
		t.Helper()
		require.Equal(t, map[string]string{"{passes:x}": "3"}, c.query(`count_over_time({__name__=~".+"}[1m])`, end))
	}
	requireOneSeries()

	// The samples of a backup have already passed the rules.
	directory := t.TempDir()
	runCommand(t, cluster, "backup", directory)
	runCommand(t, cluster, "restore", directory, "--tenant=a")
	requireOneSeries()
}
