package notifier

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unique"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

const origin = int64(1_700_000_040_000)

// alertmanager records the alerts of the requests that it accepts.
type alertmanager struct {
	*httptest.Server
	mutex sync.Mutex
	// getStatus, unless it is nil, decides on a request.
	getStatus    func([]PostableAlert) int
	requestCount int
	received     []PostableAlert
	listed       []gettableAlert
	config       string
	startedAt    time.Time
	lastHeader   http.Header
}

func (a *alertmanager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var alerts []PostableAlert
	if a.lastHeader = r.Header; r.URL.Path == "/api/v2/status" {
		_ = json.NewEncoder(w).Encode(map[string]any{"config": map[string]string{"original": a.config}, "uptime": a.startedAt}) // The notifier then uses the defaults.
		return
	} else if r.Method == http.MethodGet {
		_ = json.NewEncoder(w).Encode(a.listed) // The notifier reports a short reply.
		return
	} else if json.NewDecoder(r.Body).Decode(&alerts) != nil {
		return // The notifier has stopped.
	}
	if a.requestCount++; a.getStatus != nil && a.getStatus(alerts) != http.StatusOK {
		w.WriteHeader(a.getStatus(alerts))
		return
	}
	a.received = append(a.received, alerts...)
}

func (a *alertmanager) setStatus(status int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.getStatus = func([]PostableAlert) int { return status }
}

func (a *alertmanager) getLastHeader() http.Header {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.lastHeader
}

// takeReceived returns the alerts by instance, and then in order of arrival.
func (a *alertmanager) takeReceived() (received []PostableAlert) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	received, a.received = a.received, nil
	slices.SortStableFunc(received, func(a, b PostableAlert) int { return cmp.Compare(a.Labels.Get("instance"), b.Labels.Get("instance")) })
	return received
}

// fixture is a notifier with a simulated clock. Its times are seconds after origin.
type fixture struct {
	*Notifier
	t             testing.TB
	seconds       atomic.Int64
	set           *ruleset.Set
	alertmanagers []*alertmanager
	rules         []*testRule
}

func newFixture(t testing.TB, alertmanagerCount int, ruleNames ...string) *fixture {
	f := &fixture{t: t}
	var document ruleset.Document
	for _, name := range ruleNames {
		document.Rules = append(document.Rules, ruleset.Definition{Name: name, Expression: map[bool]string{false: "load > 1", true: "vector(1)"}[name == "Watchdog"]})
	}
	var err error
	f.set, err = ruleset.NewSet(document)
	require.NoError(t, err)
	getClock := func() time.Time { return time.UnixMilli(f.getTime()) }
	config := Config{
		AlertBudget: 100_000, GetRuleSet: func() *ruleset.Set { return f.set }, GetClock: getClock, GetClusterTime: getClock, GetWatermark: f.getTime,
		GetSharedAlertmanagers: func() []string { return f.set.AlertmanagerURLs }, GetExternalLabels: func() map[string]string { return f.set.ExternalLabels },
		CheckClaims: func(context.Context, []Source) {},
		NewAnnotator: func(context.Context, int) Annotator {
			return func(*ruleset.Rule, *Alert) labels.Labels { return labels.EmptyLabels() }
		},
		HTTPClient: NewHTTPClient(), Logger: slog.New(slog.DiscardHandler),
	}
	for range alertmanagerCount {
		added := &alertmanager{}
		added.Server = httptest.NewServer(added)
		t.Cleanup(added.Close)
		f.alertmanagers, config.AlertmanagerURLs = append(f.alertmanagers, added), append(config.AlertmanagerURLs, added.URL)
	}
	f.Notifier = New(t.Context(), config)
	t.Cleanup(f.Close)
	for _, rule := range f.set.CurrentRules {
		f.rules = append(f.rules, f.startRule(rule))
	}
	return f
}

func (f *fixture) getTime() int64 { return origin + 1000*f.seconds.Load() }

func (f *fixture) getSender(index int) *sender {
	return f.updateSenders()[f.alertmanagers[index].URL+AlertsPath]
}

