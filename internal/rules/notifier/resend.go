package notifier

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/serieskey"
)

const (
	// ResendInterval is how often a firing alert is sent again.
	ResendInterval = time.Minute
	// ResolvedResendPeriod is how long the end of an alert is sent again, in milliseconds
	// of event time, so that a restart of Alertmanager loses no resolved notification.
	ResolvedResendPeriod = 900_000
)

// ScheduleResend sets the time, on Config.GetClock, of the next resend of the firing alerts and the recent ends.
func (o *Outbox) ScheduleResend(resendAt time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.resendAt = resendAt
}

func (o *Outbox) isResendDue(now time.Time) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return !now.Before(o.resendAt)
}

// startResend omits the alerts with a change that the Alertmanager has yet to get. It skips an Alertmanager
// that has not finished the previous resend, so that all alerts get their turn. It requires the mutex.
func (o *Outbox) startResend(firingKeys []serieskey.Hash, eventTime int64, now time.Time) {
	isFirst := o.resendAt.IsZero()
	if o.resendAt = now.Add(ResendInterval); isFirst { // This spreads the resends of rules that start together.
		o.resendAt = o.resendAt.Add(-rand.N(ResendInterval - DispatchInterval))
	}
	if !isFirst || len(o.deliveries) < 2 { // The log does not say which ends one of several Alertmanagers has missed.
		o.expireEnds(eventTime)
	}
	keys := slices.AppendSeq(firingKeys, maps.Keys(o.log.RecentEnds))
	for target, pending := range o.deliveries {
		knownEnds := pending.knownEnds
		if pending.knownEnds = (keySet{}); len(pending.resends) > 0 {
			continue
		}
		pending.resends = make(keySet, len(keys))
		for _, key := range keys {
			if !o.hasUnsentChange(target, key) && (!knownEnds[key] || o.log.RecentEnds[key] == nil) {
				pending.resends[key] = true
			}
		}
	}
}

// expireEnds keeps an unacknowledged end for as long as Alertmanager can have its alert as firing.
func (o *Outbox) expireEnds(eventTime int64) {
	for key, ended := range o.log.RecentEnds {
		isUnacknowledged := func(pending *delivery) bool { return pending.outdated[key] || pending.resends[key] }
		if age := eventTime - ended.ResolvedAt; age > OutageValidity.Milliseconds() || age > ResolvedResendPeriod && !o.hasDelivery(isUnacknowledged) {
			o.stopResending(key)
		}
	}
}
