package ingest

import (
	"context"
	"time"
)

// Small writes can keep a large one from ever finding its memory free. So the retry of a large
// write pauses the admission of new ones, and waits for those in progress. A forwarded one does
// so at once, because its leader cannot tell a retry.

const (
	// starvedAfter is for how many milliseconds a request must have been refused to start a pause.
	starvedAfter = 3_000
	// A pause ends with its request, or after pauseTimeout. Pauses start at least pauseInterval apart.
	pauseTimeout  = 3 * time.Second
	pauseInterval = 10 * time.Second
	// pausePollInterval is the time between two attempts to reserve memory in a pause.
	pausePollInterval = 5 * time.Millisecond
)

type admissionPause struct {
	startedAt time.Time
	done      <-chan struct{}
	cancel    context.CancelFunc
}

// startPause returns nil if the previous pause is too recent.
func (m *writeMemory) startPause() *admissionPause {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if previous := m.lastPause.Load(); previous != nil && time.Since(previous.startedAt) < pauseInterval {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), pauseTimeout)
	started := &admissionPause{startedAt: time.Now(), done: ctx.Done(), cancel: cancel}
	m.lastPause.Store(started)
	return started
}

func (m *writeMemory) waitForAdmission() {
	if pause := m.lastPause.Load(); pause != nil {
		<-pause.done
	}
}

// waitForMemory reports whether a failed reservation of size more bytes should be tried again.
func (r *reservation) waitForMemory(size int64) bool {
	isLarge := r.sizeBytes+size > r.memory.limit/smallRequestDivisor
	if r.pause == nil && isLarge && (r.isForwarded || (r.attempt != nil && r.attempt.getRefusalDuration() >= starvedAfter)) {
		r.pause = r.memory.startPause()
	}
	if r.pause == nil {
		return false
	}
	select {
	case <-r.pause.done:
		return false
	case <-time.After(pausePollInterval):
		return true
	}
}
