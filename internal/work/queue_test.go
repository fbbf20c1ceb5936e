package work

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func admitShape(ctx context.Context, queue *Queue, shape uint64, cost time.Duration) (*Ticket, error) {
	return queue.Admit(WithOrigin(ctx, Origin{Shape: shape}), cost)
}

func TestShapesAlternateAndCheapJobsDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(1)
		var order []uint64
		var mutex sync.Mutex
		var jobs sync.WaitGroup
		for _, shape := range []uint64{1, 1, 1, 2, 2} {
			jobs.Go(func() {
				ticket, err := admitShape(t.Context(), queue, shape, time.Second)
				assert.NoError(t, err)
				defer ticket.Release()
				mutex.Lock()
				order = append(order, shape)
				mutex.Unlock()
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		start := time.Now()
		cheap, err := admitShape(t.Context(), queue, 3, time.Millisecond)
		require.NoError(t, err)
		cheap.Release()
		_, err = queue.Admit(WithOrigin(t.Context(), Origin{IsReserved: true}), time.Hour)
		require.NoError(t, err)
		require.Zero(t, time.Since(start))

		jobs.Wait()
		require.Equal(t, []uint64{1, 2, 1, 2, 1}, order)
		require.Empty(t, queue.jobs)
	})
}

// The jobs take three times their estimate, and arrive at ten times the capacity.
func TestExcessIsRefusedAtOnceAndTheRestFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobDuration, calibrationCount, jobCount = 300 * time.Millisecond, 1000, 5000
		queue := NewQueue(1)
		var finishedCount, timeoutCount atomic.Int64
		var jobs sync.WaitGroup
		for index := range jobCount {
			jobs.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				start := time.Now()
				ticket, err := admitShape(ctx, queue, 1, jobDuration/3)
				defer ticket.Release()
				switch {
				case err == nil:
					time.Sleep(jobDuration)
					finishedCount.Add(1)
				case errors.Is(err, ErrOverloaded):
					assert.Zero(t, time.Since(start))
				}
				if ctx.Err() != nil && index >= calibrationCount {
					timeoutCount.Add(1)
				}
			})
			time.Sleep(jobDuration / 10)
		}
		jobs.Wait()
		require.Zero(t, timeoutCount.Load())
		require.GreaterOrEqual(t, finishedCount.Load(), int64(jobCount/10))
		require.Zero(t, queue.waitingCount)
	})
}

func TestMeterAddsUpTheWorkOfItsContext(t *testing.T) {
	var meter Meter
	ctx := WithMeter(t.Context(), &meter)
	Record(ctx, Counts{SeriesBound: 2, Calls: 1})
	Record(ctx, Counts{SeriesBound: 6}.Scale(0.5))
	Record(t.Context(), Counts{Calls: 1})
	require.Equal(t, Counts{SeriesBound: 5, Calls: 1}, meter.GetCounts())
}

func TestOvertakenJobIsRefusedBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(1)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := admitShape(ctx, queue, 0, time.Second)
		require.NoError(t, err)
		time.AfterFunc(time.Millisecond, func() {
			for shape := range uint64(3) {
				go func() { _, _ = admitShape(t.Context(), queue, 2+shape, 2*time.Second) }()
			}
		})
		_, err = admitShape(ctx, queue, 1, 5*time.Second)
		require.ErrorIs(t, err, ErrOverloaded)
	})
}

func TestSaturatedQueueRefusesWaitsThatABurstMayHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 100 * time.Millisecond
		queue := NewQueue(1)
		var jobs sync.WaitGroup
		for range 140 {
			jobs.Go(func() {
				ticket, err := admitShape(t.Context(), queue, 1, cost)
				assert.NoError(t, err)
				time.Sleep(cost)
				ticket.Release()
			})
		}
		time.Sleep(saturationTime + cost)
		require.True(t, queue.IsSaturated())
		_, err := admitShape(t.Context(), queue, 1, cost)
		require.ErrorIs(t, err, ErrOverloaded)
		jobs.Wait()
		require.False(t, queue.IsSaturated())
	})
}

func TestLongJobsWaitDuringAnAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, admitted := NewQueue(8), make(chan time.Duration, 5)
		end := queue.BeginAdvance()
		for _, cost := range []time.Duration{time.Second, time.Second, time.Second, time.Second, time.Millisecond} {
			go func() {
				if _, err := queue.Admit(t.Context(), cost); err == nil {
					admitted <- cost
				}
			}()
			synctest.Wait()
		}
		require.Len(t, admitted, longJobLimit+1)
		end()
		synctest.Wait()
		require.Len(t, admitted, 5)
	})
}
