package recording

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const sumRule = `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`

func (n *testNode) tryDeletion(selector string, minTime, maxTime int64, isImmediate bool) error {
	matcherSets, err := compiler.Parser().ParseMetricSelectors([]string{selector})
	require.NoError(n.T, err)
	return n.DeleteSeries(n.T.Context(), matcherSets, minTime, maxTime, isImmediate)
}

// commitDeletion reports whether the deletion of all samples of selector is applied.
func (n *testNode) commitDeletion(selector string) (isApplied bool) {
	return n.deleteTimeRange(selector, math.MinInt64, math.MaxInt64)
}

func (n *testNode) deleteTimeRange(selector string, minTime, maxTime int64) (isApplied bool) {
	err := n.tryDeletion(selector, minTime, maxTime, false)
	if err != nil {
		require.ErrorContains(n.T, err, "the deletion is committed;")
	}
	return err == nil
}

// writeUntilApplied continues WriteSteps until no deletion is pending, and returns the last step.
func (n *testNode) writeUntilApplied() (step int64) {
	first := (n.Epoch().Watermark - startTime) / pane
	for step = first; len(n.deletions.getValue().Pending) > 0; n.WriteSteps(step, step) {
		step++
		require.Less(n.T, step, first+50, "a deletion takes the lateness window and a few panes")
	}
	return step
}

// Host c is delayed, and a sample of the deleted series arrives after the deletion.
func TestDeletionKeepsTheShareOfItsSamplesAndSparesLaterOnes(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	for step := range int64(100) {
		node.Write("load", "b", startTime+step*pane-1000, 10)
		node.WriteSteps(step, step)
	}
	require.False(t, node.commitDeletion(`load{instance="b"}`))
	require.Empty(t, node.QueryAt(`load{instance="b"}`, startTime+10*pane), "no unstored step reads the old samples")
	node.Write("load", "c", startTime+97*pane, 100)
	node.Write("load", "b", startTime+98*pane, 1000)
	node = startNode(node.Fixture)
	require.False(t, node.commitDeletion(`load{instance="b"}`))
	last := node.writeUntilApplied()
	require.True(t, node.commitDeletion(`load{instance="b"}`))
	for _, steps := range [][2]int64{{last + 1, last + 1}, {last + 2, last + 70}} {
		node.WriteSteps(steps[0], steps[1])
		require.Equal(t, []float64{1000}, node.QueryAt(`sum_over_time(load{instance="b"}[1h])`, startTime+last*pane))
		for step, expected := range map[int64]float64{10: 11, 96: 11, 98: 1101, 99: 111, 100: 1101} {
			require.Equal(t, []float64{expected}, node.QueryAt("r", startTime+step*pane), "step %d at step %d", step, steps[1])
		}
	}
	require.True(t, node.commitDeletion(`load{instance="b"}`), "after its result, an equal call is a new deletion")
	require.Empty(t, node.QueryAt(`sum_over_time(load{instance="b"}[1h])`, startTime+last*pane))
}

func TestDeletionWaitsOnlyIfARuleReadsOrRecordsItsSeries(t *testing.T) {
	for selector, isApplied := range map[string]bool{
		"other": true, `{instance="unread"}`: true, `load{instance="missing"}`: true, `load{instance="excluded"}`: true, `r{instance="missing"}`: true,
		`{instance="a"}`: false, "r": false, `{__name__=~"l.*"}`: false,
	} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'load{instance!="excluded"}'}]}]`))
		node.Write("other", "unread", startTime, 1)
		node.Write("load", "excluded", startTime, 1)
		node.WriteSteps(0, 2)
		require.Equal(t, isApplied, node.commitDeletion(selector), selector)
		require.Equal(t, isApplied, len(node.QueryInstant(selector)) == 0, selector)
	}
}

func TestPendingDeletionRemovesUnreadMetricsAtOnce(t *testing.T) {
	for selector, expected := range map[string]float64{"load": 10, `{__name__=~"l.*"}`: 10, `{instance="b"}`: 11} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum(`+selector+`)'}]}]`))
		for round := range int64(2) { // The second deletion is equal to the first.
			node.Write("load", "b", startTime+50*round*pane, 10)
			node.Write("other", "b", startTime+50*round*pane, 1)
			node.WriteSteps(50*round, 50*round)
			require.False(t, node.commitDeletion(`{instance="b"}`))
			require.Equal(t, map[string]float64{"{}": expected}, node.QueryInstant(`sum({instance="b"})`), selector)
			node.Write("other", "b", startTime+50*round*pane-1, 100)
			require.False(t, node.commitDeletion(`{instance="b"}`))
			node.writeUntilApplied()
			require.True(t, node.commitDeletion(`{instance="b"}`))
			require.Equal(t, map[string]float64{"{}": 100}, node.QueryInstant(`sum(last_over_time({instance="b"}[1h]))`), selector)
		}
	}
}

