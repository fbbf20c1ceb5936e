package rules

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/rpc"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

const (
	// behindMethod lists the producers that are behind in some partitions.
	//
	//	request: version | epoch number | watermark | count | partition...
	//	reply:   version | count | (job | instance | completeThrough | firstSeen | isSilent | isRecovering)...
	behindMethod  = "rules.behind"
	behindVersion = 1
	// behindTimeout bounds the wait for one replica, before the next is asked.
	behindTimeout = 3 * time.Second
)

// BehindProducer is a watermark.BehindProducer with its labels.
type BehindProducer struct {
	watermark.BehindProducer
	Job, Instance string
}

// Producers reports the progress of the cluster's producers.
type Producers interface {
	// ListBehind returns the producers of which an epoch lacks samples at or before its watermark.
	ListBehind(ctx context.Context, published topology.Published) ([]BehindProducer, error)
}

// Partitions is this node's replicas. *partition.Set implements it.
type Partitions interface {
	ListBehind(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch) ([]watermark.BehindProducer, error)
	OpenReader(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch) (*store.Reader, error)
}

// ClusterProducers implements Producers by asking one replica of each partition.
type ClusterProducers struct {
	view       topology.View
	transport  *rpc.Transport
	partitions Partitions
}

// NewClusterProducers also answers the calls of other nodes.
func NewClusterProducers(view topology.View, transport *rpc.Transport, partitions Partitions) *ClusterProducers {
	producers := &ClusterProducers{view, transport, partitions}
	transport.Handle(behindMethod, producers.handleCall)
	return producers
}

// ListBehind implements Producers. It asks the leaders, and then the other replicas of the partitions that remain.
func (p *ClusterProducers) ListBehind(ctx context.Context, published topology.Published) (behind []BehindProducer, err error) {
	cluster, hasFailed := p.view.Map(), map[topology.NodeID]bool{}
	remaining := make([]topology.PartitionID, len(cluster.Partitions))
	for i := range remaining {
		remaining[i] = topology.PartitionID(i)
	}
	for len(remaining) > 0 {
		requests := map[topology.NodeID][]topology.PartitionID{}
		for _, partition := range remaining {
			candidates := append([]topology.NodeID{p.view.Leader(partition)}, cluster.Partitions[partition].Replicas...)
			index := slices.IndexFunc(candidates, func(node topology.NodeID) bool { return cluster.Nodes[node].Alive && !hasFailed[node] })
			if index < 0 && err == nil {
				return nil, summary.ErrIncomplete.Errorf("partition %d has no reachable replica to report its producers", partition)
			} else if index < 0 {
				return nil, summary.ErrIncomplete.Errorf("no replica of partition %d reports its producers: %w", partition, err)
			}
			requests[candidates[index]] = append(requests[candidates[index]], partition)
		}
		remaining = nil
		var mutex sync.Mutex
		var calls sync.WaitGroup
		for node, partitions := range requests {
			calls.Go(func() {
				listed, callErr := p.callNode(ctx, cluster.Nodes[node].PeerAddress, published.Epoch, partitions)
				mutex.Lock()
				defer mutex.Unlock()
				behind = append(behind, listed...)
				if callErr != nil {
					hasFailed[node], remaining, err = true, append(remaining, partitions...), callErr
				}
			})
		}
		calls.Wait()
	}
	return behind, nil
}

func (p *ClusterProducers) callNode(ctx context.Context, address string, epoch topology.Epoch, partitions []topology.PartitionID) ([]BehindProducer, error) {
	ctx, cancel := context.WithTimeout(ctx, behindTimeout)
	defer cancel()
	request := wire.Encoder{Bytes: []byte{behindVersion}}
	request.Uvarint(epoch.Number)
	request.Varint(epoch.Watermark)
	request.Count(len(partitions))
	for _, partition := range partitions {
		request.Uvarint(uint64(partition))
	}
	encoded, err := p.transport.Call(ctx, address, behindMethod, request.Bytes)
	if err != nil {
		return nil, err
	}
	reply := wire.NewDecoder(encoded)
	reply.Version("producer reply", behindVersion)
	behind := make([]BehindProducer, reply.Count())
	for i := range behind {
		producer := &behind[i]
		producer.Job, producer.Instance, producer.CompleteThrough, producer.FirstSeen = reply.Text(), reply.Text(), reply.Varint(), reply.Varint()
		producer.IsSilent, producer.IsRecovering = reply.Bool(), reply.Bool()
	}
	if err := reply.Finish(); err != nil {
		return nil, err
	}
	return behind, nil
}

func (p *ClusterProducers) handleCall(ctx context.Context, encoded []byte) ([]byte, error) {
	request := wire.NewDecoder(encoded)
	request.Version("producer request", behindVersion)
	epoch := topology.Epoch{Number: request.Uvarint(), Watermark: request.Varint()}
	partitions := make([]topology.PartitionID, request.Count())
	for i := range partitions {
		partitions[i] = topology.PartitionID(request.Uvarint())
	}
	if err := request.Finish(); err != nil {
		return nil, err
	}
	var behind []BehindProducer
	for _, partition := range partitions {
		listed, err := p.listLocal(ctx, partition, epoch)
		if err != nil {
			return nil, err
		}
		behind = append(behind, listed...)
	}
	reply := wire.Encoder{Bytes: []byte{behindVersion}}
	reply.Count(len(behind))
	for _, producer := range behind {
		reply.Text(producer.Job)
		reply.Text(producer.Instance)
		reply.Varint(producer.CompleteThrough)
		reply.Varint(producer.FirstSeen)
		reply.Bool(producer.IsSilent)
		reply.Bool(producer.IsRecovering)
	}
	return reply.Bytes, nil
}

func (p *ClusterProducers) listLocal(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch) (behind []BehindProducer, err error) {
	listed, err := p.partitions.ListBehind(ctx, partition, epoch)
	if len(listed) == 0 {
		return nil, err
	}
	reader, err := p.partitions.OpenReader(ctx, partition, epoch)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for _, producer := range listed {
		set := reader.Labels(producer.Series)
		behind = append(behind, BehindProducer{producer, set.Get(model.JobLabel), set.Get(model.InstanceLabel)})
	}
	return behind, reader.Err()
}
