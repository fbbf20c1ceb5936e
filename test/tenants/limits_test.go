package tenants_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/tenancy"
	"panedb/test/harness"
)

// formatSeries returns one sample for each of count instances.
func formatSeries(name string, count int, timestamp int64) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, "%s{job=\"j%d\",instance=\"i%d\"} 1 %d\n", name, index%3, index, timestamp)
	}
	return text.String()
}

func (c client) waitForUsage(isExpected func(tenancy.Usage) bool) {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		var usage tenancy.Usage
		data := c.getData("/api/v1/status/tenant", nil)
		if err := json.Unmarshal([]byte(data), &usage); err != nil || isExpected(usage) {
			return err
		}
		return fmt.Errorf("unexpected usage: %s", data)
	})
}

// With 5 nodes, none has all partitions.
func TestSeriesLimitHoldsForTheWholeCluster(t *testing.T) {
	t.Parallel()
	path := harness.WriteFile(t, "runtime.yaml", "overrides: {a: {max_global_series_per_user: 100}, anonymous: {max_global_series_per_user: 7}}")
	cluster, end := harness.StartCluster(t, 5, map[string]any{"runtime-config": path, "partitions": 10}), getRecentPane()
	c := client{t, cluster.URLs()[0], "a", cluster.AdminToken}
	var writers sync.WaitGroup
	replies := make([]harness.Reply, len(cluster.Nodes))
	for index, address := range cluster.URLs() {
		writers.Go(func() {
			replies[index] = c.withURL(address).sendUntilAvailable(http.MethodPost, importPath, formatSeries(fmt.Sprint("m", index), 150, end))
		})
	}
	writers.Wait()
	for _, reply := range replies {
		require.Equal(t, http.StatusBadRequest, reply.Status, reply.Body)
		require.Contains(t, reply.Body, `max_global_series_per_user of tenant "a" is 100`)
	}
	c.withTenant("b").importText(formatSeries("m0", 150, end))
	require.Equal(t, http.StatusBadRequest, c.withTenant("").sendUntilAvailable(http.MethodPost, importPath, formatSeries("m0", 20, end)).Status)
	for name, expected := range map[string]string{"a": "100", "b": "150", "": "7"} {
		require.Equal(t, map[string]string{"{}": expected}, c.withTenant(name).query(`count({__name__=~"m."})`, end), name)
	}
	c.waitForUsage(func(usage tenancy.Usage) bool { return usage.ActiveSeries == 100 && usage.RefusedSamples == 650 })
	c.withTenant("b").waitForUsage(func(usage tenancy.Usage) bool {
		return usage.ActiveSeries == 150 && usage.Samples == 150 && usage.Producers == 150 && usage.Queries > 0
	})

	require.Equal(t, http.StatusOK, c.reloadFile(path, "overrides: {a: {max_global_series_per_user: 250}}").Status)
	c.withURL(cluster.URLs()[4]).importText(formatSeries("added", 150, end))
}

func TestReloadAppliesToEveryNodeUnlessTheFileIsInvalid(t *testing.T) {
	t.Parallel()
	cluster, end := harness.StartCluster(t, 3, map[string]any{"partitions": 4}), getRecentPane()
	path := harness.WriteFile(t, "runtime.yaml", "overrides: {}")
	restartWithOption(t, cluster.Nodes[0], "runtime-config: "+path)
	first := client{t, cluster.URLs()[0], "a", cluster.AdminToken}
	second, third := first.withURL(cluster.URLs()[1]), first.withURL(cluster.URLs()[2])
	require.Equal(t, http.StatusOK, first.reloadFile(path, `
overrides:
  a:
    blocked_queries: [{pattern: "sum( up )", reason: too slow}, {pattern: ".*huge.*", regex: true}]
    metric_relabel_configs:
      - {source_labels: [__name__], regex: debug_.*, action: drop}
      - {regex: request_id, action: labeldrop}
      - {source_labels: [host], target_label: instance}
  slow: {ingestion_rate: 0.001, ingestion_burst_size: 10}
`).Status)
	for _, invalid := range []string{"", "overrides: {a: {max_series: 1}}", "overrides: {a/b: {}}", "overrides: {a: {read_tokens: [x]}}", "overrides: {a: {ingestion_rate: -1}}"} {
		reply := first.reloadFile(path, invalid)
		require.Equal(t, http.StatusBadRequest, reply.Status, invalid)
		require.Contains(t, reply.Body, "invalid-runtime-config")
	}

	text := fmt.Sprintf("debug_x 1 %d\nup{host=\"h\",request_id=\"7\"} 1 %[1]d\n", end)
	reply := second.sendUntilAvailable(http.MethodPost, importPath, text)
	require.Equal(t, []any{http.StatusNoContent, "1"}, []any{reply.Status, reply.Header.Get("X-Panedb-Samples-Dropped")})
	second.withTenant("b").importText(text)
	require.Equal(t, map[string]string{"{__name__:up,host:h,instance:h}": "1"}, third.query(`{__name__=~".+"}`, end))
	require.Equal(t, map[string]string{"{}": "1"}, third.query(`count(up{instance="h"})`, end))
	require.Len(t, third.withTenant("b").query(`{__name__=~".+"}`, end), 2)

	for _, text := range []string{"sum(up)", "1 +\nhuge_metric"} {
		for name, expected := range map[string]int{"a": 422, "a|b": 422, "b": 200} {
			require.Equal(t, expected, third.withTenant(name).sendUntilAvailable(http.MethodGet, "/api/v1/query?query="+url.QueryEscape(text), "").Status, "%s for %s", text, name)
		}
	}

	// The restart was a fault, whose samples are exempt. These are later.
	later := time.Now().Add(5 * time.Minute).UnixMilli()
	second.withTenant("slow").importText(formatSeries("m", 50, later))
	for _, c := range []client{second.withTenant("slow"), third.withTenant("slow")} {
		c.waitForUsage(func(usage tenancy.Usage) bool { return usage.Samples == 50 })
		reply := c.send(http.MethodPost, importPath, formatSeries("m", 1, later+1))
		require.Equal(t, []any{http.StatusServiceUnavailable, "1"}, []any{reply.Status, reply.Header.Get("Retry-After")})
		require.Contains(t, reply.Body, `tenant "slow" is over its ingestion_rate of 0.001`)
	}
	second.withTenant("b").importText(formatSeries("m", 50, later))
}

func restartWithOption(t *testing.T, node *localcluster.Node, line string) {
	node.Stop()
	content, err := os.ReadFile(node.ConfigPath())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(node.ConfigPath(), append(content, line+"\n"...), 0o600))
	require.NoError(t, node.Start())
	harness.WaitReady(t, node)
}

func TestRateOfAHistoryLoadHoldsNoOtherTenantsWatermark(t *testing.T) {
	t.Parallel()
	path := harness.WriteFile(t, "runtime.yaml", "overrides: {a: {ingestion_rate: 0.001, ingestion_burst_size: 10}}")
	cluster, end := harness.StartCluster(t, 1, map[string]any{"runtime-config": path, "partitions": 2}), getRecentPane()
	limited := client{t, cluster.URLs()[0], "a", cluster.AdminToken}
	other := limited.withTenant("b")
	// The history ends once its sender is within the lateness window, and the rate then applies. So the last request starts before that.
	for start := end - time.Hour.Milliseconds(); start < end; start += 15 * 60_000 {
		var text strings.Builder
		for minute := range int64(15) {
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
