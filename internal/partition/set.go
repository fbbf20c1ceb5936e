// Package partition is the replicated state machine of one partition: a
// store.Store, the progress of its producers, and metric metadata.
//
// The log holds writes (WriteEncoder), barriers (EncodeEpochBarrier), deletions
// (EncodeDeletion) and metadata (Replica.EncodeNewMetadata). Apply decides from the log
// alone whether a sample is new, a duplicate, a conflict, too late or from a standby
// sender, so every replica reaches the same samples and series IDs. Producer progress
// also uses local arrival times; it never affects the result of a command.
//
// A Set holds the replicas of one node. The replica.Host opens and closes them,
// and replaces one when it installs a snapshot, so callers look a Replica up for
// each operation and do not keep it.
package partition

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/model"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// The errors of this package. All of them may be retried on another replica.
var (
	// ErrBarrierMissing means that the wait for an epoch's barrier ended first.
	ErrBarrierMissing = errid.Define("barrier-missing", errid.Unavailable)
	// ErrUnreadableCommand means that the log holds a command that this release
	// cannot decode. The replica then applies and serves nothing.
	ErrUnreadableCommand = errid.Define("command-unreadable", errid.Unavailable)
)

// Config configures a Set. Every field is optional.
type Config struct {
	// Store holds the options of every store. Its OnCorruption is not used.
	Store store.Options
	// Memory is charged for the state besides that of the stores.
	Memory *budget.Budget
	// SeriesLimitLabel is the label by whose values active series are counted. The default is job.
	SeriesLimitLabel string
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Set holds the open replicas of one node. It is safe for concurrent use.
type Set struct {
	config        Config
	onCorruption  atomic.Pointer[func(replica.GroupID, error)]
	activeCounts  nodeSeriesCounts
	producerCount atomic.Int64
	// ownershipBytes is the result of MeasureOwnerships.
	ownershipBytes                            atomic.Int64
	watchList                                 atomic.Pointer[topology.WatchList]
	refusals                                  watermark.RefusalLog
	deltaMemory, heldMemory, instrumentMemory *budget.Account
	metadataMemory, arrivalMemory             *budget.Account
	deltaUsage                                tenantUsage

	mutex    sync.RWMutex
	replicas map[topology.PartitionID]*Replica
}

// NewSet returns an empty Set.
func NewSet(config Config) *Set {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.SeriesLimitLabel = cmp.Or(config.SeriesLimitLabel, model.JobLabel)
	s := &Set{config: config, replicas: map[topology.PartitionID]*Replica{}}
	s.deltaMemory = config.Memory.NewAccount("delta-identities", budget.ClassWrite)
	s.instrumentMemory = config.Memory.NewAccount("otlp-instruments", budget.ClassWrite)
	s.metadataMemory = config.Memory.NewAccount("tenant-metadata", budget.ClassWrite)
	s.arrivalMemory = config.Memory.NewAccount("late-arrivals", budget.ClassWrite)
	s.heldMemory = config.Memory.NewAccount("standby-histograms", budget.ClassWrite)
	addGauge := func(name, help string, getValue func(store.Stats) int64) {
		promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(getValue(s.SumStats())) })
	}
	addGauge("panedb_active_series", "Series that receive samples, in the replicas on this node.",
		func(stats store.Stats) int64 { return int64(stats.ActiveSeries) })
	addGauge("panedb_indexed_series", "Series within retention, in the replicas on this node.",
		func(stats store.Stats) int64 { return int64(stats.IndexedSeries) })
	addGauge("panedb_head_bytes", "Memory of the samples that are not yet in a block.",
		func(stats store.Stats) int64 { return stats.HeadBytes })
	addGauge("panedb_block_bytes", "Size of the block files on this node.",
		func(stats store.Stats) int64 { return stats.BlockBytes })
	addGauge("panedb_block_samples", "Samples in the block files on this node.",
		func(stats store.Stats) int64 { return stats.BlockSamples })
	addGauge("panedb_store_recent_bytes", "Size of the index and the recent blocks on this node, which should stay in the page cache.",
		func(stats store.Stats) int64 { return stats.RecentBytes })
	addGauge("panedb_store_disk_bytes", "Size of the block and index files on this node.",
		func(stats store.Stats) int64 { return stats.BlockBytes + stats.IndexBytes })
	return s
}

// Open is the replica.Factory of the partition groups.
func (s *Set) Open(group replica.GroupID, directory string, manifest []byte) (replica.StateMachine, error) {
	opened, err := openReplica(s, group, directory, manifest)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[opened.id] = opened
	return opened, nil
}

// SetCorruptionHandler sets the function that is called, on any goroutine, when
// a store finds a corrupt file, and calls it for those found so far. Pass
// replica.Host.ReportCorruption, which repairs the replica from a peer.
func (s *Set) SetCorruptionHandler(handler func(replica.GroupID, error)) {
	s.onCorruption.Store(&handler)
	for _, open := range s.List() {
		if err := open.store.Err(); err != nil {
			handler(replica.PartitionGroup(open.id), err)
		}
	}
}

func (s *Set) reportCorruption(group replica.GroupID, err error) {
	if handler := s.onCorruption.Load(); handler != nil {
		(*handler)(group, err)
	}
}

func (s *Set) removeReplica(closed *Replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.replicas[closed.id] == closed {
		delete(s.replicas, closed.id)
	}
}

func (s *Set) findReplica(partition topology.PartitionID) *Replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.replicas[partition]
}

func (s *Set) countReplicas() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.replicas)
}

// Get returns the local replica of a partition, or replica.ErrNoReplica.
func (s *Set) Get(partition topology.PartitionID) (*Replica, error) {
	if found := s.findReplica(partition); found != nil {
		return found, nil
	}
	return nil, replica.ErrNoReplica.Errorf("this node has no open replica of partition %d", partition)
}

// List returns the open replicas, ordered by partition.
func (s *Set) List() []*Replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(s.replicas), func(left, right *Replica) int { return int(left.id) - int(right.id) })
}

// SumStats returns the total sizes of the open replicas.
func (s *Set) SumStats() store.Stats {
	var total store.Stats
	total.ActiveSeries = s.CountActiveSeries(0).Total
	for _, open := range s.List() {
		stats := open.store.Stats()
		total.IndexedSeries += stats.IndexedSeries
		total.HeadBytes += stats.HeadBytes
		total.BlockBytes += stats.BlockBytes
		total.IndexBytes += stats.IndexBytes
		total.RecentBytes += stats.RecentBytes
		total.BlockCount += stats.BlockCount
		total.BlockSamples += stats.BlockSamples
	}
	return total
}

// OpenCurrentReader is store.Store.OpenCurrentReader for the local replica of a partition.
func (s *Set) OpenCurrentReader(partition topology.PartitionID, tenantID tenant.ID) (*store.Reader, error) {
	local, err := s.Get(partition)
	if err != nil {
		return nil, err
	}
	local.applyMutex.Lock()
	defer local.applyMutex.Unlock()
	return local.store.OpenCurrentReader(tenantID)
}

// OpenReader waits until the local replica has applied the barrier of epoch,
// and opens a reader of tenantID at that epoch. The caller closes it. If the barrier is
// applied already, it succeeds even if ctx has ended.
func (s *Set) OpenReader(ctx context.Context, partition topology.PartitionID, epoch topology.Epoch, tenantID tenant.ID) (*store.Reader, error) {
	local, err := s.Get(partition)
	if err != nil {
		return nil, err
	}
	if err := local.WaitBarrier(ctx, epoch.Number); err != nil {
		return nil, err
	}
	return local.store.OpenReader(epoch, tenantID)
}
