package alerting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
)

func TestAlertsAreUnknownUntilTheRuleIsRestored(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	node.Advance(0)
	for _, state := range *node.alertRules.Load() {
		require.False(t, node.describeRule(state).IsStateUnknown, "a cluster without samples has no alerts")
	}
	f.Write("load", "a", startTime, 2)
	node.Advance(startTime)
	node = startNode(f)
	for _, state := range node.evaluator.assignAlertRules() {
		require.True(t, node.describeRule(state).IsStateUnknown)
	}
	require.Len(t, *node.alertRules.Load(), 1)
}

func TestRemovedRuleIsNotReportedAsFailing(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("limit: 1,", ""))
	f.WriteHosts("load", 2, startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	require.Contains(t, node.describeIncompleteness(f.AdvanceClock(maxFailureDuration)), "exceeded limit")
	f.WriteRules("groups: []")
	require.NoError(t, node.Reload(t.Context()))
	node.Advance(startTime + 3*pane)
	require.Empty(t, node.describeIncompleteness(node.GetClock()))
}
