package summary

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

// derivations pairs a maintained query with one that it serves.
var derivations = [][2]string{
	{`sum by (service, zone) (load)`, `sum by (zone) (load{service=~"0|2"})`},
	{`sum by (service) (rate(load[1m]))`, `count(rate(load[1m]))`},
	{`max by (service) (load)`, `max(load{service!="1"})`},
	{`min by (zone) (min_over_time(load[15s]))`, `min by (zone) (min_over_time(load[1m]))`},
	{`sum by (zone) (sum_over_time(load[15s]))`, `sum(sum_over_time(load[2m]))`},
	{`topk by (service) (3, load)`, `topk(2, load)`},
	{`bottomk(4, load)`, `bottomk(4, load)`},
	{`load > 10`, `load{zone="1"} > 20`},
	{`delta(load{instance="host-03"}[1m])`, `delta(load{instance="host-03"}[1m])`},
	{`quantile_over_time_by(0.5, load[15s], "service")`, `quantile_over_time_by(0.5, load{service="1"}[90s])`},
}

func TestMaintainedReadsEqualRebuildsAtRecentEpochs(t *testing.T) {
	c, random := newTestCluster(t, nil), rand.New(rand.NewPCG(1, 1))
	var plan Plan
	for i, pair := range derivations {
		plan.Placements = append(plan.Placements, NewUniformPlan(topology.NodeID(1+i%3), 30, compileSummary(t, pair[0])).Placements...)
	}
	c.maintain(plan)
	// Node 3 reads with no plan, so it rebuilds.
	reference := c.nodes[2]
	reference.router.setPlan(nil, time.Now())
	for round := range int64(40) {
		earlier := c.epoch
		for i := range random.Int64N(6) {
			value := []float64{math.NaN(), -5, 50 * random.Float64(), 1e100}[random.IntN(4)]
			c.append(newHostSeries("load", random.IntN(testHostCount+4)), c.epoch.Watermark-random.Int64N(35)*paneWidth-10*round-i, value)
		}
		c.closePanes([]int{0, 1, 1, 2}[random.IntN(4)])
		for _, pair := range derivations {
			epoch := []topology.Epoch{earlier, c.epoch}[random.IntN(2)]
			read := Read{Summary: compileSummary(t, pair[1]), Steps: matrix.Steps{Start: epoch.Watermark - 18*paneWidth, Interval: 2 * paneWidth, Count: 10}}
			if read.Summary.Merge == compiler.MergeSketch {
				read.Output = cell.Output{Function: cell.OutputQuantile, Quantile: 0.5}
			}
			expected, actual := reference.readAt(epoch, read), c.nodes[random.IntN(2)].readAt(epoch, read)
			require.NoError(t, expected.Err)
			require.NoError(t, actual.Err)
			require.Equal(t, [2]int{10, 0}, [2]int{expected.RebuiltSteps, actual.RebuiltSteps}, pair[1])
			requireSameMatrix(t, expected.Matrix, actual.Matrix, pair[1])
		}
	}
	status := c.nodes[0].ListStatuses()[0]
	require.Equal(t, StateWarm, status.State)
	require.Equal(t, c.epoch.Number, status.Epoch)
	require.EqualValues(t, (c.epoch.Watermark-testStartTime)/paneWidth-40, status.PaneCount)
	require.Equal(t, 6, status.GroupCount)
	require.Positive(t, status.CorrectionCPU)
}

func TestOnlyUncoveredStepsAreRebuilt(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum by (service) (load)`)
	c.maintain(NewUniformPlan(2, 10, summary))
	requireConstant(t, c.nodes[0].readLast(summary, 25), 15, sumsByService...)
	steps := c.getLastSteps(12)
	steps.Count += 3
	requireConstant(t, c.nodes[0].readAt(c.epoch, Read{Summary: summary, Steps: steps}), 5, sumsByService...)
	steps.Start--
	requireConstant(t, c.nodes[0].readAt(c.epoch, Read{Summary: summary, Steps: steps}), 15, sumsByService...)
}

func TestOwnerCatchesUpOverSkippedEpochsAndPanes(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	c.maintain(NewUniformPlan(2, 10, summary))
	c.append(newHostSeries("load", 99), c.epoch.Watermark-11*paneWidth, 24)
	for range 3 {
		c.applyBarrier(1)
	}
	// Nobody calls Advance: the read itself tells the owner of the epoch.
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, 300)
	c.closePanes(50)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, 276)
}

func TestReadWaitsForOwnerThatIsBehind(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum by (service) (load)`)
	plan := NewUniformPlan(2, 10, summary)
	plan.Placements[0].Owners = append(plan.Placements[0].Owners, 3)
	c.maintain(plan)
	unblock := c.blockOpens()
	c.applyBarrier(1)
	time.AfterFunc(3*shortOwnerTimeout, unblock)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, sumsByService...)
}