func TestDeletionWaitsForPointsWithALabelThatOnlyARuleWrites(t *testing.T) {
	for _, rule := range []string{`expr: load, labels: {job: b}`, `expr: 'label_replace(load, "job", "b", "", "")'`, `expr: 'absent(load{job="b"})'`} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, `+rule+`}, {record: top, expr: 'topk(1, r)'}]}]`))
		node.WriteSteps(0, 2)
		require.False(t, node.commitDeletion(`top{job="b"}`), rule)
	}
}

func TestDeletionRepliesWithoutEvaluatingItsReaders(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'topk(1, load)'}]}]`))
	node.Write("other", "unread", startTime, 1)
	node.WriteSteps(0, 2)
	node.Engine = rulestest.InterceptedEngine{Engine: node.Engine, Intercept: func(context.Context, []query.BatchQuery) error {
		t.Error("the deletion has evaluated a rule")
		return nil
	}}
	require.True(t, node.commitDeletion(`{instance="unread"}`))
	require.False(t, node.commitDeletion(`{instance="a"}`))
}

func TestImmediateDeletionRecomputesTheUnstoredPoints(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`))
		for step := range int64(100) {
			node.Write("load", "b", startTime+step*pane, 10)
			node.WriteSteps(step, step)
		}
		if isPending {
			node.commitDeletion(`load{instance="b"}`)
		}
		boundary := node.getStoredTime("r")
		require.NoError(t, node.tryDeletion(`load{instance="b"}`, math.MinInt64, math.MaxInt64, true))
		for _, steps := range [][2]int64{{100, 100}, {101, 160}} {
			node.WriteSteps(steps[0], steps[1])
			require.Equal(t, []float64{11, 1}, append(node.QueryAt("sum(r)", boundary), node.QueryAt("sum(r)", boundary+pane)...))
		}
	}
}

func TestDeletionIncludesTheStepsAndSeriesThatArriveUntilItBegins(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.Write("load", "b", startTime, 10)
	node.WriteSteps(0, 8)
	node.Deleter = rulestest.StoreDeleter{Fixture: node.Fixture, Observe: sync.OnceValue(func() error {
		node.Write("load", "c", startTime, 100)
		node.Publish(startTime + 9*pane)
		return nil
	})}
	node.commitDeletion(`load{instance=~"b|c"}`)
	node.writeUntilApplied()
	require.Equal(t, []float64{111, 1}, append(node.QueryAt("r", startTime+9*pane), node.QueryAt("r", startTime+10*pane)...))
}

func TestAnotherNodeCompletesAnInterruptedDeletion(t *testing.T) {
	for _, isImmediate := range []bool{false, true} {
		for failedCall := 1; failedCall <= 2; failedCall++ {
			f := rulestest.NewFixture(t, sumRule)
			node, callCount := startNode(f), 0
			node.Write("other", "b", startTime, 10)
			node.WriteSteps(0, 8)
			node.Deleter = rulestest.StoreDeleter{Fixture: f, Observe: func() error {
				if callCount++; callCount >= failedCall {
					return context.DeadlineExceeded
				}
				return nil
			}}
			require.ErrorIs(t, node.tryDeletion(`{instance="b"}`, 0, math.MaxInt64, isImmediate), ErrDeletionPending)
			node = startNode(f)
			require.EqualValues(t, 9, node.writeUntilApplied())
			require.Empty(t, node.QueryInstant("other"))
		}
	}
}

func TestRuleThatIsNeverStoredHoldsOnlyTheDeletionAndItsReaders(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}, {record: above, expr: r * 2}, {record: unrelated, expr: vector(1)}, {record: broken, expr: max(load)}]}]`))
	node.Write("load", "b", startTime+8*pane, 10)
	node.WriteSteps(0, 8)
	node.Appender = observedAppender{node.Fixture, func(samples []ingest.Sample) error {
		if samples[0].Labels.Get("__name__") == "broken" {
			return batch.ErrRequestTooLarge
		}
		return nil
	}}
	node.commitDeletion("load")
	node.WriteSteps(9, 200)
	require.Greater(t, node.getStoredTime("unrelated"), startTime+120*pane)
	require.ErrorContains(t, node.tryDeletion("load", math.MinInt64, math.MaxInt64, false), "the points of broken through")
	node.Appender = node.Fixture
	last := node.writeUntilApplied()
	node.WriteSteps(last+1, last+10)
	require.Greater(t, node.getStoredTime("above"), startTime+10*pane)
	require.Equal(t, []float64{1, 2}, append(node.QueryAt("r", startTime+10*pane), node.QueryAt("above", startTime+10*pane)...))
}

