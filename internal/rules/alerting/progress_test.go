package alerting

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

// epochLimitedCluster fails SyncDocuments once *remainingCount is 0, which ends a loop that keeps asking for epochs.
type epochLimitedCluster struct {
	ruleeval.Cluster
	remainingCount *int
}

func (c epochLimitedCluster) SyncDocuments(ctx context.Context) (topology.Published, error) {
	if *c.remainingCount == 0 {
		return topology.Published{}, errors.New("the evaluator has requested too many epochs")
	}
	*c.remainingCount--
	return c.Cluster.SyncDocuments(ctx)
}

func (n *testNode) findRule(name string) *alertRule {
	for _, state := range *n.alertRules.Load() {
		if state.rule.Name == name {
			return state
		}
	}
	return nil
}

func TestDeferredReaderOfABusyGroupStopsNoOtherRule(t *testing.T) {
	const lagSteps, maxEpochCount = 8, 100
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", `count(ALERTS{alertname="R0"})`, "current > 0"))
	node := startNode(f)
	writeStep := func(step int64) {
		f.Write("current", "c", startTime+step*pane, float64(step/21))
		f.Write("load", "a", startTime+(step-lagSteps)*pane, float64(step/20))
	}
	for step := range int64(20) {
		writeStep(step)
		node.Advance(startTime + step*pane)
	}
	writeStep(20)
	for reader := node.findRule("R1"); reader.verification.deferredCount == 0; {
		f.Publish(startTime + 20*pane)
		require.True(t, node.EvaluateAndSave(t.Context(), f.GetPublished()))
	}
	require.Equal(t, []string{"a from 12"}, node.dispatchChanges())

	remainingCount := maxEpochCount
	node.Member.Cluster, node.evaluator.catchUpGroup.isRunning = epochLimitedCluster{f, &remainingCount}, true
	for range 10 {
		f.Publish(startTime + 20*pane)
		node.EvaluateAndSave(t.Context(), f.GetPublished())
	}
	require.LessOrEqual(t, maxEpochCount-remainingCount, 3, "the requested epochs")
	writeStep(21)
	node.Advance(startTime + 21*pane)
	require.Equal(t, []string{"c from 21"}, node.dispatchChanges())

	node.evaluator.catchUpGroup.isRunning = false
	node.Advance(startTime + 21*pane)
	require.Equal(t, []string{" from 12"}, node.dispatchChanges())
}

func TestReaderWhoseWaitHasJustEndedIsNotReported(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 1", `count(ALERTS{alertname="R0"})`))
	node := startNode(f)
	node.RunLoads(0, 0, 0, 0)
	for step := int64(3); step <= 8; step++ {
		node.Advance(startTime + step*pane)
	}
	reader := node.findRule("R1")
	require.Contains(t, node.getEvaluation("R1").LastError, "the rule waits for the ALERTS series")

	// The dispatcher can look at the rule between the answer of its prerequisite and the start of its batch.
	reader.readable.times[node.findRule("R0").rule.RuleID] = &ruleeval.SavedState{CompleteThrough: startTime + 8*pane}
	run := node.evaluator.prepareRun(&ruleGroup{batchSteps: 1}, []*alertRule{reader}, newAdmission(node.alertBudget, *node.alertRules.Load()))
	require.Len(t, run.reads, 1)
	require.Empty(t, node.describeIncompleteness(node.GetClock()))
}

func TestRuleThatDoesNotAdvanceIsReported(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	node.RunLoads(0, 0, 0)
	// The watermark moves and the evaluator receives it, but no batch has the rule.
	skipSteps := func(first, last int64) {
		for step := first; step <= last; step++ {
			f.Publish(startTime + step*pane)
			node.publications.addEpoch(topology.Epoch{Watermark: startTime + step*pane}, node.GetClock())
			node.progress.observeWatermark(startTime+step*pane, node.GetClock())
		}
	}
	skipSteps(2, 3)
	require.Equal(t, "ok", node.getEvaluation("High").Health)
	skipSteps(4, 4)
	require.Contains(t, node.getEvaluation("High").LastError, "has not run its step at 2023-11-14T22:14:30Z, which has been due for 30s")
	require.Empty(t, node.describeIncompleteness(node.GetClock()))
	skipSteps(5, 6)
	require.Contains(t, node.describeIncompleteness(node.GetClock()), "High")

	node.Advance(startTime + 6*pane)
	require.Equal(t, "ok", node.getEvaluation("High").Health)
	require.Empty(t, node.describeIncompleteness(node.GetClock()))
}

func TestStepsThatAReloadMakesDueAreNotReportedAsOverdue(t *testing.T) {
	const rules = "groups: [{name: a, %s, rules: [{alert: High, expr: load > 1}]}]"
	f := rulestest.NewFixture(t, fmt.Sprintf(rules, "interval: 1h, query_offset: 3m"))
	node := startNode(f)
	node.RunLoads(0, make([]float64, 20)...)
	node.ReloadRules(fmt.Sprintf(rules, "interval: 15s"))
	node.evaluator.assignAlertRules()
	require.Empty(t, node.describeIncompleteness(node.GetClock()))
	require.Empty(t, node.getEvaluation("High").LastError)
}

