package recording

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/ingest"
	"panedb/internal/rules/gate"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

func newFreezingFixture(t testing.TB, ruleFile string) *rulestest.Fixture {
	f := rulestest.NewFixture(t, ruleFile)
	f.FreezesReaders = true
	return f
}

// forEachDeletionMode runs a test with retained samples, and with frozen steps.
func forEachDeletionMode(t *testing.T, test func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture)) {
	t.Run("retained", func(t *testing.T) { test(t, rulestest.NewFixture) })
	t.Run("frozen", func(t *testing.T) { test(t, newFreezingFixture) })
}

func (n *testNode) keepPoints(matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	if n.FreezesReaders {
		return n.keepRecordedPoints(n.T.Context(), matcherSets, minTime, maxTime, false)
	}
	return n.KeepRecordedPoints(n.T.Context(), matcherSets, minTime, maxTime)
}

func (n *testNode) tryDeletion(selectors ...string) error {
	matcherSets, err := compiler.Parser().ParseMetricSelectors(selectors)
	require.NoError(n.T, err)
	matcherSets = n.ExcludeMarkers(matcherSets)
	if err := n.keepPoints(matcherSets, math.MinInt64, math.MaxInt64); err != nil {
		return err
	}
	selectors = nil
	for _, matchers := range matcherSets {
		selectors = append(selectors, ruleset.FormatSelector(matchers))
	}
	n.DeleteSeries(selectors...)
	n.Publish(n.Epoch().Watermark)
	return nil
}

func (n *testNode) deleteKeepingPoints(selectors ...string) {
	require.NoError(n.T, n.tryDeletion(selectors...))
}

func TestDeletionChangesNoRecordedPoint(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}, {record: total, expr: sum(load)}, {record: above, expr: r * 2}]}]`))
		for step := range int64(70) {
			node.Write("load", "deleted", startTime+step*pane, 10)
			node.WriteSteps(step, step)
		}
		const text = `{__name__=~"r|total|above"} and on () vector(time()) <= 1700001075`
		expected := node.QueryRange(text)
		node.deleteKeepingPoints(`load{instance="deleted"}`)
		for step := int64(70); step < 140; step += 3 {
			require.Equal(t, expected, node.QueryRange(text), "step %d", step)
			node.WriteSteps(step, step+2)
			require.Equal(t, []float64{1, 1}, append(node.QueryAt("sum(r)", startTime+70*pane), node.QueryAt("total", startTime+70*pane)...))
		}
	})
}

func TestLateSamplesCorrectThePointsThatADeletionSpares(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
		node.Write("load", "deleted", startTime, 10)
		node.Write("load", "late", startTime, 1)
		node.WriteSteps(0, 8)
		node.deleteKeepingPoints(`load{instance="deleted"}`)
		node.Write("load", "late", startTime+pane, 100)
		node.Publish(node.Epoch().Watermark)
		require.Equal(t, map[string]float64{"{}": 111}, node.QueryInstant("sum(r)"))
	})
}

func TestDeletionStoresNoStepThatLacksMostProducers(t *testing.T) {
	const rules = `
  - {record: total, expr: 'sum(count_over_time(load{spare=""}[15s])) or 0 * sum(load)'}
  - {alert: Low, expr: total < 4}`
	for _, freezesReaders := range []bool{false, true} {
		t.Run(fmt.Sprint("freezesReaders=", freezesReaders), func(t *testing.T) {
			node := startNode(rulestest.NewFixture(t, "groups:\n- name: a\n  rules:"+rules))
			fleet := node.NewHostFleet(4, node.Advance)
			node.FreezesReaders = freezesReaders
			fleet.Cluster.Append(labels.FromStrings("__name__", "load", "instance", "0", "job", "node", "spare", "yes"), startTime+9*pane, 0)
			fleet.RunPromptly(0, 10)
			for step := int64(11); step <= 14; step++ {
				fleet.RunStep(step, func(int) int64 { return 10 })
			}
			node.deleteKeepingPoints(`load{spare="yes"}`)
			fleet.RunPromptly(15, 17)
			for step := int64(9); step <= 17; step++ {
				require.Equal(t, []float64{4}, node.QueryAt("total", startTime+step*pane), "step %d", step)
			}
			require.Empty(t, node.QueryInstant("count_over_time(ALERTS[1h])"))
		})
	}
}

func TestImportedSampleAheadOfTheClockSuspendsNoRecordingRule(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`))
	require.NoError(t, node.SkipHistory(t.Context(), startTime+32*pane, 0))
	node.WriteSteps(0, 2)
	require.Equal(t, map[string]float64{"{}": 1}, node.QueryInstant("sum(r)"))
}

