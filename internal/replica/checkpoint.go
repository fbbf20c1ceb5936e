package replica

import (
	"errors"
	"math"
	"time"

	"panedb/internal/replica/consensus"
	"panedb/internal/replica/wal"
	"panedb/internal/syncutil"
)

const (
	maxSegmentBytes = 64 << 20
	// maxConcurrentCheckpoints bounds the CPU, memory and disk bandwidth of
	// checkpoints. Groups under even load all become due together.
	maxConcurrentCheckpoints = 2
	// checkpointRetryTicks is the pause after a failed checkpoint.
	checkpointRetryTicks = 20
	// retentionTicks is the interval at which the log's size is managed.
	retentionTicks = 5
)

type checkpointState struct {
	isRequested, isRunning bool
	notBeforeTick          uint64
	// err is that of the last checkpoint.
	err error
}

// request ignores a need that the running checkpoint may be about to satisfy.
func (c *checkpointState) request(isNeeded bool) {
	c.isRequested = c.isRequested || isNeeded && !c.isRunning
}

// startCheckpoint starts a requested checkpoint if a slot is free.
func (g *group) startCheckpoint() {
	h, state := g.host, &g.checkpoint
	if !state.isRequested || h.checkpointCount >= maxConcurrentCheckpoints || h.tickCount < state.notBeforeTick {
		return
	}
	state.isRequested = false
	if _, hasMachine := g.protocol.PrepareCheckpoint(); !hasMachine || g.failure != nil {
		return
	}
	state.isRunning = true
	h.checkpointCount++
	installCount := g.installCount
	g.worker.scheduleCheckpoint(func() {
		var checkpoint consensus.Checkpoint
		isCurrent := false
		h.update(func() {
			checkpoint, isCurrent = g.protocol.PrepareCheckpoint()
			isCurrent = isCurrent && installCount == g.installCount
		})
		if !isCurrent || !g.worker.isUsable() {
			g.finishCheckpoint(checkpoint, installCount, errors.New("the state machine is unusable"))
			return
		}
		start, write := time.Now(), g.worker.machine.Checkpoint()
		g.worker.checkpointWriter.Go(func() {
			snapshot, err := write()
			if err == nil {
				err = g.directory.commitCheckpoint(descriptor{Checkpoint: checkpoint}, snapshot, h.config.VerifyFile)
			}
			h.metrics.checkpointSeconds.Observe(time.Since(start).Seconds())
			g.finishCheckpoint(checkpoint, installCount, err)
		})
	})
}

func (g *group) finishCheckpoint(checkpoint consensus.Checkpoint, installCount uint64, err error) {
	h := g.host
	h.update(func() {
		h.checkpointCount--
		g.checkpoint.isRunning = false
		switch {
		case installCount != g.installCount:
		case err != nil:
			g.logger.Error("The checkpoint failed; retrying", "err", err)
			h.metrics.checkpointFailures.Inc()
			g.checkpoint = checkpointState{isRequested: true, notBeforeTick: h.tickCount + checkpointRetryTicks, err: err}
			if errors.Is(err, errNewFileUnreadable) && !isTransient(err) {
				g.repair(err, false)
			}
		default:
			g.checkpoint.err = nil
			g.touch().FinishCheckpoint(checkpoint)
		}
		for _, other := range *h.groups.Load() {
			if other.checkpoint.isRequested {
				other.touch()
			}
		}
	})
}

func (h *Host) runRetention() {
	for syncutil.Sleep(h.ctx, retentionTicks*h.config.TickInterval) {
		var firstKept uint32
		segments := h.log.ListSegments()
		h.update(func() { firstKept = h.planRetention(segments) })
		if err := h.log.Release(firstKept); err != nil {
			h.config.Logger.Error("Deleting a segment of the write-ahead log failed", "err", err)
		}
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
//	1/16 of MaxLogBytes  always, for followers that a new leader finds behind;
//	3/4                  for groups that have no newer checkpoint;
//	all of it            for followers that are known to be behind.
func (h *Host) planRetention(segments []wal.Segment) uint32 {
	limit := h.config.MaxLogBytes
	checkpointHorizon, followerHorizon := findFirstSegmentWithin(segments, limit/4*3), findFirstSegmentWithin(segments, limit)
	firstRequired, firstUseful := uint32(math.MaxUint32), findFirstSegmentWithin(segments, limit/16)
	for _, g := range *h.groups.Load() {
		if status := g.status.Load(); status != nil && status.IsLogDamaged {
			firstRequired = 0 // The log stays as it is, so that the next start finds the damage too.
			continue
		}
		retention := g.touch().GetRetention()
		isOld := retention.RestartSegment != 0 && retention.RestartSegment < checkpointHorizon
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
			firstUseful = min(firstUseful, max(retention.FollowerSegment, followerHorizon))
		}
	}
	// A record that is written but not yet finished is in the last frames, which
	// no group has been told about.
	firstKept := min(firstRequired, firstUseful, h.writer.finishedSegment)
	if len(segments) > 0 && firstKept > segments[0].Number {
		for _, g := range *h.groups.Load() {
			g.protocol.ReleaseSegments(firstKept)
		}
	}
	h.isLogFull.Store(firstRequired < findFirstSegmentWithin(segments, 2*limit))
	return firstKept
}
