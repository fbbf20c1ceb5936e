package rules

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
)

// Slow evaluations, slow dispatches and failovers may repeat a transition, but must lose none.
func TestEveryTransitionIsDelivered(t *testing.T) {
	const stepCount, hostCount = 80, 5
	listTransitions := func(t *testing.T, seed uint64, ruleFields string, isDisturbed bool) []string {
		f := newFixture(t, formatAlertRule("", ruleFields))
		node, loads, faults := f.startNode(), rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
		var transitions []string
		for step := range int64(stepCount) {
			for host := range hostCount {
				f.write("load", strconv.Itoa(host), startTime+step*pane, float64(min(loads.IntN(2+host*host), 2)))
			}
			if isDisturbed && faults.IntN(8) == 0 {
				node = f.startNode()
			}
			isPrompt := !isDisturbed || step == 0 || step == stepCount-1
			if isPrompt || faults.IntN(3) == 0 {
				node.advance(startTime + step*pane)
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
	f := newFixture(t, formatAlertRule("", ""))
	node := f.startNode()
	f.write("load", "a", startTime, 2)
	node.advance(startTime)
	require.Equal(t, []string{"a from 0"}, describeSent(node.dispatch()))
	f.write("load", "a", startTime+pane, 0)
	f.write("load", "a", startTime+2*pane, 2)
	f.write("load", "b", startTime+pane, 2)
	f.write("load", "b", startTime+2*pane, 0)
	node.advance(startTime + 15*pane)
	require.Equal(t, []string{"a from 0 to 1", "a from 2", "b from 1", "b from 1 to 2"}, describeSent(node.dispatch()))
	require.Empty(t, node.dispatch())
}

func TestNextEvaluatorSendsWhatAlertmanagerHadNotAccepted(t *testing.T) {
	f := newFixture(t, formatAlertRule("", `annotations: {value: "{{ $value }}"}`))
	working := f.alertmanagerURL
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer failing.Close()
	f.alertmanagerURL = failing.URL
	node := f.startNode()
	for step, load := range []float64{0, 2, 0, 0, 3, 0, 0} {
		f.write("load", "a", startTime+int64(step)*pane, load)
		node.advance(startTime + int64(step)*pane)
		node.dispatchAlerts(node.getClock())
	}
	f.alertmanagerURL = working
	node = f.startNode()
	node.advance(startTime + 7*pane)
	sent := node.dispatch()
	require.Equal(t, []string{"a from 1", "a from 1 to 2", "a from 4", "a from 4 to 5"}, describeSent(sent))
	require.Equal(t, []string{"2", "3"}, []string{sent[1].Annotations.Get("value"), sent[3].Annotations.Get("value")})

	node.advance(startTime + 8*pane)
	node = f.startNode()
	node.advance(startTime + 9*pane)
	require.Empty(t, node.dispatch(), "delivered changes are not sent again")
}

func listFiringAlerts(count int) []alert {
	alerts := make([]alert, count)
	for i := range alerts {
		alerts[i] = *newAlertWithLabels(labels.FromStrings("instance", strconv.Itoa(i)))
		alerts[i].firedAt, alerts[i].state = startTime, stateFiring
	}
	return alerts
}

func TestSenderRetriesAndDropsNothing(t *testing.T) {
	const alertCount = 10_000
	var requestCount, acceptedCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []json.RawMessage
		if requestCount.Add(1) == 3 || r.URL.Path != "/prefix/api/v2/alerts" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if assert.NoError(t, json.NewDecoder(r.Body).Decode(&alerts)) {
			acceptedCount.Add(int64(len(alerts)))
		}
	}))
	defer server.Close()
	f := newFixture(t, "")
	f.alertmanagerURL = server.URL + "/prefix/"
	node, state := f.startNode(), newAlertRule(&rule{})
	state.changes, state.isRestored = listFiringAlerts(alertCount), true
	state.dispatch(node.getSenders(), time.Now())
	node.waitForEmptyQueues()
	require.EqualValues(t, alertCount, acceptedCount.Load())
	require.Zero(t, state.queuedChangeCount.Load())
}

