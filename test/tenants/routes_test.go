package tenants_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// A route that matches neither pattern must serve the tenant of its request.
var (
	clusterRoute = regexp.MustCompile(`^\w+ /(api/v1/admin/.+|debug/.+|-/reload|metrics|api/v1/status/(cluster|tenants))$`)
	staticRoute  = regexp.MustCompile(`^\w+ /(\{\$\}|static/.+|graph|-/ready|api/v1/(format_query|parse_query|query_exemplars|status/buildinfo))$|^OPTIONS `)
)

const tokensFile = `overrides:
  a: {read_tokens: [read-a], write_tokens: [write-a]}
  secret-tenant: {read_tokens: [read-b], max_global_series_per_user: 1000}
`

func TestNoRouteShowsAnotherTenant(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{
		"runtime-config": harness.WriteFile(t, "runtime.yaml", tokensFile), "placement": "maintain-all",
		"read-token-file": harness.WriteFile(t, "read", "read-all"), "write-token-file": harness.WriteFile(t, "write", "write-all"),
		"rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: secret, rules: [{alert: secret_alert, expr: vector(1)}, {record: secret_record, expr: vector(1)}]}]")},
	})
	admin, end := client{t, cluster.URLs()[0], "", cluster.AdminToken}, getRecentPane()
	form := url.Values{
		"query": {`{__name__=~".+"}`}, "match[]": {`{__name__=~".+"}`}, "step": {"15"}, "start": {harness.FormatTime(end - 300_000)}, "end": {harness.FormatTime(end + 120_000)},
	}
	for _, name := range []string{"", "secret-tenant", "a"} {
		c, word := admin.withTenant(name), map[bool]string{true: "own", false: "secret"}[name == "a"]
		for age := int64(10); age >= 6; age-- { // The producer then lags.
			c.importText(fmt.Sprintf("# HELP %[1]s_metric %[1]s help\n%[1]s_metric{job=\"%[1]s\",%[1]s_label=\"x\"} 1 %d\n", word, end-age*scrapeInterval))
		}
	}
	for _, name := range []string{"", "secret-tenant"} {
		admin.withTenant(name).putGroup("team", "{name: main, rules: [{alert: secret_alert, expr: vector(2)}, {record: secret_sum, expr: sum(secret_metric)}]}")
	}
	// Fill the caches, the query log and the plan, until every kind of status has something to leak.
	for _, name := range []string{"", "secret-tenant"} {
		c := admin.withTenant(name)
		c.query("vector(1)", end)
		for _, path := range []string{"status/placement", "status/queries", "status/lagging_producers", "status/tsdb", "metadata", "labels", "series", "query_range"} {
			harness.WaitUntil(t, func() error {
				c.getData("/api/v1/query_range", url.Values{"query": {"sum(secret_metric)"}, "step": form["step"], "start": form["start"], "end": form["end"]})
				if data := c.getData("/api/v1/"+path, form); !strings.Contains(data, "secret") {
					return fmt.Errorf("%s of tenant %q lacks its own data: %s", path, name, data)
				}
				return nil
			})
		}
	}
	require.Contains(t, admin.getData("/api/v1/rules", nil), "secret")
	require.Contains(t, admin.send(http.MethodGet, "/metrics", "").Body, `panedb_tenant_samples_total{tenant="secret-tenant"} 5`)

	var routes []struct {
		Pattern        string
		IsTenantScoped bool
	}
	require.NoError(t, json.Unmarshal([]byte(admin.getData("/debug/routes", nil)), &routes))
	require.Greater(t, len(routes), 50)
	for _, route := range routes {
		method, path, _ := strings.Cut(strings.NewReplacer("{name}", "job", "{$}", "", "{name...}", "style.css", "{namespace}", "team", "{group}", "main").Replace(route.Pattern), " ")
		send := func(name, token string) harness.Reply {
			return admin.withTenant(name).withToken(token).sendUntilAvailable(method, path+"?"+form.Encode(), "")
		}
		isAdminRoute := strings.HasPrefix(path, "/api/v1/admin/") || strings.HasPrefix(path, "/debug/") || path == "/-/reload"
		switch {
		case route.IsTenantScoped:
			assert.Equal(t, http.StatusBadRequest, send("a/b", cluster.AdminToken).Status, route.Pattern)
			for _, name := range []string{"", "secret-tenant", "a|secret-tenant", "a/b"} {
				assert.Equal(t, []int{401, 401}, []int{send(name, "read-a").Status, send(name, "write-a").Status}, "%s for %q", route.Pattern, name)
			}
			isReadable, isWritable := send("a", "read-a").Status != http.StatusUnauthorized, send("a", "write-a").Status != http.StatusUnauthorized
			if strings.HasPrefix(path, "/config/v1/rules") {
				assert.Equal(t, []bool{method == http.MethodGet, true}, []bool{isReadable, isWritable}, route.Pattern)
			} else {
				assert.True(t, isAdminRoute && !isReadable && !isWritable || !isAdminRoute && isReadable != isWritable, "%s takes read token: %t, write token: %t", route.Pattern, isReadable, isWritable)
			}
		case clusterRoute.MatchString(route.Pattern):
			assert.Equal(t, []int{401, 401}, []int{send("a", "read-a").Status, send("a", "write-a").Status}, route.Pattern)
		default:
			assert.Regexp(t, staticRoute, route.Pattern, "the route must be registered with api.Read, api.MultiRead, api.Write or api.TenantAdmin")
		}
		if !isAdminRoute {
			for _, token := range []string{"read-a", "read-all", "write-a"} {
				assert.NotContains(t, send("a", token).Body, "secret", route.Pattern)
			}
		}
	}
	require.Equal(t, http.StatusUnauthorized, admin.withTenant("a").withToken("").send(http.MethodGet, "/api/v1/labels", "").Status)
	require.Equal(t, http.StatusOK, admin.withToken("read-a").send(http.MethodGet, "/", "").Status)
}
