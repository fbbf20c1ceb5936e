package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"panedb/internal/errid"
	"panedb/internal/ingest/pacing"
	"panedb/internal/panics"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

var writeEncoderPool = sync.Pool{New: func() any { return new(partition.WriteEncoder) }}

// errNotConfirmed is the reply of a share whose command is still in flight.
var errNotConfirmed = errors.New("the leader has not reached a majority of the replicas in time")

// errSeriesInFlight is the reply of a share whose new series must wait for those of other writes.
var errSeriesInFlight = errid.Define("series-in-flight", errid.Unavailable)

// proposal is the shares of one message, some of whose commands may be in flight.
type proposal struct {
	service       *Service
	shares        []*share
	completions   *completionSet
	enqueuedCount int
	startedAt     time.Time
	// needsKeys is set if a share has a replyNewSeries.
	needsKeys bool
}

// proposeShares proposes each share to the local replica, after at most flushDelay. The result must be added to a session.
func (s *Service) proposeShares(ctx context.Context, shares []*share, flushDelay time.Duration) *proposal {
	started := &proposal{service: s, shares: shares, completions: acquireCompletionSet(len(shares)), startedAt: time.Now()}
	if encoder := s.acquireEncoder(ctx); encoder != nil {
		unverified := started.enqueueShares(encoder)
		if started.scheduleFlush(flushDelay); len(unverified) > 0 {
			started.enqueueVerified(ctx, unverified)
			started.scheduleFlush(flushDelay)
		}
		failBlockedShares(shares, s.config.View.LocalNode())
	} else {
		for _, share := range shares {
			share.reply = shareReply{err: errNotConfirmed}
		}
	}
	started.completions.setExpectedCount(started.enqueuedCount)
	return started
}

// scheduleFlush leaves time for the keys that the reply asks for, which then join the same flush.
func (p *proposal) scheduleFlush(delay time.Duration) {
	if delay -= time.Since(p.startedAt); p.needsKeys {
		delay = max(delay, pacing.GatherTime)
	}
	if p.enqueuedCount > 0 {
		p.service.config.Host.ScheduleFlush(max(delay, 0))
	}
}

// acquireEncoder waits for a prepare slot. It returns nil if ctx ends first.
func (s *Service) acquireEncoder(ctx context.Context) *partition.WriteEncoder {
	select {
	case s.prepareSlots <- struct{}{}:
		return writeEncoderPool.Get().(*partition.WriteEncoder)
	case <-ctx.Done():
		return nil
	}
}

func (s *Service) releaseEncoder(encoder *partition.WriteEncoder) {
	if encoder != nil {
		writeEncoderPool.Put(encoder)
		<-s.prepareSlots
	}
}

// collectReplies replaces each replyInFlight whose command has completed, or all if isLast is set. It reports whether one remains.
func (p *proposal) collectReplies(isLast bool) (isInFlight bool) {
	p.completions.takeCompletions(func(index int, completed completion) { p.service.setCompletion(p.shares[index], completed) })
	for _, share := range p.shares {
		if share.reply.kind == replyInFlight && !isLast {
			isInFlight = true
			continue
		}
		if share.reply.kind == replyInFlight {
			share.reply = shareReply{err: errNotConfirmed}
		}
		p.service.seriesQuota.releaseClaim(share.claim)
		share.claim = nil
	}
	return isInFlight
}

// enqueueShares releases encoder. It returns, by the index of their
// shares, the commands whose claims must be verified first.
func (p *proposal) enqueueShares(encoder *partition.WriteEncoder) (unverified map[int][]byte) {
	s := p.service
	defer s.releaseEncoder(encoder)
	for index, share := range p.shares {
		command := s.prepareCommand(encoder, share)
		p.needsKeys = p.needsKeys || share.reply.kind == replyNewSeries
		switch {
		case command == nil:
		case share.claim == nil || !share.claim.needsVerification:
			p.enqueueCommand(index, command)
		case unverified == nil:
			unverified = map[int][]byte{index: slices.Clone(command)}
		default:
			unverified[index] = slices.Clone(command)
		}
	}
	return unverified
}

