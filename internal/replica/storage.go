package replica

import (
	"errors"
	"fmt"
)

// A node whose storage fails or is slow, or whose entries reach its peers late, is degraded: its groups prefer other leaders. It keeps
// leading where no better voter exists, so a cluster of degraded nodes still serves.

// ErrStorageSlow marks an error of CheckStorage after which the node can still serve.
var ErrStorageSlow = errors.New("the disk is slow")

// Durations in ticks.
const (
	// A write of the log that lasts for slowWriteTicks degrades the node.
	slowWriteTicks = 20
	// CheckStorage reports a write that lasts for stalledWriteTicks.
	stalledWriteTicks = 50
	// A state machine that is overloaded for overloadTimeoutTicks degrades the node.
	overloadTimeoutTicks = 150
	// slowHoldTicks is how long each of those states outlasts its cause.
	slowHoldTicks = 300
)

// storageState is the recent behavior of the disk. Host.mutex guards it.
type storageState struct {
	slowUntilTick, stalledUntilTick uint64
}

func (h *Host) isDegraded() bool {
	return h.tickCount < h.storage.slowUntilTick || h.isLogFull.Load() || h.storageFault.Load() != nil
}

// tickStorage updates h.storage and h.storageFault. Ticks do not count a pause of the process.
func (h *Host) tickStorage() {
	state, holdEnd := &h.storage, h.tickCount+slowHoldTicks
	if h.getStorageError() != nil {
		h.writer.pendingTicks = 0 // The retries of a failed write are no evidence of a slow disk.
	} else if h.writer.isWriting {
		h.writer.pendingTicks++
	}
	if h.network.isSlow() {
		if !h.isDegraded() {
			h.config.Logger.Warn("Entries reach most peers late or never; the node hands over its leaderships. Check its network")
		}
		state.slowUntilTick = holdEnd
	}
	if h.writer.pendingTicks >= slowWriteTicks {
		state.slowUntilTick = holdEnd
	}
	if h.writer.pendingTicks >= stalledWriteTicks {
		state.stalledUntilTick = holdEnd
	}
	var fault error
	for _, g := range *h.groups.Load() {
		if g.overloadedTicks++; !g.isOverloaded {
			g.overloadedTicks = 0
		}
		if g.checkpoint.err != nil && fault == nil {
			fault = ErrStorageFailed.Errorf("node %d cannot write its checkpoints: %w", h.config.Node, g.checkpoint.err)
		} else if g.overloadedTicks >= overloadTimeoutTicks && g.checkpoint.err == nil {
			state.slowUntilTick = holdEnd
		}
	}
	if fault == nil && h.tickCount < state.stalledUntilTick {
		fault = fmt.Errorf("%w: a recent write of the log of node %d took over %s", ErrStorageSlow, h.config.Node, stalledWriteTicks*h.config.TickInterval)
	}
	if fault == nil {
		h.storageFault.Store(nil)
	} else if h.storageFault.Swap(&fault) == nil {
		h.config.Logger.Warn("The storage is faulty; the node hands over its leaderships", "err", fault)
	}
}

// CheckStorage returns the reason why this node cannot store new entries promptly, or nil.
func (h *Host) CheckStorage() error {
	if err := h.getStorageError(); err != nil {
		return err
	}
	if h.isLogFull.Load() {
		return h.newLogFullError()
	}
	if fault := h.storageFault.Load(); fault != nil {
		return *fault
	}
	return nil
}

func (h *Host) newLogFullError() error {
	return ErrOverloaded.Errorf("the write-ahead log of node %d exceeds %d bytes, because checkpoints are failing or slow", h.config.Node, 2*h.config.MaxLogBytes)
}

func (h *Host) getStorageError() error {
	if err := h.storageError.Load(); err != nil {
		return *err
	}
	return nil
}

// setStorageError makes the node refuse proposals and entries and give up its
// leaderships, or, if cause is nil, resume.
func (h *Host) setStorageError(cause error) {
	if cause == nil {
		h.config.Logger.Info("The write-ahead log is writable again")
		h.storageError.Store(nil)
	} else {
		h.config.Logger.Error("The write-ahead log cannot be written; retrying", "err", cause)
		h.storageError.Store(new(ErrStorageFailed.Errorf("node %d cannot write its log: %w", h.config.Node, cause)))
	}
	for _, g := range *h.groups.Load() {
		g.updateEligibility()
		if cause != nil {
			g.failBatches(g.queue.take(), h.getStorageError())
			g.failProposals(h.getStorageError())
		}
	}
}
