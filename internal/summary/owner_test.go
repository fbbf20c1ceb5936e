package summary

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/store"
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
	var summaries []compiler.Summary
	for _, pair := range derivations {
		summaries = append(summaries, fanouttest.CompileSummary(t, pair[0]))
	}
	c.maintain(1, 30, summaries...)
	for round := range int64(40) {
		earlier := c.Epoch
		for i := range random.Int64N(6) {
			value := []float64{math.NaN(), -5, 50 * random.Float64(), 1e100}[random.IntN(4)]
			c.Append(fanouttest.NewHostSeries("load", random.IntN(fanouttest.HostCount+4)), c.Epoch.Watermark-random.Int64N(35)*paneWidth-10*round-i, value)
		}
		c.closePanes([]int{0, 1, 1, 2}[random.IntN(4)])
		for _, pair := range derivations {
			epoch := []topology.Epoch{earlier, c.Epoch}[random.IntN(2)]
			read := Read{Summary: fanouttest.CompileSummary(t, pair[1]), Steps: matrix.Steps{Start: epoch.Watermark - 18*paneWidth, Interval: 2 * paneWidth, Count: 10}}
			if read.Summary.Merge == compiler.MergeSketch {
				read.Output = cell.Output{Function: cell.OutputQuantile, Quantile: 0.5}
			}
			actual := c.nodes[random.IntN(2)].readAt(epoch, read)
			c.requireRebuildEquals(epoch, read, actual)
			require.Zero(t, actual.RebuiltSteps, pair[1])
		}
	}
	status := c.nodes[0].ListStatuses()[0]
	require.Equal(t, StateWarm, status.State)
	require.Equal(t, c.Epoch.Number, status.Epoch)
	require.EqualValues(t, (c.Epoch.Watermark-fanouttest.StartTime)/paneWidth-40, status.Costs.PaneCount)
	require.Equal(t, 6, status.GroupCount)
	require.Positive(t, status.Costs.Corrections)
}

func TestOnlyUncoveredStepsAreRebuilt(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.maintain(2, 10, summary)
	requireConstant(t, c.nodes[0].readLast(summary, 25), 15, sumsByService...)
	steps := c.GetLastSteps(12)
	steps.Count += 3
	requireConstant(t, c.nodes[0].readAt(c.Epoch, Read{Summary: summary, Steps: steps}), 3, sumsByService...)
	steps.Start--
	requireConstant(t, c.nodes[0].readAt(c.Epoch, Read{Summary: summary, Steps: steps}), 15, sumsByService...)
}

