package rules

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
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
