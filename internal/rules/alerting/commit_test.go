package alerting

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/matrix"
	"panedb/internal/partition"
	"panedb/internal/query"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

// failingEngine makes the queries of alert rules fail permanently at some steps.
type failingEngine struct {
	ruleeval.Engine
	failsAt func(time int64) bool
}

func (e failingEngine) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	results := e.Engine.RangeBatch(ctx, published, queries)
	for i, batched := range queries {
		for step := range batched.Steps.Count {
			if e.failsAt(batched.Steps.Time(step)) {
				results[i] = query.BatchResult{Err: ruleeval.ErrRuleResult.Errorf("duplicate series")}
			}
		}
	}
	return results
}

// restoreNode returns a new node that has taken the rules over at the present watermark.
func restoreNode(f *rulestest.Fixture) *testNode {
	node := startNode(f)
	node.Advance(f.Epoch().Watermark)
	return node
}

func TestFailingRuleKeepsItsAlertsAndTheirSeries(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 1, for: 30s}, {alert: Count, expr: 'count(ALERTS{alertname="High"}) == 2'}]}]`)
	for step := int64(2); step <= 20; step++ {
		f.Write("load", "b", startTime+step*pane, 2)
	}
	f.Write("load", "b", startTime+21*pane, matrix.Absent)
	node := startNode(f)
	node.RunLoads(0, 2, 2, 2)
	require.Equal(t, []string{" from 2", "a from 2"}, describeSent(node.dispatch()))
	node.Engine = refusingEngine{node.Queries, "load", new(ruleeval.ErrRuleResult.Errorf("duplicate series"))}
	node.RunLoads(3, slices.Repeat([]float64{2}, 30)...)
	require.Empty(t, node.dispatchChanges())
	require.Equal(t, map[string]float64{`{alertstate="firing", instance="a"}`: 1, `{alertstate="pending", instance="b"}`: 1},
		node.QueryInstant(`count by (alertstate, instance) (last_over_time(ALERTS{alertname="High"}[1s]))`))
	failing := node.Engine
	node = startNode(f)
	node.Engine = failing
	node.Advance(f.Epoch().Watermark)
	require.Equal(t, []string{" from 2", "a from 2"}, describeSent(node.dispatch()))
	node.Engine = node.Queries
	node.RunLoads(33, 0)
	require.Equal(t, []string{" from 2 to 33", "a from 2 to 33"}, node.dispatchChanges())
}

func TestRestoreKeepsAnAlertstateLabel(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 1}, {alert: Escalated, expr: 'ALERTS{alertname="High"}'}]}]`)
	node := startNode(f)
	node.RunLoads(0, 2, 2)
	expected := node.dispatch()
	node.Advance(startTime + pane)
	node = startNode(f)
	node.RunLoads(2, 2)
	actual := node.dispatch()
	require.Equal(t, describeSent(expected), describeSent(actual))
	require.Equal(t, "firing", actual[0].Labels.Get(ruleset.AlertStateLabel))
}

func TestChangedForRevisesNoSavedAlert(t *testing.T) {
	f, directory := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "for: 30s")), t.TempDir()
	failing := rulestest.NewReceiver(t)
	failing.SetStatus(http.StatusServiceUnavailable)
	f.OtherAlertmanagerURLs = []string{failing.AlertmanagerURL}
	for step := range int64(5) {
		f.Write("load", "b", startTime+step*pane, 2)
	}
	node := startNodeWith(f, directory, f.Path)
	node.RunLoads(0, 2, 2, 0)
	require.Equal(t, []string{"b from 2"}, describeSent(node.dispatch()))
	for _, test := range []struct {
		duration string
		expected []string
	}{{"15s", []string{"b from 2"}}, {"1h", []string{"b from 2 to 4"}}} {
		f.WriteRules(rulestest.FormatAlertRule("", "for: "+test.duration))
		node.Advance(f.Epoch().Watermark)
		node = startNodeWith(f, directory, f.Path)
		node.Advance(f.Epoch().Watermark + pane)
		require.Equal(t, test.expected, describeSent(node.dispatch()))
	}
}

func TestEndIsResentAfterARestore(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	node.RunLoads(0, 2, 0)
	node.dispatch()
	node.RunLoads(2, 0)
	require.Equal(t, []string{"a from 0 to 1"}, describeSent(restoreNode(f).dispatch()))
}

