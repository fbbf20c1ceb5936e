// Package pool bounds and orders the CPU work of evaluations.
//
// Work is a loop of short units. A query runs its first units itself, at once. All
// other units run on a bounded number of workers, whose threads have a low kernel
// priority, so that they delay neither requests nor the network. After each turn a
// worker takes the next reserved loop, or the query with the lowest tag of work.Queue.
// Short queries precede reserved loops, for a bounded time.
// The pool holds one entry for each running call, so work.Queue bounds it.
package pool

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// inlineDuration is the time for which a query runs units on its own goroutine.
	inlineDuration = 2 * time.Millisecond
	// turnDuration is how long a worker runs the units of one loop before it chooses again.
	turnDuration = time.Millisecond
	// reservedTurnCount is the number of turns of reserved loops for each turn of a query.
	reservedTurnCount = 3
	// maxPreemptingTurnCount bounds the further turns that short queries take, per worker, while
	// reserved loops are pending. Those have seconds to finish, and a query has milliseconds.
	maxPreemptingTurnCount = 500
	// While other queries wait, one that costs over longQueryCost gets longQueryWorkerCount
	// workers. More would block each other at its tables.
	longQueryCost, longQueryWorkerCount = 200 * time.Millisecond, 2
)

// Pool is the loops that have units left, and the workers that run them.
type Pool struct {
	workerLimit int
	// inlineSlots bounds the callers that run their own units, to workerLimit.
	inlineSlots      chan struct{}
	readRunQueueTime func() (time.Duration, error)
	// hasSpareProcessors says that other goroutines can run while every worker does.
	hasSpareProcessors bool

	mutex       sync.Mutex
	workerCount int
	// idleWorkers is a stack, so that a light load keeps to a few warm threads.
	idleWorkers []*worker
	// Both lists begin with the loop whose last turn is oldest.
	reservedLoops, queryLoops []*loop
	// turnsSinceQuery counts the turns of reserved loops since the last turn of a query.
	turnsSinceQuery int
	// preemptingTurnCount counts those further turns, since reservedLoops was last empty.
	preemptingTurnCount int
	// starvedAt is when a worker of low priority last got too little CPU time.
	starvedAt time.Time
}

// New returns a Pool with at most workerLimit workers, which it starts on demand.
// As many queries may run their first units beside them.
func New(workerLimit int) *Pool {
	return &Pool{
		workerLimit: workerLimit, inlineSlots: make(chan struct{}, workerLimit), readRunQueueTime: readRunQueueTime,
		hasSpareProcessors: runtime.GOMAXPROCS(0) >= workerLimit+minSpareProcessors,
	}
}

// CountWaiters returns the number of loops with units that have not started.
func (p *Pool) CountWaiters() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.reservedLoops) + len(p.queryLoops)
}

// removeFinishedLoops requires the mutex.
func (p *Pool) removeFinishedLoops() {
	isFinished := func(l *loop) bool { return l.finished.Err() != nil }
	p.reservedLoops, p.queryLoops = slices.DeleteFunc(p.reservedLoops, isFinished), slices.DeleteFunc(p.queryLoops, isFinished)
}

// takeTurn returns the loop that a worker runs next, or nil. It requires the mutex,
// and does not allocate, since that could wait for the garbage collector.
func (p *Pool) takeTurn() *loop {
	p.removeFinishedLoops()
	loops := p.selectLoops()
	if len(loops) == 0 {
		return nil
	}
	next := findNextLoop(loops)
	index := slices.Index(loops, next)
	copy(loops[index:], loops[index+1:])
	loops[len(loops)-1] = next
	next.workers.Add(1)
	next.workerCount.Add(1)
	return next
}

// selectLoops returns the list that has the next turn. It requires the mutex.
func (p *Pool) selectLoops() []*loop {
	switch {
	case len(p.reservedLoops) == 0:
		p.turnsSinceQuery, p.preemptingTurnCount = 0, 0
	case len(p.queryLoops) > 0 && p.turnsSinceQuery >= reservedTurnCount:
		p.turnsSinceQuery = 0
	case len(p.queryLoops) > 0 && p.preemptingTurnCount < maxPreemptingTurnCount*p.workerLimit && findNextLoop(p.queryLoops).isShort():
		p.preemptingTurnCount++
	default:
		p.turnsSinceQuery++
		return p.reservedLoops
	}
	return p.queryLoops
}

func findNextLoop(loops []*loop) *loop {
	return slices.MinFunc(loops, func(a, b *loop) int {
		return cmp.Or(cmp.Compare(a.getSaturation(), b.getSaturation()), cmp.Compare(a.getTag(), b.getTag()))
	})
}

// Task is the sequence of loops of one call.
type Task struct {
	pool       *Pool
	isReserved bool
	isUrgent   bool
	tag, cost  time.Duration
	elapsed    atomic.Int64
	createdAt  time.Time
}

// NewTask returns the Task of a query or, with isReserved, of a pane close or of rules.
func (p *Pool) NewTask(isReserved bool) *Task {
	return &Task{pool: p, isReserved: isReserved, createdAt: time.Now()}
}

// MarkUrgent makes the loops of a reserved task run before those of other reserved tasks.
// No loop of t may be running.
func (t *Task) MarkUrgent() { t.isUrgent = true }

func (t *Task) isShort() bool { return max(t.cost, t.GetElapsed()) <= longQueryCost }

func (t *Task) isOverdue() bool { return time.Since(t.createdAt) > maxReservedAge }

// SetTag gives a query the tag of its work.Ticket, which includes the estimated cost.
// No loop of t may be running.
func (t *Task) SetTag(tag, cost time.Duration) { t.tag, t.cost = tag, cost }

// GetElapsed returns the total duration of the units that have run.
func (t *Task) GetElapsed() time.Duration { return time.Duration(t.elapsed.Load()) }

// getTag adds the time by which a query has exceeded its estimate, so that a wrong
// estimate cannot block the others. Reserved loops with equal tags alternate.
func (t *Task) getTag() time.Duration {
	switch {
	case t.isUrgent:
		return -1
	case t.isReserved:
		return 0
	}
	return t.tag + max(t.GetElapsed()-t.cost, 0)
}

type loop struct {
	*Task
	count     int
	unit      func(index int)
	nextIndex atomic.Int64
	// finished ends when no unit is left to start.
	finished    context.Context
	finish      context.CancelFunc
	workers     sync.WaitGroup
	workerCount atomic.Int32
}

// getSaturation is 0 unless l is a long query that has its share of workers.
func (l *loop) getSaturation() int32 {
	if l.isReserved || l.cost <= longQueryCost {
		return 0
	}
	return l.workerCount.Load() / longQueryWorkerCount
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
	if !t.isReserved {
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
		l.runUnits(inlineDuration - l.GetElapsed())
	default:
	}
}

func (l *loop) runOnWorkers() {
	p := l.pool
	p.mutex.Lock()
	if l.isReserved {
		p.reservedLoops = append(p.reservedLoops, l)
	} else {
		p.queryLoops = append(p.queryLoops, l)
	}
	p.wakeWorker()
	p.mutex.Unlock()
	<-l.finished.Done()
	p.mutex.Lock()
	p.removeFinishedLoops()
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
