package ingest

import (
	"context"
	"time"
)

// Small writes can keep a large one from ever finding its memory free. So the retry of a large
// write pauses the admission of new ones, and waits for those in progress.
//
// A request holds its memory until its forwarded parts are saved. So a forwarded write must never
// wait for a request or a pause: two nodes would wait for each other. It uses writeMemory.overflow instead.

const (
	// starvedAfter is for how many milliseconds a request must have been refused to start a pause.
	starvedAfter = 3_000
	// A pause ends with its request, or after pauseTimeout. Pauses start at least pauseInterval apart.
	pauseTimeout  = 3 * time.Second
	pauseInterval = 10 * time.Second
	// pausePollInterval is the time between two attempts to reserve memory in a pause.
	pausePollInterval = 5 * time.Millisecond
	// overflowTimeout bounds the wait of a forwarded write for other forwarded writes.
	overflowTimeout = 3 * time.Second
)

type admissionPause struct {
	startedAt time.Time
	ctx       context.Context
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
	started := &admissionPause{startedAt: time.Now(), ctx: ctx, cancel: cancel}
	m.lastPause.Store(started)
	return started
}

func (m *writeMemory) waitForAdmission() {
	if pause := m.lastPause.Load(); pause != nil {
		<-pause.ctx.Done()
	}
}

func (m *writeMemory) isPaused() bool {
	pause := m.lastPause.Load()
	return pause != nil && pause.ctx.Err() == nil
}

// reserveForwarded reserves size bytes, at most getRequestLimit, for a write that another node has forwarded.
func (m *writeMemory) reserveForwarded(ctx context.Context, size int64) (release func(), err error) {
	if shared := (&reservation{memory: m}); !m.isPaused() && shared.Reserve(size) == nil {
		return shared.release, nil
	}
	ctx, cancel := context.WithTimeout(ctx, overflowTimeout)
	defer cancel()
	if !m.overflow.TryAcquire(size) && (!m.isLarge(size) || m.overflow.Acquire(ctx, size) != nil) {
		return nil, ErrOverloaded.Errorf("the writes in progress hold %s of %d bytes, and forwarded writes up to %d more", FlagMaxInFlightBytes, m.limit, m.getRequestLimit())
	}
	if err := m.account.Reserve(size); err != nil {
		m.overflow.Release(size)
		return nil, err
	}
	return func() {
		m.account.Release(size)
		m.overflow.Release(size)
	}, nil
}

// waitForMemory reports whether a failed reservation of size more bytes should be tried again.
func (r *reservation) waitForMemory(size int64) bool {
	if r.pause == nil && r.memory.isLarge(r.sizeBytes+size) && r.attempt != nil && r.attempt.getRefusalDuration() >= starvedAfter {
		r.pause = r.memory.startPause()
	}
	if r.pause == nil {
		return false
	}
	select {
	case <-r.pause.ctx.Done():
		return false
	case <-time.After(pausePollInterval):
		return true
	}
}
