package alerting

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
)

// formatInhibitedRules returns a group with settings, in which Inhibited never has an alert and Escalated has those of Source.
func formatInhibitedRules(settings string) string {
	return `groups: [{name: a, ` + settings + `, rules: [{alert: Source, expr: load > 1},
		{alert: Inhibited, expr: 'load > 1 unless on () ALERTS{alertname="Source"}'},
		{alert: Escalated, expr: 'load > 1 and on () ALERTS{alertname="Source"}'}]}]`
}

// holdSpikeAcrossReload returns the names of the alerts of a spike, whose producer is behind until
// after a reload to ruleFile. With isMinority, other producers are current.
func (n *testNode) holdSpikeAcrossReload(ruleFile string, isMinority bool) (alertNames []string) {
	for step := range int64(20) {
		if isMinority {
			n.WriteHosts("load", 20, startTime+step*pane, 0)
		}
		if step == 6 {
			require.Empty(n.T, n.dispatch())
			n.ReloadRules(ruleFile)
			for index, load := range []float64{0, 5, 0} {
				n.Write("load", "a", startTime+int64(3+index)*pane, load)
			}
		}
		if step < 3 || step >= 6 {
			n.Write("load", "a", startTime+step*pane, 0)
		}
		n.Advance(startTime + step*pane)
	}
	for _, sent := range n.dispatch() {
		alertNames = append(alertNames, sent.Labels.Get("alertname"))
	}
	return slices.Compact(alertNames)
}

func TestReaderWaitsForTheHeldStepsOfARevision(t *testing.T) {
	for _, settings := range []string{"interval: 15s", "interval: 1m"} {
		for _, isMinority := range []bool{false, true} {
			t.Run(fmt.Sprint(settings, ", isMinority=", isMinority), func(t *testing.T) {
				node := startNode(rulestest.NewFixture(t, formatInhibitedRules("interval: 15s")))
				require.Equal(t, []string{"Escalated", "Source"}, node.holdSpikeAcrossReload(formatInhibitedRules(settings), isMinority))
			})
		}
	}
}

func TestReaderDoesNotWaitForAnAbandonedRevision(t *testing.T) {
	const rules = `groups: [{name: a, interval: %s, rules: [{alert: Source, expr: load > 9}]},
		{name: b, rules: [{alert: Reader, expr: 'load > 1 unless on () ALERTS{alertname="Source"}'}]}]`
	f := rulestest.NewFixture(t, fmt.Sprintf(rules, "15s"))
	node := startNode(f)
	node.RunLoads(0, 0, 0, 0)
	node.Engine = refusingEngine{node.Queries, "> 9", new(summary.ErrIncomplete.Errorf("partition 3 has no replica"))}
	node.RunLoads(3, 0, 0, 0)
	node.ReloadRules(fmt.Sprintf(rules, "1h"))
	node.RunLoads(6, make([]float64, ruleset.MaxReplacementDelay/pane)...)
	node.Engine = node.Queries
	node.RunLoads(26, 5)
	require.Equal(t, []string{"a from 26"}, node.dispatchChanges())
}

func TestRemovedRulesThatReadEachOtherDoNotDeadlock(t *testing.T) {
	const first, second = `{alert: First, expr: 'load > 1 or ALERTS{alertname="Second"} > 1'}`, `{alert: Second, expr: 'load > 1 or ALERTS{alertname="First"} > 1'}`
	const rules = `groups: [{name: a, rules: [%s]}]`
	for _, remaining := range []string{"", first, second} {
		node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, first+", "+second)))
		require.Equal(t, []string{"First", "Second"}, node.holdSpikeAcrossReload(fmt.Sprintf(rules, remaining), false), remaining)
	}
}

func TestRemovedRuleDelaysNoLaterStepOfItsReader(t *testing.T) {
	const rules = `groups: [{name: a, rules: [%s{alert: Reader, expr: 'load > 1 unless on () ALERTS{alertname="Source"}'}]}]`
	f := rulestest.NewFixture(t, fmt.Sprintf(rules, "{alert: Source, expr: load > 9}, "))
	node := startNode(f)
	node.RunLoads(0, 0, 0, 0)
	node.ReloadRules(fmt.Sprintf(rules, ""))
	node.RunLoads(3, 5)
	require.Equal(t, []string{"a from 3"}, node.dispatchChanges())
	node = restoreNode(f)
	node.RunLoads(4, 0)
	require.Contains(t, node.dispatchChanges(), "a from 3 to 4")
}

func TestReaderWaitsForARemovedRule(t *testing.T) {
	rules := formatInhibitedRules("interval: 15s")
	withoutSource := strings.Replace(rules, "{alert: Source, expr: load > 1},", "", 1)
	require.Equal(t, []string{"Escalated", "Source"}, startNode(rulestest.NewFixture(t, rules)).holdSpikeAcrossReload(withoutSource, false))
}

// The reload changes which rule sees the same step of the other, while both await a host.
func TestRulesThatReadEachOtherStopWaitingAfterAReloadChangesTheirOrder(t *testing.T) {
	const first, second = `{alert: First, expr: 'load > 1 or ALERTS{alertname="Second"} > 1'}`, `{alert: Second, expr: 'load > 1 or ALERTS{alertname="First"} > 1'}`
	const rules = `groups: [{name: a, rules: [%s]}]`
	for name, versions := range map[string][2]string{
		"swapped":           {first + ", " + second, second + ", " + first},
		"first is removed":  {first + ", " + second, second},
		"second is removed": {first + ", " + second, first},
		"reader changes":    {"{alert: First, expr: load > 1}, " + second, "{alert: Second, expr: load > 1}, " + first},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, versions[0])))
			node.RunLoads(0, 0, 0, 0)
			for step := int64(3); step < 7; step++ {
				if step == 5 {
					node.ReloadRules(fmt.Sprintf(rules, versions[1]))
				}
				node.Advance(startTime + step*pane)
			}
			for index, load := range []float64{0, 5, 0, 0} {
				node.Write("load", "a", startTime+int64(3+index)*pane, load)
			}
			node.RunLoads(7, 0, 0)
			var alertNames []string
			for _, sent := range node.dispatch() {
				alertNames = append(alertNames, sent.Labels.Get("alertname"))
			}
			require.Equal(t, []string{"First", "Second"}, slices.Compact(alertNames))
		})
	}
}
