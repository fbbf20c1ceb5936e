package replica

import (
	"sync/atomic"
	"time"

	"panedb/internal/syncutil"
)

const (
	// flushBytes is how many waiting bytes end the delay of a flush.
	flushBytes = 512 << 10
	// maxImmediateFlushes bounds the flushes between two delayed ones.
	maxImmediateFlushes = 64
)

// flusher is the state that Enqueue shares with the flushing goroutine.
type flusher struct {
	wake chan struct{}
	// queuedBytes counts the commands since the last flush.
	queuedBytes atomic.Int64
	// pendingBytes counts the commands that are accepted and not yet finished.
	pendingBytes atomic.Int64
	// lastArrival is the time of the last Enqueue, since clockOrigin.
	lastArrival atomic.Int64
}

var clockOrigin = time.Now()

func (f *flusher) notify(cost int64) {
	f.lastArrival.Store(int64(time.Since(clockOrigin)))
	if total := f.queuedBytes.Add(cost); total == cost || total >= flushBytes && total-cost < flushBytes {
		syncutil.Signal(f.wake)
	}
}

// pacer decides how long a flush waits for more commands. A flush costs an fsync
// and a round trip on every replica, so under steady traffic there is one per
// interval. Waiting gains nothing from senders that are themselves waiting for
// their replies, so after each delay during which nothing more arrived, a
// doubling number of flushes is immediate.
type pacer struct {
	interval  time.Duration
	lastFlush time.Duration
	// immediateCount flushes remain before the next delayed one.
	immediateCount, burstSize int
}

// getDelay returns the delay for a first command that arrives at now.
func (p *pacer) getDelay(now time.Duration) time.Duration {
	if p.immediateCount > 0 {
		p.immediateCount--
		return 0
	}
	return max(0, p.lastFlush+p.interval-now)
}

// recordFlush notes a flush at now that waited for delay.
func (p *pacer) recordFlush(now, delay, lastArrival time.Duration) {
	p.lastFlush = now
	if delay == 0 {
		return
	}
	if now-lastArrival > p.interval/2 {
		p.burstSize = min(2*p.burstSize+1, maxImmediateFlushes)
	} else {
		p.burstSize /= 4
	}
	p.immediateCount = p.burstSize
}

func (h *Host) runFlusher() {
	f, pacer := &h.flusher, pacer{interval: h.config.FlushInterval, lastFlush: -h.config.FlushInterval}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-f.wake:
		}
		if f.queuedBytes.Load() == 0 {
			continue
		}
		delay := pacer.getDelay(time.Since(clockOrigin))
		if delay > 0 && f.queuedBytes.Load() < flushBytes {
			timer.Reset(delay)
			select {
			case <-h.ctx.Done():
			case <-timer.C:
			case <-f.wake:
				timer.Stop()
			}
		}
		pacer.recordFlush(time.Since(clockOrigin), delay, time.Duration(f.lastArrival.Load()))
		h.flush(false)
	}
}

// Flush proposes the enqueued commands of all groups without further delay.
func (h *Host) Flush() {
	h.flush(true)
}

func (h *Host) flush(isUrgent bool) {
	h.update(func() {
		h.flusher.queuedBytes.Store(0)
		for _, g := range *h.groups.Load() {
			// The flusher may have taken some of the caller's commands already.
			if g.proposeQueued(); isUrgent && len(g.proposals) > 0 {
				g.touch().MarkUrgent()
			}
		}
	})
}
