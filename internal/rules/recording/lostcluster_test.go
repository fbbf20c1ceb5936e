package recording

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

const (
	windowRules = `groups: [{name: g, rules: [{record: long, expr: 'sum(sum_over_time(load[1h]))'}, {record: reader, expr: long * 2}, {record: short, expr: sum(load)}]}]`
	// The backup of the lost cluster ends half an hour before the backlog of its senders.
	lostBackupEnd = startTime - 120*pane
)

func startReplacement(t *testing.T, retention time.Duration) *testNode {
	node := startNode(rulestest.NewFixture(t, windowRules))
	require.NoError(t, node.AwaitBackup(t.Context(), AwaitedBackup{NewestTime: lostBackupEnd, Tenants: []string{node.Config.Tenant.String()}, Retention: retention.Milliseconds()}))
	return node
}

// beginLostRestore saves the one sample of the backup, and returns the names that the command reports.
func (n *testNode) beginLostRestore() (prematureNames []string) {
	source := BackupState{Names: map[string]ruleset.RestoredName{"long": {}, "reader": {}, "short": {}}}
	_, err := n.BeginRestore(n.T.Context(), Restore{ID: 1, HistoryEnd: lostBackupEnd, NewestTime: lostBackupEnd, Source: source})
	require.NoError(n.T, err)
	n.AppendWithFlags(labels.FromStrings("__name__", "load"), lostBackupEnd, 100, store.BypassLateness|store.Imported)
	plan, err := n.PlanImport(n.T.Context())
	require.NoError(n.T, err)
	return plan.PrematureNames[1]
}

// Senders reach a replacement cluster over a lateness window of event time before its restore begins.
func TestReplacementClusterStoresNoPointThatCanReadItsBackup(t *testing.T) {
	node := startReplacement(t, 24*time.Hour)
	node.WriteSteps(0, 80)
	require.Greater(t, node.getStoredTime("short"), startTime)
	require.Empty(t, node.beginLostRestore())
	require.NoError(t, node.FinishRestore(t.Context(), 1))
	node.WriteSteps(81, 90)
	require.Greater(t, node.getStoredTime("reader"), startTime)
	require.Equal(t, [][]float64{{101}, {202}}, [][]float64{node.QueryAt("long", startTime), node.QueryAt("reader", startTime)})
}

func TestWaitForABackupEndsWithoutARestore(t *testing.T) {
	for name, test := range map[string]struct {
		retention time.Duration
		endWait   func(*testNode)
	}{
		"timeout":   {24 * time.Hour, func(node *testNode) { node.AdvanceClock(time.Hour) }},
		"deletion":  {24 * time.Hour, func(node *testNode) { require.False(t, node.commitDeletion("load")) }},
		"retention": {time.Hour + 5*time.Minute, func(*testNode) {}},
	} {
		node := startReplacement(t, test.retention)
		node.WriteSteps(0, 80)
		require.Less(t, node.getStoredTime("long"), startTime, name)
		test.endWait(node)
		node.WriteSteps(81, 135)
		require.Greater(t, node.getStoredTime("long"), startTime, name)
		require.Empty(t, node.deletions.getValue().Pending, name)
	}
}

func TestRestoreNamesThePointsThatWereStoredWithoutItsBackup(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, windowRules))
	node.WriteSteps(0, 80)
	for range 2 { // The second run follows an interruption.
		require.Equal(t, []string{"long", "reader"}, node.beginLostRestore())
	}
	require.NoError(t, node.FinishRestore(t.Context(), 1))

	// A cluster that has the samples of the backup has stored the right points.
	complete := startNode(rulestest.NewFixture(t, windowRules))
	complete.Write("load", "a", lostBackupEnd, 100)
	complete.WriteSteps(0, 80)
	require.Empty(t, complete.beginLostRestore())
}

func TestImmediateDeletionKeepsThePointsThatAwaitABackup(t *testing.T) {
	node := startReplacement(t, 24*time.Hour)
	node.WriteSteps(0, 80)
	require.NoError(t, node.tryDeletion("load", math.MinInt64, math.MaxInt64, true))
	for _, last := range []int64{81, 140} {
		node.Advance(startTime + last*pane)
		require.Equal(t, []float64{21}, node.QueryAt("long", startTime+20*pane))
	}
}

// The deletion has left the cluster no input from before the backup.
func TestRestoreNamesNoPointsThatWereStoredBeforeTheirInputsWereDeleted(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, windowRules))
	node.Write("load", "a", lostBackupEnd, 100)
	node.Advance(lostBackupEnd)
	node.WriteSteps(0, 80)
	require.NoError(t, node.tryDeletion("load", math.MinInt64, math.MaxInt64, true))
	require.Empty(t, node.beginLostRestore())
}

// This is an expected failure. The cluster has no backup in its target, or its wait has ended.
func TestPointThatIsStoredBeforeARestoreLacksItsBackup(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, windowRules))
	node.WriteSteps(0, 80)
	node.beginLostRestore()
	require.NoError(t, node.FinishRestore(t.Context(), 1))
	node.WriteSteps(81, 90)
	require.Equal(t, []float64{1}, node.QueryAt("long", startTime), "the correct value is 101")
}
