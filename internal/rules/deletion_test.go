package rules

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
	"panedb/internal/summary"
	"panedb/internal/topology"
)

func newFreezingFixture(t testing.TB, ruleFile string) *fixture {
	f := newFixture(t, ruleFile)
	f.freezesReaders = true
	return f
}

// forEachDeletionMode runs a test with retained samples, and with frozen steps.
func forEachDeletionMode(t *testing.T, test func(t *testing.T, newFixture func(testing.TB, string) *fixture)) {
	t.Run("retained", func(t *testing.T) { test(t, newFixture) })
	t.Run("frozen", func(t *testing.T) { test(t, newFreezingFixture) })
}

func (n *testNode) keepPoints(matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	if n.freezesReaders {
		return n.keepRecordedPoints(n.t.Context(), matcherSets, minTime, maxTime, false)
	}
	return n.KeepRecordedPoints(n.t.Context(), matcherSets, minTime, maxTime)
}

func (n *testNode) tryDeletion(selectors ...string) error {
	matcherSets, err := compiler.Parser().ParseMetricSelectors(selectors)
	require.NoError(n.t, err)
	matcherSets = n.ExcludeMarkers(matcherSets)
	if err := n.keepPoints(matcherSets, math.MinInt64, math.MaxInt64); err != nil {
		return err
	}
	selectors = nil
	for _, matchers := range matcherSets {
		selectors = append(selectors, formatSelector(matchers))
	}
	n.deleteSeries(selectors...)
	n.Publish(n.Epoch().Watermark)
	return nil
}

func (n *testNode) deleteKeepingPoints(selectors ...string) {
	require.NoError(n.t, n.tryDeletion(selectors...))
}

func TestDeletionChangesNoRecordedPoint(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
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
	})
}

func TestLateSamplesCorrectThePointsThatADeletionSpares(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`).startNode()
		node.write("load", "deleted", startTime, 10)
		node.write("load", "late", startTime, 1)
		node.writeSteps(0, 8)
		node.deleteKeepingPoints(`load{instance="deleted"}`)
		node.write("load", "late", startTime+pane, 100)
		node.Publish(node.Epoch().Watermark)
		require.Equal(t, map[string]float64{"{}": 111}, node.queryInstant("sum(r)"))
	})
}

func TestRulesSkipTheHistoryThatStartsACluster(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {alert: High, expr: load > 0}]}]`)
	node := f.startNode()
	f.clock.Store(startTime + 30*pane)
	require.NoError(t, node.SkipHistory(t.Context(), startTime+10*pane, 0))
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
	for _, freezesReaders := range []bool{false, true} {
		t.Run(fmt.Sprint("freezesReaders=", freezesReaders), func(t *testing.T) {
			fleet := newSimulatedFleet(t, rules, 4)
			fleet.node.freezesReaders = freezesReaders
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
		})
	}
}

func TestImportedSampleAheadOfTheClockSuspendsNoRecordingRule(t *testing.T) {
	node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`).startNode()
	require.NoError(t, node.SkipHistory(t.Context(), startTime+32*pane, 0))
	node.writeSteps(0, 2)
	require.Equal(t, map[string]float64{"{}": 1}, node.queryInstant("sum(r)"))
}

func TestDeletionOfAnUnstoredSeriesChangesNoPointOfItsReader(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: max by (instance) (load)}, {record: total, expr: sum(r)}]}]`).startNode()
		node.write("load", "deleted", startTime, 10)
		node.writeSteps(0, 8)
		node.deleteKeepingPoints(`{instance="deleted"}`)
		node.writeSteps(9, 9)
		require.Equal(t, []float64{11, 1}, append(node.queryAt("total", startTime+8*pane), node.queryAt("total", startTime+9*pane)...))
	})
}

