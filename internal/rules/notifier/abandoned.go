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

// A firing alert is valid for OutageValidity, since no node can resend it while the cluster is down. An alert that no
// evaluator knows, such as one of a cluster that this one replaces, would fire for as long. So a node that has seen
// the cluster work for AlertValidity ends the alerts of its rules that nobody has sent in that time.

// abandonedBatchSize keeps a request within the body limit of a proxy.
const abandonedBatchSize = 64

// workingSpan is the time in which a node has seen every evaluator able to resend its alerts.
type workingSpan struct {
	since, observedAt time.Time
	watermark         int64
}

func (s *sender) runAbandonedAlertChecks(ctx context.Context) {
	var working workingSpan
	for syncutil.Sleep(ctx, ResendInterval) {
		if err := s.checkAbandonedAlerts(ctx, &working); err != nil { // A receiver that is no Alertmanager lists nothing.
			s.notifier.config.Logger.Debug("Ending the abandoned alerts failed", "alertmanager", s.name, "err", err)
		}
	}
}

// checkAbandonedAlerts must be called every ResendInterval. It ends the abandoned alerts each time that working reaches AlertValidity.
func (s *sender) checkAbandonedAlerts(ctx context.Context, working *workingSpan) error {
	now, watermark := s.notifier.config.GetClusterTime(), s.notifier.config.GetWatermark()
	if wasPaused := now.Sub(working.observedAt) > 2*ResendInterval; wasPaused || watermark == working.watermark || s.isFailing.Load() {
		working.since = now
	}
	if working.observedAt, working.watermark = now, watermark; now.Sub(working.since) < AlertValidity {
		return nil
	}
	working.since = now
	return s.endAbandonedAlerts(ctx, now)
}

// isOwnAlert reports whether a current rule, with the cluster's external labels, can have sent the alert.
func (n *Notifier) isOwnAlert(s *ruleset.Set, listed *gettableAlert) bool {
	for name, value := range n.config.GetExternalLabels() {
		if listed.Labels.Get(name) != value {
			return false
		}
	}
	name := listed.Labels.Get(model.AlertNameLabel)
	return slices.ContainsFunc(s.CurrentRules, func(member *ruleset.Rule) bool {
		return !member.IsRecording && member.Name == name && strings.HasSuffix(listed.GeneratorURL, n.addTenantParameter(strutil.TableLinkForExpression(member.Query)))
	})
}

func (s *sender) endAbandonedAlerts(ctx context.Context, now time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, ResendInterval)
	defer cancel()
	set := s.notifier.config.GetRuleSet()
	var batch []PostableAlert
	postBatch := func() (err error) {
		if len(batch) > 0 {
			body, _ := json.Marshal(batch) // Label sets and decoded times always marshal.
			_, err = s.postBody(ctx, body)
		}
		batch = nil
		return err
	}
	err := s.visitAlerts(ctx, "", func(listed *gettableAlert) error {
		expiresAt := listed.EndsAt.Add(AlertValidity - OutageValidity) // That is on the sender's clock, and UpdatedAt on Alertmanager's.
		if expiresAt.Before(now) && now.Sub(listed.UpdatedAt) > AlertValidity && s.notifier.isOwnAlert(set, listed) {
			listed.EndsAt = now.Add(-ResendInterval).UTC()
			batch = append(batch, listed.PostableAlert)
		}
		if len(batch) < abandonedBatchSize {
			return nil
		}
		return postBatch()
	})
	return cmp.Or(err, postBatch())
}
