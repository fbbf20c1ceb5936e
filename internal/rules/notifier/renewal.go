package notifier

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/util/strutil"

	"panedb/internal/rules/ruleset"
	"panedb/internal/syncutil"
)

// While the cluster is down, no node can tell which alerts fire, and Alertmanager would resolve them all after
// AlertValidity. So a node that is running renews those that Alertmanager still has, and that nobody has resent.

const (
	renewalInterval = 5 * time.Minute
	// minRenewalAge is how long the watermark must have stalled, and an alert not have been sent.
	// It exceeds the validity of the alerts of a Prometheus with the same rules.
	minRenewalAge = 20 * time.Minute
	// maxRenewalAge ends the renewals of a node that has been left running outside its cluster.
	maxRenewalAge = ruleset.MaxBacklog * time.Millisecond
	// renewalBatchSize keeps a request within the body limit of a proxy.
	renewalBatchSize = 64
)

func (s *sender) runRenewals(ctx context.Context) {
	for syncutil.Sleep(ctx, renewalInterval) {
		if err := s.renewAlerts(ctx); err != nil && ctx.Err() == nil {
			s.notifier.config.Logger.Error("Renewing the firing alerts failed", "alertmanager", s.name, "err", err)
		}
	}
}

// needsRenewals also requires the node's own alert, so that a heartbeat alert that is renewed hides no outage.
func (n *Notifier) needsRenewals() bool {
	outage := n.config.GetOutageDuration()
	return outage >= minRenewalAge && outage < maxRenewalAge
}

// isRenewable reports whether a current rule has sent the alert. A rule without a selector is a dead man's switch, and must expire.
func (n *Notifier) isRenewable(s *ruleset.Set, listed *gettableAlert) bool {
	for name := range n.config.GetExternalLabels() {
		if !listed.Labels.Has(name) {
			return false
		}
	}
	name := listed.Labels.Get(model.AlertNameLabel)
	return slices.ContainsFunc(s.CurrentRules, func(member *ruleset.Rule) bool {
		return !member.IsRecording && member.Name == name && len(member.Selectors) > 0 && strings.HasSuffix(listed.GeneratorURL, n.addTenantParameter(strutil.TableLinkForExpression(member.Query)))
	})
}

func (s *sender) renewAlerts(ctx context.Context) error {
	if !s.notifier.needsRenewals() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewalInterval)
	defer cancel()
	set, now := s.notifier.config.GetRuleSet(), s.notifier.config.GetClusterTime()
	var batch []PostableAlert
	postBatch := func() (err error) {
		if len(batch) > 0 && s.notifier.needsRenewals() { // Once the cluster is back, an evaluator can end an alert of the list.
			body, _ := json.Marshal(batch) // Label sets and decoded times always marshal.
			_, err = s.postBody(ctx, body)
		}
		batch = nil
		return err
	}
	err := s.visitAlerts(ctx, "", func(listed *gettableAlert) error {
		if listed.EndsAt.After(now) && now.Sub(listed.UpdatedAt) >= minRenewalAge && s.notifier.isRenewable(set, listed) {
			listed.EndsAt = now.Add(AlertValidity).UTC()
			batch = append(batch, listed.PostableAlert)
		}
		if len(batch) < renewalBatchSize {
			return nil
		}
		return postBatch()
	})
	return cmp.Or(err, postBatch())
}
