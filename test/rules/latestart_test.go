package rules_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// All steps are evaluated at once, long after every firing has ended, as after an outage.
func TestLateFiringsPageAndInhibit(t *testing.T) {
	if testing.Short() {
		t.Skip("the longest firing lasts 45 s")
	}
	t.Parallel()
	var mutex sync.Mutex
	pages := map[string]bool{}
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var page struct {
			Alerts []struct {
				Status string
				Labels map[string]string
			}
		}
		_ = json.NewDecoder(r.Body).Decode(&page) // Alertmanager can stop during a request.
		mutex.Lock()
		defer mutex.Unlock()
		for _, alert := range page.Alerts {
			if instance := alert.Labels["instance"]; instance != "" {
				pages[alert.Labels["alertname"]+" "+instance+" "+alert.Status] = true
			}
		}
	}))
	t.Cleanup(webhook.Close)
	address := harness.FormatAddress(harness.ReservePorts(t))
	config := harness.WriteFile(t, "alertmanager.yaml", `route: {receiver: pager, group_by: [alertname], group_wait: 20s, group_interval: 2s}
inhibit_rules: [{source_matchers: [alertname=Down], target_matchers: [alertname=~Slow|Stuck], equal: [instance]}]
receivers: [{name: pager, webhook_configs: [{url: "`+webhook.URL+`"}]}]`)
	harness.StartProgram(t, "prometheus-alertmanager", "--config.file="+config, "--storage.path=data", "--web.listen-address="+address, "--cluster.listen-address=")
	path := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Slow, expr: slow == 1}, {alert: Stuck, expr: stuck == 1}, {alert: Down, expr: down == 1}]}]")
	nodeURL := harness.StartCluster(t, 1, map[string]any{"rules": path, "partitions": 2, "alertmanager-url": "http://" + address}).Nodes[0].URL

	start := (time.Now().Add(-20 * time.Minute).UnixMilli()) / pane * pane
	importSteps := func(first, end int) {
		var lines strings.Builder
		for step := first; step < end; step++ {
			for series, values := range map[string]string{
				`slow{instance="first"}`:     "000110000000",
				`slow{instance="second"}`:    "000000110000",
				`slow{instance="recurring"}`: "000100110000",
				`slow{instance="inhibited"}`: "000110000000",
				`down{instance="inhibited"}`: "000011100000",
				`stuck{instance="later"}`:    "000000011000",
				`down{instance="later"}`:     "000111000000",
			} {
				fmt.Fprintf(&lines, "%s %c %d\n", series, values[step], start+int64(step)*pane)
			}
		}
		harness.Import(t, nodeURL, lines.String())
	}
	importSteps(0, 3)
	waitRule(t, nodeURL, "Slow")
	waitRule(t, nodeURL, "Stuck")
	waitRule(t, nodeURL, "Down")
	importSteps(3, 12)

	var expected []string
	for _, alert := range []string{"Down inhibited", "Down later", "Slow first", "Slow recurring", "Slow second", "Stuck later"} {
		expected = append(expected, alert+" firing", alert+" resolved")
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		mutex.Lock()
		defer mutex.Unlock()
		assert.Equal(collector, expected, slices.Sorted(maps.Keys(pages)))
	}, 3*time.Minute, 100*time.Millisecond)
}
