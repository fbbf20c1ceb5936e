package gate

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query/querytest"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// reportingNode has one producer behind in each partition, complete through the partition's number.
type reportingNode struct {
	topology.View
	cluster    *topology.Map
	openReader func() (*store.Reader, error)
	isFailing  atomic.Bool
	readCount  atomic.Int64
}

func (n *reportingNode) Map() *topology.Map { return n.cluster }

func (n *reportingNode) Leader(partition topology.PartitionID) topology.NodeID {
	return n.cluster.Partitions[partition].Replicas[0]
}

func (n *reportingNode) ListBehind(_ context.Context, partition topology.PartitionID, _ topology.Epoch) ([]watermark.BehindProducer, error) {
	if n.isFailing.Load() {
		return nil, errors.New("the replica has failed")
	}
	n.readCount.Add(1)
	return []watermark.BehindProducer{{CompleteThrough: int64(partition)}}, nil
}

func (n *reportingNode) OpenReader(context.Context, topology.PartitionID, topology.Epoch) (*store.Reader, error) {
	return n.openReader()
}

func TestRelaysReportEachPartitionOnce(t *testing.T) {
	const nodeCount = 8
	f := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 4})
	f.Append(labels.FromStrings("__name__", "load", "instance", "a"), topology.PaneWidth, 1)
	f.Publish(topology.PaneWidth)
	cluster := &topology.Map{Nodes: map[topology.NodeID]topology.Node{}}
	var nodes []*reportingNode
	var callers []*ClusterProducers
	for id := topology.NodeID(1); id <= nodeCount; id++ {
		transport := rpctest.NewTransport(t)
		cluster.Nodes[id] = topology.Node{ID: id, PeerAddress: transport.Address(), Alive: true}
		cluster.Partitions = append(cluster.Partitions, topology.Partition{Replicas: []topology.NodeID{id, id%nodeCount + 1}})
		node := &reportingNode{cluster: cluster, openReader: func() (*store.Reader, error) {
			return f.Stores[f.Map.PartitionOfInstance([]byte("a"))].OpenReader(f.Epoch())
		}}
		caller := NewClusterProducers(node, transport, node)
		caller.blockSize, nodes, callers = 3, append(nodes, node), append(callers, caller)
	}
	requireAllPartitions := func(epochNumber uint64) {
		for _, caller := range callers {
			behind, err := caller.ListBehind(t.Context(), topology.Published{Epoch: topology.Epoch{Number: epochNumber}})
			require.NoError(t, err)
			var partitions []int64
			for _, producer := range behind {
				require.Equal(t, "a", producer.Instance)
				partitions = append(partitions, producer.CompleteThrough)
			}
			require.ElementsMatch(t, []int64{0, 1, 2, 3, 4, 5, 6, 7}, partitions)
		}
	}
	requireAllPartitions(1)
	for _, node := range nodes {
		require.EqualValues(t, 1, node.readCount.Load())
	}
	requests, err := callers[0].splitRequest(cluster, behindRequest{isRelayed: true, partitions: []topology.PartitionID{0, 1, 2, 3, 4, 5}}, nil)
	require.NoError(t, err)
	require.Equal(t, map[topology.NodeID]behindRequest{
		1: {isRelayed: true, partitions: []topology.PartitionID{0, 1}}, 3: {isRelayed: true, partitions: []topology.PartitionID{2, 3, 4}}, 6: {partitions: []topology.PartitionID{5}},
	}, requests)
	nodes[2].isFailing.Store(true)
	nodes[3].isFailing.Store(true)
	_, err = callers[0].ListBehind(t.Context(), topology.Published{Epoch: topology.Epoch{Number: 2}})
	require.ErrorIs(t, err, summary.ErrIncomplete)
	nodes[3].isFailing.Store(false)
	requireAllPartitions(2)
}