func TestPendingDeletionsAreBounded(t *testing.T) {
	var state deletionState
	for index := range int64(maxPendingDeletions) {
		require.NoError(t, state.addDeletion(Deletion{Selectors: []string{"load"}, MaxTime: index}, 1, 0))
	}
	require.NoError(t, state.addDeletion(Deletion{Selectors: []string{"load"}}, 1, 0), "a repeated call")
	require.ErrorIs(t, state.addDeletion(Deletion{Selectors: []string{"other"}}, 1, 0), ErrDeletionPending)
}

// Nodes of release 7a90b46 cannot apply a pending deletion.
func TestDeletionOfAnInputIsRefusedDuringAnUpgrade(t *testing.T) {
	f := rulestest.NewFixture(t, sumRule)
	node := startNode(f)
	node.Write("other", "a", startTime, 1)
	node.Write("other", "unread", startTime, 1)
	node.WriteSteps(0, 8)
	f.Cluster.Map.ClusterVersion = topology.ClusterVersion2
	require.True(t, node.commitDeletion(`{instance="unread"}`))
	require.Empty(t, node.QueryInstant(`{instance="unread"}`))
	require.ErrorContains(t, node.tryDeletion("load", 0, math.MaxInt64, false), "nothing is deleted")
	require.NoError(t, node.tryDeletion("load", 0, startTime-3600_000, false))
	require.NoError(t, node.tryDeletion("other", 0, math.MaxInt64, false))
	require.Equal(t, map[string]float64{"{}": 2}, node.QueryInstant(`count({__name__=~"load|other|r"})`))
	require.NoError(t, node.tryDeletion("load", 0, math.MaxInt64, true))
	require.Empty(t, node.QueryInstant("load"))
	require.Zero(t, *node.deletions.getValue())
}

// observedAppender calls observe before each Append, which fails with its error.
type observedAppender struct {
	ruleeval.Appender
	observe func([]ingest.Sample) error
}

func (a observedAppender) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	if err := a.observe(samples); err != nil {
		return err
	}
	return a.Appender.Append(ctx, samples, options)
}

func TestDeletionOfARecordedNameRemovesItsUnstoredPoints(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: above, expr: r * 2}, {record: count, expr: (sum(count) or vector(0)) + 1}]}]`))
	node.WriteSteps(0, 69)
	node.commitDeletion(`{__name__=~"r|count"}`)
	for step := node.writeUntilApplied() + 1; step < 180; step += 5 {
		node.WriteSteps(step, step+4)
		require.Equal(t, []float64{float64(step - 65)}, node.QueryAt("count_over_time(r[1h])", node.Epoch().Watermark))
		require.Equal(t, []float64{float64(step - 65)}, node.QueryAt("count", node.Epoch().Watermark))
		require.Equal(t, []float64{float64(step + 5)}, node.QueryAt("count_over_time(above[1h])", node.Epoch().Watermark))
	}
}

func TestDeletedHostHasNoRecordedSeries(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`))
	node.Write("load", "caf\ufffd", startTime, 10)
	node.WriteSteps(0, 8)
	node.commitDeletion(`{instance="caf\ufffd"}`)
	last := node.writeUntilApplied()
	for _, steps := range [][2]int64{{last + 1, last + 1}, {last + 2, 110}} {
		node.WriteSteps(steps[0], steps[1])
		instances, err := node.GetCatalog().ListLabelValues(t.Context(), node.Epoch(), "instance", summary.Selection{Tenant: node.Tenant, MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher("r")}}, MaxTime: math.MaxInt64})
		require.NoError(t, err)
		require.Equal(t, []string{"a"}, instances)
	}
}

