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
				assert.LessOrEqual(t, running.Add(1), int32(3))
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
	require.Equal(t, 3, p.freeCount)
	require.Zero(t, p.CountWaiters())
}

func TestUrgentTasksRunBetweenTheUnitsOfOthers(t *testing.T) {
	p := New(1)
	expensive := p.NewTask(Query)
	expensive.elapsed.Store(int64(2 * QueryAllowance))
	var order []string
	var group sync.WaitGroup
	require.NoError(t, p.NewTask(WarmUp).Run(t.Context(), 2, func(index int) {
		if order = append(order, "warm-up"); index > 0 {
			return
		}
		for name, task := range map[string]*Task{"expensive query": expensive, "advance": p.NewTask(Advance), "query": p.NewTask(Query)} {
			group.Go(func() { assert.NoError(t, task.Run(t.Context(), 1, func(int) { order = append(order, name) })) })
		}
		waitForWaiters(p, 3)
		time.Sleep(yieldInterval)
	}))
	group.Wait()
	require.Equal(t, []string{"warm-up", "query", "advance", "expensive query", "warm-up"}, order)
}

func TestCancellationSkipsUnitsAndLeavesTheQueue(t *testing.T) {
	p := New(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	callCount := 0
	err := p.NewTask(Advance).Run(ctx, 100, func(int) {
		callCount++
		waiting := make(chan error)
		go func() { waiting <- p.NewTask(Query).Run(ctx, 1, func(int) { t.Error("a canceled unit ran") }) }()
		waitForWaiters(p, 1)
		cancel()
		require.ErrorIs(t, <-waiting, context.Canceled)
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, callCount)
	require.Equal(t, 1, p.freeCount)
}
