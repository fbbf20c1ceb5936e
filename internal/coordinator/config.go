package coordinator

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/budget"
	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/replica"
	"panedb/internal/rpc"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// Partitions is this node's set of partition replicas.
type Partitions interface {
	// Open is the replica.Factory of every group but the metadata group.
	Open(group replica.GroupID, directory string, manifest []byte) (replica.StateMachine, error)
	// EncodeEpochBarrier returns the command that ends an epoch. retentionCutoff is the oldest
	// timestamp to keep; it can be math.MinInt64, and lower than an earlier one.
	EncodeEpochBarrier(version topology.ClusterVersion, epoch topology.Epoch, retentionCutoff int64, request watermark.Request) []byte
	// Progress returns the report of the local replica's Tracker, or the zero value.
	Progress(partition topology.PartitionID, request watermark.Request) watermark.Progress
	// MergeWatchedTimes adds a partition to times, and reports false if its local replica has none for the epoch.
	MergeWatchedTimes(times *topology.WatchedTimes, partition topology.PartitionID, epochNumber uint64) bool
	// GetRefusalLog returns the node's log of the writes that it could not take.
	GetRefusalLog() *watermark.RefusalLog
	// ListLagging returns up to limit lagging producers of the local replica, with their labels.
	ListLagging(partition topology.PartitionID, tenantID tenant.ID, request watermark.Request, limit int) []watermark.LaggingProducer
	// GetLastBarrier returns the newest epoch that the local replica has applied, or the zero value.
	GetLastBarrier(partition topology.PartitionID) topology.Epoch
	// Usage measures the local replica. It is called every few seconds for each partition led here.
	Usage(partition topology.PartitionID) (series, diskBytes int64)
	// CutoffForSize returns the retention cutoff that reduces all local replicas to maxBytes, or
	// math.MinInt64 if they are within that size.
	CutoffForSize(maxBytes int64) int64
}

// Config configures a Service. Zero values of the optional fields select defaults.
type Config struct {
	// Directory holds the node's identity and, below it, the replica host's files.
	Directory  string
	Transport  *rpc.Transport
	Partitions Partitions

	// InitialPeers lists the peer addresses of a new cluster's founders, this node included, and is
	// the same on all of them. If it and Seeds name no other node, the node is a cluster of one, which no node can join.
	InitialPeers []string
	// RecordDirectory, optional, is an absolute path outside Directory, in which an initial peer records the other members.
	RecordDirectory string
	// Gate, optional, reports why the node waits for its peers, and ends that wait. It works before Start returns.
	Gate *bootstrap.Gate
	// SetView, optional, is called by Start once LocalNode and Map work, which is before the replicas are opened.
	SetView func(topology.View)
	// EpochRetention is how long the files of expired samples stay.
	EpochRetention time.Duration
	// Seeds lists peer addresses of an existing cluster to join.
	Seeds         []string
	ClientAddress string
	Zone          string

	// These three settings are fixed when the cluster is created. The default PartitionCount is 64,
	// and more with over 21 founders.
	PartitionCount int
	ReplicaCount   int
	PartitionLabel string

	// Retention is how long samples are kept, counted from the watermark: 15 days. RetentionBytes,
	// if not 0, also limits the sample files of each node. The longest Retention of any node applies.
	Retention      time.Duration
	RetentionBytes int64
	// MaxLateness is the lateness window, from 10 minutes, the default, to 24 hours. The longest of any node applies.
	MaxLateness time.Duration
	// These are this node's settings for Service.GetReplicaLabels and Service.GetReplicaDeltas.
	ReplicaLabels []string
	ReplicaDeltas topology.ReplicaDeltas
	// ReplaceAfter is how long a node is unreachable before its replicas move elsewhere: 10 minutes.
	ReplaceAfter time.Duration

	// Advance, optional, is called on every node after an epoch's barriers are applied and, if the node's
	// role can own summaries, before the epoch is published.
	// Calls never overlap, their epochs increase, and epochs are skipped
	// while a call runs. Publication waits for it while the previous epoch can be served; ctx ends when the node stops.
	// The first call can come before Start returns.
	Advance func(ctx context.Context, epoch topology.Epoch)

	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Budget and TickInterval are passed to the replica host.
	Budget       *budget.Budget
	TickInterval time.Duration
}