// Each case has the results once its deletion is applied, and again once all its steps are stored. Host a has the load 1.
func TestAnswersAfterADeletion(t *testing.T) {
	type answer struct {
		text     string
		step     int64
		expected []float64
	}
	const copyAndSum = `[{name: a, rules: [{record: r, expr: max by (instance) (load)}, {record: total, expr: sum(r)}]}]`
	const twoOffsets = `[{name: a, rules: [{record: r, expr: %[1]s}]}, {name: b, query_offset: 1m, rules: [{record: r, expr: %[1]s, labels: {%s}}]}]`
	for name, test := range map[string]struct {
		groups, selector string
		// loads holds those of host b by step. The deletion follows step 12, and a reload of laterGroups if that is not empty.
		loads            map[int64]float64
		minStep, maxStep int64
		laterGroups      string
		answers          []answer
	}{
		"an unstored series and its input": {
			copyAndSum, `{instance="b"}`, map[int64]float64{0: 10}, 0, 999, "", []answer{{"total", 12, []float64{11}}, {"total", 13, []float64{1}}, {"sum(r)", 12, []float64{1}}},
		},
		"a time range": {
			copyAndSum, `{instance="b"}`, map[int64]float64{0: 0, 1: 1, 2: 2, 3: 3, 4: 4, 5: 5, 6: 6}, 2, 3, "",
			[]answer{{`count_over_time(r{instance="b"}[1h])`, 6, []float64{5}}, {`sum_over_time(r{instance="b"}[1h])`, 6, []float64{16}}, {"total", 3, []float64{4}}},
		},
		"all points, but not their stale marker": {
			copyAndSum, `r{instance="b"}`, map[int64]float64{0: 10, 5: matrix.Absent}, 0, 4, "", []answer{{"total", 4, []float64{11}}, {"total", 6, []float64{1}}},
		},
		"the last points and their stale marker": {
			copyAndSum, `r{instance="b"}`, map[int64]float64{0: 10, 9: matrix.Absent}, 6, 999, "", []answer{{"sum(r)", 19, []float64{11}}, {"sum(r)", 29, []float64{1}}},
		},
		"the last points of a live series, and their inputs": {
			copyAndSum, `{instance="b"}`, map[int64]float64{-15: 10, 4: 10, 12: 10}, 4, 999, "", []answer{{"sum(r)", 12, []float64{11}}, {"sum(r)", 13, []float64{1}}, {"total", 13, []float64{1}}},
		},
		"the last points of an ended series, and their inputs": {
			copyAndSum, `{instance="b"}`, map[int64]float64{-15: 10, 4: 10, 9: matrix.Absent}, 4, 999, "", []answer{{"sum(r)", 13, []float64{11}}, {"sum(r)", 23, []float64{1}}},
		},
		"after a raised interval": {
			`[{name: a, rules: [{record: r, expr: 'sum(load{instance="b"})'}]}]`, `load{instance="b"}`, map[int64]float64{0: 10}, 0, 999,
			`[{name: a, interval: 1m, rules: [{record: r, expr: sum by (instance) (load)}]}]`, []answer{{"sum(r)", 15, []float64{10}}, {"sum(r)", 16, []float64{1}}},
		},
		"a name with two query offsets": {
			fmt.Sprintf(twoOffsets, "load", "group: b"), "r", nil, 0, 999, "", []answer{{"count_over_time(r[1h])", 12, []float64{}}, {"sum(r)", 13, []float64{2}}},
		},
		"the input of equal rules with two query offsets": {
			fmt.Sprintf(twoOffsets, "'topk(1, load)'", ""), `load{instance="b"}`, map[int64]float64{0: 10}, 0, 999, "", []answer{{"sum(r)", 12, []float64{10}}, {"sum(r)", 13, []float64{1}}},
		},
		"the input of one of two rules with a reader between them": {
			`[{name: a, rules: [{record: r, expr: 'load > 5'}, {record: total, expr: sum(r)}, {record: r, expr: 'load < 5'}]}]`, `load{instance="b"}`, map[int64]float64{0: 10}, 0, 999, "",
			[]answer{{"sum(r)", 12, []float64{11}}, {"sum(r)", 13, []float64{1}}, {"total", 14, []float64{1}}},
		},
		"all series": {
			`[{name: a, rules: [{record: missing, expr: absent(load)}]}]`, `{__name__=~".+"}`, nil, -999, 999, "", []answer{{"count_over_time(missing[1h])", 50, []float64{}}},
		},
		"the input of a rule that reads alerts": {
			`[{name: a, rules: [{alert: High, expr: load > 5}, {record: r, expr: (count(ALERTS) or vector(0)) + 10 * count(load)}]}]`, `{__name__=~"panedb_.*|load", instance!="a"}`,
			map[int64]float64{0: 1, 11: 9, 12: 1}, 0, 999, "", []answer{{"r", 11, []float64{21}}, {"r", 13, []float64{10}}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startNode(rulestest.NewFixture(t, "groups: "+test.groups))
			for step, load := range test.loads {
				node.Write("load", "b", startTime+step*pane, load)
			}
			if node.WriteSteps(0, 12); test.laterGroups != "" {
				node.ReloadRules("groups: " + test.laterGroups)
			}
			require.False(t, node.deleteTimeRange(test.selector, startTime+test.minStep*pane, startTime+test.maxStep*pane))
			last := node.writeUntilApplied()
			for _, last = range []int64{last, 120} {
				node.WriteSteps((node.Epoch().Watermark-startTime)/pane+1, last)
				for _, answer := range test.answers {
					require.Equal(t, answer.expected, node.QueryAt(answer.text, startTime+answer.step*pane), "%v at step %d", answer, last)
				}
			}
		})
	}
}

