package tenants_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/tenant"
	"panedb/test/harness"
)

const scrapeInterval, scrapeCount = 15_000, 24

func getRecentPane() int64 {
	return time.Now().UnixMilli()/scrapeInterval*scrapeInterval - 2*scrapeInterval
}

// writeHistory writes the same labels for every seed, with other values, metadata and leading replicas. Seed 2 has more hosts.
func writeHistory(c client, seed uint64, end int64) {
	random := rand.New(rand.NewPCG(seed, 0))
	var text, first, second strings.Builder
	fmt.Fprintf(&text, "# HELP requests_total Requests of seed %d.\n# TYPE requests_total counter\n", seed)
	for scrape := range int64(scrapeCount) {
		timestamp := end - (scrapeCount-1-scrape)*scrapeInterval
		for host := range 6 + 3*int(seed/2) {
			labels := fmt.Sprintf(`job="api",instance="host-%d",zone="z%d"`, host, host%2)
			fmt.Fprintf(&text, "requests_total{%s} %d %d\nload{%[1]s} %[4]g %[3]d\n", labels, scrape*int64(10+seed)+random.Int64N(10), timestamp, random.Float64())
		}
		fmt.Fprintf(&text, "no_instance{__tenant_id__=\"stored\"} %d %d\n", seed, timestamp)
		fmt.Fprintf(&first, "paired{instance=\"p\",__replica__=\"r%d\"} %d %d\n", seed%2, seed, timestamp)
		fmt.Fprintf(&second, "paired{instance=\"p\",__replica__=\"r%d\"} %d %d\n", 1-seed%2, 100+seed, timestamp-1000)
	}
	for _, body := range []string{text.String(), first.String(), second.String()} {
		c.importText(body)
	}
	// Two instruments that get one name would collide if the tenants shared their OTLP state.
	body := fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"%s","sum":{"aggregationTemporality":%d,"isMonotonic":true,`+
		`"dataPoints":[{"startTimeUnixNano":"%d000000","timeUnixNano":"%d000000","asInt":"%d"}]}}]}]}]}`, []string{"sent.items", "sent_items"}[seed%2], 1+seed/2, end-scrapeInterval, end, seed+1)
	reply := c.sendUntilAvailable(http.MethodPost, "/otlp/v1/metrics", body, "Content-Type", "application/json")
	require.Equal(c.t, []any{http.StatusOK, "{}"}, []any{reply.Status, reply.Body})
}

// readAll returns the status and the body, without the coverage, of each read.
func readAll(c client, end int64) map[string]string {
	paths := []string{"/api/v1/labels?", "/api/v1/label/instance/values?", "/api/v1/series?match[]=load&", "/api/v1/metadata?", "/api/v1/export?match[]=paired&", "/api/v1/rules?"}
	for _, text := range []string{
		`load`, `sum by (zone) (rate(requests_total[1m]))`, `topk(2, load)`, `count({__name__=~".+"})`, `absent(load{instance="host-7"})`, `paired`, `no_instance`,
		`sum by (zone) (load) / on (zone) count by (zone) (load)`, `quantile_over_time_by(0.9, load[2m], "zone")`, `sum_over_time({__name__=~"sent.*"}[1m])`, `rate({__name__=~"sent.*"}[1m])`,
	} {
		paths = append(paths, "/prometheus/api/v1/query_range?step=15&query="+url.QueryEscape(text)+"&")
	}
	c.query("vector(1)", end)
	form, replies := url.Values{"start": {harness.FormatTime(end - scrapeCount*scrapeInterval)}, "end": {harness.FormatTime(end)}}, map[string]string{}
	for _, path := range paths {
		reply := c.sendUntilAvailable(http.MethodGet, path+form.Encode(), "")
		replies[path] = fmt.Sprint(reply.Status, coveragePattern.ReplaceAllString(reply.Body, ""))
	}
	return replies
}

// coveragePattern matches the parts of an answer that depend on the time of the request.
var coveragePattern = regexp.MustCompile(`"coverage":\{[^}]*\},?|"infos":\[[^\]]*\],?`)

func TestEachTenantMatchesAPrivateCluster(t *testing.T) {
	t.Parallel()
	shared, end := harness.StartCluster(t, 3, map[string]any{"partitions": 8}), getRecentPane()
	var tenants, privates []client
	var expected []map[string]string
	for seed, name := range []string{"", "a", "b"} {
		private := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "placement": "rebuild-all"})
		tenants, privates = append(tenants, client{t, shared.URLs()[seed], name, shared.AdminToken}), append(privates, client{t, private.URLs()[0], "", private.AdminToken})
		writeHistory(tenants[seed], uint64(seed), end)
		writeHistory(privates[seed], uint64(seed), end)
		expected = append(expected, readAll(privates[seed], end))
	}
	require.NotEqual(t, expected[0], expected[1])
	requirePrivateAnswers := func(urls []string) {
		t.Helper()
		for _, address := range urls {
			for index, c := range tenants {
				require.Equal(t, expected[index], readAll(c.withURL(address), end), "tenant %q on %s", c.tenant, address)
			}
		}
	}
	for _, mode := range []string{"rebuild-all", "auto", "maintain-all"} {
		require.Equal(t, http.StatusOK, tenants[0].sendUntilAvailable(http.MethodPost, "/api/v1/admin/placement?mode="+mode, "").Status)
		requirePrivateAnswers(shared.URLs())
	}
	for _, c := range tenants {
		harness.WaitUntil(t, func() error {
			c.getData("/api/v1/query_range", url.Values{"query": {`sum by (zone) (rate(requests_total[1m]))`}, "step": {"15"}, "start": {harness.FormatTime(end - 300_000)}, "end": {harness.FormatTime(getRecentPane() + 60_000)}})
			if status := c.getData("/api/v1/status/placement", nil); !strings.Contains(status, `"owners"`) {
				return fmt.Errorf("tenant %q has no maintained summary: %s", c.tenant, status)
			}
			return nil
		})
	}
	requirePrivateAnswers(shared.URLs())

	for index, c := range []client{tenants[1], privates[1], tenants[0], privates[0]} {
		reply := c.sendUntilAvailable(http.MethodPost, "/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(fmt.Sprintf(`{zone="z%d"}`, index/2)), "")
		require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	}
	previous := expected[1]
	expected[0], expected[1] = readAll(privates[0], end), readAll(privates[1], end)
	require.NotEqual(t, previous, expected[1])
	requirePrivateAnswers(shared.URLs())

	directory := filepath.Join(t.TempDir(), "backup")
	harness.RequireCommand(t, shared, "backup", directory)
	for _, partitionCount := range []int{8, 3} { // The first takes the backup's files, and the second its samples.
		restored := harness.StartCluster(t, 1, map[string]any{"partitions": partitionCount})
		harness.RequireCommand(t, restored, "restore", directory)
		requirePrivateAnswers(restored.URLs())
	}

	shared.Nodes[0].Kill()
	requirePrivateAnswers(shared.URLs()[1:])
	shared.Stop()
	require.NoError(t, shared.Start())
	harness.WaitReady(t, shared)
	requirePrivateAnswers(shared.URLs()[:1])
}

func TestReadOfSeveralTenants(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	cluster, end := harness.StartCluster(t, 1, map[string]any{"max-tenants": 3}), getRecentPane()
	c := client{t: t, url: cluster.URLs()[0]}
	for value, name := range []string{"", "a", "b", "c"} {
		c.withTenant(name).importText(fmt.Sprintf("up{instance=\"i\"} %d %d\nkept{__tenant_id__=\"x\"} 1 %[2]d\n", 1<<value, end))
	}
	both := c.withTenant("b|a|b")
	require.Equal(t, map[string]string{"{__name__:up,__tenant_id__:a,instance:i}": "2", "{__name__:up,__tenant_id__:b,instance:i}": "4"}, both.query("up", end))
	require.Equal(t, map[string]string{"{}": "7"}, c.withTenant("a|b|anonymous|unknown").query("sum(up)", end))
	require.Equal(t, map[string]string{"{}": "5"}, both.query(`sum({__tenant_id__!="a", __tenant_id__=~".+"})`, end))
	require.Equal(t, map[string]string{"{__name__:kept,__tenant_id__:a,original___tenant_id__:x}": "1"}, both.query(`{original___tenant_id__="x", __tenant_id__="a"}`, end))
	require.Equal(t, map[string]string{"{}": "4"}, both.query(`round(quantile_over_time_by(1, up[1m]))`, end))
	require.Equal(t, map[string]string{"{__name__:up,instance:i}": "2"}, c.withTenant("a|a").query("up", end))
	require.JSONEq(t, `["a","b"]`, both.getData("/api/v1/label/__tenant_id__/values", nil))
	require.JSONEq(t, `["__name__","__tenant_id__","instance","original___tenant_id__"]`, both.getData("/api/v1/labels", nil))
	require.JSONEq(t, `[{"__name__":"up","__tenant_id__":"b","instance":"i"}]`, both.getData("/api/v1/series", url.Values{"match[]": {`up{__tenant_id__="b"}`}}))
	require.Empty(t, c.withTenant("unknown").query("up", end))

	for name, expectedID := range map[string]string{"a|b": "invalid-tenant", "a/b": "invalid-tenant", "a|": "invalid-tenant", "d": "too-many-tenants"} {
		reply := c.withTenant(name).send(http.MethodPost, importPath, "up 1\n")
		require.Equal(t, http.StatusBadRequest, reply.Status, name)
		require.Contains(t, reply.Body, expectedID)
	}
}

func TestClientCannotWriteTheHiddenLabel(t *testing.T) {
	t.Parallel()
	cluster, end := harness.StartCluster(t, 1, nil), getRecentPane()
	owner := client{t, cluster.URLs()[0], "a", cluster.AdminToken}
	push := func(c client, timestamp int64, added ...prompb.Label) harness.Reply {
		series := prompb.TimeSeries{Labels: append([]prompb.Label{{Name: "__name__", Value: "up"}, {Name: "instance", Value: "i"}}, added...), Samples: []prompb.Sample{{Timestamp: timestamp, Value: 1}}}
		body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal()
		require.NoError(t, err)
		return c.sendUntilAvailable(http.MethodPost, "/api/v1/push", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf")
	}
	require.Equal(t, http.StatusNoContent, push(owner, end-1).Status)
	for _, name := range []string{"", "a", "b"} {
		reply := push(owner.withTenant(name), end, prompb.Label{Name: tenant.Label, Value: "a"})
		require.Equal(t, http.StatusBadRequest, reply.Status)
		require.Contains(t, reply.Body, "invalid-labels")
	}
	selector := `{__name__="up", "\xfftenant"="a"}`
	owner.withTenant("").sendUntilAvailable(http.MethodPost, "/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(selector), "")
	require.Equal(t, map[string]string{"{instance:i}": "1"}, owner.query("count_over_time(up[1m])", end))
	require.NotContains(t, owner.withTenant("").send(http.MethodGet, "/api/v1/query?query="+url.QueryEscape(selector), "").Body, "instance")
}