func TestDeletionOfAnUnstoredSeriesChangesNoPointOfItsReader(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: max by (instance) (load)}, {record: total, expr: sum(r)}]}]`))
		node.Write("load", "deleted", startTime, 10)
		node.WriteSteps(0, 8)
		node.deleteKeepingPoints(`{instance="deleted"}`)
		node.WriteSteps(9, 9)
		require.Equal(t, []float64{11, 1}, append(node.QueryAt("total", startTime+8*pane), node.QueryAt("total", startTime+9*pane)...))
	})
}

// Host b is deleted after step 69. Its absence adds points to each rule, and ends a failure or the limit of some.
func TestDeletionAddsNoRecordedPoint(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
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
				node := startNode(newFixture(t, "groups: [{name: a, "+rules+"}]"))
				for step := range int64(70) {
					node.Write("load", "b", startTime+step*pane, 10)
					node.WriteSteps(step, step)
				}
				last := node.GetRuleSet().CurrentRules[0].GetLastVisibleTime(node.GetPublished())
				text := fmt.Sprintf(`{__name__=~"r|above"} and on () vector(time()) <= %d`, last/1000)
				expected, expectedCount := node.QueryRange(text), node.QueryAt("sum(count_over_time(r[30m]))", last)
				node.deleteKeepingPoints(`load{instance="b"}`)
				for step := int64(70); step < 145; step += 5 {
					require.Equal(t, expected, node.QueryRange(text), "step %d", step)
					require.Equal(t, expectedCount, node.QueryAt("sum(count_over_time(r[30m]))", last), "step %d", step)
					node.WriteSteps(step, step+4)
					require.Equal(t, []float64{1}, node.QueryAt("sum(r)", last+pane), "step %d", step)
				}
				require.Greater(t, node.getStoredTime("r"), last+pane)
			})
		}
	})
}

func TestDeletionOfARecordedNameRemovesItsUnstoredPoints(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: above, expr: r * 2}, {record: count, expr: (sum(count) or vector(0)) + 1}]}]`))
		node.WriteSteps(0, 69)
		node.deleteKeepingPoints(`{__name__=~"r|count"}`)
		isComputed, err := node.NewComputedFilter(t.Context(), labels.FromStrings("__name__", "r", "instance", "a"))
		require.NoError(t, err)
		require.Equal(t, []bool{false, true}, []bool{isComputed(startTime + 69*pane), isComputed(startTime + 70*pane)}, "a restore brings the deleted points back")
		for step := int64(70); step < 145; step += 5 {
			node.WriteSteps(step, step+4)
			require.Equal(t, []float64{float64(step - 65)}, node.QueryAt("count_over_time(r[1h])", node.Epoch().Watermark))
			require.Equal(t, []float64{float64(step - 65)}, node.QueryAt("count", node.Epoch().Watermark))
			require.Equal(t, []float64{float64(step + 5)}, node.QueryAt("count_over_time(above[1h])", node.Epoch().Watermark))
		}
	})
}

