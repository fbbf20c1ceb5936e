package recording

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

// restoreBackup does what package backup does for a backup of n, and returns the node of a new cluster.
func (n *testNode) restoreBackup(ruleFile string, clock int64) *testNode {
	target := startNode(rulestest.NewFixture(n.T, ruleFile))
	target.Clock.Store(clock)
	target.Publish(n.restoreTenant(target))
	return target
}

// restoreTenant restores the tenant of n into a cluster without a watermark, and returns that of the backup.
// The samples with the label source="client" count as those that a client has written under a recorded name.
func (n *testNode) restoreTenant(target *testNode) (watermark int64) {
	ctx := n.T.Context()
	published, state, err := n.OpenBackup(ctx)
	require.NoError(n.T, err)
	isAdopted, err := target.BeginRestore(ctx, Restore{ID: 1, HistoryEnd: published.Watermark, NewestTime: published.Watermark, SkipsHistory: true, Source: state})
	require.NoError(n.T, err)
	require.True(n.T, isAdopted)
	copySamples := func(pendingID uint64) {
		for _, source := range n.Stores {
			reader, err := source.OpenReader(published.Epoch, n.Config.Tenant)
			require.NoError(n.T, err)
			reader.IncludeOpenPanes()
			ids, minTime, maxTime := reader.SelectPendingSamples(pendingID, math.MaxUint64, 0, published.Watermark+ruleset.MaxBacklog)
			require.NoError(n.T, reader.Scan(ids, minTime, maxTime, func(index int, samples *store.Samples) {
				set, saveSample := reader.Labels(ids[index]), target.AppendWithFlags
				if pendingID == 0 && set.Get("source") == "client" {
					saveSample = target.SendSampleWithFlags
				}
				for i := 0; i < len(samples.Timestamps) && !IsStateMetric(set.Get("__name__")); i++ {
					saveSample(set, samples.Timestamps[i], samples.Values[i], store.BypassLateness|store.Imported)
				}
			}))
			reader.Close()
		}
	}
	for _, pending := range state.Deletions {
		copySamples(pending.ID)
		require.NoError(n.T, target.RestoreDeletion(ctx, pending))
	}
	copySamples(0)
	require.NotEmpty(n.T, target.ListRunningRestores())
	require.NoError(n.T, target.FinishRestore(ctx, 1))
	require.Empty(n.T, target.ListRunningRestores())
	return published.Watermark
}

func TestRestoredSeriesThatEndsAtTheFirstStepGetsAStaleMarker(t *testing.T) {
	const ruleFile = `groups: [{name: a, rules: [{record: r, expr: load > 0}]}]`
	source := startNode(rulestest.NewFixture(t, ruleFile))
	source.WriteSteps(0, 8)
	// A backup of an earlier release has the unstored points instead of the rules.
	legacy := startNode(rulestest.NewFixture(t, ruleFile))
	legacy.Clock.Store(startTime + 8*pane)
	_, err := legacy.BeginRestore(t.Context(), Restore{HistoryEnd: startTime + 8*pane, SkipsHistory: true, Source: BackupState{Names: map[string]ruleset.RestoredName{"r": {Boundary: startTime + 8*pane}}}})
	require.NoError(t, err)
	legacy.Write("r", "a", startTime+8*pane, 1)
	require.NoError(t, legacy.FinishRestore(t.Context(), 0))
	for _, target := range []*testNode{source.restoreBackup(ruleFile, startTime+8*pane), legacy} {
		target.RunLoads(9, 0, 0)
		require.Equal(t, []float64{1}, target.QueryAt("r", startTime+8*pane))
		require.Empty(t, target.QueryAt("r", startTime+9*pane))
	}
}

func TestRestoredPointsOutliveALaterImportAndALongPause(t *testing.T) {
	const now = startTime + 3*ruleset.MaxBacklog
	source := startNode(rulestest.NewFixture(t, sumRule))
	source.WriteSteps(0, 8)
	for _, ruleFile := range []string{sumRule, "groups: []"} {
		for _, hasImport := range []bool{false, true} {
			target := source.restoreBackup(ruleFile, now)
			if hasImport {
				require.NoError(t, target.SkipHistory(t.Context(), 0, startTime+40*pane))
			}
			for step := range int64(20) {
				target.Advance(now + step*pane)
				require.Equal(t, []float64{9}, target.QueryAt("count_over_time(r[1h])", startTime+8*pane), "step %d", step)
			}
			require.Greater(t, target.getStoredTime("r"), now-2*ruleset.MaxBacklog, "the steps of the pause are skipped")
		}
	}
}

