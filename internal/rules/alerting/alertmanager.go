package alerting

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/strutil"
	"golang.org/x/time/rate"

	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

const (
	alertsPath = "/api/v2/alerts"
	// maxRequestAlerts and maxRequestBytes bound a request of several alerts to Alertmanager.
	maxRequestAlerts = 1000
	maxRequestBytes  = 1 << 20
	requestTimeout   = 30 * time.Second
	// shortAnnotationBytes bounds each annotation of an alert that was refused with its full ones.
	shortAnnotationBytes = 1024
)

// sender delivers notifications to one Alertmanager, and retries until they expire.
type sender struct {
	service  *Service
	endpoint *url.URL
	// name is endpoint without its password.
	name       string
	stop       context.CancelFunc
	logLimiter rate.Sometimes
	// isFailing reports that the last request got no answer, or one that asks for a retry.
	isFailing atomic.Bool
	// Each alert name takes one lane, so the notifications of an alert stay in order, and the starts of a step are
	// in one request. Alertmanager notifies a group at its first late start, with the alerts that it has by then.
	lanes [notifier.LaneCount]lane
}

func (s *Service) newSender(endpoint *url.URL) *sender {
	created := &sender{service: s, endpoint: endpoint, name: endpoint.Redacted(), logLimiter: rate.Sometimes{Interval: resendInterval}}
	for i := range created.lanes {
		created.lanes[i] = lane{sender: created, wake: make(chan struct{}, 1), alertLimit: maxRequestAlerts, recentStarts: map[serieskey.Hash]time.Time{}}
	}
	return created
}

