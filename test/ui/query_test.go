package ui

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestThousandsOfSeriesAndAlertsCanBeReached(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	rules := "groups:\n- name: many\n  rules:\n  - {alert: Wide, expr: wide}\n"
	for index := range 600 {
		rules += fmt.Sprintf("  - {alert: Quiet%d, expr: missing > %[1]d}\n", index)
	}
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": harness.WriteFile(t, "rules.yaml", rules)}).Nodes[0].URL
	now := harness.GetPaneEnd()
	var text strings.Builder
	for index := range 3000 {
		fmt.Fprintf(&text, "wide{instance=\"host-%d\"} %[1]d %d\n", index, now)
	}
	harness.Import(t, nodeURL, text.String())
	harness.Query(t, nodeURL, "count(wide)", now)

	page.navigate(nodeURL + "/#alerts")
	page.clickText("3,000 alerts")
	page.requirePage("many-alerts", "1 to 100 of 601", "1 to 100 of 3,000")
	page.replaceText(`document.querySelector("details input")`, "host-2999")
	page.waitForText(`{instance="host-2999"}`, "1 to 1 of 1")
	page.replaceText(`document.querySelector("input[name=rules]")`, "quiet599")
	page.waitForText("missing > 599")

	page.navigate(nodeURL + "/#query?query=wide")
	page.requirePage("many-series", "The graph shows 500 of 3,000 series")
	page.clickText("Draw all")
	page.waitForValue(graphLabel, "Graph of 3000 series")
	page.clickText("Next")
	page.waitForText("101 to 200 of 3,000")
}

func TestQueryPageCompletesZoomsAndSharesItsTime(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	harness.Import(t, nodeURL, fmt.Sprintf("ended 7 %d", time.Now().Add(-9*time.Minute).UnixMilli()))
	importFleet(t, nodeURL)
	page.call("Emulation.setTimezoneOverride", object{"timezoneId": "UTC"}, new(any))
	page.navigate(nodeURL)
	page.waitForText("Run")
	page.typeQuery("queue_len")
	page.waitForValue(editorRoot+`.querySelector(".cm-completionLabel")?.innerText`, "queue_length")

	page.submitQuery("ended or sum(queue_length) / 0", "15m")
	page.requirePage("ended", "7, ended 20", "+Inf", "points of 1 series are not drawn")

	page.submitQuery("max(queue_length) * 1000", "15m")
	page.waitForValue(graphLabel, "Graph of 1 series")
	page.sendGraphMouseEvent("mouseMoved", 0.5)
	page.waitForValue(`document.querySelector(".tooltip strong")?.innerText`, "1,234,000")
	page.saveScreenshot("hover")
	page.sendGraphMouseEvent("mousePressed", 0.5)
	page.sendGraphMouseEvent("mouseMoved", 0.7)
	page.sendGraphMouseEvent("mouseReleased", 0.7)
	page.waitForValue(`Math.round(parseInt(document.forms[0]?.range.value) / 60)`, "3")

	page.clickWithMouse(`document.forms[0].step`)
	page.waitForValue(`document.activeElement.name + Math.round(parseInt(document.forms[0]?.range.value) / 60)`, "step3")

	// A graph that is replaced during a drag keeps its mouseup handler.
	page.waitForValue(graphLabel, "Graph of 1 series")
	zoomedHash := page.evaluate(`location.hash`)
	page.sendGraphMouseEvent("mousePressed", 0.2)
	page.sendGraphMouseEvent("mouseMoved", 0.7)
	page.evaluate(`location.hash = "#cluster"`)
	page.waitForValue(`String(document.querySelector(".graph"))`, "null")
	for _, name := range []string{"#costs", "#alerts"} {
		page.clickWithMouse(`document.querySelector('nav a[href="` + name + `"]')`)
		page.evaluate(`window.settledHash = null; setTimeout(() => { window.settledHash = location.hash }, 100)`)
		page.waitForValue(`window.settledHash`, name)
	}
	page.evaluate(fmt.Sprintf(`location.hash = %q`, zoomedHash))
	page.waitForValue(graphLabel, "Graph of 1 series")

	const endText, endTime = `document.forms[0]?.end.value`, `String(Date.parse(document.forms[0]?.end.value))`
	expectedTime, utcText := page.evaluate(endTime), page.evaluate(endText)
	page.call("Emulation.setTimezoneOverride", object{"timezoneId": "Asia/Tokyo"}, new(any))
	page.call("Emulation.setDeviceMetricsOverride", object{"width": 420, "height": 900, "deviceScaleFactor": 1, "mobile": false}, new(any))
	page.call("Page.reload", object{}, new(any))
	page.requirePage("narrow", "Asia/Tokyo", "1,234,000")
	require.Equal(t, expectedTime, page.evaluate(endTime))
	require.NotEqual(t, utcText, page.evaluate(endText))
	page.waitForValue(`document.documentElement.scrollWidth <= innerWidth`, "true")
}

func TestRunningQueryIsCanceledFromAnotherNode(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodes := harness.StartCluster(t, 2, map[string]any{"partitions": 2}).Nodes
	replies := make(chan harness.Reply, 1)
	go func() {
		reply, _ := harness.Send(http.MethodGet, nodes[0].URL+"/api/v1/query?query=endless&min_watermark=99999999999", "")
		replies <- reply
	}()
	token, err := os.ReadFile(filepath.Join(nodes[1].ConfigPath(), "../../admin-token"))
	require.NoError(t, err)
	page.navigate(nodes[1].URL + "/#costs")
	page.requirePage("active", "endless")
	page.evaluate(fmt.Sprintf(`window.prompt = () => %q`, strings.TrimSpace(string(token))))
	page.clickText("Cancel")
	require.Contains(t, (<-replies).Body, "query-canceled")
	page.waitForText("No query is running.")
}
