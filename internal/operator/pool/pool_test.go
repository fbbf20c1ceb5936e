package pool

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func waitForWaiters(p *Pool, count int) {
	for p.CountWaiters() != count {
		runtime.Gosched()
	}
}

func TestRunCallsEachUnitOnceWithinTheBound(t *testing.T) {
	p := New(3)
	var running atomic.Int32
	var group sync.WaitGroup
	for priority := range priorityCount {
		group.Go(func() {
			counts := make([]int, 100)
			assert.NoError(t, p.NewTask(priority).Run(t.Context(), len(counts), func(index int) {
				assert.LessOrEqual(t, running.Add(1), int32(3+1)) // The query begins inline.
				time.Sleep(100 * time.Microsecond)
				counts[index]++
				running.Add(-1)
			}))
			for _, count := range counts {
				assert.Equal(t, 1, count)
			}
		})
	}
	group.Wait()
	require.Zero(t, p.CountWaiters())
}

func TestLoopUsesEveryWorker(t *testing.T) {
	var started sync.WaitGroup
	started.Add(4)
	require.NoError(t, New(4).NewTask(Advance).Run(t.Context(), 4, func(int) {
		started.Done()
		started.Wait()
	}))
}

// newQuery returns a Task that has already run for elapsed.
func newQuery(p *Pool, elapsed time.Duration) *Task {
	task := p.NewTask(Query)
	task.elapsed.Store(int64(elapsed))
	return task
}

func TestUrgentTasksRunBetweenTheUnitsOfOthers(t *testing.T) {
	p := New(1)
	var order []string
	var group sync.WaitGroup
	require.NoError(t, p.NewTask(WarmUp).Run(t.Context(), 2, func(index int) {
		if order = append(order, "warm-up"); index > 0 {
			return
		}
		assert.NoError(t, newQuery(p, 0).Run(t.Context(), 1, func(int) { order = append(order, "cheap query") }))
		for waiterCount, waiter := range []struct {
			name string
			task *Task
		}{
			{"expensive query", newQuery(p, 2*QueryAllowance)},
			{"advance", p.NewTask(Advance)},
			{"query", newQuery(p, inlineAllowance)},
			{"second query", newQuery(p, inlineAllowance)},
		} {
			group.Go(func() {
				assert.NoError(t, waiter.task.Run(t.Context(), 1, func(int) { order = append(order, waiter.name) }))
			})
			waitForWaiters(p, waiterCount+2)
		}
		time.Sleep(turnDuration)
	}))
	group.Wait()
	require.Equal(t, []string{"warm-up", "cheap query", "query", "advance", "second query", "expensive query", "warm-up"}, order)
}

func TestCancellationSkipsUnitsAndLeavesTheQueue(t *testing.T) {
	p := New(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	callCount := 0
	err := p.NewTask(Advance).Run(ctx, 100, func(int) {
		callCount++
		waiting := make(chan error)
		go func() { waiting <- p.NewTask(Rebuild).Run(ctx, 1, func(int) { t.Error("a canceled unit ran") }) }()
		waitForWaiters(p, 2)
		cancel()
		assert.ErrorIs(t, <-waiting, context.Canceled)
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, callCount)
	require.Zero(t, p.CountWaiters())
}
