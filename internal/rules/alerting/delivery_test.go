package alerting

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
)

// The limits of a request to Alertmanager.
const maxRequestAlerts, maxRequestBytes, shortAnnotationBytes = 1000, 1 << 20, 1024

// Slow evaluations, slow dispatches and failovers may repeat a transition, but must lose none.
func TestEveryTransitionIsDelivered(t *testing.T) {
	const stepCount, hostCount = 80, 5
	listTransitions := func(t *testing.T, seed uint64, ruleFields string, isDisturbed bool) []string {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ruleFields))
		node, loads, faults := startNode(f), rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
		var transitions []string
		for step := range int64(stepCount) {
			for host := range hostCount {
				f.Write("load", strconv.Itoa(host), startTime+step*pane, float64(min(loads.IntN(2+host*host), 2)))
			}
			if isDisturbed && faults.IntN(8) == 0 {
				node = startNode(f)
			}
			isPrompt := !isDisturbed || step == 0 || step == stepCount-1
			if isPrompt || faults.IntN(3) == 0 {
				node.Advance(startTime + step*pane)
			}
			if isPrompt || faults.IntN(4) == 0 {
				transitions = append(transitions, describeSent(node.dispatch())...)
			}
		}
		slices.Sort(transitions)
		return slices.Compact(transitions)
	}
	for seed := range uint64(5) {
		for _, ruleFields := range []string{"", "for: 30s", "for: 15s, keep_firing_for: 30s"} {
			t.Run(fmt.Sprint("seed ", seed, " ", ruleFields), func(t *testing.T) {
				expected := listTransitions(t, seed, ruleFields, false)
				require.Greater(t, len(expected), 5)
				actual := listTransitions(t, seed, ruleFields, true)
				require.Equal(t, expected, actual)
			})
		}
	}
}

func TestCatchUpSendsTheChangesOfAnAlertInOrder(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	f.Write("load", "a", startTime, 2)
	node.Advance(startTime)
	require.Equal(t, []string{"a from 0"}, describeSent(node.dispatch()))
	f.Write("load", "a", startTime+pane, 0)
	f.Write("load", "a", startTime+2*pane, 2)
	f.Write("load", "b", startTime+pane, 2)
	f.Write("load", "b", startTime+2*pane, 0)
	node.Advance(startTime + 15*pane)
	require.Equal(t, []string{"a from 0 to 1", "a from 2", "b from 1", "b from 1 to 2"}, describeSent(node.dispatch()))
	require.Empty(t, node.dispatch())
}

func TestNextEvaluatorSendsWhatAlertmanagerHadNotAccepted(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `annotations: {value: "{{ $value }}"}`))
	working := f.AlertmanagerURL
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer failing.Close()
	f.AlertmanagerURL = failing.URL
	node := startNode(f)
	for step, load := range []float64{0, 2, 0, 0, 3, 0, 0} {
		f.Write("load", "a", startTime+int64(step)*pane, load)
		node.Advance(startTime + int64(step)*pane)
		node.dispatchAlerts(node.GetClock())
	}
	f.AlertmanagerURL = working
	node = startNode(f)
	node.Advance(startTime + 7*pane)
	sent := node.dispatch()
	require.Equal(t, []string{"a from 1", "a from 1 to 2", "a from 4", "a from 4 to 5"}, describeSent(sent))
	require.Equal(t, []string{"2", "3"}, []string{sent[1].Annotations.Get("value"), sent[3].Annotations.Get("value")})

	node.Advance(startTime + 8*pane)
	node = startNode(f)
	node.Advance(startTime + 9*pane)
	require.Subset(t, []string{"a from 4 to 5"}, describeSent(node.dispatch()), "delivered changes are not sent again; the last end is resent")
}

func TestSenderRetriesAndDropsNothing(t *testing.T) {
	const alertCount = 10_000
	var requestCount, acceptedCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []json.RawMessage
		if r.Method != http.MethodPost {
			w.WriteHeader(http.StatusMethodNotAllowed)
		} else if requestCount.Add(1) == 3 || r.URL.Path != "/prefix/api/v2/alerts" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if assert.NoError(t, json.NewDecoder(r.Body).Decode(&alerts)) {
			acceptedCount.Add(int64(len(alerts)))
		}
	}))
	defer server.Close()
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	f.AlertmanagerURL = server.URL + "/prefix/"
	f.WriteHosts("load", alertCount, startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	node.dispatch()
	require.EqualValues(t, alertCount, acceptedCount.Load())
}

