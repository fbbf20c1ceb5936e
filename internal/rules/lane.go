package rules

import (
	"context"
	"slices"
	"sync"
	"time"

	"panedb/internal/serieskey"
	"panedb/internal/syncutil"
)

// delivery is alerts of one rule on their way to Alertmanager. They are encoded when they are sent.
type delivery struct {
	rule        *rule
	evaluatedAt int64
	expiresAt   time.Time
	alerts      []alert
	state       *alertRule
}

// newDelivery requires the mutex.
func (r *alertRule) newDelivery() delivery {
	return delivery{state: r, rule: r.rule, evaluatedAt: r.evaluatedAt, expiresAt: time.Now().Add(alertValidity)}
}

// resend names alerts of one rule. Their state is read when they are sent, so
// that it is never older than a change that has overtaken them.
type resend struct {
	state *alertRule
	keys  []serieskey.Hash
}

// lane is a queue with one request in flight. It sends every change, in order and
// ahead of any resend.
type lane struct {
	*sender
	wake chan struct{}

	mutex sync.Mutex
	// changes holds changeCount alerts. Beyond the lane's share of the alert budget the oldest are dropped.
	changes     []delivery
	changeCount int
	// resends has at most one element per rule.
	resends   []resend
	isStopped bool
}

func getLaneIndex(key serieskey.Hash) uint64 { return key.Lo % laneCount }

// enqueue requires the mutex of state.
func (d *sender) enqueue(state *alertRule, changes []alert, resends []serieskey.Hash) {
	var laneChanges [laneCount][]alert
	var laneResends [laneCount][]serieskey.Hash
	for _, change := range changes {
		laneChanges[getLaneIndex(change.key)] = append(laneChanges[getLaneIndex(change.key)], change)
	}
	for _, key := range resends {
		laneResends[getLaneIndex(key)] = append(laneResends[getLaneIndex(key)], key)
	}
	for i := range d.lanes {
		if len(laneChanges[i]) > 0 {
			added := state.newDelivery()
			added.alerts = laneChanges[i]
			d.lanes[i].addChanges(added)
		}
		if len(laneResends[i]) > 0 {
			d.lanes[i].addResend(resend{state, laneResends[i]})
		}
	}
}

// countQueued keeps the gauge current.
func (d *lane) countQueued(difference int) {
	d.service.metrics.queuedNotifications.WithLabelValues(d.endpoint.Redacted()).Add(float64(difference))
}

func (d *lane) addChanges(added delivery) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isStopped {
		return
	}
	added.state.queuedChangeCount.Add(int64(len(added.alerts)))
	d.countQueued(len(added.alerts))
	d.changes, d.changeCount = append(d.changes, added), d.changeCount+len(added.alerts)
	if excess := d.changeCount - 2*d.service.alertBudget/laneCount; excess > 0 {
		d.countNotifications("dropped", excess)
		d.finishChanges(d.takeChanges(excess))
	}
	syncutil.Signal(d.wake)
}

// addResend is ignored while the rule's previous resend waits, so that all its alerts get their turn.
func (d *lane) addResend(added resend) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isStopped && !slices.ContainsFunc(d.resends, func(queued resend) bool { return queued.state == added.state }) {
		d.resends = append(d.resends, added)
		d.countQueued(len(added.keys))
		syncutil.Signal(d.wake)
	}
}

// takeChanges removes the oldest changes, up to limit. It requires the mutex.
func (d *lane) takeChanges(limit int) (taken []delivery) {
	for len(d.changes) > 0 && limit > 0 {
		first := d.changes[0]
		count := min(limit, len(first.alerts))
		first.alerts, d.changes[0].alerts = first.alerts[:count], first.alerts[count:]
		if len(d.changes[0].alerts) == 0 {
			d.changes[0], d.changes = delivery{}, d.changes[1:]
		}
		taken, limit, d.changeCount = append(taken, first), limit-count, d.changeCount-count
	}
	return taken
}

func (d *lane) finishChanges(finished []delivery) {
	for _, sent := range finished {
		sent.state.queuedChangeCount.Add(-int64(len(sent.alerts)))
		d.countQueued(-len(sent.alerts))
	}
}

// takeResends removes the oldest resends, up to limit alerts. It requires the mutex.
func (d *lane) takeResends(limit int) (taken []resend) {
	for len(d.resends) > 0 && limit > 0 {
		first := d.resends[0]
		count := min(limit, len(first.keys))
		first.keys, d.resends[0].keys = first.keys[:count], first.keys[count:]
		if len(d.resends[0].keys) == 0 {
			d.resends[0], d.resends = resend{}, d.resends[1:]
		}
		taken, limit = append(taken, first), limit-count
	}
	return taken
}

func (d *lane) finishResends(finished []resend) {
	for _, sent := range finished {
		d.countQueued(-len(sent.keys))
	}
}

// sendNextRequest returns false if nothing is queued.
func (d *lane) sendNextRequest(ctx context.Context) bool {
	d.mutex.Lock()
	changes := d.takeChanges(maxRequestAlerts)
	var resends []resend
	if len(changes) == 0 {
		resends = d.takeResends(maxRequestAlerts)
	}
	d.mutex.Unlock()
	deliveries := changes
	for _, due := range resends {
		deliveries = append(deliveries, due.state.copyAlerts(due.keys))
	}
	d.sendDeliveries(ctx, deliveries)
	d.finishChanges(changes)
	d.finishResends(resends)
	return len(deliveries) > 0
}

func (d *lane) run(ctx context.Context) {
	for ctx.Err() == nil {
		if !d.sendNextRequest(ctx) {
			select {
			case <-ctx.Done():
			case <-d.wake:
			}
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStopped = true
	d.finishChanges(d.takeChanges(d.changeCount))
	d.finishResends(d.resends)
}
