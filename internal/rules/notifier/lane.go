package notifier

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// pollInterval is how often a lane checks a rule that waits for a commit or for a replaced rule.
const pollInterval = 50 * time.Millisecond

// queue holds each delivery at most once. Only one goroutine removes elements.
type queue struct {
	mutex    sync.Mutex
	elements []*delivery
	isQueued map[*delivery]bool
}

func (q *queue) push(added *delivery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isQueued == nil {
		q.isQueued = map[*delivery]bool{}
	}
	if !q.isQueued[added] {
		q.elements, q.isQueued[added] = append(q.elements, added), true
	}
}

// listElements returns a slice that no later call changes.
func (q *queue) listElements() []*delivery {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.elements
}

func (q *queue) removeFirst() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.isQueued, q.elements[0])
	q.elements = q.elements[1:]
}

// lane has one request in flight. It sends the changes of each rule in order and ahead of
// resends. Rules take turns, so that neither a large nor a refused one holds the others.
type lane struct {
	*sender
	wake             chan struct{}
	changes, resends queue
	// prefersResends is set after a failed request of changes, which must not let firing alerts expire.
	prefersResends bool
}

// enqueue reports whether pending has anything to send.
func (l *lane) enqueue(pending *delivery) bool {
	changeCount, resendCount := pending.countUnsent()
	if changeCount > 0 {
		l.changes.push(pending)
	}
	if resendCount > 0 {
		l.resends.push(pending)
	}
	return changeCount+resendCount > 0
}

func (l *lane) run(ctx context.Context) {
	for ctx.Err() == nil {
		var hasSent bool
		_ = retryPolicy.Run(ctx, func() (err error) { // It fails only when ctx ends.
			hasSent, err = l.sendNextRequest(ctx)
			return err
		})
		if hasSent {
			continue
		}
		var poll <-chan time.Time
		if len(l.changes.listElements())+len(l.resends.listElements()) > 0 {
			poll = time.After(pollInterval)
		}
		select {
		case <-ctx.Done():
		case <-l.wake:
		case <-poll:
		}
	}
}

// sendNextRequest makes at most one request. It returns an error if the next one should wait.
func (l *lane) sendNextRequest(ctx context.Context) (hasSent bool, err error) {
	queues := []*queue{&l.changes, &l.resends}
	if l.prefersResends {
		slices.Reverse(queues)
	}
	for _, source := range queues {
		if batch := l.collectBatch(source); len(batch) > 0 {
			err = l.sendBatch(ctx, batch)
			l.prefersResends = err != nil && source == &l.changes
			return true, err
		}
	}
	return false, nil
}

// collectBatch moves the rules that it visits to the end of source. The batch has each
// alert at most once, because Alertmanager can process the alerts of a request in any order.
func (l *lane) collectBatch(source *queue) (batch []notification) {
	isInBatch := keySet{}
	for _, pending := range source.listElements() {
		if len(batch) == maxRequestAlerts || len(batch) > 0 && pending.alertLimit+batch[0].delivery.alertLimit > 0 {
			break
		}
		source.removeFirst()
		progress := pending.outbox.config.Source.GetProgress()
		if !progress.canSend() {
			continue
		}
		var listed []notification
		if limit := cmp.Or(pending.alertLimit, maxRequestAlerts-len(batch)); source == &l.resends {
			listed = pending.listStates(&pending.resends, progress.Rule, limit)
		} else if !l.notifier.waitsForReplacedRules(pending) {
			listed = pending.listChanges(progress.Rule, limit)
		}
		for _, next := range l.notifier.protectEqualAlerts(pending, listed) {
			if isInBatch[next.Key] {
				break
			}
			batch, isInBatch[next.Key] = append(batch, next), true
		}
		l.enqueue(pending)
	}
	return batch
}
