package recording

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

func TestRestoreOfAnOldBackupHoldsTheNamesWhoseWindowsReachIt(t *testing.T) {
	const backupEnd = startTime - 240*pane
	const rules = `{record: long, expr: 'sum(sum_over_time(load[6h]))'}, {record: reader, expr: long * 2}, {record: short, expr: sum(load)},
		{record: unrelated, expr: 'sum(sum_over_time(other[6h])) or vector(0)'}`
	for _, isLoadedLater := range []bool{false, true} {
		const ruleFile = "groups: [{name: g, rules: [" + rules + "]}]"
		node := startNode(rulestest.NewFixture(t, map[bool]string{false: ruleFile, true: "groups: []"}[isLoadedLater]))
		node.WriteSteps(0, 8)
		_, err := node.BeginRestore(t.Context(), Restore{ID: 1, NewestTime: backupEnd, Labels: ruleeval.RestoredLabels{"__name__": {"load"}}})
		require.NoError(t, err)
		node.ReloadRules(ruleFile)
		node.AppendWithFlags(labels.FromStrings("__name__", "load"), backupEnd-pane, 100, store.BypassLateness|store.Imported)
		for step := int64(9); step < 100; step++ {
			node.WriteSteps(step, step)
			require.NoError(t, node.RenewRestore(t.Context(), 1))
		}
		require.Greater(t, min(node.getStoredTime("short"), node.getStoredTime("unrelated")), startTime+20*pane)
		node.AppendWithFlags(labels.FromStrings("__name__", "load"), backupEnd, 1000, store.BypassLateness|store.Imported)
		require.NoError(t, node.FinishRestore(t.Context(), 1))
		node.WriteSteps(100, 120)
		require.Greater(t, min(node.getStoredTime("long"), node.getStoredTime("reader")), startTime+20*pane)
		require.Equal(t, []float64{1111}, node.QueryAt("long", startTime+10*pane))
		require.Equal(t, []float64{2222}, node.QueryAt("reader", startTime+10*pane))
	}
}

func TestBackupFollowsADeletionThroughAnAlertRule(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, rules: [{alert: Up, expr: load > 0}, {record: r, expr: count by (instance) (ALERTS)}]}]`))
	node.WriteSteps(0, 8)
	age, isRead := findReadAge(node.GetRuleSet().Recordings["r"].Rules, [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "load")}})
	require.Equal(t, []any{int64(600_000), true}, []any{age, isRead})
}
