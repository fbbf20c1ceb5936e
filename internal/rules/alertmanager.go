package rules

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/serieskey"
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

// priority keeps a change from waiting behind the resends of a large fleet.
type priority uint8

const (
	priorityChange priority = iota
	priorityResend
	priorityCount
)

// postableAlert is an alert of Alertmanager's API version 2.
type postableAlert struct {
	Labels       labels.Labels `json:"labels"`
	Annotations  labels.Labels `json:"annotations"`
	StartsAt     time.Time     `json:"startsAt"`
	EndsAt       time.Time     `json:"endsAt"`
	GeneratorURL string        `json:"generatorURL,omitempty"`
}

// notification is an encoded postableAlert.
type notification struct {
	key       serieskey.Hash
	priority  priority
	payload   []byte
	expiresAt time.Time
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
	service  *Service
	endpoint *url.URL
	stop     context.CancelFunc
	// An alert always takes the same lane, so its notifications stay in order.
	lanes [laneCount]lane
}

// lane is a queue with one request in flight. It holds only the newest
// notification of each alert, so it is bounded by the alerts of the last
// alertValidity, and drops none for space.
type lane struct {
	*sender
	wake chan struct{}

	mutex  sync.Mutex
	queued map[serieskey.Hash]notification
	// order holds the keys of queued, oldest first, and some that have left it.
	order [priorityCount][]serieskey.Hash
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
			added := &sender{service: s, endpoint: base, stop: stop}
			for i := range added.lanes {
				added.lanes[i] = lane{sender: added, wake: make(chan struct{}, 1), queued: map[serieskey.Hash]notification{}}
				s.tasks.Go(func() { added.lanes[i].run(ctx) })
			}
			s.senders[address] = added
		}
	}
	return s.senders
}

func (d *sender) enqueue(notifications []notification) {
	for i := range d.lanes {
		target := &d.lanes[i]
		target.updateQueue(func() {
			for _, added := range notifications {
				if added.key.Lo%laneCount == uint64(i) {
					target.put(added)
				}
			}
		})
		syncutil.Signal(target.wake)
	}
}

// updateQueue calls update under the mutex, and keeps the gauge current.
func (d *lane) updateQueue(update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	before := len(d.queued)
	update()
	d.service.metrics.queuedNotifications.WithLabelValues(d.endpoint.Redacted()).Add(float64(len(d.queued) - before))
}

func (d *lane) put(added notification) {
	if previous, found := d.queued[added.key]; found && previous.priority <= added.priority {
		added.priority = previous.priority
	} else {
		d.order[added.priority] = append(d.order[added.priority], added.key)
	}
	d.queued[added.key] = added
}

// requeue puts unsent notifications at the end of the queue, unless newer ones are in it.
func (d *lane) requeue(notifications []notification) {
	d.updateQueue(func() {
		for _, unsent := range notifications {
			if _, found := d.queued[unsent.key]; !found {
				unsent.priority = priorityResend
				d.put(unsent)
			}
		}
	})
}

// takeBatch removes the notifications of one request from the queue.
func (d *lane) takeBatch(now time.Time) (batch []notification) {
	d.updateQueue(func() {
		size := 0
		for priority, keys := range d.order {
			for ; len(keys) > 0 && len(batch) < maxRequestAlerts && size < maxRequestBytes; keys = keys[1:] {
				next, found := d.queued[keys[0]]
				if delete(d.queued, keys[0]); found && now.After(next.expiresAt) {
					d.countNotifications("expired", 1)
				} else if found {
					batch, size = append(batch, next), size+len(next.payload)
				}
			}
			d.order[priority] = keys
		}
	})
	return batch
}

func (d *sender) countNotifications(outcome string, count int) {
	d.service.metrics.notifications.WithLabelValues(d.endpoint.Redacted(), outcome).Add(float64(count))
}

func (d *lane) run(ctx context.Context) {
	var loggedAt time.Time
	for ctx.Err() == nil {
		batch := d.takeBatch(time.Now())
		if len(batch) == 0 {
			select {
			case <-ctx.Done():
			case <-d.wake:
			}
			continue
		}
		status, err := d.post(ctx, batch)
		if err != nil && ctx.Err() == nil && time.Since(loggedAt) > resendInterval {
			loggedAt = time.Now()
			d.service.config.Logger.Error("Sending alerts failed", "alertmanager", d.endpoint.Redacted(), "alerts", len(batch), "err", err)
		}
		switch {
		case err == nil:
			d.countNotifications("sent", len(batch))
		case status == http.StatusBadRequest:
			// Alertmanager has taken the valid alerts of the request.
			d.countNotifications("refused", len(batch))
		default:
			d.countNotifications("retried", len(batch))
			d.requeue(batch)
			syncutil.Sleep(ctx, retryInterval) // The loop tests ctx.
		}
	}
}

func (d *sender) post(ctx context.Context, batch []notification) (status int, err error) {
	body := []byte{'['}
	for _, member := range batch {
		body = append(append(body, member.payload...), ',')
	}
	body[len(body)-1] = ']'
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
