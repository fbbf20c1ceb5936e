package ingest

import (
	"context"

	"panedb/internal/partition"
	"panedb/internal/replica"
)

// Series IDs are equal on all replicas. A node that follows the partition of a share therefore
// encodes the command itself, which is under a third of the size of the samples with their hashes.
// If a series is new, the node sends hashes, with the keys that the leader would ask for.

// checkFollowerTerm refuses series IDs from another Raft term: a forced recovery, which starts
// a new term, can give the IDs of lost series to others.
func (s *Service) checkFollowerTerm(share *share) error {
	if share.followerTerm == 0 {
		return nil
	}
	if status, _ := s.config.Host.Status(replica.PartitionGroup(share.partition)); status.Term != share.followerTerm {
		return ErrUnavailable.Errorf("the series were resolved in term %d, and the leader is in term %d", share.followerTerm, status.Term)
	}
	return nil
}

// resolveOnFollowers prepares the shares whose targets lead a local replica. It returns the
// shares that must be sent, which it moves to the front; the others have their replies.
func (r *request) resolveOnFollowers(ctx context.Context, shares []*share) []*share {
	var encoder *partition.WriteEncoder
	r.commands = r.commands[:0]
	sentCount := 0
	for index, share := range shares {
		local, term := r.service.findFollower(share)
		if local != nil && encoder == nil {
			encoder = r.service.acquireEncoder(ctx)
			defer r.service.releaseEncoder(encoder)
		}
		if share.followerTerm != 0 {
			share.command, share.followerTerm = nil, 0
		}
		if local == nil || encoder == nil || r.resolveShare(encoder, local, term, share) {
			shares[sentCount], shares[index] = share, shares[sentCount]
			sentCount++
		}
	}
	return shares[:sentCount]
}

// findFollower returns the local replica that can resolve a share and its Raft term, or nil. After
// a failed attempt the leader resolves the share, because the replica may have been the cause.
func (s *Service) findFollower(share *share) (local *partition.Replica, term uint64) {
	if len(share.rowIndexes) == 0 || len(share.samples.Keys) > 0 || share.route.lastErr != nil || share.route.target == s.config.View.LocalNode() {
		return nil, 0
	}
	status, _ := s.config.Host.Status(replica.PartitionGroup(share.partition))
	if !status.CaughtUp || status.Leader != share.route.target || status.Err != nil {
		return nil, 0
	}
	local, err := s.config.Partitions.Get(share.partition)
	if err != nil || local.Err() != nil {
		return nil, 0
	}
	return local, status.Term
}

func (r *request) resolveShare(encoder *partition.WriteEncoder, local *partition.Replica, term uint64, share *share) (mustBeSent bool) {
	if _, isResolved := resolveSamples(encoder, local, share); !isResolved {
		if share.reply.kind == replyNewSeries {
			return r.supplyKeys(share)
		}
		// The local replica has failed, so the leader resolves the share.
		share.reply = shareReply{err: errNotConfirmed}
		return true
	}
	start := len(r.commands)
	r.commands = append(r.commands, encoder.Encode(&share.samples, nil)...)
	share.command, share.followerTerm = r.commands[start:], term
	return true
}
