package alerting

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/work"
)

func TestSlowQueriesMakeNoRuleWait(t *testing.T) {
	for _, err := range []error{context.DeadlineExceeded, work.ErrOverloaded.Errorf("the node is busy")} {
		fleet := newSimulatedFleet(t, fleetRules, 5)
		var failure error
		fleet.node.Engine = rulestest.InterceptedEngine{Engine: fleet.node.Queries, Intercept: func(context.Context, []query.BatchQuery) error { return failure }}
		fleet.RunPromptly(0, 20)
		failure = err
		fleet.RunPromptly(21, 21)
		failure = nil
		fleet.RunStep(22, func(host int) int64 { return 21 + int64(host) })
		for _, state := range *fleet.node.alertRules.Load() {
			require.Equal(t, startTime+22*pane, state.evaluatedAt)
		}
	}
}

func TestSlowRuleDelaysNoOther(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "max(load) > 0", "sum(load) > 0"))
	node, isSlow := startNode(f), func(batched query.BatchQuery) bool { return strings.Contains(batched.Query, "sum") }
	node.Engine = rulestest.InterceptedEngine{Engine: node.Queries, Intercept: func(context.Context, []query.BatchQuery) error {
		f.AdvanceClock(2 * slowStepDuration)
		return nil
	}}
	f.Write("load", "a", startTime, 0)
	node.Advance(startTime)
	hasBlocked, release := make(chan struct{}, 1), make(chan struct{})
	node.evaluator.stateMutex.Lock()
	node.Engine = rulestest.InterceptedEngine{Engine: node.Queries, Intercept: func(ctx context.Context, queries []query.BatchQuery) error {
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
			node.evaluator.evaluateEpoch(t.Context(), f.GetPublished())
			return len(node.listAlerts()) == count
		}, time.Minute, time.Millisecond)
	}
	f.Write("load", "a", startTime+3*pane, 1)
	f.Publish(startTime + 5*pane)
	waitForAlerts(2)
	<-hasBlocked
	f.AdvanceClock(ruleeval.MinReportedWait)
	require.Contains(t, node.getEvaluation("R2").LastError, "is slow")
	close(release)
	waitForAlerts(3)
	node.evaluator.backgroundRuns.Wait() // An alert is listed before its batch has committed it, and sent only afterwards.
	require.ElementsMatch(t, []string{"a from 3", " from 3", " from 3"}, node.dispatchChanges())
}

func TestSlowHistoryIsFollowedOnlyAsFarAsTheStateNeeds(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: 'load > 0', for: 1m}]}]`)
	f.AdvanceClock(time.Hour)
	node := startNode(f)
	node.Engine = rulestest.InterceptedEngine{Engine: node.Queries, Intercept: func(context.Context, []query.BatchQuery) error {
		f.AdvanceClock(slowStepDuration)
		return nil
	}}
	for step := range int64(101) {
		f.Write("load", "a", startTime+step*pane, float64(step))
	}
	node.Advance(startTime)
	node.Advance(startTime + 100*pane)
	require.Equal(t, []string{"a from 99"}, node.dispatchChanges())
}

func TestNextEvaluatorReadsNoStepThatAHistoryLoadHasSkipped(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: 'max(load) > 0', for: 1m}]}]`)
		f.AdvanceClock(time.Hour)
		node := startNode(f)
		for step := range int64(104) {
			f.Write("load", "a", startTime+step*pane, map[bool]float64{true: 1}[step >= 70 && step < 80 || step >= 90])
		}
		node.Advance(startTime)
		for _, state := range *node.alertRules.Load() {
			state.isHistorySlow = true
		}
		node.Advance(startTime + 100*pane)
		require.Equal(t, []string{" from 99"}, node.dispatchChanges())
		if node.Advance(startTime + 101*pane); hasFailover {
			node = startNode(f)
		}
		f.Write("load", "a", startTime+65*pane+1, 0)
		node.Advance(startTime + 102*pane)
		require.Empty(t, node.dispatchChanges(), "hasFailover %t", hasFailover)
	}
}

func TestSlowHistoryLoadKeepsTheStartOfALastingAlert(t *testing.T) {
	for _, lastStep := range []int64{14, 100} {
		f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: 'max(load) > 0', for: 1m}]}]`)
		f.AdvanceClock(time.Hour)
		node := startNode(f)
		for step := range lastStep + 1 {
			f.Write("load", "a", startTime+step*pane, 1)
		}
		node.Engine = rulestest.InterceptedEngine{Engine: node.Queries, Intercept: func(context.Context, []query.BatchQuery) error {
			f.AdvanceClock(slowStepDuration + time.Second)
			return nil
		}}
		node.Advance(startTime)
		node.Engine = node.Queries
		node.Advance(startTime + lastStep*pane)
		require.Positive(t, testutil.ToFloat64(node.metrics.skippedSteps))
		require.Equal(t, []float64{0}, node.QueryAt("changes(ALERTS_FOR_STATE[1h])", startTime+lastStep*pane))
		require.Equal(t, []string{" from 4"}, node.dispatchChanges())
	}
}

func TestSkippedHistoryCompletesNoFor(t *testing.T) {
	const lastStep = 140
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 0, for: 6m}]}]`)
	f.AdvanceClock(time.Hour)
	node := startNode(f)
	for step := range int64(lastStep + 1) {
		f.Write("load", "lasting", startTime+step*pane, 1)
		f.Write("load", "twice", startTime+step*pane, map[bool]float64{true: 1}[step < 10 || step >= 95 && step < 110])
	}
	node.Advance(startTime)
	node.Advance(startTime + lastStep*pane)
	require.Positive(t, testutil.ToFloat64(node.metrics.skippedSteps))
	require.Equal(t, []string{"lasting from 24"}, node.dispatchChanges())
}

