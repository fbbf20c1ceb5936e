package rules_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/test/harness"
)

// A limit: until its backlog arrives, a host that is late looks like one that has ended without a stale marker.
// The alert of the first must not resolve, so that of the second resolves only once no sample can change its end.
func TestAlertOfASilentHostEndsAfterTheLatenessWindowWithItsTrueTime(t *testing.T) {
	if testing.Short() {
		t.Skip("the lateness window ends after 2 minutes")
	}
	t.Parallel()
	manager := startAlertmanager(t)
	path := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: High, expr: 'max_over_time(load[30s]) > 0'}]}]")
	nodeURL := harness.StartCluster(t, 1, map[string]any{"rules": path, "partitions": 2, "alertmanager-url": manager.proxyURL}).Nodes[0].URL
	start := time.Now().UnixMilli()/pane*pane - 36*pane
	// The samples of a host end before its step. Those of the current hosts reach 9 minutes into the future.
	const endedStep, lateStep, stepCount = 3, 16, 72
	importHost := func(lines *strings.Builder, instance string, value int, first, end int64) {
		for step := first; step < end; step++ {
			fmt.Fprintf(lines, "load{instance=%q} %d %d\n", instance, value, start+step*pane)
		}
	}
	importSteps := func(first, end int64) {
		var lines strings.Builder
		for _, instance := range []string{"a", "b", "c", "d", "e", "f"} {
			importHost(&lines, instance, 0, first, end)
		}
		importHost(&lines, "ended", 1, first, min(end, endedStep))
		importHost(&lines, "late", 1, first, min(end, lateStep))
		harness.Import(t, nodeURL, lines.String())
	}
	importSteps(0, endedStep)
	waitRule(t, nodeURL, "High")
	importSteps(endedStep, stepCount)

	listEnds := func() []notification {
		return slices.DeleteFunc(manager.listNotifications(t), func(sent notification) bool { return sent.Name() != "High" || !sent.isResolved() })
	}
	trueEnd := time.UnixMilli(start + (endedStep+1)*pane)
	settledAt := trueEnd.Add(time.Duration(topology.MaxLateness) * time.Millisecond)
	time.Sleep(time.Until(settledAt))
	harness.WaitUntil(t, func() error {
		if len(listEnds()) == 0 {
			return errors.New("no alert has ended")
		}
		return nil
	})
	var backlog strings.Builder
	importHost(&backlog, "late", 1, lateStep, stepCount)
	harness.Import(t, nodeURL, backlog.String())
	harness.WaitUntil(t, func() error {
		if rows := harness.Query(t, nodeURL, `ALERTS{instance="late",alertstate="firing"}`, settledAt.UnixMilli()); len(rows) == 0 {
			return errors.New("the backlog has not continued the firing")
		}
		return nil
	})

	for _, end := range listEnds() {
		require.EqualValues(t, "ended", end.Labels["instance"])
		require.Equal(t, trueEnd.UnixMilli(), end.EndsAt.UnixMilli())
		require.False(t, end.acceptedAt.Before(settledAt.Add(-maxClockError)), "the end was sent at %s, before %s", end.acceptedAt, settledAt)
	}
}
