package ingest

import (
	"slices"
	"sync"
	"time"

	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// Series IDs are equal on all replicas. A node that follows the partition of a share therefore
// encodes the command itself, which is under a third of the size of the samples with their hashes.
// If a series is new, the node sends hashes, with the keys that the leader would ask for.

// roomReportLifetime is how long a leader's report of room is valid if no later response replaces it.
const roomReportLifetime = 30 * time.Second

// leaderRoomTable holds the leaders that have reported seriesQuota.isFarFromLimits. A leader does not examine the
// series of a follower's command, and its limits and partitions can differ from the follower's. The zero value is empty.
type leaderRoomTable struct {
	mutex      sync.Mutex
	reportedAt map[topology.NodeID]time.Time
}

func (t *leaderRoomTable) recordReport(leader topology.NodeID, hasRoom bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !hasRoom {
		delete(t.reportedAt, leader)
		return
	}
	if t.reportedAt == nil {
		t.reportedAt = map[topology.NodeID]time.Time{}
	}
	t.reportedAt[leader] = time.Now()
}

func (t *leaderRoomTable) hasRoom(leader topology.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.reportedAt[leader]) < roomReportLifetime
}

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

// resolveOnFollower replaces the samples of a share by their command, if its target leads a local
// replica. It returns false if that replica lacks series, and the reply of the share asks for their keys.
func (d *delivery) resolveOnFollower(share *share) (mustBeSent bool) {
	local, term := d.findFollower(share)
	if local == nil {
		return true
	}
	encoder := d.service.acquireEncoder(d.ctx)
	if encoder == nil {
		return true
	}
	defer d.service.releaseEncoder(encoder)
	if _, isResolved := d.service.resolveSamples(encoder, local, share, !d.service.leaderRoom.hasRoom(d.target)); !isResolved {
		return share.reply.kind != replyNewSeries // If the local replica has failed, the leader resolves the share.
	}
	start := len(d.commands)
	d.commands = append(d.commands, encoder.Encode(&share.samples, nil)...)
	share.command, share.followerTerm = d.commands[start:], term
	return true
}

// findFollower returns the local replica that can resolve a share and its Raft term, or nil. After
// a failed attempt the leader resolves the share, because the replica may have been the cause.
func (d *delivery) findFollower(share *share) (local *partition.Replica, term uint64) {
	s, hasFailed := d.service, func(part member) bool { return part.share.route.lastErr != nil }
	if len(share.samples.Values) == 0 || len(share.samples.Keys) > 0 || d.target == s.config.View.LocalNode() || slices.ContainsFunc(share.members, hasFailed) {
		return nil, 0
	}
	status, _ := s.config.Host.Status(replica.PartitionGroup(share.partition))
	if !status.CaughtUp || status.Leader != d.target || status.Err != nil {
		return nil, 0
	}
	local, err := s.config.Partitions.Get(share.partition)
	if err != nil || local.Err() != nil {
		return nil, 0
	}
	return local, status.Term
}
