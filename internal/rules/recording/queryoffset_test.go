package recording

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
)

func TestRulesContinueTheRestoredPointsOfAQueryOffset(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, query_offset: 1m, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	f.Clock.Store(startTime + 30*pane)
	require.NoError(t, node.SkipHistory(t.Context(), startTime+10*pane, 0))
	node.WriteSteps(0, 14)
	require.Equal(t, map[string]float64{"{}": 4}, node.QueryInstant("sum(count_over_time(r[1h]))"))
}

// A rule set of cluster version 1 has ignored the offset, and its points must stay.
func TestQueryOffsetOfARecordingRuleWaitsForTheUpgrade(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, query_offset: 1m, rules: [{record: r, expr: time()}]}, {name: b, rules: [{record: reader, expr: r}]}]`)
	node := startNode(f)
	encoded, _ := f.GetDocument(ruleset.DocumentKey)
	require.NoError(t, f.PutDocument(t.Context(), ruleset.DocumentKey, bytes.Replace(encoded, []byte(`,"offsetsSince":0`), nil, 1)))
	requireAge := func(seconds float64) {
		for _, name := range []string{"r", "reader"} {
			require.Equal(t, map[string]float64{"{}": seconds}, node.QueryInstant("time() - sum("+name+")"), name)
		}
	}
	node.Publish(startTime + 8*pane)
	requireAge(0)
	node.WriteSteps(9, 9)
	expected := node.QueryRange("reader")
	for step := int64(10); step <= 15; step++ {
		node.WriteSteps(step, step)
		requireAge(float64(min(step-9, 4) * 15))
		require.Equal(t, expected, node.QueryRange(`{__name__="reader"} and on () vector(time()) <= 1700000175`), "the earlier points stay")
	}
}

// As in Prometheus, the steps that the offset has held back use the new expression. So does a cluster that is restored meanwhile.
func TestEditAppliesToTheStepsThatAQueryOffsetHoldsBack(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: 1m, rules: [{record: r, expr: %s}]}]`
	node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, "load")))
	node.WriteSteps(0, 8)
	node.ReloadRules(fmt.Sprintf(rules, "load * 8"))
	node.WriteSteps(9, 14)
	for step, expected := range []float64{1, 1, 1, 1, 1, 8, 8, 8, 8, 8, 8} {
		require.Equal(t, []float64{expected}, node.QueryAt("r", startTime+int64(step)*pane), "step %d", step)
	}
}

func TestEditThatAddsAQueryOffsetInterruptsNoSeries(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{record: r, expr: %s(load)}]},
  {name: b, rules: [{record: counted, expr: 'count_over_time(r[1m])'}, {record: copy, expr: r}]}]`
	node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, "0s", "sum")))
	node.WriteSteps(0, 8)
	const text = `{__name__=~"counted|copy"} and on () vector(time()) <= %d`
	expected := node.QueryRange(fmt.Sprintf(text, (startTime+8*pane)/1000))
	node.ReloadRules(fmt.Sprintf(rules, "45s", "max"))
	for step := int64(9); step <= 16; step++ {
		node.WriteSteps(step, step)
		require.Equal(t, map[string]float64{"{}": 2}, node.QueryInstant("r + copy"), "step %d", step)
	}
	require.Equal(t, expected, node.QueryRange(fmt.Sprintf(text, (startTime+8*pane)/1000)))
	expected = node.QueryRange(fmt.Sprintf(text, (startTime+16*pane)/1000))
	for step := int64(17); step < 100; step++ {
		node.WriteSteps(step, step)
		require.Equal(t, expected, node.QueryRange(fmt.Sprintf(text, (startTime+16*pane)/1000)), "step %d", step)
	}
}

func TestChangeOfAQueryOffsetChangesNoPointOfAReader(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{record: r, expr: time()}]}, {name: b, query_offset: %s, rules: [{record: copy, expr: r}]}]`
	for _, offsets := range [][4]string{{"0s", "0s", "45s", "0s"}, {"45s", "0s", "0s", "0s"}, {"1m", "15s", "30s", "15s"}, {"45s", "0s", "45s", "45s"}, {"45s", "45s", "45s", "0s"}} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			t.Parallel()
			node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, offsets[0], offsets[1])))
			node.WriteSteps(0, 8)
			text := fmt.Sprintf("copy and on () vector(time()) <= %d", node.GetRuleSet().CurrentRules[1].GetLastVisibleTime(node.GetPublished())/1000)
			expected := node.QueryRange(text)
			node.ReloadRules(fmt.Sprintf(rules, offsets[2], offsets[3]))
			for step := int64(9); step < 100; step++ {
				require.Equal(t, expected, node.QueryRange(text), "step %d", step)
				node.WriteSteps(step, step)
				require.Len(t, node.QueryInstant("r + copy"), 1, "step %d", step)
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
			node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, "0s")))
			node.WriteSteps(0, 8)
			node.ReloadRules(fmt.Sprintf(rules, "1m"))
			node.WriteSteps(9, lastStep)
			text := fmt.Sprintf("copy and on () vector(time()) <= %d", (startTime+lastStep*pane)/1000)
			expected := node.QueryRange(text)
			node.ReloadRules(fmt.Sprintf(rules, "0s"))
			for step := lastStep + 1; step < 110; step++ {
				node.WriteSteps(step, step)
				require.Equal(t, []float64{8}, node.QueryAt("count_over_time(r[2m])", startTime+(lastStep+1)*pane), "step %d", step)
				require.Equal(t, expected, node.QueryRange(text), "step %d", step)
			}
		})
	}
}

