package rules_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/rules"
	"panedb/test/harness"
)

const loadRules = `groups:
- name: load
  rules:
  - record: fleet:load:sum
    expr: sum(load)
  - alert: FleetLoad
    expr: fleet:load:sum > 0
    annotations: {summary: 'on {{ query "count(load)" | first | value }} hosts'}
`

func TestBadFileKeepsTheRunningRules(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	path := harness.WriteFile(t, "rules.yaml", loadRules)
	cluster := harness.StartCluster(t, 3, map[string]any{"rules": path, "partitions": 4})
	harness.Import(t, cluster.Nodes[0].URL, fmt.Sprintf("load{instance=\"a\"} 1 %d\n", time.Now().Add(-time.Minute).UnixMilli()))
	for _, member := range cluster.Nodes {
		harness.WaitUntil(t, func() error {
			var data struct{ Alerts []rules.Alert }
			if harness.GetData(t, member.URL, "/api/v1/alerts", nil, &data); len(data.Alerts) == 0 || data.Alerts[0].Annotations.Get("summary") != "on 1 hosts" {
				return fmt.Errorf("the alerts are %+v", data.Alerts)
			}
			return nil
		})
	}
	reload := func(header ...string) harness.Reply {
		reply, err := harness.Send(http.MethodPost, cluster.Nodes[1].URL+"/-/reload", "", header...)
		require.NoError(t, err)
		return reply
	}
	require.Equal(t, http.StatusUnauthorized, reload().Status)

	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(loadRules, "sum(load)", "sum(load", 1)), 0o600))
	reply := reload("Authorization", "Bearer "+cluster.AdminToken)
	require.Equal(t, http.StatusBadRequest, reply.Status)
	require.Regexp(t, path+":5: .*unclosed left parenthesis", reply.Body)
	require.Equal(t, "firing", waitRule(t, cluster.Nodes[1].URL, "FleetLoad").State)
	for _, arguments := range [][]string{{"check", "rules", path}, {"check", "config", cluster.Nodes[0].ConfigPath()}} {
		output, err := exec.Command(harness.Executable, arguments...).CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, path+":5: .*unclosed left parenthesis", string(output))
	}

	// The rule set is in the cluster's data, so even a restart of all nodes keeps it.
	harness.RestartNodes(t, cluster.Nodes...)
	for _, member := range cluster.Nodes {
		harness.WaitReady(t, member)
		require.Equal(t, "firing", waitRule(t, member.URL, "FleetLoad").State)
		var listed rules.RuleList
		harness.GetData(t, member.URL, "/api/v1/rules", nil, &listed)
		require.NotEmpty(t, listed.LoadErrors)
		require.Regexp(t, path+":5: .*unclosed left parenthesis", listed.LoadErrors[0].Error)
		metrics, err := harness.Send(http.MethodGet, member.URL+"/metrics", "")
		require.NoError(t, err)
		require.Contains(t, metrics.Body, "\npanedb_rule_last_reload_successful 0\n")
	}

	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(loadRules, "FleetLoad", "Renamed", 1)), 0o600))
	require.Equal(t, http.StatusOK, reload("Authorization", "Bearer "+cluster.AdminToken).Status)
	waitRule(t, cluster.Nodes[2].URL, "Renamed")
	require.NotContains(t, listRules(t, cluster.Nodes[2].URL), "FleetLoad")
	output, err := exec.Command(harness.Executable, "check", "config", cluster.Nodes[0].ConfigPath()).CombinedOutput()
	require.NoError(t, err, string(output))
}

// The history crosses the boundary between stored and computed points before and
// after the evaluating node is killed.
func TestRecordingAcrossFailover(t *testing.T) {
	t.Parallel()
	const stepCount = 120
	cluster := harness.StartCluster(t, 3, map[string]any{"rules": harness.WriteFile(t, "rules.yaml", loadRules), "partitions": 4})
	start := (time.Now().UnixMilli()/pane - stepCount - 4) * pane
	importSteps := func(nodeURL string, from, to int64) {
		for step := from; step < to; step++ {
			harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"a\"} %d %d\n", step, start+step*pane))
		}
	}
	waitStored := func(nodeURL string, step int64) {
		harness.WaitUntil(t, func() error {
			if stored := harness.Query(t, nodeURL, "count_over_time(panedb_rule_stored[10m])", start+(step+40)*pane); len(stored) == 0 {
				return fmt.Errorf("step %d is not stored", step)
			}
			return nil
		})
	}
	// Points are stored every 20 steps of the clock, 40 steps behind the watermark. So step 20 is due by step 81.
	importSteps(cluster.Nodes[0].URL, 0, 84)
	waitStored(cluster.Nodes[0].URL, 20)
	victim, survivor := harness.FindNode(t, cluster, waitRule(t, cluster.Nodes[0].URL, "fleet:load:sum").Node), cluster.Nodes[0]
	if victim.Kill(); victim == survivor {
		survivor = cluster.Nodes[1]
	}
	importSteps(survivor.URL, 84, stepCount)
	waitStored(survivor.URL, 70)
	last := start + (stepCount-2)*pane
	harness.Import(t, survivor.URL, fmt.Sprintf("load{instance=\"late\"} 1000 %d\n", last))

	require.Equal(t, map[string]float64{"{}": stepCount - 1}, harness.Query(t, survivor.URL, "count_over_time(fleet:load:sum[1h])", last))
	require.Equal(t, map[string]float64{"{}": (stepCount-1)*(stepCount-2)/2 + 1000}, harness.Query(t, survivor.URL, "sum_over_time(fleet:load:sum[1h])", last))
	var names []string
	harness.GetData(t, survivor.URL, "/api/v1/label/__name__/values", url.Values{"match[]": {`{__name__=~"fleet.*"}`}}, &names)
	require.Equal(t, []string{"fleet:load:sum"}, names)
}
