package guards

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/tenant"
	"panedb/test/harness"
)

func TestRulerRefusesRulesBeyondTheirMemory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "memory-limit": 128 << 20})
	postRules := func(tenantName string, ruleCount int, matcherFormat string) (reply harness.Reply) {
		var group strings.Builder
		group.WriteString("name: g\ninterval: 1h\nrules:\n")
		for index := range ruleCount {
			fmt.Fprintf(&group, "- {alert: Errors%d, expr: 'errors{%s} > 1'}\n", index, fmt.Sprintf(matcherFormat, index))
		}
		harness.WaitUntil(t, func() (err error) {
			reply, err = harness.Send(http.MethodPost, cluster.Nodes[0].URL+api.RulerPath+"/team", group.String(), tenant.Header, tenantName)
			if err == nil && reply.Status == http.StatusServiceUnavailable {
				err = fmt.Errorf("status 503: %s", reply.Body)
			}
			return err
		})
		return reply
	}
	requireRefusal := func(reply harness.Reply) {
		require.Equal(t, http.StatusBadRequest, reply.Status, reply.Body)
		require.Contains(t, reply.Body, "a quarter of --memory-limit")
	}
	const equality, pattern = `pod="service%d"`, `pod=~"service%d-[a-z0-9]{5,63}-[a-z0-9]{5,63}"`
	requireRefusal(postRules("large", 1000, pattern))
	require.Equal(t, http.StatusAccepted, postRules("large", 1000, equality).Status)

	tenantCount, reply := 0, harness.Reply{Status: http.StatusAccepted}
	for ; reply.Status == http.StatusAccepted && tenantCount < 200; tenantCount++ {
		reply = postRules(fmt.Sprint("team-", tenantCount), 6, equality)
	}
	requireRefusal(reply)
	require.Greater(t, tenantCount, 40)
	require.Equal(t, http.StatusAccepted, postRules("team-0", 5, equality).Status, "a change that adds nothing")
}
