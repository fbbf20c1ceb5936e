package alerting

import (
	"cmp"
	"context"
	"time"

	"panedb/internal/rules/notifier"
	"panedb/internal/serieskey"
)

// incompleteAlertValidity is that of the node's own alert, which nothing resolves if the node stops.
const incompleteAlertValidity = 150 * time.Second

func (s *Service) newNotifier(config Config) *notifier.Notifier {
	return notifier.New(s.Context, notifier.Config{
		AlertmanagerURLs: config.AlertmanagerURLs, ExternalURL: config.ExternalURL, AlertBudget: s.alertBudget, MaxStartDelay: config.MaxStartDelay,
		GetRuleSet: s.GetRuleSet, GetClock: func() time.Time { return s.GetClock() }, GetClusterTime: s.Config.GetClusterTime,
		GetWatermark: s.progress.getWatermark, GetOutageDuration: s.getOutageDuration, NewAnnotator: s.newAnnotator, CheckClaims: s.checkClaims,
		HTTPClient: s.httpClient, Logger: s.Config.Logger, Registerer: s.Config.Registerer,
	})
}

func (s *Service) newAnnotator(ctx context.Context, maxBytes int) notifier.Annotator {
	templates := s.newExpander(ctx)
	templates.maxOutputBytes = min(maxBytes, maxTemplateBytes)
	return templates.annotate
}

// getOutageDuration returns how long the watermark has stalled, or 0 unless the node's own alert fires.
func (s *Service) getOutageDuration() time.Duration {
	if len(s.incomplete.ListFiringKeys()) == 0 {
		return 0
	}
	s.progress.mutex.Lock()
	defer s.progress.mutex.Unlock()
	return s.GetClock().Sub(s.progress.advancedAt)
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

func (r *alertRule) setExternalLabels(external labelSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasLegacyState() {
		return
	}
	r.outbox.SetExternalLabels(external, func(yield func(notifier.Alert) bool) {
		for _, current := range r.active {
			if current.state == StateFiring && !yield(current.getFiring()) {
				return
			}
		}
	}, r.evaluatedAt)
}

// addChange requires the mutex.
func (r *alertRule) addChange(changed alert) {
	if r.hasLegacyState() {
		r.legacyChanges = append(r.legacyChanges, changed)
	} else {
		r.outbox.AddChange(changed.getFiring())
	}
}

func (a *alert) getFiring() notifier.Alert {
	return notifier.Alert{
		Key: a.key, AlertLabels: a.alertLabels, Value: a.value, Histogram: a.histogram,
		SeenAt: cmp.Or(a.seenAt, a.firedAt, a.activeAt), FiredAt: a.firedAt, ResolvedAt: a.resolvedAt,
	}
}

// GetProgress implements notifier.Source. No rule waits for one whose state cannot be read or saved.
func (r *alertRule) GetProgress() notifier.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return notifier.Progress{
		Rule: r.rule, EvaluatedAt: r.evaluatedAt, IsClaimed: r.isClaimed, IsRetired: r.isRetired.Load(),
		PrecedesReplacements: r.health.Err == nil && (!r.isRestored || r.hasLegacyState() || r.rule.Until == 0 || len(r.active) > 0 || r.outbox.HasUnreleasedChanges()),
	}
}

// ListFiringKeys implements notifier.Source.
func (r *alertRule) ListFiringKeys() (keys []serieskey.Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, current := range r.active {
		if current.state == StateFiring {
			keys = append(keys, key)
		}
	}
	return keys
}

// FindFiringAlerts implements notifier.Source.
func (r *alertRule) FindFiringAlerts(keys []serieskey.Hash) map[serieskey.Hash]notifier.Alert {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := make(map[serieskey.Hash]notifier.Alert, len(keys))
	for _, key := range keys {
		if current := r.active[key]; current != nil && current.state == StateFiring {
			found[key] = current.getFiring()
		}
	}
	return found
}