func TestDeletionFreezesOnlyCompleteSteps(t *testing.T) {
	const rules = `
  - {record: total, expr: 'sum(count_over_time(load[15s]))'}
  - {record: host, expr: 'sum by (instance) (count_over_time(load[15s]))'}`
	for name, test := range map[string]struct {
		deleted      string
		lateHost     int
		total, host0 float64
	}{
		"another host is late":     {`load{spare="yes"}`, 1, 4, 3},
		"its own host is late":     {`load{spare="yes"}`, 0, 4, 1},
		"the deleted host stopped": {`load{instance="3"}`, 3, 5, 3},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(rulestest.NewFixture(t, "groups:\n- name: a\n  rules:"+rules))
			fleet := node.NewHostFleet(4, node.Advance)
			node.FreezesReaders = true
			fleet.RunPromptly(0, 10)
			for _, disk := range []string{"a", "b"} {
				fleet.Cluster.Append(labels.FromStrings("__name__", "load", "disk", disk, "instance", "0", "job", "node", "spare", "yes"), startTime+12*pane, 0)
			}
			for step := int64(11); step <= 14; step++ {
				fleet.RunStep(step, func(host int) int64 {
					if host == test.lateHost {
						return 10
					}
					return step
				})
			}
			node.deleteKeepingPoints(test.deleted)
			fleet.RunPromptly(15, 17)
			require.Equal(t, []float64{test.total}, node.QueryAt("total", startTime+12*pane))
			require.Equal(t, []float64{test.host0}, node.QueryAt(`host{instance="0"}`, startTime+12*pane))
		})
	}
}

func TestRecordsOfDeletionsExpire(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`))
		for round := range int64(2) {
			node.Write("load", "b", startTime+100*round*pane, 10)
			node.WriteSteps(100*round, 100*round+1)
			node.deleteKeepingPoints(`load{instance="b"}`)
			require.Len(t, node.GetRuleSet().CurrentRules[0].Frozen, 1)
			node.WriteSteps(100*round+2, 100*round+99)
		}
	})
}

func TestRulesSkipTheHistoryOfASecondImport(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	f.Clock.Store(startTime + 200*pane)
	for _, last := range []int64{59, 119} {
		for step := last - 59; step <= last; step++ {
			require.NoError(t, node.SkipHistory(t.Context(), 0, startTime+step*pane))
			node.Write("load", "a", startTime+step*pane, 1)
			if last > 59 {
				node.Advance(startTime + step*pane)
			}
		}
		require.NoError(t, node.SkipHistory(t.Context(), startTime+last*pane, startTime+last*pane))
		node.Advance(startTime + last*pane)
	}
	require.Empty(t, node.QueryInstant("count_over_time(r[1h])"))
	node.WriteSteps(120, 219)
	expected := node.QueryRange("r")
	require.NoError(t, node.SkipHistory(t.Context(), 0, startTime+40*pane))
	require.Equal(t, expected, node.QueryRange("r"), "older history changes nothing")
	require.Equal(t, map[string]float64{"{}": 80}, node.QueryInstant("sum(count_over_time(r[20m]))"))
}

func TestDeletionOfATimeRangeChangesNoRecordedValue(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: max by (instance) (load)}]}]`))
		node.RunLoads(0, 0, 1, 2, 3, 4, 5)
		matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "a")}}
		require.NoError(t, node.keepPoints(matcherSets, startTime+2*pane, startTime+3*pane))
		for _, target := range node.Stores {
			target.DeleteSeries(matcherSets, startTime+2*pane, startTime+3*pane)
		}
		node.RunLoads(6, 6)
		require.Equal(t, []float64{5, 16}, append(node.QueryAt("count_over_time(r[1h])", startTime+6*pane), node.QueryAt("sum_over_time(r[1h])", startTime+6*pane)...))
	})
}

