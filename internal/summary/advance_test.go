package summary

import (
	"context"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/fanout"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/matrix"

	"panedb/internal/cell"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

func (o *owner) countWaiters() (count int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for t := range o.iterateSets {
		count += len(t.waiters)
	}
	return count
}

func TestSetThatIsBehindVisitsOnlyTheEpochsThatReadsCannotSkip(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`)
	c.maintain(2, 10, summary)
	first, released, node := c.Epoch.Number, make(chan struct{}), c.nodes[1]
	fillCost := testutil.ToFloat64(node.metrics.fillCost)
	var visited sync.Map
	c.SetHook(func(_ context.Context, _ topology.PartitionID, epoch topology.Epoch) error {
		visited.Store(epoch.Number-first, true)
		<-released
		return nil
	})
	var running sync.WaitGroup
	results, epochs := make([]Result, 5), make([]topology.Epoch, 5)
	for i := range results {
		c.ApplyBarrier(1)
		epochs[i] = c.Epoch
		read := Read{Summary: summary, Steps: c.GetLastSteps(5)}
		running.Go(func() { results[i] = c.nodes[0].readWithOptions(epochs[i], read, ReadOptions{MayRestart: i != 2}) })
		fanouttest.WaitUntil(t, func() bool {
			_, isStarted := visited.Load(uint64(1))
			return isStarted && node.owner.countWaiters() == i+1
		})
	}
	close(released)
	running.Wait()
	for i, isSkipped := range []bool{false, true, false, true, false} {
		_, isVisited := visited.Load(uint64(i + 1))
		require.Equal(t, !isSkipped, isVisited)
		if isSkipped {
			require.ErrorIs(t, results[i].Err, ErrEpochSkipped)
		} else {
			requireConstant(t, results[i], 0, 276)
		}
	}
	late := node.readWithOptions(epochs[3], Read{Summary: summary, Steps: c.GetLastSteps(5).Slice(0, 4)}, ReadOptions{MayRestart: true})
	require.ErrorIs(t, late.Err, ErrEpochSkipped)
	require.Equal(t, fillCost, testutil.ToFloat64(node.metrics.fillCost))
}

func TestOneEvaluationCorrectsEachRequestFromItsOwnEpoch(t *testing.T) {
	c := newTestCluster(t, nil)
	d, watched := c.nodes[0].getDescriptor(fanouttest.CompileSummary(t, `sum(sum_over_time(load[15s]))`)), c.GetLastSteps(1)
	var previous []topology.Epoch
	for host := range 3 {
		previous = append(previous, c.Epoch)
		c.Append(fanouttest.NewHostSeries("load", 100+host), c.Epoch.Watermark, 1000)
		c.ApplyBarrier(0)
	}
	c.ApplyBarrier(1)
	batch := fanout.Evaluation{Epoch: c.Epoch}
	for _, epoch := range previous {
		addRequest(&batch, d, operator.Request{Steps: c.GetLastSteps(1), CorrectionSteps: watched, MaxBytes: fanout.DefaultMaxBytes}, epoch)
	}
	for i, result := range c.nodes[0].Evaluate(t.Context(), batch).Results {
		require.NoError(t, result.Err)
		require.Equal(t, 276.0, sumCells(t, result.Table))
		require.Equal(t, float64(1000*(3-i)), sumCells(t, result.Corrections[0].Added)+sumCells(t, result.Corrections[1].Added))
	}
}

func sumCells(t *testing.T, table *cell.Table) (sum float64) {
	if table == nil {
		return 0
	}
	points, err := table.Finalize(cell.Output{})
	require.NoError(t, err)
	for _, value := range points.Values {
		sum += value
	}
	return sum
}

func TestAdvanceWaitsForAHeavySetThatIsBehind(t *testing.T) {
	c, current, behind := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`), fanouttest.CompileSummary(t, `max(load)`)
	c.maintain(2, 10, current)
	c.nodes[1].SetPolicy(sharingPolicy{source: Source{behind, paneWidth, 0}})
	requireConstant(t, c.nodes[0].readLast(behind, 10), 10, fanouttest.HostCount-1)
	for range 4 {
		c.closePanes(1)
	}
	c.nodes[1].SetPlan(newPlan(10, current, behind))
	c.closePanes(1)
	for _, status := range c.nodes[1].ListStatuses() {
		require.Equal(t, c.Epoch.Number, status.Epoch)
	}
}

func TestFullyHeldReadDoesNotRestart(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`)
	c.maintain(2, 10, summary)
	read := Read{Summary: summary, Steps: c.GetLastSteps(10), Held: HeldSteps{Count: 10, Epoch: c.Epoch.Number}}
	c.closePanes(0)
	earlier := c.Epoch
	c.closePanes(0)
	c.closePanes(0)
	result := c.nodes[0].readWithOptions(earlier, read, ReadOptions{MayRestart: true})
	require.NoError(t, result.Err)
	require.Zero(t, result.Matrix.Steps.Count)
}

func TestStepHeldFromASkippedEpochIsReadAgain(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`)
	c.setOwners(2)
	requireConstant(t, c.nodes[0].readLast(summary, 2), 2, 276)
	held := HeldSteps{Count: 2, Epoch: c.Epoch.Number, NewestEpoch: c.Epoch.Number + 1}
	// The second sample reverts the first, so the transition over both epochs has no correction.
	for i, value := range []float64{1000, 4} {
		c.Append(fanouttest.NewHostSeries("load", 4), c.Epoch.Watermark-10+int64(i), value)
		c.ApplyBarrier(0)
	}
	result := c.nodes[0].readWithOptions(c.Epoch, Read{Summary: summary, Steps: c.GetLastSteps(2), Held: held}, ReadOptions{MayRestart: true})
	requireConstant(t, result, 0, 276)
	require.Equal(t, c.Epoch.Watermark, result.Matrix.Steps.End())
}

// A new set can skip the epoch of its read while that read still waits for the rest of its batch.
func TestReadRestartsInsteadOfRepeatingItsScan(t *testing.T) {
	c := newTestCluster(t, nil)
	node, steps := c.nodes[0], c.GetLastSteps(10)
	read := node.newActiveRead(c.Epoch, Read{Summary: fanouttest.CompileSummary(t, `sum(load)`), Steps: steps}, ReadOptions{MayRestart: true})
	c.closePanes(0)
	c.closePanes(0)
	reader := &tileReader{owner: node.owner, activeRead: read}
	reader.handleFailure(acquiredRun{steps: steps, isComputed: true}, nil)
	require.ErrorIs(t, read.result.Err, ErrEpochSkipped)
	require.Empty(t, reader.uncovered)
}

func TestReadOfAnOldTimeDemotesNothing(t *testing.T) {
	c, read, other := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`), fanouttest.CompileSummary(t, `max(load)`)
	c.maintain(2, 10, read, other)
	old := matrix.Steps{Start: c.Epoch.Watermark - (1<<25)*paneWidth, Interval: paneWidth, Count: 1}
	for range 2 {
		require.NoError(t, c.nodes[0].readAt(c.Epoch, Read{Summary: read, Steps: old}).Err)
		c.closePanes(1)
	}
	require.Equal(t, []State{StateWarm, StateWarm}, listStates(c.nodes[1]))
	requireConstant(t, c.nodes[0].readLast(other, 5), 0, fanouttest.HostCount-1)
}