// enqueueVerified enqueues those of commands whose claims are within the limits, and defers or refuses the others.
func (p *proposal) enqueueVerified(ctx context.Context, commands map[int][]byte) {
	if len(commands) == 0 {
		return
	}
	var claims []*claim
	for index := range commands {
		claims = append(claims, p.shares[index].claim)
	}
	quota, cluster := p.service.seriesQuota, p.service.config.View.Map()
	exceeded, usage := p.service.verifyClaims(ctx, cluster, claims)
	for index, command := range commands {
		share := p.shares[index]
		if slices.Contains(exceeded, share.claim) {
			share.reply = shareReply{kind: replyDeferred}
		} else if refusal := quota.admitOnFollowers(usage, cluster.Partitions[share.partition].Replicas, share); len(refusal.refusedIndexes) > 0 {
			share.reply = refusal.describeRefusal()
		} else {
			p.enqueueCommand(index, command)
			continue
		}
		quota.releaseClaim(share.claim)
		share.claim = nil
	}
}

func (p *proposal) enqueueCommand(index int, command []byte) {
	share := p.shares[index]
	if share.condition.isSet {
		buffer := messageEncoderPool.Get().(*wire.Encoder)
		defer messageEncoderPool.Put(buffer)
		buffer.Bytes = partition.AppendConditional(buffer.Bytes[:0], share.condition.deletionCount, command)
		command = buffer.Bytes
	}
	if err := p.service.config.Host.Enqueue(replica.PartitionGroup(share.partition), command, p.completions.callbacks[index]); err != nil {
		p.service.setFailure(share, err)
		return
	}
	share.reply = shareReply{kind: replyInFlight}
	p.enqueuedCount++
}

// failBlockedShares makes the sender back off if other messages hold the whole series quota.
func failBlockedShares(shares []*share, leader topology.NodeID) {
	if slices.ContainsFunc(shares, func(share *share) bool { return share.claim != nil }) {
		return
	}
	for _, share := range shares {
		if share.reply.kind == replyDeferred {
			share.reply = shareReply{err: errSeriesInFlight.Errorf("other new series are in flight near a limit on active series"), leaderHint: leader}
		}
	}
}

// prepareCommand sets share.reply, and returns the command to propose or nil.
func (s *Service) prepareCommand(encoder *partition.WriteEncoder, share *share) []byte {
	share.reply, share.isPartial = shareReply{err: errNotConfirmed}, false
	local, err := s.getLeaderReplica(share)
	if err == nil && share.condition.isSet {
		err = s.advanceLogClock(local)
	}
	if err != nil {
		s.setFailure(share, err)
		return nil
	}
	if len(share.command) > 0 {
		return share.command
	}
	if len(share.metadata) > 0 {
		version := s.config.View.Map().ClusterVersion
		if err := local.CheckMetadataCapacity(version, share.metadata); err != nil && share.samples.Flags&partition.FromArchive == 0 {
			s.setFailure(share, err)
			return nil
		}
		command := local.EncodeNewMetadata(version, share.metadata)
		if command == nil {
			share.reply = shareReply{kind: replyApplied}
		}
		return command
	}
	resolved, isResolved := resolveSamples(encoder, local, share)
	switch {
	case !isResolved:
		return nil
	case len(resolved.countedIndexes) > 0:
		return s.encodeWithinQuota(encoder, local, share, resolved)
	}
	return encoder.Encode(&share.samples, resolved.newSeriesIndexes)
}

// resolution lists samples of a share by their ascending indexes.
type resolution struct {
	// newSeriesIndexes lack a series. countedIndexes would add an active series that counts toward the limits.
	newSeriesIndexes, countedIndexes []int
	// pausedIndexes is the part of countedIndexes that only the limit of its group applies to, since
	// another group may have filled the node while those series paused.
	pausedIndexes []int
}

// resolveSamples prepares encoder for the samples of a share, or else sets its reply.
func resolveSamples(encoder *partition.WriteEncoder, local *partition.Replica, share *share) (resolved resolution, isResolved bool) {
	// It only reads the replica, and may run on a goroutine that no HTTP server guards.
	if err := panics.CatchCall(func() { resolved, isResolved = resolveSeries(encoder, local, share) }); err != nil {
		share.reply = shareReply{err: ErrUnavailable.Errorf("resolve the series of partition %d: %v", share.partition, err)}
	}
	return resolved, isResolved
}

