package rules

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/summary"
)

// restoreBackup returns a node of a new cluster with the same rules, and with the samples and the unstored points of n through its watermark.
func (n *testNode) restoreBackup(ruleFile string, clock int64) *testNode {
	ctx, published := n.t.Context(), n.getPublished()
	target := newFixture(n.t, ruleFile).startNode()
	target.clock.Store(clock)
	require.NoError(n.t, target.ContinueBackup(ctx, published.Watermark))
	saveSeries := func(all []summary.Series) error {
		var samples []ingest.Sample
		for _, series := range all {
			for i := 0; i < len(series.Timestamps) && !IsStateMetric(series.Labels.Get("__name__")); i++ {
				samples = append(samples, ingest.Sample{Labels: series.Labels, Timestamp: series.Timestamps[i], Value: series.Values[i]})
			}
		}
		return target.Append(ctx, samples, ingest.AppendOptions{})
	}
	require.NoError(n.t, n.VisitUnstoredPoints(ctx, published, saveSeries))
	stored, err := n.config.Summaries.ReadSamples(ctx, published.Epoch, summary.Selection{MaxTime: math.MaxInt64})
	require.NoError(n.t, err)
	require.NoError(n.t, saveSeries(stored))
	target.advance(published.Watermark)
	return target
}

// The backup ends at step 8. The load of host b falls to 0 at step 9, and that of host c at step 7, the first after a query offset of 30 s.
func TestRestoredClusterEndsRecordedSeriesLikeItsSource(t *testing.T) {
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
			source := newFixture(t, ruleFile).startNode()
			source.write("load", "b", startTime, 10)
			source.write("load", "c", startTime, 100)
			source.write("load", "c", startTime+7*pane, 0)
			source.writeSteps(0, 8)
			target := source.restoreBackup(ruleFile, startTime+8*pane)
			source.write("load", "b", startTime+9*pane, 0)
			target.write("load", "b", startTime+9*pane, 0)
			for _, steps := range [][2]int64{{9, 14}, {15, 80}} {
				source.writeSteps(steps[0], steps[1])
				target.writeSteps(steps[0], steps[1])
				for _, text := range []string{"r", `r{instance="b"}`, "total", "accumulated"} {
					require.Equal(t, source.queryRange(text), target.queryRange(text), "%s at step %d", text, steps[1])
				}
			}
			require.Equal(t, []float64{1}, target.queryAt("sum(r)", startTime+12*pane))
			require.Greater(t, target.getStoredTime("r"), startTime+12*pane)
		})
	}
}

// This is an expected failure: the correct result is empty.
func TestRestoredSeriesOfRulesWithDifferentIntervalsLacksItsStaleMarker(t *testing.T) {
	const ruleFile = `groups: [{name: a, rules: [{record: r, expr: load > 0}]}, {name: b, interval: 1m, rules: [{record: r, expr: other}]}]`
	source := newFixture(t, ruleFile).startNode()
	source.writeSteps(0, 8)
	target := source.restoreBackup(ruleFile, startTime+8*pane)
	target.runLoads(9, 0, 0)
	require.Equal(t, []float64{1}, target.queryAt("r", startTime+10*pane))
}

func TestRestoredSeriesIsNotEndedByARuleWithAnotherInterval(t *testing.T) {
	const ruleFile = `groups: [{name: a, rules: [{record: r, expr: other}]}, {name: b, interval: 1m, rules: [{record: r, expr: load}]}]`
	source := newFixture(t, ruleFile).startNode()
	source.writeSteps(0, 8)
	target := source.restoreBackup(ruleFile, startTime+8*pane)
	target.writeSteps(9, 12)
	require.Equal(t, []float64{1}, target.queryAt("r", startTime+10*pane))
}

func TestImportAfterARestoreKeepsTheRecordedPoints(t *testing.T) {
	const ruleFile = `groups: [{name: g, rules: [{record: r, expr: load}]}]`
	source := newFixture(t, ruleFile).startNode()
	source.writeSteps(0, 8)
	target := source.restoreBackup(ruleFile, startTime+30*pane)
	target.writeSteps(9, 32)
	for _, historyEnd := range []int64{0, startTime + 20*pane} {
		require.NoError(t, target.SkipHistory(t.Context(), historyEnd, startTime+20*pane))
		require.Equal(t, []float64{33}, target.queryAt("count_over_time(r[1h])", startTime+32*pane), "historyEnd=%d", historyEnd)
	}
}
