package lifecycle

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// Alertmanager is down while two nodes upgrade and go back, so the previous release must send what this one has saved.
func TestUndeliveredNotificationsSurviveARollback(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const ruleCount, pane = 6, topology.PaneWidth
	start := time.Now().Add(-20*time.Minute).UnixMilli() / pane * pane
	var isWorking atomic.Bool
	var received sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []model.Alert
		if !isWorking.Load() || json.NewDecoder(r.Body).Decode(&alerts) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		for _, posted := range alerts {
			alert, err := harness.RestoreTrueTimes(posted, time.Now().Add(time.Second))
			if assert.NoError(t, err) && alert.Labels["instance"] != "" {
				received.Store(fmt.Sprint(alert.Name(), " from ", (alert.StartsAt.UnixMilli()-start)/pane, " to ", min(9, (alert.EndsAt.UnixMilli()-start)/pane)), true)
			}
		}
	}))
	t.Cleanup(receiver.Close)
	ruleFile, previous := "groups:\n- name: g\n  rules:\n", buildRelease(t, previousRelease)
	var expected []any
	for index := range ruleCount {
		ruleFile += fmt.Sprintf("  - {alert: R%d, expr: metric%[1]d == 1}\n", index)
		expected = append(expected, fmt.Sprintf("R%d from 3 to 9", index), fmt.Sprintf("R%d from 3 to 5", index))
	}
	cluster := harness.StartClusterOf(t, previous, 3, map[string]any{"partitions": 4, "rules": harness.WriteFile(t, "rules.yaml", ruleFile), "alertmanager-url": receiver.URL})
	importValues := func(firstStep int64, values ...int) {
		var lines strings.Builder
		for i, value := range values {
			for index := range ruleCount {
				fmt.Fprintf(&lines, "metric%d{instance=\"a\"} %d %d\n", index, value, start+(firstStep+int64(i))*pane)
			}
		}
		harness.Import(t, cluster.Nodes[2].URL, lines.String())
	}
	restartTwoNodes := func(executable string) {
		for _, member := range cluster.Nodes[:2] {
			restartWith(t, member, executable)
			harness.WaitReady(t, member)
		}
	}
	waitForEachRule := func(expression string, step int64) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			parameters := url.Values{"query": {expression}, "time": {fmt.Sprint((start + step*pane) / 1000)}}
			reply, err := harness.Send(http.MethodGet, cluster.Nodes[2].URL+"/api/v1/query?"+parameters.Encode(), "")
			require.NoError(collector, err)
			assert.Equal(collector, ruleCount, strings.Count(reply.Body, `"metric"`), "step %d: %s", step, reply.Body)
		}, 4*time.Minute, 200*time.Millisecond)
	}

	restartTwoNodes(harness.Executable)
	importValues(0, 0, 0, 0)
	waitForEachRule("timestamp(panedb_rule_evaluated) == time()", 2)
	importValues(3, 1, 1, 0, 0, 0, 0)
	waitForEachRule("ALERTS offset 15s unless ALERTS", 5) // A batch of steps has a marker only at its last.
	restartTwoNodes(previous)
	isWorking.Store(true)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.ElementsMatch(collector, expected, slices.Collect(maps.Keys(maps.Collect(received.Range))))
	}, 2*time.Minute, 200*time.Millisecond)
}
