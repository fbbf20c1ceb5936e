package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"panedb/internal/replica/consensus"
)

// A node whose storage fails or is slow, or whose network is slow in either direction, is degraded: its groups prefer other leaders. It keeps
// leading where no better voter exists, so a cluster of degraded nodes still serves.

// ErrStorageSlow marks an error of CheckStorage after which the node can still serve.
var ErrStorageSlow = errors.New("the disk is slow")

// IsTransientDelay reports whether the text of an error of CheckStorage, which is all that a node
// reports, describes a disk that is slow but still completes its writes.
func IsTransientDelay(faultText string) bool {
	return strings.HasPrefix(faultText, ErrStorageSlow.Error())
}

// Durations in ticks.
const (
	// CheckStorage reports a write of the log that lasts for stalledWriteTicks.
	stalledWriteTicks = 50
	// A state machine that is overloaded for overloadTimeoutTicks degrades the node.
	overloadTimeoutTicks = 150
	// slowHoldTicks is how long a delay outlasts its cause, at least.
	slowHoldTicks = 300
	// peakBucketTicks is the resolution of a recentPeak.
	peakBucketTicks = 100
)

// recentPeak is the maximum of a value over the last slowHoldTicks.
type recentPeak [slowHoldTicks/peakBucketTicks + 1]uint64

// observe must be called at every tick. It returns the maximum.
func (p *recentPeak) observe(tick, value uint64) uint64 {
	bucket := &p[tick/peakBucketTicks%uint64(len(p))]
	if tick%peakBucketTicks == 0 {
		*bucket = 0
	}
	*bucket = max(*bucket, value)
	return slices.Max(p[:])
}

// storageState is the recent behavior of the disk and the network. Host.mutex guards it.
type storageState struct {
	writeDelay, anyDelay recentPeak
	// delay is the argument of consensus.Group.SetDelay.
	delay uint64
}

// tickStorage updates h.storage and h.storageFault. Ticks do not count a pause of the process.
func (h *Host) tickStorage() {
	if h.getStorageError() != nil {
		h.writer.pendingTicks = 0 // The retries of a failed write are no evidence of a slow disk.
	} else if h.writer.isWriting {
		h.writer.pendingTicks++
	}
	var fault error
	networkDelay, overloadDelay := max(h.network.measureDelay(), h.network.takeCongestionDelay()), uint64(0)
	for _, g := range *h.groups.Load() {
		if g.overloadedTicks++; !g.isOverloaded || g.checkpoint.err != nil {
			g.overloadedTicks = 0
		}
		if g.overloadedTicks >= overloadTimeoutTicks {
			overloadDelay = overloadTimeoutTicks
		}
		if g.checkpoint.err != nil && fault == nil {
			fault = ErrStorageFailed.Errorf("node %d cannot write its checkpoints: %w", h.config.Node, g.checkpoint.err)
		}
	}
	state := &h.storage
	writeDelay := state.writeDelay.observe(h.tickCount, h.writer.pendingTicks)
	delay := max(h.writer.pendingTicks, slices.Max(h.writer.finishedTicks[:]), networkDelay, overloadDelay)
	// A node that has recovered stays degraded, but only just, so that it can succeed a stalled leader.
	delay = max(delay, min(state.anyDelay.observe(h.tickCount, delay), consensus.DegradedDelay))
	// This does not outlast its cause, so that the node can then succeed a leader that is only a few times slower.
	if h.writer.measureConsecutiveTicks() >= consensus.DegradedDelay {
		delay = max(delay, consensus.DegradedDelay)
	}
	if fault != nil || h.isLogFull.Load() || h.isLowOnSpace.Load() {
		delay = max(delay, consensus.FailedDelay)
	}
	if delay >= consensus.DegradedDelay && state.delay < consensus.DegradedDelay {
		h.config.Logger.Warn("The disk or the network is slow or faulty; the node hands its leaderships to healthier nodes",
			"log_delay", time.Duration(writeDelay)*h.config.TickInterval, "network_delay", time.Duration(networkDelay)*h.config.TickInterval,
			"checkpoints_behind", overloadDelay > 0, "err", fault)
	}
	state.delay = delay
	if fault == nil && h.writer.pendingTicks >= slowHoldTicks {
		fault = fmt.Errorf("a write of the log of node %d has been pending for over %s: %w", h.config.Node, slowHoldTicks*h.config.TickInterval, ErrStorageSlow)
	}
	if fault == nil && writeDelay >= stalledWriteTicks {
		fault = fmt.Errorf("%w: a recent write of the log of node %d took over %s", ErrStorageSlow, h.config.Node, stalledWriteTicks*h.config.TickInterval)
	}
	if fault == nil {
		h.storageFault.Store(nil)
	} else {
		h.storageFault.Store(&fault)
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
	if h.isLowOnSpace.Load() {
		return h.newLowOnSpaceError()
	}
	if fault := h.storageFault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// SetLowOnSpace sets whether the node is degraded for lack of disk space. The partitions that it
// still leads then refuse all commands but those of EnqueueReserved.
func (h *Host) SetLowOnSpace(isLow bool) { h.isLowOnSpace.Store(isLow) }

func (h *Host) newLowOnSpaceError() error {
	return ErrStorageFailed.Errorf("the disk of node %d is full; writes resume once the samples beyond --retention-size are deleted, after --epoch-retention", h.config.Node)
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
