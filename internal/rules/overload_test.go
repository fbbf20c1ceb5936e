package rules

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/work"
)

// interceptedEngine fails the batches for which intercept returns an error.
type interceptedEngine struct {
	Engine
	intercept func(context.Context, []query.BatchQuery) error
}

func (e interceptedEngine) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	if err := e.intercept(ctx, queries); err != nil {
		return slices.Repeat([]query.BatchResult{{Err: err}}, len(queries))
	}
	return e.Engine.RangeBatch(ctx, published, queries)
}

func TestSlowQueriesMakeNoRuleWait(t *testing.T) {
	for _, err := range []error{context.DeadlineExceeded, work.ErrOverloaded.Errorf("the node is busy")} {
		fleet := newSimulatedFleet(t, fleetRules, 5)
		var failure error
		fleet.node.engine = interceptedEngine{fleet.node.queries, func(context.Context, []query.BatchQuery) error { return failure }}
		fleet.runPromptly(0, 20)
		failure = err
		fleet.runPromptly(21, 21)
		failure = nil
		fleet.runStep(22, func(host int) int64 { return 21 + int64(host) })
		for _, state := range *fleet.node.alertRules.Load() {
			require.Equal(t, startTime+22*pane, state.evaluatedAt)
		}
	}
}

func TestStoringIsUnreservedUntilItIsOverdue(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum(load)'}]}]`)
	node := f.startNode()
	f.Publish(startTime)
	node.engine = interceptedEngine{node.queries, func(ctx context.Context, queries []query.BatchQuery) error {
		if work.GetOrigin(ctx).IsReserved || queries[0].Steps.End() > f.getPublished().GetSettledTime() {
			return nil
		}
		return work.ErrOverloaded.Errorf("the node is busy")
	}}
	var maxDelay int64
	for step := range int64(200) {
		f.write("load", "a", startTime+step*pane, 1)
		node.advance(startTime + step*pane)
		maxDelay = max(maxDelay, f.getPublished().GetSettledTime()-node.ownedRecordings["r"].boundary)
		require.Equal(t, "ok", node.getEvaluation("r").Health)
	}
	require.InDelta(t, maxStoreRange, maxDelay, storeInterval)
	require.Equal(t, map[string]float64{"{}": 200}, node.queryInstant(`sum_over_time(r[1d])`))
}

func TestNewProducerIsLookedUpAlone(t *testing.T) {
	f := newFixture(t, formatAlertRules("sum(load) > 0"))
	node := f.startNode()
	engine := node.recordQueries()
	for host := range maxRelistedSeries + 1 {
		f.write("load", strconv.Itoa(host), startTime, 1)
	}
	f.behind = []BehindProducer{{watermark.BehindProducer{CompleteThrough: startTime}, "", "0"}}
	node.advance(startTime + pane)
	for host := 1; host < maxRelistedSeries/2; host++ {
		f.behind = append(f.behind, BehindProducer{watermark.BehindProducer{CompleteThrough: startTime}, "", strconv.Itoa(host)})
	}
	for index, instance := range []string{"new0", "new1"} { // They make the producers that are behind a majority.
		f.write("load", instance, startTime+pane+1, 1)
		f.behind = append(f.behind, BehindProducer{watermark.BehindProducer{CompleteThrough: startTime + pane + 1 + int64(index), FirstSeen: startTime + pane + 1}, "", instance})
	}
	engine.queries = nil
	node.advance(startTime + 3*pane)
	require.Equal(t, []string{`count by (job, instance) ({__name__="load",instance=~"new0|new1"})`}, engine.queries)
	require.Contains(t, node.getEvaluation("R0").LastError, `502 of its 1003 producers, such as job="", instance="new1"`)
}

