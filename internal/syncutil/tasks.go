package syncutil

import (
	"context"
	"sync"
	"sync/atomic"
)

// TaskGroup runs the background goroutines of a service.
type TaskGroup struct {
	ctx    context.Context
	cancel context.CancelFunc
	// mutex orders each Start before or after the cancellation in Stop.
	mutex   sync.RWMutex
	running sync.WaitGroup
}

// NewTaskGroup returns a running group.
func NewTaskGroup() *TaskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &TaskGroup{ctx: ctx, cancel: cancel}
}

// Start runs task on a new goroutine, unless the group has stopped.
func (g *TaskGroup) Start(task func(ctx context.Context)) bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.running.Go(func() { task(g.ctx) })
	return true
}

// Stop cancels all tasks and waits for them.
func (g *TaskGroup) Stop() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.running.Wait()
}

// RunParallel calls work for every index below count, on the calling goroutine
// and at most limit-1 others. Each of them yields between long calls.
func RunParallel(count, limit int, work func(index int)) {
	var next atomic.Int64
	drain := func() {
		var turn Turn
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			turn.YieldIfDue()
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

// GetContext returns the context of the tasks, which Stop cancels.
func (g *TaskGroup) GetContext() context.Context { return g.ctx }
