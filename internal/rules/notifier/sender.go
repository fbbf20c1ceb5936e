package notifier

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"panedb/internal/retry"
	"panedb/internal/serieskey"
	"panedb/internal/syncutil"
	"panedb/internal/tenant"
)

const (
	// maxRequestAlerts and maxRequestBytes bound a request of several alerts to Alertmanager.
	maxRequestAlerts = 1000
	maxRequestBytes  = 1 << 20
	requestTimeout   = 30 * time.Second
	// shortAnnotationBytes bounds each annotation of an alert that was too large with its full ones.
	shortAnnotationBytes = 1024
	// laneCount is the number of concurrent requests to one Alertmanager.
	laneCount = 4
)

var retryPolicy = retry.Policy{MinDelay: 250 * time.Millisecond, MaxDelay: 2 * time.Second}

// sender delivers notifications to one Alertmanager.
type sender struct {
	notifier *Notifier
	endpoint atomic.Pointer[url.URL]
	// name is endpoint without its password.
	name       string
	stop       context.CancelFunc
	logLimiter rate.Sometimes
	// isFailing reports that the last request got no answer, or one that asks for a retry.
	isFailing    atomic.Bool
	lanes        [laneCount]lane
	promptChecks promptChecks
	// checkedStarts holds the TimeShift.StartsAt of the firings that extendRepeatedFirings has checked. Only that uses it.
	checkedStarts map[serieskey.Hash]int64
}

func (n *Notifier) startSender(endpoint *url.URL) *sender {
	ctx, stop := context.WithCancel(n.ctx)
	s := &sender{notifier: n, name: endpoint.Redacted(), stop: stop, logLimiter: rate.Sometimes{Interval: ResendInterval}, checkedStarts: map[serieskey.Hash]int64{}}
	s.endpoint.Store(endpoint)
	for i := range s.lanes {
		s.lanes[i] = lane{sender: s, wake: make(chan struct{}, 1)}
		n.tasks.Go(func() { s.lanes[i].run(ctx) })
	}
	n.tasks.Go(func() { s.runAbandonedAlertChecks(ctx) })
	n.tasks.Go(func() { s.runEndChecks(ctx) })
	n.tasks.Go(func() { s.runInhibitionChecks(ctx) })
	return s
}

// enqueue gives each alert name one lane, so that the notifications of equal alerts stay in order.
func (s *sender) enqueue(pending *delivery) {
	if target := &s.lanes[xxh3.HashString(pending.outbox.config.AlertName)%laneCount]; target.enqueue(pending) {
		syncutil.Signal(target.wake)
	}
}

func (s *sender) countNotifications(outcome string, count int) {
	s.notifier.notifications.WithLabelValues(s.name, outcome).Add(float64(count))
}

// mayBeTooLarge reports a refusal that can be due to the size of a request or of an annotation.
func mayBeTooLarge(status int) bool {
	return status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity
}

// sendBatch posts the first alerts of batch, and returns an error if the next request should wait. No reply says
// which alerts it refuses, so a refused request is repeated in smaller parts, and only an alert that is refused alone is dropped.
func (s *sender) sendBatch(ctx context.Context, batch []notification) error {
	posted, status, err := s.postAlerts(ctx, batch, math.MaxInt)
	if len(posted) == 1 && mayBeTooLarge(status) {
		posted, status, err = s.postAlerts(ctx, posted, shortAnnotationBytes)
	}
	isRefused := status == http.StatusBadRequest && (len(posted) > 1 || !s.refusesEveryRequest(ctx)) || mayBeTooLarge(status)
	if len(posted) == 0 || ctx.Err() != nil {
		return nil
	}
	s.isFailing.Store(err != nil && !isRefused)
	switch {
	case err == nil:
		s.acknowledgeAlerts(posted, "sent")
		if first := posted[0].delivery; len(batch) < first.alertLimit || 2*first.alertLimit >= maxRequestAlerts {
			first.alertLimit = 0
		} else {
			first.alertLimit *= 2
		}
	case isRefused && len(posted) == 1:
		s.logError("Alertmanager refused an alert", "rule", posted[0].rule.String(), "err", err)
		s.acknowledgeAlerts(posted, "refused")
	case isRefused:
		s.prepareRetry(posted, err)
	default:
		s.logError("Sending alerts failed", "alerts", len(posted), "err", err)
		s.prepareRetry(posted, err)
		return err
	}
	return nil
}

// refusesEveryRequest reports that a request without alerts gets status 400 too. A server that
// expects TLS, or a proxy that rejects a header, answers every request with 400, which says nothing of an alert.
func (s *sender) refusesEveryRequest(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := s.sendRequest(ctx, http.MethodGet, s.endpoint.Load().ResolveReference(&url.URL{Path: "status"}), nil)
	if err != nil {
		return false // A proxy may pass only POST.
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxStatusBytes)) // This only keeps the connection reusable.
	return response.StatusCode == http.StatusBadRequest
}

func (s *sender) logError(message string, attributes ...any) {
	s.logLimiter.Do(func() { s.notifier.config.Logger.With("alertmanager", s.name).Error(message, attributes...) })
}

func (s *sender) acknowledgeAlerts(posted []notification, outcome string) {
	s.countNotifications(outcome, len(posted))
	if slices.ContainsFunc(posted, func(sent notification) bool { return sent.isChange() && !sent.isEnd() }) {
		s.promptChecks.extend(posted[0].sentAt)
	}
	for i := range posted {
		posted[i].delivery.acknowledge(&posted[i])
	}
}

// prepareRetry separates the rules of a failed request, and halves their next ones, unless no byte was sent.
func (s *sender) prepareRetry(posted []notification, err error) {
	s.countNotifications("retried", len(posted))
	if failure, isNetwork := errors.AsType[*net.OpError](err); isNetwork && failure.Op == "dial" {
		return
	}
	for i := range posted {
		posted[i].delivery.alertLimit = max(1, len(posted)/2)
	}
}

// postAlerts posts a prefix of batch. That is empty if the evaluator of one of its rules has been retired.
func (s *sender) postAlerts(ctx context.Context, batch []notification, maxAnnotationBytes int) (posted []notification, status int, err error) {
	body, count := s.notifier.encodeRequest(ctx, batch, maxAnnotationBytes)
	var sources []Source
	for i := range count {
		if i == 0 || batch[i].delivery != batch[i-1].delivery {
			sources = append(sources, batch[i].delivery.outbox.config.Source)
		}
	}
	s.notifier.config.CheckClaims(ctx, sources)
	if slices.ContainsFunc(sources, func(source Source) bool { return source.GetProgress().IsRetired }) {
		return nil, 0, nil
	}
	status, err = s.postBody(ctx, body)
	return batch[:count], status, err
}

// sendRequest takes a JSON body, or nil.
func (s *sender) sendRequest(ctx context.Context, method string, target *url.URL, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, target.String(), body)
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if config := &s.notifier.config; config.Tenant != "" || config.GetTenantAlertmanagers != nil && len(config.GetTenantAlertmanagers()) > 0 {
		request.Header.Set(tenant.Header, cmp.Or(config.Tenant, tenant.Anonymous.String()))
	}
	return s.notifier.config.HTTPClient.Do(request)
}

func (s *sender) postBody(ctx context.Context, body []byte) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := s.sendRequest(ctx, http.MethodPost, s.endpoint.Load(), bytes.NewReader(body))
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
