package loadgen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"panedb/internal/loadgen/otlp"
	"panedb/internal/loadgen/report"
	"panedb/internal/syncutil"
)

const (
	// Prometheus's defaults: min_backoff and max_backoff.
	minBackoff = 30 * time.Millisecond
	maxBackoff = 5 * time.Second

	maxErrorBytes    = 512
	maxResponseBytes = 256 << 20
)

// statusError is a reply with a status other than 2xx.
type statusError struct {
	status     int
	retryAfter time.Duration
	message    string
}

func (e *statusError) Error() string { return e.message }

// client spreads requests over the servers, as a load balancer with health checks does.
type client struct {
	http        *http.Client
	bearerToken string
	hasTenants  bool
	urls        []string
	// isUnready is parallel to urls. A failed readiness check or a request without a reply sets it,
	// and a successful check clears it.
	isUnready []atomic.Bool
	next      atomic.Uint64
}

func newClient(config *Config) *client {
	c := &client{bearerToken: config.BearerToken, hasTenants: config.Tenants > 0, isUnready: make([]atomic.Bool, len(config.Targets))}
	for _, target := range config.Targets {
		c.urls = append(c.urls, strings.TrimRight(target, "/"))
	}
	c.http = &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
			MaxIdleConnsPerHost: 2*config.WriteConcurrency + lateConcurrency + 512, IdleConnTimeout: time.Minute,
			WriteBufferSize: 32 << 10, ReadBufferSize: 16 << 10, DisableCompression: !config.Gzip,
		},
	}
	if config.Transport != nil {
		c.http.Transport = config.Transport
	}
	return c
}

// sendRequest sends one request to one server and copies the body of a 2xx reply to output.
func (c *client) sendRequest(ctx context.Context, server int, method, path string, header http.Header, body []byte, output io.Writer) (http.Header, int64, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.urls[server]+path, bytes.NewReader(body))
	if err != nil {
		return nil, 0, err
	}
	request.Header = header
	header.Set("User-Agent", "panedb-loadgen")
	if c.bearerToken != "" {
		header.Set("Authorization", "Bearer "+c.bearerToken)
	}
	response, err := c.http.Do(request)
	if err != nil {
		c.isUnready[server].Store(true)
		return nil, 0, err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status is the error; the text is a detail.
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		message := fmt.Sprintf("%s: status %d: %q", request.URL.Redacted(), response.StatusCode, bytes.TrimSpace(text))
		return nil, 0, &statusError{response.StatusCode, time.Duration(seconds) * time.Second, message}
	}
	size, err := io.Copy(output, io.LimitReader(response.Body, maxResponseBytes))
	if size == maxResponseBytes {
		err = fmt.Errorf("%s: reply reaches the limit of %d bytes", request.URL.Redacted(), maxResponseBytes)
	}
	return response.Header, size, err
}

// writeProtocol is the path and the header of a write request.
type writeProtocol struct {
	path   string
	header http.Header
}

var (
	remoteWriteProtocol = writeProtocol{"/api/v1/write", http.Header{
		"Content-Encoding": {"snappy"}, "Content-Type": {"application/x-protobuf"}, "X-Prometheus-Remote-Write-Version": {"0.1.0"},
	}}
	otlpProtocol = writeProtocol{"/api/v1/otlp/v1/metrics", http.Header{"Content-Encoding": {"gzip"}, "Content-Type": {"application/x-protobuf"}}}
)

// writeWithRetries sends a write request as Prometheus does: it retries network errors and
// 5xx replies until ctx ends, and returns any other refusal. A refusal that no write can avoid
// aborts the run.
func (e *environment) writeWithRetries(ctx context.Context, protocol writeProtocol, body []byte) (retried bool, err error) {
	for backoff := minBackoff; ; backoff, retried = min(2*backoff, maxBackoff), true {
		attemptContext, cancel := context.WithTimeout(ctx, e.config.WriteTimeout)
		var reply bytes.Buffer
		_, _, err = e.client.sendRequest(attemptContext, e.client.pickServer(), http.MethodPost, protocol.path, protocol.header.Clone(), body, &reply)
		cancel()
		if err == nil && protocol.path == otlpProtocol.path {
			return retried, otlp.CheckReply(reply.Bytes())
		}
		if err == nil || ctx.Err() != nil {
			return retried, err
		}
		delay := backoff
		if refusal, ok := errors.AsType[*statusError](err); ok {
			switch status := refusal.status; {
			case status == http.StatusBadRequest || status == http.StatusTooManyRequests:
				return retried, err
			case status/100 != 5:
				e.abort(fmt.Errorf("the server does not accept remote write or OTLP at %s: %w", protocol.path, err))
				return retried, err
			}
			delay = max(delay, refusal.retryAfter)
		}
		e.recorder.addError(report.WriteRetries, fmt.Errorf("write retried: %w", err))
		e.recorder.record(time.Now(), func(m report.Measurements) { m.Counters[report.WriteRetries]++ })
		syncutil.Sleep(ctx, delay)
	}
}

// queryRequest is a range query, or an instant query at end if step is 0. Times are in milliseconds.
type queryRequest struct {
	text             string
	start, end, step int64
}

type queryResponse struct {
	// body is nil unless it was requested.
	body         []byte
	size         int64
	watermark    int64
	hasWatermark bool
	sent, ended  time.Time
}

func formatSeconds(milliseconds int64) string {
	return strconv.FormatFloat(float64(milliseconds)/1000, 'f', -1, 64)
}

// sendQuery posts a query as Grafana does. It tries another server after a network error, but
// never after a refusal.
func (c *client) sendQuery(ctx context.Context, request queryRequest, keepBody bool) (response queryResponse, err error) {
	path, form := "/api/v1/query", url.Values{"query": {request.text}}
	if request.step == 0 {
		form.Set("time", formatSeconds(request.end))
	} else {
		path = "/api/v1/query_range"
		form.Set("start", formatSeconds(request.start))
		form.Set("end", formatSeconds(request.end))
		form.Set("step", formatSeconds(request.step))
	}
	var header http.Header
	for range len(c.urls) + 1 { // One more, because an idle connection may have been closed.
		var body bytes.Buffer
		output := io.Discard
		if keepBody {
			output = &body
		}
		response.sent = time.Now()
		header, response.size, err = c.sendRequest(ctx, c.pickServer(), http.MethodPost, path,
			c.newQueryHeader(request.text), []byte(form.Encode()), output)
		response.body, response.ended = body.Bytes(), time.Now()
		if _, refused := errors.AsType[*statusError](err); err == nil || refused || ctx.Err() != nil {
			break
		}
	}
	if text := header.Get("X-Panedb-Watermark"); err == nil && text != "" {
		response.watermark, err = strconv.ParseInt(text, 10, 64)
		response.hasWatermark = true
	}
	return response, err
}

// NewWriter returns a function that sends a remote-write body to the server at target, with the
// retries of a run. The function is safe for concurrent use.
func NewWriter(target string) func(ctx context.Context, body []byte) error {
	config := DefaultConfig()
	config.Targets = []string{target}
	e := &environment{config: &config, client: newClient(&config), recorder: newRecorder(nil), abort: func(error) {}}
	e.recorder.beginSpan(PhaseLoad)
	return func(ctx context.Context, body []byte) error {
		_, err := e.writeWithRetries(ctx, remoteWriteProtocol, body)
		return err
	}
}
