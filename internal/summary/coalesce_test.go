package summary

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

func TestOwnersShareOneEvaluationPerEpoch(t *testing.T) {
	c, random := newTestCluster(t, nil), rand.New(rand.NewPCG(1, 1))
	for _, node := range c.nodes {
		node.coalescer.timeout = time.Hour
	}
	var plan Plan
	for i, pair := range derivations[:7] {
		placement := NewUniformPlan(topology.NodeID(1+i%3), 30, compileSummary(t, pair[0])).Placements[0]
		placement.Owners = append(placement.Owners, topology.NodeID(1+(i+1)%3))
		plan.Placements = append(plan.Placements, placement)
	}
	c.maintain(plan)
	c.closePanes(1)
	c.countOpens()
	c.closePanes(1)
	require.EqualValues(t, 2*len(c.stores), c.countOpens(), "each partition is opened once at each of two epochs")

	for round := range int64(20) {
		c.append(newHostSeries("load", random.IntN(testHostCount)), c.epoch.Watermark-random.Int64N(25)*paneWidth-round, 50*random.Float64())
		c.closePanes(random.IntN(2))
	}
	for _, placement := range plan.Placements {
		read := Read{Summary: placement.Summary, Steps: c.getLastSteps(30)}
		first, second := c.nodes[placement.Owners[0]-1].readAt(c.epoch, read), c.nodes[placement.Owners[1]-1].readAt(c.epoch, read)
		reference := c.nodes[(placement.Owners[1])%3]
		reference.router.setPlan(nil, time.Now())
		expected := reference.readAt(c.epoch, read)
		reference.router.setPlan(plan.Placements, time.Now())
		require.Equal(t, [3]int{30, 0, 0}, [3]int{expected.RebuiltSteps, first.RebuiltSteps, second.RebuiltSteps})
		requireSameMatrix(t, expected.Matrix, first.Matrix, placement.Summary.String())
		requireSameMatrix(t, expected.Matrix, second.Matrix, placement.Summary.String())
	}
}

func TestAdvanceDoesNotNeedTheOtherOwners(t *testing.T) {
	c := newTestCluster(t, nil)
	summaries := []compiler.Summary{compileSummary(t, `sum by (service) (load)`), compileSummary(t, `max(load)`)}
	first, second := NewUniformPlan(1, 10, summaries[0]), NewUniformPlan(2, 10, summaries[1])
	c.maintain(Plan{append(first.Placements, second.Placements...)})
	c.closePanes(1)
	c.setPlan(first)
	c.closePanes(1)
	requireConstant(t, c.nodes[0].readLast(summaries[0], 10), 0, sumsByService...)
}

func TestCanceledCallerLeavesTheSharedEvaluationToTheOthers(t *testing.T) {
	tasks := newTaskGroup()
	defer tasks.stop()
	c := &coalescer{tasks: tasks, timeout: time.Hour, arrivals: map[string]*arrivals{"[]": {epochNumber: 1, count: 3}}}
	c.evaluate = func(ctx context.Context, _ evaluation, _ assignment) (outcome, failures, error) {
		return outcome{retentionCutoff: 7}, nil, ctx.Err()
	}
	batch := evaluation{class: classAdvance, epoch: topology.Epoch{Number: 2}, previous: topology.Epoch{Number: 1}}
	waiting, _ := c.joinEvaluation(batch, assignment{})
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err := c.evaluateShared(canceled, batch, assignment{})
	require.ErrorIs(t, err, context.Canceled)

	result, _, err := c.evaluateShared(t.Context(), batch, assignment{})
	require.NoError(t, err)
	require.EqualValues(t, 7, result.retentionCutoff)
	require.Len(t, waiting.outcomes, 3)
}
