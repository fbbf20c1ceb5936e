package replica

import (
	"math"
	"sync"
	"time"

	"panedb/internal/replica/wal"
	"panedb/internal/syncutil"
)

const (
	maxSegmentBytes = 64 << 20
	// retentionTicks is the interval at which the log's size is managed.
	retentionTicks = 5
	// compactionPollsPerTick is how often CompactLog checks its checkpoints.
	compactionPollsPerTick = 20
)

// retentionState belongs to the release of log segments.
type retentionState struct {
	// releaseMutex serializes releaseSegments. Host.mutex guards the other fields.
	releaseMutex sync.Mutex
	// compactionHorizon, unless 0, is the first segment that CompactLog lets a restart need.
	compactionHorizon uint32
	// followerSegment is the oldest that a follower needs. It does not advance on a node that
	// is stopping, which has handed over the groups whose followers it knew.
	followerSegment uint32
}

// CompactLog checkpoints every group and deletes the log that only a restart would have needed. It precedes
// Close. After timeout, or a failure, the rest of the log stays.
func (h *Host) CompactLog(timeout time.Duration) {
	h.update(func() {
		h.retention.compactionHorizon = h.log.GetLastSegmentNumber() + 1
		h.writer.needsNewSegment = true
	})
	for deadline := time.Now().Add(timeout); h.releaseSegments() && time.Now().Before(deadline); {
		time.Sleep(h.config.TickInterval / compactionPollsPerTick)
	}
}

// releaseSegments reports whether a checkpoint or a write is pending after which it may release more.
func (h *Host) releaseSegments() (isPending bool) {
	h.retention.releaseMutex.Lock()
	defer h.retention.releaseMutex.Unlock()
	var firstKept uint32
	h.update(func() {
		firstKept = h.planRetention(h.log.ListSegments())
		isPending = h.writer.needsNewSegment && h.getStorageError() == nil
		for _, g := range *h.groups.Load() {
			isPending = isPending || g.checkpoint.isRunning || g.checkpoint.isRequested && g.checkpoint.err == nil && g.canCheckpoint()
		}
	})
	if err := h.log.Release(firstKept); err != nil {
		h.config.Logger.Error("Deleting a segment of the write-ahead log failed", "err", err)
	}
	return isPending
}

func (h *Host) runRetention() {
	for syncutil.Sleep(h.ctx, retentionTicks*h.config.TickInterval) {
		h.releaseSegments()
	}
}

// findFirstSegmentWithin returns the oldest segment from which on the log has at
// most maxBytes, or the last segment.
func findFirstSegmentWithin(segments []wal.Segment, maxBytes int64) uint32 {
	for i := len(segments) - 1; i > 0; i-- {
		maxBytes -= segments[i].Size
		if maxBytes < segments[i-1].Size {
			return segments[i].Number
		}
	}
	return 0
}

// planRetention requests the checkpoints that keep the log under its limit, and
// returns the first segment to keep. Counted from its head, the log keeps
//
//	1/16 of MaxLogBytes  for followers that a new leader finds behind, if any group has one;
//	3/4                  for partitions that have no newer checkpoint;
//	all of it            for followers that are known to be behind.
func (h *Host) planRetention(segments []wal.Segment) uint32 {
	limit := h.config.MaxLogBytes
	checkpointHorizon, followerHorizon := findFirstSegmentWithin(segments, limit/4*3), findFirstSegmentWithin(segments, limit)
	recentHorizon, state := findFirstSegmentWithin(segments, limit/16), &h.retention
	firstRequired, firstUseful := uint32(math.MaxUint32), uint32(math.MaxUint32)
	if !h.isStopping {
		state.followerSegment = math.MaxUint32
	}
	for _, g := range *h.groups.Load() {
		status := g.status.Load()
		if status != nil && len(status.Voters)+len(status.Learners) > 1 {
			firstUseful = recentHorizon
		}
		if status != nil && status.IsLogDamaged {
			firstRequired = 0 // The log stays as it is, so that the next start finds the damage too.
			continue
		}
		retention, horizon := g.touch().GetRetention(), checkpointHorizon
		if g.id == MetadataGroup {
			horizon = recentHorizon // Its checkpoints are small, and it seldom requests one.
		}
		isOld := retention.RestartSegment != 0 && retention.RestartSegment < max(horizon, state.compactionHorizon)
		if isOld && retention.IsCheckpointCurrent {
			g.protocol.RewriteLog()
		} else {
			g.checkpoint.request(isOld || retention.IsLogLong)
		}
		if g.pinnedSegment != 0 && g.directory.getDescriptor().generation == 0 && len(h.network.peers) > 0 && h.config.GetReplicaCount(g.id) > 1 {
			g.pinnedSegment = 0 // If the group has moved to other nodes, no install would ever release the log.
		}
		for _, segment := range []uint32{retention.RestartSegment, g.pinnedSegment} {
			if segment != 0 {
				firstRequired = min(firstRequired, segment)
			}
		}
		if retention.FollowerSegment != 0 {
			state.followerSegment = min(state.followerSegment, retention.FollowerSegment)
		}
	}
	// A record that is written but not yet finished is in the last frames, which
	// no group has been told about.
	firstKept := min(firstRequired, firstUseful, max(state.followerSegment, followerHorizon), h.writer.finishedSegment)
	if len(segments) > 0 && firstKept > segments[0].Number {
		for _, g := range *h.groups.Load() {
			g.protocol.ReleaseSegments(firstKept)
		}
	}
	h.isLogFull.Store(firstRequired < findFirstSegmentWithin(segments, 2*limit))
	return firstKept
}
