package gate

import (
	"bytes"
	"context"
	"sync"

	"github.com/prometheus/common/model"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

// handleCall shares the reply to the last request, since every evaluating node sends the same one at a pane.
func (p *ClusterProducers) handleCall(ctx context.Context, encoded []byte) ([]byte, error) {
	decoder := wire.NewDecoder(encoded)
	decoder.Version("producer request", behindVersion)
	request := behindRequest{epoch: topology.Epoch{Number: decoder.Uvarint(), Watermark: decoder.Varint()}, isRelayed: decoder.Bool()}
	request.partitions = make([]topology.PartitionID, decoder.Count())
	for i := range request.partitions {
		request.partitions[i] = topology.PartitionID(decoder.Uvarint())
	}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	call := p.lastCalls[request.isRelayed]
	if call == nil || !bytes.Equal(call.request, encoded) {
		call = &sharedCall{bytes.Clone(encoded), sync.OnceValues(func() ([]byte, error) { return p.answerRequest(context.WithoutCancel(ctx), request) })}
		p.lastCalls[request.isRelayed] = call
	}
	p.mutex.Unlock()
	reply, err := call.getReply()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil && p.lastCalls[request.isRelayed] == call {
		delete(p.lastCalls, request.isRelayed)
	}
	return bytes.Clone(reply), err
}

func (p *ClusterProducers) answerRequest(ctx context.Context, request behindRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	list := p.listLocalPartitions
	if request.isRelayed {
		list, request.isRelayed = p.gatherReplies, false
	}
	behind, err := list(ctx, request)
	if err != nil {
		return nil, err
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

func (p *ClusterProducers) listLocalPartitions(ctx context.Context, request behindRequest) (behind []BehindProducer, err error) {
	for _, partition := range request.partitions {
		listed, err := p.listLocal(ctx, partition, request.epoch)
		if err != nil {
			return nil, err
		}
		behind = append(behind, listed...)
	}
	return behind, nil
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