func TestOwnerCatchesUpOverSkippedEpochsAndPanes(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`)
	c.maintain(2, 10, summary)
	c.Append(fanouttest.NewHostSeries("load", 99), c.Epoch.Watermark-11*paneWidth, 24)
	for range 3 {
		c.ApplyBarrier(1)
	}
	// Nobody calls Advance: the read itself tells the owner of the epoch.
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, 300)
	c.closePanes(50)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, 276)
}

func TestNextOwnerTakesOverWhenOneDies(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.setOwners(2, 3)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 10, sumsByService...)
	first := c.nodes[c.nodes[0].FindOwner(summary)-1]
	first.Close()
	require.NoError(t, first.Transport.Close())
	requireConstant(t, c.nodes[0].readLast(summary, 10), 10, sumsByService...)
	c.closePanes(1)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, sumsByService...)
	require.Empty(t, c.nodes[0].ListStatuses())
}

func TestOwnerResumesAfterPartitionOutage(t *testing.T) {
	c, summary := newTestCluster(t, setShortTimeout), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.maintain(2, 10, summary)
	before := c.Epoch
	c.SetHook(func(_ context.Context, partition topology.PartitionID, _ topology.Epoch) error {
		if partition == 3 {
			return fanouttest.ErrReplicaDown
		}
		return nil
	})
	c.closePanes(1)
	require.ErrorIs(t, c.nodes[0].readLast(summary, 10).Err, ErrIncomplete)
	require.Equal(t, before.Number, c.nodes[1].ListStatuses()[0].Epoch)
	c.SetHook(nil)
	fanouttest.WaitUntil(t, func() bool { return c.nodes[1].ListStatuses()[0].Epoch == c.Epoch.Number })
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, sumsByService...)
}

func TestSummaryOverBudgetIsDemoted(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.SummaryMemory = 20_000 })
	growing, small := fanouttest.CompileSummary(t, `load`), fanouttest.CompileSummary(t, `sum(load)`)
	c.maintain(1, 10, small, growing)
	require.Equal(t, []State{StateWarm, StateWarm}, listStates(c.nodes[0]))
	for host := range 300 {
		c.Append(fanouttest.NewHostSeries("load", 100+host), c.Epoch.Watermark+1, 0)
	}
	c.closePanes(1)
	// The budget is enforced by the dispatch after the advance.
	fanouttest.WaitUntil(t, func() bool { return slices.Contains(listStates(c.nodes[0]), StateDemoted) })
	require.Equal(t, []State{StateWarm, StateDemoted}, listStates(c.nodes[0]))
	require.Contains(t, c.nodes[0].ListStatuses()[1].DemotionReason, "--summary-memory=20000")
	require.EqualValues(t, c.nodes[0].ListStatuses()[0].Bytes, c.nodes[0].owner.liveAccount.GetUsedBytes())
	require.Len(t, c.nodes[1].readLast(growing, 1).Matrix.Labels, fanouttest.HostCount+300)
}

func TestUnreadTilesStayUntilTheirMemoryCostsAsMuchAsTheirScan(t *testing.T) {
	o, now := &owner{coresPerByte: 1.0 / (1 << 30)}, time.Unix(1e9, 0)
	for bytes, expected := range map[int64]time.Duration{1 << 10: idleTimeout, 1 << 23: 128 * time.Second, 1 << 30: useTime} {
		e := &entry{sets: []*tileSet{{bytes: bytes}}, costs: Costs{Fills: time.Second}}
		require.Equal(t, expected, o.getIdleTimeout(e))
		o.markAge(e, 1000, now)
		o.markAge(e, 10, now.Add(expected))
		require.EqualValues(t, 1000, e.maxAge)
		o.markAge(e, 10, now.Add(expected+time.Second))
		require.Equal(t, expected < idleTimeout, e.maxAge == 10)
	}
}

func TestFailingSummaryIsDemotedAlone(t *testing.T) {
	c := newTestCluster(t, nil)
	join, total := fanouttest.CompileSummary(t, `sum(load * on (instance) weight)`), fanouttest.CompileSummary(t, `sum(load)`)
	c.maintain(1, 10, join, total)
	for _, zone := range []string{"a", "b"} {
		series := fanouttest.NewHostSeries("weight", 1)
		c.Append(fanouttest.WithLabel(series, "zone", zone), c.Epoch.Watermark-paneWidth, 1)
	}
	c.closePanes(0)
	require.Equal(t, []State{StateDemoted, StateWarm}, listStates(c.nodes[0]))
	require.Error(t, c.nodes[1].readLast(join, 5).Err)
	requireConstant(t, c.nodes[1].readLast(total, 5), 0, 276)
}

func TestReplacedSummaryAdvancesForAsLongAsItIsRead(t *testing.T) {
	c, old := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.maintain(2, 10, old)
	unblock := c.BlockOpens()
	c.nodes[1].SetPlan(newPlan(10, fanouttest.CompileSummary(t, `sum by (service, zone) (load)`)))
	require.Equal(t, []State{StateInUse, StateWarming}, listStates(c.nodes[1]))
	requireConstant(t, c.nodes[0].readLast(old, 10), 0, sumsByService...)
	unblock()
	c.waitWarm()
	o := c.nodes[1].owner
	o.mutex.Lock()
	o.entries[Source{old, paneWidth, 0}.Key()].readAt = time.Now().Add(-useTime)
	o.mutex.Unlock()
	c.closePanes(1)
	require.Equal(t, []State{StateCached, StateWarm}, listStates(c.nodes[1]))
	require.Zero(t, c.nodes[1].ListStatuses()[0].Costs.PaneCount)

	c.setOwners()
	c.nodes[1].SetPlan(Plan{})
	require.Empty(t, c.nodes[1].ListStatuses())
	requireConstant(t, c.nodes[0].readLast(old, 10), 10, sumsByService...)
}

// Reads of random ranges, grids and epochs run while epochs, late samples, plans, owners and evictions change the tiles.
func TestReadsStayRightWhileTilesChange(t *testing.T) {
	longtest.Skip(t)
	for seed, memory := range []int64{1 << 30, 60_000, 0} {
		c, random := newTestCluster(t, func(config *Config) { config.SummaryMemory = memory }), rand.New(rand.NewPCG(uint64(seed), 2))
		c.closePanes(40)
		epochs := []topology.Epoch{c.Epoch}
		for round := range int64(50) {
			var running sync.WaitGroup
			results, reads, readEpochs := make([]Result, 12), make([]Read, 12), make([]topology.Epoch, 12)
			for i := range results {
				epoch, interval := epochs[max(len(epochs)-1-random.IntN(4), 0)], []int64{paneWidth, paneWidth, 20_000, 60_000}[random.IntN(4)]
				end := epoch.Watermark - []int64{0, 0, 0, 3, 45}[random.IntN(5)]*paneWidth
				readEpochs[i], reads[i] = epoch, Read{
					Summary: fanouttest.CompileSummary(t, derivations[random.IntN(len(derivations))][random.IntN(2)]), Steps: cell.GetPanes(end-random.Int64N(70)*paneWidth, end, interval),
				}
				if reads[i].Summary.Merge == compiler.MergeSketch {
					reads[i].Output = cell.Output{Function: cell.OutputQuantile, Quantile: 0.5}
				}
				running.Go(func() { results[i] = c.nodes[i%3].readWithOptions(epoch, reads[i], ReadOptions{MayRestart: i%2 == 0}) })
			}
			// One node at a time changes its routing and plan, so the nodes disagree.
			node := c.nodes[random.IntN(3)]
			node.SetRouting(Routing{Owners: []topology.NodeID{topology.NodeID(1 + random.IntN(2))}})
			node.SetPlan(newPlan(8+random.IntN(50), fanouttest.CompileSummary(t, derivations[random.IntN(len(derivations))][0]), reads[0].Summary))
			for i := range random.Int64N(6) {
				c.AppendWithFlags(fanouttest.NewHostSeries("load", random.IntN(fanouttest.HostCount+4)), c.Epoch.Watermark-random.Int64N(60)*paneWidth-10*round-i, 50*random.Float64(), store.BypassLateness)
			}
			c.closePanes(random.IntN(2))
			epochs = append(epochs, c.Epoch)
			running.Wait()
			for i, result := range results {
				if i%2 == 0 && errors.Is(result.Err, ErrEpochSkipped) {
					continue
				}
				c.requireRebuildEquals(readEpochs[i], reads[i], result)
			}
		}
	}
}

func TestHeldStepsGetOnlyTheChangedRows(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.closePanes(20)
	c.setOwners(2)
	first, held := c.nodes[0].readLast(summary, 10), HeldSteps{Count: 9, Epoch: c.Epoch.Number}
	c.Append(fanouttest.NewHostSeries("load", 4), c.Epoch.Watermark-paneWidth, 1004)
	c.closePanes(1)
	second := c.nodes[0].readAt(c.Epoch, Read{Summary: summary, Steps: c.GetLastSteps(10), Held: held})
	requireConstant(t, second, 0, sumsByService...)
	require.Equal(t, c.GetLastSteps(1), second.Matrix.Steps)
	require.Equal(t, []labels.Labels{labels.FromStrings("service", "1")}, second.Changed.Labels)
	require.Equal(t, []float64{1092, 92}, second.Changed.Values)
	require.True(t, first.IsKnown)
	require.Empty(t, second.Changes)

	c.AppendWithFlags(fanouttest.NewHostSeries("load", 4), c.Epoch.Watermark-50*paneWidth, 1, store.BypassLateness)
	c.closePanes(0)
	require.Len(t, c.nodes[0].readLast(summary, 10).Changes, 1)
}

func TestBacklogOfLateSamplesIsRecomputed(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (zone) (count_over_time(load[15s]))`)
	c.maintain(2, 30, summary)
	before := c.Epoch
	for host := range 20_000 {
		c.Append(fanouttest.NewHostSeries("load", host), c.Epoch.Watermark-paneWidth, 1)
	}
	c.closePanes(0)
	require.EqualValues(t, 1, testutil.ToFloat64(c.nodes[1].metrics.repairs))
	require.Equal(t, []float64{12, 10_012, 12}, c.nodes[0].readLast(summary, 3).Matrix.Row(0))
	requireConstant(t, c.nodes[0].readAt(before, Read{Summary: summary, Steps: c.GetLastSteps(3)}), 0, 12, 12)
}

