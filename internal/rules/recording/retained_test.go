package recording

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Two clusters get the same samples, some of them late, and one of them has deletions. Until the first
// deletion, each recorded point that no deletion selects is equal in both, whenever it is read.
func TestRecordedPointsIgnoreTheDeletionOfTheirInputs(t *testing.T) {
	expressions := []string{
		"sum(load)", "load", "topk(1, load)", "sum(load) < 12", `absent(load{instance="b"})`, `load{instance="a"} unless on () load > 8`,
		"sum(rate(load[1m]))", "quantile(0.5, load offset 30s)", "max(max_over_time((load * 2)[1m:15s]))", "sum(timestamp(load)) % 1000",
		`sum(load) + on () group_left load{instance!="a"} > 0`, `load{instance="a"} * on () (load > 6)`, "sum(sum_over_time(load[20m]))",
		"sum(latency)", "histogram_count(sum(rate(latency[1m])))", `count({instance="b", __name__=~"l.*"})`,
	}
	for seed := range uint64(len(expressions)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
			rules := fmt.Sprintf(`groups:
- {name: a, query_offset: %s, interval: %s, limit: %s, rules: [{record: early, expr: count(r)}, {record: r, expr: '%s'}, {record: host, expr: load}]}
- {name: b, rules: [{record: total, expr: sum(host)}, {record: above, expr: 'sum(count_over_time(r[1m])) + ((above %% 7) or vector(0))'}]}`,
				pick("0s", "0s", "30s"), pick("15s", "15s", "30s"), pick("0", "0", "3"), expressions[int(seed)%len(expressions)])
			node, reference := startNode(rulestest.NewFixture(t, rules)), startNode(rulestest.NewFixture(t, rules))
			writeSample := func(instance string, step int64) {
				samples := []ingest.Sample{
					{Labels: labels.FromStrings("__name__", "load", "instance", instance), Timestamp: startTime + step*pane, Value: float64(random.IntN(10))},
					{Labels: labels.FromStrings("__name__", "latency", "instance", instance), Timestamp: startTime + step*pane, Histogram: tsdbutil.GenerateTestFloatHistogram(step)},
				}
				for _, target := range []*testNode{node, reference} {
					require.NoError(t, target.Append(t.Context(), samples, ingest.AppendOptions{}))
				}
			}
			firstDeletion, selectors := 8+random.Int64N(70), []string{pick(`{instance="b"}`, `{__name__=~"load|latency", instance="b"}`), `{__name__=~"load|latency", instance=~"a|c"}`}
			// A deleted recorded series no longer follows late samples, so its host gets none.
			lateInstances := []string{"a", "c", "d"}
			end := startTime + firstDeletion*pane - node.GetRuleSet().CurrentRules[0].PointDelay
			requireEqualPoints := func(step int64) {
				for _, text := range []string{`{__name__=~"early|r|total|above", instance!="b"}`, `r{instance="a"}`, `count_over_time(r{instance!="b"}[20m])`, "sum(total)"} {
					var results []string
					for _, target := range []*testNode{reference, node} {
						result, err := target.Queries.Range(t.Context(), query.Request{Query: text, Start: startTime, End: end, Step: pane})
						require.NoError(t, err)
						results = append(results, querytest.ConvertResult(result).String())
					}
					require.Equal(t, results[0], results[1], "%s at step %d, deletion of %s at step %d, %s", text, step, selectors[0], firstDeletion, rules)
				}
			}
			isWritten := map[string]bool{}
			for step := range firstDeletion + 100 {
				for _, instance := range []string{"a", "b", "c"} {
					if isWritten[fmt.Sprint(instance, step)] = random.IntN(4) > 0; isWritten[fmt.Sprint(instance, step)] {
						writeSample(instance, step)
					}
				}
				if instance, late := pick(lateInstances...), max(0, step-random.Int64N(20)); step < firstDeletion+20 && !isWritten[fmt.Sprint(instance, late)] {
					isWritten[fmt.Sprint(instance, late)] = true
					writeSample(instance, late)
				}
				node.Advance(startTime + step*pane)
				reference.Advance(startTime + step*pane)
				switch age := step - firstDeletion; age {
				case 0, 5:
					require.NoError(t, node.tryDeletion(selectors[age/5]))
				case 12:
					node = startNode(node.Fixture)
				}
				if age := step - firstDeletion; age >= 0 && (age < 8 || age%19 == 0) {
					requireEqualPoints(step)
				}
			}
			require.Greater(t, node.getStoredTime("above"), startTime+firstDeletion*pane)
		})
	}
}

