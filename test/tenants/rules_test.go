package tenants_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/test/harness"
)

const rulerPath = "/prometheus/config/v1/rules"

func (c client) putGroup(namespace, group string) {
	c.t.Helper()
	reply := c.sendUntilAvailable(http.MethodPost, rulerPath+"/"+url.PathEscape(namespace), group)
	require.Equal(c.t, http.StatusAccepted, reply.Status, reply.Body)
}

// receiver is an Alertmanager that keeps each distinct start and end.
type receiver struct {
	url     string
	mutex   sync.Mutex
	changes map[string]bool
	headers map[string]bool
}

// startReceiver ignores the alerts that a node raises about itself.
func startReceiver(t *testing.T) *receiver {
	r := &receiver{changes: map[string]bool{}, headers: map[string]bool{}}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var alerts []model.Alert
		if json.NewDecoder(request.Body).Decode(&alerts) != nil { // Its node was killed.
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.headers[request.Header.Get(tenant.Header)] = true
		for _, posted := range alerts {
			if alert, err := harness.RestoreTrueTimes(posted, time.Now().Add(time.Second)); assert.NoError(t, err) && alert.Labels["node"] == "" {
				end := "firing"
				if alert.Resolved() {
					end = fmt.Sprint(alert.EndsAt.Unix())
				}
				r.changes[fmt.Sprint(alert.Labels, alert.Annotations, " ", alert.StartsAt.Unix(), " ", end)] = true
			}
		}
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *receiver) listChanges() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.changes))
}

func (r *receiver) waitForChange(t *testing.T, pattern string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if changes := r.listChanges(); !slices.ContainsFunc(changes, regexp.MustCompile(pattern).MatchString) {
			return fmt.Errorf("no notification matches %s: %q", pattern, changes)
		}
		return nil
	})
}

func formatAlertmanager(name, address string) string {
	return fmt.Sprintf("  %s: {ruler_alertmanager_client_config: {alertmanager_url: %q}}\n", name, address)
}

const sharedGroup = `name: main
rules:
- {record: "zone:load:sum", expr: sum by (zone) (load)}
- {record: "load:double", expr: 2 * sum(zone:load:sum)}
- {alert: HighLoad, expr: load > 50, for: 15s, annotations: {team: '{{ query "max(team)" | first | value }}'}}
- {alert: HighZone, expr: "zone:load:sum > 50"}
- {alert: HasAlerts, expr: 'count(ALERTS{alertname="HighLoad", alertstate="firing"}) > 0'}
- {record: "alerts:count", expr: count(ALERTS)}
`

const phaseSteps = 12

// formatPhase has equal labels for every seed. One host, which depends on seed and phase, has a high load across the end of the phase.
func formatPhase(seed, phase int, start int64) string {
	var text strings.Builder
	for step := phase * phaseSteps; step < (phase+1)*phaseSteps; step++ {
		timestamp := start + int64(step)*scrapeInterval
		for host := range 4 {
			value := seed + host
			if since := step - 7 - seed; since >= 0 && since%phaseSteps < 8 && host == (seed+since/phaseSteps)%4 {
				value += 60
			}
			fmt.Fprintf(&text, "load{instance=\"h%d\",zone=\"z%d\"} %d %d\n", host, host%2, value, timestamp)
		}
		fmt.Fprintf(&text, "team{instance=\"h0\"} %d %d\n", seed, timestamp)
	}
	return text.String()
}

// readRuleOutput returns the answers about the series of sharedGroup, without their coverage.
func readRuleOutput(c client, start, end int64) map[string]string {
	form, replies := url.Values{"start": {harness.FormatTime(start)}, "end": {harness.FormatTime(end)}, "step": {"15"}}, map[string]string{}
	for _, text := range []string{"load", "zone:load:sum", "load:double", "sum_over_time(load:double[1m])", "ALERTS", "ALERTS_FOR_STATE", "alerts:count"} {
		form.Set("query", text)
		replies[text] = coveragePattern.ReplaceAllString(c.getData("/api/v1/query_range", form), "")
	}
	form.Set("match[]", `{__name__=~".+:.+"}`)
	replies["series"] = c.getData("/api/v1/series", form)
	return replies
}

// ruleTenant is one tenant of a shared cluster, and a private cluster with the same rules and writes.
type ruleTenant struct {
	shared, private                 client
	sharedReceiver, privateReceiver *receiver
}

