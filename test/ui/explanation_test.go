package ui

import (
	"net/url"
	"testing"
	"time"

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