// Host b is deleted after step 69. Its absence adds points to each rule, and ends a failure or the limit of some.
func TestDeletionAddsNoRecordedPoint(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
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
				node := newFixture(t, "groups: [{name: a, "+rules+"}]").startNode()
				for step := range int64(70) {
					node.write("load", "b", startTime+step*pane, 10)
					node.writeSteps(step, step)
				}
				last := node.getRuleSet().rules[0].getLastVisibleTime(node.getPublished())
				text := fmt.Sprintf(`{__name__=~"r|above"} and on () vector(time()) <= %d`, last/1000)
				expected, expectedCount := node.queryRange(text), node.queryAt("sum(count_over_time(r[30m]))", last)
				node.deleteKeepingPoints(`load{instance="b"}`)
				for step := int64(70); step < 145; step += 5 {
					require.Equal(t, expected, node.queryRange(text), "step %d", step)
					require.Equal(t, expectedCount, node.queryAt("sum(count_over_time(r[30m]))", last), "step %d", step)
					node.writeSteps(step, step+4)
					require.Equal(t, []float64{1}, node.queryAt("sum(r)", last+pane), "step %d", step)
				}
				require.Greater(t, node.getStoredTime("r"), last+pane)
			})
		}
	})
}

func TestDeletionOfARecordedNameRemovesItsUnstoredPoints(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: above, expr: r * 2}, {record: count, expr: (sum(count) or vector(0)) + 1}]}]`).startNode()
		node.writeSteps(0, 69)
		node.deleteKeepingPoints(`{__name__=~"r|count"}`)
		isComputed, err := node.NewComputedFilter(t.Context(), labels.FromStrings("__name__", "r", "instance", "a"))
		require.NoError(t, err)
		require.Equal(t, []bool{false, true}, []bool{isComputed(startTime + 69*pane), isComputed(startTime + 70*pane)}, "a restore brings the deleted points back")
		for step := int64(70); step < 145; step += 5 {
			node.writeSteps(step, step+4)
			require.Equal(t, []float64{float64(step - 65)}, node.queryAt("count_over_time(r[1h])", node.Epoch().Watermark))
			require.Equal(t, []float64{float64(step - 65)}, node.queryAt("count", node.Epoch().Watermark))
			require.Equal(t, []float64{float64(step + 5)}, node.queryAt("count_over_time(above[1h])", node.Epoch().Watermark))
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
			fleet := newSimulatedFleet(t, rules, 4)
			fleet.node.freezesReaders = true
			fleet.runPromptly(0, 10)
			for _, disk := range []string{"a", "b"} {
				fleet.Cluster.Append(labels.FromStrings("__name__", "load", "disk", disk, "instance", "0", "job", "node", "spare", "yes"), startTime+12*pane, 0)
			}
			for step := int64(11); step <= 14; step++ {
				fleet.runStep(step, func(host int) int64 {
					if host == test.lateHost {
						return 10
					}
					return step
				})
			}
			fleet.node.deleteKeepingPoints(test.deleted)
			fleet.runPromptly(15, 17)
			require.Equal(t, []float64{test.total}, fleet.node.queryAt("total", startTime+12*pane))
			require.Equal(t, []float64{test.host0}, fleet.node.queryAt(`host{instance="0"}`, startTime+12*pane))
		})
	}
}

func TestRecordsOfDeletionsExpire(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`).startNode()
		for round := range int64(2) {
			node.write("load", "b", startTime+100*round*pane, 10)
			node.writeSteps(100*round, 100*round+1)
			node.deleteKeepingPoints(`load{instance="b"}`)
			require.Len(t, node.getRuleSet().rules[0].frozen, 1)
			node.writeSteps(100*round+2, 100*round+99)
		}
	})
}

func TestRulesSkipTheHistoryOfASecondImport(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := f.startNode()
	f.clock.Store(startTime + 200*pane)
	for _, last := range []int64{59, 119} {
		for step := last - 59; step <= last; step++ {
			require.NoError(t, node.SkipHistory(t.Context(), 0, startTime+step*pane))
			node.write("load", "a", startTime+step*pane, 1)
			if last > 59 {
				node.advance(startTime + step*pane)
			}
		}
		require.NoError(t, node.SkipHistory(t.Context(), startTime+last*pane, startTime+last*pane))
		node.advance(startTime + last*pane)
	}
	require.Empty(t, node.queryInstant("count_over_time(r[1h])"))
	node.writeSteps(120, 219)
	expected := node.queryRange("r")
	require.NoError(t, node.SkipHistory(t.Context(), 0, startTime+40*pane))
	require.Equal(t, expected, node.queryRange("r"), "older history changes nothing")
	require.Equal(t, map[string]float64{"{}": 80}, node.queryInstant("sum(count_over_time(r[20m]))"))
}

