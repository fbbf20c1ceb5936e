package rules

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
			node, reference := newFixture(t, rules).startNode(), newFixture(t, rules).startNode()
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
			end := startTime + firstDeletion*pane - node.getRuleSet().rules[0].pointDelay
			requireEqualPoints := func(step int64) {
				for _, text := range []string{`{__name__=~"early|r|total|above", instance!="b"}`, `r{instance="a"}`, `count_over_time(r{instance!="b"}[20m])`, "sum(total)"} {
					var results []string
					for _, target := range []*testNode{reference, node} {
						result, err := target.queries.Range(t.Context(), query.Request{Query: text, Start: startTime, End: end, Step: pane})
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
				node.advance(startTime + step*pane)
				reference.advance(startTime + step*pane)
				switch age := step - firstDeletion; age {
				case 0, 5:
					require.NoError(t, node.tryDeletion(selectors[age/5]))
				case 12:
					node = node.startNode()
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
	node := newFixture(t, sumRule).startNode()
	node.write("load", "deleted", startTime, 10)
	node.writeSteps(0, 8)
	node.config.Cluster = faultedMember{node.fixture, topology.Fault{Watermark: startTime + 6*pane, End: startTime + 8*pane}}
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.write("load", "c", startTime+7*pane, 100)
	node.write("load", "d", startTime+pane, 1000)
	for _, steps := range [][2]int64{{9, 9}, {10, 120}} {
		node.writeSteps(steps[0], steps[1])
		require.Empty(t, node.queryAt(`load{instance="deleted"}`, startTime))
		for step, expected := range map[int64]float64{0: 11, 6: 1011, 8: 1111, 9: 1101} {
			require.Equal(t, []float64{expected}, node.queryAt("r", startTime+step*pane), "step %d at step %d", step, steps[1])
		}
	}
	require.NotContains(t, string(node.getInstalledRuleSet().encodedDeletions), "inputs", "the samples expire without another deletion")
}

func TestDeletionRetainsTheSamplesOfStepsThatCloseMeanwhile(t *testing.T) {
	node := newFixture(t, sumRule).startNode()
	node.write("load", "deleted", startTime, 10)
	node.writeSteps(0, 8)
	syncCount := 0
	node.config.Cluster = syncObservingMember{faultedMember{fixture: node.fixture}, func() {
		if syncCount++; syncCount == 2 {
			node.Publish(startTime + 10*pane)
		}
	}}
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.writeSteps(11, 11)
	require.Equal(t, []float64{11*11 + 1}, node.queryAt("sum_over_time(r[1h])", startTime+11*pane))
}

func TestDeletedHostHasNoRecordedSeries(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`).startNode()
		node.write("load", "deleted", startTime, 10)
		node.writeSteps(0, 8)
		node.deleteKeepingPoints(`{instance="deleted"}`)
		for _, steps := range [][2]int64{{9, 9}, {10, 90}} {
			node.writeSteps(steps[0], steps[1])
			instances, err := node.GetCatalog().ListLabelValues(t.Context(), node.Epoch(), "instance", summary.Selection{MatcherSets: [][]*labels.Matcher{{newNameMatcher("r")}}, MaxTime: math.MaxInt64})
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
			node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}, {record: small, expr: 'load{instance="0"}'}]}]`).startNode()
			for step := range int64(test.stepCount) {
				node.writeHosts("load", test.hostCount, startTime+step*pane, 1)
			}
			node.advance(startTime + int64(test.stepCount)*pane)
			expected := node.queryRange(`{__name__=~"r|small"}`)
			node.deleteKeepingPoints(test.deleted)
			require.Equal(t, expected, node.queryRange(`{__name__=~"r|small"}`))
			require.Empty(t, node.getRuleSet().rules[0].retained)
			require.Len(t, node.getRuleSet().rules[1].retained, 1)
		})
	}
}

func TestDeletionsFreezeOnceTheDocumentIsHalfFull(t *testing.T) {
	node := newFixture(t, sumRule).startNode()
	const groupCount, hostCount, stepCount = 4, 500, 40
	for step := range int64(stepCount) {
		for host := range groupCount * hostCount {
			node.write("load", fmt.Sprint(host%groupCount, "-", host), startTime+step*pane, 1)
		}
	}
	node.advance(startTime + stepCount*pane)
	expected := node.queryRange("r")
	for group := range groupCount {
		node.deleteKeepingPoints(fmt.Sprintf(`load{instance=~"%d-.*"}`, group))
		require.Equal(t, expected, node.queryRange("r"))
	}
	require.Len(t, node.getRuleSet().rules[0].retained, 3)
}

