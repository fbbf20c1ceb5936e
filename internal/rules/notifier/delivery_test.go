package notifier

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheRefusedAlertOfARequestIsCounted(t *testing.T) {
	const hostCount = 500
	for _, status := range []int{http.StatusBadRequest, http.StatusUnprocessableEntity} {
		f := newFixture(t, 1, "High")
		f.alertmanagers[0].getStatus = func(alerts []PostableAlert) int {
			if slices.ContainsFunc(alerts, func(alert PostableAlert) bool { return alert.Labels.Get("instance") == "123" }) {
				return status
			}
			return http.StatusOK
		}
		for host := range hostCount {
			f.rules[0].toggleAlert(strconv.Itoa(host), 0)
		}
		for round := range 2 { // The changes, and then a resend.
			require.Len(t, f.dispatchAt(60*int64(round)), hostCount-1)
			require.Equal(t, round+1, f.countOutcome("refused"))
			require.Equal(t, (round+1)*(hostCount-1), f.countOutcome("sent"))
		}
		require.Less(t, f.alertmanagers[0].requestCount, hostCount/2)
	}
}

func TestRefusedAlertHoldsNoOtherBehindAProxyThatClosesGets(t *testing.T) {
	f := newFixture(t, 1, "High")
	target := f.alertmanagers[0]
	target.getStatus = func(alerts []PostableAlert) int {
		if slices.ContainsFunc(alerts, func(alert PostableAlert) bool { return alert.Labels.Get("instance") == "a" }) {
			return http.StatusBadRequest
		}
		return http.StatusOK
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			panic(http.ErrAbortHandler)
		}
		target.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	target.URL, f.config.AlertmanagerURLs = proxy.URL, []string{proxy.URL}
	f.rules[0].toggleAlert("a", 0)
	f.rules[0].toggleAlert("b", 0)
	require.Equal(t, []string{"b 0.."}, f.dispatchAt(0))
	require.Equal(t, 1, f.countOutcome("refused"))
}

// A server with TLS answers every plain request with status 400.
func TestStatus400ForEveryRequestDropsNoAlert(t *testing.T) {
	f := newFixture(t, 1, "High")
	target := f.alertmanagers[0]
	var refusedGetCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusedGetCount.Load() >= 2 {
			target.ServeHTTP(w, r)
			return
		} else if r.Method == http.MethodGet {
			refusedGetCount.Add(1)
		}
		http.Error(w, "Client sent an HTTP request to an HTTPS server.", http.StatusBadRequest)
	}))
	t.Cleanup(proxy.Close)
	target.URL, f.config.AlertmanagerURLs = proxy.URL, []string{proxy.URL}
	f.rules[0].toggleAlert("a", 0, 15)
	f.rules[0].toggleAlert("b", 0)
	require.Equal(t, []string{"a 0..", "a 0..15", "b 0.."}, f.dispatchAt(15))
	require.Zero(t, f.countOutcome("refused"))
}

func TestResendOvertakesNoChange(t *testing.T) {
	f := newFixture(t, 1, "High")
	f.rules[0].toggleAlert("a", 0)
	require.Equal(t, []string{"a 0.."}, f.dispatchAt(0))
	f.alertmanagers[0].setStatus(http.StatusServiceUnavailable)
	f.seconds.Store(60)
	f.Dispatch()
	f.waitUntil(f.getSender(0).isFailing.Load)
	f.rules[0].toggleAlert("a", 45, 60)
	retriedCount := f.countOutcome("retried")
	f.waitUntil(func() bool { return f.countOutcome("retried") > retriedCount }) // No earlier request is in flight.
	f.alertmanagers[0].setStatus(http.StatusOK)
	require.Equal(t, []string{"a 0..45", "a 60.."}, f.dispatchAt(60))
}

