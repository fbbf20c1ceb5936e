// Package fanouttest provides the stores and transports of a cluster, for tests of the read path.
package fanouttest

import (
	"context"
	"errors"
	"fmt"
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
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const (
	paneWidth = topology.PaneWidth
	// StartTime is the first watermark.
	StartTime = 1000 * paneWidth
	// HostCount is the number of series that ApplyBarrier appends to.
	HostCount = 24
)

// Cluster has two replicas of each partition. The replicas of a partition share one store.
type Cluster struct {
	t      testing.TB
	Layout *topology.Map
	Stores []*store.Store
	Nodes  []*Node
	Epoch  topology.Epoch
}

// Node is the dependencies of the Service of one node.
type Node struct {
	cluster   *Cluster
	Transport *rpc.Transport
	View      topology.StaticView
	Evaluator *operator.Evaluator
	// BeforeOpen, if set, can block or fail the node's OpenReader calls.
	BeforeOpen atomic.Pointer[OpenHook]
	openCount  atomic.Int64
}

// NewCluster returns a cluster without samples.
func NewCluster(t testing.TB, nodeCount, partitionCount int) *Cluster {
	c := &Cluster{t: t, Epoch: topology.Epoch{Watermark: StartTime}}
	var addresses []string
	for range nodeCount {
		node := &Node{cluster: c, Transport: rpctest.NewTransport(t)}
		c.Nodes, addresses = append(c.Nodes, node), append(addresses, node.Transport.Address())
	}
	c.Layout = topology.NewStaticMap(addresses, partitionCount, 2)
	for range c.Layout.Partitions {
		partition, err := store.Open(t.TempDir(), nil, store.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, partition.Close()) })
		c.Stores = append(c.Stores, partition)
	}
	for index, node := range c.Nodes {
		node.View, node.Evaluator = topology.StaticView{Node: topology.NodeID(index + 1), Cluster: c.Layout}, operator.New(operator.Config{})
		t.Cleanup(node.Evaluator.Close)
	}
	return c
}

// OpenHook runs before a reader is opened.
type OpenHook func(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch) error

// OpenReader implements fanout.Partitions.
func (n *Node) OpenReader(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch, tenantID tenant.ID) (*store.Reader, error) {
	n.openCount.Add(1)
	if hook := n.BeforeOpen.Load(); hook != nil {
		if err := (*hook)(ctx, partition, epoch); err != nil {
			return nil, err
		}
	}
	return n.cluster.Stores[partition].OpenReader(epoch, tenantID)
}

// NewHostSeries returns the labels of a host's series.
func NewHostSeries(metric string, host int) labels.Labels {
	return labels.FromStrings("__name__", metric, "instance", fmt.Sprintf("host-%02d", host), "service", strconv.Itoa(host%3), "zone", strconv.Itoa(host%2))
}

// Append saves one sample.
func (c *Cluster) Append(series labels.Labels, timestamp int64, value float64) {
	c.AppendWithFlags(series, timestamp, value, 0)
}

// AppendWithFlags is Append with store.Flags.
func (c *Cluster) AppendWithFlags(series labels.Labels, timestamp int64, value float64, flags store.Flags) {
	partition, outcomes := c.Stores[c.Layout.PartitionOfLabels(series)], make([]store.Outcome, 1)
	partition.Append(timestamp, []store.SeriesID{partition.CreateSeries(serieskey.Append(nil, series))}, []float64{value}, outcomes, flags)
	require.Equal(c.t, store.Saved, outcomes[0])
}

// ApplyBarrier appends paneCount panes in which the gauge "load" of each host
// is its index, and ends an epoch without telling the services.
func (c *Cluster) ApplyBarrier(paneCount int) {
	for range paneCount {
		c.Epoch.Watermark += paneWidth
		for host := range HostCount {
			c.Append(NewHostSeries("load", host), c.Epoch.Watermark-5000, float64(host))
		}
	}
	c.Epoch.Number++
	for _, partition := range c.Stores {
		partition.ApplyBarrier(c.Epoch)
	}
}

// SetHook sets BeforeOpen of all nodes; hook may be nil.
func (c *Cluster) SetHook(hook OpenHook) {
	for _, node := range c.Nodes {
		if hook == nil {
			node.BeforeOpen.Store(nil)
		} else {
			node.BeforeOpen.Store(&hook)
		}
	}
}

// BlockOpens blocks every OpenReader call until the returned function is called.
func (c *Cluster) BlockOpens() (unblock func()) {
	released := make(chan struct{})
	c.SetHook(func(context.Context, topology.PartitionID, topology.Epoch) error {
		<-released
		return nil
	})
	unblock = sync.OnceFunc(func() { close(released) })
	c.t.Cleanup(unblock)
	return unblock
}

// ErrReplicaDown is an error for hooks.
var ErrReplicaDown = errors.New("the replica is down")

// CountOpens returns the number of OpenReader calls since its last call.
func (c *Cluster) CountOpens() (count int64) {
	for _, node := range c.Nodes {
		count += node.openCount.Swap(0)
	}
	return count
}

// GetLastSteps returns the newest count panes.
func (c *Cluster) GetLastSteps(count int) matrix.Steps {
	return matrix.Steps{Start: c.Epoch.Watermark - int64(count-1)*paneWidth, Interval: paneWidth, Count: count}
}

// CompileSummary returns the only summary of a query.
func CompileSummary(t testing.TB, text string) compiler.Summary {
	plan, err := compiler.Compile(text, compiler.Options{Tenant: tenant.Anonymous})
	require.NoError(t, err)
	require.Len(t, plan.ListSummaries(), 1)
	return plan.ListSummaries()[0]
}

// WaitUntil fails the test unless condition becomes true.
func WaitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, 2*time.Millisecond)
}

// WithLabel returns series with one more label.
func WithLabel(series labels.Labels, name, value string) labels.Labels {
	return labels.NewBuilder(series).Set(name, value).Labels()
}

// RequireConstantRows checks that row i of points is values[i] at every step.
func RequireConstantRows(t testing.TB, points *matrix.Matrix, values ...float64) {
	t.Helper()
	require.Len(t, points.Labels, len(values))
	for row, expected := range values {
		for _, actual := range points.Row(row) {
			require.Equal(t, expected, actual)
		}
	}
}
