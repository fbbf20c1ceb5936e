package alerting

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/notifier"
	"panedb/internal/serieskey"
)

const (
	// resendInterval is how often a firing alert is sent again.
	resendInterval = time.Minute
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
			for _, target := range s.getSenders() {
				s.metrics.queuedNotifications.WithLabelValues(target.name).Set(float64(target.countQueued(s.listDispatchedRules())))
			}
		case <-s.dispatchRequests:
		}
		now := s.GetClock()
		s.checkFence()
		s.dispatchAlerts(now)
	}
}

func (s *Service) listDispatchedRules() []*alertRule {
	return append(slices.Collect(maps.Values(*s.alertRules.Load())), s.incomplete)
}

// dispatchRound is what one call of dispatchAlerts knows about all rules.
type dispatchRound struct {
	senders              map[string]*sender
	changes, endedAlerts backlog
	watermark            int64
	// warningsSendAt is the sendAt of late warnings. It is zero if no rule is critical.
	warningsSendAt   time.Time
	now, clusterTime time.Time
}

func (s *Service) dispatchAlerts(now time.Time) {
	s.incomplete.setExternalLabels(s.getExternalLabels())
	s.updateIncompleteAlert(s.describeIncompleteness(now), now)
	endedAlerts := measureBacklog(4*s.alertBudget, *s.alertRules.Load(), (*alertRule).countEndedAlerts)
	round := dispatchRound{s.getSenders(), s.measureChangeBacklog(), endedAlerts, s.progress.getWatermark(), time.Time{}, now, s.GetClusterTime()}
	if hasCriticalRule(s.GetRuleSet()) {
		round.warningsSendAt = time.Now().Add(s.inhibitorDelay)
	}
	for _, state := range s.listDispatchedRules() {
		state.dispatch(round)
	}
}

// measureChangeBacklog allows a start and an end of every alert of a node that is at its alert budget.
func (s *Service) measureChangeBacklog() backlog {
	return measureBacklog(2*s.alertBudget, *s.alertRules.Load(), (*alertRule).weighChanges)
}

func (s *Service) getExternalLabels() labelSet {
	return unique.Make(labels.FromMap(s.GetRuleSet().ExternalLabels))
}

// setExternalLabels ends the firing alerts under the labels that Alertmanager has, and starts them under the new ones.
func (r *alertRule) setExternalLabels(external labelSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.external
	if external == previous {
		return
	}
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, current := range r.active {
		if current.state == StateFiring && !labels.Equal(current.loadWithExternal(builder, previous).Labels(), current.loadWithExternal(builder, external).Labels()) {
			r.external = previous
			r.addChange(current.endAt(max(r.evaluatedAt, r.restoredAt)))
			r.external = external
			r.addChange(*current)
		}
	}
	r.external, r.isUnsaved = external, true
}

// dispatch tells the senders of the rule's changes, and gives them the resends that are due.
func (r *alertRule) dispatch(round dispatchRound) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRetired.Load() || !r.isRestored || r.table != nil && !r.isClaimed {
		return
	} else if r.evaluatedAt < r.restoredAt && round.now.Before(r.resendAt) {
		return // The restored alerts have no values yet.
	}
	if r.table == nil {
		r.outbox.releasedSequence = r.outbox.getNextSequence()
	}
	r.delayLateWarnings(round)
	changeCount := len(r.outbox.changes)
	r.outbox.trim(round.senders, round.changes.isExceededBy(int64(changeCount)+r.outbox.extraWeight), round.now)
	r.isUnsaved = r.isUnsaved || len(r.outbox.changes) < changeCount
	if round.endedAlerts.isExceededBy(int64(len(r.recentEnds) + len(r.lastSteps))) {
		r.removeOlderEndedAlerts()
	}
	var resends []serieskey.Hash
	if r.takeResendTurn(round.now) {
		r.expireEnds(round)
		resends = r.listResends(round.senders)
	}
	for _, target := range round.senders {
		target.enqueue(r, resends)
	}
}

// countEndedAlerts counts an alert twice if it is in both recentEnds and lastSteps.
func (r *alertRule) countEndedAlerts() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int64(len(r.recentEnds) + len(r.lastSteps))
}

// removeOlderEndedAlerts forgets the older half of them. The outbox keeps those that are undelivered. It requires the mutex.
func (r *alertRule) removeOlderEndedAlerts() {
	times := slices.Collect(maps.Values(r.lastSteps))
	for _, ended := range r.recentEnds {
		times = append(times, ended.resolvedAt)
	}
	slices.Sort(times)
	median := times[(len(times)-1)/2]
	maps.DeleteFunc(r.lastSteps, func(_ serieskey.Hash, appliedAt int64) bool { return appliedAt <= median })
	maps.DeleteFunc(r.recentEnds, func(_ serieskey.Hash, ended *change) bool { return ended.resolvedAt <= median })
	r.isUnsaved = true
}

// expireEnds requires the mutex. A removed rule has no further steps.
func (r *alertRule) expireEnds(round dispatchRound) {
	eventTime, period := r.evaluatedAt, int64(resolvedResendPeriod)
	if r.outbox.hasMissedChanges(round.now) {
		period = notifier.AlertValidity.Milliseconds() // Alertmanager has resolved the older ones itself.
	}
	if r.rule.Until != 0 && len(r.recentEnds) > 0 {
		eventTime = round.watermark - r.rule.QueryOffset.Milliseconds()
	}
	maps.DeleteFunc(r.recentEnds, func(_ serieskey.Hash, ended *change) bool { return eventTime-ended.resolvedAt > period })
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
	return true
}

// listResends returns the alerts that are firing or have recently ended, except those with a
// change that no sender has finished. It requires the mutex.
func (r *alertRule) listResends(senders map[string]*sender) (keys []serieskey.Hash) {
	if len(senders) == 0 {
		return nil
	}
	for key, current := range r.active {
		if current.state == StateFiring {
			keys = append(keys, key)
		}
	}
	keys = slices.AppendSeq(keys, maps.Keys(r.recentEnds))
	var finished uint64
	for _, target := range senders {
		finished = max(finished, r.outbox.getCursor(target))
	}
	isChanged := r.outbox.listChangedKeys(finished)
	return slices.DeleteFunc(keys, func(key serieskey.Hash) bool { return isChanged[key] })
}

// drawFirstResendDelay spreads the resends of rules that start together.
func drawFirstResendDelay() time.Duration {
	return resendInterval - rand.N(resendInterval-dispatchInterval)
}
