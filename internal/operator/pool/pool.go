// Package pool bounds and orders the CPU work of evaluations.
//
// A Pool has a fixed number of slots and no goroutines of its own. Work is a
// loop of short units; a goroutine holds a slot only for one unit at a time
// while anyone else waits. A free slot goes to the waiter with the most urgent
// priority, and in turn among equal ones. The queue holds at most one waiter
// per slot for each running call, so its callers' admission control bounds it.
package pool

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Priority orders work. A lower value is more urgent.
type Priority uint8

// The priorities.
const (
	// Query is for work that a client waits for. It becomes Rebuild once it has
	// used QueryAllowance, so only cheap queries overtake advances.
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
const QueryAllowance = 5 * time.Millisecond

// yieldInterval is how long a goroutine runs units before it lets the Go
// scheduler run others, which it would otherwise do only after 10 ms.
const yieldInterval = time.Millisecond

// Pool is a semaphore with priorities.
type Pool struct {
	slotCount   int
	waiterCount atomic.Int32

	mutex     sync.Mutex
	freeCount int
	waiters   [priorityCount]list.List // of chan struct{}, closed to pass a slot
	// warmUpTurns is the number of slots that WarmUp gets before Rebuild's next one.
	warmUpTurns int
}

// New returns a Pool that runs at most slotCount units at a time.
func New(slotCount int) *Pool { return &Pool{slotCount: slotCount, freeCount: slotCount} }

// CountWaiters returns the number of goroutines that wait for a slot.
func (p *Pool) CountWaiters() int { return int(p.waiterCount.Load()) }

// acquire waits for a slot and reports false if ctx ends first. With
// holdsSlot, the caller offers its own slot after it has joined the queue.
func (p *Pool) acquire(ctx context.Context, priority Priority, holdsSlot bool) bool {
	p.mutex.Lock()
	if !holdsSlot && p.freeCount > 0 {
		p.freeCount--
		p.mutex.Unlock()
		return true
	}
	granted := make(chan struct{})
	element := p.waiters[priority].PushBack(granted)
	p.waiterCount.Add(1)
	if holdsSlot {
		p.passSlot()
	}
	p.mutex.Unlock()

	select {
	case <-granted:
		return true
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-granted:
		p.passSlot()
	default:
		p.waiters[priority].Remove(element)
		p.waiterCount.Add(-1)
	}
	return false
}

func (p *Pool) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.passSlot()
}

// passSlot gives a slot to the first waiter, or frees it. The mutex is held.
func (p *Pool) passSlot() {
	order := [...]Priority{Query, Advance, Rebuild, WarmUp}
	if p.warmUpTurns > 0 {
		order[2], order[3] = WarmUp, Rebuild
	}
	for _, priority := range order {
		if first := p.waiters[priority].Front(); first != nil {
			switch priority {
			case Rebuild:
				p.warmUpTurns = min(1+p.waiters[Rebuild].Len()/p.slotCount, maxWarmUpTurns)
			case WarmUp:
				p.warmUpTurns = max(p.warmUpTurns-1, 0)
			}
			p.waiterCount.Add(-1)
			close(p.waiters[priority].Remove(first).(chan struct{}))
			return
		}
	}
	p.freeCount++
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

// parallelThreshold is how long a Task runs on its caller's goroutine alone.
// Waking other threads for less work costs more CPU than it saves in latency.
const parallelThreshold = 200 * time.Microsecond

type loop struct {
	*Task
	count     int
	unit      func(index int)
	nextIndex atomic.Int64
	// finished ends when no unit is left to start, which dismisses the waiters.
	finished context.Context
	finish   context.CancelFunc
	helpers  sync.WaitGroup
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
	l.runUnits(min(count, t.pool.slotCount) - 1)
	l.helpers.Wait()
	return ctx.Err()
}

// runUnits runs units until none is left. It starts helperCount goroutines that
// do the same once the Task has passed parallelThreshold.
func (l *loop) runUnits(helperCount int) {
	if !l.pool.acquire(l.finished, l.getPriority(), false) {
		return
	}
	var sinceYield time.Duration
	for l.finished.Err() == nil {
		index := int(l.nextIndex.Add(1)) - 1
		if index >= l.count-1 {
			l.finish()
		}
		if index >= l.count {
			break
		}
		if helperCount > 0 && l.GetElapsed() >= parallelThreshold {
			for ; helperCount > 0; helperCount-- {
				l.helpers.Go(func() { l.runUnits(0) })
			}
		}
		start := time.Now()
		l.unit(index)
		duration := time.Since(start)
		l.elapsed.Add(int64(duration))
		if sinceYield += duration; sinceYield < yieldInterval {
			continue
		}
		sinceYield = 0
		if l.pool.CountWaiters() == 0 {
			runtime.Gosched()
		} else if !l.pool.acquire(l.finished, l.getPriority(), true) {
			return
		}
	}
	l.pool.release()
}
