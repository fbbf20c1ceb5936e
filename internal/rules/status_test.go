package rules

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertsAreUnknownUntilTheRuleIsRestored(t *testing.T) {
	f := newFixture(t, formatAlertRule("", ""))
	node := f.startNode()
	node.advance(0)
	for _, state := range *node.alertRules.Load() {
		require.False(t, node.describeRule(state).IsStateUnknown, "a cluster without samples has no alerts")
	}
	f.write("load", "a", startTime, 2)
	node.advance(startTime)
	node = f.startNode()
	for _, state := range node.evaluator.assignAlertRules() {
		groups := appendRuleStatus(nil, state.rule, 1, node.describeRule(state))
		require.True(t, groups[0].Rules[0].IsStateUnknown)
		require.Equal(t, unknownState, groups[0].Rules[0].State)
	}
	require.Len(t, *node.alertRules.Load(), 1)
}

func TestRemovedRuleIsNotReportedAsFailing(t *testing.T) {
	f := newFixture(t, formatAlertRule("limit: 1,", ""))
	f.writeHosts("load", 2, startTime, 2)
	node := f.startNode()
	node.advance(startTime)
	require.Contains(t, node.describeIncompleteness(f.advanceClock(maxFailureDuration)), "exceeded limit")
	f.writeRules("groups: []")
	require.NoError(t, node.Reload(t.Context()))
	node.advance(startTime + 3*pane)
	require.Empty(t, node.describeIncompleteness(node.getClock()))
}

func TestReloadKeepsTheRulesOfAMissingDirectory(t *testing.T) {
	f, mounted := newFixture(t, "groups: []"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(mounted, "a.yaml"), []byte(formatAlertRule("", "")), 0o600))
	node := f.startNodeWith(t.TempDir(), f.path, filepath.Join(mounted, "*.yaml"))
	require.NoError(t, os.RemoveAll(mounted))
	require.ErrorIs(t, node.Reload(t.Context()), ErrInvalidRules)
	require.Len(t, node.getRuleSet().rules, 1)
}