func TestNoStepIsStoredWhileARestoreRuns(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		node := startNode(rulestest.NewFixture(t, sumRule))
		node.WriteSteps(0, 8)
		_, err := node.BeginRestore(t.Context(), Restore{ID: 1, NewestTime: startTime - ruleset.MaxBacklog})
		require.NoError(t, err)
		require.Positive(t, node.getStoreLimit(node.GetPublished()), "no unstored step is in the range of that backup")
		_, err = node.BeginRestore(t.Context(), Restore{ID: 2, NewestTime: startTime + 8*pane})
		require.NoError(t, err)
		for step := int64(9); step < 100; step++ {
			node.WriteSteps(step, step)
			require.NoError(t, node.RenewRestore(t.Context(), 2))
		}
		node.AppendWithFlags(labels.FromStrings("__name__", "load"), startTime, 10, store.BypassLateness|store.Imported)
		listAbandonedFlags := func() (flags []bool) {
			for _, restore := range node.ListOperations().Restores {
				flags = append(flags, restore.IsAbandoned)
			}
			return flags
		}
		require.Equal(t, []bool{true, false}, listAbandonedFlags())
		if !isAbandoned {
			require.NoError(t, node.FinishRestore(t.Context(), 2))
		}
		node.WriteSteps(100, 145)
		require.Equal(t, map[bool][]bool{false: {true}, true: {true, true}}[isAbandoned], listAbandonedFlags())
		require.Greater(t, node.getStoredTime("r"), startTime+60*pane)
		require.Equal(t, []float64{11}, node.QueryAt("r", startTime))
	}
}

func TestImportSkipsHistoryOnlyUntilASenderWrites(t *testing.T) {
	source := startNode(rulestest.NewFixture(t, sumRule))
	source.WriteSteps(0, 8)
	node := source.restoreBackup(sumRule, startTime+20*pane)
	requirePlan := func(skipsHistory bool, refusedSelectors ...string) {
		plan, err := node.PlanImport(t.Context())
		require.NoError(t, err)
		var selectors []string
		for _, refused := range plan.Refused {
			selectors = append(selectors, refused.Selectors...)
		}
		require.Equal(t, []any{skipsHistory, refusedSelectors}, []any{plan.SkipsHistory, selectors})
	}
	node.Advance(startTime + 10*pane)
	requirePlan(true)
	node.WriteSteps(11, 11)
	requirePlan(false, `{__name__="r"}`)
	node.WriteSteps(12, 100)
	requirePlan(false)
	node.commitDeletion("load")
	requirePlan(false, `{__name__="load"}`)
}

func TestRestoredSeriesIsNotEndedByARuleWithAnotherInterval(t *testing.T) {
	const ruleFile = `groups: [{name: a, rules: [{record: r, expr: other}]}, {name: b, interval: 1m, rules: [{record: r, expr: load}]}]`
	source := startNode(rulestest.NewFixture(t, ruleFile))
	source.WriteSteps(0, 8)
	target := source.restoreBackup(ruleFile, startTime+8*pane)
	target.WriteSteps(9, 12)
	require.Equal(t, []float64{1}, target.QueryAt("r", startTime+10*pane))
}

// The reader is between two rules whose series no label or matcher tells apart.
func TestRestoredSeriesIsNotEndedByAnotherRuleOfItsName(t *testing.T) {
	const ruleFile = `groups: [{name: a, rules: [{record: r, expr: other * 1}, {record: total, expr: sum(r)}, {record: r, expr: load * 1}]}]`
	source := startNode(rulestest.NewFixture(t, ruleFile))
	source.Write("other", "b", startTime, 10)
	source.WriteSteps(0, 8)
	target := source.restoreBackup(ruleFile, startTime+8*pane)
	target.WriteSteps(9, 80)
	require.Greater(t, target.getStoredTime("total"), startTime+12*pane)
	require.Equal(t, []float64{11}, target.QueryAt("min_over_time(total[1m])", startTime+12*pane))
}

func TestRestoredSeriesOfASenderIsNotEndedByARuleOfItsName(t *testing.T) {
	const ruleFile = `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (load)}]}]`
	source := startNode(rulestest.NewFixture(t, ruleFile))
	source.Write("r", "sender", startTime+8*pane, 10)
	source.WriteSteps(0, 8)
	target := source.restoreBackup(ruleFile, startTime+8*pane)
	target.WriteSteps(9, 12)
	require.Equal(t, []float64{11}, target.QueryAt("sum(r)", startTime+10*pane))
}

