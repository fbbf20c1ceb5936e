package rules_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules"
	"panedb/internal/syncutil"
	"panedb/test/harness"
)

// The samples of "second" are at every second from %[1]d on, and their value is their time.
const outageRules = `groups:
- name: outage
  rules:
  - alert: Present
    expr: count_over_time(second[5s])
    annotations: {region: '{{ $externalLabels.region }}'}
  - {alert: Absent, expr: 'absent_over_time(second[5s]) and on () vector(time()) > %[1]d'}
  - {alert: EveryOtherPane, expr: 'sum(last_over_time(second[5s])) %% 30 == 0'}
`

// The only node is down for over a pane, and the sender returns over a pane after the restart.
func TestOutageChangesNoNotification(t *testing.T) {
	t.Parallel()
	manager, start := startAlertmanager(t), time.Now().Unix()-30
	cluster := harness.StartCluster(t, 1, map[string]any{
		"rules": harness.WriteFile(t, "rules.yaml", fmt.Sprintf(outageRules, start)), "alertmanager-url": manager.proxyURL,
		"external-label": []string{"region=north"}, "partitions": 4,
	})
	server := cluster.Nodes[0]
	var isPaused atomic.Bool
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		for next := start; syncutil.Sleep(t.Context(), 500*time.Millisecond); {
			var backlog strings.Builder
			now := time.Now().Unix()
			for second := next; second <= now && !isPaused.Load(); second++ {
				fmt.Fprintf(&backlog, "second{job=\"clock\",instance=\"a\"} %d %d000\n", second, second)
			}
			reply, err := harness.Send(http.MethodPost, server.URL+"/api/v1/import/prometheus", backlog.String())
			if err == nil && reply.Status == http.StatusNoContent && backlog.Len() > 0 {
				next = now + 1
			}
		}
	})
	present := manager.waitActive(t, "Present", 1)[0]
	require.Equal(t, model.LabelSet{"alertname": "Present", "job": "clock", "instance": "a", "region": "north"}, present.Labels)
	require.Equal(t, model.LabelSet{"region": "north"}, present.Annotations)
	require.Contains(t, harness.SendUntilAvailable(t, http.MethodGet, present.GeneratorURL, "").Header.Get("Content-Type"), "text/html")

	server.Kill()
	isPaused.Store(true)
	killedAt := time.Now().UnixMilli()
	time.Sleep(time.Duration(pane) * time.Millisecond)
	require.NoError(t, server.Start())
	harness.WaitReady(t, server)
	time.Sleep(time.Duration(pane) * time.Millisecond)
	isPaused.Store(false)

	end := time.Now().UnixMilli()
	harness.WaitUntil(t, func() error {
		ends := map[int64]bool{}
		for _, sent := range manager.listNotifications(t) {
			require.NotEqual(t, "Absent", sent.Name())
			if sent.isResolved() && sent.Name() != rules.IncompleteAlertName {
				require.Equal(t, "EveryOtherPane", sent.Name())
				require.Equal(t, pane, sent.EndsAt.Sub(sent.StartsAt).Milliseconds())
				ends[sent.EndsAt.UnixMilli()] = true
			}
		}
		for step := killedAt/(2*pane)*(2*pane) + 3*pane; step <= end+pane; step += 2 * pane {
			if !ends[step] {
				return fmt.Errorf("no alert has ended at %d", step)
			}
		}
		return nil
	})
}

// The alert ends and starts again in every pane, so a node that continued from its own
// state after the pause would send the ends of earlier panes.
func TestPausedEvaluatorSendsNothingOld(t *testing.T) {
	t.Parallel()
	manager := startAlertmanager(t)
	cluster := harness.StartCluster(t, 3, map[string]any{
		"rules":            harness.WriteFile(t, "rules.yaml", "groups: [{name: a, interval: 5s, rules: [{alert: Flapping, expr: vector(time()) % 15 != 5}]}]"),
		"alertmanager-url": manager.proxyURL, "partitions": 4,
	})
	harness.Import(t, cluster.Nodes[0].URL, "up 1\n")
	victim := findNode(t, cluster, waitRule(t, cluster.Nodes[0].URL, "Flapping").Node)
	waitForStartAfter := func(after int64) (start int64) {
		harness.WaitUntil(t, func() error {
			for _, sent := range manager.listNotifications(t) {
				if sent.Name() == "Flapping" {
					start = max(start, sent.StartsAt.UnixMilli())
				}
			}
			if start <= after {
				return fmt.Errorf("the last start is at %d, expected one after %d", start, after)
			}
			return nil
		})
		return start
	}
	waitForStartAfter(0)
	victim.Signal(syscall.SIGSTOP)
	pausedStart := waitForStartAfter(0)
	resumedStart := waitForStartAfter(waitForStartAfter(pausedStart))
	sentCount := len(manager.listNotifications(t))
	victim.Signal(syscall.SIGCONT)
	waitForStartAfter(resumedStart)
	for _, sent := range manager.listNotifications(t)[sentCount:] {
		require.False(t, sent.Name() == "Flapping" && sent.StartsAt.UnixMilli() <= pausedStart, "%+v", sent)
	}
}

func TestFiringAlertOutlastsTwoHoursWithoutAnyNode(t *testing.T) {
	t.Parallel()
	manager := startAlertmanager(t)
	path := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Missing, expr: absent(missing)}, {alert: Watchdog, expr: vector(1)}]}]")
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": path, "alertmanager-url": manager.proxyURL})
	harness.Import(t, cluster.URLs()[0], "load 1\n")
	const outageDuration = 2 * time.Hour
	for name, outlastsOutage := range map[string]bool{"Missing": true, "Watchdog": false} {
		require.Equal(t, outlastsOutage, time.Until(manager.waitActive(t, name, 1)[0].EndsAt) > outageDuration, name)
	}
}
