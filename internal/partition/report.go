package partition

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// This file holds what the coordinator and the planner ask of a Set. For a
// partition with no local replica, each method reports an empty one.

// EncodeEpochBarrier calls the function of the same name.
func (*Set) EncodeEpochBarrier(version topology.ClusterVersion, epoch topology.Epoch, retentionCutoff int64, request watermark.Request) []byte {
	return EncodeEpochBarrier(version, epoch, retentionCutoff, request)
}

// Load holds the sizes of a replica, and counters that start at 0 when it is opened.
type Load struct {
	store.Stats
	// AppliedSamples counts the samples of all writes, whatever their outcome.
	AppliedSamples uint64
	// LateSamples counts the saved samples at or before the watermark.
	LateSamples uint64
}

// Load returns the load figures of a partition.
func (s *Set) Load(partition topology.PartitionID) Load {
	local := s.findReplica(partition)
	if local == nil {
		return Load{}
	}
	return Load{Stats: local.store.Stats(), AppliedSamples: local.appliedSamples.Load(), LateSamples: local.lateSamples.Load()}
}

// GetLastBarrier returns the newest epoch that a partition has applied.
func (s *Set) GetLastBarrier(partition topology.PartitionID) topology.Epoch {
	if local := s.findReplica(partition); local != nil {
		return local.LastBarrier()
	}
	return topology.Epoch{}
}

// Usage returns the active series and the file sizes of a partition.
func (s *Set) Usage(partition topology.PartitionID) (series, diskBytes int64) {
	load := s.Load(partition)
	return int64(load.ActiveSeries), load.BlockBytes + load.IndexBytes
}

// CutoffForSize returns the retention cutoff that reduces the files of all
// replicas to maxBytes, or math.MinInt64 if they are within it.
func (s *Set) CutoffForSize(maxBytes int64) int64 {
	var stores []*store.Store
	for _, local := range s.List() {
		stores = append(stores, local.store)
	}
	return store.CutoffForSize(stores, maxBytes)
}

// Progress reports on the producers of a partition.
func (s *Set) Progress(partition topology.PartitionID, request watermark.Request) watermark.Progress {
	if local := s.findReplica(partition); local != nil {
		return local.producers.Progress(request, watermark.MonotonicNow())
	}
	return watermark.Progress{}
}

// GetRefusalLog returns the node's log of the writes that it could not take.
func (s *Set) GetRefusalLog() *watermark.RefusalLog { return &s.refusals }

// ListLagging returns up to limit lagging producers of a tenant in a partition, the furthest
// behind first. It returns none while the replica cannot be read.
func (s *Set) ListLagging(partition topology.PartitionID, tenantID tenant.ID, request watermark.Request, limit int) []watermark.LaggingProducer {
	local := s.findReplica(partition)
	if local == nil {
		return nil
	}
	reader, err := local.store.OpenReader(local.LastBarrier(), tenantID)
	if err != nil {
		return nil
	}
	defer reader.Close()
	var lagging []watermark.LaggingProducer
	for _, producer := range local.producers.ListLagging(request, math.MaxInt) {
		if set := reader.Labels(producer.Series); !set.IsEmpty() { // Those of another tenant are empty.
			producer.Job, producer.Instance = set.Get(model.JobLabel), set.Get(model.InstanceLabel)
			if producer.AwaitedAfter != 0 || !isDeleted(reader, producer) {
				lagging = append(lagging, producer)
			}
		}
	}
	if reader.Err() != nil {
		return nil
	}
	return watermark.TruncateLagging(lagging, limit)
}

// isDeleted reports that no series of a producer has a sample any more, so that nothing else shows its labels.
func isDeleted(reader *store.Reader, producer watermark.LaggingProducer) bool {
	if reader.HasSamples(producer.Series, producer.Newest-topology.MaxLateness, math.MaxInt64) {
		return false
	}
	sampled, err := reader.SelectExact([]*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, model.JobLabel, producer.Job), labels.MustNewMatcher(labels.MatchEqual, model.InstanceLabel, producer.Instance),
	}, math.MinInt64, math.MaxInt64)
	return err == nil && len(sampled) == 0
}

// GetResumption describes the producers that can continue after a backup of the replica.
func (r *Replica) GetResumption() watermark.Resumption {
	return r.producers.GetResumption(r.GetLateness(), watermark.MonotonicNow())
}

// HasResumed is watermark.Tracker.HasResumed.
func (r *Replica) HasResumed(producer uint64, maxTime int64) bool {
	return r.producers.HasResumed(producer, maxTime)
}
