package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"

	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/store"
)

var writeEncoderPool = sync.Pool{New: func() any { return new(partition.WriteEncoder) }}

// errNotConfirmed is the reply of a share whose command is still in flight.
var errNotConfirmed = errors.New("the leader has not reached a majority of the replicas in time")

// completion is the outcome of the command of shares[index].
type completion struct {
	index  int
	result any
	err    error
}

// proposeShares proposes each share to the local replica, and sets its reply by
// the time ctx ends. supplyKeys, if not nil, resolves a replyNewSeries at once.
func (s *Service) proposeShares(ctx context.Context, shares []*share, supplyKeys func(*share) bool) {
	// Callbacks can run after the return, so they touch only this channel.
	completions := make(chan completion, len(shares))
	encoder := writeEncoderPool.Get().(*partition.WriteEncoder)
	enqueuedCount := 0
	for index, share := range shares {
		command := s.prepareCommand(ctx, encoder, share)
		if share.reply.kind == replyNewSeries && supplyKeys != nil {
			if supplyKeys(share) {
				command = s.prepareCommand(ctx, encoder, share)
			} else {
				share.reply = shareReply{kind: replyApplied}
			}
		}
		if command == nil {
			continue
		}
		err := s.config.Host.Enqueue(replica.PartitionGroup(share.partition), command, func(result any, err error) {
			completions <- completion{index, result, err}
		})
		if err != nil {
			s.setFailure(share, err)
			continue
		}
		enqueuedCount++
	}
	writeEncoderPool.Put(encoder)
	for range enqueuedCount {
		select {
		case completed := <-completions:
			s.setCompletion(shares[completed.index], completed)
		case <-ctx.Done():
			return
		}
	}
}

// prepareCommand sets share.reply, and returns the command to propose or nil.
func (s *Service) prepareCommand(ctx context.Context, encoder *partition.WriteEncoder, share *share) []byte {
	share.reply = shareReply{err: errNotConfirmed}
	select {
	case s.prepareSlots <- struct{}{}:
		defer func() { <-s.prepareSlots }()
	case <-ctx.Done():
		return nil
	}
	local, err := s.getLeaderReplica(share)
	if err != nil {
		s.setFailure(share, err)
		return nil
	}
	if len(share.metadata) > 0 {
		command := local.EncodeNewMetadata(share.metadata)
		if command == nil {
			share.reply = shareReply{kind: replyApplied}
		}
		return command
	}
	samples := &share.samples
	// The watermark is read before the series are resolved. A series that is then
	// unknown has no sample from before that barrier, so none can be a duplicate.
	watermark := local.LastBarrier().Watermark
	if s.mustDeferLateSamples(samples, watermark) {
		share.reply = shareReply{kind: replyLateDeferred, result: partition.WriteResult{Watermark: watermark}}
		return nil
	}
	newSeriesIndexes := encoder.FindNewSeries(local, samples)
	lacksKey := func(index int) bool { return len(samples.Keys) == 0 || len(samples.Keys[index]) == 0 }
	var command []byte
	newSeriesCount := 0
	if !slices.ContainsFunc(newSeriesIndexes, lacksKey) {
		if command, newSeriesCount = encoder.Encode(samples, newSeriesIndexes); newSeriesCount == 0 {
			return command
		}
	}
	availableSeries := s.seriesQuota.admitSeries(newSeriesCount)
	if command != nil && newSeriesCount <= availableSeries {
		return command
	}
	share.reply = shareReply{
		kind: replyNewSeries, newSeriesIndexes: newSeriesIndexes, result: partition.WriteResult{Watermark: watermark},
		availableSeries: availableSeries, seriesLimit: s.seriesQuota.limit,
	}
	return nil
}

// getLeaderReplica returns the local replica if it can take the share now.
func (s *Service) getLeaderReplica(share *share) (*partition.Replica, error) {
	local, err := s.config.Partitions.Get(share.partition)
	if err != nil {
		return nil, err
	}
	if group := replica.PartitionGroup(share.partition); s.config.Host.Leader(group) != s.config.View.LocalNode() {
		return nil, s.explainNotLeader(group)
	}
	if local.IsOverloaded() {
		return nil, ErrOverloaded.Errorf("the checkpoints of partition %d are not keeping up with its writes", share.partition)
	}
	if err := local.Err(); err != nil {
		return nil, err
	}
	return local, s.config.Host.CheckCapacity(replica.PartitionGroup(share.partition))
}

func (s *Service) explainNotLeader(group replica.GroupID) error {
	status, _ := s.config.Host.Status(group)
	switch {
	case status.Err != nil:
		return status.Err
	case status.Leader != 0:
		return replica.ErrNotLeader.Errorf("the leader of %s is node %d", group, status.Leader)
	case status.Recovering:
		return replica.ErrRecovering.Errorf("the replica of %s has restarted and waits for nodes %v. "+
			"If one of them will never return, `panedb node remove --force` stops the wait, "+
			"and loses the samples that only that node held", group, status.WaitingFor)
	}
	return replica.ErrNotLeader.Errorf("%s has no leader, which needs a majority of nodes %v", group, status.Voters)
}

func (s *Service) mustDeferLateSamples(samples *partition.Samples, watermark int64) bool {
	return s.config.CorrectionsBehind != nil && s.config.CorrectionsBehind() && samples.Flags&store.BypassLateness == 0 &&
		watermark != 0 && slices.ContainsFunc(samples.Timestamps, func(timestamp int64) bool { return timestamp <= watermark })
}

func (s *Service) setFailure(share *share, err error) {
	share.reply = shareReply{err: err, leaderHint: s.config.Host.Leader(replica.PartitionGroup(share.partition))}
}

func (s *Service) setCompletion(share *share, completed completion) {
	if completed.err != nil {
		s.setFailure(share, completed.err)
		return
	}
	switch result := completed.result.(type) {
	case error:
		s.setFailure(share, result)
	case *partition.WriteResult:
		share.reply = shareReply{kind: replyApplied, result: *result}
	default:
		share.reply = shareReply{kind: replyApplied}
	}
}