// A backup has the stored samples too, and must not have two values for one time.
func TestUnstoredPointsOmitThoseThatAStoredSampleHides(t *testing.T) {
	node := startNode(newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`))
	node.Write("load", "b", startTime, 10)
	node.WriteSteps(0, 2)
	node.deleteKeepingPoints(`load{instance="b"}`)
	node.Cluster.Append(labels.FromStrings("__name__", "r"), startTime+4*pane, 100)
	node.WriteSteps(3, 5)
	var times []int64
	require.NoError(t, node.VisitUnstoredPoints(t.Context(), node.GetPublished(), func(points []summary.Series) error {
		times = append(times, points[0].Timestamps...)
		return nil
	}))
	require.Equal(t, []int64{startTime + 3*pane, startTime + 5*pane}, times)
}

// faultedMember publishes a fault with the epochs of SyncDocuments.
type faultedMember struct {
	*rulestest.Fixture
	fault topology.Fault
}

func (m faultedMember) SyncDocuments(ctx context.Context) (topology.Published, error) {
	published, err := m.Fixture.SyncDocuments(ctx)
	published.Fault = m.fault
	return published, err
}

// No report shows host c, whose first samples the fault has delayed.
func TestDeletionWaitsForTheRetriesAfterAFault(t *testing.T) {
	node := startNode(newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`))
	node.Write("load", "deleted", startTime, 10)
	node.WriteSteps(0, 8)
	node.Member.Cluster = faultedMember{node.Fixture, topology.Fault{Watermark: startTime + 6*pane, End: startTime + 8*pane}}
	require.ErrorIs(t, node.tryDeletion(`load{instance="deleted"}`), errDeletionsPending)
	node.Write("load", "c", startTime+7*pane, 100)
	node.AdvanceClock((gate.RetryTimeout - 20) * time.Millisecond)
	node.GetClusterTime = func() time.Time { return node.AdvanceClock(4 * time.Millisecond) }
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	require.Equal(t, []float64{11, 111}, append(node.QueryAt("r", startTime+4*pane), node.QueryAt("r", startTime+7*pane)...))
}

// R15 gives 111 at the second step. The 101, which lacks the deleted share, is the open bug of TestDeletionChangesIncompleteRecordedPoints.
func TestDeletionFreezesNoStepThatRecurringFaultsHold(t *testing.T) {
	node := startNode(newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`))
	node.Write("load", "deleted", startTime, 10)
	node.WriteSteps(0, 12)
	node.Member.Cluster = faultedMember{node.Fixture, topology.Fault{Watermark: startTime - topology.MaxLateness, End: startTime + 12*pane}}
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.Write("load", "c", startTime+7*pane, 100)
	node.WriteSteps(13, 13)
	require.Equal(t, []float64{11, 101}, append(node.QueryAt("r", startTime+4*pane), node.QueryAt("r", startTime+7*pane)...))
}

func TestDeletionByTheReplacementCharacterKeepsTheRules(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	node.Write("load", "caf\ufffd", startTime, 10)
	node.WriteSteps(0, 2)
	node.deleteKeepingPoints(`r{instance="caf\ufffd"}`)
	require.Equal(t, []float64{1}, startNode(f).QueryAt("sum(r)", startTime+2*pane))
}

func TestDeletionFreezesNoCombinationOfItsLabels(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		for _, hostCount := range []int{1, 100} {
			node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum by (job, code) (requests)'}]}]`))
			writeRequests := func(job, code string, host int) {
				node.Cluster.Append(labels.FromStrings("__name__", "requests", "code", code, "instance", fmt.Sprint(host), "job", job, "old", fmt.Sprint(host > 0)), startTime, 1)
			}
			for host := 1; host <= hostCount; host++ {
				writeRequests("web", "500", host)
				writeRequests("db", "200", host)
			}
			node.WriteSteps(0, 2)
			if hostCount == 1 {
				node.deleteKeepingPoints(`requests{old="true"}`)
			} else {
				node.deleteKeepingPoints(`requests{job="web",code="500"}`, `requests{job="db",code="200"}`)
			}
			writeRequests("web", "200", 0)
			node.WriteSteps(3, 3)
			require.Equal(t, []float64{1}, node.QueryAt(`r{job="web",code="200"}`, startTime+pane), "%d hosts", hostCount)
		}
	})
}

