package fanout

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/fanout/fanouttest"
	"panedb/internal/operator"
	"panedb/internal/store"
	"panedb/internal/topology"
)

func TestOnlyWithheldSlotsAndLagMoveAnEvaluator(t *testing.T) {
	c := newSizedCluster(t, 3, 1, nil)
	c.disableHedges()
	c.Layout.Partitions[0].Evaluator = 2 // The leader is 1.
	var lastReader, laggingNode atomic.Int32
	for index, node := range c.nodes {
		node.BeforeOpen.Store(new(fanouttest.OpenHook(func(context.Context, topology.PartitionID, topology.Epoch) error {
			if laggingNode.Load() == int32(index+1) {
				return store.ErrEpochUnavailable
			}
			lastReader.Store(int32(index + 1))
			return nil
		})))
	}
	request := c.newRequest(fanouttest.CompileSummary(t, `sum(load)`), c.GetLastSteps(1))
	request.Recurring = true
	findReader := func() int {
		outcome := c.nodes[2].Evaluate(t.Context(), Evaluation{Epoch: c.Epoch, Requests: []operator.Request{request}, Previous: []topology.Epoch{{}}})
		require.NoError(t, outcome.Results[0].Err)
		return int(lastReader.Swap(0))
	}
	setSlots := func(current, target uint8) {
		node := c.Layout.Nodes[2]
		node.WithheldSlots = topology.WithheldSlots{current, target}
		c.Layout.Nodes[2] = node
	}
	require.Equal(t, 2, findReader())

	setSlots(0, topology.SlotCount)
	c.nodes[1].WarmEvaluators(t.Context(), c.Epoch)
	require.EqualValues(t, 1, lastReader.Load())
	require.Equal(t, 2, findReader())

	setSlots(topology.SlotCount, topology.SlotCount)
	require.Equal(t, 1, findReader())

	setSlots(0, 0)
	laggingNode.Store(2)
	require.Equal(t, 1, findReader())
	laggingNode.Store(0)
	require.Equal(t, 1, findReader(), "no read may wait for the evaluator within laggingTime")
}
