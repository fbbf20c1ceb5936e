package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"golang.org/x/sync/errgroup"

	"panedb/internal/loadgen/fleet"
)

const (
	requestTimeout = 5 * time.Minute
	// settleTime is how long before the last write the requests end, so that every server has all
	// samples of their range.
	settleTime = 45 * time.Second
	// replyPrefixBytes reach past the start of the result.
	replyPrefixBytes = 1024

	createdSeriesPerHost = 200
	creationBatch        = 2000
	creationConcurrency  = 8
)

// timedRequest is a request that the server has not seen before.
type timedRequest struct {
	name string
	// path is empty for a query: an instant one if step is 0.
	path, text   string
	length, step time.Duration
	reportsCPU   bool
}

// listRequests uses windows that are not in the query mix and differ between requests, so that no
// cache, recording rule or summary holds an answer.
func listRequests(f *fleet.Fleet) []timedRequest {
	host, service := fmt.Sprintf("instance=%q", f.Targets[0].Label("instance")), fmt.Sprintf("service=%q", f.Services[0])
	application, region, zone := host, "region", "zone"
	if f.IsKubernetes {
		pod := f.DescribePod(0, 0)
		host, service = fmt.Sprintf("instance=%q", pod.Node), fmt.Sprintf("namespace=%q", f.Services[0])
		application, region, zone = fmt.Sprintf("cluster=%q,namespace=%q,job=%q", pod.Cluster, pod.Namespace, pod.Deployment), "cluster", "cluster"
	}
	formatQuantile := func(matchers, window string) string {
		return fmt.Sprintf(`histogram_quantile(0.99, sum by (le, %s) (rate(http_request_duration_seconds_bucket{%s}[%s])))`, region, matchers, window)
	}
	hour, pane := time.Hour, 15*time.Second
	return []timedRequest{
		{name: "First-seen fleet p99 panel", text: formatQuantile("", "6m"), length: hour, step: pane, reportsCPU: true},
		{name: "First-seen service p99 panel", text: formatQuantile(service, "7m"), length: hour, step: pane},
		{name: "First-seen host p99 panel", text: formatQuantile(application, "8m"), length: hour, step: pane},
		{name: "Instant fleet p99", text: formatQuantile("", "9m")},
		{name: "Instant fleet sum, 55m window", text: `sum by (code) (increase(http_requests_total[55m]))`},
		{name: "Fleet p99 panel, 20s step", text: formatQuantile("", "11m"), length: hour, step: 20 * time.Second},
		{name: "Fleet rate, 6h at 1m", text: `sum by (code) (rate(http_requests_total[12m]))`, length: 6 * hour, step: time.Minute},
		{name: "Fleet rate, 24h at 5m", text: `sum by (code) (rate(http_requests_total[13m]))`, length: 24 * hour, step: 5 * time.Minute},
		{name: "Host rate, 24h at 1m", text: `rate(node_cpu_seconds_total{` + host + `}[14m])`, length: 24 * hour, step: time.Minute},
		{name: "Subquery", text: `max_over_time(sum by (` + zone + `) (rate(http_requests_total[16m]))[20m:1m])`, length: hour / 2, step: pane},
		{name: "Large range result, a line per host", text: `rate(node_context_switches_total[17m])`, length: hour, step: pane},
		{name: "Large instant result, every request counter", text: `http_requests_total`},
		{name: "Series count by metric name", text: `count by (__name__) ({` + service + `})`},
		{name: "Label names", path: "/api/v1/labels", length: hour},
		{name: "Metric names", path: "/api/v1/label/__name__/values", length: hour},
		{name: "Instances of one metric", path: "/api/v1/label/instance/values", text: `node_cpu_seconds_total`, length: hour},
		{name: "Series of one metric and service", path: "/api/v1/series", text: `http_requests_total{` + service + `}`, length: hour},
	}
}

func (r timedRequest) buildPath(end time.Time) string {
	formatTime := func(t time.Time) string { return strconv.FormatInt(t.Unix(), 10) }
	path, form := r.path, url.Values{"start": {formatTime(end.Add(-r.length))}, "end": {formatTime(end)}}
	switch {
	case path != "":
		if r.text != "" {
			form.Set("match[]", r.text)
		}
	case r.step == 0:
		path, form = "/api/v1/query", url.Values{"query": {r.text}, "time": {formatTime(end)}}
	default:
		path = "/api/v1/query_range"
		form.Set("query", r.text)
		form.Set("step", r.step.String())
	}
	return path + "?" + form.Encode()
}