func TestSkippedHistoryCompletesNoLongFor(t *testing.T) {
	const lastStep = 140
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 0, for: 20m}]}]`)
	f.AdvanceClock(time.Hour)
	node := startNode(f)
	for step := range int64(lastStep + 1) {
		f.Write("load", "a", startTime+step*pane, map[bool]float64{true: 1}[step < 60 || step >= 95])
	}
	node.Advance(startTime)
	node.Advance(startTime + lastStep*pane)
	require.Positive(t, testutil.ToFloat64(node.metrics.skippedSteps))
	require.Empty(t, node.dispatchChanges())
	require.Equal(t, []float64{float64(startTime+(lastStep-maxHistorySteps+1)*pane) / 1000}, node.QueryAt("ALERTS_FOR_STATE", startTime+lastStep*pane))
}

func TestCatchUpIdlesBetweenLargeSharedBatchesAndDelaysNoCurrentRule(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "sum(load) > 0", "vector(1)"))
	for step := range int64(61) {
		f.Write("load", "a", startTime+step*pane, 1)
	}
	node := startNode(f)
	node.Advance(startTime)
	node.Engine = refusingEngine{node.Queries, "load", new(summary.ErrIncomplete.Errorf("partition 3 has no replica"))}
	node.Advance(startTime + 59*pane)
	const batchDuration = ruleeval.EvaluationTimeout / 2
	var stepCounts []int
	release := make(chan struct{})
	node.Engine = rulestest.InterceptedEngine{Engine: node.Queries, Intercept: func(_ context.Context, queries []query.BatchQuery) error {
		if strings.HasSuffix(queries[0].Query, "> 0") {
			<-release
			assert.Len(t, queries, 2)
			stepCounts = append(stepCounts, queries[0].Steps.Count)
			f.AdvanceClock(batchDuration)
		}
		return nil
	}}
	f.Publish(startTime + 60*pane)
	node.evaluator.evaluateEpoch(t.Context(), f.GetPublished())
	evaluatedAt := node.getEvaluation("R2").LastEvaluation
	close(release)
	require.Equal(t, startTime+60*pane, evaluatedAt.UnixMilli())
	for _, expected := range [][]int{{24}, {24}, {24, 24}, {24, 24}, {24, 24, 12}} {
		node.evaluator.backgroundRuns.Wait()
		require.Equal(t, expected, stepCounts)
		f.AdvanceClock(batchDuration / 2)
		node.evaluator.evaluateEpoch(t.Context(), f.GetPublished())
	}
}

func TestCountsOfALargeRuleUseCaches(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, limit: 1, rules: [{alert: High, expr: 'load > 0'}]}]`)
	node := startNode(f)
	var areOneOff []bool
	node.Engine = rulestest.InterceptedEngine{Engine: node.Queries, Intercept: func(_ context.Context, queries []query.BatchQuery) error {
		if queries[0].Query == "count(load > 0)" {
			areOneOff = append(areOneOff, queries[0].IsOneOff)
		}
		return nil
	}}
	f.Write("load", "a", startTime, 1)
	f.Write("load", "b", startTime, 1)
	for step := range int64(3) {
		node.Advance(startTime + step*pane)
	}
	require.Equal(t, []bool{false, false, false}, areOneOff)
}

func TestDelayOfAStepCountsFromItsOwnPublication(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: sum(load) > 1}", 1)
	var delays, heldDelays []float64
	fleet.node.metrics.evaluationDelay = prometheus.ObserverFunc(func(delay float64) { delays = append(delays, delay) })
	fleet.node.metrics.heldEvaluationDelay = prometheus.ObserverFunc(func(delay float64) { heldDelays = append(heldDelays, delay) })
	var failure error
	fleet.node.Engine = rulestest.InterceptedEngine{Engine: fleet.node.Queries, Intercept: func(context.Context, []query.BatchQuery) error { return failure }}
	fleet.RunPromptly(0, 0)
	failure = context.DeadlineExceeded
	fleet.RunPromptly(1, 2)
	failure = nil
	fleet.RunPromptly(3, 3)
	fleet.RunStep(4, func(int) int64 { return 3 })
	require.Equal(t, []float64{0, 30, 15, 0, 0}, delays)
	require.Empty(t, heldDelays, "overdue samples delay no step")
}
