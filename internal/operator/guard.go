package operator

import (
	"cmp"
	"context"

	"panedb/internal/operator/pool"
	"panedb/internal/panics"
	"panedb/internal/store"
)

// guardedTask is the pool.Task of one call. A panic in it, or a fault under a
// mapped page, fails the call instead of ending the process. It can leave cached
// bindings half built, so the cache is discarded and concurrent calls fail too.
type guardedTask struct {
	*pool.Task
	cache *bindingCache
	// priorFailure is cache.failure as of the start of the call.
	priorFailure *error
}

func (e *Evaluator) newTask(isReserved bool) guardedTask {
	return guardedTask{Task: e.pool.NewTask(isReserved), cache: e.cache, priorFailure: e.cache.failure.Load()}
}

// Run is pool.Task.Run. It skips the units that remain after a panic.
func (t guardedTask) Run(ctx context.Context, count int, unit func(index int)) error {
	err := t.Task.Run(ctx, count, func(index int) {
		if t.getFailure() == nil {
			t.catchPanic(func() { unit(index) })
		}
	})
	return cmp.Or(t.getFailure(), err)
}

func (t guardedTask) catchPanic(run func()) {
	if err := panics.Catch(func() error { run(); return nil }); err != nil {
		t.cache.discard(err)
	}
}

// getFailure returns the error of a panic in any call since this one started.
func (t guardedTask) getFailure() error {
	if failure := t.cache.failure.Load(); failure != t.priorFailure {
		return *failure
	}
	return nil
}

// checkReader fails the running calls if a fault has emptied some result of reader. It
// must precede the release of each lock that guards what was built from those results.
func (c *bindingCache) checkReader(reader *store.Reader) {
	if err := reader.Err(); err != nil {
		c.discard(err)
	}
}

// discard drops every state. A call that starts after failure is set finds none of them.
func (c *bindingCache) discard(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failure.Store(&cause)
	c.clearStates()
}
