package workload

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"go.yaml.in/yaml/v3"

	"panedb/test/faults/history"
)

const (
	listingInterval = 500 * time.Millisecond
	// tenantHistorySpan is short. Just after a restart, a long history with late scrapes is a backlog, which the watermark waits for.
	tenantHistorySpan = time.Minute
)

// OpenTenant is Open for a named tenant. It sends the labels and timestamps of w, with other values and on
// another schedule. It first gives the tenant the rules of history.FormatRuleFile.
func (w *Workload) OpenTenant(ctx context.Context, tenant history.Tenant, recordPath, receiverAddress string) (*Workload, error) {
	config, layout := w.config, w.layout
	config.Seed, config.RecordPath, config.ReceiverAddress, config.AdminToken = config.Seed+uint64(tenant)<<32, recordPath, receiverAddress, ""
	layout.Tenant = tenant
	var file struct{ Groups []yaml.Node }
	marker := fmt.Sprintf("  - {name: marker, rules: [{record: '%[1]s:count', expr: count(%[1]s)}]}\n", tenant.GetMarker())
	if err := yaml.Unmarshal([]byte(history.FormatRuleFile()+marker), &file); err != nil {
		return nil, err
	}
	opened, err := openWithLayout(config, layout)
	if err != nil {
		return nil, err
	}
	opened.firstSlot = int((time.Now().Add(-tenantHistorySpan).UnixMilli() - layout.Origin) / history.SlotWidth)
	for _, group := range file.Groups {
		body, _ := yaml.Marshal(&group) // It was just decoded.
		opened.requireStatus(ctx, "/prometheus/config/v1/rules/faults", "application/yaml", body, http.StatusAccepted)
	}
	return opened, nil
}

// requireStatus repeats a POST on the nodes in turn, until it gets the status expected.
func (w *Workload) requireStatus(ctx context.Context, path, contentType string, body []byte, expected int) bool {
	var turn, status int
	var reply string
	isMet := waitUntil(ctx, func() bool {
		urls := w.config.GetURLs()
		turn++
		status, _, reply = w.post(ctx, urls[turn%len(urls)]+path, contentType, bytes.NewReader(body))
		return status == expected
	})
	if !isMet && ctx.Err() == nil {
		w.Recorder.RecordFailure("%s gives status %d after %s, expected %d: %.400s", path, status, ConvergenceTimeout, expected, reply)
	}
	return isMet
}

type listingRoute struct {
	path           string
	requiresMarker bool
}

// runListings writes the tenant's marker, and then reads the routes that list names until ctx ends.
func (w *Workload) runListings(ctx context.Context) {
	marker, timestamp := w.layout.Tenant.GetMarker(), time.Now().UnixMilli()
	// The text format gives metadata to the metric, and a producer with no later sample lags.
	sample := fmt.Sprintf("# HELP %[1]s %[1]s\n# TYPE %[1]s gauge\n%[1]s{%[1]s=\"1\",job=\"marker\",instance=%[1]q} 1 %[2]d\n", marker, timestamp)
	query := fmt.Sprintf("query=%s&min_watermark=%s", marker, formatSeconds(timestamp))
	if !w.requireStatus(ctx, formats[history.Text].path, formats[history.Text].contentType, []byte(sample), http.StatusNoContent) ||
		!w.requireStatus(ctx, "/api/v1/query", formContentType, []byte(query), http.StatusOK) {
		return
	}
	isNamed := w.layout.Tenant != history.Anonymous
	routes := []listingRoute{
		{"/api/v1/labels", true},
		{"/api/v1/label/__name__/values", true},
		{"/api/v1/label/instance/values", true},
		{"/api/v1/label/instance/values?match[]={job=%22marker%22}", true},
		{"/api/v1/series?match[]={job=%22marker%22}", true},
		{"/api/v1/query?query={job=%22marker%22}&time=" + formatSeconds(timestamp), true},
		{"/api/v1/metadata", false},
		{"/api/v1/rules?exclude_alerts=true&type=record", isNamed},
	}
	// Without the header, the status routes show all tenants, and an earlier release may lack the others.
	if isNamed {
		routes = append(routes, []listingRoute{
			{"/api/v1/export?match[]={job=%22marker%22}", true},
			{"/prometheus/config/v1/rules", true},
			{"/api/v1/status/tsdb", false},
			{"/api/v1/status/queries", false},
			{"/api/v1/status/lagging_producers", false},
		}...)
	}
	random := rand.New(rand.NewPCG(w.config.Seed, 1<<36))
	for Sleep(ctx, listingInterval) {
		route := routes[random.IntN(len(routes))]
		listing := history.Listing{URL: w.pickURL(random) + route.path, RequiresMarker: route.requiresMarker}
		listing.Status, _, listing.Body = w.sendRequest(ctx, http.MethodGet, listing.URL, formContentType, nil)
		w.Recorder.Record(history.Event{Listing: &listing})
	}
}
