package rules_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/test/harness"
)

// Nothing predicts the series of the backlog, so all rules have confirmed its steps without them.
func TestReadersOnOtherNodesPageOnlyForCorrectedAlerts(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	for name, killedRule := range map[string]string{"no fault": "", "killed prerequisite": "High", "killed reader": "Busy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkReaderNotifications(t, killedRule)
		})
	}
}

// checkReaderNotifications kills the node of killedRule, unless that is empty, while a notification of Busy is deferred.
func checkReaderNotifications(t *testing.T, killedRule string) {
	manager := startAlertmanager(t)
	path := harness.WriteFile(t, "rules.yaml", `groups: [{name: g, rules: [
		{alert: High, expr: load > 1},
		{alert: Busy, expr: 'busy > 1 unless on (instance) ALERTS{alertname="High"}'},
		{alert: Own, expr: 'heat > 7 or heat > 2 and on (instance) ALERTS{alertname="Own"}'}]}]`)
	cluster := harness.StartCluster(t, 3, map[string]any{"rules": path, "partitions": 4, "alertmanager-url": manager.proxyURL})
	nodeURL := cluster.Nodes[0].URL
	start := time.Now().UnixMilli()/pane*pane - 12*pane
	importSteps := func(first, end int, valuesBySeries map[string]string) {
		var lines strings.Builder
		for step := first; step < end; step++ {
			for series, values := range valuesBySeries {
				fmt.Fprintf(&lines, "%s %c %d\n", series, values[step], start+int64(step)*pane)
			}
		}
		harness.Import(t, nodeURL, lines.String())
	}
	current := map[string]string{`other{instance="current"}`: "0000000000000"}
	importSteps(0, 3, current)
	require.NotEqual(t, waitRule(t, nodeURL, "High").Node, waitRule(t, nodeURL, "Busy").Node)
	waitRule(t, nodeURL, "Own")
	importSteps(3, 13, current)
	harness.WaitUntil(t, func() error {
		if count := len(harness.Query(t, nodeURL, `max by (panedb_rule) (timestamp(panedb_rule_evaluated)) >= `+fmt.Sprint((start+11*pane)/1000), time.Now().UnixMilli()-pane)); count < 3 {
			return fmt.Errorf("%d of 3 rules have written step 11", count)
		}
		return nil
	})
	load := map[string]string{`load{instance="suppressed"}`: "0000555000000"}
	backlog := map[string]string{`busy{instance="suppressed"}`: "0000555000000", `busy{instance="paged"}`: "0000555000000", `heat{instance="latched"}`: "0000955550000"}
	if killedRule == "" {
		maps.Copy(backlog, load)
		importSteps(0, 13, backlog)
	} else {
		victimID := waitRule(t, nodeURL, killedRule).Node
		victim := harness.FindNode(t, cluster, victimID)
		nodeURL = cluster.Nodes[(slices.Index(cluster.Nodes, victim)+1)%3].URL
		importSteps(0, 2, load)
		importSteps(0, 13, backlog)
		harness.WaitUntil(t, func() error { // Both alerts of Busy complete their rounds together.
			if !slices.ContainsFunc(manager.listNotifications(t), func(sent notification) bool { return sent.Labels["instance"] == "paged" }) {
				return errors.New("instance paged has no notification")
			}
			return nil
		})
		victim.Kill()
		nextStepTime := time.Now().UnixMilli() + pane
		harness.WaitUntil(t, func() error {
			if rule := listRules(t, nodeURL)[killedRule]; rule.Node == victimID || time.Now().UnixMilli() < nextStepTime {
				return fmt.Errorf("rule %s has not been on a live node at %d: %+v", killedRule, nextStepTime, rule)
			}
			return nil
		})
		importSteps(2, 13, load)
	}

	expected := []string{"Busy paged from 4", "Busy paged from 4 to 7", "High suppressed from 4", "High suppressed from 4 to 7", "Own latched from 4", "Own latched from 4 to 9"}
	received := map[string]bool{}
	harness.WaitUntil(t, func() error {
		for _, sent := range manager.listNotifications(t) {
			text := fmt.Sprintf("%s %s from %d", sent.Name(), sent.Labels["instance"], (sent.StartsAt.UnixMilli()-start)/pane)
			if sent.isResolved() {
				text += fmt.Sprint(" to ", (sent.EndsAt.UnixMilli()-start)/pane)
			}
			if sent.Labels["instance"] != "" {
				received[text] = true
			}
		}
		if slices.ContainsFunc(expected, func(text string) bool { return !received[text] }) {
			return fmt.Errorf("the notifications are %v, expected %v", received, expected)
		}
		return nil
	})
	require.Equal(t, expected, slices.Sorted(maps.Keys(received)))
}
