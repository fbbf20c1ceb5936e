package alerting

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/gate"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

func newBehindProducer(instance string, completeThrough int64, isSilent bool) gate.BehindProducer {
	return gate.BehindProducer{BehindProducer: watermark.BehindProducer{CompleteThrough: completeThrough, IsSilent: isSilent}, Job: "", Instance: instance}
}

func TestBacklogStartsAlertOfNewSeries(t *testing.T) {
	for _, lateCount := range []int{1, gate.MaxMatcherValues + 1} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRules("event > 0"))
		node := startNode(f)
		f.Write("event", "punctual", startTime, 0)
		node.Advance(startTime)
		for host := range lateCount {
			f.Behind = append(f.Behind, newBehindProducer(strconv.Itoa(host), startTime, false))
		}
		node.Advance(startTime + 2*pane)
		f.Behind = nil
		f.Write("event", "0", startTime+pane, 1)
		f.Write("event", "0", startTime+2*pane, matrix.Absent)
		node.Advance(startTime + 3*pane)
		require.Equal(t, []string{"0 from 1", "0 from 1 to 2"}, node.dispatchChanges(), "%d late producers", lateCount)
	}
}

func TestDeferredStepDoesNotWaitForTheNextInterval(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, interval: 1m, rules: [{alert: High, expr: load > 0}]}]`)
	node := startNode(f)
	f.WriteHosts("load", 3, startTime, 0)
	node.Advance(startTime)
	f.Behind = []gate.BehindProducer{newBehindProducer("0", startTime+2*pane, false)}
	node.Advance(startTime + 4*pane)
	f.Behind = nil
	f.Write("load", "0", startTime+3*pane, 1)
	node.Advance(startTime + 5*pane)
	require.Equal(t, []string{"0 from 4"}, node.dispatchChanges())
	require.Equal(t, "ok", node.getEvaluation("High").Health)
}

// TestBacklogAfterSilenceGivesTrueNotifications also has a takeover at the return of the producer.
func TestBacklogAfterSilenceGivesTrueNotifications(t *testing.T) {
	const rules = `
  - {alert: High, expr: load > 1, for: 30s}
  - {alert: Long, expr: load > 0, for: 2m}
  - {alert: Busy, expr: 'rate(requests[1m]) > 0.5'}`
	for silentAfter := int64(8); silentAfter < 50; silentAfter += 7 {
		fleet := newSimulatedFleet(t, rules, 5)
		fleet.RunPromptly(0, silentAfter)
		returnStep := silentAfter + 30
		for step := silentAfter + 1; step < returnStep; step++ {
			fleet.RunStep(step, func(host int) int64 { return []int64{silentAfter, silentAfter, step, step, step}[host] })
		}
		if silentAfter%2 == 0 {
			fleet.node = startNode(fleet.Fixture)
		}
		fleet.RunPromptly(returnStep, returnStep+2)
		fleet.requireUndisturbedNotifications(t, rules, returnStep+2)
	}
}

func TestPendingAlertOfEndedProducerFiresWithItsTrueTime(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: R0, expr: load > 0, for: 1m}, {alert: R1, expr: 'count_over_time(load[2m]) < 5', for: 1m}]}]`)
	node := startNode(f)
	f.Write("load", "a", startTime, 1)
	node.Advance(startTime)
	f.Behind = []gate.BehindProducer{newBehindProducer("a", startTime, true)}
	node.Advance(startTime + 6*pane)
	sent := node.dispatch()
	require.Len(t, sent, 1)
	require.Equal(t, "R1", sent[0].Labels.Get("alertname"), "a rule that detects silence does not wait")
	f.Behind = nil
	node.Advance(startTime + 7*pane)
	require.Equal(t, []string{"a from 4"}, node.dispatchChanges())
}

