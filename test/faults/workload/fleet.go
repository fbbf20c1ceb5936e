package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/api"
	"panedb/test/faults/history"
)

const (
	ruleHealthInterval = 3 * time.Second
	// minFleetDuration gives even a run without faults some steps whose notifications are checked.
	minFleetDuration = time.Minute
)

// startFleet starts the senders in clients, and returns when all their producers are current.
func (w *Workload) startFleet(ctx context.Context, clients *sync.WaitGroup) {
	origin := time.Now().Add(-fleetHistorySpan).UnixMilli()
	w.fleet.Origin = origin - origin%history.SlotWidth
	w.Recorder.Record(history.Event{Fleet: &w.fleet})
	for _, sender := range w.fleet.Senders {
		for replica := range sender.CountReplicas() {
			clients.Go(func() { w.runSender(ctx, sender, replica) })
		}
	}
	if w.config.HasRules {
		clients.Go(func() { w.pollRuleHealth(ctx) })
	}
	w.requireCondition(ctx, "the first samples of the fleet are not accepted", func() bool { return w.Recorder.Inspect((*history.Checker).HasFleetStarted) })
	w.fleetStartTime = time.Now()
}

// finishFleet reads the fleet's samples up to now, and waits for their notifications. The senders
// go on meanwhile, because rules wait for producers that stop.
func (w *Workload) finishFleet(ctx context.Context) {
	Sleep(ctx, time.Until(w.fleetStartTime.Add(minFleetDuration)))
	through := time.Now().UnixMilli()
	w.fleetReadThrough = through
	isRead := w.requireCondition(ctx, "the backlog of the fleet is not accepted", func() bool {
		return w.Recorder.Inspect(func(checker *history.Checker) bool { return checker.HasDelivered(through) })
	}) && w.readFleet(ctx, w.config.GetURLs()[0], 0)
	end := history.Event{EndsNotifications: true}
	if isRead && !waitUntil(ctx, func() bool { return w.Recorder.RecordIf((*history.Checker).HasAllNotifications, end) }) {
		w.Recorder.Record(end)
		rules, err := w.listRules(ctx, w.config.GetURLs()[0])
		w.Recorder.RecordNote("notifications are missing; rules: %+v, error: %v", rules, err)
	}
}

// readFleet records the fleet's samples up to fleetReadThrough, and reports whether it did. backup is that of history.Query.
func (w *Workload) readFleet(ctx context.Context, nodeURL string, backup int) bool {
	through := w.fleetReadThrough
	form := url.Values{
		"query": {fmt.Sprintf(`{__name__=~"fleet_.*",run=%q}[%dms]`, w.fleet.Run, through-w.fleet.Origin+1)},
		"time":  {formatSeconds(through)}, "min_watermark": {formatSeconds(through)}, "timeout": {queryTimeout},
	}
	return w.requireCondition(ctx, "the samples of the fleet cannot be read", func() bool {
		status, _, body := w.post(ctx, nodeURL+"/api/v1/query", formContentType, strings.NewReader(form.Encode()))
		if status == http.StatusOK {
			w.Recorder.Record(history.Event{FleetRead: &history.FleetRead{Through: through, Body: body, Backup: backup}})
		}
		return status == http.StatusOK
	})
}

// receiveAlerts stands in for Alertmanager's POST /api/v2/alerts.
func (w *Workload) receiveAlerts(response http.ResponseWriter, request *http.Request) {
	var alerts []model.Alert
	if err := json.NewDecoder(request.Body).Decode(&alerts); err != nil {
		// Its sender was killed or has timed out, and sends the alerts again if it can.
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	} else if len(alerts) > 0 {
		w.Recorder.Record(history.Event{Alerts: alerts})
	}
}

type ruleStatus struct{ Name, Health, LastError string }

func (w *Workload) listRules(ctx context.Context, nodeURL string) (rules []ruleStatus, err error) {
	var data struct {
		Groups []struct{ Rules []ruleStatus }
	}
	client := api.Client{URL: nodeURL, Tenant: w.layout.Tenant.GetName(), HTTP: w.client}
	err = client.Call(ctx, http.MethodGet, "/api/v1/rules", url.Values{"exclude_alerts": {"true"}}, &data)
	for _, group := range data.Groups {
		rules = append(rules, group.Rules...)
	}
	return rules, err
}

func (w *Workload) pollRuleHealth(ctx context.Context) {
	random := rand.New(rand.NewPCG(w.config.Seed, 2+readerCount))
	for Sleep(ctx, ruleHealthInterval) {
		health := history.RuleHealth{URL: w.pickURL(random), SentAt: w.Recorder.GetTime()}
		rules, err := w.listRules(ctx, health.URL)
		if err != nil {
			continue // The node has a fault.
		}
		for _, rule := range rules {
			if rule.Health == "ok" && rule.LastError == "" {
				health.HealthyNames = append(health.HealthyNames, rule.Name)
			}
		}
		w.Recorder.Record(history.Event{RuleHealth: &health})
	}
}

// IsServing reports whether a node takes a write, and answers a query over all partitions at a new epoch.
func (w *Workload) IsServing(ctx context.Context, nodeURL string) bool {
	watermark := w.watermark.Load()
	query := history.Query{Service: history.All, End: watermark, MinWatermark: watermark}
	return w.deliverBlock(ctx, nodeURL, w.fleet.ListSamples(w.fleet.Senders[0], 0, 0)) == http.StatusNoContent &&
		w.sendQuery(ctx, nodeURL, query).Status == http.StatusOK
}

// MeasureInterruptions probes each node for duration, and then until it serves. It records the
// longest time without a successful probe, which must be under limit, and returns the maximum over the nodes.
func (w *Workload) MeasureInterruptions(ctx context.Context, nodeURLs []string, duration, limit time.Duration) time.Duration {
	var probes sync.WaitGroup
	interruptions := make([]time.Duration, len(nodeURLs))
	startTime := time.Now()
	for index, nodeURL := range nodeURLs {
		probes.Go(func() {
			var longest time.Duration
			for servedAt := startTime; servedAt.Sub(startTime) < duration && longest < limit && Sleep(ctx, retryDelay); {
				isServing := w.IsServing(ctx, nodeURL)
				longest = max(longest, time.Since(servedAt))
				if isServing {
					servedAt = time.Now()
				}
			}
			w.Recorder.Record(history.Event{Interruption: &history.Interruption{URL: nodeURL, Duration: longest.Milliseconds(), Limit: limit.Milliseconds()}})
			interruptions[index] = longest
		})
	}
	probes.Wait()
	return slices.Max(interruptions)
}
