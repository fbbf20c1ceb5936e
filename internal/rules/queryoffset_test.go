package rules

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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

// A rule set of cluster version 1 has ignored the offset, and its points must stay.
func TestQueryOffsetOfARecordingRuleWaitsForTheUpgrade(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, query_offset: 1m, rules: [{record: r, expr: time()}]}, {name: b, rules: [{record: reader, expr: r}]}]`)
	node := f.startNode()
	encoded, _ := f.GetDocument(documentKey)
	require.NoError(t, f.PutDocument(t.Context(), documentKey, bytes.Replace(encoded, []byte(`,"offsetsSince":0`), nil, 1)))
	requireAge := func(seconds float64) {
		for _, name := range []string{"r", "reader"} {
			require.Equal(t, map[string]float64{"{}": seconds}, node.queryInstant("time() - sum("+name+")"), name)
		}
	}
	node.Publish(startTime + 8*pane)
	requireAge(0)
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

func TestEditThatAddsAQueryOffsetInterruptsNoSeries(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{record: r, expr: %s(load)}]},
  {name: b, rules: [{record: counted, expr: 'count_over_time(r[1m])'}, {record: copy, expr: r}]}]`
	node := newFixture(t, fmt.Sprintf(rules, "0s", "sum")).startNode()
	node.writeSteps(0, 8)
	const text = `{__name__=~"counted|copy"} and on () vector(time()) <= %d`
	expected := node.queryRange(fmt.Sprintf(text, (startTime+8*pane)/1000))
	node.reloadRules(fmt.Sprintf(rules, "45s", "max"))
	for step := int64(9); step <= 16; step++ {
		node.writeSteps(step, step)
		require.Equal(t, map[string]float64{"{}": 2}, node.queryInstant("r + copy"), "step %d", step)
	}
	require.Equal(t, expected, node.queryRange(fmt.Sprintf(text, (startTime+8*pane)/1000)))
	expected = node.queryRange(fmt.Sprintf(text, (startTime+16*pane)/1000))
	for step := int64(17); step < 100; step++ {
		node.writeSteps(step, step)
		require.Equal(t, expected, node.queryRange(fmt.Sprintf(text, (startTime+16*pane)/1000)), "step %d", step)
	}
}

func TestChangeOfAQueryOffsetChangesNoPointOfAReader(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{record: r, expr: time()}]}, {name: b, query_offset: %s, rules: [{record: copy, expr: r}]}]`
	for _, offsets := range [][4]string{{"0s", "0s", "45s", "0s"}, {"45s", "0s", "0s", "0s"}, {"1m", "15s", "30s", "15s"}, {"45s", "0s", "45s", "45s"}, {"45s", "45s", "45s", "0s"}} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			t.Parallel()
			node := newFixture(t, fmt.Sprintf(rules, offsets[0], offsets[1])).startNode()
			node.writeSteps(0, 8)
			text := fmt.Sprintf("copy and on () vector(time()) <= %d", node.getRuleSet().rules[1].getLastVisibleTime(node.getPublished())/1000)
			expected := node.queryRange(text)
			node.reloadRules(fmt.Sprintf(rules, offsets[2], offsets[3]))
			for step := int64(9); step < 100; step++ {
				require.Equal(t, expected, node.queryRange(text), "step %d", step)
				node.writeSteps(step, step)
				require.Len(t, node.queryInstant("r + copy"), 1, "step %d", step)
			}
		})
	}
}

// The first rule, which has ended, has no query offset.
func TestRemovalOfAnAddedQueryOffsetLeavesNoGap(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{record: r, expr: time()}]}, {name: b, rules: [{record: copy, expr: r}]}]`
	for _, lastStep := range []int64{9, 10, 13, 20} {
		t.Run(fmt.Sprint(lastStep), func(t *testing.T) {
			t.Parallel()
			node := newFixture(t, fmt.Sprintf(rules, "0s")).startNode()
			node.writeSteps(0, 8)
			node.reloadRules(fmt.Sprintf(rules, "1m"))
			node.writeSteps(9, lastStep)
			text := fmt.Sprintf("copy and on () vector(time()) <= %d", (startTime+lastStep*pane)/1000)
			expected := node.queryRange(text)
			node.reloadRules(fmt.Sprintf(rules, "0s"))
			for step := lastStep + 1; step < 110; step++ {
				node.writeSteps(step, step)
				require.Equal(t, []float64{8}, node.queryAt("count_over_time(r[2m])", startTime+(lastStep+1)*pane), "step %d", step)
				require.Equal(t, expected, node.queryRange(text), "step %d", step)
			}
		})
	}
}

// Only their expressions tell which rule has recorded a stored series.
func TestReaderOfANameWithTwoQueryOffsetsKeepsItsPointsWhenTheNameIsStored(t *testing.T) {
	node := newFreezingFixture(t, `groups:
- {name: a, rules: [{record: r, expr: 'load{instance!="b"}'}]}
- {name: b, query_offset: 1m, rules: [{record: r, expr: 'load{instance="b"}'}]}
- {name: c, rules: [{record: copy, expr: r}]}`).startNode()
	for step := range int64(12) {
		node.write("load", "b", startTime+step*pane, float64(step))
		node.runLoads(step, float64(step))
	}
	requirePoints := func() {
		require.Equal(t, []float64{10, 6}, node.queryAt("copy", startTime+10*pane))
	}
	requirePoints()
	node.deleteKeepingPoints("load")
	requirePoints()
}