// replyPrefix is a writer that keeps the start of a reply.
type replyPrefix struct{ text []byte }

func (p *replyPrefix) Write(data []byte) (int, error) {
	p.text = append(p.text, data[:min(len(data), replyPrefixBytes-len(p.text))]...)
	return len(data), nil
}

// checkNotEmpty keeps a server from winning a row with an answer that has no data.
func (p *replyPrefix) checkNotEmpty() error {
	if bytes.Contains(p.text, []byte(`"result":[]`)) || bytes.Contains(p.text, []byte(`"data":[]`)) {
		return errors.New("the answer is empty")
	}
	return nil
}

// measureRequests times single requests on the otherwise idle server. It skips a range that is
// longer than the history.
func (m *measurement) measureRequests(ctx context.Context) error {
	f, _, err := m.config.buildLoadConfig().Build(m.lastSampleTime)
	if err != nil {
		return err
	}
	end := m.lastSampleTime.Add(-settleTime).Truncate(time.Minute)
	for _, request := range listRequests(f) {
		if request.length > max(m.config.History, time.Hour) {
			continue
		}
		m.waitUntilIdle(ctx, 30*time.Second)
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		var reply replyPrefix
		before := m.readUsage()
		err := m.sendRequest(requestContext, http.MethodGet, request.buildPath(end), nil, nil, &reply)
		elapsed := time.Since(before.time)
		cancel()
		if err == nil {
			err = reply.checkNotEmpty()
		}
		if request.reportsCPU {
			m.waitUntilIdle(ctx, 30*time.Second) // Work that the request causes after its reply counts too.
			m.addRow(Row{Name: request.name + ", CPU-seconds", Value: m.readUsage().cpuSeconds - before.cpuSeconds}, err)
		}
		m.addRow(Row{Name: request.name + ", ms", Value: elapsed.Seconds() * 1000}, err)
	}
	return nil
}

// measureCreation writes new series, and counts CPU until the server has finished indexing them.
func (m *measurement) measureCreation(ctx context.Context) error {
	m.waitUntilIdle(ctx, time.Minute)
	seriesCount := m.config.Hosts * createdSeriesPerHost
	var bodies [][]byte
	for first := 0; first < seriesCount; first += creationBatch {
		body, err := encodeNewSeries(first, min(first+creationBatch, seriesCount))
		if err != nil {
			return err
		}
		bodies = append(bodies, body)
	}
	var group errgroup.Group
	group.SetLimit(creationConcurrency)
	before := m.readUsage()
	for _, body := range bodies {
		group.Go(func() error {
			header := http.Header{"Content-Encoding": {"snappy"}, "Content-Type": {"application/x-protobuf"}}
			return m.sendRequest(ctx, http.MethodPost, "/api/v1/write", header, body, nil)
		})
	}
	err := group.Wait()
	m.waitUntilIdle(ctx, 30*time.Second)
	rate := divide(float64(seriesCount), m.readUsage().cpuSeconds-before.cpuSeconds)
	m.addRow(Row{Name: "Series created per CPU-second", Value: rate, HigherIsBetter: true}, err)
	return nil
}

// encodeNewSeries returns a remote-write body with one sample of each series numbered first to end-1.
func encodeNewSeries(first, end int) ([]byte, error) {
	var request prompb.WriteRequest
	for number := first; number < end; number++ {
		host, index := number/createdSeriesPerHost, number%createdSeriesPerHost
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels: []prompb.Label{
				{Name: "__name__", Value: fmt.Sprintf("created_metric_%d_total", index/10)},
				{Name: "cluster", Value: fmt.Sprintf("cluster-%d", host%40)},
				{Name: "device", Value: fmt.Sprintf("device-%d", index%10)},
				{Name: "env", Value: "production"},
				{Name: "instance", Value: fmt.Sprintf("new-%06d.moraine.internal:9100", host)},
				{Name: "job", Value: "created"},
				{Name: "service", Value: fmt.Sprintf("service-%d", host%300)},
				{Name: "zone", Value: fmt.Sprintf("zone-%d", host%12)},
			},
			Samples: []prompb.Sample{{Timestamp: time.Now().Unix() * 1000, Value: float64(number)}},
		})
	}
	encoded, err := request.Marshal()
	return snappy.Encode(nil, encoded), err
}