// getSenders returns one running sender for each configured Alertmanager, by name. A
// node without --alertmanager-url uses those of the node that loaded the rules.
func (s *Service) getSenders() map[string]*sender {
	addresses := s.alertmanagerURLs
	if len(addresses) == 0 {
		addresses = s.GetRuleSet().AlertmanagerURLs
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := strings.Join(addresses, " ")
	if key == s.sendersKey {
		return s.senders
	}
	for _, previous := range s.senders {
		previous.stop() // Its successor continues from the cursors in the rules' outboxes.
		s.metrics.queuedNotifications.DeleteLabelValues(previous.name)
	}
	s.senders, s.sendersKey = map[string]*sender{}, key
	for _, address := range addresses {
		endpoint, err := notifier.ParseHTTPURL(address)
		if err != nil {
			continue
		}
		endpoint.Path = strings.TrimSuffix(strings.TrimSuffix(endpoint.Path, "/"), alertsPath) + alertsPath
		if added := s.newSender(endpoint); s.senders[added.name] == nil {
			ctx, stop := context.WithCancel(s.Context)
			s.senders[added.name], added.stop = added, stop
			for i := range added.lanes {
				s.Tasks.Go(func() { added.lanes[i].run(ctx) })
			}
			s.Tasks.Go(func() { added.runRenewals(ctx) })
		}
	}
	return s.senders
}

func (d *sender) countNotifications(outcome string, count int) {
	d.service.metrics.notifications.WithLabelValues(d.name, outcome).Add(float64(count))
}

// getPostedTime is GetReportedTime without the part of QueryOffset that exceeds watermark, since Alertmanager takes an alert as firing
// until its endsAt. The end of a removed rule is no step of its revisions.
func getPostedTime(r *ruleset.Rule, stepTime, watermark int64) time.Time {
	return time.UnixMilli(min(r.GetReportedTime(stepTime).UnixMilli(), max(stepTime, watermark))).UTC()
}

// loadWithExternal resets builder to the labels by which Alertmanager knows an alert.
func (l alertLabels) loadWithExternal(builder *labels.Builder, external labelSet) *labels.Builder {
	l.load(builder)
	external.Value().Range(func(label labels.Label) {
		if builder.Get(label.Name) == "" {
			builder.Set(label.Name, label.Value)
		}
	})
	return builder
}

// formatGeneratorURL links the node's own alert to the UI's list of rules, which has the cause. No stored series has it.
func (s *Service) formatGeneratorURL(sent *notification) string {
	base := strings.TrimSuffix(s.externalURL.text, "/")
	if sent.state == s.incomplete {
		return base + "/#alerts"
	}
	return base + strutil.TableLinkForExpression(sent.rule.Query)
}

// encodeRequest returns the JSON of the first count alerts of batch: as many as fit maxRequestBytes, and at least one.
func (d *sender) encodeRequest(ctx context.Context, batch []notification, maxAnnotationBytes int) (body []byte, count int) {
	templates, builder, validUntil := d.service.newExpander(ctx), labels.NewBuilder(labels.EmptyLabels()), d.service.Config.GetClusterTime().Add(notifier.AlertValidity).UTC()
	templates.maxOutputBytes = maxAnnotationBytes
	generatorURL, watermark := "", d.service.progress.getWatermark()
	for body = []byte{'['}; count < len(batch); count++ {
		sent := &batch[count]
		if count == 0 || sent.rule != batch[count-1].rule {
			generatorURL = d.service.formatGeneratorURL(sent)
		}
		posted := notifier.PostableAlert{
			Labels: sent.loadWithExternal(builder, sent.external).Labels(), Annotations: templates.annotate(sent.rule, &sent.alert),
			StartsAt: getPostedTime(sent.rule, sent.firedAt, watermark), EndsAt: validUntil, GeneratorURL: generatorURL,
		}
		if sent.resolvedAt != 0 {
			posted.EndsAt = getPostedTime(sent.rule, max(sent.resolvedAt, sent.firedAt), watermark)
		} else if sent.state == d.service.incomplete {
			posted.EndsAt = validUntil.Add(incompleteAlertValidity - notifier.AlertValidity)
		}
		encoded, _ := json.Marshal(posted) // Label sets and valid times always marshal.
		if count > 0 && len(body)+len(encoded)+1 > maxRequestBytes {
			break
		}
		body = append(append(body, encoded...), ',')
	}
	body[len(body)-1] = ']'
	return body, count
}

// isContentRefused reports a refusal of a whole request that can be due to its size or to one of its alerts.
func isContentRefused(status int) bool {
	return status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity
}

// sendRequest posts the first alerts of batch. It returns how many of them were accepted or
// refused for good, and an error if the next request should wait.
func (d *lane) sendRequest(ctx context.Context, batch []notification) (finishedCount int, err error) {
	if len(batch) == 0 {
		return 0, nil
	}
	count, status, err := d.postAlerts(ctx, batch, maxTemplateBytes)
	if count == 1 && isContentRefused(status) {
		count, status, err = d.postAlerts(ctx, batch[:1], shortAnnotationBytes)
	}
	if count == 0 || ctx.Err() != nil {
		return 0, nil
	}
	// With status 400, Alertmanager has taken the valid alerts of the request.
	isRefused := status == http.StatusBadRequest || count == 1 && isContentRefused(status)
	d.isFailing.Store(err != nil && !isRefused && !isContentRefused(status))
	if err == nil {
		d.alertLimit = min(max(d.alertLimit, 2*count), maxRequestAlerts)
		d.countNotifications("sent", count)
		return count, nil
	}
	d.logLimiter.Do(func() {
		d.service.Config.Logger.Error("Sending alerts failed", "alertmanager", d.name, "alerts", count, "err", err)
	})
	if isRefused {
		d.countNotifications("refused", count)
		return count, nil
	}
	if failure, isNetwork := errors.AsType[*net.OpError](err); !isNetwork || failure.Op != "dial" { // Otherwise no byte was sent.
		d.alertLimit = max(1, count/2)
	}
	d.countNotifications("retried", count)
	if isContentRefused(status) {
		return 0, nil
	}
	return 0, err
}

// postAlerts posts the first count alerts of batch. count is 0 if the rule of one of them was retired meanwhile.
func (d *sender) postAlerts(ctx context.Context, batch []notification, maxAnnotationBytes int) (count, status int, err error) {
	body, count := d.encodeRequest(ctx, batch, maxAnnotationBytes)
	states := map[*alertRule]bool{}
	for i := range count {
		states[batch[i].state] = true
	}
	d.service.checkClaims(ctx, maps.Keys(states))
	if slices.ContainsFunc(batch[:count], func(sent notification) bool { return sent.state.isRetired.Load() }) {
		return 0, 0, nil
	}
	status, err = d.post(ctx, body)
	return count, status, err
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