func TestCanDetectSilence(t *testing.T) {
	for text, expected := range map[string]bool{
		`up == 0`: false, `free / size < 0.1`: false, `rate(errors[5m]) > 1`: false, `avg_over_time(load[5m]) >= 2 and up`: false,
		`absent(up{job="a", instance="b"})`: true, `up offset 5m unless up`: true, `time() - last_success > 60`: true,
		`rate(requests[5m]) < 1`: true, `1 > rate(requests[5m])`: true, `changes(heartbeat[5m]) == 0`: true,
		`60 - sum_over_time(heartbeat[5m]) > 6`: true, `1 - rate(requests[5m]) / rate(requests[5m] offset 5m) > 0.1`: true,
		`1 - rate(idle[5m]) > 0.9`: false, `increase(errors[5m]) / increase(requests[5m]) > 0.1`: false,
	} {
		tree, err := compiler.Parser().ParseExpr(text)
		require.NoError(t, err)
		recorded := &ruleset.Rule{Definition: ruleset.Definition{IsRecording: true}, Tree: tree}
		require.Equal(t, expected, canDetectSilence(recorded), text)
		tree, err = compiler.Parser().ParseExpr("recorded > 0")
		require.NoError(t, err)
		require.Equal(t, expected, canDetectSilence((&ruleset.Rule{Tree: tree, Dependencies: ruleset.Dependencies{Inputs: []*ruleset.Rule{recorded}}})), text)
	}
}

func TestAggregateOfAlertsWaitsForDeferredSteps(t *testing.T) {
	const rules = `
  - {alert: High, expr: load > 1}
  - {alert: Many, expr: 'count(ALERTS{alertname="High"}) > 1', for: 15s}`
	fleet := newSimulatedFleet(t, rules, 5)
	fleet.RunPromptly(0, 10)
	for step := int64(11); step <= 60; step++ {
		fleet.RunStep(step, func(host int) int64 { return step - []int64{step % 5, (step - 10) / 5, 0, 0, 0}[host] })
	}
	fleet.RunPromptly(61, 65)
	require.Contains(t, slices.Max(slices.Collect(maps.Keys(fleet.sent))), "Many")
	fleet.requireUndisturbedNotifications(t, rules, 65)
}

func TestSteadyLagIsNoLongWait(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: load > 1}", 1)
	fleet.RunPromptly(0, 0)
	fleet.listDelays(50, func(_ int, step int64) int64 { return step - 2 })
	require.Contains(t, fleet.node.getEvaluation("High").LastError, "waits for the samples")
	require.Empty(t, fleet.node.describeIncompleteness(fleet.node.GetClock()))
	for step := int64(51); step <= 100; step++ {
		fleet.RunStep(step, func(int) int64 { return 48 + (step-50)/6 })
	}
	require.Contains(t, fleet.node.describeIncompleteness(fleet.node.GetClock()), "waits for the samples")
}

// The last sample of producer "a" precedes a step, and it never returns. The prober stays current.
func TestRowsOfASilentProducerStartAlerts(t *testing.T) {
	for _, expression := range []string{"on_battery == 1", "on_battery and on (instance) probe_success == 0"} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRules(expression))
		node := startNode(f)
		write := func(name, job string, time int64, value float64) {
			f.Cluster.Append(labels.FromStrings("__name__", name, "instance", "a", "job", job), time, value)
		}
		write("on_battery", "node", startTime, 0)
		write("probe_success", "prober", startTime, 1)
		node.Advance(startTime)
		write("on_battery", "node", startTime+5000, 1)
		for step := int64(1); step <= rulestest.SilentSteps; step++ {
			write("probe_success", "prober", startTime+step*pane, 0)
			f.Behind = []gate.BehindProducer{{BehindProducer: watermark.BehindProducer{CompleteThrough: startTime + 9999, IsSilent: step == rulestest.SilentSteps}, Job: "node", Instance: "a"}}
			node.Advance(startTime + step*pane)
		}
		require.Equal(t, []string{"a from 1"}, node.dispatchChanges(), expression)
	}
}

// listingCounter counts the queries that list all producers of a selector.
type listingCounter struct {
	ruleeval.Engine
	count *int
}

func (e listingCounter) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	for _, batched := range queries {
		if strings.HasPrefix(batched.Query, "count by (job, instance)") && !strings.Contains(batched.Query, "instance=~") {
			*e.count++
		}
	}
	return e.Engine.RangeBatch(ctx, published, queries)
}

