package recording

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// These tests are expected failures, which docs/known-issues.md lists. Each first checks the correct result without its trigger.

const noRules = "groups: []"

// startLaterTenant returns the node of a tenant without rules or samples. Another tenant's history has moved the watermark to watermarkStep.
func startLaterTenant(t *testing.T, watermarkStep, clockStep int64) *testNode {
	node := startNode(rulestest.NewFixture(t, noRules))
	node.Clock.Store(startTime + clockStep*pane)
	node.Advance(startTime + watermarkStep*pane)
	return node
}

// runImport does what package backup does for an import of each of names, at the steps from first to last.
func (n *testNode) runImport(instance string, first, last int64, names ...string) {
	ctx, newestTime := n.T.Context(), startTime+last*pane+7000
	require.NoError(n.T, n.BeginTenantHistory(ctx))
	plan, err := n.PlanImport(ctx)
	require.NoError(n.T, err)
	require.Empty(n.T, plan.Refused)
	if plan.SkipsHistory {
		require.NoError(n.T, n.SkipHistory(ctx, newestTime, newestTime))
	}
	for _, name := range names {
		n.importSteps(name, instance, first, last, 1, 1)
	}
	n.Advance(max(n.Epoch().Watermark, startTime+(last+1)*pane))
}

// restoreGroups does what packages backup and ruler do to restore load, r and the groups of ruleFile from n into a cluster with a watermark.
func (n *testNode) restoreGroups(target *testNode, ruleFile string) {
	ctx := n.T.Context()
	published, state, err := n.OpenBackup(ctx)
	require.NoError(n.T, err)
	plan, err := target.PlanImport(ctx)
	require.NoError(n.T, err)
	restore := Restore{ID: 1, HistoryEnd: published.Watermark, NewestTime: published.Watermark, SkipsHistory: plan.SkipsHistory, Source: state}
	require.NoError(n.T, target.AnnounceGroups(ctx, restore, nil))
	history, err := target.DescribeRestoredHistory(ctx, restore)
	require.NoError(n.T, err)
	target.WriteRules(ruleFile)
	require.NoError(n.T, target.Reload(ruleset.WithRestoredHistory(ctx, history)))
	_, err = target.BeginRestore(ctx, restore)
	require.NoError(n.T, err)
	require.NoError(n.T, target.RefreshBoundaries(ctx))
	saveSeries := func(allSeries []summary.Series) error {
		for _, series := range allSeries {
			isComputed, err := target.NewComputedFilter(ctx, series.Labels)
			require.NoError(n.T, err)
			for index, time := range series.Timestamps {
				if !isComputed(time, value.IsStaleNaN(series.Values[index])) {
					target.AppendWithFlags(series.Labels, time, series.Values[index], store.BypassLateness|store.Imported)
				}
			}
		}
		return nil
	}
	stored, err := n.ReadSeries(ctx, published, 0, labels.MustNewMatcher(labels.MatchRegexp, "__name__", "load|r"))
	require.NoError(n.T, err)
	require.NoError(n.T, saveSeries(stored))
	require.NoError(n.T, n.VisitUnstoredPoints(ctx, published, saveSeries))
	require.NoError(n.T, target.FinishRestore(ctx, restore.ID))
	target.Advance(max(target.Epoch().Watermark, published.Watermark))
}

// startSource returns a node that has evaluated ruleFile from step 0 through step 30.
func startSource(t *testing.T, ruleFile string) *testNode {
	source := startNode(rulestest.NewFixture(t, ruleFile))
	source.WriteSteps(0, 30)
	return source
}

// writeDelayedHost writes load for another instance at the steps from 21 through 30.
func (n *testNode) writeDelayedHost() {
	for step := int64(21); step <= 30; step++ {
		n.Write("load", "delayed", startTime+step*pane, 1)
	}
	n.Advance(max(n.Epoch().Watermark, startTime+30*pane))
}

// The import gives the tenant a start, which its restore then moves to the end of the backup.
func TestImportBeforeTheRestoreOfALaterTenantMakesItsPointsFinal(t *testing.T) {
	queryLastPoint := func(hasImport bool) []float64 {
		target := startLaterTenant(t, 30, 270)
		if hasImport {
			target.runImport("a", -200, -100, "other")
		}
		startSource(t, sumRule).restoreGroups(target, sumRule)
		target.writeDelayedHost()
		require.Equal(t, []float64{2}, target.QueryAt("sum(load)", startTime+30*pane))
		return target.QueryAt("r", startTime+30*pane)
	}
	require.Equal(t, []float64{2}, queryLastPoint(false))
	require.Equal(t, []float64{1}, queryLastPoint(true), "the correct value is 2")
}

// The import moves the tenant's start to its own end, which bounds the restored group.
func TestImportBeforeTheRestoreOfALaterTenantSkipsTheStepsOfABacklog(t *testing.T) {
	countBacklogPoints := func(isImportFirst bool) []float64 {
		target := startLaterTenant(t, 30, 150)
		if isImportFirst {
			target.runImport("b", 31, 59, "other")
		}
		startSource(t, sumRule).restoreGroups(target, sumRule)
		if !isImportFirst {
			target.runImport("b", 31, 59, "other")
		}
		for step := int64(31); step < 60; step++ {
			target.Write("load", "a", startTime+step*pane, 1)
		}
		target.WriteSteps(60, 64)
		return target.QueryAt("sum(count_over_time(r[5m])) or vector(0)", startTime+55*pane)
	}
	require.Equal(t, []float64{20}, countBacklogPoints(false))
	require.Equal(t, []float64{0}, countBacklogPoints(true), "the correct count is 20")
}

