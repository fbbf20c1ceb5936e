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
	end := harness.GetPaneEnd()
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

	page.navigate(nodeURL + "/#cluster")
	page.requirePage("empty-cluster", "no sample yet")
	importFleet(t, nodeURL)

	page.clickLink("query")
	page.waitForText("Run")
	page.submitQuery(`sum by (instance) (queue_length)`, "15m")
	page.requirePage("query", markup, "1,234", "Summary graph")
	page.waitForValue(graphLabel, "Graph of 3 series")
	page.waitForValue(`document.querySelector(".watermark").hidden`, "false")
	page.submitQuery(`max(queue_length) * 2`, "instant")
	page.requirePage("instant", "2,468", "Summary graph")
	page.submitQuery(`sum(`, "1h")
	page.requirePage("error", "invalid-query")

	// The link in a notification has this form.
	page.navigate(nodeURL + "/#query?query=" + url.QueryEscape(fmt.Sprintf(`queue_length{instance=%q} + 1`, markup)))
	page.requirePage("link", "1,235", "Summary graph")

	page.clickLink("placement")
	page.requirePage("placement", "Expected cost", "warm")
	harness.Query(t, nodeURL, "vector(7)", harness.GetPaneEnd())
	page.evaluate(`document.querySelector('a[href="#costs?metric=queue_length"]').click()`)
	page.requirePage("costs-of-summary", "those that name queue_length", "max(queue_length) * 2")
	require.NotContains(t, page.evaluate("document.body.innerText"), "vector(7)")
	page.clickLink("alerts")
	page.clickText("1 alert")
	page.requirePage("alerts", "firing", "The queue of "+markup+" is long", "job:queue_length:sum")
	page.clickLink("costs")
	page.requirePage("costs", "max(queue_length) * 2", "vector(7)", "bytes sent")
	page.clickLink("cardinality")
	page.requirePage("cardinality", "Active series", "mail", "queue_length")
	// Only a producer that has sent repeatedly to the live cluster is expected to continue.
	for _, age := range []time.Duration{150 * time.Second, 135 * time.Second, 120 * time.Second} {
		harness.Import(t, nodeURL, fmt.Sprintf("up{job=\"slow\",instance=%q} 1 %d", markup, time.Now().Add(-age).UnixMilli()))
	}
	page.clickLink("producers")
	page.requirePage("producers", "Producers behind the watermark", markup)
	page.clickLink("cluster")
	page.requirePage("cluster", "healthy", "(coordinator)", strings.TrimPrefix(nodeURL, "http://"))
}
