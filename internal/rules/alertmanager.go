package rules

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/time/rate"

	"panedb/internal/syncutil"
)

const (
	alertsPath = "/api/v2/alerts"
	// maxRequestAlerts and maxRequestBytes bound one request to Alertmanager.
	maxRequestAlerts = 1000
	maxRequestBytes  = 1 << 20
	requestTimeout   = 30 * time.Second
	// laneCount is the number of concurrent requests to one Alertmanager.
	laneCount = 4
)

// postableAlert is an alert of Alertmanager's API version 2.
type postableAlert struct {
	Labels       labels.Labels `json:"labels"`
	Annotations  labels.Labels `json:"annotations"`
	StartsAt     time.Time     `json:"startsAt"`
	EndsAt       time.Time     `json:"endsAt"`
	GeneratorURL string        `json:"generatorURL,omitempty"`
}

// ParseHTTPURL parses an absolute http or https URL.
func ParseHTTPURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("expected a URL of the form http://HOST:PORT or https://HOST:PORT")
	}
	return parsed, nil
}

// sender delivers notifications to one Alertmanager, and retries until they expire.
type sender struct {
	service    *Service
	endpoint   *url.URL
	stop       context.CancelFunc
	logLimiter rate.Sometimes
	// An alert always takes the same lane, so its notifications stay in order.
	lanes [laneCount]lane
}

// getSenders returns one running sender for each configured Alertmanager. A
// node without --alertmanager-url uses those of the node that loaded the rules.
func (s *Service) getSenders() map[string]*sender {
	addresses := s.config.AlertmanagerURLs
	if len(addresses) == 0 {
		addresses = s.getRuleSet().AlertmanagerURLs
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := strings.Join(addresses, " ")
	if key == s.sendersKey {
		return s.senders
	}
	for _, previous := range s.senders {
		previous.stop()
	}
	s.senders, s.sendersKey = map[string]*sender{}, key
	for _, address := range addresses {
		if base, err := ParseHTTPURL(address); err == nil && s.senders[address] == nil {
			base.Path = strings.TrimSuffix(strings.TrimSuffix(base.Path, "/"), alertsPath) + alertsPath
			ctx, stop := context.WithCancel(s.ctx)
			added := &sender{service: s, endpoint: base, stop: stop, logLimiter: rate.Sometimes{Interval: resendInterval}}
			for i := range added.lanes {
				added.lanes[i] = lane{sender: added, wake: make(chan struct{}, 1)}
				s.tasks.Go(func() { added.lanes[i].run(ctx) })
			}
			s.senders[address] = added
		}
	}
	return s.senders
}

func (d *sender) countNotifications(outcome string, count int) {
	d.service.metrics.notifications.WithLabelValues(d.endpoint.Redacted(), outcome).Add(float64(count))
}

// encodeAlerts returns the JSON of each alert, with fresh annotations.
func (d *sender) encodeAlerts(ctx context.Context, deliveries []delivery) (payloads [][]byte) {
	templates, builder, validUntil := d.service.newExpander(ctx), labels.NewBuilder(labels.EmptyLabels()), time.Now().Add(alertValidity)
	for _, sent := range deliveries {
		generatorURL := strings.TrimSuffix(d.service.externalURL.text, "/") + "/#query?query=" + url.QueryEscape(sent.rule.query)
		for i, annotations := range templates.annotate(sent.rule, sent.alerts, sent.evaluatedAt) {
			current, endsAt := &sent.alerts[i], validUntil
			if current.resolvedAt != 0 {
				endsAt = time.UnixMilli(current.resolvedAt)
			}
			startsAt := time.UnixMilli(min(current.activeAt+sent.rule.For.Milliseconds(), endsAt.UnixMilli()))
			payload, _ := json.Marshal(postableAlert{ // Label sets and valid times always marshal.
				Labels: current.load(builder).Labels(), Annotations: annotations, StartsAt: startsAt.UTC(), EndsAt: endsAt.UTC(), GeneratorURL: generatorURL,
			})
			payloads = append(payloads, payload)
		}
	}
	return payloads
}

// sendDeliveries returns once each alert is accepted, refused or expired, or ctx ends.
func (d *sender) sendDeliveries(ctx context.Context, deliveries []delivery) {
	for payloads := d.encodeAlerts(ctx, deliveries); len(payloads) > 0; {
		body, count := []byte{'['}, 0
		for ; count < len(payloads) && len(body) < maxRequestBytes; count++ {
			body = append(append(body, payloads[count]...), ',')
		}
		body[len(body)-1] = ']'
		d.postWithRetries(ctx, body, count, deliveries[0].expiresAt)
		payloads = payloads[count:]
	}
}

func (d *sender) postWithRetries(ctx context.Context, body []byte, alertCount int, expiresAt time.Time) {
	for time.Now().Before(expiresAt) {
		status, err := d.post(ctx, body)
		if err == nil {
			d.countNotifications("sent", alertCount)
			return
		}
		if ctx.Err() == nil {
			d.logLimiter.Do(func() {
				d.service.config.Logger.Error("Sending alerts failed", "alertmanager", d.endpoint.Redacted(), "alerts", alertCount, "err", err)
			})
		}
		if status == http.StatusBadRequest { // Alertmanager has taken the valid alerts of the request.
			d.countNotifications("refused", alertCount)
			return
		}
		if d.countNotifications("retried", alertCount); !syncutil.Sleep(ctx, retryInterval) {
			return
		}
	}
	d.countNotifications("expired", alertCount)
}

func (d *sender) post(ctx context.Context, body []byte) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, d.endpoint.String(), bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := d.service.httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if reply, _ := io.ReadAll(io.LimitReader(response.Body, 1024)); response.StatusCode/100 != 2 {
		err = fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(reply))
	}
	return response.StatusCode, err
}
