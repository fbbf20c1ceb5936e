package tenants_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestWritePathsOfMimirExistUnderThePrefix(t *testing.T) {
	t.Parallel()
	c := client{t, harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0], "a", ""}
	for path, expected := range map[string]int{"/api/v1/push": http.StatusNoContent, "/otlp/v1/metrics": http.StatusOK} {
		reply := c.sendUntilAvailable(http.MethodPost, "/prometheus"+path, "", "Content-Type", "application/x-protobuf", "Content-Encoding", "identity")
		require.Equal(t, expected, reply.Status, path)
	}
}

func TestTenantSeesNoSettingOrFigureOfAnonymous(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{
		"partitions": 2, "external-label": []string{"team=platform"}, "alertmanager-url": startReceiver(t).url + "/private",
		"rules": harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]"),
	})
	anonymous, end := client{t, cluster.URLs()[0], "", ""}, getRecentPane()
	team := anonymous.withTenant("team")
	anonymous.importText(formatSeries("up", 7, end))
	team.importText(formatSeries("up", 1, end))
	team.query("up", end)
	for path, text := range map[string]string{"/federate?match[]=up": `team="platform"`, "/metrics": "/private", "/api/v1/status/cluster": `"producers":8,`} {
		harness.WaitUntil(t, func() error {
			if body := anonymous.send(http.MethodGet, path, "").Body; !strings.Contains(body, text) {
				return fmt.Errorf("%s lacks %s", path, text)
			}
			return nil
		})
		reply := team.sendUntilAvailable(http.MethodGet, path, "")
		require.Equal(t, http.StatusOK, reply.Status)
		require.NotContains(t, reply.Body, text, path)
	}
}

func TestReadOfSeveralTenantsSelectsTheLabelsThatItShows(t *testing.T) {
	t.Parallel()
	c, end := client{t, harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0], "a", ""}, getRecentPane()
	c.importText(fmt.Sprintf("one{original___tenant_id__=\"x\"} 1 %d\ntwo{__tenant_id__=\"y\",original___tenant_id__=\"x\"} 2 %[1]d\n", end))
	both := c.withTenant("a|b")
	require.Equal(t, map[string]string{
		"{__name__:one,__tenant_id__:a,original_original___tenant_id__:x}":                          "1",
		"{__name__:two,__tenant_id__:a,original___tenant_id__:y,original_original___tenant_id__:x}": "2",
	}, both.query(`{original_original___tenant_id__="x"}`, end))
	require.Equal(t, map[string]string{"{}": "1"}, both.query(`sum({__name__=~".+", original___tenant_id__=""})`, end))
	require.JSONEq(t, `["x"]`, both.getData("/api/v1/label/original_original___tenant_id__/values", nil))
	require.JSONEq(t, `["__name__","__tenant_id__","original_original___tenant_id__"]`, both.getData("/api/v1/labels", url.Values{"match[]": {"one"}}))
}

func TestBlockedQueryIsBlockedInEverySpellingAndExport(t *testing.T) {
	t.Parallel()
	c := client{t, harness.StartCluster(t, 1, map[string]any{"partitions": 2, "runtime-config": harness.WriteFile(t, "runtime.yaml", `
overrides:
  a:
    blocked_queries: [{pattern: 'rate(load{job="a b"}[1m])'}, {pattern: huge}, {pattern: '.*env="prod".*', regex: true}]
`)}).URLs()[0], "a", ""}
	for text, isBlocked := range map[string]bool{
		`rate(load{job='a b'}[60s]) # comment`: true, `rate(load{job="ab"}[1m])`: false, `load{env = 'prod'}`: true, `load{env="test"}`: false,
	} {
		reply := c.sendUntilAvailable(http.MethodGet, "/api/v1/query?query="+url.QueryEscape(text), "")
		require.Equal(t, isBlocked, strings.Contains(reply.Body, "query-blocked"), "%s: %s", text, reply.Body)
	}
	for selector, isBlocked := range map[string]bool{`{__name__="huge"}`: true, `{env='prod'}`: true, `huge{job="a"}`: false} {
		for _, path := range []string{"/federate", "/api/v1/export"} {
			reply := c.sendUntilAvailable(http.MethodGet, path+"?match[]="+url.QueryEscape(selector), "")
			require.Equal(t, isBlocked, strings.Contains(reply.Body, "query-blocked"), "%s of %s: %s", path, selector, reply.Body)
		}
	}
	body, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{Matchers: []*prompb.LabelMatcher{{Name: "env", Value: "prod"}}}}}).Marshal()
	require.NoError(t, err)
	require.Contains(t, c.sendUntilAvailable(http.MethodPost, "/api/v1/read", string(snappy.Encode(nil, body))).Body, "query-blocked")
}
