package recording

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
)

// restoreBackup returns a node of a new cluster with the same rules, and with the samples and the unstored points of n through its watermark.
func (n *testNode) restoreBackup(ruleFile string, clock int64) *testNode {
	ctx, published := n.T.Context(), n.GetPublished()
	target := startNode(rulestest.NewFixture(n.T, ruleFile))
	target.Clock.Store(clock)
	require.NoError(n.T, target.SkipHistory(ctx, published.Watermark, 0))
	saveSeries := func(all []summary.Series) error {
		var samples []ingest.Sample
		for _, series := range all {
			for i := 0; i < len(series.Timestamps) && !IsStateMetric(series.Labels.Get("__name__")); i++ {
				samples = append(samples, ingest.Sample{Labels: series.Labels, Timestamp: series.Timestamps[i], Value: series.Values[i]})
			}
		}
		return target.Append(ctx, samples, ingest.AppendOptions{})
	}
	require.NoError(n.T, n.VisitUnstoredPoints(ctx, published, saveSeries))
	stored, err := n.Config.Summaries.ReadSamples(ctx, published.Epoch, summary.Selection{MaxTime: math.MaxInt64})
	require.NoError(n.T, err)
	require.NoError(n.T, saveSeries(stored))
	target.Advance(published.Watermark)
	return target
}

// This is an expected failure: the correct result is empty.
func TestRestoredSeriesThatEndsAtTheFirstStepLacksItsStaleMarker(t *testing.T) {
	const ruleFile = `groups: [{name: a, rules: [{record: r, expr: load > 0}]}]`
	source := startNode(rulestest.NewFixture(t, ruleFile))
	source.WriteSteps(0, 8)
	target := source.restoreBackup(ruleFile, startTime+8*pane)
	target.RunLoads(9, 0, 0)
	require.Equal(t, []float64{1}, target.QueryAt("r", startTime+10*pane))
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
