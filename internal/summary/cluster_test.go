package summary

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/matrix"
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
		config := Config{View: node.View, Transport: node.Transport, Partitions: node, Evaluator: node.Evaluator, SummaryMemory: 1 << 30}
		if configure != nil {
			configure(&config)
		}
		service := New(config)
		t.Cleanup(service.Close)
		c.nodes = append(c.nodes, &testNode{service, node, c})
	}
	c.closePanes(40)
	return c
}

// closePanes is applyBarrier followed by Advance on every node.
func (c *testCluster) closePanes(paneCount int) {
	c.ApplyBarrier(paneCount)
	var advances sync.WaitGroup
	for _, node := range c.nodes {
		advances.Go(func() { node.Advance(c.t.Context(), c.Epoch) })
	}
	advances.Wait()
}

func newPlan(retainedPanes int, summaries ...compiler.Summary) (plan Plan) {
	for _, summary := range summaries {
		plan.Placements = append(plan.Placements, Placement{Source{summary, paneWidth, 0}, retainedPanes})
	}
	return plan
}

func (c *testCluster) setOwners(owners ...topology.NodeID) {
	for _, node := range c.nodes {
		node.SetRouting(Routing{Owners: owners})
	}
}

// maintain makes owner the only one, with summaries as its plan, and waits for their tiles.
func (c *testCluster) maintain(owner topology.NodeID, retainedPanes int, summaries ...compiler.Summary) {
	c.setOwners(owner)
	c.nodes[owner-1].SetPlan(newPlan(retainedPanes, summaries...))
	c.waitWarm()
}

// requireRebuildEquals checks a result against a rebuild of the read.
func (c *testCluster) requireRebuildEquals(epoch topology.Epoch, read Read, actual Result) {
	c.t.Helper()
	expected := c.nodes[0].newActiveRead(epoch, read, ReadOptions{})
	c.nodes[0].rebuildReads(c.t.Context(), []*activeRead{expected})
	require.NoError(c.t, expected.result.Err)
	require.NoError(c.t, actual.Err)
	requireSameMatrix(c.t, expected.result.Matrix, actual.Matrix, read.Summary.String())
}

// waitWarm repeats the routing, as the placement service does, since that resumes suspended fills.
func (c *testCluster) waitWarm() {
	for _, node := range c.nodes {
		routedAt := time.Now()
		fanouttest.WaitUntil(c.t, func() bool {
			if time.Since(routedAt) > time.Second {
				node.SetRouting(*node.routing.Load())
				routedAt = time.Now()
			}
			return !slices.Contains(listStates(node), StateWarming)
		})
	}
}

func (n *testNode) readAt(epoch topology.Epoch, read Read) Result {
	return n.readWithOptions(epoch, read, ReadOptions{})
}

func (n *testNode) readWithOptions(epoch topology.Epoch, read Read, options ReadOptions) Result {
	return n.Read(n.cluster.t.Context(), epoch, []Read{read}, options)[0]
}

// readLast reads the newest count panes of a summary.
func (n *testNode) readLast(summary compiler.Summary, count int) Result {
	return n.readAt(n.cluster.Epoch, Read{Summary: summary, Steps: n.cluster.GetLastSteps(count)})
}

// requireConstant checks that row i of a result is values[i] at every step.
func requireConstant(t testing.TB, result Result, rebuiltSteps int, values ...float64) {
	t.Helper()
	require.NoError(t, result.Err)
	require.Equal(t, rebuiltSteps, result.RebuiltSteps)
	fanouttest.RequireConstantRows(t, result.Matrix, values...)
}

func requireSameMatrix(t testing.TB, expected, actual *matrix.Matrix, message string) {
	t.Helper()
	require.Equal(t, expected.Steps, actual.Steps, message)
	require.Equal(t, fmt.Sprint(expected.Labels), fmt.Sprint(actual.Labels), message)
	for i, value := range expected.Values {
		require.Equal(t, math.Float64bits(value), math.Float64bits(actual.Values[i]), "%s: point %d is %v, expected %v", message, i, actual.Values[i], value)
	}
}

func listStates(node *testNode) (states []State) {
	for _, status := range node.ListStatuses() {
		states = append(states, status.State)
	}
	return states
}
