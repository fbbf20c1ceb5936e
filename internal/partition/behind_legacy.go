package partition

import (
	"context"

	"github.com/prometheus/common/model"

	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// LegacyBehindMethod lists the producers that are behind in some partitions. Only the
// alert rules of a node without topology.ClusterVersion3 call it, and wait for the reply.
//
//	request: version | epoch number | watermark | isRelayed | count | partition...
//	reply:   version | count | (job | instance | completeThrough | firstSeen | isSilent | isRecovering)...
const LegacyBehindMethod = "rules.behind"

const legacyBehindVersion = 2

// HandleLegacyBehindCall answers LegacyBehindMethod. It refuses to relay, so the caller asks the replicas itself.
func (s *Set) HandleLegacyBehindCall(ctx context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version("producer request", legacyBehindVersion)
	epoch, isRelayed := topology.Epoch{Number: decoder.Uvarint(), Watermark: decoder.Varint()}, decoder.Bool()
	partitions := wire.DecodeList(decoder, (*wire.Decoder).Uvarint)
	if err := decoder.Finish(); err != nil {
		return nil, err
	} else if isRelayed {
		return nil, store.ErrEpochUnavailable.Errorf("this node relays no call of %s", LegacyBehindMethod)
	}
	var entries [][]byte
	for _, partition := range partitions {
		added, err := s.encodeBehindProducers(ctx, topology.PartitionID(partition), epoch)
		if err != nil {
			return nil, err
		}
		entries = append(entries, added...)
	}
	reply := wire.Encoder{Bytes: []byte{legacyBehindVersion}}
	wire.EncodeList(&reply, entries, func(encoder *wire.Encoder, entry []byte) { encoder.Bytes = append(encoder.Bytes, entry...) })
	return reply.Bytes, nil
}

func (s *Set) encodeBehindProducers(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch) (entries [][]byte, err error) {
	producers, err := s.ListBehind(ctx, partition, epoch)
	if len(producers) == 0 {
		return nil, err
	}
	reader, err := s.OpenReader(ctx, partition, epoch, tenant.Anonymous)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for _, producer := range producers {
		var entry wire.Encoder
		series := reader.Labels(producer.Series)
		entry.Text(series.Get(model.JobLabel))
		entry.Text(series.Get(model.InstanceLabel))
		entry.Varint(producer.CompleteThrough)
		entry.Varint(producer.FirstSeen)
		entry.Bool(producer.IsSilent)
		entry.Bool(producer.IsRecovering)
		entries = append(entries, entry.Bytes)
	}
	return entries, reader.Err()
}

// ListBehind waits for the barrier of epoch, and returns the producers of which
// that epoch lacks expected samples, sorted by ID. The result is read-only. Only
// recent epochs are recorded; an older one gives store.ErrEpochUnavailable.
func (s *Set) ListBehind(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch) ([]watermark.BehindProducer, error) {
	local, err := s.Get(partition)
	if err != nil {
		return nil, err
	}
	if err := local.WaitBarrier(ctx, epoch.Number); err != nil {
		return nil, err
	}
	behind, isRecorded := local.producers.ListBehind(epoch.Number)
	if !isRecorded {
		return nil, store.ErrEpochUnavailable.Errorf("partition %d no longer has the producer progress of epoch %d", partition, epoch.Number)
	}
	return behind, nil
}
