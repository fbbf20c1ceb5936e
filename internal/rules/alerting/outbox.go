package alerting

import (
	"maps"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

// maxDeliveryTime is how long an evaluator tries to deliver a change.
const maxDeliveryTime = ruleset.MaxBacklog * time.Millisecond

// change is the start or, with resolvedAt, the end of the firing of an alert.
type change struct {
	alert
	// external is the external labels with which Alertmanager knows the alert.
	external labelSet
	// expiresAt is zero until the dispatcher has seen the change.
	expiresAt time.Time
	// sendAt, if not zero, is the earliest time of its request.
	sendAt time.Time
}

// notification is a change, or the present state of an alert, on its way to Alertmanager.
type notification struct {
	change
	state *alertRule
	rule  *ruleset.Rule
	// sequence is the change's number in its outbox.
	sequence uint64
}

// outbox is the log of a rule's changes that some Alertmanager has not accepted. The rule's mutex guards it.
type outbox struct {
	changes []change
	// extraWeight is the sum of that of changes.
	extraWeight int64
	// firstSequence is the sequence number of changes[0]. Only those before releasedSequence are committed, and may be sent.
	firstSequence, releasedSequence uint64
	// cursors holds, by sender.name, the sequence number of the first change that the sender has not finished.
	cursors map[string]uint64
	// missedAt is when a sender last missed changes, or was still failing after that.
	missedAt time.Time
}

func (o *outbox) appendChange(added change) {
	o.changes, o.extraWeight = append(o.changes, added), o.extraWeight+added.getExtraWeight()
}

func (o *outbox) getNextSequence() uint64 { return o.firstSequence + uint64(len(o.changes)) }

func (o *outbox) getChange(sequence uint64) *change { return &o.changes[sequence-o.firstSequence] }

// getCursor starts a new sender at the oldest change.
func (o *outbox) getCursor(target *sender) uint64 {
	o.cursors[target.name] = max(o.cursors[target.name], o.firstSequence)
	return o.cursors[target.name]
}

// hasUnsent reports a released change that target has not finished.
func (o *outbox) hasUnsent(target *sender) bool { return o.getCursor(target) < o.releasedSequence }

// countUnsent returns the number of changes before endSequence that target has not finished.
func (o *outbox) countUnsent(target *sender, endSequence uint64) int {
	return int(endSequence - min(endSequence, o.getCursor(target)))
}

// listChangedKeys returns the keys of the changes from a sequence number on.
func (o *outbox) listChangedKeys(sequence uint64) map[serieskey.Hash]bool {
	isChanged := map[serieskey.Hash]bool{}
	for ; sequence < o.getNextSequence(); sequence++ {
		isChanged[o.getChange(sequence).key] = true
	}
	return isChanged
}

// removeChanges removes the changes before endSequence, and counts the unsent ones under outcome.
func (o *outbox) removeChanges(endSequence uint64, senders map[string]*sender, outcome string) {
	if endSequence <= o.firstSequence {
		return
	}
	for _, target := range senders {
		if count := o.countUnsent(target, endSequence); count > 0 {
			target.countNotifications(outcome, count)
		}
	}
	for sequence := o.firstSequence; sequence < endSequence; sequence++ {
		o.extraWeight -= o.getChange(sequence).getExtraWeight()
	}
	o.changes, o.firstSequence = o.changes[endSequence-o.firstSequence:], endSequence
	if len(o.changes) == 0 {
		o.changes = nil
	}
}

// trim removes the changes that all senders have finished, and the expired ones. If isOverLimit, a
// failing sender loses those that another has finished, so that it does not hold the rule.
func (o *outbox) trim(senders map[string]*sender, isOverLimit bool, now time.Time) {
	maps.DeleteFunc(o.cursors, func(name string, _ uint64) bool { return senders[name] == nil })
	finished, finishedByWorking, workingCount := o.releasedSequence, o.releasedSequence, 0
	for _, target := range senders {
		if finished = min(finished, o.getCursor(target)); !target.isFailing.Load() {
			finishedByWorking, workingCount = min(finishedByWorking, o.getCursor(target)), workingCount+1
		}
	}
	if isOverLimit && workingCount > 0 && finishedByWorking > finished {
		finished, o.missedAt = finishedByWorking, now
	} else if workingCount < len(senders) && o.hasMissedChanges(now) {
		o.missedAt = now
	}
	o.removeChanges(finished, senders, "dropped")
	for i := len(o.changes) - 1; i >= 0 && o.changes[i].expiresAt.IsZero(); i-- {
		o.changes[i].expiresAt = now.Add(maxDeliveryTime)
	}
	expired := o.firstSequence
	for expired < o.releasedSequence && now.After(o.getChange(expired).expiresAt) {
		expired++
	}
	o.removeChanges(expired, senders, "expired")
}

// hasMissedChanges reports that a sender may have alerts as firing whose ends it has missed.
func (o *outbox) hasMissedChanges(now time.Time) bool {
	return now.Sub(o.missedAt) < resolvedResendPeriod*time.Millisecond
}

// removeFinished removes the changes that all senders with a cursor have finished.
func (o *outbox) removeFinished() {
	finished := o.releasedSequence
	for _, cursor := range o.cursors {
		finished = min(finished, cursor)
	}
	o.removeChanges(finished, nil, "")
}

// addChange requires the mutex.
func (r *alertRule) addChange(changed alert) {
	changed.series = labels.EmptyLabels()
	added := change{alert: changed, external: r.external}
	r.outbox.appendChange(added)
	delete(r.recentEnds, added.key)
	if added.resolvedAt != 0 {
		r.recentEnds[added.key] = &added
	}
}

func (r *alertRule) countChanges() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int64(len(r.outbox.changes))
}