func TestDeletionOfATimeRangeChangesNoRecordedValue(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: max by (instance) (load)}]}]`).startNode()
		node.runLoads(0, 0, 1, 2, 3, 4, 5)
		matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "a")}}
		require.NoError(t, node.keepPoints(matcherSets, startTime+2*pane, startTime+3*pane))
		for _, target := range node.Stores {
			target.DeleteSeries(matcherSets, startTime+2*pane, startTime+3*pane)
		}
		node.runLoads(6, 6)
		require.Equal(t, []float64{5, 16}, append(node.queryAt("count_over_time(r[1h])", startTime+6*pane), node.queryAt("sum_over_time(r[1h])", startTime+6*pane)...))
	})
}

// A backup has the stored samples too, and must not have two values for one time.
func TestUnstoredPointsOmitThoseThatAStoredSampleHides(t *testing.T) {
	node := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`).startNode()
	node.write("load", "b", startTime, 10)
	node.writeSteps(0, 2)
	node.deleteKeepingPoints(`load{instance="b"}`)
	node.Cluster.Append(labels.FromStrings("__name__", "r"), startTime+4*pane, 100)
	node.writeSteps(3, 5)
	var times []int64
	require.NoError(t, node.VisitUnstoredPoints(t.Context(), node.getPublished(), func(points []summary.Series) error {
		times = append(times, points[0].Timestamps...)
		return nil
	}))
	require.Equal(t, []int64{startTime + 3*pane, startTime + 5*pane}, times)
}

// faultedMember publishes a fault with the epochs of SyncDocuments.
type faultedMember struct {
	*fixture
	fault topology.Fault
}

func (m faultedMember) SyncDocuments(ctx context.Context) (topology.Published, error) {
	published, err := m.fixture.SyncDocuments(ctx)
	published.Fault = m.fault
	return published, err
}

// No report shows host c, whose first samples the fault has delayed.
func TestDeletionWaitsForTheRetriesAfterAFault(t *testing.T) {
	node := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`).startNode()
	node.write("load", "deleted", startTime, 10)
	node.writeSteps(0, 8)
	node.config.Cluster = faultedMember{node.fixture, topology.Fault{Watermark: startTime + 6*pane, End: startTime + 8*pane}}
	require.ErrorIs(t, node.tryDeletion(`load{instance="deleted"}`), errDeletionsPending)
	node.write("load", "c", startTime+7*pane, 100)
	node.advanceClock((retryTimeout - 20) * time.Millisecond)
	node.getClusterTime = func() time.Time { return node.advanceClock(4 * time.Millisecond) }
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	require.Equal(t, []float64{11, 111}, append(node.queryAt("r", startTime+4*pane), node.queryAt("r", startTime+7*pane)...))
}

// R15 gives 111 at the second step. The 101, which lacks the deleted share, is the open bug of TestDeletionChangesIncompleteRecordedPoints.
func TestDeletionFreezesNoStepThatRecurringFaultsHold(t *testing.T) {
	node := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`).startNode()
	node.write("load", "deleted", startTime, 10)
	node.writeSteps(0, 12)
	node.config.Cluster = faultedMember{node.fixture, topology.Fault{Watermark: startTime - topology.MaxLateness, End: startTime + 12*pane}}
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.write("load", "c", startTime+7*pane, 100)
	node.writeSteps(13, 13)
	require.Equal(t, []float64{11, 101}, append(node.queryAt("r", startTime+4*pane), node.queryAt("r", startTime+7*pane)...))
}

func TestDeletionByTheReplacementCharacterKeepsTheRules(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := f.startNode()
	node.write("load", "caf\ufffd", startTime, 10)
	node.writeSteps(0, 2)
	node.deleteKeepingPoints(`r{instance="caf\ufffd"}`)
	require.Equal(t, []float64{1}, f.startNode().queryAt("sum(r)", startTime+2*pane))
}