// failSecondAlertmanager makes it fail, with outboxes that are always full, after it has acknowledged the starts of "ended" and "continued".
func failSecondAlertmanager(t *testing.T) *fixture {
	f := newFixture(t, 2, "High")
	f.config.AlertBudget = 0
	f.rules[0].toggleAlert("ended", 0)
	f.rules[0].toggleAlert("continued", 0)
	require.Equal(t, f.dispatchAt(0), f.takeDelivered(1))
	f.alertmanagers[1].setStatus(http.StatusServiceUnavailable)
	f.rules[0].toggleAlert("ended", 15)
	f.rules[0].toggleAlert("new", 15)
	f.dispatchAt(15)
	f.waitUntil(f.getSender(1).isFailing.Load)
	return f
}

func TestAlertmanagerThatMissedChangesGetsTheirNetEffect(t *testing.T) {
	f := failSecondAlertmanager(t)
	for seconds := int64(30); seconds <= 1800; seconds += 15 {
		f.rules[0].toggleAlert(fmt.Sprint("brief-", seconds), seconds-15, seconds)
		f.dispatchAt(seconds)
		require.LessOrEqual(t, f.rules[0].outbox.CountChanges(), 2)
	}
	f.dispatchAt(1800)
	f.alertmanagers[1].setStatus(http.StatusOK)
	require.Equal(t, []string{"continued 0..", "ended 0..15", "new 15.."}, f.takeDelivered(1))
}

// This is an expected failure: the second Alertmanager should get "brief 15.." and "brief 15..30" too.
func TestFailingAlertmanagerMissesTheFiringsThatEndMeanwhile(t *testing.T) {
	f := failSecondAlertmanager(t)
	f.rules[0].toggleAlert("brief", 15, 30)
	require.Subset(t, f.dispatchAt(30), []string{"brief 15..", "brief 15..30"})
	f.dispatchAt(30)
	f.alertmanagers[1].setStatus(http.StatusOK)
	require.NotContains(t, f.takeDelivered(1), "brief 15..", "if the bug is fixed, expect it")
}

// This is an expected failure. Alertmanager resolves the first alert at its endsAt, and never gets the start of the second.
func TestOutageOfOverADayResolvesAlertsAndDropsChanges(t *testing.T) {
	const outage = 25 * time.Hour
	f := newFixture(t, 1, "High")
	target := f.alertmanagers[0]
	f.rules[0].toggleAlert("firing", 0)
	f.Dispatch()
	f.waitForDelivery(0)
	require.Less(t, target.takeReceived()[0].EndsAt.Sub(time.UnixMilli(origin)), outage, "if the bug is fixed, expect a later end")

	target.setStatus(http.StatusServiceUnavailable)
	f.rules[0].toggleAlert("brief", 15, 30)
	f.seconds.Store(30)
	f.Dispatch()
	f.seconds.Store(int64(outage.Seconds()))
	f.Dispatch()
	require.Equal(t, 2, f.countOutcome("expired"), "if the bug is fixed, expect both changes to be sent")
}

func TestNextEvaluatorSendsTheEndsThatAnAlertmanagerMissed(t *testing.T) {
	f := failSecondAlertmanager(t)
	f.dispatchAt(900)
	f.dispatchAt(1800)
	f.Close()
	next := newFixture(t, 2, "High")
	f.rules[0].outbox.Save(func(saved *Log) {
		require.Empty(t, saved.Changes)
		next.rules[0].outbox.Restore(*saved)
	})
	next.seconds.Store(1800)
	next.Dispatch()
	require.Equal(t, []string{"ended 0..15"}, next.takeDelivered(1))
}

func TestAddedAlertmanagerDropsNoQueuedChange(t *testing.T) {
	f := newFixture(t, 2, "High")
	addresses := f.config.AlertmanagerURLs
	f.config.AlertmanagerURLs, f.set.AlertmanagerURLs = nil, addresses[:1]
	f.alertmanagers[0].setStatus(http.StatusServiceUnavailable)
	f.rules[0].toggleAlert("a", 0, 15)
	f.Dispatch()
	f.set.AlertmanagerURLs = addresses
	f.seconds.Store(15)
	f.Dispatch()
	f.alertmanagers[0].setStatus(http.StatusOK)
	for index := range addresses {
		require.Equal(t, []string{"a 0..", "a 0..15"}, f.takeDelivered(index))
	}
}