func TestCellsThatReadExpiredSamplesAreNotServed(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(count_over_time(load[1m] offset 30s))`)
	c.maintain(2, 10, summary)
	for _, partition := range c.Stores {
		partition.SetRetentionCutoff(c.Epoch.Watermark - 8*paneWidth)
	}
	c.closePanes(0)
	result := c.nodes[0].readLast(summary, 6)
	require.Equal(t, 3, result.RebuiltSteps)
	require.Equal(t, []float64{24, 48, 72, 96, 96, 96}, result.Matrix.Values)

	for _, partition := range c.Stores {
		partition.SetRetentionCutoff(c.Epoch.Watermark - 3*paneWidth)
	}
	c.closePanes(0)
	requireConstant(t, c.nodes[0].readLast(summary, 1), 1, 24)
	c.closePanes(4)
	result = c.nodes[0].readLast(summary, 4)
	require.Zero(t, result.RebuiltSteps, "tiles from after the last move of the cutoff stay")
	require.Equal(t, []float64{48, 72, 96, 96}, result.Matrix.Values)
}

func TestRetentionCutoffThatHidesNothingNewDropsNoPane(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(max_over_time(load[5m]))`)
	c.maintain(2, 100, summary)
	for _, partition := range c.Stores {
		partition.SetRetentionCutoff(fanouttest.StartTime)
	}
	c.closePanes(1)
	requireConstant(t, c.nodes[0].readLast(summary, 41), 0, 276)
	require.Zero(t, c.nodes[0].readLast(summary, 100).RebuiltSteps)

	// A cutoff that no longer moves, as after a raise of --retention, changes no cell either.
	for _, partition := range c.Stores {
		partition.SetRetentionCutoff(fanouttest.StartTime + 10*paneWidth)
	}
	c.closePanes(1)
	later := fanouttest.CompileSummary(t, `sum(min_over_time(load[5m]))`)
	c.maintain(2, 100, later)
	c.closePanes(1)
	require.Zero(t, c.nodes[0].readLast(later, 100).RebuiltSteps)
	requireConstant(t, c.nodes[0].readLast(later, 33), 0, 276)
}
