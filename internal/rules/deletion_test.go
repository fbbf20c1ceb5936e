package rules

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
)

func (n *testNode) deleteKeepingPoints(selector string) {
	matchers, err := compiler.Parser().ParseMetricSelector(selector)
	require.NoError(n.t, err)
	require.NoError(n.t, n.KeepRecordedPoints(n.t.Context(), [][]*labels.Matcher{matchers}, math.MinInt64, math.MaxInt64))
	n.deleteSeries(selector)
	n.Publish(n.Epoch().Watermark)
}

func TestDeletionChangesNoRecordedPoint(t *testing.T) {
	node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}, {record: total, expr: sum(load)}, {record: above, expr: r * 2}]}]`).startNode()
	for step := range int64(70) {
		node.write("load", "deleted", startTime+step*pane, 10)
		node.writeSteps(step, step)
	}
	const text = `{__name__=~"r|total|above"} and on () vector(time()) <= 1700001075`
	expected := node.queryRange(text)
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	for step := int64(70); step < 140; step += 3 {
		require.Equal(t, expected, node.queryRange(text), "step %d", step)
		node.writeSteps(step, step+2)
		require.Equal(t, []float64{1, 1}, append(node.queryAt("sum(r)", startTime+70*pane), node.queryAt("total", startTime+70*pane)...))
	}
}

func TestLateSamplesCorrectThePointsThatADeletionSpares(t *testing.T) {
	node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`).startNode()
	node.write("load", "deleted", startTime, 10)
	node.write("load", "late", startTime, 1)
	node.writeSteps(0, 8)
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.write("load", "late", startTime+pane, 100)
	node.Publish(node.Epoch().Watermark)
	require.Equal(t, map[string]float64{"{}": 111}, node.queryInstant("sum(r)"))
}

func TestRulesSkipTheHistoryThatStartsACluster(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {alert: High, expr: load > 0}]}]`)
	node := f.startNode()
	f.clock.Store(startTime + 30*pane)
	require.NoError(t, node.SkipHistory(t.Context(), startTime+10*pane))
	node.writeSteps(0, 10)
	node.reloadRules(`groups: [{name: a, rules: [{record: r, expr: load}, {alert: High, expr: load > 0}, {alert: Added, expr: load > 0}]}]`)
	node.writeSteps(11, 30)
	require.Empty(t, node.dispatchChanges())
	require.Equal(t, map[string]float64{"{}": 20}, node.queryInstant("sum(count_over_time(r[1h]))"))
	node.writeSteps(31, 31)
	require.Equal(t, []string{"a from 31", "a from 31"}, node.dispatchChanges())
}

func TestDeletionStoresNoStepThatLacksMostProducers(t *testing.T) {
	const rules = `
  - {record: total, expr: 'sum(count_over_time(load{spare=""}[15s])) or 0 * sum(load)'}
  - {alert: Low, expr: total < 4}`
	fleet := newSimulatedFleet(t, rules, 4)
	fleet.Cluster.Append(labels.FromStrings("__name__", "load", "instance", "0", "job", "node", "spare", "yes"), startTime+9*pane, 0)
	fleet.runPromptly(0, 10)
	for step := int64(11); step <= 14; step++ {
		fleet.runStep(step, func(int) int64 { return 10 })
	}
	fleet.node.deleteKeepingPoints(`load{spare="yes"}`)
	fleet.runPromptly(15, 17)
	for step := int64(9); step <= 17; step++ {
		require.Equal(t, []float64{4}, fleet.node.queryAt("total", startTime+step*pane), "step %d", step)
	}
	require.Empty(t, fleet.sent)
}

func TestImportedSampleAheadOfTheClockSuspendsNoRecordingRule(t *testing.T) {
	node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`).startNode()
	require.NoError(t, node.SkipHistory(t.Context(), startTime+32*pane))
	node.writeSteps(0, 2)
	require.Equal(t, map[string]float64{"{}": 1}, node.queryInstant("sum(r)"))
}

func TestDeletionOfAnUnstoredSeriesChangesNoPointOfItsReader(t *testing.T) {
	node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: max by (instance) (load)}, {record: total, expr: sum(r)}]}]`).startNode()
	node.write("load", "deleted", startTime, 10)
	node.writeSteps(0, 8)
	node.deleteKeepingPoints(`{instance="deleted"}`)
	node.writeSteps(9, 9)
	require.Equal(t, []float64{11, 1}, append(node.queryAt("total", startTime+8*pane), node.queryAt("total", startTime+9*pane)...))
}
