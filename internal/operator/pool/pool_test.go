package pool

import (
	"context"
	"runtime"
	"slices"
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
	for task := range 4 {
		group.Go(func() {
			counts := make([]int, 100)
			assert.NoError(t, p.NewTask(task > 0).Run(t.Context(), len(counts), func(index int) {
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
	require.NoError(t, New(4).NewTask(true).Run(t.Context(), 4, func(int) {
		started.Done()
		started.Wait()
	}))
}

func TestReservedLoopsShareTurnsWithTheQueryOfTheLowestTag(t *testing.T) {
	p := New(1)
	names := map[*loop]string{}
	newLoop := func(name string, isReserved bool, tag time.Duration) *loop {
		l := &loop{Task: p.NewTask(isReserved)}
		l.finished, l.finish = context.WithCancel(t.Context())
		l.SetTag(tag, tag)
		names[l] = name
		return l
	}
	listTurns := func(count int) (order []string) {
		for range count {
			next := p.takeTurn()
			next.workerCount.Add(-1)
			order = append(order, names[next])
		}
		return order
	}
	paneClose, rules := newLoop("pane close", true, 0), newLoop("rules", true, 0)
	expensive, cheap := newLoop("expensive", false, time.Minute), newLoop("cheap", false, time.Second)
	p.reservedLoops, p.queryLoops = []*loop{paneClose, rules}, []*loop{expensive, cheap}
	require.Equal(t, []string{"pane close", "rules", "pane close", "cheap", "rules", "pane close", "rules", "cheap"}, listTurns(8))
	paneClose.MarkUrgent()
	require.Equal(t, []string{"pane close", "pane close", "pane close", "cheap"}, listTurns(4))
	short := newLoop("short", false, time.Millisecond)
	p.queryLoops = append(p.queryLoops, short)
	require.Equal(t, slices.Repeat([]string{"short"}, maxPreemptingTurnCount), listTurns(maxPreemptingTurnCount))
	require.Equal(t, []string{"pane close", "pane close", "pane close", "short"}, listTurns(4))
	short.finish()
	paneClose.finish()
	rules.finish()
	require.Equal(t, []string{"cheap", "cheap"}, listTurns(2))
	cheap.elapsed.Store(int64(2 * time.Minute))
	require.Equal(t, []string{"expensive"}, listTurns(1), "a query that exceeds its estimate loses its position")
	expensive.workerCount.Store(longQueryWorkerCount)
	require.Equal(t, []string{"cheap"}, listTurns(1))
}

func TestQueryStartsWhileEveryWorkerIsBusy(t *testing.T) {
	p := New(1)
	hasRun := false
	require.NoError(t, p.NewTask(true).Run(t.Context(), 1, func(int) {
		assert.NoError(t, p.NewTask(false).Run(t.Context(), 1, func(int) { hasRun = true }))
	}))
	require.True(t, hasRun)
}

func TestCancellationSkipsUnitsAndLeavesTheQueue(t *testing.T) {
	p := New(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	callCount := 0
	err := p.NewTask(true).Run(ctx, 100, func(int) {
		callCount++
		waiting := make(chan error)
		go func() { waiting <- p.NewTask(true).Run(ctx, 1, func(int) { t.Error("a canceled unit ran") }) }()
		waitForWaiters(p, 2)
		cancel()
		assert.ErrorIs(t, <-waiting, context.Canceled)
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, callCount)
	require.Zero(t, p.CountWaiters())
}
