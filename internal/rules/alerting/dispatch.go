package alerting

import (
	"context"
	"time"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/timeline"
	"panedb/internal/serieskey"
)

// incompleteAlertValidity is that of the node's own alert, which nothing resolves if the node stops.
const incompleteAlertValidity = 150 * time.Second

func (s *Service) newNotifier(config Config) *notifier.Notifier {
	return notifier.New(s.Context, notifier.Config{
		AlertmanagerURLs: config.AlertmanagerURLs, ExternalURL: config.ExternalURL, AlertBudget: s.alertBudget, MaxStartDelay: config.MaxStartDelay,
		Tenant: s.Config.Tenant.GetLabelValue(), GetTenantAlertmanagers: config.GetTenantAlertmanagers,
		LimitChanges: s.ledger.changes.bindTenant(s.Config.Tenant), LimitEnds: s.ledger.endBytes.bindTenant(s.Config.Tenant),
		GetSharedAlertmanagers: s.GetAlertmanagerURLs, GetExternalLabels: s.GetExternalLabels,
		GetRuleSet: s.GetRuleSet, GetClock: func() time.Time { return s.GetClock() }, GetClusterTime: s.Config.GetClusterTime,
		GetWatermark: s.progress.getWatermark, NewAnnotator: s.newAnnotator, CheckClaims: s.checkClaims,
		HTTPClient: s.httpClient, Logger: s.Config.Logger, Registerer: s.Config.Registerer,
	})
}

func (s *Service) newAnnotator(ctx context.Context, maxBytes int) notifier.Annotator {
	templates := s.newExpander(ctx)
	templates.maxOutputBytes = min(maxBytes, maxTemplateBytes)
	return templates.annotate
}

// runDispatcher gives alerts to the notifier. It does not wait for evaluations,
// so firing alerts stay alive while those fail or hang.
func (s *Service) runDispatcher(ctx context.Context) {
	ticker := time.NewTicker(notifier.DispatchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.notifier.UpdateStatus()
		case <-s.dispatchRequests:
		}
		now := s.GetClock()
		s.checkFence()
		s.dispatchAlerts(now)
	}
}

func (s *Service) dispatchAlerts(now time.Time) {
	s.incomplete.setExternalLabels(s.notifier.GetExternalLabels())
	s.updateIncompleteAlert(s.describeIncompleteness(now), now)
	s.incomplete.outbox.Release(s.incomplete.outbox.Save(func(*notifier.Log) {})) // It has no saved state.
	s.notifier.Dispatch()
}

func (r *alertRule) setExternalLabels(external notifier.LabelSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outbox.SetExternalLabels(external, func(yield func(notifier.Alert) bool) {
		for alert, start := range r.iterateNotifiedAlerts {
			if !yield(newNotification(alert.Observation, start, 0)) {
				return
			}
		}
	}, r.evaluatedAt)
}

// addChanges requires the mutex.
func (r *alertRule) addChanges(changes []timeline.Change[*alertstore.Identity]) {
	for _, change := range changes {
		r.outbox.AddChange(newNotification(change.Observation, change.FiredAt, change.ResolvedAt))
	}
}

func newNotification(observed timeline.Observation[*alertstore.Identity], firedAt, resolvedAt int64) notifier.Alert {
	return notifier.Alert{
		Key: observed.Key, AlertLabels: observed.Labels.AlertLabels, Value: observed.Value, Histogram: observed.Histogram,
		SeenAt: observed.SeenAt, FiredAt: firedAt, ResolvedAt: resolvedAt,
	}
}

// GetProgress implements notifier.Source. No rule waits for one whose state cannot be read or saved.
func (r *alertRule) GetProgress() notifier.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return notifier.Progress{
		Rule: r.rule, EvaluatedAt: r.evaluatedAt, IsClaimed: r.isClaimed, IsRetired: r.isRetired.Load(),
		IsClaiming:           !r.isClaimed && !r.isRetired.Load() && r.health.Err == nil && r.rule.Until == 0 && (!r.isRestored() || len(r.timeline.ListAlerts()) > 0),
		PrecedesReplacements: r.health.Err == nil && (!r.isRestored() || !r.hasFinalStep || r.outbox.HasUnreleasedChanges()),
	}
}

// ListFiringKeys implements notifier.Source.
func (r *alertRule) ListFiringKeys() (keys []serieskey.Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for alert := range r.iterateNotifiedAlerts {
		keys = append(keys, alert.Key)
	}
	return keys
}

// FindFiringAlerts implements notifier.Source.
func (r *alertRule) FindFiringAlerts(keys []serieskey.Hash) map[serieskey.Hash]notifier.Alert {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := make(map[serieskey.Hash]notifier.Alert, len(keys))
	for _, key := range keys {
		if alert := r.timeline.GetAlert(key); alert != nil && alert.GetNotifiedStart() != 0 {
			found[key] = newNotification(alert.Observation, alert.GetNotifiedStart(), 0)
		}
	}
	return found
}