func TestChangeOvertakesQueuedResends(t *testing.T) {
	const hostCount = 3 * maxRequestAlerts
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	f.WriteHosts("load", hostCount, startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	require.Len(t, node.dispatchChanges(), hostCount)
	// The first request of resends waits until the change is queued.
	var waitingCount atomic.Int64
	isQueued := make(chan struct{})
	f.GetStatus.Store(new(func([]byte) int {
		waitingCount.Add(1)
		<-isQueued
		return http.StatusOK
	}))
	node.progress.observeWatermark(startTime+pane, f.AdvanceClock(notifier.ResendInterval)) // The node's own alert stays out.
	node.dispatchAlerts(node.GetClock())
	require.Eventually(t, func() bool { return waitingCount.Load() == 1 }, time.Minute, time.Millisecond)
	node.RunLoads(1, 2)
	node.dispatchAlerts(node.GetClock())
	close(isQueued)
	node.waitForEmptyQueues()
	var instances []string
	for len(f.Received) > 0 {
		instances = append(instances, (<-f.Received).Labels.Get("instance"))
	}
	require.Equal(t, maxRequestAlerts, slices.Index(instances, "a"), "only the request in flight precedes the change")
	require.Len(t, instances, hostCount+1)
}

func TestBodyLimitOfAProxyBlocksNoAlert(t *testing.T) {
	const hostCount = 4000
	for _, test := range []struct{ maxBodyBytes, annotationBytes, hostCount, expectedBytes int }{
		{maxRequestBytes, 1200, hostCount, 1200},
		{16 << 10, 1200, 100, 1200},
		{16 << 10, 32 << 10, 10, shortAnnotationBytes + len(truncationMark)},
	} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "annotations: {text: "+strings.Repeat("x", test.annotationBytes)+"}"))
		f.GetStatus.Store(new(func(body []byte) int {
			assert.LessOrEqual(t, len(body), maxRequestBytes)
			if len(body) > test.maxBodyBytes {
				return http.StatusRequestEntityTooLarge
			}
			return http.StatusOK
		}))
		f.WriteHosts("load", test.hostCount, startTime, 2)
		node := startNode(f)
		node.Advance(startTime)
		sent := node.dispatch()
		require.Len(t, sent, test.hostCount)
		require.Len(t, sent[0].Annotations.Get("text"), test.expectedBytes)
	}
}

func TestRefusedRuleBlocksNoOther(t *testing.T) {
	const hostCount = 4
	for _, status := range []int{http.StatusUnprocessableEntity, http.StatusForbidden} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "load > 1"))
		f.GetStatus.Store(new(func(body []byte) int {
			if strings.Contains(string(body), `"R0"`) {
				return status
			}
			return http.StatusOK
		}))
		f.WriteHosts("load", hostCount, startTime, 2)
		node := startNode(f)
		node.Advance(startTime)
		node.dispatchAlerts(node.GetClock())
		for acceptedCount := 0; acceptedCount < hostCount; {
			if (<-f.Received).Labels.Get("alertname") == "R1" {
				acceptedCount++
			}
		}
	}
}

// runFlappingRule makes 8 alerts of the first rule change at each step, and one of the second fire at step 1.
func runFlappingRule(node *testNode, stepCount int64, afterDispatch func()) {
	for step := range stepCount {
		node.WriteHosts("load", 8, startTime+step*pane, float64(1-step%2))
		node.Write("errors", "a", startTime+step*pane, float64(step))
		node.Advance(startTime + step*pane)
		node.dispatchAlerts(node.GetClock())
		afterDispatch()
	}
}

func TestFullQueueHoldsItsRuleAndDropsNothing(t *testing.T) {
	const stepCount = 10
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "errors == 1"))
	f.MemoryLimit = 10 * memoryPerAlert
	f.SetStatus(http.StatusServiceUnavailable)
	node := startNode(f)
	runFlappingRule(node, stepCount, func() {})
	require.Contains(t, node.getEvaluation("R0").LastError, "Alertmanager has not accepted 24 starts and ends")
	require.Equal(t, startTime+(stepCount-1)*pane, node.findRule("R1").evaluatedAt, "the rule with few changes does not wait")
	require.NotContains(t, node.getEvaluation("R1").LastError, "waits")
	f.AdvanceClock(2 * notifier.AlertValidity)
	f.SetStatus(http.StatusOK)
	var sent []string
	for range stepCount {
		sent = append(sent, node.dispatchChanges()...)
		node.Advance(startTime + (stepCount-1)*pane)
	}
	require.Subset(t, sent, []string{"a from 1", "a from 1 to 2"})
	slices.Sort(sent)
	require.Len(t, slices.Compact(sent), 8*stepCount+2)
}