func (f *fixture) countOutcome(outcome string) int {
	return int(testutil.ToFloat64(f.notifications.WithLabelValues(f.getSender(0).name, outcome)))
}

func (f *fixture) waitUntil(condition func() bool) {
	require.Eventually(f.t, condition, time.Minute, 200*time.Microsecond)
}

func (f *fixture) waitForDelivery(index int) {
	f.waitUntil(func() bool { return f.UpdateStatus()[f.getSender(index).name].QueuedCount == 0 })
}

// takeDelivered prints each alert as "instance startsAt..endsAt", with the true times in parentheses. It omits the endsAt of a start.
func (f *fixture) takeDelivered(index int) (lines []string) {
	f.waitForDelivery(index)
	for _, alert := range f.alertmanagers[index].takeReceived() {
		formatTime := func(posted time.Time, annotation string) string {
			text := fmt.Sprint((posted.UnixMilli() - origin) / 1000)
			if alert.Annotations.Has(annotation) {
				trueTime, err := time.Parse(time.RFC3339, alert.Annotations.Get(annotation))
				assert.NoError(f.t, err)
				text += fmt.Sprintf("(%d)", (trueTime.UnixMilli()-origin)/1000)
			}
			return text
		}
		line := alert.Labels.Get("instance") + " " + formatTime(alert.StartsAt, StartsAtAnnotation) + ".."
		if alert.EndsAt.UnixMilli() <= f.getTime()+maxLateDuration {
			line += formatTime(alert.EndsAt, EndsAtAnnotation)
		}
		lines = append(lines, line)
	}
	return lines
}

// dispatchAt returns what the first Alertmanager gets.
func (f *fixture) dispatchAt(seconds int64) []string {
	f.seconds.Store(seconds)
	f.TrimEnds()
	f.Dispatch()
	return f.takeDelivered(0)
}

// testRule is an evaluator that commits each change at once.
type testRule struct {
	fixture    *fixture
	rule       *ruleset.Rule
	outbox     *Outbox
	mutex      sync.Mutex
	firing     map[serieskey.Hash]Alert
	isClaiming atomic.Bool
}

func (f *fixture) startRule(rule *ruleset.Rule) *testRule {
	r := &testRule{fixture: f, rule: rule, firing: map[serieskey.Hash]Alert{}}
	r.outbox = NewOutbox(OutboxConfig{RuleID: rule.RuleID, AlertName: rule.Name, Source: r}, f.GetExternalLabels())
	f.AddOutbox(r.outbox)
	return r
}

// toggleAlert starts or ends the alert of an instance at each of times, in seconds.
func (r *testRule) toggleAlert(instance string, times ...int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := serieskey.Sum([]byte(r.rule.Name + "/" + instance))
	for _, seconds := range times {
		alert, isFiring := r.firing[key]
		if isFiring {
			alert.ResolvedAt = origin + 1000*seconds
			delete(r.firing, key)
		} else {
			alert = Alert{Key: key, FiredAt: origin + 1000*seconds}
			alert.Source, alert.Added = unique.Make(labels.FromStrings("instance", instance)), unique.Make(labels.FromStrings("alertname", r.rule.Name))
			r.firing[key] = alert
		}
		r.outbox.AddChange(alert)
	}
	r.outbox.Release(r.outbox.Save(func(*Log) {}))
}

func (r *testRule) GetProgress() Progress {
	isClaiming := r.isClaiming.Load()
	return Progress{Rule: r.rule, EvaluatedAt: r.fixture.getTime(), IsClaimed: !isClaiming, IsClaiming: isClaiming}
}

func (r *testRule) ListFiringKeys() []serieskey.Hash {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.firing))
}

func (r *testRule) FindFiringAlerts(keys []serieskey.Hash) map[serieskey.Hash]Alert {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := map[serieskey.Hash]Alert{}
	for _, key := range keys {
		if alert, isFiring := r.firing[key]; isFiring {
			found[key] = alert
		}
	}
	return found
}
