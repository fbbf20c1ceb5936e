package summary

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/store"
	"panedb/internal/topology"
)

func TestWarmUpsOfOneMetricShareOneFanOut(t *testing.T) {
	c := newTestCluster(t, nil)
	var plan Plan
	for i, text := range []string{`sum by (service) (load)`, `max by (zone) (load)`, `sum(load{zone="1"})`, `sum(count_over_time(load[15s]))`} {
		plan.Placements = append(plan.Placements, NewUniformPlan(2, 20+i, compileSummary(t, text)).Placements...)
	}
	c.countOpens()
	c.maintain(plan)
	// One call measures the tables, and one loads them.
	require.Equal(t, int64(2*len(c.stores)), c.countOpens())
	c.closePanes(2)
	for i, expected := range [][]float64{{84, 92, 100}, {22, 23}, {144}, {24}} {
		requireConstant(t, c.nodes[0].readLast(plan.Placements[i].Summary, 20+i), 0, expected...)
	}
}

func TestLongWarmUpsShareEachChunk(t *testing.T) {
	c := newTestCluster(t, nil)
	c.closePanes(1300)
	var plan Plan
	for i := range 12 {
		plan.Placements = append(plan.Placements, NewUniformPlan(2, 1000+25*i, compileSummary(t, fmt.Sprintf(`sum(load + %d)`, i))).Placements...)
	}
	c.countOpens()
	c.maintain(plan)
	require.LessOrEqual(t, c.countOpens(), int64(4*2*len(c.stores)))
	for i, placement := range plan.Placements {
		requireConstant(t, c.nodes[0].readLast(placement.Summary, placement.RetainedPanes), 0, float64(276+24*i))
	}
}

func TestFailuresAndLargeTablesDoNotAffectTheirBatch(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.RebuildMemory = 1 << 20 })
	summaries := []compiler.Summary{compileSummary(t, `load`), {Local: `label_replace(load, "x", "", "y", "(")`, Merge: compiler.MergeRows}}
	for i := range 30 {
		summaries = append(summaries, compileSummary(t, fmt.Sprintf(`max(load + %d)`, i)))
	}
	c.maintain(NewUniformPlan(2, 400, summaries...))
	for i, state := range listStates(c.nodes[1]) {
		require.Equal(t, i == 1, state == StateDemoted, "summary %d", i)
	}
	require.Zero(t, c.nodes[0].readLast(summaries[0], 40).RebuiltSteps)
	for i, summary := range summaries[2:] {
		requireConstant(t, c.nodes[0].readLast(summary, 40), 0, float64(23+i))
	}
}

func TestOnlyAnExpensiveReadWaitsForItsWarmUp(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	reader, owner := c.nodes[0], c.nodes[1].owner
	read := func() Result {
		return reader.Read(t.Context(), c.epoch, []Read{{Summary: summary, Steps: c.getLastSteps(10)}}, ReadOptions{MayWaitForWarmUps: true})[0]
	}
	updateOwner := func(update func()) {
		owner.mutex.Lock()
		defer owner.mutex.Unlock()
		update()
	}
	updateOwner(func() { owner.batchCounts[classProbe] = maxConcurrentBatches }) // The summary stays queued.
	plan := NewUniformPlan(2, 10, summary)
	c.setPlan(plan)
	requireConstant(t, read(), 10, 276)

	reader.router.getNeed(c.layout, summary).rebuildCost.estimate.Store(&costEstimate{seriesCount: 1e12, createdAt: time.Now()})
	waiting := make(chan Result)
	go func() { waiting <- read() }()
	waitUntil(t, func() (isAwaited bool) {
		updateOwner(func() { isAwaited = owner.summaries[plan.Placements[0].getInstanceKey()].isAwaited })
		return isAwaited
	})
	updateOwner(func() {
		owner.batchCounts[classProbe] = 0
		owner.notifyChange()
	})
	require.ErrorIs(t, (<-waiting).Err, ErrReadAgain)
	c.waitWarm()
	requireConstant(t, read(), 0, 276)
}

// blockCallAfter blocks, on each node, the open that follows callCount fan-outs to all partitions.
// It returns once those opens are waiting.
func (c *testCluster) blockCallAfter(callCount int, start func()) (unblock func()) {
	released, counts := make(chan struct{}), make([]atomic.Int64, len(c.stores))
	var blocked sync.WaitGroup
	blocked.Add(len(c.nodes))
	for _, node := range c.nodes {
		var hasBlocked atomic.Bool
		hook := openHook(func(_ context.Context, partition topology.PartitionID, _ topology.Epoch) error {
			if counts[partition].Add(1) > int64(callCount) && !hasBlocked.Swap(true) {
				blocked.Done()
				<-released
			}
			return nil
		})
		node.beforeOpen.Store(&hook)
	}
	unblock = sync.OnceFunc(func() { close(released) })
	c.t.Cleanup(unblock)
	start()
	blocked.Wait()
	return unblock
}

