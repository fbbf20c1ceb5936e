package rules

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/serieskey"
)

const (
	// resendInterval is how often a firing alert is sent again.
	resendInterval = time.Minute
	// alertValidity is how long Alertmanager keeps an alert firing without a
	// resend. An outage of the cluster that is shorter resolves no alert.
	alertValidity = time.Hour
	// incompleteAlertValidity is that of the node's own alert, which nothing resolves if the node stops.
	incompleteAlertValidity = 150 * time.Second
	// resolvedResendPeriod is how long the end of an alert is sent again, in milliseconds
	// of event time, so that a restart of Alertmanager loses no resolved notification.
	resolvedResendPeriod = 900_000
	// dispatchInterval is how often resends and the node's health are checked.
	dispatchInterval = 5 * time.Second
)

// runDispatcher gives alerts to the senders. It does not wait for evaluations,
// so firing alerts stay alive while those fail or hang.
func (s *Service) runDispatcher(ctx context.Context) {
	ticker := time.NewTicker(dispatchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.dispatchRequests:
		}
		now := s.getClock()
		s.checkFence()
		s.dispatchAlerts(now)
	}
}

func (s *Service) dispatchAlerts(now time.Time) {
	s.updateIncompleteAlert(s.describeIncompleteness(now), now)
	senders := s.getSenders()
	for _, state := range append(slices.Collect(maps.Values(*s.alertRules.Load())), s.incomplete) {
		state.dispatch(senders, now)
	}
}

// dispatch gives the senders the rule's changes, and the resends that are due.
// It does so under the mutex, which keeps the changes of concurrent calls in order.
func (r *alertRule) dispatch(senders map[string]*sender, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRetired.Load() || !r.isRestored {
		return
	} else if r.evaluatedAt < r.restoredAt && now.Before(r.resendAt) {
		return // The restored alerts have no values yet.
	}
	changes := r.takeChanges()
	var resends []serieskey.Hash
	if r.takeResendTurn(now) && len(senders) > 0 {
		resends = r.listResends(changes)
	}
	for _, target := range senders {
		target.enqueue(r, changes, resends)
	}
}

// takeChanges requires the mutex.
func (r *alertRule) takeChanges() (changes []alert) {
	for _, change := range r.changes {
		delete(r.recentEnds, change.key)
		if change.resolvedAt != 0 {
			r.recentEnds[change.key] = new(change)
		}
	}
	changes, r.changes = r.changes, nil
	return changes
}

// takeResendTurn returns true once in each resendInterval. It requires the mutex.
func (r *alertRule) takeResendTurn(now time.Time) bool {
	switch {
	case now.Before(r.resendAt):
		return false
	case r.resendAt.IsZero():
		r.resendAt = now.Add(drawFirstResendDelay())
	default:
		r.resendAt = now.Add(resendInterval)
	}
	maps.DeleteFunc(r.recentEnds, func(_ serieskey.Hash, ended *alert) bool {
		return r.evaluatedAt-ended.resolvedAt > resolvedResendPeriod
	})
	return true
}

// listResends returns the alerts that are firing or have recently ended, except those
// among changes. It requires the mutex.
func (r *alertRule) listResends(changes []alert) (keys []serieskey.Hash) {
	for key, current := range r.active {
		if current.state == stateFiring {
			keys = append(keys, key)
		}
	}
	keys = slices.AppendSeq(keys, maps.Keys(r.recentEnds))
	isChanged := make(map[serieskey.Hash]bool, len(changes))
	for _, change := range changes {
		isChanged[change.key] = true
	}
	return slices.DeleteFunc(keys, func(key serieskey.Hash) bool { return isChanged[key] })
}

// copyAlerts returns the present state of the alerts with keys that are firing or have recently ended.
func (r *alertRule) copyAlerts(keys []serieskey.Hash) delivery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	copied := r.newDelivery()
	for _, key := range keys {
		if current := r.active[key]; current != nil && current.state == stateFiring {
			copied.alerts = append(copied.alerts, *current)
		} else if ended := r.recentEnds[key]; ended != nil {
			copied.alerts = append(copied.alerts, *ended)
		}
	}
	return copied
}

// updateDeliveredThrough notes that nothing is undelivered, if so. The evaluator calls it between steps.
func (r *alertRule) updateDeliveredThrough() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.changes) == 0 && r.queuedChangeCount.Load() == 0 {
		r.deliveredThrough = max(r.evaluatedAt, r.restoredAt)
	}
}

// drawFirstResendDelay spreads the resends of rules that start together.
func drawFirstResendDelay() time.Duration {
	return resendInterval - rand.N(resendInterval-dispatchInterval)
}