// In the second case, no label or matcher tells which rule has recorded a series.
func TestReaderOfANameWithTwoQueryOffsetsKeepsItsPointsWhenTheNameIsStored(t *testing.T) {
	for _, expressions := range [][]any{{`load{instance!="b"}`, `other{instance="b"}`}, {"load", "other"}, {"load", "other unless copy < 0"}} {
		groups := []string{`{name: a, rules: [{record: r, expr: '%[1]s'}]}`, `{name: b, query_offset: 1m, rules: [{record: r, expr: '%[2]s'}]}`}
		for range 2 {
			slices.Reverse(groups)
			node := startNode(rulestest.NewFixture(t, fmt.Sprintf("groups: ["+strings.Join(groups, ", ")+", {name: c, rules: [{record: copy, expr: r}]}]", expressions...)))
			for step := range int64(100) {
				node.Write("other", "b", startTime+step*pane, float64(step))
				node.RunLoads(step, float64(step))
				for queried := int64(4); step%11 == 0 && queried <= step; queried += 3 {
					require.Equal(t, []float64{float64(queried), float64(queried - 4)}, node.QueryAt("copy", startTime+queried*pane), "%v at step %d", expressions, step)
				}
			}
			require.Greater(t, node.getStoredTime("copy"), startTime+30*pane)
		}
	}
}

// The deletion waits for r, but not for its reader, whose unstored steps then read stored points without inputs.
func TestReaderOfANameWithTwoQueryOffsetsKeepsItsPointsWhenTheInputsAreDeleted(t *testing.T) {
	groups := []string{`{name: a, rules: [{record: r, expr: load}]}`, `{name: b, query_offset: 1m, rules: [{record: r, expr: other}]}`}
	for range 2 {
		slices.Reverse(groups)
		ruleFile := "groups: [" + strings.Join(groups, ", ") + ", {name: c, rules: [{record: copy, expr: r or missing offset -5m}]}]"
		source := startNode(rulestest.NewFixture(t, ruleFile))
		for step := range int64(30) {
			source.Write("other", "b", startTime+step*pane, float64(step))
			source.RunLoads(step, float64(step))
		}
		require.False(t, source.commitDeletion(`{__name__=~"load|other"}`))
		last := source.writeUntilApplied()
		require.Less(t, source.getStoredTime("copy"), startTime+25*pane)
		for _, node := range []*testNode{source.restoreBackup(ruleFile, startTime+last*pane), source} {
			require.Equal(t, []float64{25, 21}, node.QueryAt("copy", startTime+25*pane))
			node.WriteSteps(last+1, last+60)
			require.Equal(t, []float64{25, 21}, node.QueryAt("copy", startTime+25*pane))
		}
	}
}

// This is an expected failure. A node of release 7a90b46 stores the same points without markers, so they count as those of the first rule.
func TestReaderOfTwoQueryOffsetsChangesIfAnEarlierReleaseStoresTheirPoints(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}, {name: b, query_offset: 1m, rules: [{record: r, expr: other}]},
		{name: c, rules: [{record: copy, expr: r or missing offset -5m}]}]`))
	for step := range int64(30) {
		node.Write("other", "b", startTime+step*pane, float64(step))
		node.RunLoads(step, float64(step))
	}
	require.Equal(t, []float64{25, 21}, node.QueryAt("copy", startTime+25*pane))
	require.False(t, node.commitDeletion("load"))
	last := node.writeUntilApplied()
	node.Fixture.DeleteSeries(PointMetric)
	node.WriteSteps(last+1, last+1)
	require.Equal(t, 25.0, node.QueryAt(`copy{instance="b"}`, startTime+25*pane)[0], "the correct value is 21")
}
