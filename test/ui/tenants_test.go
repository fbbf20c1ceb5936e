package ui

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/test/harness"
)

// startClusterWithTenants returns the URL of a node in which the tenants red and blue each have one series.
func startClusterWithTenants(t *testing.T) string {
	nodeURL, timestamp := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL, time.Now().Add(-30*time.Second).UnixMilli()
	for _, name := range []string{"red", "blue"} {
		reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/import/prometheus", fmt.Sprintf("up{job=\"%s-job\"} 1 %d\n", name, timestamp), tenant.Header, name)
		require.NoError(t, err)
		require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	}
	harness.Query(t, nodeURL, "up", timestamp)
	return nodeURL
}

func TestPagesShowTheChosenTenant(t *testing.T) {
	t.Parallel()
	page, nodeURL := startBrowser(t), startClusterWithTenants(t)
	page.navigate(nodeURL + "/#tenants")
	page.requirePage("tenants", "red", "blue", "anonymous")
	for name, expected := range map[string]string{"query?query=up": "red-job", "cardinality": "red-job", "producers": "Lagging", "placement": "Placement", "tenants": "Usage by tenant"} {
		page.navigate(nodeURL + "/?tenant=red#" + name)
		page.requirePage("tenant", expected)
		require.NotContains(t, page.evaluate(`document.body.innerText`), "blue", name)
	}
}

func TestBackShowsTheTenantOfItsAddress(t *testing.T) {
	t.Parallel()
	page, nodeURL := startBrowser(t), startClusterWithTenants(t)
	for _, name := range []string{"red", "blue"} {
		page.navigate(nodeURL + "/?tenant=" + name + "#cardinality")
		page.waitForText(name + "-job")
		// A page with a lock is loaded again, and not resumed, as is any page after a few minutes.
		page.evaluate(`navigator.locks.request(location.href, () => new Promise(() => {})), addEventListener("unload", () => {})`)
	}
	page.navigateByScript(`history.back()`, "?tenant=red")
	page.waitForText("-job")
	require.NotContains(t, page.evaluate(`document.body.innerText`), "blue")
	page.requirePage("back", "red-job")
}

func TestTenantFieldNamesTheTenantOfThePageAfterBack(t *testing.T) {
	t.Parallel()
	page, nodeURL := startBrowser(t), startClusterWithTenants(t)
	page.navigate(nodeURL + "/?tenant=red#query?query=up")
	page.waitForText("red-job")
	page.replaceText(`document.querySelector("#tenant")`, "blue")
	page.navigateByScript(`document.querySelector("#tenant").blur()`, "?tenant=blue")
	page.waitForText("blue-job")
	page.navigateByScript(`history.back()`, "?tenant=red")
	page.waitForText("red-job")
	page.waitForValue(`document.querySelector("#tenant").value`, "red")
}

func TestCompletionUsesTheChosenTenant(t *testing.T) {
	t.Parallel()
	page, nodeURL := startBrowser(t), startClusterWithTenants(t)
	page.navigate(nodeURL + "/?tenant=red#query")
	const editor = `document.querySelector(".editor")?.shadowRoot`
	page.waitForValue(`Boolean(`+editor+`)`, "true")
	page.replaceText(editor+`.querySelector(".cm-content")`, `up{job="r`)
	page.waitForValue(editor+`.querySelector(".cm-completionLabel")?.innerText`, "red-job")
}

func TestProducersPageCountsOnlyItsTenant(t *testing.T) {
	t.Parallel()
	page, nodeURL := startBrowser(t), startClusterWithTenants(t)
	page.navigate(nodeURL + "/?tenant=red#producers")
	page.waitForValue(`/Producers\s+1\s+Lagging\s+\d\s+Silent\s+0/.test(document.querySelector("main")?.innerText)`, "true")
	page.navigate(nodeURL + "/#producers")
	page.waitForValue(`location.search`, "")
	page.waitForText("Silent")
	require.Regexp(t, `Producers\s+0\s+Lagging\s+0\s+Silent\s+0`, page.evaluate(`document.querySelector("main").innerText`))
}

func TestClusterPageDoesNotSignATenantOut(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	nodeURL := harness.StartCluster(t, 1, map[string]any{
		"partitions": 2, "runtime-config": harness.WriteFile(t, "runtime.yaml", "overrides: {red: {read_tokens: [red-token]}}"),
		"read-token-file": harness.WriteFile(t, "read", "read"), "write-token-file": harness.WriteFile(t, "write", "write"),
	}).Nodes[0].URL
	// The browser keeps the password of the first address, as after its dialog.
	page.navigate(strings.Replace(nodeURL, "//", "//user:red-token@", 1) + "/?tenant=red#alerts")
	page.waitForText("Cardinality")
	page.navigate(nodeURL + "/?tenant=red&reopened#cluster")
	page.waitForText("requires the read token")
	page.clickLink("tenants")
	page.requirePage("signed-in", "Usage by tenant")
}