func TestChangedExternalLabelEndsTheOldLabelSet(t *testing.T) {
	f, directory := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "")), t.TempDir()
	f.ExternalLabels = map[string]string{"region": "eu"}
	node := startNodeWith(f, directory, f.Path)
	node.RunLoads(0, 2)
	node.dispatch()
	node.RunLoads(1, 2)
	f.ExternalLabels = map[string]string{"region": "us"}
	node = startNodeWith(f, directory, f.Path)
	node.RunLoads(2, 2)
	sent := node.dispatch()
	require.Equal(t, []string{"a from 0 to 1", "a from 0"}, describeSent(sent))
	require.Equal(t, []string{"eu", "us"}, []string{sent[0].Labels.Get("region"), sent[1].Labels.Get("region")})
}

// unreliableTable fails while isFailing, after it has applied the command if isApplied.
type unreliableTable struct {
	alertstore.Table
	isFailing, isApplied bool
}

func (u *unreliableTable) ApplyCommand(ctx context.Context, ruleID string, command []byte) (isConflict bool, err error) {
	if !u.isFailing || u.isApplied {
		isConflict, err = u.Table.ApplyCommand(ctx, ruleID, command)
	}
	if u.isFailing {
		return false, alertstore.ErrStateUnavailable.Errorf("no quorum")
	}
	return isConflict, err
}

func TestNothingIsSentOrWrittenBeforeItsCommit(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
		node, table := startNode(f), &unreliableTable{Table: f, isApplied: isApplied}
		node.stateTable = table
		node.RunLoads(0, 0)
		table.isFailing = true
		node.RunLoads(1, 2, 0)
		f.AdvanceClock(notifier.ResendInterval)
		require.Empty(t, node.dispatch())
		require.Empty(t, node.QueryRange("ALERTS"))
		require.Contains(t, node.getEvaluation("High").LastError, "no quorum")
		table.isFailing = false
		node.Advance(startTime + 2*pane)
		node.Advance(startTime + 2*pane)
		require.Equal(t, []string{"a from 1", "a from 1 to 2"}, node.dispatchChanges())
		require.NotContains(t, node.getEvaluation("High").LastError, "no quorum")
	}
}

func TestOnlyOneOfTwoEvaluatorsCommitsAStep(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	first := startNode(f)
	first.RunLoads(0, 0)
	second := restoreNode(f)
	second.Advance(startTime + pane)
	f.Write("load", "a", startTime+pane, 2)
	f.Write("load", "a", startTime+2*pane, 0)
	f.Publish(startTime + 2*pane)
	first.EvaluateAndSave(t.Context(), f.GetPublished())
	require.Empty(t, first.dispatch())
	second.Advance(startTime + 2*pane)
	require.Equal(t, []string{"a from 1", "a from 1 to 2"}, second.dispatchChanges())
}

// overloadedAppender refuses writes of over maxSamples as too large, and all writes while isOverloaded.
type overloadedAppender struct {
	ruleeval.Appender
	maxSamples   int
	isOverloaded atomic.Bool
}

func (a *overloadedAppender) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	switch {
	case a.isOverloaded.Load():
		return ingest.ErrOverloaded.Errorf("the write memory is full")
	case len(samples) > a.maxSamples:
		return batch.ErrRequestTooLarge.Errorf("%d samples", len(samples))
	case !options.BypassSeriesLimits:
		return batch.ErrRequestTooLarge.Errorf("a series limit")
	}
	return a.Appender.Append(ctx, samples, options)
}

func TestSlowAndLimitedWritesDropNoSample(t *testing.T) {
	const stepCount = 12
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "errors > 0"))
	f.MemoryLimit = 10 * memoryPerAlert
	node, appender := startNode(f), &overloadedAppender{Appender: f, maxSamples: 3}
	node.Appender = appender
	f.WriteHosts("load", 8, startTime, 1)
	f.Write("errors", "a", startTime+(stepCount-1)*pane, 1)
	node.Advance(startTime)
	node.dispatch()
	appender.isOverloaded.Store(true)
	for step := int64(1); step < stepCount; step++ {
		f.Publish(startTime + step*pane)
		node.evaluator.evaluateEpoch(t.Context(), f.GetPublished())
		node.evaluator.backgroundRuns.Wait()
	}
	require.Contains(t, node.getEvaluation("R0").LastError, "writes are behind")
	require.Equal(t, []string{fmt.Sprint("a from ", stepCount-1)}, node.dispatchChanges(), "a small rule does not wait")
	appender.isOverloaded.Store(false)
	node.Advance(startTime + (stepCount-1)*pane)
	node.Advance(startTime + (stepCount-1)*pane)
	for _, name := range []string{ruleset.AlertsMetric, ruleset.ForStateMetric} {
		require.Equal(t, map[string]float64{"{}": 8 * stepCount}, node.QueryInstant(`sum(count_over_time(`+name+`{alertname="R0"}[1h]))`))
	}
}