func TestRuleWhoseChangesReachNoAlertmanagerIsReported(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	f.SetStatus(503)
	node.RunLoads(0, 5)
	node.dispatchAlerts(node.GetClock())
	require.Eventually(t, func() bool { return node.getDeliveryStatus(f.AlertmanagerURL).IsFailing }, time.Minute, time.Millisecond)
	node.RunLoads(1, 5)
	require.Equal(t, "ok", node.getEvaluation("High").Health)
	node.RunLoads(2, 5, 5, 5)
	require.Contains(t, node.getEvaluation("High").LastError, "no Alertmanager has accepted")
	require.Contains(t, node.describeIncompleteness(node.GetClock()), "no Alertmanager has accepted")

	f.SetStatus(200)
	require.Equal(t, []string{"a from 0"}, node.dispatchChanges())
	require.Equal(t, "ok", node.getEvaluation("High").Health)
}

func TestRuleThatReturnsToANodeKeepsItsSavedTimeouts(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("absent_over_time(load[30s])"))
	first := startNode(f)
	first.WriteSteps(0, 4)
	second := startNode(f)
	second.WriteSteps(5, 8)
	for step := int64(9); step <= 13; step++ {
		second.Advance(startTime + step*pane)
	}
	first.findRule("R0").isRetired.Store(true)
	first.Advance(startTime + 14*pane)
	require.Empty(t, first.dispatchChanges())
	first.Advance(startTime + 15*pane)
	require.Equal(t, []string{" from 10"}, first.dispatchChanges())
}

// Each epoch of an idle cluster has a new pane, at which the reader has to read its earlier steps again.
func TestReaderInACatchUpAsksItsPrerequisiteWithOneEpochAPane(t *testing.T) {
	const lagSteps, lastStep = 5, 24
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 5", `max_over_time(ALERTS{alertname="R0"}[30s])`))
	node := startNode(f)
	for step := range int64(lastStep + 1) {
		f.Write("load", "slow", startTime+(step-lagSteps)*pane, 9)
		if f.Write("load", "a", startTime+step*pane, float64(step/20*9)); step < 9 {
			node.Advance(startTime + step*pane)
		} else if step >= 13 {
			// No batch of the main group outlasts that of the reader, as if R0 were on another node.
			node.findRule("R0").isolatedGroup = &ruleGroup{batchSteps: maxBatchSteps}
			f.AdvanceClock(time.Duration(pane) * time.Millisecond)
			f.Publish(startTime + step*pane)
			node.EvaluateAndSave(t.Context(), f.GetPublished())
		}
	}
	require.GreaterOrEqual(t, node.findRule("R1").evaluatedAt, startTime+(lastStep-2)*pane)
}

// This is an expected failure. The nodes have no transport, so the reader gets no answer, and the markers that the slow host holds decide.
func TestReaderWaitsForAllAlertsOfARuleWhoseNodeDoesNotAnswer(t *testing.T) {
	const lagSteps, startStep = 5, 12
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 5", `max by (instance) (ALERTS{alertname="R0"})`))
	nodes, clusterMap := []*testNode{startNode(f), startNode(f)}, *f.Map()
	clusterMap.Nodes = map[topology.NodeID]topology.Node{1: {ID: 1, Alive: true}, 2: {ID: 2, Alive: true}}
	for index, node := range nodes {
		node.Member.Cluster = fixedMapCluster{f, &clusterMap, topology.NodeID(index + 1)}
	}
	var startSteps []int64
	for step := range int64(startStep + 4*lagSteps) {
		f.Write("load", "slow", startTime+(step-lagSteps)*pane, 1)
		f.Write("load", "a", startTime+step*pane, float64(step/startStep*9))
		for _, node := range slices.Concat(nodes, nodes) {
			if node.Advance(startTime + step*pane); len(node.dispatchChanges()) > 0 {
				startSteps = append(startSteps, step)
			}
		}
	}
	require.Len(t, startSteps, 2)
	require.EqualValues(t, startStep, startSteps[0])
	require.Greater(t, startSteps[1], startSteps[0], "if the bug is fixed, expect both starts at one step")
}

// This is an expected failure: each held step needs the written ALERTS of the one before.
func TestHeldAlertOfARuleThatReadsItselfTakesAnEpochForEachStep(t *testing.T) {
	const heldStepCount = 5
	s := &scenario{Fixture: rulestest.NewFixture(t, ""), step: -1}
	s.runCommand("rules", `{alert: Own, expr: 'heat > 7 or heat > 2 and on (instance) ALERTS{alertname="Own"}'}`, "")
	s.runCommand("series", `heat{instance="a"} 0x3 9 5x20`, "")
	s.runCommand("run", "4", "")
	s.runCommand("pause", "heat", "")
	s.runCommand("run", fmt.Sprint(4+heldStepCount), "")
	s.runCommand("resume", "heat", "")
	previousCount := s.node.evaluator.readerEpochCount
	s.runStep(s.step + 1)
	require.GreaterOrEqual(t, s.node.evaluator.readerEpochCount-previousCount, int64(heldStepCount), "if the bug is fixed, expect a few epochs for any number of steps")
}
