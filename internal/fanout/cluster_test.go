package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

const paneWidth = topology.PaneWidth

// testCluster runs a Service on each node.
type testCluster struct {
	*fanouttest.Cluster
	t     testing.TB
	nodes []*testNode
}

type testNode struct {
	*Service
	*fanouttest.Node
	cluster *testCluster
}

// newTestCluster starts three nodes with eight partitions and 40 panes of samples.
func newTestCluster(t testing.TB, configure func(*Config)) *testCluster {
	return newSizedCluster(t, 3, 8, configure)
}

func newSizedCluster(t testing.TB, nodeCount, partitionCount int, configure func(*Config)) *testCluster {
	c := &testCluster{Cluster: fanouttest.NewCluster(t, nodeCount, partitionCount), t: t}
	for _, node := range c.Nodes {
		config := Config{View: node.View, Transport: node.Transport, Partitions: node, Evaluator: node.Evaluator}
		if configure != nil {
			configure(&config)
		}
		service := New(config)
		t.Cleanup(service.Close)
		c.nodes = append(c.nodes, &testNode{service, node, c})
	}
	c.ApplyBarrier(40)
	return c
}

// disableHedges keeps a slow reply or a failed probe from causing a second request, which countOpens would count.
func (c *testCluster) disableHedges() {
	future := time.Now().Add(time.Hour)
	for _, node := range c.nodes {
		node.peers.mutex.Lock()
		for id := range c.Layout.Nodes {
			state := node.peers.getState(id)
			state.probedAt, state.readHedges.hedgeAfter, state.recurringHedges.hedgeAfter = future, future, future
		}
		node.peers.mutex.Unlock()
	}
}

// The sums of the hosts' indexes by service.
var sumsByService = []float64{84, 92, 100}

func (c *testCluster) newRequest(summary compiler.Summary, steps matrix.Steps) operator.Request {
	pinnedValues, _ := summary.PinnedValues(c.Layout.PartitionLabel)
	return operator.Request{Summary: summary, Partitions: ListPartitions(c.Layout, pinnedValues), Steps: steps, MaxBytes: DefaultMaxBytes}
}

func (c *testCluster) newEvaluation(summary compiler.Summary, steps matrix.Steps) Evaluation {
	return Evaluation{Epoch: c.Epoch, Requests: []operator.Request{c.newRequest(summary, steps)}, Previous: []topology.Epoch{{}}}
}

// readLast evaluates the newest count panes of a summary.
func (n *testNode) readLast(summary compiler.Summary, count int) operator.Result {
	return n.Evaluate(n.cluster.t.Context(), n.cluster.newEvaluation(summary, n.cluster.GetLastSteps(count))).Results[0]
}

// requireConstant checks that a result has stepCount steps, and that its row i is values[i] at each.
func requireConstant(t testing.TB, result operator.Result, stepCount int, values ...float64) {
	t.Helper()
	require.NoError(t, result.Err)
	points, err := result.Table.Finalize(cell.Output{})
	require.NoError(t, err)
	require.Equal(t, stepCount, points.Steps.Count)
	fanouttest.RequireConstantRows(t, points, values...)
}
