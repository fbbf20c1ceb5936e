package watermark

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
)

const (
	// recentRefusalAge exceeds the time between two reports of a node.
	recentRefusalAge = 2_000
	// maxRefusedRequests bounds a RefusalLog. Those that it omits still count as faults.
	maxRefusedRequests = 4096
)

// Refusals summarizes the writes that got 503, and whose senders may still retry.
type Refusals struct {
	// IsRecent is set if a write was refused since about the previous round, and HasSlowWrite if one was slow.
	IsRecent, HasSlowWrite bool
	// HasNewRequest is IsRecent without the requests that have been refused for maxHoldTimeout.
	HasNewRequest bool
	// Oldest is the oldest timestamp in them that was not too late, or 0 if none is known.
	Oldest int64
	// Duration is the longest time from the first to the last refusal of one request, apart from those of RecordPostponement.
	// It stays below maxBlockedTime on a node that takes other writes, or refuses them only for an overload.
	Duration int64
}

// Merge adds the refusals of another node to r.
func (r *Refusals) Merge(other Refusals) {
	r.IsRecent, r.Duration = r.IsRecent || other.IsRecent, max(r.Duration, other.Duration)
	r.HasSlowWrite, r.HasNewRequest = r.HasSlowWrite || other.HasSlowWrite, r.HasNewRequest || other.HasNewRequest
	r.Oldest = min(cmp.Or(r.Oldest, other.Oldest), cmp.Or(other.Oldest, r.Oldest))
}

// RequestKey is equal for the retries of a request, and is known before the body is decoded.
type RequestKey struct {
	ClientHost    string
	ContentLength int64
	// PrefixHash is that of the start of a body whose ContentLength is unknown.
	PrefixHash uint64
}

type refusedRequest struct {
	oldest          int64 // see Refusals.Oldest
	firstAt, lastAt int64 // monotonic times
	// postponedAt is the time of the last RecordPostponement, or else firstAt.
	postponedAt int64
}

// RefusalLog records the writes that one node could not take. The zero value is ready for use, and
// all methods are safe for concurrent use. Times are monotonic.
type RefusalLog struct {
	hasRequests  atomic.Bool
	minTimestamp atomic.Int64
	isShutDown   atomic.Bool

	mutex                            sync.Mutex
	requests                         map[RequestKey]refusedRequest
	recentUntil, newUntil, slowUntil int64
	// servingUntil is laggingWindow after the last final reply, while there are requests.
	servingUntil int64
	// failingUntil is laggingWindow after the last RecordRefusal.
	failingUntil int64
}

// GetMinTimestamp returns the oldest timestamp that was not too late at the last Summarize.
func (l *RefusalLog) GetMinTimestamp() int64 { return l.minTimestamp.Load() }

// refusalCause is why a request got 503.
type refusalCause int

const (
	causeFailure refusalCause = iota
	causeOverload
	causePostponement
)

// RecordRefusal records a 503 at now for an attempt that began at startedAt. oldest is 0 if the
// request was not decoded.
func (l *RefusalLog) RecordRefusal(key RequestKey, oldest, startedAt, now int64) {
	l.recordRequest(key, oldest, startedAt, now, causeFailure)
}

// RecordOverload is RecordRefusal for a request for which this node or a leader has had no room. That shows no broken node.
func (l *RefusalLog) RecordOverload(key RequestKey, oldest, startedAt, now int64) {
	l.recordRequest(key, oldest, startedAt, now, causeOverload)
}

// RecordPostponement is RecordRefusal for a request that waits for the watermark to advance. The
// watermark protects its samples, but must not stop for it. So it counts as a slow write, and is neither a fault nor an outage.
func (l *RefusalLog) RecordPostponement(key RequestKey, oldest, startedAt, now int64) {
	if oldest != 0 {
		oldest -= maxHoldTimeout // No time to return follows its acceptance, so the requests behind it need a margin.
	}
	l.recordRequest(key, oldest, startedAt, now, causePostponement)
}

func (l *RefusalLog) recordRequest(key RequestKey, oldest, startedAt, now int64, cause refusalCause) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cause == causeFailure {
		l.failingUntil = now + laggingWindow
	}
	request, isKnown := l.requests[key]
	if cause == causePostponement {
		l.slowUntil = now + recentRefusalAge
	} else if l.recentUntil = now + recentRefusalAge; !isKnown || now-request.firstAt < maxHoldTimeout {
		l.newUntil = l.recentUntil
	}
	if !isKnown {
		if len(l.requests) >= maxRefusedRequests {
			l.recentUntil = now + recentRefusalAge
			return
		}
		request.firstAt, request.postponedAt = startedAt, startedAt
	}
	if cause == causePostponement {
		request.postponedAt = now
	}
	if l.requests == nil {
		l.requests = map[RequestKey]refusedRequest{}
	}
	request.oldest, request.lastAt = cmp.Or(oldest, request.oldest), now
	l.requests[key] = request
	l.hasRequests.Store(true)
}

// RecordShutdown makes every later Summarize report a refusal. The node's listener is closed, so it
// cannot record the writes that fail.
func (l *RefusalLog) RecordShutdown() { l.isShutDown.Store(true) }

// GetRefusalDuration returns the time since the first refusal of a request, or 0.
func (l *RefusalLog) GetRefusalDuration(key RequestKey, now int64) int64 {
	if !l.hasRequests.Load() {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if request, isKnown := l.requests[key]; isKnown {
		return now - request.firstAt
	}
	return 0
}

// RecordCompletion records a final reply at now, to a request whose body had arrived at receivedAt.
// A slow one has delayed its sender's queue, but starts no backoff, so it is no fault.
func (l *RefusalLog) RecordCompletion(key RequestKey, receivedAt, now int64) {
	isSlow := now-receivedAt > batchDeadline
	if !isSlow && !l.hasRequests.Load() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleteRequest(key)
	if l.servingUntil = now + laggingWindow; isSlow {
		l.slowUntil = now + recentRefusalAge
	}
}

// RemoveRequest ends the protection of a request that has failed for no fault of the cluster.
func (l *RefusalLog) RemoveRequest(key RequestKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleteRequest(key)
}

func (l *RefusalLog) deleteRequest(key RequestKey) {
	delete(l.requests, key)
	key.PrefixHash = 0 // A chunked request that was refused before any of it was read.
	delete(l.requests, key)
}

// Summarize returns the node's answer to request. A retry can succeed on another node, so a refused
// request is also forgotten once it is overdue.
func (l *RefusalLog) Summarize(request Request, now int64) Refusals {
	l.minTimestamp.Store(request.Watermark - request.Lateness)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.requests, func(_ RequestKey, refused refusedRequest) bool { return now-refused.lastAt >= maxHoldTimeout })
	l.hasRequests.Store(len(l.requests) > 0)
	summary := Refusals{IsRecent: now < l.recentUntil, HasNewRequest: now < l.newUntil, HasSlowWrite: now < l.slowUntil}
	if l.isShutDown.Load() {
		summary.IsRecent, summary.HasNewRequest = true, true
	}
	for _, refused := range l.requests {
		// A sender in exponential backoff retries within about twice the time that it has been refused.
		if duration := refused.lastAt - refused.firstAt; now-refused.lastAt < 2*duration+minHoldTimeout {
			summary.Merge(Refusals{Oldest: refused.oldest, Duration: refused.lastAt - refused.postponedAt})
		}
	}
	if now < l.servingUntil || now >= l.failingUntil {
		summary.Duration = min(summary.Duration, maxBlockedTime-1)
	}
	return summary
}