func TestDeletionKeepsTheMarkersOfRecordingRules(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	node.WriteSteps(0, 99)
	f.DeleteSeries("r")
	require.True(t, node.commitDeletion(`{__name__=~"panedb_.*"}`))
	require.Empty(t, startNode(f).QueryAt("count_over_time(r[1h])", startTime+20*pane))
}

func TestDeletionChangesNoRecordedPoint(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}, {record: total, expr: sum(load)}, {record: above, expr: r * 2}]}]`))
	for step := range int64(70) {
		node.Write("load", "deleted", startTime+step*pane, 10)
		node.WriteSteps(step, step)
	}
	const text = `{__name__=~"r|total|above"} and on () vector(time()) <= 1700001075`
	expected := node.QueryRange(text)
	node.commitDeletion(`load{instance="deleted"}`)
	for step := int64(70); step < 140; step += 3 {
		require.Equal(t, expected, node.QueryRange(text), "step %d", step)
		node.WriteSteps(step, step+2)
	}
	require.Equal(t, []float64{1, 1}, append(node.QueryAt("sum(r)", startTime+70*pane), node.QueryAt("total", startTime+70*pane)...))
}

// Host b is deleted after step 69. Its absence adds points to each rule, and ends a failure or the limit of some.
func TestDeletionAddsNoRecordedPoint(t *testing.T) {
	for name, rules := range map[string]string{
		"absent":     `rules: [{record: r, expr: 'absent(load{instance="b"})'}, {record: above, expr: r * 2}]`,
		"unless":     `rules: [{record: r, expr: 'load{instance="a"} unless on () load > 5'}]`,
		"topk":       `rules: [{record: r, expr: 'topk(1, load)'}]`,
		"comparison": `rules: [{record: r, expr: sum(load) < 5}]`,
		"failure":    `rules: [{record: r, expr: load, labels: {instance: all}}, {record: above, expr: count(r)}]`,
		"limit":      `limit: 1, rules: [{record: r, expr: max by (instance) (load)}]`,
		"cycle":      `rules: [{record: r, expr: '(above or vector(0)) + count(absent(load{instance="b"}))'}, {record: above, expr: sum(r)}]`,
		"offset":     `query_offset: 30s, rules: [{record: r, expr: 'topk(1, load)'}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startNode(rulestest.NewFixture(t, "groups: [{name: a, "+rules+"}]"))
			for step := range int64(70) {
				node.Write("load", "b", startTime+step*pane, 10)
				node.WriteSteps(step, step)
			}
			last := node.GetRuleSet().CurrentRules[0].GetLastVisibleTime(node.GetPublished())
			text := fmt.Sprintf(`{__name__=~"r|above"} and on () vector(time()) <= %d`, last/1000)
			expected, expectedCount := node.QueryRange(text), node.QueryAt("sum(count_over_time(r[30m]))", last)
			node.commitDeletion(`load{instance="b"}`)
			for step := int64(70); step < 145; step += 5 {
				require.Equal(t, expected, node.QueryRange(text), "step %d", step)
				require.Equal(t, expectedCount, node.QueryAt("sum(count_over_time(r[30m]))", last), "step %d", step)
				node.WriteSteps(step, step+4)
				if step >= 115 { // The deletion is applied.
					require.Equal(t, []float64{1}, node.QueryAt("sum(r)", startTime+70*pane), "step %d", step)
				}
			}
			require.Greater(t, node.getStoredTime("r"), startTime+70*pane)
		})
	}
}

