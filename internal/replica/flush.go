package replica

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// flushBytes is how many waiting bytes end the delay of a flush.
	flushBytes = 512 << 10
	// Other nodes schedule their flushes for the same time. Within logGatherTime of a delayed flush,
	// the log waits for their entries, so that one fsync covers all.
	logGatherTime = 2 * time.Millisecond
)

// flusher is the state that Enqueue shares with the flushing goroutine.
type flusher struct {
	// queuedBytes counts the commands since the last flush.
	queuedBytes atomic.Int64
	// pendingBytes counts the commands that are accepted and not yet finished.
	pendingBytes atomic.Int64

	mutex sync.Mutex
	// timer expires at dueAt, which is zero if no flush is scheduled.
	timer *time.Timer
	dueAt time.Time
	// gatherEnd is logGatherTime after the last flush that was scheduled, or zero if that had no delay.
	gatherEnd time.Time
}

// ScheduleFlush has the enqueued commands of all groups proposed after delay, or earlier.
func (h *Host) ScheduleFlush(delay time.Duration) {
	f, dueAt := &h.flusher, time.Now().Add(delay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.dueAt.IsZero() && f.dueAt.Before(dueAt) {
		return
	}
	if f.dueAt, f.gatherEnd = dueAt, (time.Time{}); delay > 0 {
		f.gatherEnd = dueAt.Add(logGatherTime)
	}
	f.timer.Reset(delay)
}

// addQueuedBytes schedules the flush of a command of the given cost.
func (h *Host) addQueuedBytes(cost int64) {
	switch total := h.flusher.queuedBytes.Add(cost); {
	case total >= flushBytes && total-cost < flushBytes:
		h.ScheduleFlush(0)
	case total == cost:
		h.ScheduleFlush(h.config.FlushInterval)
	}
}

// getLogDelay returns how long a write of the log should wait for more entries.
func (f *flusher) getLogDelay() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if delay := time.Until(f.gatherEnd); delay > 0 && delay <= 2*logGatherTime {
		return delay
	}
	return 0
}

func (h *Host) runFlusher() {
	f := &h.flusher
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-f.timer.C:
		}
		f.mutex.Lock()
		f.dueAt = time.Time{}
		f.mutex.Unlock()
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
			g.proposeQueued()
			if isUrgent && len(g.proposals) > 0 {
				g.touch().MarkUrgent()
			}
		}
	})
}
