package rules

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/matrix"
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
	// silentSteps is the number of panes after which a producer that sends nothing is silent.
	silentSteps = 7
)

// simulatedFleet is hosts that are scraped at every pane, and send their samples in order but possibly late.
type simulatedFleet struct {
	*fixture
	node *testNode
	sent notificationSet
	// nextSteps holds each host's first unsent step, and heardSteps the step at which it last sent.
	nextSteps, heardSteps []int64
	requests              []float64
	isRecovering          bool
}

func newSimulatedFleet(t *testing.T, rules string, hostCount int) *simulatedFleet {
	f := newFixture(t, "groups:\n- name: a\n  rules:"+rules)
	return &simulatedFleet{
		fixture: f, node: f.startNode(), sent: notificationSet{},
		nextSteps: make([]int64, hostCount), heardSteps: make([]int64, hostCount), requests: make([]float64, hostCount),
	}
}

// runStep closes a pane after each host has sent its steps through getLastSent(host).
func (s *simulatedFleet) runStep(step int64, getLastSent func(host int) int64) {
	s.behind = nil
	for host := range s.nextSteps {
		instance := strconv.Itoa(host)
		for next := &s.nextSteps[host]; *next <= min(step, getLastSent(host)); *next++ {
			level := float64(rand.New(rand.NewPCG(uint64(host), uint64(*next/7))).IntN(3))
			s.requests[host], s.heardSteps[host] = s.requests[host]+15*min(level, 1), step
			s.Cluster.Append(labels.FromStrings("__name__", "load", "instance", instance, "job", "node"), startTime+*next*pane, level)
			s.Cluster.Append(labels.FromStrings("__name__", "requests", "instance", instance, "job", "node"), startTime+*next*pane, s.requests[host])
		}
		if s.nextSteps[host] <= step {
			s.behind = append(s.behind, BehindProducer{watermark.BehindProducer{
				CompleteThrough: startTime + s.nextSteps[host]*pane - 1, IsSilent: step-s.heardSteps[host] >= silentSteps, IsRecovering: s.isRecovering,
			}, "node", instance})
		}
	}
	s.node.advance(startTime + step*pane)
	for _, alert := range s.node.dispatch() {
		s.sent.add(alert, alert.EndsAt.UnixMilli() <= startTime+step*pane)
	}
}

func (s *simulatedFleet) runPromptly(from, through int64) {
	for step := from; step <= through; step++ {
		s.runStep(step, func(int) int64 { return step })
	}
}

// requireUndisturbedNotifications compares with a fleet whose samples were all on time.
func (s *simulatedFleet) requireUndisturbedNotifications(t *testing.T, rules string, lastStep int64) {
	expected := newSimulatedFleet(t, rules, len(s.nextSteps))
	expected.runPromptly(0, lastStep)
	require.Greater(t, len(expected.sent), 10)
	require.Equal(t, slices.Sorted(maps.Keys(expected.sent)), slices.Sorted(maps.Keys(s.sent)))
	require.Equal(t, expected.node.queryRange("ALERTS"), s.node.queryRange("ALERTS"))
}

func TestOutageChangesNoNotification(t *testing.T) {
	for _, outageSteps := range []int64{5, 24} {
		t.Run(fmt.Sprint(outageSteps, " panes"), func(t *testing.T) {
			fleet := newSimulatedFleet(t, hostRules+fleetRules, 5)
			fleet.runPromptly(0, 20)
			restart := 20 + outageSteps
			fleet.node, fleet.isRecovering, fleet.heardSteps = fleet.startNode(), true, slices.Repeat([]int64{restart}, 5)
			for step := restart; step <= 80; step++ {
				fleet.runStep(step, func(host int) int64 { return 20 + 10*(step-restart-int64(host)) })
			}
			fleet.requireUndisturbedNotifications(t, hostRules+fleetRules, 80)
		})
	}
}

func TestRulesWaitWhileMostProducersAreBehind(t *testing.T) {
	for hostCount, slowCount := range map[int]int{1: 1, 5: 3} {
		fleet := newSimulatedFleet(t, hostRules+fleetRules, hostCount)
		fleet.runPromptly(0, 20)
		for step := int64(21); step <= 50; step++ {
			fleet.runStep(step, func(host int) int64 {
				if host < slowCount {
					return 20 + (step-20)/3
				}
				return step
			})
		}
		fleet.node = fleet.startNode()
		fleet.node.advance(startTime + 50*pane)
		evaluation := fleet.node.getEvaluation("Recorded")
		require.Equal(t, "unknown", evaluation.Health)
		require.Contains(t, evaluation.LastError, `waits for the samples of {__name__="load"} after 2023-11-14T22:21:44Z`)
		fleet.runPromptly(51, 80)
		require.Equal(t, "ok", fleet.node.getEvaluation("Recorded").Health)
		fleet.requireUndisturbedNotifications(t, hostRules+fleetRules, 80)
	}
}