const sumRule = `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`

// Host c is delayed by a fault, and host d has not written yet.
func TestLateSamplesCorrectThePointsThatReadADeletedSeries(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.Write("load", "deleted", startTime, 10)
	node.WriteSteps(0, 8)
	node.Member.Cluster = faultedMember{node.Fixture, topology.Fault{Watermark: startTime + 6*pane, End: startTime + 8*pane}}
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.Write("load", "c", startTime+7*pane, 100)
	node.Write("load", "d", startTime+pane, 1000)
	for _, steps := range [][2]int64{{9, 9}, {10, 120}} {
		node.WriteSteps(steps[0], steps[1])
		require.Empty(t, node.QueryAt(`load{instance="deleted"}`, startTime))
		for step, expected := range map[int64]float64{0: 11, 6: 1011, 8: 1111, 9: 1101} {
			require.Equal(t, []float64{expected}, node.QueryAt("r", startTime+step*pane), "step %d at step %d", step, steps[1])
		}
	}
	require.NotContains(t, string(node.GetInstalledRuleSet().EncodedDeletions), "inputs", "the samples expire without another deletion")
}

func TestDeletionRetainsTheSamplesOfStepsThatCloseMeanwhile(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.Write("load", "deleted", startTime, 10)
	node.WriteSteps(0, 8)
	syncCount := 0
	node.Member.Cluster = syncObservingMember{faultedMember{Fixture: node.Fixture}, func() {
		if syncCount++; syncCount == 2 {
			node.Publish(startTime + 10*pane)
		}
	}}
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.WriteSteps(11, 11)
	require.Equal(t, []float64{11*11 + 1}, node.QueryAt("sum_over_time(r[1h])", startTime+11*pane))
}

func TestDeletedHostHasNoRecordedSeries(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`))
		node.Write("load", "deleted", startTime, 10)
		node.WriteSteps(0, 8)
		node.deleteKeepingPoints(`{instance="deleted"}`)
		for _, steps := range [][2]int64{{9, 9}, {10, 90}} {
			node.WriteSteps(steps[0], steps[1])
			instances, err := node.GetCatalog().ListLabelValues(t.Context(), node.Epoch(), "instance", summary.Selection{MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher("r")}}, MaxTime: math.MaxInt64})
			require.NoError(t, err)
			require.Equal(t, []string{"a"}, instances)
		}
	})
}

func TestRulesBeyondTheLimitsOfRetentionAreFrozen(t *testing.T) {
	for name, test := range map[string]struct {
		hostCount, stepCount int
		deleted              string
	}{
		"many inputs":          {maxGatheredSeries + 1, 1, `load{instance="0"}`},
		"many deleted samples": {1000, 40, "load"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}, {record: small, expr: 'load{instance="0"}'}]}]`))
			for step := range int64(test.stepCount) {
				node.WriteHosts("load", test.hostCount, startTime+step*pane, 1)
			}
			node.Advance(startTime + int64(test.stepCount)*pane)
			expected := node.QueryRange(`{__name__=~"r|small"}`)
			node.deleteKeepingPoints(test.deleted)
			require.Equal(t, expected, node.QueryRange(`{__name__=~"r|small"}`))
			require.Empty(t, node.GetRuleSet().CurrentRules[0].Retained)
			require.Len(t, node.GetRuleSet().CurrentRules[1].Retained, 1)
		})
	}
}

func TestDeletionsFreezeOnceTheDocumentIsHalfFull(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	const groupCount, hostCount, stepCount = 4, 500, 40
	for step := range int64(stepCount) {
		for host := range groupCount * hostCount {
			node.Write("load", fmt.Sprint(host%groupCount, "-", host), startTime+step*pane, 1)
		}
	}
	node.Advance(startTime + stepCount*pane)
	expected := node.QueryRange("r")
	for group := range groupCount {
		node.deleteKeepingPoints(fmt.Sprintf(`load{instance=~"%d-.*"}`, group))
		require.Equal(t, expected, node.QueryRange("r"))
	}
	require.Len(t, node.GetRuleSet().CurrentRules[0].Retained, 3)
}

