package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/partition"
	"panedb/internal/partition/selection"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// TenantDeletion is a deletion whose matchers are those of Tenant's own requests.
type TenantDeletion struct {
	selection.Deletion
	Tenant tenant.ID
}

// QualifyMatchers returns the deletion as partitions apply it.
func (d TenantDeletion) QualifyMatchers() selection.Deletion {
	d.MatcherSets, d.PointMatcherSets = qualifySelection(d.Tenant, d.MatcherSets), d.Tenant.QualifyMatchers(d.PointMatcherSets)
	return d.Deletion
}

// qualifySelection takes the selectors of a deletion of the tenant id, and returns those for the partitions.
func qualifySelection(id tenant.ID, matcherSets [][]*labels.Matcher) [][]*labels.Matcher {
	return id.QualifyMatchers(excludeDeltaMarkers(matcherSets))
}

// BeginDeletions returns once every partition has applied partition.EncodeDeletionBatch. partialIDs holds those that
// a partition has applied only in part; see selection.ArrivalLog.IsPartial. It needs topology.ClusterVersion6.
func (s *Service) BeginDeletions(ctx context.Context, deletions []TenantDeletion) (partialIDs []uint64, _ error) {
	qualified := make([]selection.Deletion, len(deletions))
	for index, deletion := range deletions {
		qualified[index] = deletion.QualifyMatchers()
	}
	request, err := s.startRequest()
	if err != nil {
		return nil, err
	}
	defer request.release()
	shares, command := make([]share, len(request.cluster.Partitions)), partition.EncodeDeletionBatch(qualified)
	for id := range shares {
		shares[id] = share{partition: topology.PartitionID(id), command: command, registrationCount: len(deletions)}
	}
	if err := request.deliverShares(ctx, shares, s.config.Limits.Timeout); err != nil {
		return nil, err
	}
	for id := range shares {
		for _, index := range shares[id].reply.indexes {
			partialIDs = append(partialIDs, deletions[index].ID)
		}
	}
	return partialIDs, nil
}

// capacityCheckTimeout bounds the wait for a partition that does not answer AdmitDeletion.
const capacityCheckTimeout = 2 * time.Second

// AdmitDeletion precedes the commit of a deletion, which no partition refuses afterwards. It fails if one stays overloaded, as
// by earlier deletions, for the write timeout. A partition that is down does not count. It needs topology.ClusterVersion6.
func (s *Service) AdmitDeletion(ctx context.Context) error {
	request, err := s.startRequest()
	if err != nil {
		return err
	}
	defer request.release()
	overloaded := make([]*share, len(request.cluster.Partitions))
	for id := range overloaded {
		overloaded[id] = &share{partition: topology.PartitionID(id), command: partition.EncodeDeletionBatch(nil)}
	}
	for deadline := time.Now().Add(s.config.Limits.Timeout); ; {
		attemptCtx, cancel := context.WithTimeout(ctx, capacityCheckTimeout)
		overloaded = slices.DeleteFunc(request.attemptDelivery(attemptCtx, overloaded), func(failed *share) bool { return !errors.Is(failed.reply.err, replica.ErrOverloaded) })
		if cancel(); len(overloaded) == 0 {
			return ctx.Err()
		} else if time.Now().After(deadline) || !syncutil.Sleep(ctx, deliveryPolicy.MaxDelay) {
			return ErrUnavailable.Errorf("%d partitions did not admit the deletion within %s (%s): %v", len(overloaded), s.config.Limits.Timeout, FlagTimeout, overloaded[0].reply.err)
		}
	}
}

// ScheduleSavepoints is called at the start of a deletion call. Unless ctx ends first, it later asks all partitions for a savepoint.
// If some partition may have missed the deletion, waitSavepoints must precede the reply. It needs topology.ClusterVersion6.
func (s *Service) ScheduleSavepoints(ctx context.Context) (waitSavepoints func()) {
	ctx, cancel := context.WithTimeout(ctx, selection.MinReplyDelay*time.Millisecond)
	go func() {
		// A partition that does not confirm it in time creates its own, or is cut off.
		if syncutil.Sleep(ctx, selection.SavepointDelay*time.Millisecond) &&
			s.broadcastCommand(ctx, partition.EncodeClock(s.config.Now().UnixMilli(), true)) == nil {
			cancel()
		}
	}()
	return func() {
		<-ctx.Done()
		cancel()
	}
}

// advanceLogClock precedes the proposal of a write to the local leader.
func (s *Service) advanceLogClock(local *partition.Replica) error {
	now := s.config.Now().UnixMilli()
	if !local.IsClockBehind(now) {
		return nil
	} else if cluster := s.config.View.Map(); cluster == nil || cluster.ClusterVersion < topology.ClusterVersion6 {
		return nil
	}
	// The write follows it in the log, and its reply reports a failure.
	return s.config.Host.Enqueue(replica.PartitionGroup(local.ID()), partition.EncodeClock(now, false), func(any, error) {})
}

// BeginDeletion returns once every partition has applied partition.EncodeDeletionBegin. It needs topology.ClusterVersion3.
func (s *Service) BeginDeletion(ctx context.Context, id uint64, pendingFrom int64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	return s.broadcastCommand(ctx, partition.EncodeDeletionBegin(id, pendingFrom, qualifySelection(getTenant(ctx), matcherSets), minTime, maxTime))
}

// FinishDeletion returns once every partition has applied partition.EncodeDeletionFinish. It needs topology.ClusterVersion3.
func (s *Service) FinishDeletion(ctx context.Context, id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	return s.broadcastCommand(ctx, partition.EncodeDeletionFinish(id, getTenant(ctx).QualifyMatchers(matcherSets), minTime, maxTime))
}

// SweepDeletions returns once every partition has applied partition.EncodeDeletionSweep. It needs topology.ClusterVersion3.
func (s *Service) SweepDeletions(ctx context.Context, lastID uint64, keptIDs []uint64) error {
	return s.broadcastCommand(ctx, partition.EncodeDeletionSweep(lastID, keptIDs))
}
