package ingest

import (
	"slices"
	"sync"
	"time"
)

// completion is the outcome of one command.
type completion struct {
	isDone bool
	result any
	err    error
}

// completionSet collects the outcomes of the commands of one message, and wakes
// its goroutine once, after the last.
type completionSet struct {
	// callbacks[i] sets completions[i]. They are kept for the next message.
	callbacks  []func(result any, err error)
	allDone    chan struct{}
	isComplete bool // belongs to the waiting goroutine

	mutex       sync.Mutex
	completions []completion
	// pendingCount is the expected completions minus those received. It is at most
	// 0 until setExpectedCount adds the former.
	pendingCount int
}

var completionSetPool = sync.Pool{New: func() any { return &completionSet{allDone: make(chan struct{}, 1)} }}

// acquireCompletionSet returns a set with at least count callbacks. The caller
// must call release.
func acquireCompletionSet(count int) *completionSet {
	set := completionSetPool.Get().(*completionSet)
	for index := len(set.callbacks); index < count; index++ {
		set.callbacks = append(set.callbacks, func(result any, err error) { set.record(index, completion{true, result, err}) })
	}
	set.completions = append(set.completions[:0], make([]completion, count)...)
	return set
}

func (c *completionSet) record(index int, outcome completion) {
	c.mutex.Lock()
	c.completions[index] = outcome
	c.pendingCount--
	isLast := c.pendingCount == 0
	c.mutex.Unlock()
	if isLast {
		c.allDone <- struct{}{}
	}
}

// setExpectedCount gives the number of callbacks that will run. It must precede any wait.
func (c *completionSet) setExpectedCount(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingCount += count
	c.isComplete = c.pendingCount == 0
}

// waitUntilComplete reports whether all expected callbacks have run before canceled is closed or timeout expires.
func (c *completionSet) waitUntilComplete(canceled <-chan struct{}, timeout <-chan time.Time) bool {
	if len(c.allDone) > 0 {
		canceled, timeout = nil, nil
	}
	if !c.isComplete {
		select {
		case <-c.allDone:
			c.isComplete = true
		case <-canceled:
		case <-timeout:
		}
	}
	return c.isComplete
}

// hasCompletions reports whether takeCompletions would pass any.
func (c *completionSet) hasCompletions() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.completions, func(outcome completion) bool { return outcome.isDone })
}

// takeCompletions passes the completions since its last call to visit.
func (c *completionSet) takeCompletions(visit func(index int, outcome completion)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, outcome := range c.completions {
		if outcome.isDone {
			c.completions[index] = completion{}
			visit(index, outcome)
		}
	}
}

// release ends the use of the set.
func (c *completionSet) release() {
	if c.isComplete { // Otherwise callbacks can still run.
		completionSetPool.Put(c)
	}
}