// startRuleTenants gives sharedGroup to the tenants anonymous, a and b. The private clusters read it from a file.
func startRuleTenants(t *testing.T, nodeCount int) (shared *localcluster.Cluster, tenants []*ruleTenant) {
	names, overrides := []string{"anonymous", "a", "b"}, "overrides:\n"
	ruleFile := harness.WriteFile(t, "rules.yaml", "groups:\n- "+strings.ReplaceAll(sharedGroup, "\n", "\n  "))
	for _, name := range names {
		added := &ruleTenant{sharedReceiver: startReceiver(t), privateReceiver: startReceiver(t)}
		private := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": ruleFile, "alertmanager-url": added.privateReceiver.url})
		added.private = client{t, private.URLs()[0], "", private.AdminToken}
		if tenants = append(tenants, added); name != "anonymous" {
			overrides += formatAlertmanager(name, added.sharedReceiver.url)
		}
	}
	shared = harness.StartCluster(t, nodeCount, map[string]any{
		"partitions": 4, "runtime-config": harness.WriteFile(t, "runtime.yaml", overrides), "rules": ruleFile, "alertmanager-url": tenants[0].sharedReceiver.url,
	})
	for index, name := range names {
		if tenants[index].shared = (client{t, shared.URLs()[nodeCount-1], name, shared.AdminToken}); index > 0 {
			tenants[index].shared.putGroup("team", sharedGroup)
		}
	}
	return shared, tenants
}

// writePhase writes one step for all tenants before the next, since they share the watermark.
func writePhase(tenants []*ruleTenant, phase int, start int64) (end int64) {
	for step := range phaseSteps {
		for seed, member := range tenants {
			lines := slices.Collect(strings.Lines(formatPhase(seed, phase, start)))
			text := strings.Join(lines[step*len(lines)/phaseSteps:(step+1)*len(lines)/phaseSteps], "")
			member.shared.importText(text)
			member.private.importText(text)
		}
		for index := 0; phase == 0 && step == 2 && index < len(tenants); index++ { // A rule begins at the first watermark that it sees.
			for _, c := range []client{tenants[index].shared, tenants[index].private} {
				require.Eventually(c.t, func() bool { return len(c.query("panedb_rule_evaluated", start+2*scrapeInterval)) == 3 }, harness.Timeout, 100*time.Millisecond)
			}
		}
	}
	return start + int64((phase+1)*phaseSteps-2)*scrapeInterval
}

func requirePrivateOutput(t *testing.T, tenants []*ruleTenant, start, end int64) {
	t.Helper()
	for _, member := range tenants {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			require.NotEmpty(collector, member.private.query("alerts:count", end))
			expected := readRuleOutput(member.private, start, end)
			assert.Equal(collector, expected, readRuleOutput(member.shared, start, end))
		}, 4*time.Minute, 500*time.Millisecond, "tenant %s", member.shared.tenant)
	}
}

func requirePrivateNotifications(t *testing.T, tenants []*ruleTenant, expectedCount int) {
	t.Helper()
	for _, member := range tenants {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			assert.Len(collector, member.privateReceiver.listChanges(), expectedCount)
			assert.Equal(collector, member.privateReceiver.listChanges(), member.sharedReceiver.listChanges())
		}, 4*time.Minute, 200*time.Millisecond, "tenant %s", member.shared.tenant)
	}
}

func getHistoryStart() int64 { return getRecentPane() - 80*scrapeInterval }

func TestRulesOfEachTenantMatchAPrivateCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("the steps after each fault wait 90 s for retries")
	}
	t.Parallel()
	shared, tenants := startRuleTenants(t, 3)
	start := getHistoryStart()
	for phase, injectFault := range []func(){
		func() {},
		shared.Nodes[0].Kill,
		func() {
			shared.Stop()
			require.NoError(t, shared.Start())
			harness.WaitReady(t, shared)
		},
	} {
		injectFault()
		end := writePhase(tenants, phase, start)
		// Each phase starts three alerts, and ends those of the previous one.
		requirePrivateNotifications(t, tenants, 3+6*phase)
		requirePrivateOutput(t, tenants, start, end)
	}
	require.NotEqual(t, tenants[1].sharedReceiver.listChanges(), tenants[2].sharedReceiver.listChanges())
	require.Equal(t, map[string]bool{"a": true}, tenants[1].sharedReceiver.headers)
	require.Equal(t, map[string]bool{"": true}, tenants[0].sharedReceiver.headers)

	end := start + (3*phaseSteps-2)*scrapeInterval
	require.Equal(t, map[string]string{"{__name__:load:double,__tenant_id__:a}": "140", "{__name__:load:double,__tenant_id__:b}": "148"},
		tenants[1].shared.withTenant("a|b|c").query("load:double", end))
	var alerts struct{ Alerts []model.Alert }
	require.NoError(t, json.Unmarshal([]byte(tenants[2].shared.getData("/api/v1/alerts", nil)), &alerts))
	require.Len(t, slices.DeleteFunc(slices.Clone(alerts.Alerts), func(alert model.Alert) bool { return alert.Labels["node"] != "" }), 3)
	require.Equal(t, model.LabelSet{"team": "2"}, alerts.Alerts[0].Annotations)
	require.Contains(t, tenants[0].shared.withTenant("").send(http.MethodGet, "/metrics", "").Body, `panedb_rules_assigned{tenant="b"}`)
}

