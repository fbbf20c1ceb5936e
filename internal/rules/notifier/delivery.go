package notifier

import (
	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

type keySet = map[serieskey.Hash]bool

// delivery is the progress of one Alertmanager in one outbox, besides its cursor.
type delivery struct {
	outbox *Outbox
	sender *sender
	// outdated holds the alerts whose present state the Alertmanager lacks, and precedes the next changes. The value is
	// true if it needs that state even if the alert has ended, because it may have the alert as firing.
	outdated keySet
	// resends holds the alerts that remain of the present resend.
	resends keySet
	// knownEnds holds the ends that the next resend omits, because the Alertmanager has them.
	knownEnds keySet
	// alertLimit is set after a failed request, and then bounds the next, which has no alert of another rule. Only the lane uses it.
	alertLimit int
}

// notification is a change, or the present state of an alert, on its way to an Alertmanager.
type notification struct {
	Change
	rule     *ruleset.Rule
	delivery *delivery
	// nextSequence follows the sequence number of a change. It is 0 for a present state.
	nextSequence uint64
	// sentAt is the time of its request, in Unix milliseconds.
	sentAt int64
}

func (n *notification) isChange() bool { return n.nextSequence != 0 }

// skipChanges replaces the unsent changes before endSequence by their net effect, and counts them under outcome.
// So outdated has at most the alerts that fire now and those that the Alertmanager has as firing. It requires the mutex.
func (d *delivery) skipChanges(endSequence uint64, outcome string) {
	cursor := d.outbox.getCursor(d.sender)
	if cursor >= endSequence {
		return
	}
	for sequence := cursor; sequence < endSequence; sequence++ {
		skipped := d.outbox.log.getChange(sequence)
		if needsEnd, found := d.outdated[skipped.Key]; !found {
			d.markOutdated(skipped.Key, skipped.isEnd())
		} else if skipped.isEnd() && !needsEnd {
			delete(d.outdated, skipped.Key)
		}
		if skipped.isEnd() && d.outdated[skipped.Key] && d.outbox.lastSequences[skipped.Key] == sequence {
			d.outbox.putRecentEnd(*skipped) // TrimEnds may have removed it.
		}
	}
	d.outbox.log.Cursors[d.sender.name] = endSequence
	d.sender.countNotifications(outcome, int(endSequence-cursor))
}

func (d *delivery) markOutdated(key serieskey.Hash, needsEnd bool) {
	if len(d.outdated) == 0 {
		d.outdated = keySet{}
	}
	d.outdated[key] = needsEnd
}

// countUnsent returns the number of released changes and outdated alerts, and that of resends.
func (d *delivery) countUnsent() (changeCount, resendCount int) {
	d.outbox.mutex.Lock()
	defer d.outbox.mutex.Unlock()
	released := d.outbox.releasedSequence
	return int(released-min(released, d.outbox.getCursor(d.sender))) + len(d.outdated), len(d.resends)
}

// listChanges returns up to limit outdated alerts and next changes.
func (d *delivery) listChanges(rule *ruleset.Rule, limit int) []notification {
	listed, o := d.listStates(&d.outdated, rule, limit), d.outbox
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for sequence := o.getCursor(d.sender); sequence < o.releasedSequence && len(listed) < limit; sequence++ {
		next := *o.log.getChange(sequence)
		if !next.hasShift {
			next.shift = o.log.Shifts[next.Key]
		}
		listed = append(listed, notification{Change: next, rule: rule, delivery: d, nextSequence: sequence + 1})
	}
	return listed
}

// listStates returns the present state of up to limit alerts of *pending, and removes those that have none.
// It leaves those with an unsent change, whose acknowledgment removes them.
func (d *delivery) listStates(pending *keySet, rule *ruleset.Rule, limit int) (listed []notification) {
	var keys []serieskey.Hash
	o := d.outbox
	o.mutex.Lock()
	for key := range *pending {
		if len(keys) == limit {
			break
		} else if !o.hasUnsentChange(d.sender, key) {
			keys = append(keys, key)
		}
	}
	o.mutex.Unlock()
	o.visitStates(d.sender, keys, func(key serieskey.Hash, state *Change) {
		if state == nil {
			delete(*pending, key)
		} else {
			listed = append(listed, notification{Change: *state, rule: rule, delivery: d})
		}
	})
	return listed
}

// visitStates calls visit, under the mutex, for those of keys whose changes target has all acknowledged or skipped.
// state is nil unless the alert is firing or has recently ended.
func (o *Outbox) visitStates(target *sender, keys []serieskey.Hash, visit func(key serieskey.Hash, state *Change)) {
	if len(keys) == 0 {
		return
	}
	// An alert that changes after this call has an unsent change below.
	firingAlerts := o.config.Source.FindFiringAlerts(keys)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, key := range keys {
		firing, isFiring := firingAlerts[key]
		switch ended := o.log.RecentEnds[key]; {
		case o.hasUnsentChange(target, key):
		case ended != nil:
			visit(key, &Change{Alert: ended.Alert, External: ended.External, shift: o.log.Shifts[key], hasShift: true})
		case isFiring:
			visit(key, &Change{Alert: firing, External: o.log.External, shift: o.log.Shifts[key], hasShift: true})
		default:
			visit(key, nil)
		}
	}
}

// acknowledge records that the Alertmanager has accepted a notification, or will never get it.
func (d *delivery) acknowledge(finished *notification) {
	o := d.outbox
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.deliveries[d.sender] != d || finished.isChange() && finished.nextSequence <= o.getCursor(d.sender) {
		return // The Alertmanager was removed, or the change was skipped, during the request.
	}
	delete(d.outdated, finished.Key)
	delete(d.resends, finished.Key)
	if finished.isChange() {
		d.recordShift(finished)
		o.log.Cursors[d.sender.name], o.isUnsaved = finished.nextSequence, true
		o.removeAcknowledged()
	}
}