// The paused node has not noticed that another has stored its name, whose input is deleted afterwards.
func TestResumedRecorderDoesNotComputeStoredStepsAgain(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'absent(load{instance="a"})'}]}]`)
	paused, other := startNode(f), startNode(f)
	paused.WriteSteps(0, 8)
	other.WriteSteps(9, 100)
	f.DeleteSeries("load")
	f.DeletionCount.Store(0) // The series of r is in a partition that the deletion has not matched.
	paused.WriteSteps(101, 110)
	require.Empty(t, paused.QueryAt("count_over_time(r[5m])", startTime+30*pane))
}

func (n *testNode) deleteTimeRange(selector string, minTime, maxTime int64) {
	matcherSets, err := compiler.Parser().ParseMetricSelectors([]string{selector})
	require.NoError(n.T, err)
	require.NoError(n.T, n.keepPoints(matcherSets, minTime, maxTime))
	for _, target := range n.Stores {
		target.DeleteSeries(matcherSets, minTime, maxTime)
	}
	n.Publish(n.Epoch().Watermark)
}

func TestDeletionThroughTheLastPointKeepsTheStaleMarkerForReaders(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: total, expr: sum(r)}]}]`))
		node.Write("load", "ended", startTime, 10)
		node.Write("load", "ended", startTime+5*pane, matrix.Absent)
		node.WriteSteps(0, 12)
		node.deleteTimeRange(`r{instance="ended"}`, math.MinInt64, startTime+4*pane)
		for _, steps := range [][2]int64{{13, 13}, {14, 120}} {
			node.WriteSteps(steps[0], steps[1])
			require.Equal(t, []float64{11, 1}, append(node.QueryAt("total", startTime+4*pane), node.QueryAt("total", startTime+6*pane)...), "step %d", steps[1])
		}
	})
}

func TestReplacementOfADeletedSampleCorrectsTheRecordedPoint(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.WriteSteps(0, 8)
	for _, value := range []float64{1000, 100} {
		node.Write("load", "b", startTime+4*pane, value)
		node.Publish(node.Epoch().Watermark)
		node.deleteTimeRange(`load{instance="b"}`, startTime+4*pane, startTime+4*pane)
		require.Equal(t, []float64{value + 1}, node.QueryAt("r", startTime+8*pane))
	}
	node.Write("load", "b", startTime+4*pane, 2)
	for _, steps := range [][2]int64{{9, 9}, {10, 120}} {
		node.WriteSteps(steps[0], steps[1])
		require.Equal(t, []float64{3}, node.QueryAt("r", startTime+8*pane), "step %d", steps[1])
	}
}

func TestDeletedStaleMarkerGivesEqualComputedAndStoredAnswers(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
	node.WriteSteps(0, 59)
	node.Write("load", "ended", startTime+60*pane, 10)
	node.Write("load", "ended", startTime+75*pane, matrix.Absent)
	node.WriteSteps(60, 78)
	node.deleteTimeRange(`r{instance="ended"}`, startTime+72*pane, math.MaxInt64)
	for _, steps := range [][2]int64{{79, 95}, {96, 200}} {
		node.WriteSteps(steps[0], steps[1])
		require.Equal(t, []float64{11, 1}, append(node.QueryAt("sum(r)", startTime+85*pane), node.QueryAt("sum(r)", startTime+95*pane)...), "step %d", steps[1])
	}
}