func resolveSeries(encoder *partition.WriteEncoder, local *partition.Replica, share *share) (resolved resolution, isResolved bool) {
	samples := &share.samples
	resolved.newSeriesIndexes = encoder.FindNewSeries(local, samples)
	returning := encoder.FindReturningSeries(local, samples)
	keyedIndexes := slices.Concat(returning.Indexes, resolved.newSeriesIndexes)
	if slices.ContainsFunc(keyedIndexes, func(index int) bool { return len(samples.Keys) == 0 || len(samples.Keys[index]) == 0 }) {
		slices.Sort(keyedIndexes)
		share.reply = shareReply{kind: replyNewSeries, indexes: keyedIndexes}
		return resolved, false
	}
	if samples.Flags&(store.Imported|store.BypassSeriesLimits) == 0 {
		countedIndexes := slices.Concat(returning.EndedIndexes, returning.PausedIndexes)
		oldestTime := local.GetOldestAcceptedTime()
		for _, index := range resolved.newSeriesIndexes {
			if samples.Flags&store.BypassLateness != 0 || samples.Timestamps[index] >= oldestTime {
				countedIndexes = append(countedIndexes, index)
			}
		}
		slices.Sort(countedIndexes)
		resolved.countedIndexes, resolved.pausedIndexes = countedIndexes, returning.PausedIndexes
	}
	return resolved, true
}

// encodeWithinQuota returns the command of a share that adds active series, or nil after it has set the reply.
func (s *Service) encodeWithinQuota(encoder *partition.WriteEncoder, local *partition.Replica, share *share, resolved resolution) []byte {
	decision := s.seriesQuota.streams.admitStreams(s.config.Partitions, &share.samples, resolved)
	if len(decision.refusedIndexes) == 0 {
		decision = s.seriesQuota.admitProducers(local, &share.samples, resolved.countedIndexes)
	}
	if len(decision.refusedIndexes) == 0 {
		decision = s.seriesQuota.admitSeries(share.partition, &share.samples, resolved, s.countReplicas(share.partition))
	}
	share.claim = decision.claim
	switch {
	case len(decision.refusedIndexes) > 0:
		share.reply = decision.describeRefusal()
		return nil
	case len(decision.admittedIndexes) == 0:
		share.reply = shareReply{kind: replyDeferred}
		return nil
	case len(decision.admittedIndexes) < len(resolved.countedIndexes):
		share.isPartial = true
		return encoder.EncodeNewSeries(new(selectSamples(&share.samples, decision.admittedIndexes)))
	}
	return encoder.Encode(&share.samples, resolved.newSeriesIndexes)
}

// countReplicas assumes the default until this node has the cluster map.
func (s *Service) countReplicas(id topology.PartitionID) int {
	if cluster := s.config.View.Map(); cluster != nil && int(id) < len(cluster.Partitions) {
		return len(cluster.Partitions[id].Replicas)
	}
	return topology.DefaultReplicaCount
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
	if err := cmp.Or(local.Err(), s.checkFollowerTerm(share), local.CheckDeletionCapacity(share.command),
		local.CheckDeltaCapacity(share.command, &share.samples)); err != nil {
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
	case partition.Outdated:
		share.reply = shareReply{kind: replyOutdated, deletionCount: result.DeletionCount}
	case partition.DeniedIndexes:
		share.reply = shareReply{kind: replyRegistered, indexes: result}
	case *partition.WriteResult:
		share.reply = shareReply{kind: replyApplied, result: *result}
	default:
		share.reply = shareReply{kind: replyApplied}
	}
	if share.isPartial && share.reply.kind == replyApplied && share.reply.result.Retry.Total == 0 {
		share.reply = share.describePartialWrite()
	}
}

// describePartialWrite returns the reply to a share whose command has held only the samples of its claim. A refused
// sample leaves its series inactive, and would be admitted again and again, so the sender must learn of it.
func (s *share) describePartialWrite() shareReply {
	applied := &s.reply.result
	if len(applied.Refused) == 0 {
		return shareReply{kind: replyDeferred}
	}
	result := *applied
	result.Refused, result.Outcomes, result.Deduplicated = selectElements(s.claim.indexes, applied.Refused), nil, 0
	for _, count := range listSampleCounts(&result, levelIndexes) {
		count.FirstIndex = s.claim.indexes[count.FirstIndex]
	}
	result.Retry = partition.SampleCount{Total: len(s.samples.Values) - len(result.Refused)}
	return shareReply{kind: replyApplied, result: result}
}
