package loadgen

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"panedb/internal/loadgen/fleet"
)

// timeRange is an inclusive range of nominal scrape times. The zero value is empty.
type timeRange struct{ first, last int64 }

func (r timeRange) contains(timestamp int64) bool { return r.first <= timestamp && timestamp <= r.last }

func (r timeRange) extend(timestamp int64) timeRange {
	return timeRange{min(cmp.Or(r.first, timestamp), timestamp), max(r.last, timestamp)}
}

// progress is what one shard has had answered: every delivery due up to settled. Scrapes in refused
// may have been part of a request that was refused, in whole or in part.
type progress struct {
	settled int64
	refused timeRange
}

type observation struct {
	time time.Time
	progress
}

type pendingCount struct {
	due   int64
	count int
}

// ledger tracks which deliveries the servers have answered, in constant memory per target.
type ledger struct {
	// senders is complete before the first request.
	senders []*sendLedger

	mutex           sync.Mutex
	refused         timeRange
	refusedByTarget map[int]timeRange
	// observations holds, per shard, its recent progress in time order.
	observations [][]observation
}

func newLedger(shardCount int) *ledger {
	return &ledger{refusedByTarget: map[int]timeRange{}, observations: make([][]observation, shardCount)}
}

// sendLedger tracks the unanswered requests of one sender.
type sendLedger struct {
	// advanced is signaled when a request completes.
	advanced chan struct{}

	mutex sync.Mutex
	// cursor is the due time up to which every delivery has begun.
	cursor int64
	// pending counts unanswered requests by their earliest due time. Its first count is positive.
	pending []pendingCount
	// burst counts the unanswered requests of the late burst, which pending leaves out.
	burst pendingCount
}

func (l *ledger) addSender(historyStart int64) *sendLedger {
	added := &sendLedger{advanced: make(chan struct{}, 1), cursor: historyStart}
	l.senders = append(l.senders, added)
	return added
}

func (l *sendLedger) setCursor(cursor int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cursor = cursor
}

// beginRequest registers a request. due is past the cursor and never decreases between calls.
func (l *sendLedger) beginRequest(due int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.pending) - 1; last >= 0 && l.pending[last].due == due {
		l.pending[last].count++
	} else {
		l.pending = append(l.pending, pendingCount{due, 1})
	}
}

// endRequest records the final reply to the request that began with due.
func (l *sendLedger) endRequest(due int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(l.pending, due, func(p pendingCount, due int64) int { return cmp.Compare(p.due, due) })
	l.pending[index].count--
	for len(l.pending) > 0 && l.pending[0].count == 0 {
		l.pending = l.pending[1:]
	}
	select {
	case l.advanced <- struct{}{}:
	default:
	}
}

// markRefused makes the scrapes of segments uncertain for good. It precedes endRequest.
func (l *ledger) markRefused(f *fleet.Fleet, segments []fleet.Segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, segment := range segments {
		first, last := f.NominalTime(segment.Target, segment.Number), f.NominalTime(segment.Target, segment.Number+int64(max(0, segment.ScrapeCount-1)))
		l.refused = l.refused.extend(first).extend(last)
		l.refusedByTarget[segment.Target.Index] = l.refusedByTarget[segment.Target.Index].extend(first).extend(last)
	}
}

// beginBurst registers the requests of the late burst. due is past the cursor.
func (l *sendLedger) beginBurst(due int64, requestCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.burst = pendingCount{due, requestCount}
}

// endBurstRequest is endRequest for a request of the late burst.
func (l *sendLedger) endBurstRequest() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.burst.count--
}

// getSettled returns the due time up to which everything but the burst is answered. It requires l.mutex.
func (l *sendLedger) getSettled() int64 {
	if len(l.pending) > 0 {
		return min(l.cursor, l.pending[0].due-1)
	}
	return l.cursor
}

// getSendProgress ignores the late burst, whose senders are independent of the others.
func (l *sendLedger) getSendProgress() (settled, cursor int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getSettled(), l.cursor
}

func (l *sendLedger) getSettledWithBurst() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.burst.count > 0 {
		return min(l.getSettled(), l.burst.due-1)
	}
	return l.getSettled()
}

// getProgress reads the refusals last, so that they include those of every settled request.
func (l *ledger) getProgress() progress {
	settled := int64(math.MaxInt64)
	for _, sender := range l.senders {
		settled = min(settled, sender.getSettledWithBurst())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return progress{settled, l.refused}
}

// isBurstAnswered reports whether every request of the burst that is due at due has its final reply.
func (l *sendLedger) isBurstAnswered(due int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.cursor >= due && l.burst.count == 0
}

// observeProgress records that a shard has reached p by now, and drops observations older than retention.
func (l *ledger) observeProgress(shard int, p progress, retention time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	list := append(l.observations[shard], observation{now, p})
	for len(list) > 1 && now.Sub(list[1].time) > retention {
		list = list[1:]
	}
	l.observations[shard] = list
}

// getProgressAt returns, per shard, progress that was reached by instant, and this shard's refusals.
func (l *ledger) getProgressAt(instant time.Time) ([]progress, map[int]timeRange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shards := make([]progress, len(l.observations))
	for shard, list := range l.observations {
		for _, o := range list {
			if !o.time.After(instant) {
				shards[shard] = o.progress
			}
		}
	}
	return shards, maps.Clone(l.refusedByTarget)
}
