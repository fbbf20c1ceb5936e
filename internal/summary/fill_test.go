package summary

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// sharingPolicy computes every read from one source, and lets reads wait for each other.
type sharingPolicy struct {
	exactPolicy
	source Source
}

func (sharingPolicy) EstimateScan(context.Context, topology.Epoch, Usage) (time.Duration, int64) {
	return maxFillCostPerCore, 0
}

func (p sharingPolicy) ChooseSources(usages []Usage) []Source {
	return slices.Repeat([]Source{p.source}, len(usages))
}

func TestFirstReadLeavesTilesThatThePlanKeeps(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.setOwners(2)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 10, sumsByService...)
	c.closePanes(2)
	require.Zero(t, c.nodes[1].ListStatuses()[0].Costs.PaneCount, "a summary that was read once has no live tail")
	requireConstant(t, c.nodes[2].readLast(summary, 10), 0, sumsByService...)
	fillCost := c.nodes[1].ListStatuses()[0].Costs.Fills
	c.maintain(2, 10, summary)
	require.Equal(t, fillCost, c.nodes[1].ListStatuses()[0].Costs.Fills)
}

func TestScanOutlivesItsReadAndServesOthers(t *testing.T) {
	c, shared := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service, zone) (load)`)
	c.setOwners(2)
	c.nodes[1].SetPolicy(sharingPolicy{source: Source{shared, paneWidth, 0}})
	unblock := c.BlockOpens()
	ctx, cancel := context.WithCancel(t.Context())
	canceled := make(chan Result)
	go func() {
		canceled <- c.nodes[0].Read(ctx, c.Epoch, []Read{{Summary: shared, Steps: c.GetLastSteps(10)}}, ReadOptions{})[0]
	}()
	fanouttest.WaitUntil(t, func() bool { return len(c.nodes[1].ListStatuses()) > 0 })
	cancel()
	require.ErrorIs(t, (<-canceled).Err, context.Canceled)
	c.ApplyBarrier(0)
	unblock()
	fanouttest.WaitUntil(t, func() bool { return c.nodes[1].ListStatuses()[0].Bytes > 0 })
	requireConstant(t, c.nodes[2].readLast(fanouttest.CompileSummary(t, `sum by (service) (load)`), 10), 0, sumsByService...)
	requireConstant(t, c.nodes[2].readLast(fanouttest.CompileSummary(t, `sum(load{zone="1"})`), 10), 0, 144)
}

func TestReservedReadDoesNotWaitForTheScanOfAPanel(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.setOwners(2)
	released, panel := make(chan struct{}), make(chan Result)
	c.SetHook(func(ctx context.Context, _ topology.PartitionID, _ topology.Epoch) error {
		if !work.GetOrigin(ctx).IsReserved {
			<-released
		}
		return nil
	})
	go func() { panel <- c.nodes[0].readLast(summary, 10) }()
	fanouttest.WaitUntil(t, func() bool { return c.nodes[1].owner.countWaiters() == 1 })
	ctx := work.WithOrigin(t.Context(), work.Origin{IsReserved: true})
	reserved := c.nodes[0].Read(ctx, c.Epoch, []Read{{Summary: summary, Steps: c.GetLastSteps(10)}}, ReadOptions{})[0]
	close(released)
	requireConstant(t, reserved, 10, sumsByService...)
	requireConstant(t, <-panel, 10, sumsByService...)
}

func TestRequestOutsideABatchJoinsItsSet(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.setOwners(2)
	o := c.nodes[1].owner
	read := c.nodes[1].newActiveRead(c.Epoch, Read{Summary: summary, Steps: c.GetLastSteps(10)}, ReadOptions{})
	first := fillRequest{descriptor: read.descriptor, readEpoch: read.getReadEpoch(), usage: read.describe(read.Steps), maxBytes: fanout.DefaultMaxBytes}
	second := first
	o.fills.waiting = []*batchMember[*fillRequest]{{request: &second, done: make(chan struct{})}}
	o.runFills(t.Context(), []*fillRequest{&first}, nil)
	require.Empty(t, o.fills.waiting)
	require.Same(t, first.selected.tileSet, second.selected.tileSet)
}

func TestWaitingReadsOfAMetricShareTheNextScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks, batches := syncutil.NewTaskGroup(), make(chan []*fillRequest, 4)
		defer tasks.Stop()
		b := batcher[*fillRequest]{tasks: tasks, run: func(_ context.Context, requests []*fillRequest, _ func()) {
			batches <- requests
			time.Sleep(time.Second)
		}}
		var submissions sync.WaitGroup
		submitRequest := func(metric string, cost time.Duration) *fillRequest {
			request := &fillRequest{descriptor: &descriptor{scanKey: metric}, cost: cost}
			submissions.Go(func() {
				_ = b.submit(t.Context(), request, batchOrder{tier: request.getTier(), addedCost: cost, maxBatchCost: time.Hour})
			})
			synctest.Wait()
			return request
		}
		first, second, other := submitRequest("a", time.Minute), submitRequest("a", 2*time.Minute), submitRequest("b", time.Minute)
		light, third := submitRequest("a", time.Millisecond), submitRequest("a", 3*time.Minute)
		submissions.Wait()
		require.Equal(t, [][]*fillRequest{{first}, {light}, {second, third}, {other}}, [][]*fillRequest{<-batches, <-batches, <-batches, <-batches})
	})
}

func TestAtMostOneBatchOverlapsTheEndOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks, start, startTimes := syncutil.NewTaskGroup(), time.Now(), make([]time.Duration, 3)
		defer tasks.Stop()
		b := batcher[*rebuildRequest]{tasks: tasks, run: func(_ context.Context, requests []*rebuildRequest, allowNext func()) {
			startTimes[requests[0].epoch.Number] = time.Since(start)
			time.Sleep(time.Second)
			allowNext()
			time.Sleep(9 * time.Second)
		}}
		var submissions sync.WaitGroup
		for number := range uint64(3) {
			submissions.Go(func() {
				_ = b.submit(t.Context(), &rebuildRequest{epoch: topology.Epoch{Number: number}}, batchOrder{})
			})
			synctest.Wait()
		}
		submissions.Wait()
		require.Equal(t, []time.Duration{0, time.Second, 10 * time.Second}, startTimes)
	})
}

func TestScansOfDifferentMetricsRunConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks, start := syncutil.NewTaskGroup(), time.Now()
		defer tasks.Stop()
		b := batcher[*fillRequest]{tasks: tasks, getConcurrency: func() int { return 2 }, run: func(context.Context, []*fillRequest, func()) { time.Sleep(time.Second) }}
		metrics, durations := []string{"a", "a", "b", "c", "a", "d"}, make([]time.Duration, 6)
		var submissions sync.WaitGroup
		for i, metric := range metrics {
			request := &fillRequest{descriptor: &descriptor{scanKey: metric}, cost: time.Minute}
			submissions.Go(func() {
				_ = b.submit(t.Context(), request, batchOrder{tier: request.getTier(), addedCost: request.cost, maxBatchCost: time.Hour})
				durations[i] = time.Since(start) / time.Second
			})
			synctest.Wait()
		}
		submissions.Wait()
		require.Equal(t, []time.Duration{1, 2, 1, 2, 2, 3}, durations)
	})
}

func TestRebuildRunsAloneIfTheRunningBatchExceedsMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks, blocked, second := syncutil.NewTaskGroup(), &rebuildRequest{}, &rebuildRequest{}
		defer tasks.Stop()
		var served []*rebuildRequest
		b := batcher[*rebuildRequest]{tasks: tasks, run: func(ctx context.Context, requests []*rebuildRequest, _ func()) {
			if requests[0] == blocked {
				<-ctx.Done()
				return
			}
			served = append(served, requests...)
		}}
		go func() { _ = b.submit(t.Context(), blocked, batchOrder{maxWait: time.Millisecond}) }()
		synctest.Wait()
		require.NoError(t, b.submit(t.Context(), second, batchOrder{maxWait: time.Millisecond}))
		require.Len(t, served, 1)
	})
}

func newCostedRequest(shape uint64, window int, cost time.Duration) *fillRequest {
	return &fillRequest{descriptor: &descriptor{family: family{fingerprint: compiler.Fingerprint(window)}}, origin: work.Origin{Shape: shape}, cost: cost}
}

func TestLaterScanOfAQueryPrecedesNewerQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b readQueue
		started := work.WithAge(t.Context(), 0)
		time.Sleep(10 * time.Second)
		newer, err := b.admit(work.WithAge(t.Context(), 0), newCostedRequest(1, 1, time.Second), assumedSlowdown)
		require.NoError(t, err)
		older, err := b.admit(started, newCostedRequest(1, 2, time.Second), assumedSlowdown)
		require.NoError(t, err)
		require.Equal(t, 9*time.Second, newer.order.dueAt.Sub(older.order.dueAt).Round(time.Second))
	})
}

func TestReadsThatShareScansMayWaitLonger(t *testing.T) {
	for readsPerWindow, expectedWindows := range map[int]int{1: 3, 6: 17} {
		synctest.Test(t, func(t *testing.T) {
			var b readQueue
			for i := 0; ; i++ {
				if _, err := b.admit(t.Context(), newCostedRequest(1, i/readsPerWindow, time.Second-1), assumedSlowdown); err != nil {
					require.Equal(t, expectedWindows, i/readsPerWindow)
					return
				}
			}
		})
	}
}

// Reads take three times their estimate, and arrive at ten times the capacity.
func TestReadQueueRefusesTheExcessAndAdmitsOtherShapes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b readQueue
		var waiting []*admission
		for tick := range 3000 {
			if admitted, err := b.admit(t.Context(), newCostedRequest(1, tick, time.Second/3), 1); err == nil {
				waiting = append(waiting, admitted)
			} else {
				require.ErrorIs(t, err, work.ErrOverloaded)
			}
			time.Sleep(time.Second / 10)
			if tick%10 == 9 {
				b.release(waiting[0], true)
				waiting = waiting[1:]
			}
		}
		require.InDelta(t, unsharedLimits.flow.Seconds(), len(waiting), 1)
		admitted, err := b.admit(t.Context(), newCostedRequest(2, 0, time.Second/3), 1)
		require.NoError(t, err)
		require.Less(t, time.Until(admitted.order.dueAt), 2*time.Second)
	})
}

func TestReadOfManyEmptyPanesKeepsNoTiles(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.Budget = budget.New(64 << 20) })
	c.setOwners(1)
	for range 2 {
		result := c.nodes[0].readLast(fanouttest.CompileSummary(t, `sum(unknown)`), 100_000)
		require.NoError(t, result.Err)
		require.Equal(t, 100_000, result.RebuiltSteps)
	}
}

func TestOverloadDelaysPlannedScansOnlyForSomeTime(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	node := c.nodes[0]
	c.setOwners(1)
	c.closePanes(1)
	node.owner.readQueue.mutex.Lock()
	node.owner.readQueue.congestedAt = time.Now().Add(time.Hour)
	node.owner.readQueue.mutex.Unlock()
	node.SetPlan(newPlan(10, summary))
	node.owner.mutex.Lock()
	isFilling := node.owner.isFillingPlan
	node.owner.unloadedAt = time.Now().Add(-maxPlanDelay)
	node.owner.mutex.Unlock()
	require.False(t, isFilling)
	c.waitWarm()
	requireConstant(t, node.readLast(summary, 10), 0, sumsByService...)
}