func TestDeletionFreezesNoCombinationOfItsLabels(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		for _, hostCount := range []int{1, 100} {
			node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum by (job, code) (requests)'}]}]`).startNode()
			writeRequests := func(job, code string, host int) {
				node.Cluster.Append(labels.FromStrings("__name__", "requests", "code", code, "instance", fmt.Sprint(host), "job", job, "old", fmt.Sprint(host > 0)), startTime, 1)
			}
			for host := 1; host <= hostCount; host++ {
				writeRequests("web", "500", host)
				writeRequests("db", "200", host)
			}
			node.writeSteps(0, 2)
			if hostCount == 1 {
				node.deleteKeepingPoints(`requests{old="true"}`)
			} else {
				node.deleteKeepingPoints(`requests{job="web",code="500"}`, `requests{job="db",code="200"}`)
			}
			writeRequests("web", "200", 0)
			node.writeSteps(3, 3)
			require.Equal(t, []float64{1}, node.queryAt(`r{job="web",code="200"}`, startTime+pane), "%d hosts", hostCount)
		}
	})
}

func TestDeletionKeepsTheMarkersOfRecordingRules(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := f.startNode()
	node.writeSteps(0, 99)
	node.deleteSeries("r")
	node.deleteKeepingPoints(`{__name__=~"panedb_.*"}`)
	require.Empty(t, f.startNode().queryAt("count_over_time(r[1h])", startTime+20*pane))
}

func TestDeletionOfAllSeriesAddsNoRecordedPoint(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: []`).startNode()
		node.writeSteps(0, 44)
		node.reloadRules(`groups: [{name: a, rules: [{record: missing, expr: absent(load)}]}]`)
		node.writeSteps(45, 99)
		node.deleteKeepingPoints(`{__name__=~".+"}`)
		for step := int64(100); step < 180; step++ {
			node.writeSteps(step, step)
			require.Empty(t, node.queryInstant("count_over_time(missing[1h])"), "step %d", step)
		}
	})
}

// observedAppender calls observe before each Append.
type observedAppender struct {
	Appender
	observe func()
}

func (a observedAppender) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	a.observe()
	return a.Appender.Append(ctx, samples, options)
}

func TestDeletionKeepsTheStepsThatCloseMeanwhile(t *testing.T) {
	node := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`).startNode()
	node.write("load", "deleted", startTime, 10)
	node.writeSteps(0, 8)
	node.appender = observedAppender{node.fixture, sync.OnceFunc(func() { node.Publish(startTime + 10*pane) })}
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.writeSteps(11, 11)
	require.Equal(t, []float64{11*11 + 1}, node.queryAt("sum_over_time(r[1h])", startTime+11*pane))
}

func TestDeletionStoresNoPointThatAConcurrentOneHides(t *testing.T) {
	f := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'topk(1, load)'}]}]`)
	node, other := f.startNode(), f.startNode()
	node.write("load", "b", startTime, 5)
	node.write("load", "c", startTime, 10)
	node.writeSteps(0, 8)
	node.appender = observedAppender{f, sync.OnceFunc(func() {
		f.Publish(startTime + 10*pane)
		other.deleteKeepingPoints(`load{instance="c"}`)
	})}
	node.deleteKeepingPoints(`load{instance=~"b|c"}`)
	require.Equal(t, map[string]float64{`{instance="c"}`: 11}, node.queryInstant("count_over_time(r[1h])"))
}

func TestDeletionAfterARaisedIntervalEndsTheOldSeries(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`).startNode()
		node.write("load", "b", startTime, 10)
		node.writeSteps(0, 4)
		node.reloadRules(`groups: [{name: a, interval: 1m, rules: [{record: r, expr: sum by (instance) (load)}]}]`)
		node.deleteKeepingPoints(`load{instance="b"}`)
		node.writeSteps(5, 8)
		require.Equal(t, []float64{11, 1}, append(node.queryAt("sum(r)", startTime+7*pane), node.queryAt("sum(r)", startTime+8*pane)...))
	})
}