func TestDeletionKeepsTheMarkersOfRecordingRules(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	node.WriteSteps(0, 99)
	node.DeleteSeries("r")
	node.deleteKeepingPoints(`{__name__=~"panedb_.*"}`)
	require.Empty(t, startNode(f).QueryAt("count_over_time(r[1h])", startTime+20*pane))
}

func TestDeletionOfAllSeriesAddsNoRecordedPoint(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: []`))
		node.WriteSteps(0, 44)
		node.ReloadRules(`groups: [{name: a, rules: [{record: missing, expr: absent(load)}]}]`)
		node.WriteSteps(45, 99)
		node.deleteKeepingPoints(`{__name__=~".+"}`)
		for step := int64(100); step < 180; step++ {
			node.WriteSteps(step, step)
			require.Empty(t, node.QueryInstant("count_over_time(missing[1h])"), "step %d", step)
		}
	})
}

// observedAppender calls observe before each Append.
type observedAppender struct {
	ruleeval.Appender
	observe func()
}

func (a observedAppender) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	a.observe()
	return a.Appender.Append(ctx, samples, options)
}

func TestDeletionKeepsTheStepsThatCloseMeanwhile(t *testing.T) {
	node := startNode(newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`))
	node.Write("load", "deleted", startTime, 10)
	node.WriteSteps(0, 8)
	node.Appender = observedAppender{node.Fixture, sync.OnceFunc(func() { node.Publish(startTime + 10*pane) })}
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.WriteSteps(11, 11)
	require.Equal(t, []float64{11*11 + 1}, node.QueryAt("sum_over_time(r[1h])", startTime+11*pane))
}

func TestDeletionStoresNoPointThatAConcurrentOneHides(t *testing.T) {
	f := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'topk(1, load)'}]}]`)
	node, other := startNode(f), startNode(f)
	node.Write("load", "b", startTime, 5)
	node.Write("load", "c", startTime, 10)
	node.WriteSteps(0, 8)
	node.Appender = observedAppender{f, sync.OnceFunc(func() {
		f.Publish(startTime + 10*pane)
		other.deleteKeepingPoints(`load{instance="c"}`)
	})}
	node.deleteKeepingPoints(`load{instance=~"b|c"}`)
	require.Equal(t, map[string]float64{`{instance="c"}`: 11}, node.QueryInstant("count_over_time(r[1h])"))
}

func TestDeletionAfterARaisedIntervalEndsTheOldSeries(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`))
		node.Write("load", "b", startTime, 10)
		node.WriteSteps(0, 4)
		node.ReloadRules(`groups: [{name: a, interval: 1m, rules: [{record: r, expr: sum by (instance) (load)}]}]`)
		node.deleteKeepingPoints(`load{instance="b"}`)
		node.WriteSteps(5, 8)
		require.Equal(t, []float64{11, 1}, append(node.QueryAt("sum(r)", startTime+7*pane), node.QueryAt("sum(r)", startTime+8*pane)...))
	})
}

func TestDeletionFreezesNoStepThatLacksItsAlerts(t *testing.T) {
	node := startNode(newFreezingFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 5}, {record: r, expr: (count(ALERTS) or vector(0)) + 10 * count(load)}]}]`))
	node.Write("load", "deleted", startTime, 1)
	node.RunLoads(0, 1, 1, 1)
	node.Write("load", "a", startTime+3*pane, 9)
	node.Publish(startTime + 3*pane)
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.RunLoads(4, 9)
	require.Equal(t, []float64{20, 11}, append(node.QueryAt("r", startTime+2*pane), node.QueryAt("r", startTime+3*pane)...))
}

func TestDeletionKeepsTheMarkersOfAlertRules(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		node := startNode(newFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 50}, {record: r, expr: sum(load unless on (instance) ALERTS)}]}]`))
		node.Write("load", "deleted", startTime, 10)
		node.RunLoads(0, 1, 1, 1, 1, 1)
		node.deleteKeepingPoints(`{__name__=~"panedb_.*"}`)
		node.deleteKeepingPoints(`load{instance="deleted"}`)
		require.Equal(t, []float64{11}, node.QueryAt("r", startTime+3*pane))
	})
}

