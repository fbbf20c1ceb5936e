package notifier

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"panedb/internal/rules/ruleset"
)

const (
	// maxDeliveryTime is how long a change is retried.
	maxDeliveryTime = ruleset.MaxBacklog * time.Millisecond
	// LabelBytesPerEnd is the size of labels for which an end counts toward a backlog once more.
	LabelBytesPerEnd = 512
)

// Backlog is the size of one kind of output of a node's rules that waits to be delivered or written.
type Backlog struct{ total, limit, share int64 }

// LimitTenant records the total of one tenant's backlog, and returns its part of nodeLimit. A nil one leaves it all.
type LimitTenant func(total, nodeLimit int) int

// MeasureBacklog gives each of rules, which belong to one tenant, an even share of that tenant's part of limit.
func MeasureBacklog[R any](limit int, limitTenant LimitTenant, rules map[string]R, getSize func(R) int64) Backlog {
	var total int64
	for _, member := range rules {
		total += getSize(member)
	}
	if limitTenant != nil {
		limit = limitTenant(int(total), limit)
	}
	return Backlog{total: total, limit: int64(limit), share: int64(limit / max(1, len(rules)))}
}

// IsExceededBy reports whether the backlog is over its limit, and a rule with size over its even share.
func (b Backlog) IsExceededBy(size int64) bool { return b.total > b.limit && size > b.share }

// MeasureChanges returns the backlog of GetChangeWeight. It allows a start and an end of every alert of Config.AlertBudget.
func (n *Notifier) MeasureChanges() Backlog {
	return MeasureBacklog(2*n.config.AlertBudget, n.config.LimitChanges, n.listOutboxes(), (*Outbox).GetChangeWeight)
}

// getWeight is 1 for a start, which shares the labels of its alert.
func (c *Change) getWeight() int64 {
	if !c.isEnd() {
		return 1
	}
	return 1 + int64(c.GetBytes()/LabelBytesPerEnd)
}

// getEndBytes returns what a recent end counts toward the limit of TrimEnds, which so also bounds their number.
func (c *Change) getEndBytes() int64 { return int64(max(c.GetBytes(), LabelBytesPerEnd/2)) }

// CountChanges returns the number of changes that some Alertmanager has not acknowledged.
func (o *Outbox) CountChanges() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.log.Changes)
}

// GetUndeliveredSince returns when Dispatch saw the oldest change that no Alertmanager has acknowledged. It is zero unless all are failing.
func (o *Outbox) GetUndeliveredSince() time.Time {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	sequence := o.log.FirstSequence
	for target := range o.deliveries {
		if sequence = max(sequence, o.getCursor(target)); !target.isFailing.Load() {
			return time.Time{}
		}
	}
	if sequence >= o.releasedSequence || o.log.getChange(sequence).expiresAt.IsZero() {
		return time.Time{}
	}
	return o.log.getChange(sequence).expiresAt.Add(-maxDeliveryTime)
}

// GetChangeWeight is CountChanges, but counts an end with long labels several times.
func (o *Outbox) GetChangeWeight() int64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.changeWeight
}

// trimChanges removes the acknowledged and the expired changes. If the outbox exceeds backlog, a failing
// Alertmanager skips those that the working ones have, so that it does not hold the rule. It requires the mutex.
func (o *Outbox) trimChanges(backlog Backlog, now time.Time) {
	acknowledged, hasWorkingSender := o.releasedSequence, false
	for target := range o.deliveries {
		if !target.isFailing.Load() {
			acknowledged, hasWorkingSender = min(acknowledged, o.getCursor(target)), true
		}
	}
	if hasWorkingSender && backlog.IsExceededBy(o.changeWeight) {
		o.skipChanges(acknowledged, "dropped")
	}
	for i := len(o.log.Changes) - 1; i >= 0 && o.log.Changes[i].expiresAt.IsZero(); i-- {
		o.log.Changes[i].expiresAt = now.Add(maxDeliveryTime)
	}
	expired := o.log.FirstSequence
	for expired < o.releasedSequence && now.After(o.log.getChange(expired).expiresAt) {
		expired++
	}
	o.skipChanges(expired, "expired")
}

func (o *Outbox) skipChanges(endSequence uint64, outcome string) {
	for _, pending := range o.deliveries {
		pending.skipChanges(endSequence, outcome)
	}
	o.removeAcknowledged()
}

func (o *Outbox) getEndBytes() int64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.endBytes
}

// TrimEnds stops the resends of the oldest ends of the rules that exceed their share of memory. It should precede Outbox.Save.
func (n *Notifier) TrimEnds() {
	outboxes := n.listOutboxes()
	sizes := MeasureBacklog(n.config.AlertBudget*LabelBytesPerEnd, n.config.LimitEnds, outboxes, (*Outbox).getEndBytes)
	if sizes.total <= sizes.limit {
		return
	}
	for _, outbox := range outboxes {
		if size := outbox.getEndBytes(); sizes.IsExceededBy(size) {
			outbox.removeOldestEnds(max(size-(sizes.total-sizes.limit), sizes.share))
			sizes.total -= size - outbox.getEndBytes()
		}
	}
}

// removeOldestEnds keeps the ends that an Alertmanager has missed, which are no more than the alerts that it has as firing.
func (o *Outbox) removeOldestEnds(maxBytes int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, ended := range slices.SortedFunc(maps.Values(o.log.RecentEnds), func(a, b *Change) int { return cmp.Compare(a.ResolvedAt, b.ResolvedAt) }) {
		if o.endBytes > maxBytes && !o.hasDelivery(func(pending *delivery) bool { return pending.outdated[ended.Key] }) {
			o.stopResending(ended.Key)
		}
	}
}

// hasDelivery requires the mutex.
func (o *Outbox) hasDelivery(isMatch func(*delivery) bool) bool {
	for _, candidate := range o.deliveries {
		if isMatch(candidate) {
			return true
		}
	}
	return false
}
