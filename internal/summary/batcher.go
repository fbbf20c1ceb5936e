package summary

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// batcher joins concurrent requests with equal keys into one call of run. A request runs
// at once if no batch of its key is running. Otherwise it waits for that batch to end,
// but no longer than its own delay, so batches grow with the load.
type batcher[Key comparable, Request any] struct {
	tasks *taskGroup
	run   func(ctx context.Context, requests []Request)

	mutex  sync.Mutex
	queues map[Key]*batchQueue[Request]
}

type batchQueue[Request any] struct {
	runningCount int
	waiting      []*batchMember[Request]
}

type batchMember[Request any] struct {
	request Request
	delay   time.Duration
	// done is closed when run has returned.
	done chan struct{}
}

// maxDelayRatio keeps a request from being joined with far slower ones when its delay ends.
const maxDelayRatio = 4

// submit returns once run has handled request. If ctx ends first, a batch that has started goes on.
func (b *batcher[Key, Request]) submit(ctx context.Context, key Key, request Request, delay time.Duration) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	member := &batchMember[Request]{request, delay, make(chan struct{})}
	b.mutex.Lock()
	if b.queues[key] == nil {
		b.queues[key] = &batchQueue[Request]{}
	}
	queue := b.queues[key]
	queue.waiting = append(queue.waiting, member)
	b.startIdleQueue(key, queue)
	b.mutex.Unlock()
	for expired := time.After(delay); ; {
		select {
		case <-member.done:
			return nil
		case <-expired:
			b.mutex.Lock()
			if slices.Contains(queue.waiting, member) {
				b.startBatch(key, queue, maxDelayRatio*delay)
			}
			b.mutex.Unlock()
		case <-b.tasks.ctx.Done():
			return errClosed
		case <-ctx.Done():
			b.mutex.Lock()
			queue.waiting = slices.DeleteFunc(queue.waiting, func(other *batchMember[Request]) bool { return other == member })
			b.mutex.Unlock()
			return ctx.Err()
		}
	}
}

// startIdleQueue requires the mutex.
func (b *batcher[Key, Request]) startIdleQueue(key Key, queue *batchQueue[Request]) {
	switch {
	case queue.runningCount > 0:
	case len(queue.waiting) > 0:
		b.startBatch(key, queue, math.MaxInt64)
	default:
		delete(b.queues, key)
	}
}

// startBatch runs the waiting requests with delays up to maxDelay. It requires the mutex.
func (b *batcher[Key, Request]) startBatch(key Key, queue *batchQueue[Request], maxDelay time.Duration) {
	var members, others []*batchMember[Request]
	var requests []Request
	for _, member := range queue.waiting {
		if member.delay <= maxDelay {
			members, requests = append(members, member), append(requests, member.request)
		} else {
			others = append(others, member)
		}
	}
	queue.waiting, queue.runningCount = others, queue.runningCount+1
	b.tasks.start(func(ctx context.Context) {
		b.run(ctx, requests)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		queue.runningCount--
		b.startIdleQueue(key, queue)
		for _, member := range members {
			close(member.done)
		}
	})
}
