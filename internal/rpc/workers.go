package rpc

import (
	"context"
	"sync"
	"sync/atomic"
)

const maxIdleWorkers = 64

// workerPool runs each task at once, on a goroutine that has run others if one is idle. A new
// goroutine would copy its stack several times in each handler.
type workerPool struct {
	goroutines *sync.WaitGroup
	tasks      chan func()
	idleCount  atomic.Int32
}

// start runs task. Idle goroutines end with ctx.
func (p *workerPool) start(ctx context.Context, task func()) {
	select {
	case p.tasks <- task:
	default:
		p.goroutines.Go(func() {
			for next := task; next != nil; next = p.waitForTask(ctx) {
				next()
			}
		})
	}
}

// waitForTask returns nil if the goroutine should end.
func (p *workerPool) waitForTask(ctx context.Context) func() {
	defer p.idleCount.Add(-1)
	idleCount := p.idleCount.Add(1)
	if idleCount > maxIdleWorkers {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-ctx.Done():
		return nil
	}
}
