package alerting

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

const (
	hostRules = `
  - {alert: High, expr: load > 1, for: 30s}
  - {alert: Busy, expr: 'rate(requests[1m]) > 0.5', keep_firing_for: 30s}
  - {alert: Idle, expr: 'sum by (instance) (rate(requests[1m])) < 0.5'}
  - {alert: Gone, expr: 'load unless count_over_time(load[40s])', for: 15s}
  - {alert: Missing, expr: 'absent_over_time(load{instance="0"}[1m])', for: 30s}`
	fleetRules = `
  - {alert: Steady, expr: 'sum(rate(requests[1m])) > 2', for: 30s}
  - {alert: NoTraffic, expr: 'absent(rate(requests[1m]) > 0)'}
  - {record: 'fleet:load', expr: sum(load)}
  - {alert: Recorded, expr: 'fleet:load > 5'}`
)

// simulatedFleet is a fleet with the node that evaluates its rules, and the notifications so far.
type simulatedFleet struct {
	*rulestest.HostFleet
	node *testNode
	sent notificationSet
}

func newSimulatedFleet(t *testing.T, rules string, hostCount int) *simulatedFleet {
	f := rulestest.NewFixture(t, "groups:\n- name: a\n  rules:"+rules)
	s := &simulatedFleet{node: startNode(f), sent: notificationSet{}}
	s.HostFleet = f.NewHostFleet(hostCount, func(watermark int64) {
		s.node.Advance(watermark)
		for _, alert := range s.node.dispatch() {
			s.sent.add(alert, alert.EndsAt.UnixMilli() <= watermark)
		}
	})
	return s
}

// requireUndisturbedNotifications compares with a fleet whose samples were all on time.
func (s *simulatedFleet) requireUndisturbedNotifications(t *testing.T, rules string, lastStep int64) {
	expected := newSimulatedFleet(t, rules, len(s.NextSteps))
	expected.RunPromptly(0, lastStep)
	require.Greater(t, len(expected.sent), 10)
	require.Equal(t, slices.Sorted(maps.Keys(expected.sent)), slices.Sorted(maps.Keys(s.sent)))
	require.Equal(t, expected.node.QueryRange("ALERTS"), s.node.QueryRange("ALERTS"))
}

func TestOutageChangesNoNotification(t *testing.T) {
	for _, outageSteps := range []int64{5, 24} {
		t.Run(fmt.Sprint(outageSteps, " panes"), func(t *testing.T) {
			fleet := newSimulatedFleet(t, hostRules+fleetRules, 5)
			fleet.RunPromptly(0, 20)
			restart := 20 + outageSteps
			fleet.node, fleet.Fault = startNode(fleet.Fixture), topology.Fault{Watermark: startTime + 20*pane, End: startTime + restart*pane}
			fleet.Fault.AddOutage(topology.Outage{Start: fleet.Fault.Watermark, End: fleet.Fault.End})
			for step := restart; step <= 80; step++ {
				fleet.RunStep(step, func(host int) int64 { return 20 + 10*(step-restart-int64(host)) })
			}
			fleet.requireUndisturbedNotifications(t, hostRules+fleetRules, 80)
		})
	}
}

func TestRulesWaitWhileMostProducersAreBehind(t *testing.T) {
	for hostCount, slowCount := range map[int]int{1: 1, 5: 3} {
		fleet := newSimulatedFleet(t, hostRules+fleetRules, hostCount)
		fleet.RunPromptly(0, 20)
		for step := int64(21); step <= 50; step++ {
			fleet.RunStep(step, func(host int) int64 {
				if host < slowCount {
					return 20 + (step-20)/3
				}
				return step
			})
		}
		fleet.node = startNode(fleet.Fixture)
		fleet.node.Advance(startTime + 50*pane)
		evaluation := fleet.node.getEvaluation("Missing")
		require.Equal(t, "unknown", evaluation.Health)
		require.Contains(t, evaluation.LastError, `at 2023-11-14T22:21:45Z: 1 series of load{instance="0"} are overdue`)
		fleet.RunPromptly(51, 80)
		require.Equal(t, "ok", fleet.node.getEvaluation("Missing").Health)
		fleet.requireUndisturbedNotifications(t, hostRules+fleetRules, 80)
	}
}

