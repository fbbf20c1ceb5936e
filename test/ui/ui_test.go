// Package ui tests the web pages of a real node in headless Chromium.
package ui

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// markup is a label value that must stay text.
const markup = `<b id=markup>bold</b>&amp;`

const ruleFile = `groups:
- name: example
  rules:
  - {alert: QueueIsLong, expr: queue_length > 1000, annotations: {summary: "The queue of {{ $labels.instance }} is long"}}
  - {record: "job:queue_length:sum", expr: sum by (job) (queue_length)}
`

// importFleet writes 10 minutes of three hosts. The one named by markup stops 3 minutes early.
func importFleet(t *testing.T, nodeURL string) {
	end := time.Now().Truncate(15 * time.Second).UnixMilli()
	var text strings.Builder
	for step := range int64(41) {
		timestamp := end - (40-step)*15_000
		fmt.Fprintf(&text, "queue_length{job=\"mail\",instance=\"a\"} %d %d\n", 10*step, timestamp)
		fmt.Fprintf(&text, "queue_length{job=\"mail\",instance=\"b\"} %d %d\n", 500+step%7*40, timestamp)
		if step <= 28 {
			fmt.Fprintf(&text, "queue_length{job=\"mail\",instance=%q} 1234 %d\n", markup, timestamp)
		}
	}
	harness.Import(t, nodeURL, text.String())
	harness.Query(t, nodeURL, "queue_length", end)
}

func TestPagesShowClusterAndKeepLabelValuesAsText(t *testing.T) {
	page := startBrowser(t)
	options := map[string]any{"partitions": 4, "placement": "maintain-all", "rules": harness.WriteFile(t, "rules.yaml", ruleFile)}
	nodeURL := harness.StartCluster(t, 3, options).Nodes[0].URL
	requirePage := func(name string, expected ...string) {
		t.Helper()
		page.waitForText(expected...)
		page.saveScreenshot(name)
		require.Equal(t, "0", page.evaluate(`document.querySelectorAll("#markup").length`), name)
		require.NotRegexp(t, `undefined|NaN|\bnull\b|\[object|Invalid Date`, page.evaluate(`document.body.innerText`), name)
		require.Empty(t, page.problems, name)
	}
	clickLink := func(name string) {
		page.evaluate(fmt.Sprintf(`document.querySelector("nav a[href='#%s']").click()`, name))
	}
	submitQuery := func(query, timeRange string) {
		page.evaluate(fmt.Sprintf(`{ const form = document.forms[0]; form.query.value = %q; form.range.value = %q; form.querySelector("button").click() }`, query, timeRange))
	}

	page.navigate(nodeURL + "/#cluster")
	requirePage("empty-cluster", "no sample yet")
	importFleet(t, nodeURL)

	clickLink("query")
	page.waitForText("Run")
	submitQuery(`sum by (instance) (queue_length)`, "15m")
	requirePage("query", markup, "1234", "Summary graph")
	require.Equal(t, "3 1", page.evaluate(`[".series", ".watermark"].map((name) => document.querySelectorAll(name).length).join(" ")`))
	submitQuery(`max(queue_length) * 2`, "instant")
	requirePage("instant", "2468", "Summary graph")
	submitQuery(`sum(`, "1h")
	requirePage("error", "invalid-query")

	// The link in a notification has this form.
	page.navigate(nodeURL + "/#query?query=" + url.QueryEscape(fmt.Sprintf(`queue_length{instance=%q} + 1`, markup)))
	requirePage("link", "1235", "Summary graph")

	clickLink("placement")
	requirePage("placement", "Expected cost", "warm")
	clickLink("alerts")
	requirePage("alerts", "firing", "The queue of "+markup+" is long", "job:queue_length:sum")
	clickLink("producers")
	requirePage("producers", "Producers behind the watermark", markup)
	clickLink("cluster")
	requirePage("cluster", "healthy", "(coordinator)", strings.TrimPrefix(nodeURL, "http://"))
}
