package recording

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func (n *testNode) markDeltas(name, job string, time int64) {
	n.Documents.Store(topology.DeltaMarkersDocument, []byte{1})
	n.Cluster.Append(topology.NewDeltaMarker(name, job), time, 1)
}

// deltaWriter saves a delta of 30.
type deltaWriter func(node *testNode, name, instance, job string, time int64)

// runWithEachDeltaFormat covers the deltas of this release, and those of release 7a90b46.
func runWithEachDeltaFormat(t *testing.T, runTest func(*testing.T, deltaWriter)) {
	t.Run("label", func(t *testing.T) {
		runTest(t, func(node *testNode, name, instance, job string, time int64) {
			node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames(name)))
			node.Cluster.Append(labels.FromStrings("__name__", name, "instance", instance, "job", job, topology.TemporalityLabel, topology.DeltaTemporality), time, 30)
		})
	})
	t.Run("marker", func(t *testing.T) {
		runTest(t, func(node *testNode, name, instance, job string, time int64) {
			node.markDeltas(name, job, time)
			node.Cluster.Append(labels.FromStrings("__name__", name, "instance", instance, "job", job), time, 30)
		})
	})
}

func TestOnlyDeltasThatARuleReadsRecompileTheRuleSet(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: direct, expr: 'sum(rate(orders[1m]))'}]}]`))
	previous := node.GetRuleSet()
	node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames("other")))
	require.Same(t, previous, node.GetRuleSet())
	require.Empty(t, previous.AllRules[0].GetRisks())
	node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames("other", "orders")))
	require.Len(t, node.GetRuleSet().AllRules[0].GetRisks(), 1)
}

// The deltas of another job fail the rules from step 10 on.
func TestStepThatDeltasFailHasNoPointUnderAnyMatcher(t *testing.T) {
	runWithEachDeltaFormat(t, checkFailedSteps)
}

func checkFailedSteps(t *testing.T, writeDelta deltaWriter) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: direct, expr: 'sum by (job) (rate(orders[1m]))'},
  {record: copy, expr: sum by (job) (orders)}, {record: indirect, expr: 'rate(copy[1m])'}]}]`))
	for step := range int64(15) {
		node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "a", "job", "shop"), startTime+step*pane, float64(step))
		if step >= 10 {
			writeDelta(node, "orders", "b", "other", startTime+step*pane)
		}
		node.Advance(startTime + step*pane)
	}
	for _, selector := range []string{`direct`, `direct{job="shop"}`, `indirect`, `indirect{job="shop"}`} {
		for _, window := range []string{"[10m]", "[2h]"} {
			require.Equal(t, []float64{9}, node.QueryAt("count_over_time("+selector+window+")", startTime+14*pane), selector+window)
		}
	}
}

func TestRateOverARecordedCopyOfDeltasIsRefused(t *testing.T) {
	runWithEachDeltaFormat(t, checkRecordedCopies)
}

func checkRecordedCopies(t *testing.T, writeDelta deltaWriter) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [
  {record: copy, expr: sum by (job) (requests)}, {record: scaled, expr: copy * 8}, {record: renamed, expr: requests, labels: {job: other}},
  {record: counted, expr: count(requests)}, {record: filtered, expr: load and on () requests}, {record: summed, expr: 'sum_over_time(requests[1d])'},
  {record: latest, expr: 'last_over_time(requests[10m])'}, {record: largest, expr: 'max_over_time(sum(requests)[1m:15s])'},
  {record: shifted, expr: 'requests offset (1h+1h)'}, {record: fixed, expr: 'requests @ 1'},
  {record: accumulated, expr: (sum(accumulated) or vector(0)) + sum(requests)}]}]`))
	for step := range int64(4) {
		writeDelta(node, "requests", "a", "shop", startTime+step*pane)
		node.WriteSteps(step, step)
	}
	for text, isRefused := range map[string]bool{
		`rate(copy[1m])`: true, `increase(scaled{job="shop"}[2h])`: true, `rate(renamed{job="other"}[1m])`: true, `rate(latest[1m])`: true, `rate(largest[1m])`: true,
		`rate(copy{job="other"}[1m])`: false, `rate(copy[1m] offset 2m)`: false, `sum_over_time(copy[1m])`: false,
		`rate(shifted[1m])`: false, `rate(fixed[1m])`: false, `rate(counted[2h])`: false, `rate(filtered[1m])`: false, `rate(summed[1m])`: false, `rate(accumulated[1m])`: false,
	} {
		if _, err := node.Queries.Instant(t.Context(), query.Request{Query: text}); isRefused {
			require.ErrorIs(t, err, query.ErrDeltaCounter, text)
		} else {
			require.NoError(t, err, text)
		}
	}
}

// The deltas are deleted, and the stored points of all three rules have kept their label.
func TestLabelOfAStoredPointRefusesARateOnlyForACopy(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: copy, expr: sum without (instance) (requests)},
  {record: summed, expr: 'sum_over_time(requests[1d])'}, {record: scaled, expr: summed * 8}]}]`))
	names := []string{"copy", "summed", "scaled"}
	node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames(names...)))
	for _, name := range names {
		node.Cluster.Append(labels.FromStrings("__name__", name, topology.TemporalityLabel, topology.DeltaTemporality), startTime-pane, 30)
	}
	node.Advance(startTime)
	for _, name := range names {
		if _, err := node.Queries.Instant(t.Context(), query.Request{Query: "rate(" + name + "[1m])"}); name == "copy" {
			require.ErrorIs(t, err, query.ErrDeltaCounter)
		} else {
			require.NoError(t, err, name)
		}
	}
}