func TestSlowMinorityDelaysOnlyItsOwnAlerts(t *testing.T) {
	for seed := range uint64(5) {
		fleet, random := newSimulatedFleet(t, hostRules, 5), rand.New(rand.NewPCG(seed, 0))
		fleet.runPromptly(0, 10)
		for step := int64(11); step <= 70; step++ {
			if seed > 0 && random.IntN(5) == 0 {
				fleet.node = fleet.startNode()
			}
			fleet.runStep(step, func(host int) int64 {
				if host < 2 {
					return fleet.nextSteps[host] - 1 + step%2*(1+random.Int64N(2))
				}
				return step
			})
			for _, state := range *fleet.node.alertRules.Load() {
				require.True(t, seed > 0 || state.evaluatedAt == startTime+step*pane || state.rule.Name == "Missing", state.rule.Name)
			}
		}
		fleet.runPromptly(71, 75)
		fleet.requireUndisturbedNotifications(t, hostRules, 75)
	}
}

func TestSilentProducer(t *testing.T) {
	const rules = `
  - {alert: Present, expr: 'count_over_time(load[30s])'}
  - {alert: Missing, expr: 'absent_over_time(load[30s])'}`
	for _, returns := range []bool{false, true} {
		fleet := newSimulatedFleet(t, rules, 1)
		fleet.runPromptly(0, 10)
		listSent := func() []string { return slices.Sorted(maps.Keys(fleet.sent)) }
		const present, missing = `{alertname="Present", instance="0", job="node"} from 0`, `{alertname="Missing"} from 180000`
		for step := int64(11); step <= 30; step++ {
			fleet.runStep(step, func(int) int64 { return 10 })
			if step < 10+silentSteps {
				require.Equal(t, []string{present}, listSent())
			} else {
				require.Equal(t, []string{missing, present}, listSent(), "absence fires, and the producer's own alert stays")
			}
		}
		if returns {
			fleet.runPromptly(31, 32)
			require.Equal(t, []string{missing, missing + " to 465000", present}, listSent())
		} else {
			fleet.behind = nil
			fleet.node.advance(startTime + 31*pane)
			require.Equal(t, []string{"0 from 0 to 12"}, fleet.node.dispatchChanges(), "the end has its true time")
		}
	}
}

func TestDeferredAlertStaysPendingAcrossAFailover(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: Present, expr: 'load and on (instance) label_replace(vector(1), \"instance\", \"0\", \"\", \"\")', for: 1m}", 3)
	for step := range int64(7) {
		if step == 6 {
			fleet.node = fleet.startNode()
		}
		fleet.runStep(step, func(host int) int64 { return []int64{1, step, step}[host] })
	}
	require.Empty(t, fleet.sent)
}

