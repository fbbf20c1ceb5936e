package alerting

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/matrix"
	"panedb/internal/rules/gate"
	"panedb/internal/rules/rulestest"
	"panedb/internal/watermark"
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
			fleet.node, fleet.IsRecovering, fleet.HeardSteps = startNode(fleet.Fixture), true, slices.Repeat([]int64{restart}, 5)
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
		evaluation := fleet.node.getEvaluation("Recorded")
		require.Equal(t, "unknown", evaluation.Health)
		require.Contains(t, evaluation.LastError, `waits for the samples of {__name__="load"} after 2023-11-14T22:21:44Z`)
		fleet.RunPromptly(51, 80)
		require.Equal(t, "ok", fleet.node.getEvaluation("Recorded").Health)
		fleet.requireUndisturbedNotifications(t, hostRules+fleetRules, 80)
	}
}

func TestSlowMinorityDelaysOnlyItsOwnAlerts(t *testing.T) {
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
				require.True(t, seed > 0 || state.evaluatedAt == startTime+step*pane || state.rule.Name == "Missing", state.rule.Name)
			}
		}
		fleet.RunPromptly(71, 75)
		fleet.requireUndisturbedNotifications(t, hostRules, 75)
	}
}

func TestSilentProducer(t *testing.T) {
	const rules = `
  - {alert: Present, expr: 'count_over_time(load[30s])'}
  - {alert: Missing, expr: 'absent_over_time(load[30s])'}`
	for _, returns := range []bool{false, true} {
		fleet := newSimulatedFleet(t, rules, 1)
		fleet.RunPromptly(0, 10)
		listSent := func() []string { return slices.Sorted(maps.Keys(fleet.sent)) }
		const present, missing = `{alertname="Present", instance="0", job="node"} from 0`, `{alertname="Missing"} from 180000`
		for step := int64(11); step <= 30; step++ {
			fleet.RunStep(step, func(int) int64 { return 10 })
			if step < 10+rulestest.SilentSteps {
				require.Equal(t, []string{present}, listSent())
			} else {
				require.Equal(t, []string{missing, present}, listSent(), "absence fires, and the producer's own alert stays")
			}
		}
		if returns {
			fleet.RunPromptly(31, 32)
			require.Equal(t, []string{missing, missing + " to 465000", present}, listSent())
		} else {
			fleet.Behind = nil
			fleet.node.Advance(startTime + 31*pane)
			require.Equal(t, []string{"0 from 0 to 12"}, fleet.node.dispatchChanges(), "the end has its true time")
		}
	}
}

func TestDeferredAlertStaysPendingAcrossAFailover(t *testing.T) {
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
	const rules, slowCount = "\n  - {alert: High, expr: load > 1}\n  - {alert: Raised, expr: load > 0}", gate.MaxMatcherValues + 10
	fleet := newSimulatedFleet(t, rules, 2*slowCount+1)
	fleet.RunPromptly(0, 3)
	for step := int64(4); step <= 16; step++ {
		fleet.RunStep(step, func(host int) int64 { return step - 4*int64(host%2) })
	}
	fleet.RunPromptly(17, 17)
	fleet.requireUndisturbedNotifications(t, rules, 17)
}

// listDelays runs the steps from 1 through lastStep, and returns how many panes the only rule is behind after each.
func (s *simulatedFleet) listDelays(lastStep int64, getLastSent func(host int, step int64) int64) (delays []int64) {
	for step := int64(1); step <= lastStep; step++ {
		s.RunStep(step, func(host int) int64 { return getLastSent(host, step) })
		for _, state := range *s.node.alertRules.Load() {
			delays = append(delays, step-(state.evaluatedAt-startTime)/pane)
		}
	}
	return delays
}

