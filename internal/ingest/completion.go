package ingest

import (
	"context"
	"sync"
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
	callbacks []func(result any, err error)
	allDone   chan struct{}

	mutex       sync.Mutex
	completions []completion
	// pendingCount is the expected completions minus those received. It is at most
	// 0 until wait adds the former.
	pendingCount int
}

var completionSetPool = sync.Pool{New: func() any { return &completionSet{allDone: make(chan struct{}, 1)} }}

// acquireCompletionSet returns a set with at least count callbacks. The caller
// must call wait.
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

// wait waits until expectedCount callbacks have run or ctx ends, and passes the
// completions so far to visit. The set must not be used afterwards.
func (c *completionSet) wait(ctx context.Context, expectedCount int, visit func(index int, outcome completion)) {
	c.mutex.Lock()
	c.pendingCount += expectedCount
	isComplete := c.pendingCount == 0
	c.mutex.Unlock()
	if !isComplete {
		select {
		case <-c.allDone:
			isComplete = true
		case <-ctx.Done(): // Callbacks can still run, so the set is not reused.
		}
	}
	c.mutex.Lock()
	for index, outcome := range c.completions {
		if outcome.isDone {
			visit(index, outcome)
		}
	}
	c.mutex.Unlock()
	if isComplete {
		completionSetPool.Put(c)
	}
}