func TestFailedRecordingRuleChangesNoAlert(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [
		{record: joined, expr: load * on () group_left () weight}, {record: above, expr: joined + 1},
		{alert: Direct, expr: joined > 1}, {alert: Indirect, expr: above > 1}, {alert: Missing, expr: absent(joined)}]}]`)
	node := f.startNode()
	for step := range int64(70) {
		f.write("load", "a", startTime+step*pane, 2)
		f.write("weight", "a", startTime+step*pane, 1)
		if step >= 10 {
			f.write("weight", "b", startTime+step*pane, 1)
		}
		if step < 13 || step%16 == 0 {
			node.advance(startTime + step*pane)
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
	fleet.runPromptly(0, 10)
	for step := int64(11); step <= 60; step++ {
		fleet.runStep(step, func(host int) int64 { return step - []int64{step % 4, (step - 10) / 5, 0, 0, 0}[host] })
	}
	fleet.runPromptly(61, 65)
	fleet.requireUndisturbedNotifications(t, rules, 65)
}

func TestManySlowProducersKeepTheirAlerts(t *testing.T) {
	const rules, slowCount = "\n  - {alert: High, expr: load > 1}\n  - {alert: Raised, expr: load > 0}", maxMatcherValues + 10
	fleet := newSimulatedFleet(t, rules, 2*slowCount+1)
	fleet.runPromptly(0, 3)
	for step := int64(4); step <= 16; step++ {
		fleet.runStep(step, func(host int) int64 { return step - 4*int64(host%2) })
	}
	fleet.runPromptly(17, 17)
	fleet.requireUndisturbedNotifications(t, rules, 17)
}

// listDelays runs the steps from 1 through lastStep, and returns how many panes the only rule is behind after each.
func (s *simulatedFleet) listDelays(lastStep int64, getLastSent func(host int, step int64) int64) (delays []int64) {
	for step := int64(1); step <= lastStep; step++ {
		s.runStep(step, func(host int) int64 { return getLastSent(host, step) })
		for _, state := range *s.node.alertRules.Load() {
			delays = append(delays, step-(state.evaluatedAt-startTime)/pane)
		}
	}
	return delays
}

func TestLargeFleetWaitsForItsLastRecoveringProducer(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: Incomplete, expr: 'count(last_over_time(load[15s])) < 200'}", 200)
	fleet.runPromptly(0, 0)
	fleet.isRecovering = true
	delays := fleet.listDelays(12, func(host int, step int64) int64 { return step / int64(max(2-host, 1)) })
	require.Equal(t, []int64{1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6}, delays)
	fleet.runPromptly(13, 13)
	require.Empty(t, fleet.sent)
}

func TestLateScrapesOfAnEndedProducerDoNotRenewTheWait(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: sum(load) > 1}", 5)
	fleet.runPromptly(0, 0)
	fleet.isRecovering = true
	delays := fleet.listDelays(12, func(host int, step int64) int64 { return step / []int64{silentSteps + 1, 1, 1, 1, 1}[host] })
	require.Equal(t, []int64{1, 2, 3, 4, 5, 6, 0, 0, 0, 0, 0, 0}, delays)
}

func TestRefusedQueriesAreNoFault(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: sum(load) > 1}", 5)
	fleet.runPromptly(0, 0)
	delays := fleet.listDelays(4, func(host int, step int64) int64 {
		fleet.node.evaluator.gate.recordError(budget.ErrExhausted.Errorf("the memory budget is exhausted"))
		return step / int64(max(2-host, 1))
	})
	require.Equal(t, []int64{0, 0, 0, 0}, delays)
}

func TestBriefLagsOfManyProducersFireNoFalseAlert(t *testing.T) {
	f := newFixture(t, `groups: [{name: a, rules: [{alert: High, expr: 'load > 0', for: 30s}]}]`)
	node := f.startNode()
	f.write("load", "0", startTime, 1)
	for _, instance := range []string{"a", "b"} {
		f.write("load", instance, startTime, 0)
	}
	node.advance(startTime)
	for host := range maxMatcherValues + 1 {
		f.behind = append(f.behind, BehindProducer{watermark.BehindProducer{CompleteThrough: startTime}, "", strconv.Itoa(host)})
	}
	node.advance(startTime + pane)
	f.behind = nil
	f.write("load", "0", startTime+pane, 0)
	f.write("load", "0", startTime+2*pane, 1)
	node.advance(startTime + 2*pane)
	require.Empty(t, node.dispatchChanges())
	node.advance(startTime + 4*pane)
	require.Equal(t, []string{"0 from 4"}, node.dispatchChanges())
}

func TestRuleThatIsFarBehindAdvancesInAlignedBatches(t *testing.T) {
	fleet := newSimulatedFleet(t, "\n  - {alert: High, expr: sum(load) > 1}", 1)
	fleet.runPromptly(0, 0)
	var lastSteps []int64
	for step := int64(21); step <= 40; step++ {
		fleet.runStep(step, func(int) int64 { return step - 20 })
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
		fleet.runPromptly(0, 0)
		delays := fleet.listDelays(5, func(_ int, step int64) int64 { return step - 3 })
		require.Equal(t, []int64{1, 2, 3, 3, 3}, delays, name)
		fleet.runPromptly(6, 6)
		require.Empty(t, fleet.sent, name)
	}
}

// runLaggingClient returns the notifications at step 6, when the only client of the recorded name is 6 steps behind,
// and those after its backlog. The value of host "a", one of 20, is 2 from step 2; that of the client, at steps 3 and 4.
func runLaggingClient(t *testing.T, expression string) (duringLag, afterBacklog []string) {
	f := newFixture(t, formatAlertRules(expression)+"- {name: recorded, rules: [{record: copied, expr: load}]}")
	node := f.startNode()
	f.write("copied", "edge", startTime, 0)
	for host := range 19 {
		f.write("load", fmt.Sprint(host), startTime, 0)
	}
	node.runLoads(0, 0)
	f.behind = []BehindProducer{newBehindProducer("edge", startTime, false)}
	node.runLoads(1, 0, 2, 2, 2, 2, 2)
	duringLag = node.dispatchChanges()
	f.write("copied", "edge", startTime+3*pane, 2)
	f.write("copied", "edge", startTime+5*pane, 0)
	f.behind = nil
	node.runLoads(7, 2)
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
	fleet.runPromptly(0, 0)
	delays := fleet.listDelays(70, func(host int, step int64) int64 { return step / int64(max(2-host, 1)) })
	require.Zero(t, slices.Max(delays))
}

// runTwoLaggingHosts ends all hosts but 2, which send lastValue and then lag by 3 panes. If isListed, the selector's
// producers have been cached before that. It returns the notifications, which are all false.
func runTwoLaggingHosts(t *testing.T, hostCount int, lastValue float64, isListed bool) []string {
	f := newFixture(t, formatAlertRules("absent_over_time(requests[30s])"))
	node := f.startNode()
	for host := range hostCount {
		f.write("requests", fmt.Sprint(host), startTime, 1)
	}
	if isListed {
		f.behind = []BehindProducer{newBehindProducer("unrelated", startTime-1, false)}
	}
	node.advance(startTime)
	f.behind = nil
	for host := range hostCount {
		if host < 2 {
			f.write("requests", fmt.Sprint(host), startTime+pane, lastValue)
			f.behind = append(f.behind, newBehindProducer(fmt.Sprint(host), startTime+pane, false))
		} else {
			f.write("requests", fmt.Sprint(host), startTime+pane, matrix.Absent)
		}
	}
	for step := int64(2); step <= 4; step++ {
		node.advance(startTime + step*pane)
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
