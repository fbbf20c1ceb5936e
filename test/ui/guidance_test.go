package ui

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestQueryPageReportsStepSourcesOfEachRun(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 2, map[string]any{"partitions": 2, "placement": "maintain-all"}).Nodes[0].URL
	importFleet(t, nodeURL)
	page.navigate(nodeURL + "/#query?range=15m&query=sum(queue_length)")
	page.requirePage("first-run", "Steps of this run: ", "from samples", "Evaluation took", "Estimated CPU time")
	harness.WaitUntil(t, func() error {
		page.clickText("Run")
		page.waitForText("Evaluation took")
		if text := page.evaluate(`document.querySelector("#run").innerText`); !strings.Contains(text, "from memory") {
			return fmt.Errorf("no step of the repeated run came from memory: %s", text)
		}
		return nil
	})
	t.Log(page.evaluate(`document.querySelector("#run").innerText`))
}

func TestQueryErrorsShowRemedies(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	importFleet(t, nodeURL)
	page.navigate(nodeURL + "/#query?query=" + url.QueryEscape("rate(queue_length)"))
	page.requirePage("missing-window", "as in rate(x[5m])", "Add a window")
	page.submitQuery("queue_length[5m]", "1h")
	page.requirePage("range-vector", `select the range "instant"`)

	// The request waits for an unreachable watermark until its timeout.
	page.evaluate(`{ const send = fetch; window.fetch = (path, options) => send(path + (path.endsWith("query_range") ? "?timeout=50ms&min_watermark=99999999999" : ""), options) }`)
	page.submitQuery("queue_length", "1h")
	page.requirePage("timeout", "did not finish within", "shorten the range")
	require.NotContains(t, page.evaluate(`document.body.innerText`), "context deadline exceeded")
}

func TestSearchFiltersGraphAndZoomKeepsDraft(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	now := harness.GetPaneEnd()
	var text strings.Builder
	for index := range 12 {
		fmt.Fprintf(&text, "load{instance=\"host-%d\"} %[1]d %d\n", index, now)
	}
	harness.Import(t, nodeURL, text.String())
	harness.Query(t, nodeURL, "load", now)
	page.navigate(nodeURL + "/#query?range=15m&query=load")
	page.waitForValue(graphLabel, "Graph of 12 series")
	for _, search := range []struct{ text, expectedCount string }{{"absent", "0"}, {"host-1", "3"}} {
		page.replaceText(`document.querySelector("input[name=series]")`, search.text)
		page.waitForValue(graphLabel, "Graph of "+search.expectedCount+" series")
	}

	const editorText = editorRoot + `.querySelector(".cm-content").innerText`
	page.typeQuery("load * 2")
	page.sendGraphMouseEvent("mousePressed", 0.5)
	page.sendGraphMouseEvent("mouseMoved", 0.7)
	page.sendGraphMouseEvent("mouseReleased", 0.7)
	page.waitForText("Reset zoom")
	page.waitForValue(editorText, "load * 2")
	page.clickText("Reset zoom")
	page.waitForValue(`location.hash`, "#query?query=load&range=15m")
	page.waitForValue(graphLabel, "Graph of 12 series")
	page.waitForValue(editorText, "load * 2")
	require.Empty(t, page.problems)
}

func TestExpressionsStayReadableAt390Pixels(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	importFleet(t, nodeURL)
	harness.Query(t, nodeURL, "sum by (job, instance) (rate(queue_length[5m]))", time.Now().Add(-time.Minute).UnixMilli())
	page.call("Emulation.setDeviceMetricsOverride", object{"width": 390, "height": 900, "deviceScaleFactor": 1, "mobile": false}, new(any))
	page.navigate(nodeURL + "/#costs")
	page.requirePage("narrow-costs", "rate(queue_length[5m])")
	page.waitForValue(`[...document.querySelectorAll("td code")].find((code) => code.innerText.includes("rate")).offsetWidth > 200`, "true")
	page.waitForValue(`document.documentElement.scrollWidth <= innerWidth`, "true")
}

func TestCancelWithWrongTokenNamesTheToken(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	go func() {
		_, _ = harness.Send(http.MethodGet, nodeURL+"/api/v1/query?query=endless&timeout=15s&min_watermark=99999999999", "")
	}()
	page.navigate(nodeURL + "/#costs")
	page.requirePage("wrong-token", "endless")
	for _, token := range []string{"wrong", "wrong…"} {
		page.evaluate(fmt.Sprintf(`window.alertText = ""; window.prompt = () => %q; window.alert = (text) => { window.alertText = text }`, token))
		page.clickText("Cancel")
		page.waitForValue(`window.alertText !== ""`, "true")
		require.Contains(t, page.evaluate(`window.alertText`), "admin token")
	}
}
