package replica

import (
	"sync"
	"sync/atomic"
	"time"
)

// flushBytes is how many waiting bytes end the delay of a flush.
const flushBytes = 512 << 10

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
}

// ScheduleFlush has the enqueued commands of all groups proposed after delay, or earlier.
func (h *Host) ScheduleFlush(delay time.Duration) {
	if dueAt, isScheduled := h.flusher.scheduleFlush(delay); isScheduled {
		h.gather.recordSchedule(dueAt, delay > 0)
	}
}

// scheduleFlush reports false if an earlier flush is scheduled.
func (f *flusher) scheduleFlush(delay time.Duration) (dueAt time.Time, isScheduled bool) {
	dueAt = time.Now().Add(delay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.dueAt.IsZero() && f.dueAt.Before(dueAt) {
		return dueAt, false
	}
	f.dueAt = dueAt
	f.timer.Reset(delay)
	return dueAt, true
}

// addQueuedBytes schedules the flush of a command of the given cost.
func (h *Host) addQueuedBytes(cost int64) {
	switch total := h.flusher.queuedBytes.Add(cost); {
	case total >= flushBytes && total-cost < flushBytes:
		h.ScheduleFlush(0)
	case total == cost:
		h.flusher.scheduleFlush(h.config.FlushInterval)
	}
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
		h.gather.recordFlush(time.Now())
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
