package fanout

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/fanout/fanouttest"
	"panedb/internal/operator"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

func TestOwnersShareOneEvaluationPerEpochAndNeedNoOther(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	advanceOwners := func(owners ...*testNode) {
		c.ApplyBarrier(1)
		batch, results := c.newEvaluation(summary, c.GetLastSteps(1)), make([]operator.Result, len(owners))
		batch.IsShared = true
		syncutil.RunParallel(len(owners), len(owners), func(i int) { results[i] = owners[i].Evaluate(t.Context(), batch).Results[0] })
		for _, result := range results {
			requireConstant(t, result, 1, sumsByService...)
		}
	}
	c.disableHedges()
	advanceOwners(c.nodes...)
	setTimeout := func(timeout time.Duration) {
		for _, node := range c.nodes {
			node.coalescer.mutex.Lock()
			node.coalescer.timeout = timeout
			node.coalescer.mutex.Unlock()
		}
	}
	setTimeout(time.Hour)
	advanceOwners(c.nodes...)
	for _, node := range c.nodes {
		require.GreaterOrEqual(t, testutil.ToFloat64(node.coalescer.joinedCount), 2.0)
	}
	setTimeout(time.Millisecond)
	advanceOwners(c.nodes[0], c.nodes[2])
}

func TestCanceledCallerLeavesTheSharedEvaluationToTheOthers(t *testing.T) {
	tasks := syncutil.NewTaskGroup()
	defer tasks.Stop()
	c := &coalescer{tasks: tasks, timeout: time.Hour, joinedCount: newMetrics(nil).joinedAdvances, arrivals: map[string]*arrivals{"[]": {epochNumber: 1, count: 3}}}
	c.evaluate = func(ctx context.Context, _ Evaluation, _ assignment) (Outcome, failures, error) {
		return Outcome{Bounds: Bounds{RetentionCutoff: 7}}, nil, ctx.Err()
	}
	batch := Evaluation{IsShared: true, Epoch: topology.Epoch{Number: 2}}
	waiting, _ := c.joinEvaluation(batch, assignment{})
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err := c.evaluateShared(canceled, batch, assignment{})
	require.ErrorIs(t, err, context.Canceled)

	result, _, err := c.evaluateShared(t.Context(), batch, assignment{})
	require.NoError(t, err)
	require.EqualValues(t, 7, result.RetentionCutoff)
	require.Len(t, waiting.outcomes, 3)
}