func TestNewestPanesServeReadsAndAdvanceDuringTheBackfill(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	c.closePanes(600)
	unblock := c.blockCallAfter(2, func() { c.setPlan(NewUniformPlan(2, 500, summary)) })
	require.Equal(t, []State{StateWarming}, listStates(c.nodes[1]))
	c.closePanes(2)
	requireConstant(t, c.nodes[0].readLast(summary, firstChunkPanes+2), 0, 276)
	requireConstant(t, c.nodes[0].readLast(summary, 500), 500-firstChunkPanes-2, 276)

	// This sample changes a pane that the blocked backfill is about to read at an earlier epoch.
	c.appendWithFlags(newHostSeries("load", 23), c.epoch.Watermark-400*paneWidth-1000, 1023, store.BypassLateness)
	c.closePanes(0)
	unblock()
	c.waitWarm()
	result := c.nodes[0].readLast(summary, 500)
	require.Zero(t, result.RebuiltSteps)
	require.Equal(t, []float64{276, 1276, 276}, result.Matrix.Row(0)[98:101])
}

func TestWarmUpSkipsPanesBeforeTheFirstSample(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	c.countOpens()
	c.maintain(NewUniformPlan(2, 5000, summary))
	require.Equal(t, int64(2*len(c.stores)), c.countOpens())
	result := c.nodes[0].readLast(summary, 5000)
	require.Zero(t, result.RebuiltSteps)
	require.True(t, matrix.IsAbsent(result.Matrix.Row(0)[4959]))
	require.Equal(t, slices.Repeat([]float64{276}, 40), result.Matrix.Row(0)[4960:])
}

func TestNegativeOffsetReadsSamplesAfterItsStep(t *testing.T) {
	steps := matrix.Steps{Start: 0, Interval: 10, Count: 10}
	require.Equal(t, 5, sampleAges{}.countEmptySteps(steps, 50))
	require.Equal(t, 3, sampleAges{minAge: -20}.countEmptySteps(steps, 50))
	require.Equal(t, 10, sampleAges{}.countEmptySteps(steps, math.MaxInt64))
	require.Zero(t, sampleAges{minAge: -20}.countEmptySteps(steps, math.MinInt64))
}

func TestSecondOwnerCopiesTheCellsOfTheFirst(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	plan := Plan{Placements: []Placement{{Summary: summary, PaneWidth: paneWidth, RetainedPanes: 20, Owners: []topology.NodeID{2, 3}}}}
	c.countOpens()
	c.maintain(plan)
	require.Equal(t, int64(2*len(c.stores)), c.countOpens())
	requireConstant(t, c.nodes[2].readLast(summary, 20), 0, 276)
	require.Equal(t, []State{StateWarm}, listStates(c.nodes[2]))
}

func TestExpensiveRebuildAtTheGateWaitsForASummaryThatIsPlannedLater(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	reader := c.nodes[0]
	reader.router.getNeed(c.layout, summary).rebuildCost.estimate.Store(&costEstimate{seriesCount: 1e12, createdAt: time.Now()})
	reader.expensiveGate.runningCount.Add(maxExpensiveRebuilds)
	waiting := reader.startRead(summary)
	c.setPlan(NewUniformPlan(2, 10, summary))
	require.ErrorIs(t, (<-waiting).Err, ErrReadAgain)
	requireConstant(t, reader.readLast(summary, 10), 0, 276)
}

func TestSeriesAreCountedInLocalIndexes(t *testing.T) {
	c := newTestCluster(t, nil)
	// The node holds all partitions of this map, which are the first ones of the cluster.
	layout, expected := topology.NewStaticMap([]string{"local"}, countedPartitionCount, 1), 0
	for host := range testHostCount {
		if c.layout.PartitionOfLabels(newHostSeries("load", host)) < countedPartitionCount {
			expected += host % 2
		}
	}
	needed := c.nodes[0].router.getNeed(layout, compileSummary(t, `sum(load{zone="1"})`))
	count, isCounted := c.nodes[0].countSeries(t.Context(), layout, c.epoch, gap{need: needed, steps: c.getLastSteps(10)})
	require.True(t, isCounted)
	require.EqualValues(t, expected, count)
}

func TestQueuedRebuildSwitchesToASummaryThatIsWarmFirst(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	reader := c.nodes[0]
	for range slotCounts[classCheap] {
		require.NoError(t, reader.gatherSlots[0][classCheap].acquire(t.Context(), newestFirst))
	}
	waiting := reader.startRead(summary)
	c.setPlan(NewUniformPlan(2, 10, summary))
	require.ErrorIs(t, (<-waiting).Err, ErrReadAgain)
	requireConstant(t, reader.readLast(summary, 10), 0, 276)
}

// startRead returns once a read of 10 panes, which may wait for warm-ups, has started its rebuild.
func (n *testNode) startRead(summary compiler.Summary) <-chan Result {
	c, results := n.cluster, make(chan Result, 1)
	go func() {
		results <- n.Read(c.t.Context(), c.epoch, []Read{{Summary: summary, Steps: c.getLastSteps(10)}}, ReadOptions{MayWaitForWarmUps: true})[0]
	}()
	waitUntil(c.t, func() bool {
		n.rebuilds.mutex.Lock()
		defer n.rebuilds.mutex.Unlock()
		return len(n.rebuilds.running) == 1
	})
	return results
}
