// Package topology holds the cluster-wide vocabulary: node and partition IDs,
// epochs, the partition map, and the rule that assigns a series to a partition.
package topology

import (
	"math/bits"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// Cluster-wide constants and defaults. Durations are in milliseconds.
const (
	DefaultPartitionCount = 64
	DefaultReplicaCount   = 3
	DefaultPartitionLabel = model.InstanceLabel

	PaneWidth     int64 = 15_000
	LookbackDelta int64 = 300_000
	// MaxLateness is the default and shortest lateness window, and MaxLatenessLimit the longest.
	MaxLateness      int64 = 600_000
	MaxLatenessLimit int64 = 86_400_000
)

// NodeID identifies one data directory. It is never reused; 0 means no node.
type NodeID uint32

// PartitionID is an index into Map.Partitions.
type PartitionID uint32

// Epoch is a numbered cut through the saved samples. Reads at an epoch see no
// timestamp after its Watermark (Unix milliseconds).
type Epoch struct {
	Number    uint64
	Watermark int64
}

// GetSettledTime returns the latest time that is outside the default lateness window of a
// watermark. Samples at or before it change rarely: by imports, deletions, or a raised window.
func GetSettledTime(watermark int64) int64 { return watermark - MaxLateness - 1 }

// Published is an epoch that queries may read, and the state of the producers at its watermark.
type Published struct {
	Epoch
	Producers        int
	LaggingProducers int
	// Lateness is the epoch's lateness window in milliseconds. 0 stands for MaxLateness.
	Lateness int64 `json:",omitempty"`
	// Fault is set from ClusterVersion2 on, until 100 s after its End.
	Fault Fault `json:",omitzero"`
}

// Fault describes a run of faults: times at which the cluster may have been unable to take some
// sender's samples. They are outages of partitions, new coordinators, nodes that become
// unreachable, and writes that are refused with 503.
type Fault struct {
	Watermark int64 // when the first began
	End       int64 // the cluster clock at the last, in Unix milliseconds
	// ServedAt is the cluster clock at the opening of the epoch. An outage after it starts there.
	ServedAt int64
	// RefusedAt is the cluster clock at the last refused write, or 0. It needs ClusterVersion6.
	RefusedAt int64 `json:",omitempty"`
	// Outages holds the times without service, which includes a coordinator: the newest first, and then zeros.
	Outages [MaxOutages]Outage `json:",omitzero"`
}

// MaxOutages is the length of Fault.Outages.
const MaxOutages = 8

// Outage is a span of the cluster clock, in Unix milliseconds.
type Outage struct{ Start, End int64 }

// RetryTimeout is the serving time, in milliseconds, that senders get to repeat a write. Their default
// timeouts and backoffs are at most 60 s.
const RetryTimeout = 90_000

// AddOutage ignores an empty span. The list keeps the total length of the outages within the last
// RetryTimeout of serving time, however many there are.
func (f *Fault) AddOutage(added Outage) {
	switch outages := &f.Outages; {
	case added.End <= max(added.Start, outages[0].End):
	case added.Start <= outages[0].End:
		outages[0].End = added.End
	default:
		extended := append([]Outage{added}, outages[:]...)
		if outages[MaxOutages-1].End != 0 {
			extended = compactOutages(extended)
		}
		copy(outages[:], extended)
	}
}

// compactOutages shortens a list, newest first, by one entry. It drops the oldest if RetryTimeout of serving time has
// followed it. Otherwise it adds the length of one outage to the next newer one. That joins the serving times
// on both sides of it, so it takes the outage for which their sum is lowest.
func compactOutages(outages []Outage) []Outage {
	getServingTime := func(newerIndex, olderIndex int) (servingTime int64) {
		for index := newerIndex; index < olderIndex; index++ {
			servingTime += outages[index].Start - outages[index+1].End
		}
		return servingTime
	}
	lastIndex, movedIndex := len(outages)-1, 1
	if getServingTime(0, lastIndex) >= RetryTimeout {
		return outages[:lastIndex]
	}
	for index := 2; index < lastIndex; index++ {
		if getServingTime(index-1, index+1) < getServingTime(movedIndex-1, movedIndex+1) {
			movedIndex = index
		}
	}
	outages[movedIndex-1].Start -= outages[movedIndex].End - outages[movedIndex].Start
	return slices.Delete(outages, movedIndex, movedIndex+1)
}

// GetLateness returns the epoch's lateness window in milliseconds.
func (p Published) GetLateness() int64 { return max(p.Lateness, MaxLateness) }

// GetSettledTime returns the latest time that is outside the epoch's lateness window.
// It never decreases.
func (p Published) GetSettledTime() int64 { return p.Watermark - p.GetLateness() - 1 }

// Node is one member of the cluster.
type Node struct {
	ID            NodeID
	PeerAddress   string
	ClientAddress string
	Zone          string
	Alive         bool
	Draining      bool
	Role          Role
	ShedLevel     ShedLevel
	WithheldSlots WithheldSlots
}

// Partition lists the nodes that hold one partition.
type Partition struct {
	Replicas []NodeID
	Leader   NodeID // the last leader reported to the coordinator; only a hint
	// Evaluator is the replica that serves reads while it is up. 0 stands for the leader.
	Evaluator NodeID
}

// Map is one immutable version of the membership and the replica placement.
type Map struct {
	Version        uint64
	ClusterVersion ClusterVersion
	PartitionLabel string
	Nodes          map[NodeID]Node
	Partitions     []Partition
	// MetadataReplicas lists the nodes of which one is the coordinator.
	MetadataReplicas []NodeID
	// RecoveryGeneration changes after every forced recovery, which can lose saved data, and with every removal of a node.
	RecoveryGeneration uint64
	// FoundingVersion is the first ClusterVersion of the cluster, or 0 if that was before ClusterVersion3.
	FoundingVersion ClusterVersion
}

// HasReplica reports whether node holds a replica of partition.
func (m *Map) HasReplica(partition PartitionID, node NodeID) bool {
	return slices.Contains(m.Partitions[partition].Replicas, node)
}

// PartitionOfInstance returns the partition of every series whose partition
// label has this non-empty value. Stored data depends on the result.
func (m *Map) PartitionOfInstance(value []byte) PartitionID { return m.reduce(xxh3.Hash(value)) }

// PartitionOfLabels returns the partition of a series. A series without the
// partition label is assigned by all its labels but __name__ and le, which
// keeps the series of one histogram together.
func (m *Map) PartitionOfLabels(set labels.Labels) PartitionID {
	if value := set.Get(m.PartitionLabel); value != "" {
		return m.reduce(xxh3.HashString(value))
	}
	var hash uint64
	set.Range(func(label labels.Label) { hash = addLabelToHash(hash, label.Name, label.Value) })
	return m.reduce(hash)
}

// PartitionOfKey is PartitionOfLabels for the series key of labels without the
// partition label. The key need not be valid.
func (m *Map) PartitionOfKey(key []byte) PartitionID {
	var hash uint64
	for name, value, rest, ok := serieskey.Next(key); ok; name, value, rest, ok = serieskey.Next(rest) {
		hash = addLabelToHash(hash, wire.BorrowString(name), wire.BorrowString(value))
	}
	return m.reduce(hash)
}

func addLabelToHash(hash uint64, name, value string) uint64 {
	if name == model.MetricNameLabel || name == model.BucketLabel || value == "" {
		return hash
	}
	return xxh3.HashStringSeed(value, xxh3.HashStringSeed(name, hash))
}

func (m *Map) reduce(hash uint64) PartitionID {
	index, _ := bits.Mul64(hash, uint64(len(m.Partitions)))
	return PartitionID(index)
}

// View is one node's current knowledge of the cluster. It may be out of date,
// so it routes requests but never decides an answer.
type View interface {
	LocalNode() NodeID
	// Map returns nil until the node has joined a cluster.
	Map() *Map
	// Leader returns the presumed leader of a partition, or 0.
	Leader(PartitionID) NodeID
}

// StaticView is a View of a cluster that never changes.
type StaticView struct {
	Node    NodeID
	Cluster *Map
}

// LocalNode implements View.
func (v StaticView) LocalNode() NodeID { return v.Node }

// Map implements View.
func (v StaticView) Map() *Map { return v.Cluster }

// Leader implements View.
func (v StaticView) Leader(partition PartitionID) NodeID {
	return v.Cluster.Partitions[partition].Leader
}

// NewStaticMap returns a map of live nodes 1..len(peerAddresses), with the
// replicas and leaders assigned round-robin.
func NewStaticMap(peerAddresses []string, partitionCount, replicaCount int) *Map {
	m := &Map{Version: 1, ClusterVersion: GetMaxClusterVersion(), PartitionLabel: DefaultPartitionLabel, Nodes: map[NodeID]Node{}}
	m.FoundingVersion = m.ClusterVersion
	for i, address := range peerAddresses {
		m.Nodes[NodeID(i+1)] = Node{ID: NodeID(i + 1), PeerAddress: address, Alive: true}
	}
	for index := range partitionCount {
		var replicas []NodeID
		for offset := range min(replicaCount, len(peerAddresses)) {
			replicas = append(replicas, NodeID((index+offset)%len(peerAddresses)+1))
		}
		m.Partitions = append(m.Partitions, Partition{Replicas: replicas, Leader: replicas[0]})
	}
	return m
}
