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

const lastCell = `document.querySelector("main td:last-child")`

func TestQueryPageShowsTheValuesOfTheChosenTime(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL
	importFleet(t, nodeURL)
	now := time.Now().Truncate(15 * time.Second)
	harness.Import(t, nodeURL, fmt.Sprintf("recent 5 %d\nrecent 6 %d\n", now.UnixMilli()-15_000, now.UnixMilli()))
	harness.Query(t, nodeURL, "recent", now.UnixMilli())
	page.call("Page.enable", object{}, new(any))
	page.call("Page.addScriptToEvaluateOnNewDocument", object{"source": "{ const now = Date.now; Date.now = () => now() - 240000 }"}, new(any))
	open := func(query, timeRange, end string) {
		page.navigate(nodeURL + "/#query?" + url.Values{"query": {query}, "range": {timeRange}, "end": {end}}.Encode())
	}

	open("vector(time())", "7d", now.Add(-3*time.Hour+7*time.Second).Format(time.RFC3339))
	page.waitForValue(lastCell+`?.firstChild.title`, fmt.Sprint(now.Add(-3*time.Hour).Unix()))
	open("last_over_time(recent[1h])", "7d", "")
	page.waitForValue(lastCell+`?.innerText`, "6")
	open("last_over_time(recent[1h]) * 2", "instant", "")
	page.waitForValue(lastCell+`?.innerText`, "12")

	open("recent[1h]", "instant", "")
	page.waitForText("2 samples", "Summary graph")
	page.clickWithMouse(`document.querySelector("summary")`)
	page.waitForValue(`[...document.querySelectorAll("details td:last-child")].map((cell) => cell.innerText).join()`, "5,6")
	require.NotContains(t, page.evaluate(`document.body.innerText`), "read no raw samples")

	page.evaluate(`window.fetch = async () => new Response('{"status": "succ', { headers: { "Content-Type": "application/json" } })`)
	page.clickWithMouse(`document.querySelector("button[type=submit]")`)
	page.waitForText("cut off, or is too large")
}

func TestListsSayWhatTheyOmitAndSurviveRefreshes(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "placement": "maintain-all"}).Nodes[0].URL
	now := time.Now().Truncate(15 * time.Second).UnixMilli()
	var text strings.Builder
	for index := range 10_001 {
		fmt.Fprintf(&text, "metric_%d{job=\"a\"} 1 %d\n", index, now)
	}
	harness.Import(t, nodeURL, text.String())
	harness.Query(t, nodeURL, "sum(metric_1) # "+strings.Repeat("long ", 500), now)

	page.navigate(nodeURL + "/#cardinality")
	page.requirePage("cut-list", "The list is cut at 10,000 rows")
	page.replaceText(`document.querySelector("input[name='Series by metric']")`, "value")
	page.waitForText("No row matches.")

	page.clickWithMouse(`document.querySelector("nav a[href='#costs']")`)
	page.waitForText("long long", "Estimated CPU")
	require.Equal(t, "0", page.evaluate(`document.querySelectorAll("main a").length`))
	for index := range 200 {
		harness.SendUntilAvailable(t, http.MethodGet, fmt.Sprintf("%s/api/v1/query?query=metric_%d", nodeURL, index), "")
	}
	page.waitForText("The list is cut at 200 rows")

	page.call("Emulation.setDeviceMetricsOverride", object{"width": 420, "height": 3000, "deviceScaleFactor": 1, "mobile": false}, new(any))
	page.clickLink("placement")
	// A summary has readers only while it is read. Each new table is checked, and then opened and scrolled.
	harness.WaitUntil(t, func() error {
		harness.Query(t, nodeURL, "sum(metric_2)", time.Now().Truncate(15*time.Second).UnixMilli())
		if page.evaluate(`{
			const list = document.querySelector("details"), table = list?.closest(".scrolling"), isNew = table && table !== window.oldTable;
			const hasSurvived = isNew && list.open && table.scrollLeft === 20;
			if (isNew) [list.open, table.scrollLeft, window.oldTable] = [true, 20, table];
			hasSurvived;
		}`) != "true" {
			return fmt.Errorf("no list of readers has stayed open and scrolled through a refresh")
		}
		return nil
	})
}

func TestRefreshBetweenPressAndReleaseKeepsTheClick(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	rules := harness.WriteFile(t, "rules.yaml", formatAlertRules(101))
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": rules}).Nodes[0].URL
	// A node can be ready before it has loaded its rules, and the page reads them only once without its timer.
	harness.WaitUntil(t, func() error {
		var data struct{ Groups []any }
		if harness.GetData(t, nodeURL, "/api/v1/rules", nil, &data); len(data.Groups) != 101 {
			return fmt.Errorf("the node lists %d rule groups, expected 101", len(data.Groups))
		}
		return nil
	})
	page.navigate(nodeURL + "/#query")
	page.waitForText("Run")
	// The page's timer is replaced, so each call of runRefresh is one refresh, which sets it again at its end.
	page.evaluate(`window.setTimeout = (callback, _, argument) => { window.runRefresh = () => { window.runRefresh = null; callback(argument) } }`)
	refreshPage := func() {
		page.evaluate(`runRefresh()`)
		page.waitForValue(`Boolean(runRefresh)`, "true")
	}
	page.clickLink("alerts")
	page.waitForText("1 to 100 of")

	releaseMouse := page.pressMouse(`[...document.querySelectorAll("button")].find((button) => button.innerText === "Next")`)
	refreshPage()
	releaseMouse()
	page.waitForText("101 to ")

	page.evaluate(`void (window.oldTable = document.querySelector("table"))`)
	harness.WaitUntil(t, func() error {
		if refreshPage(); page.evaluate(`oldTable.isConnected`) == "true" {
			return fmt.Errorf("no refresh has replaced the table since the click")
		}
		return nil
	})
}

// formatAlertRules returns a rule file with ruleCount groups of one rule.
func formatAlertRules(ruleCount int) string {
	var text strings.Builder
	for index := range ruleCount {
		fmt.Fprintf(&text, "- {name: group%d, rules: [{alert: Alert%[1]d, expr: metric_%[1]d > 0}]}\n", index)
	}
	return "groups:\n" + text.String()
}
