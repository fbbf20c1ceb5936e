package rules

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestCatchUpReadsEachPointOfAQueryOffset(t *testing.T) {
	f := newFixture(t, `groups:
- {name: a, query_offset: 1m, rules: [{record: r, expr: load}]}
- {name: b, rules: [{alert: High, expr: r > 1}, {record: reader, expr: r}]}`)
	node := f.startNode()
	node.writeSteps(0, 9)
	for step, value := range []float64{2, 2, 1} {
		f.write("load", "a", startTime+int64(10+step)*pane, value)
		node.advance(startTime + int64(10+step)*pane)
	}
	node.advance(startTime + 22*pane)
	require.Equal(t, []string{"a from 14", "a from 14 to 16"}, node.dispatchChanges())
	require.Equal(t, []float64{1}, node.queryAt("reader", startTime+10*pane))
	require.Equal(t, []float64{2}, node.queryAt("reader", startTime+14*pane))
}

func TestRulesContinueTheRestoredPointsOfAQueryOffset(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, query_offset: 1m, rules: [{record: r, expr: load}]}]`)
	node := f.startNode()
	f.clock.Store(startTime + 30*pane)
	require.NoError(t, node.SkipHistory(t.Context(), startTime+10*pane, 0))
	node.writeSteps(0, 14)
	require.Equal(t, map[string]float64{"{}": 4}, node.queryInstant("sum(count_over_time(r[1h]))"))
}

// Nodes of cluster version 1 ignore the offset, and all nodes must give one answer.
func TestQueryOffsetOfARecordingRuleWaitsForTheUpgrade(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, query_offset: 1m, rules: [{record: r, expr: time()}]}, {name: b, rules: [{record: reader, expr: r}]}]`)
	f.Cluster.Map.ClusterVersion = topology.MinClusterVersion
	node := f.startNode()
	requireAge := func(seconds float64) {
		for _, name := range []string{"r", "reader"} {
			require.Equal(t, map[string]float64{"{}": seconds}, node.queryInstant("time() - sum("+name+")"), name)
		}
	}
	node.writeSteps(0, 8)
	requireAge(0)
	f.Cluster.Map.ClusterVersion = topology.ClusterVersion2
	node.writeSteps(9, 9)
	expected := node.queryRange("reader")
	for step := int64(10); step <= 15; step++ {
		node.writeSteps(step, step)
		requireAge(float64(min(step-9, 4) * 15))
		require.Equal(t, expected, node.queryRange(`{__name__="reader"} and on () vector(time()) <= 1700000175`), "the earlier points stay")
	}
}

// As in Prometheus, the steps that the offset has held back use the new expression. So does a cluster that is restored meanwhile.
func TestEditAppliesToTheStepsThatAQueryOffsetHoldsBack(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: 1m, rules: [{record: r, expr: %s}]}]`
	node := newFixture(t, fmt.Sprintf(rules, "load")).startNode()
	node.writeSteps(0, 8)
	node.reloadRules(fmt.Sprintf(rules, "load * 8"))
	node.writeSteps(9, 14)
	for step, expected := range []float64{1, 1, 1, 1, 1, 8, 8, 8, 8, 8, 8} {
		require.Equal(t, []float64{expected}, node.queryAt("r", startTime+int64(step)*pane), "step %d", step)
	}
}