func TestUnreachableAlertmanagerDoesNotShrinkTheNextRequest(t *testing.T) {
	f := newFixture(t, 1, "High")
	f.alertmanagers[0].Close()
	f.rules[0].toggleAlert("a", 0)
	f.Dispatch()
	f.waitUntil(func() bool { return f.countOutcome("retried") > 0 })
	f.Close()
	require.Zero(t, f.rules[0].outbox.deliveries[f.getSender(0)].alertLimit)
}

func TestRedirectThatDropsTheAlertsIsAFailure(t *testing.T) {
	f := newFixture(t, 1, "High")
	var status atomic.Int64
	status.Store(http.StatusMovedPermanently)
	target := f.alertmanagers[0].URL
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, target, int(status.Load())) }))
	defer proxy.Close()
	f.alertmanagers[0].URL, f.config.AlertmanagerURLs = proxy.URL, []string{proxy.URL}
	f.rules[0].toggleAlert("a", 0)
	f.Dispatch()
	f.waitUntil(func() bool { return f.countOutcome("retried") > 0 })
	status.Store(http.StatusPermanentRedirect)
	require.Equal(t, []string{"a 0.."}, f.takeDelivered(0))
}

// A reload has split a rule. The first part has inherited both alerts, and that of "moved" belongs to the second.
func TestEndResolvesNoEqualAlertOfAnotherRule(t *testing.T) {
	for _, isEndFirst := range []bool{false, true} {
		f := newFixture(t, 1, "High", "High")
		f.rules[0].toggleAlert("ended", 0)
		f.rules[0].toggleAlert("moved", 0)
		f.dispatchAt(0)
		order, expected := []int{1, 0}, []string{"moved 15..", "moved 15.."}
		if isEndFirst {
			order, expected = []int{0, 1}, []string{"moved 0..15", "moved 15.."}
		}
		for i, index := range order {
			for _, rule := range f.rules {
				rule.outbox.ScheduleResend(time.UnixMilli(origin).Add(ResendInterval))
			}
			f.rules[index].toggleAlert("moved", 15)
			require.Equal(t, expected[i:i+1], f.dispatchAt(15))
		}
		f.rules[0].toggleAlert("ended", 15)
		for _, seconds := range []int64{60, 120} {
			require.Equal(t, []string{"ended 0..15", "moved 15.."}, f.dispatchAt(seconds))
		}
		f.rules[1].toggleAlert("moved", 180)
		f.dispatchAt(180)
		require.Equal(t, []string{"ended 0..15", "moved 15..180"}, f.dispatchAt(240))
	}
}

func TestEndWaitsForTheStateOfAnEqualRuleThatHasJustMoved(t *testing.T) {
	f := newFixture(t, 1, "High", "High")
	for _, rule := range f.rules {
		rule.toggleAlert("a", 0)
	}
	f.dispatchAt(0)
	f.rules[1].isClaiming.Store(true)
	f.rules[0].toggleAlert("a", 15)
	pending := f.rules[0].outbox.deliveries[f.getSender(0)]
	require.Empty(t, f.protectEqualAlerts(pending, pending.listChanges(f.rules[0].rule, 1)))
	f.rules[1].isClaiming.Store(false)
	require.Equal(t, []string{"a 0.."}, slices.Compact(f.dispatchAt(15)))
}

func TestOnlyADeadMansSwitchExpiresInAnOutageOfADay(t *testing.T) {
	for name, validity := range map[string]time.Duration{"High": 24 * time.Hour, "Watchdog": time.Hour} {
		f := newFixture(t, 1, name)
		f.rules[0].toggleAlert("a", 0)
		f.Dispatch()
		f.waitForDelivery(0)
		require.Equal(t, time.UnixMilli(origin).Add(validity).UTC(), f.alertmanagers[0].takeReceived()[0].EndsAt)
	}
}

