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
	// From busyBytesPerSecond of commands for each peer, flushes take 5/8 of their
	// interval. Frames are then large enough to bear the cost, and a busy cluster
	// needs the rest of the time to commit them (journal/replication-speed.md).
	busyBytesPerSecond = 1 << 20
	// With fewer than minArrivalsPerInterval, flushes are immediate: a delay would save under half of them.
	minArrivalsPerInterval = 2
	// arrivalWidth is the time within which commands, such as those of one request, count as one arrival.
	arrivalWidth = 4 * time.Millisecond
	// rateWindow is the time over which those rates are measured.
	rateWindow = time.Second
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
	// arrivalCount counts the arrivals since the last paced flush.
	arrivalCount atomic.Int64
}

var clockOrigin = time.Now()

func (f *flusher) notify(cost int64) {
	now := time.Since(clockOrigin)
	previous := time.Duration(f.lastArrival.Swap(int64(now)))
	if previous/arrivalWidth != now/arrivalWidth {
		f.arrivalCount.Add(1)
	}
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

	windowStart                 time.Duration
	windowBytes, windowArrivals int64
	isBusy, isSparse            bool // in the last window
}

// recordLoad notes that a flush at now took sizeBytes of commands.
func (p *pacer) recordLoad(now time.Duration, sizeBytes, arrivalCount int64, peerCount int) {
	p.windowBytes += sizeBytes
	p.windowArrivals += arrivalCount
	if elapsed := now - p.windowStart; elapsed >= rateWindow {
		p.isBusy = peerCount > 0 && float64(p.windowBytes) >= busyBytesPerSecond*float64(peerCount)*elapsed.Seconds()
		p.isSparse = time.Duration(p.windowArrivals)*p.interval < minArrivalsPerInterval*elapsed
		p.windowStart, p.windowBytes, p.windowArrivals = now, 0, 0
	}
}

// getDelay returns the delay for a first command that arrives at now.
func (p *pacer) getDelay(now time.Duration) time.Duration {
	if p.immediateCount > 0 {
		p.immediateCount--
		return 0
	}
	if p.isSparse {
		return 0
	}
	if p.isBusy {
		return max(0, p.lastFlush+p.interval*5/8-now)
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
		now := time.Since(clockOrigin)
		pacer.recordFlush(now, delay, time.Duration(f.lastArrival.Load()))
		sizeBytes, peerCount := h.flush(false)
		pacer.recordLoad(now, sizeBytes, f.arrivalCount.Swap(0), peerCount)
	}
}

// Flush proposes the enqueued commands of all groups without further delay.
func (h *Host) Flush() {
	h.flush(true)
}

// flush returns the cost of the commands since the last flush, and the number of peers.
func (h *Host) flush(isUrgent bool) (sizeBytes int64, peerCount int) {
	h.update(func() {
		sizeBytes, peerCount = h.flusher.queuedBytes.Swap(0), len(h.network.peers)
		for _, g := range *h.groups.Load() {
			// The flusher may have taken some of the caller's commands already.
			g.proposeQueued()
			if isUrgent && len(g.proposals) > 0 {
				g.touch().MarkUrgent()
			}
		}
	})
	return sizeBytes, peerCount
}