func TestAggregateWaitsForProducersThatHaveGainedASeriesOfALargeSelector(t *testing.T) {
	for _, test := range []struct{ seriesCount, gainedCount, expectedListingCount int }{
		{gate.MaxRelistedSeries + 1, 2, 1}, {gate.MaxRelistedSeries + 1, gate.MaxMatcherValues + 1, 4}, {4 * gate.MaxRelistedSeries, gate.MaxMatcherValues + 1, 1},
	} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRules("sum(errors) > 0"))
		node, listingCount := startNode(f), 0
		node.Engine = listingCounter{node.Queries, &listingCount}
		for code := range test.seriesCount {
			f.Cluster.Append(labels.FromStrings("__name__", "errors", "instance", "a", "code", fmt.Sprint(code)), startTime, 0)
		}
		f.Behind = []gate.BehindProducer{newBehindProducer("unrelated", startTime-1, false)}
		node.Advance(startTime)
		f.Behind = nil
		f.WriteHosts("errors", test.gainedCount, startTime+pane, 0)
		for host := range test.gainedCount {
			f.Behind = append(f.Behind, newBehindProducer(fmt.Sprint(host), startTime+pane, false), newBehindProducer(fmt.Sprint("unrelated", host), startTime+pane, false))
		}
		for step := int64(3); step < 6; step++ {
			node.Advance(startTime + step*pane)
			require.Contains(t, node.getEvaluation("R0").LastError, fmt.Sprintf("of its %d producers", test.gainedCount+1))
		}
		require.Equal(t, test.expectedListingCount, listingCount, "the selector is listed again, once per pane, only if matchers cost more")
	}
}

func TestAggregateWaitsForProducersThatGainASeriesOfALargeSelectorWhileBehind(t *testing.T) {
	const hostCount = gate.MaxMatcherValues + 1
	for _, seriesCount := range []int{gate.MaxRelistedSeries + 1, 4 * gate.MaxRelistedSeries} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRules("sum(errors) == 0"))
		node := startNode(f)
		for code := range seriesCount {
			f.Cluster.Append(labels.FromStrings("__name__", "errors", "instance", "a", "code", fmt.Sprint(code)), startTime, float64(min(code, 1)))
		}
		advanceWithLag := func(step int64) {
			f.Behind = nil
			for host := range hostCount {
				f.Behind = append(f.Behind, newBehindProducer(fmt.Sprint(host), startTime+(step-2)*pane, false))
			}
			node.Advance(startTime + step*pane)
		}
		advanceWithLag(1)
		advanceWithLag(2)
		f.WriteHosts("errors", hostCount, startTime+pane, 0)
		for code := range seriesCount {
			f.Cluster.Append(labels.FromStrings("__name__", "errors", "instance", "a", "code", fmt.Sprint(code)), startTime+3*pane, 0)
		}
		advanceWithLag(3)
		require.Empty(t, node.dispatchChanges(), "seriesCount=%d", seriesCount)
		f.Behind = nil
		f.WriteHosts("errors", hostCount, startTime+3*pane, 1)
		f.WriteHosts("errors", hostCount, startTime+4*pane, 0)
		node.Advance(startTime + 4*pane)
		require.Equal(t, []string{" from 4"}, node.dispatchChanges(), "seriesCount=%d", seriesCount)
	}
}

func TestAggregateWaitsForAMinorityThatHasGainedItsSeries(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("errors > 0", "sum(errors) > 0"))
	node, listingCount := startNode(f), 0
	node.Engine = listingCounter{node.Queries, &listingCount}
	f.WriteHosts("errors", 5, startTime, 0)
	f.Behind = []gate.BehindProducer{newBehindProducer("unrelated", startTime-1, false)}
	node.Advance(startTime)
	f.Write("errors", "a", startTime+pane, 0)
	f.Behind = []gate.BehindProducer{newBehindProducer("a", startTime+pane, false)}
	node.Advance(startTime + pane + gate.MaxDetectionLag)
	require.Equal(t, 1, listingCount, "a tolerated lag causes no listing")
	node.Advance(startTime + 2*pane + gate.MaxDetectionLag)
	node.Advance(startTime + 3*pane + gate.MaxDetectionLag)
	require.Contains(t, node.getEvaluation("R1").LastError, "from a minority of its 6 producers")
}

