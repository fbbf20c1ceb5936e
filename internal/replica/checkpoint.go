package replica

import (
	"errors"
	"runtime"
	"time"

	"panedb/internal/replica/consensus"
)

const (
	// maxConcurrentCheckpoints bounds the CPU, memory and disk bandwidth of
	// checkpoints. Groups under even load all become due together.
	maxConcurrentCheckpoints = 2
	// checkpointRetryTicks is the pause after a failed checkpoint.
	checkpointRetryTicks = 20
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

func (g *group) canCheckpoint() bool {
	_, hasMachine := g.protocol.PrepareCheckpoint()
	return hasMachine && g.failure == nil
}

// startCheckpoint starts a requested checkpoint if a slot is free.
func (g *group) startCheckpoint() {
	h, state := g.host, &g.checkpoint
	if !state.isRequested || h.checkpointCount >= h.getMaxCheckpointCount() || h.tickCount < state.notBeforeTick {
		return
	}
	state.isRequested = false
	if !g.canCheckpoint() {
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

// getMaxCheckpointCount lets CompactLog use every core.
func (h *Host) getMaxCheckpointCount() int {
	if h.retention.compactionHorizon != 0 {
		return max(maxConcurrentCheckpoints, runtime.GOMAXPROCS(0))
	}
	return maxConcurrentCheckpoints
}
