package summary

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
)

const (
	paneWidth     = topology.PaneWidth
	testStartTime = 1000 * paneWidth
	testHostCount = 24
)

// testCluster is three nodes with two replicas of each of eight partitions. The
// replicas of a partition share one store.
type testCluster struct {
	t      testing.TB
	layout *topology.Map
	stores []*store.Store
	nodes  []*testNode
	epoch  topology.Epoch
}

type testNode struct {
	*Service
	cluster   *testCluster
	transport *rpc.Transport
	// beforeOpen, if set, can block or fail the node's OpenReader calls.
	beforeOpen atomic.Pointer[openHook]
	openCount  atomic.Int64
}

type openHook func(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch) error

func (n *testNode) OpenReader(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch) (*store.Reader, error) {
	n.openCount.Add(1)
	if hook := n.beforeOpen.Load(); hook != nil {
		if err := (*hook)(ctx, partition, epoch); err != nil {
			return nil, err
		}
	}
	return n.cluster.stores[partition].OpenReader(epoch)
}

// newTestCluster starts a cluster with 40 panes of samples.
func newTestCluster(t testing.TB, configure func(*Config)) *testCluster {
	return newSizedCluster(t, 3, 8, configure)
}

func newSizedCluster(t testing.TB, nodeCount, partitionCount int, configure func(*Config)) *testCluster {
	c := &testCluster{t: t, epoch: topology.Epoch{Watermark: testStartTime}}
	var addresses []string
	for range nodeCount {
		node := &testNode{cluster: c, transport: rpctest.NewTransport(t)}
		c.nodes, addresses = append(c.nodes, node), append(addresses, node.transport.Address())
	}
	c.layout = topology.NewStaticMap(addresses, partitionCount, 2)
	for range c.layout.Partitions {
		partition, err := store.Open(t.TempDir(), nil, store.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, partition.Close()) })
		c.stores = append(c.stores, partition)
	}
	for i, node := range c.nodes {
		config := Config{
			View: topology.StaticView{Node: topology.NodeID(i + 1), Cluster: c.layout}, Transport: node.transport,
			Partitions: node, Evaluator: operator.New(operator.Config{}), SummaryMemory: 1 << 30,
		}
		if configure != nil {
			configure(&config)
		}
		t.Cleanup(config.Evaluator.Close)
		node.Service = New(config)
		t.Cleanup(node.Close)
	}
	c.closePanes(40)
	return c
}

func newHostSeries(metric string, host int) labels.Labels {
	return labels.FromStrings("__name__", metric, "instance", fmt.Sprintf("host-%02d", host), "service", strconv.Itoa(host%3), "zone", strconv.Itoa(host%2))
}

func (c *testCluster) append(series labels.Labels, timestamp int64, value float64) {
	c.appendWithFlags(series, timestamp, value, 0)
}

func (c *testCluster) appendWithFlags(series labels.Labels, timestamp int64, value float64, flags store.Flags) {
	partition, outcomes := c.stores[c.layout.PartitionOfLabels(series)], make([]store.Outcome, 1)
	partition.Append(timestamp, []store.SeriesID{partition.CreateSeries(serieskey.Append(nil, series))}, []float64{value}, outcomes, flags)
	require.Equal(c.t, store.Saved, outcomes[0])
}

// applyBarrier appends paneCount panes in which the gauge "load" of each host
// is its index, and ends an epoch without telling the services.
func (c *testCluster) applyBarrier(paneCount int) {
	for range paneCount {
		c.epoch.Watermark += paneWidth
		for host := range testHostCount {
			c.append(newHostSeries("load", host), c.epoch.Watermark-5000, float64(host))
		}
	}
	c.epoch.Number++
	for _, partition := range c.stores {
		partition.ApplyBarrier(c.epoch)
	}
}

// closePanes is applyBarrier followed by Advance on every node.
func (c *testCluster) closePanes(paneCount int) {
	c.applyBarrier(paneCount)
	var advances sync.WaitGroup
	for _, node := range c.nodes {
		advances.Go(func() { node.Advance(c.t.Context(), c.epoch) })
	}
	advances.Wait()
}