// The paused node has not noticed that another has stored its name, whose input is deleted afterwards.
func TestResumedRecorderDoesNotComputeStoredStepsAgain(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'absent(load{instance="a"})'}]}]`)
	paused, other := f.startNode(), f.startNode()
	paused.writeSteps(0, 8)
	other.writeSteps(9, 100)
	f.deleteSeries("load")
	f.deletionCount.Store(0) // The series of r is in a partition that the deletion has not matched.
	paused.writeSteps(101, 110)
	require.Empty(t, paused.queryAt("count_over_time(r[5m])", startTime+30*pane))
}

func (n *testNode) deleteTimeRange(selector string, minTime, maxTime int64) {
	matcherSets, err := compiler.Parser().ParseMetricSelectors([]string{selector})
	require.NoError(n.t, err)
	require.NoError(n.t, n.keepPoints(matcherSets, minTime, maxTime))
	for _, target := range n.Stores {
		target.DeleteSeries(matcherSets, minTime, maxTime)
	}
	n.Publish(n.Epoch().Watermark)
}

func TestDeletionThroughTheLastPointKeepsTheStaleMarkerForReaders(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: total, expr: sum(r)}]}]`).startNode()
		node.write("load", "ended", startTime, 10)
		node.write("load", "ended", startTime+5*pane, matrix.Absent)
		node.writeSteps(0, 12)
		node.deleteTimeRange(`r{instance="ended"}`, math.MinInt64, startTime+4*pane)
		for _, steps := range [][2]int64{{13, 13}, {14, 120}} {
			node.writeSteps(steps[0], steps[1])
			require.Equal(t, []float64{11, 1}, append(node.queryAt("total", startTime+4*pane), node.queryAt("total", startTime+6*pane)...), "step %d", steps[1])
		}
	})
}

func TestReplacementOfADeletedSampleCorrectsTheRecordedPoint(t *testing.T) {
	node := newFixture(t, sumRule).startNode()
	node.writeSteps(0, 8)
	for _, value := range []float64{1000, 100} {
		node.write("load", "b", startTime+4*pane, value)
		node.Publish(node.Epoch().Watermark)
		node.deleteTimeRange(`load{instance="b"}`, startTime+4*pane, startTime+4*pane)
		require.Equal(t, []float64{value + 1}, node.queryAt("r", startTime+8*pane))
	}
	node.write("load", "b", startTime+4*pane, 2)
	for _, steps := range [][2]int64{{9, 9}, {10, 120}} {
		node.writeSteps(steps[0], steps[1])
		require.Equal(t, []float64{3}, node.queryAt("r", startTime+8*pane), "step %d", steps[1])
	}
}

func TestDeletedStaleMarkerGivesEqualComputedAndStoredAnswers(t *testing.T) {
	node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`).startNode()
	node.writeSteps(0, 59)
	node.write("load", "ended", startTime+60*pane, 10)
	node.write("load", "ended", startTime+75*pane, matrix.Absent)
	node.writeSteps(60, 78)
	node.deleteTimeRange(`r{instance="ended"}`, startTime+72*pane, math.MaxInt64)
	for _, steps := range [][2]int64{{79, 95}, {96, 200}} {
		node.writeSteps(steps[0], steps[1])
		require.Equal(t, []float64{11, 1}, append(node.queryAt("sum(r)", startTime+85*pane), node.queryAt("sum(r)", startTime+95*pane)...), "step %d", steps[1])
	}
}

// The second deletion runs before each SyncDocuments of the first, which stores no point and so calls no Append.
func TestConcurrentRetainingDeletions(t *testing.T) {
	for syncIndex := 1; syncIndex <= 3; syncIndex++ {
		deleteConcurrently := func(node *testNode, selector string, runSecondDeletion func()) {
			syncCount := 0
			node.config.Cluster = syncObservingMember{faultedMember{fixture: node.fixture}, func() {
				if syncCount++; syncCount == syncIndex {
					runSecondDeletion()
				}
			}}
			node.deleteKeepingPoints(selector)
			require.GreaterOrEqual(node.t, syncCount, syncIndex)
		}
		t.Run(fmt.Sprint("deleted points, sync ", syncIndex), func(t *testing.T) {
			f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
			node, other := f.startNode(), f.startNode()
			node.writeSteps(0, 8)
			deleteConcurrently(other, "load", func() { node.deleteKeepingPoints("r") })
			require.Empty(t, node.queryInstant("count_over_time(r[1h])"))
			node.writeSteps(9, 110)
			require.Empty(t, node.queryAt("count_over_time(r[1h])", startTime+8*pane))
		})
		t.Run(fmt.Sprint("hidden points, sync ", syncIndex), func(t *testing.T) {
			f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'topk(1, load)'}]}]`)
			node, other := f.startNode(), f.startNode()
			node.write("load", "b", startTime, 5)
			node.write("load", "c", startTime, 10)
			node.writeSteps(0, 8)
			deleteConcurrently(node, `load{instance=~"b|c"}`, func() {
				f.Publish(startTime + 10*pane)
				other.deleteKeepingPoints(`load{instance="c"}`)
			})
			require.Equal(t, map[string]float64{`{instance="c"}`: 11}, node.queryInstant("count_over_time(r[1h])"))
		})
	}
}

