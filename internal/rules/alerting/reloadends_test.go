package alerting

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func TestEndsAreResentAfterALabelChange(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "labels: {severity: page}"))
	f.Write("load", "a", startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	node.ReloadRules(`groups: [{name: b, rules: [{alert: High, expr: load > 5, labels: {severity: ticket}}]}]`)
	node.Advance(startTime + pane)
	require.Equal(t, []string{"a from 0", "a from 0 to 1"}, node.dispatchChanges())
	node.Advance(startTime + 10*pane)
	require.Equal(t, []string{"a from 0 to 1"}, describeSent(node.dispatch()))
}

func TestRepeatedReloadsKeepAQueuedEnd(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	node.RunLoads(0, 2)
	require.Equal(t, []string{"a from 0"}, node.dispatchChanges())
	f.SetStatus(http.StatusServiceUnavailable)
	node.ReloadRules("groups: []")
	node.Advance(startTime + pane)
	for _, content := range []string{rulestest.FormatAlertRule("", ""), "groups: []"} {
		node.ReloadRules(content)
		node.Advance(startTime + pane)
	}
	f.SetStatus(http.StatusOK)
	require.Equal(t, []string{"a from 0 to 1"}, node.dispatchChanges())
}

func TestEndOfAReplacedRulePrecedesTheNewStart(t *testing.T) {
	const hostCount, refusalCount = 40, 3
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	f.WriteHosts("load", hostCount, startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	require.Len(t, node.dispatchChanges(), hostCount)
	var refusedCount atomic.Int64
	f.GetStatus.Store(new(func(body []byte) int {
		// Only the old rule's notifications have its expression, in their links.
		if strings.Contains(string(body), "%3E+1") && refusedCount.Add(1) <= refusalCount {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}))
	node.ReloadRules(`groups: [{name: moved, rules: [{alert: High, expr: load > 0}]}]`)
	node.Advance(startTime + pane)
	sent := node.dispatchChanges()
	require.Len(t, sent, 2*hostCount)
	for pair := range slices.Chunk(sent, 2) {
		host := strings.Fields(pair[0])[0]
		require.Equal(t, []string{host + " from 0 to 1", host + " from 1"}, pair)
	}
	require.Greater(t, refusedCount.Load(), int64(refusalCount))
}

func TestReplacedRuleRunsWithItsReplacement(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, rulestest.FormatAlertRule("", "")))
	node.RunLoads(0, 2)
	node.ReloadRules(`groups: [{name: moved, rules: [{alert: High, expr: other > 0}]}]`)
	rules := node.GetRuleSet().AllRules
	require.Len(t, rules, 2)
	require.Equal(t, node.GetAssignment().GetPart(rules[0]), node.GetAssignment().GetPart(rules[1]))
}

// Host a has the label from its series, so the old and the new rule give it the same alert.
func TestEndsAreResentUnlessTheNewRuleHasTheAlert(t *testing.T) {
	for _, text := range []string{"a", "'{{ print \"a\" }}'"} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
		f.Cluster.Append(labels.FromStrings("__name__", "load", "instance", "a", "team", "a"), startTime, 2)
		f.Write("load", "b", startTime, 2)
		node := startNode(f)
		node.Advance(startTime)
		node.ReloadRules(`groups: [{name: b, rules: [{alert: High, expr: load > 1, labels: {team: ` + text + `}}]}]`)
		node.Advance(startTime + pane)
		node.dispatchChanges()
		node.Advance(startTime + 10*pane)
		require.ElementsMatch(t, []string{"a from 1", "b from 1", "b from 0 to 1"}, describeSent(node.dispatch()))
	}
}

func TestRemovalOfADuplicateRuleEndsNoAlertOfTheOther(t *testing.T) {
	const kept = `{name: new, rules: [{alert: High, expr: load > 2}]}`
	f := rulestest.NewFixture(t, `groups: [{name: old, rules: [{alert: High, expr: load > 1}]}, `+kept+`]`)
	f.Write("load", "b", startTime, 2)
	node := startNode(f)
	node.RunLoads(0, 3)
	node.dispatchChanges()
	node.ReloadRules("groups: [" + kept + "]")
	node.RunLoads(1, 3)
	require.Equal(t, []string{"a from 0", "b from 0 to 1"}, node.dispatchChanges())
}

func TestEachOfSeveralReplacedRulesRunsWithItsOwnReplacement(t *testing.T) {
	for _, metrics := range [][2]string{{"b", "a"}, {"c", "d"}} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: old, rules: [{alert: High, expr: a > 1}, {alert: High, expr: b > 1}]}]`))
		node.Map().ClusterVersion = topology.ClusterVersion2 // Later, rules with equal labels run together.
		node.RunLoads(0, 2)
		node.ReloadRules(`groups: [{name: new, rules: [{alert: High, expr: ` + metrics[0] + ` > 2}, {alert: High, expr: ` + metrics[1] + ` > 2}]}]`)
		var actual []string
		for _, removed := range node.GetRuleSet().AllRules[2:] {
			actual = append(actual, node.GetAssignment().GetPart(removed).ShardKey)
		}
		require.Equal(t, slices.Sorted(slices.Values(metrics[:])), actual)
	}
}