func TestRestoredClusterContinuesRecordedSeriesLikeItsSource(t *testing.T) {
	const readers = `{record: total, expr: sum(r)}, {record: accumulated, expr: (sum(accumulated) or vector(0)) + count(r)}`
	for name, ruleFile := range map[string]string{
		"one rule":     `groups: [{name: g, rules: [{record: r, expr: load > 0}, ` + readers + `]}]`,
		"interval":     `groups: [{name: g, interval: 45s, rules: [{record: r, expr: load > 0}, ` + readers + `]}]`,
		"query offset": `groups: [{name: g, query_offset: 30s, rules: [{record: r, expr: load > 0}, ` + readers + `]}]`,
		"cycle":        `groups: [{name: g, rules: [{record: r, expr: (load > 0) + on () group_left () (0 * sum(r) or vector(0))}, ` + readers + `]}]`,
		"two rules":    `groups: [{name: g, rules: [{record: r, expr: 'load{instance="b"} > 0'}, ` + readers + `, {record: r, expr: 'load{instance="a"}'}]}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startNode(rulestest.NewFixture(t, ruleFile))
			source.Write("load", "b", startTime, 10)
			source.WriteSteps(0, 8)
			target := source.restoreBackup(ruleFile, startTime+8*pane)
			source.Write("load", "b", startTime+9*pane, 20)
			target.Write("load", "b", startTime+9*pane, 20)
			for _, steps := range [][2]int64{{9, 14}, {15, 80}} {
				source.WriteSteps(steps[0], steps[1])
				target.WriteSteps(steps[0], steps[1])
				for _, text := range []string{"r", `r{instance="b"}`, "total", "accumulated"} {
					require.Equal(t, source.QueryRange(text), target.QueryRange(text), "%s at step %d", text, steps[1])
				}
			}
			require.Equal(t, []float64{21}, target.QueryAt("sum(r)", startTime+12*pane))
			require.Greater(t, target.getStoredTime("r"), startTime+12*pane)
		})
	}
}

func TestImportedSampleAheadOfTheClockSuspendsNoRecordingRule(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`))
	require.NoError(t, node.SkipHistory(t.Context(), startTime+32*pane, 0))
	node.WriteSteps(0, 2)
	require.Equal(t, map[string]float64{"{}": 1}, node.QueryInstant("sum(r)"))
}

func TestRulesSkipTheHistoryOfASecondImport(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	f.Clock.Store(startTime + 200*pane)
	for _, last := range []int64{59, 119} {
		for step := last - 59; step <= last; step++ {
			require.NoError(t, node.SkipHistory(t.Context(), 0, startTime+step*pane))
			node.Write("load", "a", startTime+step*pane, 1)
			if last > 59 {
				node.Advance(startTime + step*pane)
			}
		}
		require.NoError(t, node.SkipHistory(t.Context(), startTime+last*pane, startTime+last*pane))
		node.Advance(startTime + last*pane)
	}
	require.Empty(t, node.QueryInstant("count_over_time(r[1h])"))
	node.WriteSteps(120, 219)
	expected := node.QueryRange("r")
	require.NoError(t, node.SkipHistory(t.Context(), 0, startTime+40*pane))
	require.Equal(t, expected, node.QueryRange("r"), "older history changes nothing")
	require.Equal(t, map[string]float64{"{}": 80}, node.QueryInstant("sum(count_over_time(r[20m]))"))
}

func TestRestoredDeletionDoesNotJoinAnEqualOneThatPrecedesItsSamples(t *testing.T) {
	source, target := startNode(rulestest.NewFixture(t, sumRule)), startNode(rulestest.NewFixture(t, sumRule))
	source.Write("load", "b", startTime, 10)
	source.WriteSteps(0, 8)
	require.False(t, source.commitDeletion(`load{instance="b"}`))
	published, state, err := source.OpenBackup(t.Context())
	require.NoError(t, err)
	target.Clock.Store(published.Watermark)
	_, err = target.BeginRestore(t.Context(), Restore{ID: 1, HistoryEnd: published.Watermark, NewestTime: published.Watermark, SkipsHistory: true, Source: state})
	require.NoError(t, err)
	target.Write("load", "b", startTime+pane, 1)
	target.Publish(published.Watermark)
	require.False(t, target.commitDeletion(`load{instance="b"}`))
	restored := labels.FromStrings("__name__", "load", "instance", "b")
	target.AppendWithFlags(restored, startTime, 10, store.BypassLateness|store.Imported)
	require.NoError(t, target.RestoreDeletion(t.Context(), state.Deletions[0]))
	require.NoError(t, target.FinishRestore(t.Context(), 1))
	target.writeUntilApplied()
	require.False(t, target.HasSample(restored, startTime))
}