func TestReadFallsBackWhenOwnersDie(t *testing.T) {
	c := newTestCluster(t, nil)
	single, double := compileSummary(t, `sum by (service) (load)`), compileSummary(t, `max(load)`)
	plan := NewUniformPlan(2, 10, single, double)
	plan.Placements[1].Owners = append(plan.Placements[1].Owners, 3)
	c.maintain(plan)
	c.nodes[1].Close()
	require.NoError(t, c.nodes[1].transport.Close())
	c.closePanes(1)
	requireConstant(t, c.nodes[0].readLast(single, 10), 10, sumsByService...)
	requireConstant(t, c.nodes[0].readLast(double, 10), 0, 23)
}

func TestOwnerResumesAfterPartitionOutage(t *testing.T) {
	c, summary := newTestCluster(t, setShortTimeout), compileSummary(t, `sum by (service) (load)`)
	c.maintain(NewUniformPlan(2, 10, summary))
	before := c.epoch
	c.setHook(func(_ context.Context, partition topology.PartitionID, _ topology.Epoch) error {
		if partition == 3 {
			return errReplicaDown
		}
		return nil
	})
	c.closePanes(1)
	require.ErrorIs(t, c.nodes[0].readLast(summary, 10).Err, ErrIncomplete)
	require.Equal(t, before.Number, c.nodes[1].ListStatuses()[0].Epoch)
	c.setHook(nil)
	waitUntil(t, func() bool { return c.nodes[1].ListStatuses()[0].Epoch == c.epoch.Number })
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, sumsByService...)
}

func TestOwnerWarmsUpAgainWhenItsEpochExpires(t *testing.T) {
	c, summary := newTestCluster(t, setShortTimeout), compileSummary(t, `sum by (service) (load)`)
	c.maintain(NewUniformPlan(2, 10, summary))
	expired := c.epoch
	c.setHook(func(_ context.Context, _ topology.PartitionID, epoch topology.Epoch) error {
		if epoch == expired {
			return errReplicaDown
		}
		return nil
	})
	c.closePanes(1)
	c.waitWarm()
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, sumsByService...)
}

func TestSummaryOverBudgetIsDemoted(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.SummaryMemory = 20_000 })
	growing, small, large := compileSummary(t, `load`), compileSummary(t, `sum(load)`), compileSummary(t, `load * 2`)
	plan := NewUniformPlan(1, 10, growing, small)
	plan.Placements = append(plan.Placements, NewUniformPlan(1, 1000, large).Placements...)
	c.maintain(plan)
	require.Equal(t, []State{StateWarm, StateWarm, StateDemoted}, listStates(c.nodes[0]))
	for host := range 100 {
		c.append(newHostSeries("load", 100+host), c.epoch.Watermark+1, 0)
	}
	c.closePanes(1)
	require.Equal(t, []State{StateDemoted, StateWarm, StateDemoted}, listStates(c.nodes[0]))
	require.Contains(t, c.nodes[0].ListStatuses()[0].DemotionReason, "--summary-memory=20000")
	require.EqualValues(t, c.nodes[0].ListStatuses()[1].Bytes, c.nodes[0].owner.getReservedBytes())
	require.Len(t, c.nodes[1].readLast(growing, 1).Matrix.Labels, testHostCount+100)
}

