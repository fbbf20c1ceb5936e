package summary

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestOwnersShareOneEvaluationPerEpochAndNeedNoOther(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum by (service) (load)`)
	for i, node := range c.nodes {
		node.SetRouting(Routing{Owners: []topology.NodeID{topology.NodeID(i + 1)}})
		node.SetPlan(newPlan(10, summary))
	}
	c.waitWarm()
	c.closePanes(1)
	c.closePanes(1)
	setTimeout := func(timeout time.Duration) {
		for _, node := range c.nodes {
			node.coalescer.mutex.Lock()
			node.coalescer.timeout = timeout
			node.coalescer.mutex.Unlock()
		}
	}
	setTimeout(time.Hour)
	c.closePanes(1)
	for _, node := range c.nodes {
		require.GreaterOrEqual(t, testutil.ToFloat64(node.coalescer.joinedCount), 2.0)
		requireConstant(t, node.readLast(summary, 10), 0, sumsByService...)
	}
	setTimeout(time.Millisecond)
	c.nodes[1].SetPlan(Plan{})
	c.closePanes(1)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 0, sumsByService...)
}

func TestCanceledCallerLeavesTheSharedEvaluationToTheOthers(t *testing.T) {
	tasks := newTaskGroup()
	defer tasks.stop()
	c := &coalescer{tasks: tasks, timeout: time.Hour, joinedCount: newMetrics(nil, nil).joinedAdvances, arrivals: map[string]*arrivals{"[]": {epochNumber: 1, count: 3}}}
	c.evaluate = func(ctx context.Context, _ evaluation, _ assignment) (outcome, failures, error) {
		return outcome{epochBounds: epochBounds{retentionCutoff: 7}}, nil, ctx.Err()
	}
	batch := evaluation{isShared: true, epoch: topology.Epoch{Number: 2}}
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