func TestEveryStepOfAWriteOverloadIsWrittenWithinTheRetryTimeout(t *testing.T) {
	const hostCount, overloadEnd, lastStep = 8, 13, 13 + topology.RetryTimeout/pane
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "for: 1d"))
	f.MemoryLimit = 10 * memoryPerAlert
	node, appender := startNode(f), &overloadedAppender{Appender: f, maxSamples: 3}
	node.Appender = appender
	for step := range lastStep + 1 {
		f.WriteHosts("load", hostCount, startTime+step*pane, 2)
		if step > 0 {
			f.Fault = topology.Fault{Watermark: startTime, End: startTime + min(step, overloadEnd)*pane}
		}
		if appender.isOverloaded.Store(step > 0 && step <= overloadEnd); !appender.isOverloaded.Load() {
			node.Advance(startTime + step*pane)
			continue
		}
		f.Publish(startTime + step*pane)
		node.evaluator.evaluateEpoch(t.Context(), f.GetPublished())
		node.evaluator.backgroundRuns.Wait()
	}
	require.Equal(t, "ok", node.getEvaluation("High").Health)
	for _, name := range []string{ruleset.AlertsMetric, ruleset.ForStateMetric} {
		require.Equal(t, map[string]float64{"{}": float64(hostCount * (lastStep + 1))}, node.QueryInstant(`sum(count_over_time(`+name+`[1h]))`))
	}
}

func TestRuleOverItsLimitOnlyEndsAlerts(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("limit: 2,", ""))
	f.Write("load", "b", startTime, 2)
	f.WriteHosts("load", 2, startTime+pane, 2)
	node := startNode(f)
	node.RunLoads(0, 2, 0, 0)
	require.Equal(t, []string{"a from 0", "a from 0 to 1", "b from 0"}, describeSent(node.dispatch()))
	require.Contains(t, node.getEvaluation("High").LastError, "exceeded limit of 2 with 3 alerts")
}

func TestLargeRuleDoesNotFailASmallOne(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules(append([]string{"load > 0", "errors > 0"}, slices.Repeat([]string{"unused > 0"}, 48)...)...))
	f.MemoryLimit = 100 * memoryPerAlert
	f.WriteHosts("load", 98, startTime, 1)
	f.WriteHosts("errors", 10, startTime+pane, 1)
	node := startNode(f)
	node.Advance(startTime)
	node.Advance(startTime + pane)
	require.Len(t, node.listAlerts(), 108)
}

// writeLegacyState saves what an evaluator of cluster version 1 leaves after lastStep, if Alertmanager
// has accepted no change. activeSteps holds, by instance, the step since which its alert is active.
func (n *testNode) writeLegacyState(lastStep int64, activeSteps map[string]int64) {
	var samples []ingest.Sample
	for _, member := range n.GetRuleSet().CurrentRules {
		samples = append(samples, ruleeval.NewMarker(ruleeval.EvaluatedMetric, member.RuleID, startTime+lastStep*pane, float64(lastStep+1)))
		for instance, step := range activeSteps {
			series := labels.FromStrings("__name__", ruleset.StateMetric, ruleeval.RuleLabel, member.RuleID, "alertname", member.Name, "instance", instance)
			samples = append(samples, ingest.Sample{Labels: series, Timestamp: startTime + step*pane, Value: float64(startTime+step*pane) / 1000})
		}
	}
	require.NoError(n.T, n.Append(n.T.Context(), samples, ingest.AppendOptions{}))
	n.Publish(startTime + lastStep*pane)
}

