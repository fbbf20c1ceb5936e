package ui

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/tenant"
	"panedb/test/harness"
)

func TestPagesShowTheChosenTenant(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	page := startBrowser(t)
	nodeURL, timestamp := harness.StartCluster(t, 1, map[string]any{"partitions": 2}).Nodes[0].URL, time.Now().Add(-30*time.Second).UnixMilli()
	for _, name := range []string{"red", "blue"} {
		reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/import/prometheus", fmt.Sprintf("up{job=\"%s-job\"} 1 %d\n", name, timestamp), tenant.Header, name)
		require.NoError(t, err)
		require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	}
	harness.Query(t, nodeURL, "up", timestamp)
	page.navigate(nodeURL + "/#tenants")
	page.requirePage("tenants", "red", "blue", "anonymous")
	for name, expected := range map[string]string{"query?query=up": "red-job", "cardinality": "red-job", "producers": "Lagging", "placement": "Placement", "tenants": "Usage by tenant"} {
		page.navigate(nodeURL + "/?tenant=red#" + name)
		page.requirePage("tenant", expected)
		require.NotContains(t, page.evaluate(`document.body.innerText`), "blue", name)
	}
}
