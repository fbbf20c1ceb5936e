package ingest

import (
	"sync"

	"panedb/internal/topology"
)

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
	if r.cluster.ClusterVersion < topology.ClusterVersion2 {
		return condition{}
	}
	return condition{isSet: true, deletionCount: r.service.deletionCounts.getCount(id)}
}
