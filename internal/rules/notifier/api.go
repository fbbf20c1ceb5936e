package notifier

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"

	"panedb/internal/rules/ruleset"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/strutil"
)

const (
	// AlertValidity is how long an alert keeps firing without a resend while the cluster works. It is
	// also the validity of the alert of a rule without a selector, which is a dead man's switch.
	AlertValidity = time.Hour
	// OutageValidity is the validity of the other alerts. It is the longest outage whose steps a rule catches up.
	OutageValidity = ruleset.MaxBacklog * time.Millisecond
)

func getValidity(rule *ruleset.Rule) time.Duration {
	if len(rule.Selectors) == 0 {
		return AlertValidity
	}
	return OutageValidity
}

// PostableAlert is an alert of Alertmanager's API version 2.
type PostableAlert struct {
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

// AlertsPath is the path of Alertmanager's alerts.
const AlertsPath = "/api/v2/alerts"

// parseEndpoint accepts an address with or without AlertsPath.
func parseEndpoint(address string) (*url.URL, error) {
	endpoint, err := ParseHTTPURL(address)
	if err == nil {
		endpoint.Path = strings.TrimSuffix(strings.TrimSuffix(endpoint.Path, "/"), AlertsPath) + AlertsPath
	}
	return endpoint, err
}

// getTrueTime is Rule.GetReportedTime without the part of QueryOffset that exceeds watermark, since Alertmanager
// takes an alert as firing until its endsAt. The end of a removed rule is no step of its revisions.
func getTrueTime(rule *ruleset.Rule, stepTime, watermark int64) int64 {
	return min(rule.GetReportedTime(stepTime).UnixMilli(), max(stepTime, watermark))
}

// buildLink takes a path with an optional query or fragment.
func (n *Notifier) buildLink(path string) string {
	return strings.TrimSuffix(n.config.ExternalURL, "/") + n.addTenantParameter(path)
}

func (n *Notifier) addTenantParameter(path string) string {
	if parsed, err := url.Parse(path); err == nil && n.config.Tenant != "" {
		parsed.RawQuery = strings.TrimPrefix(parsed.RawQuery+"&tenant="+url.QueryEscape(n.config.Tenant), "&")
		path = parsed.String()
	}
	return path
}

// encodeRequest returns the JSON of the first count alerts of batch: as many as fit maxRequestBytes, and at least one.
func (n *Notifier) encodeRequest(ctx context.Context, batch []notification, maxAnnotationBytes int) (body []byte, count int) {
	annotate, builder := n.config.NewAnnotator(ctx, maxAnnotationBytes), labels.NewBuilder(labels.EmptyLabels())
	link, now, watermark := "", n.config.GetClusterTime().UnixMilli(), n.config.GetWatermark()
	for body = []byte{'['}; count < len(batch); count++ {
		sent := &batch[count]
		config := &sent.delivery.outbox.config
		if count == 0 || sent.rule != batch[count-1].rule {
			link = n.buildLink(cmp.Or(config.LinkPath, strutil.TableLinkForExpression(sent.rule.Query)))
		}
		trueTimes := firingTimes{startsAt: getTrueTime(sent.rule, sent.FiredAt, watermark)}
		if sent.isEnd() {
			trueTimes.endsAt = getTrueTime(sent.rule, max(sent.ResolvedAt, sent.FiredAt), watermark)
		}
		if sent.sentAt = now; !sent.hasShift {
			previousStart := cmp.Or(sent.shift.StartsAt, getTrueTime(sent.rule, sent.superseded.startsAt, watermark))
			sent.shift, sent.hasShift = sent.shift.addChange(trueTimes, now, n.config.MaxStartDelay.Milliseconds()), true
			if sent.superseded != (firingTimes{}) && sent.shift.StartsAt != 0 {
				sent.shift.superseded = firingTimes{previousStart, previousStart + sent.superseded.endsAt - sent.superseded.startsAt}
			}
		}
		times := sent.shift.getPostedTimes(trueTimes, sent.isChange())
		posted := PostableAlert{
			Labels: sent.buildWithExternal(builder, sent.External), Annotations: sent.shift.addTrueTimes(annotate(sent.rule, &sent.Alert), trueTimes, times),
			StartsAt: time.UnixMilli(times.startsAt).UTC(), EndsAt: time.UnixMilli(cmp.Or(times.endsAt, now+cmp.Or(config.Validity, getValidity(sent.rule)).Milliseconds())).UTC(), GeneratorURL: link,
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
