package alerting

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// formatEditedRules returns a rule file in which version changes each field of a Revision but the limit. Unchanged shares its scan with the others.
func formatEditedRules(version int) string {
	return fmt.Sprintf(`groups:
- name: a
  rules:
  - {alert: Raised, expr: load > %d}
  - {alert: Lowered, expr: load > %d}
  - {alert: Unchanged, expr: load > 0}
  - {alert: Delayed, expr: load > 0, for: %ds}
  - {alert: Kept, expr: load > 1, keep_firing_for: %[3]ds}
- {name: b, interval: %ds, rules: [{alert: Sparse, expr: load > 1}]}
`, version%2, 1-version%2, 30*(version%2), 15+45*(version%2))
}

// reloadSteps are those after which the tests load the next version of the rules.
var reloadSteps = []int64{17, 22, 38}

func (s *simulatedFleet) reloadAfter(step int64, formatRules func(version int) string) {
	if index := slices.Index(reloadSteps, step); index >= 0 {
		s.node.ReloadRules(formatRules(index + 1))
	}
}

func requireEqualOutcomes(t *testing.T, expected, actual *simulatedFleet) {
	require.Greater(t, len(expected.sent), 30)
	require.Equal(t, slices.Sorted(maps.Keys(expected.sent)), slices.Sorted(maps.Keys(actual.sent)))
	require.Equal(t, expected.node.QueryRange("ALERTS"), actual.node.QueryRange("ALERTS"))
}

func newEditedFleet(t *testing.T, formatRules func(version int) string) *simulatedFleet {
	return newSimulatedFleet(t, strings.TrimPrefix(formatRules(0), "groups:\n- name: a\n  rules:"), 5)
}

func TestHeldStepsKeepTheirRulesOnAnotherNode(t *testing.T) {
	formatRules := func(version int) string {
		return formatEditedRules(version) + fmt.Sprintf(`- name: c
  rules:
  - {alert: Reader, expr: 'count(ALERTS{alertname="Read"}) > %d'}
  - {alert: Fleet, expr: sum(load) > %d}
- {name: d, rules: [{alert: Read, expr: load > 1}, {alert: Removed, expr: 'changes(load[30s]) > 0', labels: {version: "%d"}}]}
`, version%2, 3+3*(version%2), min(version, 1))
	}
	runFleet := func(isHeld bool) *simulatedFleet {
		fleet := newEditedFleet(t, formatRules)
		for step := range int64(45) {
			if isHeld && (step == 18 || step == 23 || step == 39) {
				fleet.node = startNode(fleet.Fixture)
			}
			fleet.RunStep(step, func(int) int64 {
				if isHeld && step > 12 && step < 25 {
					return 12 + (step-12)/3
				} else if isHeld && step > 34 && step < 40 {
					return 34
				}
				return step
			})
			fleet.reloadAfter(step, formatRules)
		}
		return fleet
	}
	requireEqualOutcomes(t, runFleet(false), runFleet(true))
}

func TestLateStepsKeepTheirRules(t *testing.T) {
	runFleet := func(t *testing.T, random *rand.Rand) *simulatedFleet {
		fleet := newEditedFleet(t, formatEditedRules)
		for step := range int64(50) {
			if random != nil && random.IntN(6) == 0 {
				fleet.node = startNode(fleet.Fixture)
			}
			fleet.RunStep(step, func(host int) int64 {
				if random != nil && host < 2 && step > 5 && step < 45 {
					return fleet.NextSteps[host] - 1 + step%2*(1+random.Int64N(2))
				}
				return step
			})
			fleet.reloadAfter(step, formatEditedRules)
		}
		return fleet
	}
	for seed := range 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			requireEqualOutcomes(t, runFleet(t, nil), runFleet(t, rand.New(rand.NewPCG(uint64(seed), 0))))
		})
	}
}

// refusingEngine fails the queries that contain text with *err, unless that is nil.
type refusingEngine struct {
	ruleeval.Engine
	text string
	err  *error
}

func (e refusingEngine) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	results := e.Engine.RangeBatch(ctx, published, queries)
	for i := range queries {
		if *e.err != nil && strings.Contains(queries[i].Query, e.text) {
			results[i] = query.BatchResult{Err: *e.err}
		}
	}
	return results
}

