package gate

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"panedb/internal/rpc"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

const (
	// behindMethod lists the producers that are behind in some partitions. A relay asks their leaders.
	//
	//	request: version | epoch number | watermark | isRelayed | count | partition...
	//	reply:   version | count | (job | instance | completeThrough | firstSeen | isSilent | isRecovering)...
	behindMethod  = "rules.behind"
	behindVersion = 2
	// behindTimeout bounds the wait for one replica, before the next is asked. A relay can ask two in relayTimeout.
	behindTimeout = 3 * time.Second
	relayTimeout  = 2*behindTimeout + time.Second
	// With more leaders than relayBlockSize, the lowest of each block of that many node IDs is its relay.
	// All callers then send equal requests to the same few nodes, which answer each request once.
	relayBlockSize = 48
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
	blockSize  int

	mutex sync.Mutex
	// lastCalls is keyed by behindRequest.isRelayed.
	lastCalls map[bool]*sharedCall
}

type sharedCall struct {
	request  []byte
	getReply func() ([]byte, error)
}

// NewClusterProducers also answers the calls of other nodes.
func NewClusterProducers(view topology.View, transport *rpc.Transport, partitions Partitions) *ClusterProducers {
	producers := &ClusterProducers{view: view, transport: transport, partitions: partitions, blockSize: relayBlockSize, lastCalls: map[bool]*sharedCall{}}
	transport.Handle(behindMethod, producers.handleCall)
	return producers
}

// behindRequest is the request of behindMethod.
type behindRequest struct {
	epoch      topology.Epoch
	isRelayed  bool
	partitions []topology.PartitionID
}

// ListBehind implements Producers.
func (p *ClusterProducers) ListBehind(ctx context.Context, published topology.Published) ([]BehindProducer, error) {
	request := behindRequest{published.Epoch, true, make([]topology.PartitionID, len(p.view.Map().Partitions))}
	for i := range request.partitions {
		request.partitions[i] = topology.PartitionID(i)
	}
	return p.gatherReplies(ctx, request)
}

// gatherReplies asks the leaders, and then the other replicas of the partitions that remain.
// If remaining.isRelayed, the first attempt may use relays.
func (p *ClusterProducers) gatherReplies(ctx context.Context, remaining behindRequest) (behind []BehindProducer, err error) {
	cluster, failures := p.view.Map(), map[topology.NodeID]error{}
	for len(remaining.partitions) > 0 {
		requests, err := p.splitRequest(cluster, remaining, failures)
		if err != nil {
			return nil, err
		}
		remaining.isRelayed, remaining.partitions = false, nil
		var mutex sync.Mutex
		var calls sync.WaitGroup
		for node, request := range requests {
			calls.Go(func() {
				listed, callErr := p.callNode(ctx, cluster.Nodes[node].PeerAddress, request)
				mutex.Lock()
				defer mutex.Unlock()
				behind = append(behind, listed...)
				if callErr != nil {
					remaining.partitions = append(remaining.partitions, request.partitions...)
				}
				if !request.isRelayed {
					failures[node] = callErr
				}
			})
		}
		calls.Wait()
	}
	return behind, nil
}

// splitRequest assigns each partition to a live replica that has not failed, or to the relay of that replica.
func (p *ClusterProducers) splitRequest(cluster *topology.Map, whole behindRequest, failures map[topology.NodeID]error) (map[topology.NodeID]behindRequest, error) {
	requests := map[topology.NodeID]behindRequest{}
	for _, partition := range whole.partitions {
		candidates := append([]topology.NodeID{p.view.Leader(partition)}, cluster.Partitions[partition].Replicas...)
		cause := errors.New("none is alive")
		index := slices.IndexFunc(candidates, func(node topology.NodeID) bool {
			cause = cmp.Or(failures[node], cause)
			return cluster.Nodes[node].Alive && failures[node] == nil
		})
		if index < 0 {
			return nil, summary.ErrIncomplete.Errorf("no replica of partition %d reports its producers: %w", partition, cause)
		}
		requests[candidates[index]] = behindRequest{epoch: whole.epoch, partitions: append(requests[candidates[index]].partitions, partition)}
	}
	if !whole.isRelayed || len(requests) <= p.blockSize {
		return requests, nil
	}
	nodes := slices.Sorted(maps.Keys(requests))
	relay := nodes[0]
	for _, node := range nodes[1:] {
		if int(node)/p.blockSize != int(relay)/p.blockSize {
			relay = node
			continue
		}
		requests[relay] = behindRequest{whole.epoch, true, append(requests[relay].partitions, requests[node].partitions...)}
		delete(requests, node)
	}
	return requests, nil
}

func (p *ClusterProducers) callNode(ctx context.Context, address string, request behindRequest) ([]BehindProducer, error) {
	timeout := behindTimeout
	if request.isRelayed {
		timeout = relayTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	encoder := wire.Encoder{Bytes: []byte{behindVersion}}
	encoder.Uvarint(request.epoch.Number)
	encoder.Varint(request.epoch.Watermark)
	encoder.Bool(request.isRelayed)
	encoder.Count(len(request.partitions))
	for _, partition := range request.partitions {
		encoder.Uvarint(uint64(partition))
	}
	encoded, err := p.transport.Call(ctx, address, behindMethod, encoder.Bytes)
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