func TestFailingAlertmanagerHoldsNoRuleWhileAnotherWorks(t *testing.T) {
	const stepCount = 10
	f, failing := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "errors == 1")), rulestest.NewReceiver(t)
	f.MemoryLimit, f.OtherAlertmanagerURLs = 10*memoryPerAlert, []string{failing.AlertmanagerURL}
	failing.SetStatus(http.StatusServiceUnavailable)
	node := startNode(f)
	runFlappingRule(node, stepCount, func() {
		node.waitForEmptyQueues()
		require.Eventually(t, func() bool { return node.getDeliveryStatus(failing.AlertmanagerURL).IsFailing }, time.Minute, time.Millisecond)
	})
	require.Len(t, slices.Compact(describeSent(node.dispatch())), 8*stepCount+2)
	failing.SetStatus(http.StatusOK)
	node.waitForSender(failing.AlertmanagerURL)
	require.Subset(t, describeSent(failing.TakeReceived()), []string{"a from 1", "a from 1 to 2"}, "a small rule loses nothing")
}

func TestAlertmanagerThatMissedChangesGetsTheLastEnds(t *testing.T) {
	const stepCount = 10
	f, failing := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "errors == 1")), rulestest.NewReceiver(t)
	f.MemoryLimit, f.OtherAlertmanagerURLs = 10*memoryPerAlert, []string{failing.AlertmanagerURL}
	node := startNode(f)
	runFlappingRule(node, stepCount, func() {
		node.waitForEmptyQueues()
		if f.Epoch().Watermark == startTime {
			node.waitForSender(failing.AlertmanagerURL)
			failing.SetStatus(http.StatusServiceUnavailable)
		} else {
			require.Eventually(t, func() bool { return node.getDeliveryStatus(failing.AlertmanagerURL).IsFailing }, time.Minute, time.Millisecond)
		}
	})
	runUntil := func(minutes int64) {
		node.Advance(startTime + minutes*60_000)
		node.dispatch()
	}
	for _, minutes := range []int64{10, 20, 30} {
		runUntil(minutes)
	}
	failing.SetStatus(http.StatusOK)
	node.waitForSender(failing.AlertmanagerURL)
	runUntil(32)
	node.waitForSender(failing.AlertmanagerURL)
	require.Subset(t, describeSent(failing.TakeReceived()), []string{"0 from 0", "0 from 8 to 9"})
	runUntil(48)
	node.waitForSender(failing.AlertmanagerURL)
	require.Empty(t, failing.TakeReceived())
}

func TestEndsOfARemovedRuleExpire(t *testing.T) {
	for ruleFile, expected := range map[string][]string{
		"groups: []": {"a from 0 to 1"},
		"groups: [{name: renamed, rules: [{alert: High, expr: load > 5}]}]": {"a from 0 to 1"},
	} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
		f.Write("load", "a", startTime, 2)
		node := startNode(f)
		node.Advance(startTime)
		f.WriteRules(ruleFile)
		require.NoError(t, node.Reload(t.Context()))
		node.Advance(startTime + pane)
		require.Equal(t, []string{"a from 0", "a from 0 to 1"}, node.dispatchChanges())
		node.Advance(startTime + 10*pane)
		require.Equal(t, expected, describeSent(node.dispatch()))
		node.Advance(startTime + 2*pane + notifier.ResolvedResendPeriod)
		require.Empty(t, node.dispatch())
	}
}