func TestRuleThatSelectsItsOwnOutputRunsInAClusterWithDeltas(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: own, expr: 'sum(rate({__name__=~"ow.+"}[1m])) or vector(0)'}]}]`))
	node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames("other")))
	node.WriteSteps(0, 5)
	require.Equal(t, []float64{0}, node.QueryAt("own", startTime+5*pane))
}

// The job "shop" has deltas from step 30 on, and the job "bank" never has any.
func TestRateOverAStoredAggregateOfDeltasStaysRefusedWithoutThem(t *testing.T) {
	runWithEachDeltaFormat(t, func(t *testing.T, writeDelta deltaWriter) {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: total, expr: sum by (job) (orders)}, {record: scaled, expr: total * 8},
  {record: counted, expr: count(orders)}]}]`))
		for step := range int64(130) {
			if step < 50 {
				node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "a", "job", "bank"), startTime+step*pane, float64(step))
				node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "a", "job", "shop"), startTime+step*pane, float64(step))
			}
			if step >= 30 && step < 50 {
				writeDelta(node, "orders", "b", "shop", startTime+step*pane)
			}
			node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames("orders", "total", "scaled", "counted", PointMetric)))
			node.WriteSteps(step, step)
		}
		for _, isDeleted := range []bool{false, true} {
			if isDeleted {
				require.NoError(t, node.tryDeletion(`{__name__=~"orders|`+topology.DeltaMarkerMetric+`"}`, 0, math.MaxInt64, true))
			}
			for text, refusedFrom := range map[string]int64{"total": 30, `scaled{job="shop"}`: 30, `total{job="bank"}`: 50, `scaled{job="bank"}`: 50, "counted": 50} {
				for _, step := range []int64{29, 30, 49} {
					time := startTime + step*pane
					_, err := node.Queries.Range(t.Context(), query.Request{Query: "rate(" + text + "[1m])", Start: time, End: time, Step: pane})
					if step >= refusedFrom {
						require.ErrorIs(t, err, query.ErrDeltaCounter, "%s at step %d, isDeleted %t", text, step, isDeleted)
					} else {
						require.NoError(t, err, "%s at step %d, isDeleted %t", text, step, isDeleted)
					}
				}
			}
		}
	})
}