// documentObservingMember calls observe before each ReplaceDocument.
type documentObservingMember struct {
	*fixture
	observe func()
}

func (m documentObservingMember) ReplaceDocument(ctx context.Context, key string, previous, next []byte) (bool, error) {
	m.observe()
	return m.fixture.ReplaceDocument(ctx, key, previous, next)
}

// Each evaluation takes its epoch and rule before a record of the deletion is committed, and reads its inputs afterwards.
func TestEvaluationThatSpansADeletionReadsTheDeletedPoints(t *testing.T) {
	node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: total, expr: sum(r)}]}]`).startNode()
	node.write("load", "deleted", startTime, 10)
	node.writeSteps(0, 8)
	var epochs []topology.Published
	var readers []*rule
	node.config.Cluster = documentObservingMember{node.fixture, func() {
		epochs, readers = append(epochs, node.getPublished()), append(readers, node.getRuleSet().rules[1])
	}}
	require.NoError(t, node.keepPoints([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "deleted")}}, math.MinInt64, math.MaxInt64))
	require.NotEmpty(t, readers)
	for i, reader := range readers {
		request, memory := &pointRequest{rule: reader, text: reader.text, after: startTime + 3*pane, through: startTime + 4*pane}, node.viewMemory.NewReservation()
		node.computePoints(t.Context(), epochs[i], []*pointRequest{request}, memory)
		memory.Close()
		require.NoError(t, request.err)
		require.Equal(t, []float64{11}, request.series[0].Values, "record %d", i)
	}
}

// The deletion fails between its two records, so it has deleted nothing. Late samples then change one point of r, and remove others.
func TestInterruptedDeletionHidesNoLateSampleFromReaders(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		t.Run(fmt.Sprint("isRepeated=", isRepeated), func(t *testing.T) {
			f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load > 0}, {record: total, expr: sum(r)}]}]`)
			node := f.startNode()
			node.write("load", "b", startTime, 10)
			node.writeSteps(0, 8)
			node.config.Cluster = singleRecordMember{f}
			require.ErrorIs(t, node.tryDeletion(`{instance="b"}`), context.DeadlineExceeded)
			node = f.startNode()
			node.write("load", "b", startTime+3*pane, 100)
			node.write("load", "b", startTime+6*pane, 0)
			node.writeSteps(9, 9)
			require.Equal(t, []float64{100}, node.queryAt(`r{instance="b"}`, startTime+4*pane))
			if isRepeated {
				node.deleteKeepingPoints(`{instance="b"}`)
				require.Empty(t, node.queryAt(`r{instance="b"}`, startTime+4*pane))
			}
			for step := int64(10); step < 130; step += 10 {
				node.writeSteps(step, step+9)
				for queried, expected := range map[int64]float64{2: 11, 4: 101, 8: 1} {
					require.Equal(t, []float64{expected}, node.queryAt("total", startTime+queried*pane), "step %d at step %d", queried, step+9)
				}
			}
			require.NotContains(t, string(node.getInstalledRuleSet().encodedDeletions), "inputs")
		})
	}
}

// singleRecordMember fails ReplaceDocument once the document exists.
type singleRecordMember struct{ *fixture }

func (m singleRecordMember) ReplaceDocument(ctx context.Context, key string, previous, next []byte) (bool, error) {
	if len(previous) > 0 {
		return false, context.DeadlineExceeded
	}
	return m.fixture.ReplaceDocument(ctx, key, previous, next)
}