func TestDeletionFreezesNoStepThatLacksItsAlerts(t *testing.T) {
	node := newFreezingFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 5}, {record: r, expr: (count(ALERTS) or vector(0)) + 10 * count(load)}]}]`).startNode()
	node.write("load", "deleted", startTime, 1)
	node.runLoads(0, 1, 1, 1)
	node.write("load", "a", startTime+3*pane, 9)
	node.Publish(startTime + 3*pane)
	node.deleteKeepingPoints(`load{instance="deleted"}`)
	node.runLoads(4, 9)
	require.Equal(t, []float64{20, 11}, append(node.queryAt("r", startTime+2*pane), node.queryAt("r", startTime+3*pane)...))
}

func TestDeletionKeepsTheMarkersOfAlertRules(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		node := newFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 50}, {record: r, expr: sum(load unless on (instance) ALERTS)}]}]`).startNode()
		node.write("load", "deleted", startTime, 10)
		node.runLoads(0, 1, 1, 1, 1, 1)
		node.deleteKeepingPoints(`{__name__=~"panedb_.*"}`)
		node.deleteKeepingPoints(`load{instance="deleted"}`)
		require.Equal(t, []float64{11}, node.queryAt("r", startTime+3*pane))
	})
}

func TestDeletionOfANameWithTwoQueryOffsetsGivesEqualComputedAndStoredPoints(t *testing.T) {
	node := newFixture(t, `groups:
- {name: a, rules: [{record: r, expr: load, labels: {group: a}}]}
- {name: b, query_offset: 1m, rules: [{record: r, expr: load, labels: {group: b}}]}`).startNode()
	node.writeSteps(0, 12)
	node.deleteKeepingPoints("r")
	for step := int64(13); step < 120; step++ {
		node.writeSteps(step, step)
		require.Empty(t, node.queryAt("count_over_time(r[1h])", startTime+12*pane), "step %d", step)
	}
	require.Equal(t, []float64{2}, node.queryAt("sum(r)", startTime+13*pane))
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
	node := newFreezingFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`).startNode()
	writeHost := func(instance string) {
		node.Cluster.Append(labels.FromStrings("__name__", "load", "code", "200", "instance", instance), startTime+7*pane, 1)
		node.Cluster.Append(labels.FromStrings("__name__", "load", "code", "500", "instance", instance), startTime+7*pane, 10)
	}
	writeHost("b")
	node.writeSteps(0, 8)
	node.advanceClock((retryTimeout - 20) * time.Millisecond)
	syncCount := 0
	node.config.Cluster = syncObservingMember{faultedMember{node.fixture, topology.Fault{Watermark: startTime + 6*pane, End: startTime + 8*pane}}, func() {
		if syncCount++; syncCount == 2 { // The first call after the wait.
			writeHost("c")
			node.advanceClock(time.Second)
		}
	}}
	node.deleteKeepingPoints(`load{code="500"}`)
	require.Equal(t, []float64{11, 11}, node.queryAt(`r{instance=~"b|c"}`, startTime+7*pane))
}

// Both rules have one key in the record of the deletion.
func TestDeletionChangesNoPointOfEqualRulesWithDifferentQueryOffsets(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		for _, definition := range []string{"expr: sum(load)", "expr: 'topk(1, load)'", "expr: load, labels: {instance: all}"} {
			for _, offsets := range [][2]string{{"0s", "1m"}, {"1m", "0s"}} {
				t.Run(fmt.Sprint(definition, offsets), func(t *testing.T) {
					t.Parallel()
					node := newFixture(t, fmt.Sprintf(`groups:
- {name: a, query_offset: %[2]s, rules: [{record: r, %[1]s}]}
- {name: b, query_offset: %[3]s, rules: [{record: r, %[1]s}]}`, definition, offsets[0], offsets[1])).startNode()
					node.write("load", "deleted", startTime, 10)
					node.writeSteps(0, 12)
					text := fmt.Sprint("r and on () vector(time()) <= ", node.Epoch().Watermark/1000)
					expected := node.queryRange(text)
					node.deleteKeepingPoints(`load{instance="deleted"}`)
					for step := int64(13); step < 100; step += 3 {
						require.Equal(t, expected, node.queryRange(text), "step %d", step)
						node.writeSteps(step, step+2)
						require.Equal(t, []float64{1}, node.queryAt("sum(r)", startTime+13*pane), "step %d", step)
					}
					require.Greater(t, node.getStoredTime("r"), startTime+13*pane)
				})
			}
		}
	})
}