// The job "shop" has deltas, and the job "bank" a counter. The points are first computed, and then stored without their inputs.
func TestRateIsRefusedOnlyForTheSeriesOfAUnionThatComeFromDeltas(t *testing.T) {
	runWithEachDeltaFormat(t, func(t *testing.T, writeDelta deltaWriter) {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: plain, expr: sum by (job) (orders) or sum by (job) (payments)},
  {record: matched, expr: 'sum by (job, instance) (orders) or on (instance) sum by (job, instance) (payments)'},
  {record: labeled, expr: 'label_replace(sum(orders), "job", "shop", "", "") or label_replace(sum(payments), "job", "bank", "", "")'},
  {record: largest, expr: 'topk(2, sum by (job) (orders) or sum by (job) (payments))'}]}]`))
		names := []string{"plain", "matched", "labeled", "largest"}
		verifyRefusals := func(stage string) {
			for _, name := range names {
				request := query.Request{Query: "rate(" + name + `{job="bank"}[1m])`, Start: startTime + 9*pane, End: startTime + 9*pane, Step: pane}
				_, err := node.Queries.Range(t.Context(), request)
				require.NoError(t, err, "%s, %s", name, stage)
				request.Query = "rate(" + name + `{job="shop"}[1m])`
				_, err = node.Queries.Range(t.Context(), request)
				require.ErrorIs(t, err, query.ErrDeltaCounter, "%s, %s", name, stage)
			}
		}
		for step := range int64(100) {
			if step < 10 {
				node.Cluster.Append(labels.FromStrings("__name__", "payments", "instance", "a", "job", "bank"), startTime+step*pane, float64(step))
				writeDelta(node, "orders", "b", "shop", startTime+step*pane)
			}
			node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames(append(names, "orders", PointMetric)...)))
			if node.WriteSteps(step, step); step == 9 {
				verifyRefusals("computed")
			}
		}
		require.NoError(t, node.tryDeletion(`{__name__=~"orders|`+topology.DeltaMarkerMetric+`"}`, 0, math.MaxInt64, true))
		verifyRefusals("stored")
	})
}

// This is an expected failure: see docs/known-issues.md.
func TestRateIsRefusedForASeriesThatHidesDeltasInAUnion(t *testing.T) {
	runWithEachDeltaFormat(t, func(t *testing.T, writeDelta deltaWriter) {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (job) (payments) or sum by (job) (orders)}]}]`))
		node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames("r", "orders", PointMetric)))
		for step := range int64(10) {
			node.Cluster.Append(labels.FromStrings("__name__", "payments", "instance", "a", "job", "shop"), startTime+step*pane, float64(step))
			writeDelta(node, "orders", "b", "shop", startTime+step*pane)
			node.WriteSteps(step, step)
		}
		_, err := node.Queries.Range(t.Context(), query.Request{Query: "rate(r[1m])", Start: startTime + 9*pane, End: startTime + 9*pane, Step: pane})
		require.ErrorIs(t, err, query.ErrDeltaCounter, "unexpected pass: every point is of the counter")
	})
}

// storeSumWithOneDelta stores the points of "total", over a counter at the steps 0 to 49 and a delta at step 5.
func storeSumWithOneDelta(t *testing.T, writeDelta deltaWriter) (node *testNode, queryRate func() error) {
	node = startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: total, expr: sum by (job) (orders)}]}]`))
	for step := range int64(130) {
		if step < 50 {
			node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "a", "job", "shop"), startTime+step*pane, float64(step))
		}
		if step == 5 {
			writeDelta(node, "orders", "b", "shop", startTime+step*pane)
		}
		node.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames("orders", "total", PointMetric)))
		node.WriteSteps(step, step)
	}
	node.Fixture.DeleteSeries("orders", topology.DeltaMarkerMetric)
	node.WriteSteps(130, 130)
	return node, func() error {
		_, err := node.Queries.Range(t.Context(), query.Request{Query: "rate(total[1h])", Start: startTime + 49*pane, End: startTime + 49*pane, Step: pane})
		return err
	}
}

func TestRateIsAnsweredOnceThePointsFromDeltasAreDeleted(t *testing.T) {
	runWithEachDeltaFormat(t, func(t *testing.T, writeDelta deltaWriter) {
		node, queryRate := storeSumWithOneDelta(t, writeDelta)
		require.NoError(t, node.tryDeletion("total", 0, startTime+10*pane, true))
		require.ErrorIs(t, queryRate(), query.ErrDeltaCounter)
		require.NoError(t, node.tryDeletion("total", 0, startTime+46*pane, true))
		require.NoError(t, queryRate())
	})
}

// This is an expected failure. Release 67b4063 stored the same points without markers, and they then equal those of a counter.
func TestRateReadsUnmarkedPointsOfDeletedDeltas(t *testing.T) {
	runWithEachDeltaFormat(t, func(t *testing.T, writeDelta deltaWriter) {
		node, queryRate := storeSumWithOneDelta(t, writeDelta)
		node.Fixture.DeleteSeries(PointMetric)
		node.WriteSteps(131, 131)
		require.NoError(t, queryRate(), "unexpected pass: the correct result is a refusal")
	})
}

// This is an expected failure. Release 7a90b46 marked deltas only by their name and job.
func TestRateIsRefusedForACounterOfAJobWithEarlierDeltas(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, "groups: []"))
	for step := range int64(4) {
		node.markDeltas("orders", "shop", startTime+step*pane)
		node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "delta", "job", "shop"), startTime+step*pane, 30)
		node.Cluster.Append(labels.FromStrings("__name__", "orders", "instance", "counter", "job", "shop"), startTime+step*pane, float64(step))
		node.WriteSteps(step, step)
	}
	_, err := node.Queries.Instant(t.Context(), query.Request{Query: `rate(orders{instance="counter"}[1m])`})
	require.ErrorIs(t, err, query.ErrDeltaCounter, "unexpected pass: the series is a counter")
}