// newIdleLane returns a lane that sends only when the test calls it.
func newIdleLane(t *testing.T, node *testNode) *lane {
	endpoint, err := url.Parse(node.alertmanagerURL)
	require.NoError(t, err)
	return &lane{sender: &sender{service: node.Service, endpoint: endpoint}}
}

func TestChangeOvertakesResendWhichThenHasTheNewState(t *testing.T) {
	node, state, alerts := newFixture(t, "").startNode(), newAlertRule(&rule{}), listFiringAlerts(2)
	queue := newIdleLane(t, node)
	state.active[alerts[0].key], state.active[alerts[1].key] = &alerts[0], &alerts[1]
	queue.addResend(resend{state, []serieskey.Hash{alerts[0].key, alerts[1].key}})
	state.changeState(&alerts[1], stateInactive, startTime+pane)
	change := state.newDelivery()
	change.alerts = state.takeChanges()
	queue.addChanges(change)
	for range 2 {
		require.True(t, queue.sendNextRequest(t.Context()))
	}
	require.False(t, queue.sendNextRequest(t.Context()))
	require.Equal(t, []string{"1 from 0 to 1", "0 from 0", "1 from 0 to 1"}, describeSent([]postableAlert{<-node.received, <-node.received, <-node.received}))
}

func TestFullLaneDropsItsOldestChanges(t *testing.T) {
	f := newFixture(t, "")
	f.memoryLimit = laneCount * memoryPerAlert // Two changes for each lane.
	node, state := f.startNode(), newAlertRule(&rule{})
	queue, change := newIdleLane(t, node), state.newDelivery()
	change.alerts = listFiringAlerts(5)
	queue.addChanges(change)
	require.True(t, queue.sendNextRequest(t.Context()))
	require.Equal(t, []string{"3 from 0", "4 from 0"}, describeSent([]postableAlert{<-node.received, <-node.received}))
	require.Equal(t, 3.0, testutil.ToFloat64(node.metrics.notifications.WithLabelValues(f.alertmanagerURL, "dropped")))
	require.Zero(t, state.queuedChangeCount.Load())
}

// While a node is cut off, another evaluates its rule. The alert of host a resolves and fires
// again meanwhile, and that of host b resolves.
func TestNodeThatWasCutOffSendsNothingOld(t *testing.T) {
	f := newFixture(t, formatAlertRule("", ""))
	for step, loads := range [][2]float64{{2, 2}, {0, 2}, {2, 0}, {2, 0}, {2, 0}} {
		f.write("load", "a", startTime+int64(step)*pane, loads[0])
		f.write("load", "b", startTime+int64(step)*pane, loads[1])
	}
	isolated := f.startNode()
	isolated.advance(startTime)
	require.Equal(t, []string{"a from 0", "b from 0"}, describeSent(isolated.dispatch()))
	f.isCutOff.Store(true)
	f.advanceClock(resendInterval)
	require.Empty(t, isolated.dispatch())
	require.True(t, isolated.describeRule(slices.Collect(maps.Values(*isolated.alertRules.Load()))[0]).IsStateUnknown)
	f.isCutOff.Store(false)

	successor := f.startNode()
	successor.advance(startTime + 2*pane)
	successor.dispatch()
	successor.advance(startTime + 3*pane)
	f.advanceClock(resendInterval)
	require.Empty(t, isolated.dispatch())
	isolated.advance(startTime + 4*pane)
	require.Equal(t, []string{"a from 2"}, describeSent(isolated.dispatch()))
}

func TestNextEvaluatorRepeatsNoDeliveredChange(t *testing.T) {
	f := newFixture(t, formatAlertRule("", ""))
	node := f.startNode()
	for step, load := range []float64{2, 0, 2} {
		f.write("load", "a", startTime+int64(step)*pane, load)
	}
	node.advance(startTime)
	node.advance(startTime + 2*pane)
	require.Equal(t, []string{"a from 0", "a from 0 to 1", "a from 2"}, describeSent(node.dispatch()))
	node.advance(startTime + 2*pane)
	node = f.startNode()
	node.advance(startTime + 2*pane)
	require.Equal(t, []string{"a from 2"}, describeSent(node.dispatch()))
}