// clusterWithProducer reports the producer of another tenant.
type clusterWithProducer struct{ ruleeval.Cluster }

func (c clusterWithProducer) SyncDocuments(ctx context.Context) (topology.Published, error) {
	published, err := c.Cluster.SyncDocuments(ctx)
	published.Producers = 1
	return published, err
}

// The first import gives the tenant a start, and the plan of the second takes any producer for a sender of that tenant.
func TestSenderOfAnotherTenantRefusesTheSecondImportOfALaterTenant(t *testing.T) {
	listRefusedRanges := func(hasFirstImport bool) []SampleRange {
		node := startLaterTenant(t, 100, 220)
		node.ReloadRules(sumRule)
		if hasFirstImport {
			node.runImport("a", 0, 20, "load")
		}
		node.Member.Cluster = clusterWithProducer{node.Member.Cluster}
		node.Advance(startTime + 220*pane)
		require.NoError(t, node.BeginTenantHistory(t.Context()))
		plan, err := node.PlanImport(t.Context())
		require.NoError(t, err)
		return plan.Refused
	}
	require.Empty(t, listRefusedRanges(false))
	require.Len(t, listRefusedRanges(true), 1, "the correct count is 0")
}

// The tenant has samples, and so gets no start. The import omits its samples of r, and the rule then skips the steps that are over a day old.
func TestImportAfterTheRestoreOfALaterTenantLosesRecordedSamples(t *testing.T) {
	const ruleFile, lastStep = `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (load)}]}]`, 26 * 240
	countImportedSamples := func(target *testNode) []float64 {
		target.runImport("a", 31, lastStep-1, "load", "r")
		target.WriteSteps(lastStep, lastStep+2)
		require.Equal(t, []float64{40}, target.QueryAt("count_over_time(load[10m])", startTime+200*pane))
		return target.QueryAt("sum(count_over_time(r[10m])) or vector(0)", startTime+200*pane)
	}
	source, target := startSource(t, ruleFile), startLaterTenant(t, 30, lastStep)
	require.Equal(t, []float64{40}, countImportedSamples(source.restoreBackup(ruleFile, startTime+lastStep*pane)))
	source.restoreGroups(target, ruleFile)
	require.Equal(t, []float64{0}, countImportedSamples(target), "the correct count is 40")
}

// The source has no rule from step 11 through step 22. listChangeTimes takes the Since of the ended rule, which equals the current one.
func TestRestoredGroupFillsTheGapOfARemovedRule(t *testing.T) {
	source := startNode(rulestest.NewFixture(t, sumRule))
	source.WriteSteps(0, 10)
	source.ReloadRules(noRules)
	source.WriteSteps(11, 22)
	source.ReloadRules(sumRule)
	source.WriteSteps(23, 30)
	target := startLaterTenant(t, 30, 270)
	source.restoreGroups(target, sumRule)
	const countQuery, end = "count_over_time(r[1h])", startTime + 30*pane
	require.Equal(t, []float64{19}, source.QueryAt(countQuery, end))
	require.Equal(t, []float64{19}, source.restoreBackup(sumRule, end).QueryAt(countQuery, end))
	require.Equal(t, []float64{31}, target.QueryAt(countQuery, end), "the correct count is 19")
}

// summariesWithCutoff reports that the samples before minTime have expired.
type summariesWithCutoff struct {
	query.Summaries
	minTime int64
}

func (s summariesWithCutoff) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	results := s.Summaries.Read(ctx, epoch, reads, options)
	for index := range results {
		results[index].MinTime = s.minTime
	}
	return results
}

// The retention is 15 days, and canKeepInputs decides for all rules at once. The delayed host's backlog precedes the restore.
func TestLongWindowOfAnotherRulePreventsTheCorrectionOfARestoredGroup(t *testing.T) {
	queryLastPoint := func(window string) []float64 {
		ruleFile := `groups: [{name: g, rules: [{record: r, expr: sum(load)}, {record: unrelated, expr: 'sum(increase(requests[` + window + `]))'}]}]`
		target := startNode(rulestest.NewFixture(t, noRules))
		target.Config.Summaries = summariesWithCutoff{target.Config.Summaries, startTime + 130*pane - 15*24*3600_000}
		target.writeDelayedHost()
		target.WriteSteps(31, 130)
		startSource(t, ruleFile).restoreGroups(target, ruleFile)
		require.Equal(t, []float64{2}, target.QueryAt("sum(load)", startTime+30*pane))
		return target.QueryAt("r", startTime+30*pane)
	}
	require.Equal(t, []float64{2}, queryLastPoint("7d"))
	require.Equal(t, []float64{1}, queryLastPoint("30d"), "the correct value is 2")
}
