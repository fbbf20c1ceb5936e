// Package pool bounds and orders the CPU work of evaluations.
//
// Work is a loop of short units. A cheap query runs its units itself, at once. All
// other units run on a bounded number of workers, whose threads have a low kernel
// priority, so that they delay neither requests nor the network. A worker takes
// the most urgent loop, and equal ones in turn. The queue holds one entry for each
// running call, so its callers' admission control bounds it.
package pool

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Priority orders work. A lower value is more urgent.
type Priority uint8

// The priorities.
const (
	// Query is for work that a client waits for. It becomes Rebuild once it has
	// used QueryAllowance, so only cheap queries overtake advances. It alternates
	// with Advance, so that a flood of them cannot stop the epochs.
	Query Priority = iota
	// Advance is for pane closes, corrections and rules.
	Advance
	// Rebuild is for expensive queries.
	Rebuild
	// WarmUp is for work that nothing waits for. It alternates with Rebuild, and
	// gets one more turn for each waiting rebuild, since only warm-ups can end an
	// overload of rebuilds.
	WarmUp
	priorityCount
)

const maxWarmUpTurns = 8

// QueryAllowance is the time that a Task may run at priority Query.
const QueryAllowance = 25 * time.Millisecond

// inlineAllowance is the part of QueryAllowance that runs on the caller's goroutine.
const inlineAllowance = 2 * time.Millisecond

// turnDuration is how long a worker runs the units of one loop before it chooses again.
const turnDuration = time.Millisecond

// Pool is a queue of loops with priorities, and its workers.
type Pool struct {
	workerLimit int
	// inlineSlots bounds the callers that run their own units, to workerLimit.
	inlineSlots      chan struct{}
	readRunQueueTime func() (time.Duration, error)

	mutex       sync.Mutex
	workerCount int
	// idleWorkers is a stack, so that a light load keeps to a few warm threads.
	idleWorkers []*worker
	queues      [priorityCount]list.List // of *loop
	// isAdvanceTurn puts Advance before Query for one turn.
	isAdvanceTurn bool
	// warmUpTurns is the number of turns that WarmUp gets before Rebuild's next one.
	warmUpTurns int
	// starvedAt is when a worker of low priority last got too little CPU time.
	starvedAt time.Time
}

// New returns a Pool with at most workerLimit workers, which it starts on demand.
// As many cheap queries may run beside them.
func New(workerLimit int) *Pool {
	return &Pool{workerLimit: workerLimit, inlineSlots: make(chan struct{}, workerLimit), readRunQueueTime: readRunQueueTime}
}

// CountWaiters returns the number of loops with units that have not started.
func (p *Pool) CountWaiters() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for priority := range p.queues {
		count += p.queues[priority].Len()
	}
	return count
}

// enqueueLoop requires the mutex.
func (p *Pool) enqueueLoop(l *loop) {
	l.queue = &p.queues[l.getPriority()]
	l.element = l.queue.PushBack(l)
}

// dequeueLoop requires the mutex. It does nothing if l is not queued.
func (p *Pool) dequeueLoop(l *loop) {
	if l.queue != nil {
		l.queue.Remove(l.element)
		l.queue = nil
	}
}

// takeTurn returns the loop that a worker runs next, or nil. It requires the mutex.
func (p *Pool) takeTurn() *loop {
	order := [...]Priority{Query, Advance, Rebuild, WarmUp}
	if p.isAdvanceTurn {
		order[0], order[1] = Advance, Query
	}
	if p.warmUpTurns > 0 {
		order[2], order[3] = WarmUp, Rebuild
	}
	for _, priority := range order {
		first := p.queues[priority].Front()
		if first == nil {
			continue
		}
		l := first.Value.(*loop)
		if isFinished := l.finished.Err() != nil; isFinished || l.getPriority() != priority {
			if p.dequeueLoop(l); !isFinished {
				p.enqueueLoop(l)
			}
			return p.takeTurn()
		}
		l.queue.MoveToBack(first) // An allocation could wait for the garbage collector.
		switch p.isAdvanceTurn = priority == Query; priority {
		case Rebuild:
			p.warmUpTurns = min(p.queues[Rebuild].Len(), maxWarmUpTurns) // l is one of them.
		case WarmUp:
			p.warmUpTurns = max(p.warmUpTurns-1, 0)
		}
		l.workers.Add(1)
		return l
	}
	return nil
}

// Task is a sequence of loops with one priority and one allowance.
type Task struct {
	pool     *Pool
	priority Priority
	elapsed  atomic.Int64
}

// NewTask returns a Task.
func (p *Pool) NewTask(priority Priority) *Task { return &Task{pool: p, priority: priority} }

// GetElapsed returns the total duration of the units that have run.
func (t *Task) GetElapsed() time.Duration { return time.Duration(t.elapsed.Load()) }

func (t *Task) getPriority() Priority {
	if t.priority == Query && t.GetElapsed() > QueryAllowance {
		return Rebuild
	}
	return t.priority
}

type loop struct {
	*Task
	count     int
	unit      func(index int)
	nextIndex atomic.Int64
	// finished ends when no unit is left to start.
	finished context.Context
	finish   context.CancelFunc
	workers  sync.WaitGroup

	// Pool.mutex guards the position of the loop. queue is nil if it has none.
	queue   *list.List
	element *list.Element
}

// Run calls unit for each index below count, in parallel, and returns when all
// calls have returned. If ctx ends, it skips the rest and returns ctx's error.
// A unit must not call Run.
func (t *Task) Run(ctx context.Context, count int, unit func(index int)) error {
	if count == 0 {
		return ctx.Err()
	}
	l := &loop{Task: t, count: count, unit: unit}
	l.finished, l.finish = context.WithCancel(ctx)
	defer l.finish()
	if t.priority == Query {
		l.runInline()
	}
	if l.finished.Err() == nil {
		l.runOnWorkers()
	}
	return ctx.Err()
}

func (l *loop) runInline() {
	select {
	case l.pool.inlineSlots <- struct{}{}:
		defer func() { <-l.pool.inlineSlots }()
		l.runUnits(inlineAllowance - l.GetElapsed())
	default:
	}
}

func (l *loop) runOnWorkers() {
	p := l.pool
	p.mutex.Lock()
	p.enqueueLoop(l)
	p.wakeWorker()
	p.mutex.Unlock()
	<-l.finished.Done()
	p.mutex.Lock()
	p.dequeueLoop(l)
	p.mutex.Unlock()
	l.workers.Wait()
}

// runUnits runs units until none is left or they have taken limit, and returns their duration.
func (l *loop) runUnits(limit time.Duration) (total time.Duration) {
	for total < limit && l.finished.Err() == nil {
		index := int(l.nextIndex.Add(1)) - 1
		if index >= l.count-1 {
			l.finish()
		}
		if index >= l.count {
			break
		}
		start := time.Now()
		l.unit(index)
		duration := time.Since(start)
		l.elapsed.Add(int64(duration))
		total += duration
	}
	return total
}