func TestRulerAPI(t *testing.T) {
	t.Parallel()
	ruleFile := harness.WriteFile(t, "rules.yaml", "groups: [{name: file, rules: [{record: from_file, expr: vector(1)}]}]")
	cluster := harness.StartCluster(t, 3, map[string]any{"rules": ruleFile, "runtime-config": harness.WriteFile(t, "runtime.yaml",
		"overrides: {a: {ruler_max_rules_per_rule_group: 2, ruler_max_rule_groups_per_tenant: 3}}")})
	writer, reader := client{t, cluster.URLs()[0], "a", ""}, client{t, cluster.URLs()[1], "a", ""}
	requireReply := func(c client, method, path, body string, expectedStatus int, expectedText string) {
		t.Helper()
		reply := c.sendUntilAvailable(method, rulerPath+path, body, "Content-Type", "application/x-www-form-urlencoded")
		require.Equal(t, expectedStatus, reply.Status, reply.Body)
		require.Contains(t, reply.Body, expectedText)
	}
	formatGroup := func(name string, value int) string {
		return fmt.Sprintf("name: %s\nrules:\n    - record: value\n      expr: vector(%d)\n      labels:\n        group: %[1]s\n", name, value)
	}
	requireReply(reader, http.MethodGet, "", "", http.StatusOK, "{}")
	requireReply(reader, http.MethodGet, "/one/first", "", http.StatusNotFound, "group does not exist")
	requireReply(writer, http.MethodPost, "/one", formatGroup("first", 0), http.StatusAccepted, `"success"`)
	writer.putGroup("one", formatGroup("first", 1))
	requireReply(reader, http.MethodGet, "/one/first", "", http.StatusOK, formatGroup("first", 1))
	writer.putGroup("one", formatGroup("second", 2))
	writer.putGroup("team/ü two", formatGroup("a/b c", 3))
	requireReply(reader, http.MethodGet, "/team%2F%C3%BC%20two/a%2Fb%20c", "", http.StatusOK, "vector(3)")
	requireReply(reader, http.MethodGet, "/one", "", http.StatusOK, "one:\n    - name: first\n")
	requireReply(reader.withTenant("b"), http.MethodGet, "/one/first", "", http.StatusNotFound, "")
	requireReply(writer.withTenant("b"), http.MethodDelete, "/one", "", http.StatusNotFound, "")
	requireReply(reader.withTenant("a|b"), http.MethodGet, "", "", http.StatusBadRequest, "takes one")

	requireReply(writer, http.MethodPost, "/one", "{name: first, rules: [{alert: A, expr: 'sum('}]}", http.StatusBadRequest, "unclosed left parenthesis")
	requireReply(writer, http.MethodPost, "/one", formatGroup("fourth", 4), http.StatusBadRequest, "ruler_max_rule_groups_per_tenant is 3")
	requireReply(writer, http.MethodPost, "/one", "{name: first, rules: [&r {alert: A, expr: up}, *r, *r]}", http.StatusBadRequest, `ruler_max_rules_per_rule_group of tenant \"a\" is 2`)
	writer.putGroup("one", formatGroup("second", 5))
	end := getRecentPane()
	writer.importText(fmt.Sprintf("up 1 %d\n", end))
	require.Equal(t, map[string]string{"{group:first}": "1", "{group:second}": "5", "{group:a/b c}": "3"}, reader.query("sum by (group) (value or from_file)", end))

	listGroups := func(c client) (names []string) {
		var list struct{ Groups []struct{ File, Name string } }
		require.NoError(t, json.Unmarshal([]byte(c.getData("/prometheus/api/v1/rules", nil)), &list))
		for _, group := range list.Groups {
			names = append(names, group.File+":"+group.Name)
		}
		return names
	}
	requireReply(writer, http.MethodDelete, "/one/first", "", http.StatusAccepted, "")
	requireReply(writer, http.MethodDelete, "/one/first", "", http.StatusNotFound, "")
	require.Equal(t, []string{"one:second", "team/ü two:a/b c"}, listGroups(reader))
	requireReply(writer, http.MethodDelete, "/one", "", http.StatusAccepted, "")
	require.Equal(t, []string{"team/ü two:a/b c"}, listGroups(reader))

	// The files of anonymous and its namespaces replace neither each other, nor a concurrent change.
	admin, expected := client{t, cluster.URLs()[0], "", cluster.AdminToken}, []string{ruleFile + ":changed"}
	var calls sync.WaitGroup
	for index := range 6 {
		expected = append(expected, fmt.Sprintf("n%d:g", index))
		calls.Go(func() {
			admin.withURL(cluster.URLs()[index%3]).putGroup(fmt.Sprint("n", index), formatGroup("g", index))
		})
	}
	require.Equal(t, http.StatusOK, admin.reloadFile(ruleFile, "groups: [{name: changed, rules: [{record: from_file, expr: vector(2)}]}]").Status)
	calls.Wait()
	require.Equal(t, expected, listGroups(admin))
	require.NotEqual(t, http.StatusOK, admin.reloadFile(ruleFile, "groups: [").Status)
	cluster.Stop()
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	requireReply(admin, http.MethodDelete, "/n5/g", "", http.StatusAccepted, "")
	require.Equal(t, expected[:6], listGroups(admin))
	require.NotContains(t, admin.send(http.MethodGet, rulerPath, "").Body, "from_file")
}

