package ingest

import (
	"context"
	"errors"
	"sync"

	"panedb/internal/partition"
	"panedb/internal/topology"
)

// ErrOutdated means that some samples of an Append are not saved, because their partitions have had
// deletions beyond AppendOptions.DeletionCounts. Service.GetDeletionCounts then includes those.
var ErrOutdated = errors.New("a partition has applied a deletion that the write does not know of")

// DeletionCounts holds the number of deletions of each partition, or no entry for 0.
type DeletionCounts map[topology.PartitionID]uint64

// condition makes a delayed copy of a share harmless: see partition.AppendConditional.
type condition struct {
	isSet         bool
	deletionCount uint64
}

// knownDeletionCounts holds the deletion count that each partition has last replied with. A wrong
// count only costs a round trip. The zero value is empty.
type knownDeletionCounts struct{ byPartition sync.Map }

func (k *knownDeletionCounts) getCount(id topology.PartitionID) uint64 {
	found, _ := k.byPartition.Load(id)
	count, _ := found.(uint64)
	return count
}

func (k *knownDeletionCounts) setCount(id topology.PartitionID, count uint64) {
	k.byPartition.Store(id, count)
}

// newCondition returns the condition of a share with samples or a deletion.
func (r *request) newCondition(id topology.PartitionID) condition {
	if r.deletionCounts != nil {
		return condition{isSet: true, deletionCount: r.deletionCounts[id]}
	}
	return condition{isSet: true, deletionCount: r.service.deletionCounts.getCount(id)}
}

// GetDeletionCounts returns a copy of the counts that this node knows of. It is not nil.
func (s *Service) GetDeletionCounts() DeletionCounts {
	counts := DeletionCounts{}
	for id, count := range s.deletionCounts.byPartition.Range {
		counts[id.(topology.PartitionID)] = count.(uint64)
	}
	return counts
}

// FenceWrites returns once every partition refuses the writes whose AppendOptions.DeletionCounts
// were read before the call.
func (s *Service) FenceWrites(ctx context.Context) error {
	return s.broadcastCommand(ctx, partition.EncodeWriteFence())
}

// broadcastCommand returns once every partition has applied command.
func (s *Service) broadcastCommand(ctx context.Context, command []byte) error {
	request, err := s.startRequest()
	if err != nil {
		return err
	}
	defer request.release()
	return request.broadcastCommand(ctx, command)
}

func (r *request) broadcastCommand(ctx context.Context, command []byte) error {
	shares := make([]share, len(r.cluster.Partitions))
	for id := range shares {
		shares[id] = share{partition: topology.PartitionID(id), command: command}
	}
	return r.deliverShares(ctx, shares, r.service.config.Limits.Timeout)
}
