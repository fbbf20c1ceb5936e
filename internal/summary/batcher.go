package summary

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"
)

// batcher joins concurrent requests with equal keys into one call of run. A request runs
// at once if no batch of its key is running, and otherwise with the next one, so
// batches grow with the load.
type batcher[Key, Request comparable] struct {
	tasks *taskGroup
	run   func(ctx context.Context, requests []Request)

	mutex sync.Mutex
	// next has the waiting batch of each key that has a running one.
	next map[Key]*batch[Request]
}

type batch[Request any] struct {
	requests []Request
	done     chan struct{}
}

func newBatcher[Key, Request comparable](tasks *taskGroup, run func(context.Context, []Request)) *batcher[Key, Request] {
	return &batcher[Key, Request]{tasks: tasks, run: run, next: map[Key]*batch[Request]{}}
}

// submit returns once run has handled request. If ctx ends first, a batch that has started goes on.
func (b *batcher[Key, Request]) submit(ctx context.Context, key Key, request Request) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	b.mutex.Lock()
	if b.next[key] == nil {
		b.next[key] = &batch[Request]{done: make(chan struct{})}
		b.tasks.start(func(ctx context.Context) { b.runBatches(ctx, key) })
	}
	joined := b.next[key]
	joined.requests = append(joined.requests, request)
	b.mutex.Unlock()
	select {
	case <-joined.done:
		return nil
	case <-b.tasks.ctx.Done():
		return errClosed
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next[key] == joined {
		joined.requests = slices.DeleteFunc(joined.requests, func(other Request) bool { return other == request })
	}
	return ctx.Err()
}

func (b *batcher[Key, Request]) runBatches(ctx context.Context, key Key) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for current := b.next[key]; len(current.requests) > 0; current = b.next[key] {
		b.next[key] = &batch[Request]{done: make(chan struct{})}
		b.mutex.Unlock()
		b.run(ctx, current.requests)
		close(current.done)
		b.mutex.Lock()
	}
	delete(b.next, key)
}

// getCostTier is equal for costs within a factor of 16, so that no request is batched with a far slower one.
func getCostTier(cost time.Duration) int {
	return (bits.Len64(uint64(cost/(4*time.Millisecond))) + 3) / 4
}