func TestRevisionIsAbandonedOnlyIfItIsTooCostly(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		for failure, expected := range map[error][]string{
			summary.ErrIncomplete.Errorf("partition 3 has no replica"):   {"a from 1", "a from 1 to 2"},
			budget.ErrExhausted.Errorf("the memory budget is exhausted"): nil,
		} {
			f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 1"))
			node := startNode(f)
			node.Engine = refusingEngine{node.Queries, "> 1", &failure}
			err := failure
			failure = nil
			f.WriteHosts("load", 3, startTime, 0)
			node.RunLoads(0, 0)
			if !isLate {
				failure = err
			}
			node.Advance(startTime + 2*pane)
			node.ReloadRules(rulestest.FormatAlertRules("load > 9"))
			f.Write("load", "a", startTime+pane, 5)
			f.Write("load", "a", startTime+2*pane, 0)
			failure = err
			node.Advance(startTime + 3*pane)
			node.Advance(startTime + 4*pane)
			require.Equal(t, expected == nil, node.getEvaluation("R0").LastError == "", "isLate=%t: %v", isLate, err)
			failure = nil
			node.Advance(startTime + 5*pane)
			require.Equal(t, expected, node.dispatchChanges(), "isLate=%t: %v", isLate, err)
		}
	}
}

func TestReloadAppliesToAWaitingRuleWithinTheMaximumDelay(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 1"))
	node := startNode(f)
	node.RunLoads(0, 0)
	f.IsUnavailable.Store(true)
	node.Advance(startTime + pane)
	node.ReloadRules(rulestest.FormatAlertRules("vector(1)"))
	node.Advance(startTime + ruleset.MaxReplacementDelay)
	require.Empty(t, node.dispatchChanges())
	node.Advance(startTime + pane + ruleset.MaxReplacementDelay)
	require.Equal(t, []string{" from 2"}, node.dispatchChanges())
}

func TestFinishedRemovedRuleRepeatsNoStep(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 1"))
	node := startNode(f)
	node.RunLoads(0, 0, 0)
	node.ReloadRules(rulestest.FormatAlertRules("load > 1", "errors > 0"))
	node.RunLoads(2, 0, 0)
	node.ReloadRules(rulestest.FormatAlertRules("load > 1"))
	node.RunLoads(4, make([]float64, topology.MaxLateness/pane+3)...)
	f.AppendWithFlags(labels.FromStrings("__name__", "errors"), startTime+2*pane, 1, store.BypassLateness)
	f.DeleteSeries(`{__name__=~"panedb_.*"}`)
	require.Empty(t, restoreNode(f).dispatchChanges())
}

func TestReloadRemovesOldRevisions(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0"))
	node := startNode(f)
	for threshold, watermark := range []int64{startTime, startTime + pane, startTime + pane, startTime + topology.MaxLateness + ruleset.MaxReplacementDelay} {
		node.Advance(watermark)
		node.ReloadRules(rulestest.FormatAlertRules(fmt.Sprint("load > ", threshold+1)))
	}
	expected := []ruleset.Revision{{ReplacedAt: startTime + pane, Expression: "load > 1", LaterRules: []string{}}, {ReplacedAt: startTime + topology.MaxLateness + ruleset.MaxReplacementDelay, Expression: "load > 3", LaterRules: []string{}}}
	require.Equal(t, expected, node.GetRuleSet().Rules[0].Revisions)
}

func TestLateSampleThatShortensAConditionRestoresItsLastValue(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: Queue, expr: 'length and on (instance) stalled == 1', keep_firing_for: 10m}]}]`)
	node := startNode(f)
	f.Write("stalled", "a", startTime, 1)
	for step := range int64(6) {
		f.Write("length", "a", startTime+step*pane, float64(step))
		node.Advance(startTime + step*pane)
	}
	f.Write("stalled", "a", startTime+3*pane, 0)
	f.Write("stalled", "a", startTime+6*pane, 0)
	f.Write("length", "a", startTime+6*pane, 6)
	node.Advance(startTime + 6*pane)
	alerts := node.listAlerts()
	require.Len(t, alerts, 1)
	require.Equal(t, []any{"2e+00", startTime + 3*pane}, []any{alerts[0].Value, alerts[0].KeepFiringSince.UnixMilli()})
}

func TestDeferredStartHasTheValueOfItsStep(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 1},
		{alert: Busy, expr: 'busy > 1 unless on (instance) ALERTS{alertname="High"}', annotations: {value: '{{ $value }}'}}]}]`)
	node := startNode(f)
	f.Write("load", "other", startTime, 0)
	node.Advance(startTime)
	node.Advance(startTime + 9*pane)
	for step := int64(5); step <= 10; step++ {
		f.Write("busy", "a", startTime+step*pane, float64(step))
	}
	node.Advance(startTime + 10*pane)
	sent := node.dispatch()
	require.Equal(t, "a from 5", describeSent(sent)[0])
	require.Equal(t, "5", sent[0].Annotations.Get("value"))
}