func TestAggregateWaitsForProducersThatHaveGainedItsSeries(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("sum(errors) > 0"))
	node := startNode(f)
	f.Write("errors", "a", startTime, 0)
	f.Behind = []gate.BehindProducer{newBehindProducer("unrelated", startTime-1, false)}
	node.Advance(startTime)
	f.Behind = nil
	for _, instance := range []string{"b", "c"} {
		f.Write("errors", instance, startTime+pane, 0)
		f.Behind = append(f.Behind, newBehindProducer(instance, startTime+pane, false))
	}
	node.Advance(startTime + 3*pane)
	require.Contains(t, node.getEvaluation("R0").LastError, "of its 3 producers")
}

// Both hosts return after the senders' expected backoff. The rule waits for host 1, which has always had its series.
func TestAggregateWaitsForTheBacklogOfASenderThatReturnsLate(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("sum(errors) > 0"))
	node := startNode(f)
	f.Write("errors", "1", startTime, 0)
	node.Advance(startTime)
	for step, completeSteps := range [][2]int64{{0, 0}, {0, 0}, {0, 0}, {0, 0}, {1, 0}, {3, 6}, {7, 7}} {
		now := startTime + int64(step+1)*pane
		f.Fault, f.Behind = topology.Fault{Watermark: startTime, End: startTime + pane}, nil
		for host, completeStep := range completeSteps {
			if completeThrough := startTime + completeStep*pane; completeThrough < now {
				f.Behind = append(f.Behind, newBehindProducer(fmt.Sprint(host), completeThrough, false))
			}
		}
		if completeSteps[0] == 7 {
			f.Write("errors", "0", startTime+4*pane, 1)
			f.Write("errors", "0", startTime+5*pane, 0)
		}
		node.Advance(now)
	}
	require.Equal(t, []string{" from 4", " from 4 to 5"}, node.dispatchChanges())
}

func TestSilentJobOfAnInstanceLosesNoTransition(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRules("max by (instance) (load) > 1"))
		node := startNode(f)
		node.RunLoads(0, 0)
		f.Behind = []gate.BehindProducer{{BehindProducer: watermark.BehindProducer{CompleteThrough: startTime, IsSilent: true}, Job: "other", Instance: "a"}}
		node.RunLoads(1, 2, 2, 0, 0)
		node.RunLoads(5, slices.Repeat([]float64{2}, 25)...)
		// An expected failure: the end at step 3 and the start at step 5 should not wait for the job "other".
		require.Equal(t, []string{"a from 1"}, node.dispatchChanges())
		node.RunLoads(30, 2)
		if hasTakeover {
			node = startNode(f)
		}
		f.Behind = nil
		node.RunLoads(31, 0)
		require.Equal(t, []string{"a from 1 to 3", "a from 5", "a from 5 to 31"}, node.dispatchChanges(), "hasTakeover=%t", hasTakeover)
		require.Equal(t, node.QueryRange("count(load > 1)"), node.QueryRange("count(ALERTS)"))
	}
}

// An expected failure: the reader of ALERTS should end at step 3 and start again at step 4, as R0 does.
func TestReaderOfAlertsMissesTheDeferredStepsOfAFiringAlert(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("max by (instance) (load) > 1", `count(ALERTS{alertname="R0"}) > 0`))
	node := startNode(f)
	node.RunLoads(0, 0)
	f.Behind = []gate.BehindProducer{{BehindProducer: watermark.BehindProducer{CompleteThrough: startTime, IsSilent: true}, Job: "other", Instance: "a"}}
	node.RunLoads(1, 2, 2, 0)
	require.ElementsMatch(t, []string{"a from 1", " from 1"}, node.dispatchChanges())
	node.RunLoads(4, slices.Repeat([]float64{2}, 25)...)
	require.Equal(t, []string{" from 1 to 22"}, node.dispatchChanges())
}
