package syncutil

import (
	"context"
	"sync"
	"sync/atomic"
)

// Variable holds an immutable value that can be read without a lock and watched for changes. The
// zero value holds the zero T.
type Variable[T any] struct {
	mutex   sync.Mutex // serializes writers
	current atomic.Pointer[revision[T]]
}

type revision[T any] struct {
	value    T
	replaced chan struct{}
}

func (v *Variable[T]) load() *revision[T] {
	if current := v.current.Load(); current != nil {
		return current
	}
	v.current.CompareAndSwap(nil, &revision[T]{replaced: make(chan struct{})})
	return v.current.Load()
}

// Get returns the value.
func (v *Variable[T]) Get() T { return v.load().value }

// Watch returns the value and a channel that is closed when it is replaced.
func (v *Variable[T]) Watch() (T, <-chan struct{}) {
	current := v.load()
	return current.value, current.replaced
}

// Set replaces the value.
func (v *Variable[T]) Set(value T) { v.Update(func(T) (T, bool) { return value, true }) }

// Update replaces the value with the result of change, if change also returns true.
func (v *Variable[T]) Update(change func(T) (T, bool)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	current := v.load()
	if value, isChanged := change(current.value); isChanged {
		v.current.Store(&revision[T]{value: value, replaced: make(chan struct{})})
		close(current.replaced)
	}
}

// WaitUntil returns the first value that satisfies condition.
func (v *Variable[T]) WaitUntil(ctx context.Context, condition func(T) bool) (T, error) {
	for {
		value, replaced := v.Watch()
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