// The second deletion runs before each SyncDocuments of the first, which stores no point and so calls no Append.
func TestConcurrentRetainingDeletions(t *testing.T) {
	for syncIndex := 1; syncIndex <= 3; syncIndex++ {
		deleteConcurrently := func(node *testNode, selector string, runSecondDeletion func()) {
			syncCount := 0
			node.Member.Cluster = syncObservingMember{faultedMember{Fixture: node.Fixture}, func() {
				if syncCount++; syncCount == syncIndex {
					runSecondDeletion()
				}
			}}
			node.deleteKeepingPoints(selector)
			require.GreaterOrEqual(node.T, syncCount, syncIndex)
		}
		t.Run(fmt.Sprint("deleted points, sync ", syncIndex), func(t *testing.T) {
			f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
			node, other := startNode(f), startNode(f)
			node.WriteSteps(0, 8)
			deleteConcurrently(other, "load", func() { node.deleteKeepingPoints("r") })
			require.Empty(t, node.QueryInstant("count_over_time(r[1h])"))
			node.WriteSteps(9, 110)
			require.Empty(t, node.QueryAt("count_over_time(r[1h])", startTime+8*pane))
		})
		t.Run(fmt.Sprint("hidden points, sync ", syncIndex), func(t *testing.T) {
			f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'topk(1, load)'}]}]`)
			node, other := startNode(f), startNode(f)
			node.Write("load", "b", startTime, 5)
			node.Write("load", "c", startTime, 10)
			node.WriteSteps(0, 8)
			deleteConcurrently(node, `load{instance=~"b|c"}`, func() {
				f.Publish(startTime + 10*pane)
				other.deleteKeepingPoints(`load{instance="c"}`)
			})
			require.Equal(t, map[string]float64{`{instance="c"}`: 11}, node.QueryInstant("count_over_time(r[1h])"))
		})
	}
}

// documentObservingMember calls observe before each ReplaceDocument.
type documentObservingMember struct {
	*rulestest.Fixture
	observe func()
}

func (m documentObservingMember) ReplaceDocument(ctx context.Context, key string, previous, next []byte) (bool, error) {
	m.observe()
	return m.Fixture.ReplaceDocument(ctx, key, previous, next)
}

// Each evaluation takes its epoch and rule before a record of the deletion is committed, and reads its inputs afterwards.
func TestEvaluationThatSpansADeletionReadsTheDeletedPoints(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: total, expr: sum(r)}]}]`))
	node.Write("load", "deleted", startTime, 10)
	node.WriteSteps(0, 8)
	var epochs []topology.Published
	var readers []*ruleset.Rule
	node.Member.Cluster = documentObservingMember{node.Fixture, func() {
		epochs, readers = append(epochs, node.GetPublished()), append(readers, node.GetRuleSet().CurrentRules[1])
	}}
	require.NoError(t, node.keepPoints([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "deleted")}}, math.MinInt64, math.MaxInt64))
	require.NotEmpty(t, readers)
	for i, reader := range readers {
		request, memory := &pointRequest{rule: reader, text: reader.Text, after: startTime + 3*pane, through: startTime + 4*pane}, node.viewMemory.NewReservation()
		node.computePoints(t.Context(), epochs[i], []*pointRequest{request}, memory)
		memory.Close()
		require.NoError(t, request.err)
		require.Equal(t, []float64{11}, request.Series[0].Values, "record %d", i)
	}
}

// The deletion fails between its two records, so it has deleted nothing. Late samples then change one point of r, and remove others.
func TestInterruptedDeletionHidesNoLateSampleFromReaders(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		t.Run(fmt.Sprint("isRepeated=", isRepeated), func(t *testing.T) {
			f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load > 0}, {record: total, expr: sum(r)}]}]`)
			node := startNode(f)
			node.Write("load", "b", startTime, 10)
			node.WriteSteps(0, 8)
			node.Member.Cluster = singleRecordMember{f}
			require.ErrorIs(t, node.tryDeletion(`{instance="b"}`), context.DeadlineExceeded)
			node = startNode(f)
			node.Write("load", "b", startTime+3*pane, 100)
			node.Write("load", "b", startTime+6*pane, 0)
			node.WriteSteps(9, 9)
			require.Equal(t, []float64{100}, node.QueryAt(`r{instance="b"}`, startTime+4*pane))
			if isRepeated {
				node.deleteKeepingPoints(`{instance="b"}`)
				require.Empty(t, node.QueryAt(`r{instance="b"}`, startTime+4*pane))
			}
			for step := int64(10); step < 130; step += 10 {
				node.WriteSteps(step, step+9)
				for queried, expected := range map[int64]float64{2: 11, 4: 101, 8: 1} {
					require.Equal(t, []float64{expected}, node.QueryAt("total", startTime+queried*pane), "step %d at step %d", queried, step+9)
				}
			}
			require.NotContains(t, string(node.GetInstalledRuleSet().EncodedDeletions), "inputs")
		})
	}
}

// singleRecordMember fails ReplaceDocument once the document exists.
type singleRecordMember struct{ *rulestest.Fixture }

func (m singleRecordMember) ReplaceDocument(ctx context.Context, key string, previous, next []byte) (bool, error) {
	if len(previous) > 0 {
		return false, context.DeadlineExceeded
	}
	return m.Fixture.ReplaceDocument(ctx, key, previous, next)
}
