package ui

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestQueryPageExplainsItsAnswerCorrectly(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	importFleet(t, nodeURL)
	page.navigate(nodeURL + "/#query?query=" + url.QueryEscape("quantile_over_time(0.9, queue_length)"))
	page.requirePage("second-argument", "Add a window")
	require.NotContains(t, page.evaluate(`document.body.innerText`), "quantile_over_time(x[5m])")

	page.navigate(nodeURL + "/#query?range=instant&query=max_over_time(queue_length[7m])&end=" + time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	page.requirePage("future-end", "The end is after the watermark", "times, counting each series")

	page.evaluate(`window.fetch = async () => new Response(JSON.stringify({ error: "the query did not finish within 2m0s: no leader (no-coordinator)" }), { headers: { "Content-Type": "application/json" } })`)
	page.submitQuery("sum(queue_length)", "instant")
	page.requirePage("unavailable", "Cluster page")
	require.NotContains(t, page.evaluate(`document.body.innerText`), "shorten the range")
}

func TestGraphShowsTheRequestedTimesAndWholeNumbers(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	importFleet(t, nodeURL)
	page.call("Emulation.setDeviceMetricsOverride", object{"width": 390, "height": 900, "deviceScaleFactor": 1, "mobile": false}, new(any))
	page.navigate(nodeURL + "/#query?range=15m&query=" + url.QueryEscape(`label_replace(vector(11018399744), "name", "a value that is wider than the whole screen of a phone", "", "")`))
	page.requirePage("narrow-value", "11,018,399,744")
	assert.Equal(t, "true", page.evaluate(`{ const table = document.querySelector("[data-name=series]"); table.scrollWidth <= table.clientWidth }`))
	page.call("Emulation.clearDeviceMetricsOverride", object{}, new(any))

	// The ticks are drawn on a canvas.
	page.evaluate(`import("/static/graph.js").then(({ formatTicks }) => { window.tickTexts = formatTicks(null, [100, 100.25, 100.5, 100.75]).join(" ") })`)
	page.waitForValue(`window.tickTexts`, "100 100.25 100.5 100.75")

	page.evaluate(`{ const send = fetch; window.fetch = (path, options) => { if (path.endsWith("query_range")) window.requestedEnd = options.body.get("end"); return send(path, options) } }`)
	page.submitQuery(`vector(100) or label_replace(vector(101), "name", "high", "", "")`, "15m")
	page.waitForValue(graphLabel, "Graph of 2 series")
	page.sendGraphMouseEvent("mousePressed", 0.5)
	page.sendGraphMouseEvent("mouseMoved", 0.7)
	page.sendGraphMouseEvent("mouseReleased", 0.7)
	page.waitForText("Reset zoom")
	page.typeQuery("vector(4321)")
	page.clickText("Run")
	page.waitForValue(graphLabel, "Graph of 1 series")
	assert.Contains(t, page.evaluate(`document.body.innerText`), "Reset zoom")

	page.evaluate(`location.hash = "#query?range=15m&step=1h&query=vector(1234)"`)
	page.requirePage("long-step", "1,234")
	assert.Equal(t, "true", page.evaluate(`requestedEnd * 1000 <= Date.now()`))
}

func TestLinksAndTenantNamesGiveTheRightMessage(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	importFleet(t, nodeURL)
	page.navigate(nodeURL + "/#query?query=" + url.QueryEscape("queue_length[5m]")) // As the page of costs links it.
	page.waitForValue(`document.forms[0]?.range.value`, "instant")
	page.requirePage("range-vector-link", "samples")

	page.navigateByScript(`location = "/?tenant=mistyped#producers"`, "?tenant=mistyped")
	page.requirePage("unknown-tenant", "This tenant has no producer: none has written in the last day, or their series have ended.")
	page.navigateByScript(`location = "/?tenant=%E2%80%A6#producers"`, "?tenant=%E2%80%A6")
	page.requirePage("invalid-tenant", "The tenant name has a character that an HTTP header cannot contain.")
}
