package pool

import (
	"slices"
	"time"

	"panedb/internal/syncutil"
)

const (
	// idleTimeout is how long a worker waits for a loop before it ends.
	idleTimeout        = 20 * time.Second
	minSpareProcessors = 2
	// A worker of low priority is starved if it waits for a core during starvationShare
	// of starvationWindow of work: other threads, perhaps of another process, want
	// every core. Workers then have the normal priority for starvationPause.
	starvationWindow = time.Second
	starvationShare  = 0.8
	starvationPause  = 10 * time.Second
	// A reserved task that still runs after maxReservedAge counts as starved too.
	maxReservedAge = 3 * time.Second
)

// worker is a goroutine that runs units. An unprivileged thread cannot raise its
// priority again, so a worker that needs another priority ends, with its thread.
type worker struct {
	pool          *Pool
	wake          chan struct{}
	isLowPriority bool
	turn          syncutil.Turn
	// busyTime is the duration of the units since the thread had waited for runQueueTime in all.
	busyTime, runQueueTime time.Duration
}

// wakeWorker makes one more worker look for a loop, if the limit allows. It requires the mutex.
func (p *Pool) wakeWorker() {
	if last := len(p.idleWorkers) - 1; last >= 0 {
		p.idleWorkers[last].wake <- struct{}{}
		p.idleWorkers = p.idleWorkers[:last]
	} else if p.workerCount < p.workerLimit {
		p.workerCount++
		go (&worker{pool: p, wake: make(chan struct{}, 1), isLowPriority: p.shouldLowerPriority()}).run()
	}
}

// shouldLowerPriority requires the mutex. A thread of low priority keeps its Go
// processor while it waits for a core, so other goroutines need spare ones.
func (p *Pool) shouldLowerPriority() bool {
	return canLowerPriority && time.Since(p.starvedAt) > starvationPause && p.hasSpareProcessors
}

func (w *worker) run() {
	if w.isLowPriority {
		lowerThreadPriority()
		w.runQueueTime, _ = w.pool.readRunQueueTime()
	}
	for l := w.waitTurn(); l != nil; l = w.waitTurn() {
		w.busyTime += l.runUnits(turnDuration)
		l.workerCount.Add(-1)
		l.workers.Done()
		// Without spare processors, Go would run other goroutines and poll the network only after 10 ms. With
		// them, a yield would only give 10 ms to each runnable goroutine for each turn of a worker.
		if !w.pool.hasSpareProcessors {
			w.turn.YieldIfDue()
		}
	}
}

// waitTurn returns the next loop, or nil once the worker has left the pool.
func (w *worker) waitTurn() *loop {
	p := w.pool
	isReviewDue, isStarved := w.busyTime >= starvationWindow, false
	if isReviewDue && w.isLowPriority {
		if total, err := p.readRunQueueTime(); err == nil {
			isStarved, w.runQueueTime = float64(total-w.runQueueTime) > starvationShare*float64(w.busyTime), total
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isStarved {
		p.starvedAt = time.Now()
	}
	if isReviewDue {
		w.busyTime = 0
	}
	for {
		if slices.ContainsFunc(p.reservedLoops, (*loop).isOverdue) {
			p.starvedAt = time.Now()
		}
		if (isReviewDue || w.isLowPriority) && w.isLowPriority != p.shouldLowerPriority() {
			p.workerCount--
			p.wakeWorker()
			return nil
		}
		if l := p.takeTurn(); l != nil {
			if int(l.nextIndex.Load()) < l.count-1 {
				p.wakeWorker()
			}
			return l
		}
		if !w.waitWake() {
			p.workerCount--
			return nil
		}
	}
}

// waitWake releases the mutex while the worker is idle. It reports false after idleTimeout.
func (w *worker) waitWake() bool {
	p := w.pool
	p.idleWorkers = append(p.idleWorkers, w)
	p.mutex.Unlock()
	select {
	case <-w.wake:
		w.turn = syncutil.Turn{}
		p.mutex.Lock()
		return true
	case <-time.After(idleTimeout):
	}
	p.mutex.Lock()
	if index := slices.Index(p.idleWorkers, w); index >= 0 {
		p.idleWorkers = slices.Delete(p.idleWorkers, index, index+1)
		return false
	}
	<-w.wake
	return true
}