func TestSlowMinorityDelaysOnlyItsOwnAlerts(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(5) {
		fleet, random := newSimulatedFleet(t, hostRules, 5), rand.New(rand.NewPCG(seed, 0))
		fleet.RunPromptly(0, 10)
		for step := int64(11); step <= 70; step++ {
			if seed > 0 && random.IntN(5) == 0 {
				fleet.node = startNode(fleet.Fixture)
			}
			fleet.RunStep(step, func(host int) int64 {
				if host < 2 {
					return fleet.NextSteps[host] - 1 + step%2*(1+random.Int64N(2))
				}
				return step
			})
			for _, state := range *fleet.node.alertRules.Load() {
				require.Equal(t, startTime+step*pane, state.evaluatedAt, state.rule.Name)
			}
		}
		fleet.RunPromptly(71, 75)
		fleet.requireUndisturbedNotifications(t, hostRules, 75)
	}
}

func TestWaitingAlertStaysPendingAcrossAFailover(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: Present, expr: 'load and on (instance) label_replace(vector(1), \"instance\", \"0\", \"\", \"\")', for: 1m}", 3)
	for step := range int64(7) {
		if step == 6 {
			fleet.node = startNode(fleet.Fixture)
		}
		fleet.RunStep(step, func(host int) int64 { return []int64{1, step, step}[host] })
	}
	require.Empty(t, fleet.sent)
}

func TestFailedRecordingRuleChangesNoAlert(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [
		{record: joined, expr: load * on () group_left () weight}, {record: above, expr: joined + 1},
		{alert: Direct, expr: joined > 1}, {alert: Indirect, expr: above > 1}, {alert: Missing, expr: absent(joined)}]}]`)
	node := startNode(f)
	for step := range int64(70) {
		f.Write("load", "a", startTime+step*pane, 2)
		f.Write("weight", "a", startTime+step*pane, 1)
		if step >= 10 {
			f.Write("weight", "b", startTime+step*pane, 1)
		}
		if step < 13 || step%16 == 0 {
			node.Advance(startTime + step*pane)
		}
		sent := node.dispatchChanges()
		if step > 0 {
			require.Empty(t, sent, "step %d", step)
		}
		if step < 10 {
			require.Equal(t, "ok", node.getEvaluation("joined").Health)
		} else if step > 10 {
			require.Contains(t, node.getEvaluation("joined").LastError, "duplicate series", "step %d", step)
			require.Contains(t, node.getEvaluation("Indirect").LastError, "the recording rule joined", "step %d", step)
		}
	}
	require.Len(t, node.listAlerts(), 2)
}

func TestRulesThatReadAlertsSeeThoseOfASlowMinority(t *testing.T) {
	const rules = `
  - {alert: Early, expr: 'load < 1 and on (instance) ALERTS{alertname="Late"}'}
  - {alert: High, expr: load > 1}
  - {alert: Medium, expr: 'load > 0 unless on (job, instance) ALERTS{alertname="High"}'}
  - {alert: Repeated, expr: 'count_over_time(ALERTS{alertname="High"}[2m]) > 3'}
  - {alert: Late, expr: 'load > 1 or load > 0 and on (instance) ALERTS{alertname="Late"}'}`
	fleet := newSimulatedFleet(t, rules, 5)
	fleet.RunPromptly(0, 10)
	for step := int64(11); step <= 60; step++ {
		fleet.RunStep(step, func(host int) int64 { return step - []int64{step % 4, (step - 10) / 5, 0, 0, 0}[host] })
	}
	fleet.RunPromptly(61, 65)
	fleet.requireUndisturbedNotifications(t, rules, 65)
}

func TestManySlowProducersKeepTheirAlerts(t *testing.T) {
	const rules, slowCount = "\n  - {alert: High, expr: load > 1}\n  - {alert: Raised, expr: load > 0}", 210
	fleet := newSimulatedFleet(t, rules, 2*slowCount+1)
	fleet.RunPromptly(0, 3)
	for step := int64(4); step <= 16; step++ {
		fleet.RunStep(step, func(host int) int64 { return step - 4*int64(host%2) })
	}
	fleet.RunPromptly(17, 17)
	fleet.requireUndisturbedNotifications(t, rules, 17)
}

// TestBacklogAfterSilenceGivesTrueNotifications also has a takeover at the return of the producer.
func TestBacklogAfterSilenceGivesTrueNotifications(t *testing.T) {
	longtest.Skip(t)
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

func TestAggregateOfAlertsWaitsForLateSteps(t *testing.T) {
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

func TestLateStepsCountAllRowsAgainstTheLimit(t *testing.T) {
	const rules = "\n  - {alert: High, expr: timestamp(load) > 1700000200}\n  limit: 3"
	fleet := newSimulatedFleet(t, rules, 10)
	fleet.RunPromptly(0, 5)
	for step := int64(6); step <= 40; step++ {
		fleet.RunStep(step, func(host int) int64 {
			if host == 0 {
				return step - 3
			}
			return step
		})
	}
	require.Empty(t, fleet.sent)
	require.Contains(t, fleet.node.getEvaluation("High").LastError, "exceeded limit")
}
