package summary

import (
	"context"
	"sync"
	"sync/atomic"
)

// taskGroup runs the goroutines that may outlive a call of a Service method.
type taskGroup struct {
	ctx    context.Context
	cancel context.CancelFunc
	// mutex orders each start before or after the cancellation in stop.
	mutex   sync.RWMutex
	running sync.WaitGroup
}

func newTaskGroup() *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{ctx: ctx, cancel: cancel}
}

// start runs task on a new goroutine, unless the group has stopped.
func (g *taskGroup) start(task func(ctx context.Context)) bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.running.Go(func() { task(g.ctx) })
	return true
}

// stop cancels all tasks and waits for them.
func (g *taskGroup) stop() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.running.Wait()
}

// runParallel calls work for every index below count, on the calling goroutine
// and at most limit-1 others.
func runParallel(count, limit int, work func(index int)) {
	var next atomic.Int64
	drain := func() {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			work(index)
		}
	}
	var running sync.WaitGroup
	for range min(count, limit) - 1 {
		running.Go(drain)
	}
	drain()
	running.Wait()
}