func TestDeletionOfANameWithTwoQueryOffsetsGivesEqualComputedAndStoredPoints(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups:
- {name: a, rules: [{record: r, expr: load, labels: {group: a}}]}
- {name: b, query_offset: 1m, rules: [{record: r, expr: load, labels: {group: b}}]}`))
	node.WriteSteps(0, 12)
	node.deleteKeepingPoints("r")
	for step := int64(13); step < 120; step++ {
		node.WriteSteps(step, step)
		require.Empty(t, node.QueryAt("count_over_time(r[1h])", startTime+12*pane), "step %d", step)
	}
	require.Equal(t, []float64{2}, node.QueryAt("sum(r)", startTime+13*pane))
}

// syncObservingMember calls observe before each SyncDocuments.
type syncObservingMember struct {
	faultedMember
	observe func()
}

func (m syncObservingMember) SyncDocuments(ctx context.Context) (topology.Published, error) {
	m.observe()
	return m.faultedMember.SyncDocuments(ctx)
}

func TestDeletionKeepsThePointsOfSeriesThatArriveDuringItsWait(t *testing.T) {
	node := startNode(newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
	writeHost := func(instance string) {
		node.Cluster.Append(labels.FromStrings("__name__", "load", "code", "200", "instance", instance), startTime+7*pane, 1)
		node.Cluster.Append(labels.FromStrings("__name__", "load", "code", "500", "instance", instance), startTime+7*pane, 10)
	}
	writeHost("b")
	node.WriteSteps(0, 8)
	node.AdvanceClock((gate.RetryTimeout - 20) * time.Millisecond)
	syncCount := 0
	node.Member.Cluster = syncObservingMember{faultedMember{node.Fixture, topology.Fault{Watermark: startTime + 6*pane, End: startTime + 8*pane}}, func() {
		if syncCount++; syncCount == 2 { // The first call after the wait.
			writeHost("c")
			node.AdvanceClock(time.Second)
		}
	}}
	node.deleteKeepingPoints(`load{code="500"}`)
	require.Equal(t, []float64{11, 11}, node.QueryAt(`r{instance=~"b|c"}`, startTime+7*pane))
}

// Both rules have one key in the record of the deletion.
func TestDeletionChangesNoPointOfEqualRulesWithDifferentQueryOffsets(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *rulestest.Fixture) {
		for _, definition := range []string{"expr: sum(load)", "expr: 'topk(1, load)'", "expr: load, labels: {instance: all}"} {
			for _, offsets := range [][2]string{{"0s", "1m"}, {"1m", "0s"}} {
				t.Run(fmt.Sprint(definition, offsets), func(t *testing.T) {
					t.Parallel()
					node := startNode(newFixture(t, fmt.Sprintf(`groups:
- {name: a, query_offset: %[2]s, rules: [{record: r, %[1]s}]}
- {name: b, query_offset: %[3]s, rules: [{record: r, %[1]s}]}`, definition, offsets[0], offsets[1])))
					node.Write("load", "deleted", startTime, 10)
					node.WriteSteps(0, 12)
					text := fmt.Sprint("r and on () vector(time()) <= ", node.Epoch().Watermark/1000)
					expected := node.QueryRange(text)
					node.deleteKeepingPoints(`load{instance="deleted"}`)
					for step := int64(13); step < 100; step += 3 {
						require.Equal(t, expected, node.QueryRange(text), "step %d", step)
						node.WriteSteps(step, step+2)
						require.Equal(t, []float64{1}, node.QueryAt("sum(r)", startTime+13*pane), "step %d", step)
					}
					require.Greater(t, node.getStoredTime("r"), startTime+13*pane)
				})
			}
		}
	})
}