func TestUpgradeConvertsTheSavedSeries(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `for: 30s, annotations: {value: "{{ $value }}"}`))
	node := startNode(f)
	for step := range int64(4) {
		f.Write("load", "a", startTime+step*pane, 2)
		f.Write("load", "b", startTime+(3+step)*pane, 3)
	}
	f.SetStatus(http.StatusServiceUnavailable)
	node.writeLegacyState(3, map[string]int64{"a": 0, "b": 3})
	node.RunLoads(4, 2)
	f.DeleteSeries(`{__name__=~"panedb_.*|ALERTS.*"}`)
	f.SetStatus(http.StatusOK)
	node = startNode(f)
	node.RunLoads(5, 0)
	sent := node.dispatch()
	require.Equal(t, []string{"a from 2", "a from 2 to 5", "b from 5"}, describeSent(sent))
	require.Equal(t, "2", sent[0].Annotations.Get("value"))
}

func TestRuleThatLostItsTableRepeatsNoStep(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	startNode(f).RunLoads(0, 2, 0, 2)
	f.Table = partition.AlertTable{}
	node := startNode(f)
	node.RunLoads(3, 2)
	require.Equal(t, []string{"a from 3"}, describeSent(node.dispatch()))
}

func TestRemovedRuleLeavesTheTable(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	node.RunLoads(0, 2)
	id := node.GetRuleSet().CurrentRules[0].RuleID
	f.WriteRules("groups: []")
	require.NoError(t, node.Reload(t.Context()))
	for _, watermark := range []int64{startTime + pane, startTime + 2*pane + notifier.ResolvedResendPeriod} {
		node.Advance(watermark)
		require.NotZero(t, f.Table.ReadPage(id, "").Version)
		node.dispatch()
	}
	node.Advance(f.Epoch().Watermark)
	require.Zero(t, f.Table.ReadPage(id, "").Version)
	require.Empty(t, restoreNode(f).dispatch())
}

func TestStateOfSeveralCommandsIsRestored(t *testing.T) {
	const hostCount = 3000
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "labels: {text: "+strings.Repeat("x", 1000)+"}"))
	f.WriteHosts("load", hostCount, startTime, 2)
	startNode(f).Advance(startTime)
	require.Len(t, restoreNode(f).dispatch(), hostCount)
}

func TestDeletionOfMarkersStopsNoRule(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: Count, expr: 'count(ALERTS{alertname="High"})'}, {alert: High, expr: load > 1}]}]`)
	node := startNode(f)
	node.RunLoads(0, 0, 0)
	f.DeleteSeries(`{__name__=~".+"}`)
	node.RunLoads(2, 2, 2, 2, 2, 2, 2, 2)
	require.Equal(t, []string{" from 3", "a from 2"}, node.dispatchChanges())
}

func TestEvaluatorResendsNothingAfterATakeover(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	first := startNode(f)
	first.RunLoads(0, 2)
	first.dispatch()
	second := startNode(f)
	second.RunLoads(1, 0)
	require.Subset(t, describeSent(second.dispatch()), []string{"a from 0 to 1"})
	f.AdvanceClock(notifier.ResendInterval)
	require.Empty(t, first.dispatch())
}

// unreadableTable has lost its quorum.
type unreadableTable struct{ alertstore.Table }

func (unreadableTable) ReadPage(context.Context, string, string) (partition.AlertPage, error) {
	return partition.AlertPage{}, alertstore.ErrStateUnavailable.Errorf("no quorum")
}

func TestFiringAlertsOutlastAnOutageOfTheTable(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	node.RunLoads(0, 2)
	node.stateTable = unreadableTable{f}
	node.dispatch()
	f.AdvanceClock(notifier.ResendInterval)
	require.Equal(t, []string{"a from 0"}, describeSent(node.dispatch()))
}

func TestLabelsOfAnAlertAreSavedOnce(t *testing.T) {
	const labelBytes = 10_000
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "labels: {text: "+strings.Repeat("x", labelBytes)+"}"))
	node := startNode(f)
	node.RunLoads(0, 2, 0, 2, 0, 2, 0)
	sizeBytes := 0
	for _, record := range f.Table.ReadPage(node.GetRuleSet().CurrentRules[0].RuleID, "").Records {
		sizeBytes += len(record.Value)
	}
	require.InDelta(t, labelBytes, sizeBytes, labelBytes/5)
	require.Len(t, restoreNode(f).dispatch(), 6)
}