func TestLargeFleetWaitsForItsLastRecoveringProducer(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: Incomplete, expr: 'count(last_over_time(load[15s])) < 200'}", 200)
	fleet.RunPromptly(0, 0)
	fleet.IsRecovering = true
	delays := fleet.listDelays(12, func(host int, step int64) int64 { return step / int64(max(2-host, 1)) })
	require.Equal(t, []int64{1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6}, delays)
	fleet.RunPromptly(13, 13)
	require.Empty(t, fleet.sent)
}

func TestLateScrapesOfAnEndedProducerDoNotRenewTheWait(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: sum(load) > 1}", 5)
	fleet.RunPromptly(0, 0)
	fleet.IsRecovering = true
	delays := fleet.listDelays(12, func(host int, step int64) int64 { return step / []int64{rulestest.SilentSteps + 1, 1, 1, 1, 1}[host] })
	require.Equal(t, []int64{1, 2, 3, 4, 5, 6, 0, 0, 0, 0, 0, 0}, delays)
}

func TestRefusedQueriesAreNoFault(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: sum(load) > 1}", 5)
	fleet.RunPromptly(0, 0)
	delays := fleet.listDelays(4, func(host int, step int64) int64 {
		fleet.node.evaluator.gate.RecordError(budget.ErrExhausted.Errorf("the memory budget is exhausted"))
		return step / int64(max(2-host, 1))
	})
	require.Equal(t, []int64{0, 0, 0, 0}, delays)
}

