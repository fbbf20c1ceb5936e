package graph_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/summary"
)

func TestNewPanelsShareOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const paneCount = 40
		f := newFleet(rand.New(rand.NewPCG(1, 7)), 22_000, paneCount+3)
		engine := f.newEngine(math.MaxInt64, 0)
		f.publishEpoch(paneCount, 0, 1)
		f.readsAllowed = make(chan struct{})
		requests, results := make([]query.Request, 6), make([]*query.Result, 6)
		var cancels []func()
		var traces [6]query.Trace
		var group sync.WaitGroup
		for i := range requests {
			ctx, cancel := context.WithCancel(t.Context())
			cancels = append(cancels, cancel)
			requests[i] = f.newRequest(fmt.Sprintf(`topk(%d, +usage)`, i+1), paneCount, pane)
			group.Go(func() {
				var err error
				results[i], err = engine.Range(query.WithTrace(ctx, &traces[i]), requests[i])
				assert.Equal(t, ctx.Err(), err)
			})
			synctest.Wait()
		}
		cancels[0]() // The client of the fetch disconnects.
		time.Sleep(3 * time.Second)
		close(f.readsAllowed)
		group.Wait()
		require.EqualValues(t, len(f.metrics["usage"])*(paneCount+1), f.readPointCount.Load())
		require.Equal(t, map[string]float64{"read": 3}, traces[0].GetSeconds())
		require.Equal(t, map[string]float64{"sharedRead": 3}, traces[5].GetSeconds())
		expected, err := f.newEngine(0, 0).Range(t.Context(), requests[5])
		require.Equal(t, querytest.FormatData(expected, err), querytest.FormatData(results[5], nil))
	})
}

func TestRefreshesShareTheReadOfNewSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const newPaneCount = 3
		f := newFleet(rand.New(rand.NewPCG(1, 7)), 500, 70)
		engine := f.newEngine(math.MaxInt64, 0)
		for _, paneCount := range []int{60, newPaneCount} {
			f.publishEpoch(paneCount, 0, 1)
			f.readPointCount.Store(0)
			f.readsAllowed = make(chan struct{})
			var group sync.WaitGroup
			for k := range 5 {
				group.Go(func() {
					_, err := engine.Range(t.Context(), f.newRequest(fmt.Sprintf(`topk(%d, +usage)`, k+1), 50, pane))
					assert.NoError(t, err)
				})
			}
			synctest.Wait()
			close(f.readsAllowed)
			group.Wait()
		}
		require.EqualValues(t, len(f.metrics["usage"])*newPaneCount, f.readPointCount.Load())
	})
}

func TestRepeatOfASlowFirstRequestReusesItsSettledSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const paneCount, unsettledCount = 100, 42
		f := newFleet(rand.New(rand.NewPCG(1, 7)), 500, paneCount+3)
		engine := f.newEngine(math.MaxInt64, 0)
		f.publishEpoch(paneCount, 0, 1)
		f.readsAllowed = make(chan struct{})
		request := f.newRequest(`topk(3, +usage)`, paneCount-1, pane)
		request.End += pane
		var results [2]*query.Result
		var sources [2]summary.StepSources
		var group sync.WaitGroup
		for i := range results {
			f.publishEpoch(i, 0, 1)
			group.Go(func() {
				sources[i] = summary.CountSteps(t.Context(), func(ctx context.Context) {
					var err error
					results[i], err = engine.Range(ctx, request)
					assert.NoError(t, err)
				})
			})
			synctest.Wait()
		}
		close(f.readsAllowed)
		group.Wait()
		require.GreaterOrEqual(t, sources[0].Memory+sources[1].Memory, paneCount-unsettledCount)
		expected, err := f.newEngine(0, 0).Range(t.Context(), request)
		require.Equal(t, querytest.FormatData(expected, err), querytest.FormatData(results[1], nil))
	})
}
