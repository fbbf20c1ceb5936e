package alerting

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/serieskey"
	"panedb/internal/syncutil"
)

// minFiringTime separates a start from its end when both are late. Alertmanager notifies a late
// start at once, but only if the alert has not ended by then.
const minFiringTime = 500 * time.Millisecond

// resend names alerts of one rule. Their state is read when they are sent, so
// that it is never older than a change that has overtaken them.
type resend struct {
	state *alertRule
	keys  []serieskey.Hash
}

// lane has one request in flight. It sends the changes of each rule in order and ahead of
// resends. Rules take turns, so that neither a large nor a refused one holds the others.
type lane struct {
	*sender
	wake chan struct{}
	// alertLimit bounds the next request. It halves after a failure, and doubles after a success.
	alertLimit int
	// prefersResends is set after a failed request of changes, which must not let firing alerts expire.
	prefersResends bool
	// recentStarts holds the alerts whose start is in the present request, or was sent within Service.minFiringTime.
	recentStarts map[serieskey.Hash]time.Time
	// resendCount is the number of keys in resends and in flight.
	resendCount atomic.Int64

	// mutex must not be held while that of a rule is taken. Each queue has at most one element per rule.
	mutex        sync.Mutex
	changedRules []*alertRule
	resends      []resend
}

func (d *sender) getLane(alertName string) *lane {
	return &d.lanes[xxh3.HashString(alertName)%notifier.LaneCount]
}

// enqueue requires the mutex of state.
func (d *sender) enqueue(state *alertRule, resends []serieskey.Hash) {
	target := d.getLane(state.rule.Name)
	if state.outbox.hasUnsent(d) {
		target.addChangedRule(state)
	}
	if len(resends) > 0 {
		target.addResend(resend{state, slices.Clip(resends)}) // Each sender appends to its keys.
	}
}

// countQueued returns the number of alerts of states that the sender has yet to send.
func (d *sender) countQueued(states []*alertRule) (count int) {
	for _, state := range states {
		state.mutex.Lock()
		if !state.isRetired.Load() {
			count += state.outbox.countUnsent(d, state.outbox.releasedSequence)
		}
		state.mutex.Unlock()
	}
	for i := range d.lanes {
		count += int(d.lanes[i].resendCount.Load())
	}
	return count
}

func (d *lane) addChangedRule(state *alertRule) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.Contains(d.changedRules, state) {
		d.changedRules = append(d.changedRules, state)
		syncutil.Signal(d.wake)
	}
}

// takeChangedRule returns nil if the queue is empty.
func (d *lane) takeChangedRule() (state *alertRule) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.changedRules) > 0 {
		state = d.changedRules[0]
		d.changedRules = slices.Delete(d.changedRules, 0, 1)
	}
	return state
}

// findResend returns the index of the rule's element of resends, or -1. It requires the mutex.
func (d *lane) findResend(state *alertRule) int {
	return slices.IndexFunc(d.resends, func(queued resend) bool { return queued.state == state })
}

// addResend is ignored while the rule's previous resend waits, so that all its alerts get their turn.
func (d *lane) addResend(added resend) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.findResend(added.state) < 0 {
		d.resends = append(d.resends, added)
		d.resendCount.Add(int64(len(added.keys)))
		syncutil.Signal(d.wake)
	}
}

// takeResends removes up to limit keys from the oldest resends.
func (d *lane) takeResends(limit int) (taken []resend, keyCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.resends) > 0 && keyCount < limit {
		first := d.resends[0]
		count := min(limit-keyCount, len(first.keys))
		first.keys, d.resends[0].keys = first.keys[:count], first.keys[count:]
		if len(d.resends[0].keys) == 0 {
			d.resends = slices.Delete(d.resends, 0, 1)
		}
		taken, keyCount = append(taken, first), keyCount+count
	}
	return taken, keyCount
}

// requeueResends puts alerts that were taken and not sent at the end of their rules' resends.
func (d *lane) requeueResends(unsent []notification) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for i := range unsent {
		index := d.findResend(unsent[i].state)
		if index < 0 {
			index, d.resends = len(d.resends), append(d.resends, resend{state: unsent[i].state})
		}
		d.resends[index].keys = append(d.resends[index].keys, unsent[i].key)
	}
}

// sendChanges makes at most one request. It returns false if no change is queued.
func (d *lane) sendChanges(ctx context.Context) (hasWork bool, err error) {
	var batch []notification
	var states []*alertRule
	expiredAt := time.Now().Add(-d.service.minFiringTime)
	maps.DeleteFunc(d.recentStarts, func(_ serieskey.Hash, sentAt time.Time) bool { return !sentAt.After(expiredAt) })
	for len(batch) < d.alertLimit {
		state := d.takeChangedRule()
		if state == nil {
			break
		} else if slices.Contains(states, state) { // The dispatcher can queue it again meanwhile.
			continue
		}
		if states = append(states, state); !d.waitsForReplacedRules(state) {
			count := len(batch)
			batch = state.appendChanges(batch, d, d.alertLimit)
			d.replaceEndsOfFiringAlerts(state, batch[count:])
		}
	}
	finishedCount, err := d.sendRequest(ctx, batch)
	for i, now := 0, time.Now(); i < finishedCount; i++ {
		if batch[i].resolvedAt == 0 {
			d.recentStarts[batch[i].key] = now
		}
	}
	for i := range states {
		if state := states[(i+1)%len(states)]; state.finishChanges(batch[:finishedCount], d) {
			d.addChangedRule(state)
			hasWork = true
		}
	}
	if hasWork && len(batch) == 0 { // Each rule's next change is delayed, is the end of a recent start, or waits for a replaced rule.
		if hasResends, err := d.sendResends(ctx); hasResends {
			return true, err
		}
		syncutil.Sleep(ctx, d.service.minFiringTime/10)
	}
	return len(states) > 0, err
}

// sendResends makes at most one request. It returns false if no resend is queued.
func (d *lane) sendResends(ctx context.Context) (hasWork bool, err error) {
	var batch []notification
	taken, keyCount := d.takeResends(d.alertLimit)
	for _, due := range taken {
		batch = append(batch, d.service.removeReplacedEnds(due.state, due.state.appendResends(nil, d, due.keys))...)
	}
	finishedCount, err := d.sendRequest(ctx, batch)
	d.requeueResends(batch[finishedCount:])
	d.resendCount.Add(int64(len(batch) - finishedCount - keyCount))
	return keyCount > 0, err
}

// sendNextRequest returns false if nothing is queued, and an error if the next request should wait.
func (d *lane) sendNextRequest(ctx context.Context) (hasWork bool, err error) {
	if d.prefersResends {
		d.prefersResends = false
		if hasWork, err = d.sendResends(ctx); hasWork {
			return true, err
		}
	}
	if hasWork, err = d.sendChanges(ctx); hasWork {
		d.prefersResends = err != nil
		return true, err
	}
	return d.sendResends(ctx)
}

func (d *lane) run(ctx context.Context) {
	for ctx.Err() == nil {
		var hasWork bool
		_ = ruleeval.RetryPolicy.Run(ctx, func() (err error) { // It fails only when ctx ends.
			hasWork, err = d.sendNextRequest(ctx)
			return err
		})
		if !hasWork {
			select {
			case <-ctx.Done():
			case <-d.wake:
			}
		}
	}
}