// A deletion of the inputs of recording rules stays pending until their points are stored, here also across a restore.
func TestBackupHasTheRulesAndPendingDeletionsOfEachTenant(t *testing.T) {
	t.Parallel()
	shared, tenants := startRuleTenants(t, 1)
	start := getHistoryStart()
	end := writePhase(tenants, 0, start)
	requirePrivateOutput(t, tenants, start, end)
	tenants[0].shared.withTenant("idle").putGroup("team", "{name: idle, rules: [{alert: Idle, expr: missing}]}")
	deletionPath := "/api/v1/admin/tsdb/delete_series?match[]=" + url.QueryEscape(`load{instance="h3"}`)
	for _, member := range []*ruleTenant{tenants[2], tenants[1]} { // Their IDs descend by name.
		require.Contains(t, member.shared.send(http.MethodPost, deletionPath, "").Body, "the deletion is committed")
	}
	require.NotContains(t, tenants[0].shared.getData("/api/v1/status/cluster", nil), "pendingDeletions")
	require.Equal(t, 1, strings.Count(tenants[1].shared.getData("/api/v1/status/cluster", nil), `"selectors"`))
	var expected []map[string]string
	for _, member := range tenants {
		expected = append(expected, readRuleOutput(member.shared, start, end))
	}
	directory := filepath.Join(t.TempDir(), "backup")
	runCommand(t, shared, "backup", directory)

	clusters := []*localcluster.Cluster{shared}
	for _, partitionCount := range []int{4, 3} { // The first takes the backup's files, and the second its samples.
		clusters = append(clusters, harness.StartCluster(t, 1, map[string]any{"partitions": partitionCount}))
		runCommand(t, clusters[len(clusters)-1], "restore", directory)
	}
	for _, cluster := range clusters {
		admin := client{t, cluster.URLs()[0], "", cluster.AdminToken}
		require.Contains(t, admin.withTenant("idle").getData("/api/v1/rules", nil), "Idle")
		require.Contains(t, admin.withTenant("a").send(http.MethodGet, rulerPath+"/team/main", "").Body, "HighLoad")
		require.Equal(t, 2, strings.Count(admin.getData("/api/v1/status/cluster", nil), `"selectors"`))
		for index, member := range tenants {
			require.Equal(t, expected[index], readRuleOutput(admin.withTenant(member.shared.tenant), start, end), member.shared.tenant)
		}
		admin.advanceWatermark(getRecentPane())
	}
	for _, cluster := range clusters {
		admin := client{t, cluster.URLs()[0], "", cluster.AdminToken}
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			assert.NotContains(collector, admin.getData("/api/v1/status/cluster", nil), "pendingDeletions")
		}, 4*time.Minute, 200*time.Millisecond)
		for index, member := range tenants {
			actual := readRuleOutput(admin.withTenant(member.shared.tenant), start, end)
			require.Equal(t, index == 0, strings.Contains(actual["load"], "h3"))
			actual["load"] = expected[index]["load"]
			require.Equal(t, expected[index], actual, "a deletion changes no earlier recorded point")
		}
	}

	running := harness.StartCluster(t, 1, nil)
	admin := client{t, running.URLs()[0], "", running.AdminToken}
	admin.importText(fmt.Sprintf("up 1 %d\n", getRecentPane()))
	admin.query("up", getRecentPane())
	runCommand(t, running, "restore", directory, "--tenant", "b")
	require.Equal(t, expected[2]["load:double"], readRuleOutput(admin.withTenant("b"), start, end)["load:double"])
	require.Contains(t, admin.withTenant("b").getData("/api/v1/rules", nil), "HighLoad")
	require.NotContains(t, admin.withTenant("a").getData("/api/v1/rules", nil), "HighLoad")
}

