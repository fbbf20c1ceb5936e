package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/watermark"
)

// variable holds an immutable value that can be read without a lock and watched for changes. The
// zero value holds the zero T.
type variable[T any] struct {
	mutex   sync.Mutex // serializes writers
	current atomic.Pointer[revision[T]]
}

type revision[T any] struct {
	value    T
	replaced chan struct{}
}

func (v *variable[T]) load() *revision[T] {
	if current := v.current.Load(); current != nil {
		return current
	}
	v.current.CompareAndSwap(nil, &revision[T]{replaced: make(chan struct{})})
	return v.current.Load()
}

func (v *variable[T]) get() T { return v.load().value }

// watch returns the value and a channel that is closed when it is replaced.
func (v *variable[T]) watch() (T, <-chan struct{}) {
	current := v.load()
	return current.value, current.replaced
}

func (v *variable[T]) set(value T) { v.update(func(T) (T, bool) { return value, true }) }

// update replaces the value with the result of change, if change also returns true.
func (v *variable[T]) update(change func(T) (T, bool)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	current := v.load()
	if value, isChanged := change(current.value); isChanged {
		v.current.Store(&revision[T]{value: value, replaced: make(chan struct{})})
		close(current.replaced)
	}
}

// waitUntil returns the first value that satisfies condition.
func (v *variable[T]) waitUntil(ctx context.Context, condition func(T) bool) (T, error) {
	for {
		value, replaced := v.watch()
		if condition(value) {
			return value, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}

// resetTimer makes timer fire at a monotonic time in milliseconds.
func resetTimer(timer *time.Timer, wakeAt int64) {
	if wakeAt == epoch.NoWake {
		timer.Stop()
		return
	}
	timer.Reset(time.Duration(wakeAt-watermark.MonotonicNow()) * time.Millisecond)
}

// withCancelFrom returns a child of ctx that also ends with other.
func withCancelFrom(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(other, cancel)
	return ctx, func() { stop(); cancel() }
}