// While a node is cut off, another evaluates its rule. The alert of host a resolves and fires
// again meanwhile, and that of host b resolves.
func TestNodeThatWasCutOffSendsNothingOld(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	for step, loads := range [][2]float64{{2, 2}, {0, 2}, {2, 0}, {2, 0}, {2, 0}} {
		f.Write("load", "a", startTime+int64(step)*pane, loads[0])
		f.Write("load", "b", startTime+int64(step)*pane, loads[1])
	}
	isolated := startNode(f)
	isolated.Advance(startTime)
	require.Equal(t, []string{"a from 0", "b from 0"}, describeSent(isolated.dispatch()))
	f.IsCutOff.Store(true)
	f.AdvanceClock(notifier.ResendInterval)
	require.Empty(t, isolated.dispatch())
	require.True(t, isolated.describeRule(slices.Collect(maps.Values(*isolated.alertRules.Load()))[0]).IsStateUnknown)
	f.IsCutOff.Store(false)

	successor := startNode(f)
	successor.Advance(startTime + 2*pane)
	successor.dispatch()
	successor.Advance(startTime + 3*pane)
	f.AdvanceClock(notifier.ResendInterval)
	require.Empty(t, isolated.dispatch())
	isolated.Advance(startTime + 4*pane)
	require.Equal(t, []string{"a from 2", "b from 0 to 2"}, describeSent(isolated.dispatch()))
}

func TestNextEvaluatorRepeatsNoDeliveredChange(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	for step, load := range []float64{2, 0, 2} {
		f.Write("load", "a", startTime+int64(step)*pane, load)
	}
	node.Advance(startTime)
	node.Advance(startTime + 2*pane)
	require.Equal(t, []string{"a from 0", "a from 0 to 1", "a from 2"}, describeSent(node.dispatch()))
	node.Advance(startTime + 2*pane)
	node = startNode(f)
	node.Advance(startTime + 2*pane)
	require.Equal(t, []string{"a from 2"}, describeSent(node.dispatch()))
}

// Alertmanager notifies a group when its first late start arrives, so a second request would miss the page.
func TestLateStartsOfAStepAreInOneRequest(t *testing.T) {
	const hostCount = 100
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	alertCounts := make(chan int, hostCount)
	f.GetStatus.Store(new(func(body []byte) int {
		if count := strings.Count(string(body), `"High"`); count > 0 {
			alertCounts <- count
		}
		return http.StatusOK
	}))
	node := startNode(f)
	node.Advance(startTime - pane)
	f.WriteHosts("load", hostCount, startTime, 2)
	f.WriteHosts("load", hostCount, startTime+5*pane, 0)
	node.Advance(startTime + 8*pane)
	require.Len(t, node.dispatchChanges(), 2*hostCount)
	require.Equal(t, hostCount, <-alertCounts)
}

func TestEndedAlertsStayWithinTheBudget(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `labels: {value: "{{ $value }}"}`))
	f.MemoryLimit = 4 * memoryPerAlert
	node := startNode(f)
	for step := range int64(30) {
		node.RunLoads(step, float64(2+step))
		require.Len(t, node.dispatchChanges(), int(min(step+1, 2)))
	}
	for _, state := range *node.alertRules.Load() {
		state.outbox.Save(func(log *notifier.Log) {
			require.LessOrEqual(t, len(log.RecentEnds)+len(state.timeline.ListAlerts()), 16)
		})
	}
	f.AdvanceClock(notifier.ResendInterval)
	require.Contains(t, describeSent(node.dispatch()), "a from 28 to 29")

	f.Write("load", "late", startTime+5*pane, 99)
	f.Write("load", "late", startTime+6*pane, 0)
	node.RunLoads(30, 32)
	require.Contains(t, node.getEvaluation("High").LastError, "the rule has forgotten its ended alerts")
}

// This is an expected failure for the small memory limit.
func TestLateSamplesStartNoAlertOverTheBudgetOfEndedAlerts(t *testing.T) {
	for alertBudget, isNotified := range map[int64]bool{4: false, 400: true} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `labels: {value: "{{ $value }}"}`))
		f.MemoryLimit = alertBudget * memoryPerAlert
		node := startNode(f)
		for step := range int64(30) {
			node.RunLoads(step, float64(2+step))
			node.dispatchChanges()
		}
		f.Write("load", "late", startTime+5*pane, 99)
		f.Write("load", "late", startTime+6*pane, 0)
		node.RunLoads(30, 32)
		require.Equal(t, isNotified, slices.Contains(node.dispatchChanges(), "late from 5"), "if the bug is fixed, expect the start at any budget")
	}
}

func TestOwnAlertLinksToTheListOfRules(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	node.RunLoads(0, 0)
	node.dispatchAlerts(f.AdvanceClock(maxWatermarkAge + time.Second))
	sent := <-f.Received
	require.Equal(t, ruleeval.IncompleteAlertName, sent.Labels.Get("alertname"))
	require.Equal(t, "http://panedb.test/#alerts", sent.GeneratorURL)
}
