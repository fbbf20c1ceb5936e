package alerting

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/notifier"
	"panedb/internal/rules/rulestest"
)

func TestSurvivingNodeRenewsTheAlertsThatNobodyResends(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: High, expr: load > 1}, {alert: Watchdog, expr: vector(1)}]}]`)
	listedAlerts := make(chan []gettableAlert, 1)
	target, err := url.Parse(f.AlertmanagerURL)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("POST /", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc("GET "+alertsPath, func(w http.ResponseWriter, _ *http.Request) {
		listed := <-listedAlerts
		listedAlerts <- listed
		assert.NoError(t, json.NewEncoder(w).Encode(listed))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	f.AlertmanagerURL = server.URL
	node := startNode(f)
	node.Config.GetClusterTime = node.GetClock
	f.WriteHosts("load", 2*renewalBatchSize, startTime, 2)
	node.Advance(startTime)
	var listed []gettableAlert
	for _, sent := range node.dispatch() {
		listed = append(listed, gettableAlert{sent, node.GetClock()})
	}
	require.Len(t, listed, 2*renewalBatchSize+1)
	expected := listed[3].PostableAlert
	listed[0].UpdatedAt = node.GetClock().Add(25 * time.Minute)
	listed[1].GeneratorURL = "http://other.test/graph?g0.expr=up"
	listed[2].Labels = labels.FromStrings("alertname", "Other")
	listedAlerts <- listed
	renewAfter := func(duration time.Duration) []notifier.PostableAlert {
		f.AdvanceClock(duration)
		require.Empty(t, node.dispatch())
		require.NoError(t, node.getSender(server.URL).renewAlerts(t.Context()))
		return f.TakeReceived()
	}

	f.IsCutOff.Store(true)
	require.Empty(t, renewAfter(10*time.Minute))
	renewed := renewAfter(20 * time.Minute)
	require.Len(t, renewed, 2*renewalBatchSize-3, "not the recent alert, those of other senders, or the dead man's switch")
	expected.EndsAt = node.GetClock().Add(notifier.AlertValidity).UTC()
	require.Equal(t, expected, renewed[0])
	listed[3].EndsAt = node.GetClock().Add(2 * maxRenewalAge)
	require.Empty(t, renewAfter(maxRenewalAge))
}
