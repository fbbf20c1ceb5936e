package rules

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestEndsAreResentAfterALabelChange(t *testing.T) {
	f := newFixture(t, formatAlertRule("", "labels: {severity: page}"))
	f.write("load", "a", startTime, 2)
	node := f.startNode()
	node.advance(startTime)
	node.reloadRules(`groups: [{name: b, rules: [{alert: High, expr: load > 5, labels: {severity: ticket}}]}]`)
	node.advance(startTime + pane)
	require.Equal(t, []string{"a from 0", "a from 0 to 1"}, node.dispatchChanges())
	node.advance(startTime + 10*pane)
	require.Equal(t, []string{"a from 0 to 1"}, describeSent(node.dispatch()))
}

func TestRepeatedReloadsKeepAQueuedEnd(t *testing.T) {
	f := newFixture(t, formatAlertRule("", ""))
	node := f.startNode()
	node.runLoads(0, 2)
	require.Equal(t, []string{"a from 0"}, node.dispatchChanges())
	f.setStatus(http.StatusServiceUnavailable)
	node.reloadRules("groups: []")
	node.advance(startTime + pane)
	for _, content := range []string{formatAlertRule("", ""), "groups: []"} {
		node.reloadRules(content)
		node.advance(startTime + pane)
	}
	f.setStatus(http.StatusOK)
	require.Equal(t, []string{"a from 0 to 1"}, node.dispatchChanges())
}

func TestEndOfAReplacedRulePrecedesTheNewStart(t *testing.T) {
	const hostCount = 40
	f := newFixture(t, formatAlertRule("", ""))
	f.writeHosts("load", hostCount, startTime, 2)
	node := f.startNode()
	node.advance(startTime)
	require.Len(t, node.dispatchChanges(), hostCount)
	var refusedCount atomic.Int64
	f.getStatus.Store(new(func(body []byte) int {
		// Only the old rule's notifications have its expression, in their links.
		if strings.Contains(string(body), "%3E+1") && refusedCount.Add(1) <= 2*laneCount {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}))
	node.reloadRules(`groups: [{name: moved, rules: [{alert: High, expr: load > 0}]}]`)
	node.advance(startTime + pane)
	sent := node.dispatchChanges()
	require.Len(t, sent, 2*hostCount)
	for pair := range slices.Chunk(sent, 2) {
		host := strings.Fields(pair[0])[0]
		require.Equal(t, []string{host + " from 0 to 1", host + " from 1"}, pair)
	}
	require.Greater(t, refusedCount.Load(), int64(2*laneCount))
}

func TestReplacedRuleRunsWithItsReplacement(t *testing.T) {
	node := newFixture(t, formatAlertRule("", "")).startNode()
	node.runLoads(0, 2)
	node.reloadRules(`groups: [{name: moved, rules: [{alert: High, expr: other > 0}]}]`)
	rules := node.getRuleSet().allRules
	require.Len(t, rules, 2)
	require.Equal(t, node.getAssignment().getPart(rules[0]), node.getAssignment().getPart(rules[1]))
}

// Host a has the label from its series, so the old and the new rule give it the same alert.
func TestEndsAreResentUnlessTheNewRuleHasTheAlert(t *testing.T) {
	for _, text := range []string{"a", "'{{ print \"a\" }}'"} {
		f := newFixture(t, formatAlertRule("", ""))
		f.Cluster.Append(labels.FromStrings("__name__", "load", "instance", "a", "team", "a"), startTime, 2)
		f.write("load", "b", startTime, 2)
		node := f.startNode()
		node.advance(startTime)
		node.reloadRules(`groups: [{name: b, rules: [{alert: High, expr: load > 1, labels: {team: ` + text + `}}]}]`)
		node.advance(startTime + pane)
		node.dispatchChanges()
		node.advance(startTime + 10*pane)
		require.ElementsMatch(t, []string{"a from 1", "b from 1", "b from 0 to 1"}, describeSent(node.dispatch()))
	}
}

func TestRemovalOfADuplicateRuleEndsNoAlertOfTheOther(t *testing.T) {
	const kept = `{name: new, rules: [{alert: High, expr: load > 2}]}`
	f := newFixture(t, `groups: [{name: old, rules: [{alert: High, expr: load > 1}]}, `+kept+`]`)
	f.write("load", "b", startTime, 2)
	node := f.startNode()
	node.runLoads(0, 3)
	node.dispatchChanges()
	node.reloadRules("groups: [" + kept + "]")
	node.runLoads(1, 3)
	require.Equal(t, []string{"a from 0", "b from 0 to 1"}, node.dispatchChanges())
}

func TestEachOfSeveralReplacedRulesRunsWithItsOwnReplacement(t *testing.T) {
	for _, metrics := range [][2]string{{"b", "a"}, {"c", "d"}} {
		node := newFixture(t, `groups: [{name: old, rules: [{alert: High, expr: a > 1}, {alert: High, expr: b > 1}]}]`).startNode()
		node.runLoads(0, 2)
		node.reloadRules(`groups: [{name: new, rules: [{alert: High, expr: ` + metrics[0] + ` > 2}, {alert: High, expr: ` + metrics[1] + ` > 2}]}]`)
		var actual []string
		for _, removed := range node.getRuleSet().allRules[2:] {
			actual = append(actual, node.getAssignment().getPart(removed).shardKey)
		}
		require.Equal(t, slices.Sorted(slices.Values(metrics[:])), actual)
	}
}