func TestFailingSummaryIsDemotedAlone(t *testing.T) {
	c := newTestCluster(t, nil)
	join, total := compileSummary(t, `sum(load * on (instance) weight)`), compileSummary(t, `sum(load)`)
	c.maintain(NewUniformPlan(1, 10, join, total))
	for _, zone := range []string{"a", "b"} {
		series := newHostSeries("weight", 1)
		c.append(withLabel(series, "zone", zone), c.epoch.Watermark-paneWidth, 1)
	}
	c.closePanes(0)
	require.Equal(t, []State{StateDemoted, StateWarm}, listStates(c.nodes[0]))
	require.Error(t, c.nodes[1].readLast(join, 5).Err)
	requireConstant(t, c.nodes[1].readLast(total, 5), 0, 276)
}

func TestOldSummaryServesUntilItsReplacementIsWarm(t *testing.T) {
	needed := compileSummary(t, `sum by (service) (load)`)
	for name, replacement := range map[string]Plan{
		"other summary": NewUniformPlan(3, 10, compileSummary(t, `sum by (service, zone) (load)`)),
		"other owner":   NewUniformPlan(3, 10, needed),
		"more panes":    NewUniformPlan(2, 20, needed),
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, nil)
			c.maintain(NewUniformPlan(2, 10, needed))
			// Occupying the warm-up slots keeps the replacement queued.
			replacing := c.nodes[replacement.Placements[0].Owners[0]-1].owner
			addWarmUps := func(count int) {
				replacing.mutex.Lock()
				defer replacing.mutex.Unlock()
				replacing.batchCounts[classProbe] += count
				replacing.notifyChange()
			}
			addWarmUps(maxConcurrentBatches)
			c.setPlan(replacement)
			c.closePanes(1)
			require.Contains(t, listStates(c.nodes[1]), StateRetiring)
			requireConstant(t, c.nodes[0].readLast(needed, 10), 0, sumsByService...)

			addWarmUps(-maxConcurrentBatches)
			c.waitWarm()
			former := c.nodes[1].owner
			former.mutex.Lock()
			former.expireSummaries(time.Now().Add(2 * retirementIdleTime))
			former.mutex.Unlock()
			require.NotContains(t, listStates(c.nodes[1]), StateRetiring)
			requireConstant(t, c.nodes[0].readLast(needed, 10), 0, sumsByService...)
		})
	}
}

func TestSummaryWithNoReplacementIsDroppedAtOnce(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	c.maintain(NewUniformPlan(2, 10, summary))
	c.maintain(Plan{})
	require.Empty(t, c.nodes[1].ListStatuses())
	require.Zero(t, c.nodes[1].owner.getReservedBytes())
	requireConstant(t, c.nodes[0].readLast(summary, 10), 10, 276)
}

func TestWarmUpStartsFromRebuildOnAnotherNode(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	request := operator.Request{Summary: summary, Steps: c.getLastSteps(6), MaxBytes: 1 << 20}
	result := c.nodes[0].evaluate(t.Context(), evaluation{class: classStandard, epoch: c.epoch, requests: []operator.Request{request}}).results[0]
	// The marker shows which cells come from the seed.
	result.Table.AddRow(0, slices.Repeat([]float64{1000}, 6))
	result.CPU = minSeedCPU
	c.nodes[0].seeds.offer(summary, c.epoch, result)
	c.append(newHostSeries("load", 99), c.epoch.Watermark-paneWidth, 1)
	c.closePanes(2)
	c.maintain(NewUniformPlan(2, 10, summary))
	read := c.nodes[2].readLast(summary, 10)
	require.Zero(t, read.RebuiltSteps)
	require.Equal(t, []float64{276, 276, 1276, 1276, 1276, 1276, 1277, 1277, 277, 277}, read.Matrix.Values)
}

func TestWarmUpSplitsTablesOverItsAllowance(t *testing.T) {
	c, summary := newTestCluster(t, func(config *Config) { config.RebuildMemory = 1 << 20 }), compileSummary(t, `load`)
	c.maintain(NewUniformPlan(2, 400, summary))
	require.Equal(t, []State{StateWarm}, listStates(c.nodes[1]))
	result := c.nodes[0].readLast(summary, 40)
	require.Zero(t, result.RebuiltSteps)
	require.Equal(t, slices.Repeat([]float64{23}, 40), result.Matrix.Row(23))
}

