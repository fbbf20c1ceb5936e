package ingest

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/partition"
)

// BeginDeletion returns once every partition has applied partition.EncodeDeletionBegin. It needs topology.ClusterVersion3.
func (s *Service) BeginDeletion(ctx context.Context, id uint64, pendingFrom int64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	return s.broadcastCommand(ctx, partition.EncodeDeletionBegin(id, pendingFrom, getTenant(ctx).QualifyMatchers(matcherSets), minTime, maxTime))
}

// FinishDeletion returns once every partition has applied partition.EncodeDeletionFinish. It needs topology.ClusterVersion3.
func (s *Service) FinishDeletion(ctx context.Context, id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	return s.broadcastCommand(ctx, partition.EncodeDeletionFinish(id, getTenant(ctx).QualifyMatchers(matcherSets), minTime, maxTime))
}

// SweepDeletions returns once every partition has applied partition.EncodeDeletionSweep. It needs topology.ClusterVersion3.
func (s *Service) SweepDeletions(ctx context.Context, lastID uint64, keptIDs []uint64) error {
	return s.broadcastCommand(ctx, partition.EncodeDeletionSweep(lastID, keptIDs))
}