// The last point of host b is exactly 5 minutes old at step 20.
func TestReaderOfALaterRuleSeesNoExpiredPoint(t *testing.T) {
	for expression, expected := range map[string][]float64{
		"count(r)": {2, 1}, "time() - min(timestamp((r)))": {285, 15}, `absent(r{instance="b"}) and on (instance) other`: {1},
	} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: early, expr: '`+expression+`'}, {record: r, expr: load}]}]`))
		node.Write("r", "b", startTime, 1)
		node.Write("other", "b", startTime+pane, 1)
		node.WriteSteps(0, 20)
		require.Equal(t, expected, append(node.QueryAt("early", startTime+19*pane), node.QueryAt("early", startTime+20*pane)...), expression)
	}
}

func TestReplacementOfADeletedSampleCorrectsTheRecordedPoint(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.Write("load", "b", startTime+4*pane, 1000)
	node.WriteSteps(0, 8)
	require.NoError(t, node.tryDeletion(`load{instance="b"}`, startTime+4*pane, startTime+4*pane, true))
	node.Write("load", "b", startTime+4*pane, 2)
	for _, steps := range [][2]int64{{9, 9}, {10, 120}} {
		node.WriteSteps(steps[0], steps[1])
		require.Equal(t, []float64{3}, node.QueryAt("r", startTime+8*pane), "step %d", steps[1])
	}
}

// This is an expected failure: see docs/known-issues.md.
func TestPendingDeletionHasNoTimeout(t *testing.T) {
	for name, holdDeletion := range map[string]func(*testNode){
		"the watermark stands": func(*testNode) {},
		"a rule cannot be stored": func(node *testNode) {
			node.Appender = observedAppender{node.Fixture, func([]ingest.Sample) error { return batch.ErrRequestTooLarge }}
			node.WriteSteps(9, 100)
		},
		"its restore was interrupted": func(node *testNode) {
			require.NoError(t, node.deletions.updateValue(t.Context(), func(next *deletionState) error {
				next.Pending[0].UnconfirmedBy = 1
				return nil
			}))
			node.WriteSteps(9, 100)
		},
	} {
		node := startNode(rulestest.NewFixture(t, sumRule))
		node.WriteSteps(0, 8)
		require.False(t, node.commitDeletion("load"))
		holdDeletion(node)
		node.Clock.Add(ruleset.MaxBacklog)
		node.continueDeletions(t.Context(), node.GetPublished())
		require.False(t, node.commitDeletion("load"), "unexpected pass: %s", name)
		require.Equal(t, []float64{1}, node.QueryAt("load", startTime+8*pane), name)
	}
}