// weighChanges counts an end with long labels several times.
func (r *alertRule) weighChanges() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int64(len(r.outbox.changes)) + r.outbox.extraWeight
}

// appendChanges appends the next changes of a lane, until batch has limit elements or the next is delayed or the end of a recent start.
func (r *alertRule) appendChanges(batch []notification, target *lane, limit int) []notification {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sequence := r.outbox.getCursor(target.sender)
	for ; sequence < r.outbox.releasedSequence && len(batch) < limit && !r.isRetired.Load(); sequence++ {
		next := r.outbox.getChange(sequence)
		if !next.sendAt.IsZero() && time.Now().Before(next.sendAt) {
			break
		} else if next.resolvedAt == 0 {
			target.recentStarts[next.key] = time.Time{}
		} else if _, isRecent := target.recentStarts[next.key]; isRecent {
			break
		}
		batch = append(batch, notification{*next, r, r.rule, sequence})
	}
	return batch
}

// finishChanges moves the cursor of a lane past its changes in finished, and reports whether it has more.
func (r *alertRule) finishChanges(finished []notification, target *lane) (hasMore bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i := range finished {
		if finished[i].state == r {
			r.outbox.cursors[target.name] = max(r.outbox.getCursor(target.sender), finished[i].sequence+1)
			r.isUnsaved = true
		}
	}
	hasMore = r.outbox.hasUnsent(target.sender) && !r.isRetired.Load()
	r.outbox.removeFinished()
	return hasMore
}

// appendResends appends the present state of the alerts with keys that are firing or have recently
// ended. It omits those with a change that the lane has yet to send, which a resend must not overtake.
func (r *alertRule) appendResends(batch []notification, target *lane, keys []serieskey.Hash) []notification {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isChanged := r.outbox.listChangedKeys(r.outbox.getCursor(target.sender))
	for _, key := range keys {
		switch current, ended := r.active[key], r.recentEnds[key]; {
		case isChanged[key] || r.isRetired.Load():
		case current != nil && current.state == StateFiring:
			batch = append(batch, notification{change: change{alert: *current, external: r.external}, state: r, rule: r.rule})
		case ended != nil:
			batch = append(batch, notification{change: *ended, state: r, rule: r.rule})
		}
	}
	return batch
}