func newPlan(retainedPanes int, summaries ...compiler.Summary) (plan Plan) {
	for _, summary := range summaries {
		plan.Placements = append(plan.Placements, Placement{Source{summary, paneWidth}, retainedPanes})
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

// disableHedges keeps a slow reply or a failed probe from causing a second request, which countOpens would count.
func (c *testCluster) disableHedges() {
	future := time.Now().Add(time.Hour)
	for _, node := range c.nodes {
		node.peers.mutex.Lock()
		for id := range c.layout.Nodes {
			state := node.peers.getState(id)
			state.probedAt, state.readHedges.hedgeAfter, state.recurringHedges.hedgeAfter = future, future, future
		}
		node.peers.mutex.Unlock()
	}
}

// waitWarm repeats the routing, as the placement service does, since that resumes suspended fills.
func (c *testCluster) waitWarm() {
	for _, node := range c.nodes {
		routedAt := time.Now()
		waitUntil(c.t, func() bool {
			if time.Since(routedAt) > time.Second {
				node.SetRouting(*node.routing.Load())
				routedAt = time.Now()
			}
			return !slices.Contains(listStates(node), StateWarming)
		})
	}
}

func (c *testCluster) setHook(hook openHook) {
	for _, node := range c.nodes {
		if hook == nil {
			node.beforeOpen.Store(nil)
		} else {
			node.beforeOpen.Store(&hook)
		}
	}
}

// blockOpens blocks every OpenReader call until the returned function is called.
func (c *testCluster) blockOpens() (unblock func()) {
	released := make(chan struct{})
	c.setHook(func(context.Context, topology.PartitionID, topology.Epoch) error {
		<-released
		return nil
	})
	unblock = sync.OnceFunc(func() { close(released) })
	c.t.Cleanup(unblock)
	return unblock
}

var errReplicaDown = errors.New("the replica is down")

func (c *testCluster) countOpens() (count int64) {
	for _, node := range c.nodes {
		count += node.openCount.Swap(0)
	}
	return count
}

// getLastSteps returns the newest count panes.
func (c *testCluster) getLastSteps(count int) matrix.Steps {
	return matrix.Steps{Start: c.epoch.Watermark - int64(count-1)*paneWidth, Interval: paneWidth, Count: count}
}

func (n *testNode) readAt(epoch topology.Epoch, read Read) Result {
	return n.readWithOptions(epoch, read, ReadOptions{})
}

func (n *testNode) readWithOptions(epoch topology.Epoch, read Read, options ReadOptions) Result {
	return n.Read(n.cluster.t.Context(), epoch, []Read{read}, options)[0]
}

// readLast reads the newest count panes of a summary.
func (n *testNode) readLast(summary compiler.Summary, count int) Result {
	return n.readAt(n.cluster.epoch, Read{Summary: summary, Steps: n.cluster.getLastSteps(count)})
}

// compileSummary returns the only summary of a query.
func compileSummary(t testing.TB, text string) compiler.Summary {
	plan, err := compiler.Compile(text, compiler.Options{})
	require.NoError(t, err)
	require.Len(t, plan.ListSummaries(), 1)
	return plan.ListSummaries()[0]
}

// requireConstant checks that row i of a result is values[i] at every step.
func requireConstant(t testing.TB, result Result, rebuiltSteps int, values ...float64) {
	t.Helper()
	require.NoError(t, result.Err)
	require.Equal(t, rebuiltSteps, result.RebuiltSteps)
	require.Len(t, result.Matrix.Labels, len(values))
	for row, expected := range values {
		for _, actual := range result.Matrix.Row(row) {
			require.Equal(t, expected, actual)
		}
	}
}

func requireSameMatrix(t testing.TB, expected, actual *matrix.Matrix, message string) {
	t.Helper()
	require.Equal(t, expected.Steps, actual.Steps, message)
	require.Equal(t, fmt.Sprint(expected.Labels), fmt.Sprint(actual.Labels), message)
	for i, value := range expected.Values {
		require.Equal(t, math.Float64bits(value), math.Float64bits(actual.Values[i]), "%s: point %d is %v, expected %v", message, i, actual.Values[i], value)
	}
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, 2*time.Millisecond)
}

func listStates(node *testNode) (states []State) {
	for _, status := range node.ListStatuses() {
		states = append(states, status.State)
	}
	return states
}

func withLabel(series labels.Labels, name, value string) labels.Labels {
	return labels.NewBuilder(series).Set(name, value).Labels()
}