func TestSlowRuleDelaysNoOther(t *testing.T) {
	f := newFixture(t, formatAlertRules("load > 0", "max(load) > 0", "sum(load) > 0"))
	node, isSlow := f.startNode(), func(batched query.BatchQuery) bool { return strings.Contains(batched.Query, "sum") }
	node.engine = interceptedEngine{node.queries, func(context.Context, []query.BatchQuery) error {
		f.advanceClock(2 * slowStepDuration)
		return nil
	}}
	f.write("load", "a", startTime, 0)
	node.advance(startTime)
	hasBlocked, release := make(chan struct{}, 1), make(chan struct{})
	node.evaluator.stateMutex.Lock()
	node.engine = interceptedEngine{node.queries, func(ctx context.Context, queries []query.BatchQuery) error {
		if slices.ContainsFunc(queries, isSlow) {
			syncutil.Signal(hasBlocked)
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return nil
	}}
	node.evaluator.stateMutex.Unlock()
	waitForAlerts := func(count int) {
		require.Eventually(t, func() bool {
			node.evaluator.evaluateEpoch(t.Context(), f.getPublished())
			return len(node.listAlerts()) == count
		}, time.Minute, time.Millisecond)
	}
	f.write("load", "a", startTime+3*pane, 1)
	f.Publish(startTime + 5*pane)
	waitForAlerts(2)
	<-hasBlocked
	f.advanceClock(minReportedWait)
	require.Contains(t, node.getEvaluation("R2").LastError, "is slow")
	close(release)
	waitForAlerts(3)
	require.ElementsMatch(t, []string{"a from 3", " from 3", " from 3"}, node.dispatchChanges())
}

func TestSlowHistoryIsFollowedOnlyAsFarAsTheStateNeeds(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{alert: High, expr: 'load > 0', for: 1m}]}]`)
	f.advanceClock(time.Hour)
	node := f.startNode()
	node.engine = interceptedEngine{node.queries, func(context.Context, []query.BatchQuery) error {
		f.advanceClock(slowStepDuration)
		return nil
	}}
	for step := range int64(101) {
		f.write("load", "a", startTime+step*pane, float64(step))
	}
	node.advance(startTime)
	node.advance(startTime + 100*pane)
	require.Equal(t, []string{"a from 99"}, node.dispatchChanges())
}

func TestCatchUpIdlesBetweenLargeSharedBatchesAndDelaysNoCurrentRule(t *testing.T) {
	f := newFixture(t, formatAlertRules("load > 0", "sum(load) > 0", "vector(1)"))
	for step := range int64(61) {
		f.write("load", "a", startTime+step*pane, 1)
	}
	node := f.startNode()
	node.advance(startTime)
	f.behind = []BehindProducer{{watermark.BehindProducer{CompleteThrough: startTime}, "", "a"}}
	node.advance(startTime + 59*pane)
	const batchDuration = evaluationTimeout / 2
	var stepCounts []int
	release := make(chan struct{})
	node.engine = interceptedEngine{node.queries, func(_ context.Context, queries []query.BatchQuery) error {
		if strings.HasSuffix(queries[0].Query, "> 0") {
			<-release
			assert.Len(t, queries, 2)
			stepCounts = append(stepCounts, queries[0].Steps.Count)
			f.advanceClock(batchDuration)
		}
		return nil
	}}
	f.behind = nil
	f.Publish(startTime + 60*pane)
	node.evaluator.evaluateEpoch(t.Context(), f.getPublished())
	evaluatedAt := node.getEvaluation("R2").LastEvaluation
	close(release)
	require.Equal(t, startTime+60*pane, evaluatedAt.UnixMilli())
	for _, expected := range [][]int{{24}, {24}, {24, 24}, {24, 24}, {24, 24, 12}} {
		node.evaluator.backgroundRuns.Wait()
		require.Equal(t, expected, stepCounts)
		f.advanceClock(batchDuration / 2)
		node.evaluator.evaluateEpoch(t.Context(), f.getPublished())
	}
}

func TestCountsOfALargeRuleUseCaches(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, limit: 1, rules: [{alert: High, expr: 'load > 0'}]}]`)
	node := f.startNode()
	var areOneOff []bool
	node.engine = interceptedEngine{node.queries, func(_ context.Context, queries []query.BatchQuery) error {
		if queries[0].Query == "count(load > 0)" {
			areOneOff = append(areOneOff, queries[0].IsOneOff)
		}
		return nil
	}}
	f.write("load", "a", startTime, 1)
	f.write("load", "b", startTime, 1)
	for step := range int64(3) {
		node.advance(startTime + step*pane)
	}
	require.Equal(t, []bool{false, false, false}, areOneOff)
}

func TestDelayOfAStepCountsFromItsOwnPublication(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: sum(load) > 1}", 1)
	var delays, heldDelays []float64
	fleet.node.metrics.evaluationDelay = prometheus.ObserverFunc(func(delay float64) { delays = append(delays, delay) })
	fleet.node.metrics.heldEvaluationDelay = prometheus.ObserverFunc(func(delay float64) { heldDelays = append(heldDelays, delay) })
	var failure error
	fleet.node.engine = interceptedEngine{fleet.node.queries, func(context.Context, []query.BatchQuery) error { return failure }}
	fleet.runPromptly(0, 0)
	failure = context.DeadlineExceeded
	fleet.runPromptly(1, 2)
	failure = nil
	fleet.runPromptly(3, 3)
	fleet.runStep(4, func(int) int64 { return 3 })
	fleet.runPromptly(5, 5)
	require.Equal(t, []float64{0, 30, 15, 0, 0}, delays)
	require.Equal(t, []float64{15}, heldDelays)
}

func TestExpiredProducerSetIsListedAgainOnlyIfItCouldHoldAStep(t *testing.T) {
	f := newFixture(t, formatAlertRules("sum(load) > 0"))
	node := f.startNode()
	engine := node.recordQueries()
	countListings := func(time int64, behindCount int) int {
		f.behind, engine.queries = nil, nil
		for host := range 2 * maxMatcherValues {
			f.write("load", strconv.Itoa(host), time-1, 1)
			if host < behindCount {
				f.behind = append(f.behind, BehindProducer{watermark.BehindProducer{CompleteThrough: time - 1}, "", strconv.Itoa(host)})
			}
		}
		node.advance(time)
		return len(slices.DeleteFunc(engine.queries, func(text string) bool { return !strings.Contains(text, "by (job, instance)") }))
	}
	require.Equal(t, 1, countListings(startTime, 1))
	require.Equal(t, 0, countListings(startTime+producerSetLifetime, 1))
	require.Equal(t, 1, countListings(startTime+producerSetLifetime+pane, 30))
	require.Equal(t, 0, countListings(startTime+3*producerSetLifetime+pane, 1))
	node.evaluator.gate.recordFault()
	require.Equal(t, 1, countListings(startTime+3*producerSetLifetime+2*pane, 1))
}

func TestRestartDoesNotEvaluateRecordingRulesForTheirSize(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := f.startNode()
	for step := range int64(70) {
		f.write("load", "a", startTime+step*pane, 1)
		f.write("load", "b", startTime+step*pane, 1)
		node.advance(startTime + step*pane)
	}
	node = f.startNode()
	node.engine = interceptedEngine{node.queries, func(context.Context, []query.BatchQuery) error { return context.DeadlineExceeded }}
	node.probeRecordings(t.Context(), f.getPublished())
	require.Equal(t, "ok", node.getEvaluation("r").Health)
	require.Equal(t, 2, node.ownedRecordings["r"].seriesCount)
}
