// Package rules_test runs rule files on real node processes and a real Alertmanager.
package rules_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules"
	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// maxClockError bounds the error of a node's estimate of the cluster's clock.
const maxClockError = time.Second

// notification is an alert with its true times, and the time at which Alertmanager accepted it.
type notification struct {
	model.Alert
	acceptedAt time.Time
}

func (n notification) isResolved() bool { return !n.EndsAt.After(n.acceptedAt) }

// alertmanager is a real Alertmanager behind a proxy that records what it accepts.
type alertmanager struct {
	url, proxyURL string
	mutex         sync.Mutex
	requests      []acceptedRequest
}

type acceptedRequest struct {
	body       []byte
	acceptedAt time.Time
}

func startAlertmanager(t *testing.T) *alertmanager {
	address := harness.FormatAddress(harness.ReservePorts(t))
	config := harness.WriteFile(t, "alertmanager.yaml", "route: {receiver: none, group_by: [alertname]}\nreceivers: [{name: none}]\n")
	harness.StartProgram(t, "prometheus-alertmanager", "--config.file="+config, "--storage.path=data", "--web.listen-address="+address, "--cluster.listen-address=")
	manager := &alertmanager{url: "http://" + address}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		var reply harness.Reply
		if err == nil {
			reply, err = harness.Send(r.Method, manager.url+r.URL.RequestURI(), string(body), "Content-Type", r.Header.Get("Content-Type"))
		}
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		if w.WriteHeader(reply.Status); r.Method == http.MethodGet {
			_, _ = io.WriteString(w, reply.Body) // The node repeats a listing that fails.
		} else if assert.Equal(t, http.StatusOK, reply.Status, reply.Body) {
			manager.mutex.Lock()
			defer manager.mutex.Unlock()
			manager.requests = append(manager.requests, acceptedRequest{body, time.Now()})
		}
	}))
	t.Cleanup(proxy.Close)
	manager.proxyURL = proxy.URL
	return manager
}

func (a *alertmanager) listNotifications(t *testing.T) (notifications []notification) {
	a.mutex.Lock()
	requests := slices.Clone(a.requests)
	a.mutex.Unlock()
	for _, request := range requests {
		var alerts []model.Alert
		require.NoError(t, json.NewDecoder(bytes.NewReader(request.body)).Decode(&alerts))
		for _, alert := range alerts {
			alert, err := harness.RestoreTrueTimes(alert, request.acceptedAt.Add(maxClockError))
			require.NoError(t, err)
			notifications = append(notifications, notification{alert, request.acceptedAt})
		}
	}
	return notifications
}

// waitActive waits until Alertmanager holds count unresolved alerts of a name, and returns them.
func (a *alertmanager) waitActive(t *testing.T, name string, count int) (alerts []model.Alert) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodGet, a.url+"/api/v2/alerts?filter="+url.QueryEscape("alertname="+name), "")
		if alerts = nil; err == nil {
			err = json.Unmarshal([]byte(reply.Body), &alerts)
		}
		if err == nil && len(alerts) != count {
			err = fmt.Errorf("%d alerts named %s are active, expected %d", len(alerts), name, count)
		}
		return err
	})
	for i := range alerts {
		// Alertmanager merges the notifications of an alert, and so can have its true start already.
		if restored, err := harness.RestoreTrueTimes(alerts[i], time.Now().Add(maxClockError)); err == nil {
			alerts[i] = restored
		}
	}
	return alerts
}

// listRules returns the rules by name, without their alerts.
func listRules(t *testing.T, nodeURL string) map[string]rules.RuleStatus {
	var data struct{ Groups []rules.GroupStatus }
	harness.GetData(t, nodeURL, "/api/v1/rules", url.Values{"exclude_alerts": {"true"}}, &data)
	byName := map[string]rules.RuleStatus{}
	for _, group := range data.Groups {
		for _, rule := range group.Rules {
			byName[rule.Name] = rule
		}
	}
	return byName
}

// waitRule waits until a rule is evaluated without an error, and returns it.
func waitRule(t *testing.T, nodeURL, name string) (rule rules.RuleStatus) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if rule = listRules(t, nodeURL)[name]; rule.Health != "ok" {
			return fmt.Errorf("rule %s is %+v", name, rule)
		}
		return nil
	})
	return rule
}
