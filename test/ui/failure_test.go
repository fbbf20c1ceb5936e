package ui

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestPagesDoNotShowFailedNodesAsHealthy(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodes := harness.StartCluster(t, 3, map[string]any{"partitions": 4}).Nodes
	page.navigate(nodes[0].URL + "/#cluster")
	page.waitForText("healthy", "Updated")
	page.evaluate(`getSelection().selectAllChildren(document.querySelector("main"))`)
	nodes[2].Kill()
	page.requirePage("selected", "Out of date", "text is selected")
	page.evaluate(`getSelection().empty()`)
	page.requirePage("dead-node", "degraded", "unreachable")
	page.clickLink("placement")
	page.requirePage("missing-plan", "their plans are not counted")
	page.clickLink("cluster")
	page.waitForText("degraded")

	nodes[0].Signal(syscall.SIGSTOP)
	defer nodes[0].Kill()
	page.requirePage("hung-node", "This node does not answer", strings.TrimPrefix(nodes[0].URL, "http://"))
	require.NotContains(t, page.evaluate(`document.body.innerText`), "Health")
	page.navigate(nodes[0].URL + "/#query?query=up")
	page.clickText("Cancel")
	page.waitForText("The request was canceled.")
}

func TestTimeoutNamesThePausedNode(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodes := harness.StartCluster(t, 3, map[string]any{"partitions": 4}).Nodes
	page.navigate(nodes[0].URL + "/#cluster")
	page.waitForText("healthy")
	nodes[2].Signal(syscall.SIGSTOP)
	defer nodes[2].Kill()
	page.waitForText("degraded", "unreachable")
	// Only a call that starts before the paused node's rules have moved times out, so the timeout is injected.
	page.evaluate(`{
		const fetchResponse = fetch;
		window.fetch = (url, options) => url.endsWith("/rules") ? Promise.reject(new DOMException("", "TimeoutError")) : fetchResponse(url, options);
	}`)
	page.clickLink("alerts")
	page.requirePage("paused-peer", "does not answer within 10 s", strings.TrimPrefix(nodes[2].URL, "http://"))
}