func TestBriefLagsOfManyProducersFireNoFalseAlert(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: 'load > 0', for: 30s}]}]`)
	node := startNode(f)
	f.Write("load", "0", startTime, 1)
	for _, instance := range []string{"a", "b"} {
		f.Write("load", instance, startTime, 0)
	}
	node.Advance(startTime)
	for host := range gate.MaxMatcherValues + 1 {
		f.Behind = append(f.Behind, gate.BehindProducer{BehindProducer: watermark.BehindProducer{CompleteThrough: startTime}, Job: "", Instance: strconv.Itoa(host)})
	}
	node.Advance(startTime + pane)
	f.Behind = nil
	f.Write("load", "0", startTime+pane, 0)
	f.Write("load", "0", startTime+2*pane, 1)
	node.Advance(startTime + 2*pane)
	require.Empty(t, node.dispatchChanges())
	node.Advance(startTime + 4*pane)
	require.Equal(t, []string{"0 from 4"}, node.dispatchChanges())
}

func TestRuleThatIsFarBehindAdvancesInAlignedBatches(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: sum(load) > 1}", 1)
	fleet.RunPromptly(0, 0)
	var lastSteps []int64
	for step := int64(21); step <= 40; step++ {
		fleet.RunStep(step, func(int) int64 { return step - 20 })
		for _, state := range *fleet.node.alertRules.Load() {
			lastSteps = append(lastSteps, (state.evaluatedAt-startTime)/pane)
		}
	}
	require.Equal(t, []int64{0, 8, 16}, slices.Compact(lastSteps))
}

func TestRuleWaitsForClientsOfARecordedName(t *testing.T) {
	for _, name := range []string{"requests", "copied"} {
		fleet := newSimulatedFleet(t, `
  - {record: requests, expr: legacy_requests}
  - {record: copied, expr: 'last_over_time(requests[15s])'}
  - {alert: Missing, expr: 'absent_over_time(`+name+`[30s])'}`, 3)
		fleet.RunPromptly(0, 0)
		delays := fleet.listDelays(5, func(_ int, step int64) int64 { return step - 3 })
		require.Equal(t, []int64{1, 2, 3, 3, 3}, delays, name)
		fleet.RunPromptly(6, 6)
		require.Empty(t, fleet.sent, name)
	}
}

// runLaggingClient returns the notifications at step 6, when the only client of the recorded name is 6 steps behind,
// and those after its backlog. The value of host "a", one of 20, is 2 from step 2; that of the client, at steps 3 and 4.
func runLaggingClient(t *testing.T, expression string) (duringLag, afterBacklog []string) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules(expression)+"- {name: recorded, rules: [{record: copied, expr: load}]}")
	node := startNode(f)
	f.Write("copied", "edge", startTime, 0)
	for host := range 19 {
		f.Write("load", fmt.Sprint(host), startTime, 0)
	}
	node.RunLoads(0, 0)
	f.Behind = []gate.BehindProducer{newBehindProducer("edge", startTime, false)}
	node.RunLoads(1, 0, 2, 2, 2, 2, 2)
	duringLag = node.dispatchChanges()
	f.Write("copied", "edge", startTime+3*pane, 2)
	f.Write("copied", "edge", startTime+5*pane, 0)
	f.Behind = nil
	node.RunLoads(7, 2)
	return duringLag, node.dispatchChanges()
}

// An expected failure: "a from 2" should be sent during the lag.
func TestOneClientOfARecordedNameDelaysTheAlertsOfOtherHosts(t *testing.T) {
	duringLag, afterBacklog := runLaggingClient(t, "copied > 1")
	require.Empty(t, duringLag)
	require.Equal(t, []string{"a from 2", "edge from 3", "edge from 3 to 5"}, afterBacklog)
}

// An expected failure: 1 of 21 producers is a minority, so the start should be sent during the lag.
func TestOneClientOfARecordedNameDelaysAnAggregate(t *testing.T) {
	duringLag, afterBacklog := runLaggingClient(t, "max(copied) > 1")
	require.Empty(t, duringLag)
	require.Equal(t, []string{" from 2"}, afterBacklog)
}

// The stored points of host 0 must not make it the only producer of the recorded name.
func TestStoredPointsHaveNoProducers(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {record: copied, expr: load}\n  - {alert: High, expr: copied > 1}", 3)
	fleet.RunPromptly(0, 0)
	delays := fleet.listDelays(70, func(host int, step int64) int64 { return step / int64(max(2-host, 1)) })
	require.Zero(t, slices.Max(delays))
}

// runTwoLaggingHosts ends all hosts but 2, which send lastValue and then lag by 3 panes. If isListed, the selector's
// producers have been cached before that. It returns the notifications, which are all false.
func runTwoLaggingHosts(t *testing.T, hostCount int, lastValue float64, isListed bool) []string {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("absent_over_time(requests[30s])"))
	node := startNode(f)
	for host := range hostCount {
		f.Write("requests", fmt.Sprint(host), startTime, 1)
	}
	if isListed {
		f.Behind = []gate.BehindProducer{newBehindProducer("unrelated", startTime-1, false)}
	}
	node.Advance(startTime)
	f.Behind = nil
	for host := range hostCount {
		if host < 2 {
			f.Write("requests", fmt.Sprint(host), startTime+pane, lastValue)
			f.Behind = append(f.Behind, newBehindProducer(fmt.Sprint(host), startTime+pane, false))
		} else {
			f.Write("requests", fmt.Sprint(host), startTime+pane, matrix.Absent)
		}
	}
	for step := int64(2); step <= 4; step++ {
		node.Advance(startTime + step*pane)
	}
	return node.dispatchChanges()
}

func TestListedProducersAreAwaitedAfterAFailedScrape(t *testing.T) {
	require.Empty(t, runTwoLaggingHosts(t, 2, matrix.Absent, true))
}

// An expected failure: both results should be empty.
func TestUnlistedProducersAreNotAwaitedAfterAFailedScrape(t *testing.T) {
	require.Empty(t, runTwoLaggingHosts(t, 2, 1, false))
	require.Equal(t, []string{" from 2"}, runTwoLaggingHosts(t, 2, matrix.Absent, false))
}

// An expected failure: both results should be empty.
func TestEndedProducersCountAsAMajority(t *testing.T) {
	require.Empty(t, runTwoLaggingHosts(t, 30, 1, false))
	require.Equal(t, []string{" from 3"}, runTwoLaggingHosts(t, 30, 1, true))
}