func TestWorkingClusterEndsTheAlertsThatNobodyResends(t *testing.T) {
	f := newFixture(t, 1, "High")
	f.set.ExternalLabels = map[string]string{"region": "eu"}
	f.rules[0] = f.startRule(f.rules[0].rule)
	target := f.alertmanagers[0]
	for host := range 2 * abandonedBatchSize {
		f.rules[0].toggleAlert(strconv.Itoa(host), 0)
	}
	f.Dispatch()
	f.waitForDelivery(0)
	for _, sent := range target.takeReceived() {
		target.listed = append(target.listed, gettableAlert{PostableAlert: sent, UpdatedAt: time.UnixMilli(origin)})
	}
	expected := target.listed[4].PostableAlert
	target.listed[0].UpdatedAt = time.UnixMilli(origin).Add(6 * time.Hour)
	target.listed[1].GeneratorURL = "http://other.test/graph?g0.expr=up"
	target.listed[2].Labels = labels.FromStrings("alertname", "Other", "region", "eu")
	target.listed[3].Labels = labels.FromStrings("alertname", "High", "region", "us")
	target.listed[5].EndsAt = time.UnixMilli(origin).Add(6*time.Hour + OutageValidity) // Alertmanager's clock is slow.
	var working workingSpan
	var watermark int64
	f.config.GetWatermark = func() int64 { return watermark }
	runChecks := func(minuteCount int, isStalled bool) []PostableAlert {
		for range minuteCount {
			if f.seconds.Add(60); !isStalled {
				watermark = f.getTime()
			}
			require.NoError(t, f.getSender(0).checkAbandonedAlerts(t.Context(), &working))
		}
		return target.takeReceived()
	}

	require.Empty(t, runChecks(59, false))
	require.Empty(t, runChecks(120, true), "in an outage")
	require.Empty(t, runChecks(59, false), "after an outage")
	f.seconds.Add(7200)
	require.Empty(t, runChecks(60, false), "after a pause of the node")
	ended := runChecks(1, false)
	require.Len(t, ended, 2*abandonedBatchSize-5, "not the recent alerts, or those of other senders")
	expected.EndsAt = time.UnixMilli(f.getTime()).Add(-ResendInterval).UTC()
	require.Equal(t, expected, ended[0])
}

func TestEndIsResentOnlyToAnAlertmanagerThatCanLackIt(t *testing.T) {
	f := newFixture(t, 1, "High")
	target := f.alertmanagers[0]
	target.startedAt = time.UnixMilli(origin)
	f.rules[0].toggleAlert("ended", 15, 30)
	f.rules[0].toggleAlert("firing", 15)
	f.dispatchAt(30)
	resendAt := func(seconds int64, prepare func()) []string {
		f.seconds.Store(seconds)
		target.mutex.Lock()
		prepare()
		target.mutex.Unlock()
		require.NoError(t, f.getSender(0).markKnownEnds(t.Context()))
		return f.dispatchAt(seconds)
	}

	require.Equal(t, []string{"firing 15.."}, resendAt(120, func() {}))
	listed := []gettableAlert{{PostableAlert: PostableAlert{Labels: labels.FromStrings("alertname", "High", "instance", "ended")}}}
	require.Equal(t, []string{"ended 15..30", "firing 15.."}, resendAt(180, func() { target.listed = listed }), "it has the alert as firing")
	require.Equal(t, []string{"firing 15.."}, resendAt(240, func() { target.listed = nil }))
	require.Equal(t, []string{"ended 15..30", "firing 15.."}, resendAt(300, func() { target.startedAt = time.UnixMilli(f.getTime()) }), "it has restarted")
}

// BenchmarkDelivery sends a start or an end of each alert, including the receiver's decoding.
func BenchmarkDelivery(b *testing.B) {
	for _, alertCount := range []int{1000, 100_000} {
		b.Run(strconv.Itoa(alertCount), func(b *testing.B) {
			f := newFixture(b, 1, "High")
			for b.Loop() {
				for host := range alertCount {
					f.rules[0].toggleAlert(strconv.Itoa(host), 0)
				}
				f.Dispatch()
				f.waitForDelivery(0)
				f.alertmanagers[0].received = nil
			}
		})
	}
}