func (c client) advanceWatermark(time int64) {
	reply := c.sendUntilAvailable(http.MethodPost, "/api/v1/admin/watermark?time="+harness.FormatTime(time), "")
	require.Equal(c.t, http.StatusOK, reply.Status, reply.Body)
}

func TestFailingTenantsDelayNoOtherPage(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	hanging := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-release }))
	t.Cleanup(hanging.Close)
	t.Cleanup(func() { close(release) })
	healthy, broken := startReceiver(t), startReceiver(t)
	cluster := harness.StartCluster(t, 1, map[string]any{"runtime-config": harness.WriteFile(t, "runtime.yaml", "overrides:\n"+
		formatAlertmanager("healthy", healthy.url)+formatAlertmanager("unreachable", hanging.URL)+formatAlertmanager("broken", broken.url)+
		"  flooding: {ingestion_rate: 0.001, ingestion_burst_size: 1, ruler_reserved_cores: 0.000001}\n")})
	c, names := client{t: t, url: cluster.URLs()[0]}, []string{"flooding", "unreachable", "broken", "healthy"}
	for _, name := range names {
		c.withTenant(name).putGroup("team", "{name: main, rules: [{alert: High, expr: load > 1}]}")
	}
	c.withTenant("broken").putGroup("other", `{name: main, rules: [{alert: Ambiguous, expr: load + on () load}, {alert: Endless, expr: load > 1,
    annotations: {loop: "{{range 1000000000000}}{{end}}", growth: '{{$a := "x"}}{{range 60}}{{$a = print $a $a}}{{end}}'}}]}`)
	start := getHistoryStart()
	for step := range int64(6) {
		for _, name := range names {
			text := fmt.Sprintf("load{instance=\"a\"} %d %d\nload{instance=\"b\"} 0 %[2]d\n", step/2, start+step*scrapeInterval)
			if name == "flooding" && step > 0 { // Its sample is current, since history that the watermark waits for is exempt.
				require.Equal(t, http.StatusServiceUnavailable, c.withTenant(name).send(http.MethodPost, importPath, "load 1\n").Status)
			} else {
				c.withTenant(name).importText(text)
			}
		}
		if step == 2 {
			require.Eventually(t, func() bool {
				return len(c.withTenant("healthy").query("panedb_rule_evaluated", start+2*scrapeInterval)) > 0
			}, harness.Timeout, 100*time.Millisecond)
		}
	}
	healthy.waitForChange(t, fmt.Sprintf(`"High".* %d firing`, (start+4*scrapeInterval)/1000))
	broken.waitForChange(t, `"High"`)
	broken.waitForChange(t, `"Endless".*growth=.*error expanding template.*loop=.*error expanding template`)
	require.Contains(t, c.withTenant("broken").getData("/api/v1/rules", nil), `"health":"err"`)
	require.NotContains(t, c.withTenant("healthy").getData("/api/v1/rules", nil), `"health":"err"`)
	require.Regexp(t, `panedb_rule_queued_cost_seconds_total\{tenant="flooding"\} (0\.|[1-9])`, c.send(http.MethodGet, "/metrics", "").Body)
}
