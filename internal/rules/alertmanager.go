package rules

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/strutil"
	"golang.org/x/time/rate"

	"panedb/internal/retry"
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

// payload is the JSON of one alert of a rule.
type payload struct {
	state *alertRule
	json  []byte
}

// getReportedTime returns the time that Prometheus would report for the step at stepTime.
func (r *rule) getReportedTime(stepTime int64) time.Time {
	return time.UnixMilli(stepTime).Add(r.QueryOffset).UTC()
}

// encodeAlerts returns the JSON of each alert, with fresh annotations.
func (d *sender) encodeAlerts(ctx context.Context, deliveries []delivery) (payloads []payload) {
	templates, builder, validUntil := d.service.newExpander(ctx), labels.NewBuilder(labels.EmptyLabels()), time.Now().Add(alertValidity).UTC()
	for _, sent := range deliveries {
		generatorURL := strings.TrimSuffix(d.service.externalURL.text, "/") + strutil.TableLinkForExpression(sent.rule.query)
		for i, annotations := range templates.annotate(sent.rule, sent.alerts, sent.evaluatedAt) {
			current := &sent.alerts[i]
			current.load(builder)
			for name, value := range templates.externalLabels {
				if builder.Get(name) == "" {
					builder.Set(name, value)
				}
			}
			posted := postableAlert{builder.Labels(), annotations, sent.rule.getReportedTime(current.firedAt), validUntil, generatorURL}
			if current.resolvedAt != 0 {
				posted.EndsAt = sent.rule.getReportedTime(max(current.resolvedAt, current.firedAt))
			} else if sent.state == d.service.incomplete {
				posted.EndsAt = validUntil.Add(incompleteAlertValidity - alertValidity)
			}
			encoded, _ := json.Marshal(posted) // Label sets and valid times always marshal.
			payloads = append(payloads, payload{sent.state, encoded})
		}
	}
	return payloads
}

// sendDeliveries returns once each alert is accepted, refused, expired or fenced, or ctx ends.
func (d *sender) sendDeliveries(ctx context.Context, deliveries []delivery) {
	for payloads := d.encodeAlerts(ctx, deliveries); len(payloads) > 0; {
		count := 0
		for size := 0; count < len(payloads) && size < maxRequestBytes; count++ {
			size += len(payloads[count].json)
		}
		d.postWithRetries(ctx, payloads[:count], deliveries[0].expiresAt)
		payloads = payloads[count:]
	}
}

func (d *sender) postWithRetries(ctx context.Context, payloads []payload, expiresAt time.Time) {
	ctx, cancel := context.WithDeadline(ctx, expiresAt)
	defer cancel()
	outcome := "expired"
	err := retryPolicy.Run(ctx, func() error {
		d.service.checkFence()
		payloads = slices.DeleteFunc(payloads, func(queued payload) bool { return queued.state.isRetired.Load() })
		if len(payloads) == 0 {
			return nil
		}
		body := []byte{'['}
		for _, queued := range payloads {
			body = append(append(body, queued.json...), ',')
		}
		body[len(body)-1] = ']'
		status, err := d.post(ctx, body)
		if err == nil || ctx.Err() != nil {
			return err
		}
		d.logLimiter.Do(func() {
			d.service.config.Logger.Error("Sending alerts failed", "alertmanager", d.endpoint.Redacted(), "alerts", len(payloads), "err", err)
		})
		if status == http.StatusBadRequest { // Alertmanager has taken the valid alerts of the request.
			outcome = "refused"
			return retry.MarkPermanent(err)
		}
		d.countNotifications("retried", len(payloads))
		return err
	})
	if err == nil {
		outcome = "sent"
	}
	d.countNotifications(outcome, len(payloads))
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
	reply, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(reply))
	}
	return response.StatusCode, err
}