func TestSlowCorrectionsSignalEveryNode(t *testing.T) {
	c := newTestCluster(t, nil)
	c.maintain(NewUniformPlan(2, 10, compileSummary(t, `sum(load)`)))
	c.nodes[1].owner.checkCorrectionTime([]operator.Result{{CPU: 8 * time.Second}}, 2*correctionTimeout)
	c.closePanes(1)
	require.False(t, c.nodes[1].AreCorrectionsBehind())
	c.nodes[1].owner.checkCorrectionTime([]operator.Result{{CPU: time.Second, CorrectionCPU: 8 * time.Second}}, 2*correctionTimeout)
	c.closePanes(1)
	for _, node := range c.nodes {
		require.True(t, node.AreCorrectionsBehind())
	}
}

func TestReadsStayRightWhilePlansFlip(t *testing.T) {
	c, random := newTestCluster(t, nil), rand.New(rand.NewPCG(2, 2))
	needed, finer := compileSummary(t, `sum by (service) (load)`), compileSummary(t, `sum by (service, zone) (load)`)
	for range 60 {
		var work sync.WaitGroup
		results, epoch, steps := make([]Result, 6), c.epoch, c.getLastSteps(12)
		for i := range results {
			work.Go(func() { results[i] = c.nodes[i%3].readAt(epoch, Read{Summary: needed, Steps: steps}) })
		}
		for _, node := range c.nodes {
			// Each node gets its own plan, as if they were at different versions.
			summaries := []compiler.Summary{needed, finer}[random.IntN(2) : 1+random.IntN(2)]
			plan := NewUniformPlan(topology.NodeID(1+random.IntN(2)), 8+8*random.IntN(2), summaries...)
			work.Go(func() { node.SetPlan(plan) })
		}
		c.closePanes(random.IntN(2))
		work.Wait()
		for _, result := range results {
			requireConstant(t, result, result.RebuiltSteps, sumsByService...)
		}
	}
}

func TestCellsThatReadExpiredSamplesAreNotServed(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(count_over_time(load[1m] offset 30s))`)
	c.maintain(NewUniformPlan(2, 10, summary))
	for _, partition := range c.stores {
		partition.SetRetentionCutoff(c.epoch.Watermark - 8*paneWidth)
	}
	c.closePanes(0)
	result := c.nodes[0].readLast(summary, 6)
	require.Equal(t, 3, result.RebuiltSteps)
	require.Equal(t, []float64{24, 48, 72, 96, 96, 96}, result.Matrix.Values)

	for _, partition := range c.stores {
		partition.SetRetentionCutoff(c.epoch.Watermark - 3*paneWidth)
	}
	c.closePanes(0)
	requireConstant(t, c.nodes[0].readLast(summary, 1), 1, 24)
	c.closePanes(4)
	result = c.nodes[0].readLast(summary, 4)
	require.Equal(t, 2, result.RebuiltSteps)
	require.Equal(t, []float64{48, 72, 96, 96}, result.Matrix.Values)
}

func TestRetentionCutoffThatHidesNothingNewDropsNoPane(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(max_over_time(load[5m]))`)
	c.maintain(NewUniformPlan(2, 100, summary))
	for _, partition := range c.stores {
		partition.SetRetentionCutoff(testStartTime)
	}
	c.closePanes(1)
	requireConstant(t, c.nodes[0].readLast(summary, 41), 0, 276)
	require.Zero(t, c.nodes[0].readLast(summary, 100).RebuiltSteps)

	// A cutoff that no longer moves, as after a raise of --retention, changes no cell either.
	for _, partition := range c.stores {
		partition.SetRetentionCutoff(testStartTime + 10*paneWidth)
	}
	c.closePanes(1)
	later := compileSummary(t, `sum(min_over_time(load[5m]))`)
	c.maintain(NewUniformPlan(2, 100, later))
	c.closePanes(1)
	require.Zero(t, c.nodes[0].readLast(later, 100).RebuiltSteps)
	requireConstant(t, c.nodes[0].readLast(later, 33), 0, 276)
}
