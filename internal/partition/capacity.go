package partition

import (
	"math"
	"slices"

	"panedb/internal/errid"
	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The identities of deltas, the ownerships of OTLP streams and the pauses of pairs are kept for a lateness window. Only an advance of
// the watermark frees them, and the watermark waits for the oldest samples. So as their memory fills, the newest writes are refused first.

// ErrWindowFull refuses a write until the watermark has advanced. It must not stop the watermark, as an outage does.
var ErrWindowFull = errid.Define("write-window-full", errid.Unavailable)

const (
	// windowSharePercent of a node's memory budget is the share of deltas, and again that of the other state.
	windowSharePercent = 20
	// partitionDeltaShareBytes is the share of one partition. Beyond maxPartitionDeltaBytes, it takes only deltas that are about to be too late.
	partitionDeltaShareBytes = 224 << 20
	maxPartitionDeltaBytes   = 512 << 20
	// maxAwaitedDeltaBytes leaves those as much room as the newer ones have, and keeps a manifest within one peer message.
	maxAwaitedDeltaBytes = 4 * partitionDeltaShareBytes
	// reservedDeltaBytes of maxPartitionDeltaBytes are left to the tenants within their part of that share.
	reservedDeltaBytes = 32 << 20
	// awaitedSpan, in milliseconds, is how far after the watermark, or after the start of the lateness window, a sample can hold the watermark.
	awaitedSpan = topology.LookbackDelta
)

func (s *Set) getWindowShareBytes() int64 {
	return s.config.Memory.GetLimit() / 100 * windowSharePercent
}

// MeasureOwnerships returns the memory of one for each OTLP series of the lateness window in all replicas, and their share of the budget.
// That of each sender counts half, since it comes without the index and the samples of a series.
func (s *Set) MeasureOwnerships() (usedBytes, shareBytes int64) {
	return s.ownershipBytes.Load(), s.getWindowShareBytes()
}

// CheckDeltaCapacity returns an ErrWindowFull if a write would add to the state of the lateness window, and
// must leave the rest of its memory to older writes. The write is command or, if that is empty, samples.
func (r *Replica) CheckDeltaCapacity(command []byte, samples *Samples) error {
	shareBytes := r.set.getWindowShareBytes()
	deltaBytes, partitionBytes := r.set.deltaMemory.GetUsedBytes(), r.deltaCharge.sizeBytes.Load()
	otherBytes := r.set.instrumentMemory.GetUsedBytes() + r.set.heldMemory.GetUsedBytes()
	if deltaBytes <= shareBytes && partitionBytes <= partitionDeltaShareBytes && otherBytes <= shareBytes {
		return nil
	}
	write, oldestTime, hasDeltas, hasOtherState := describeWrite(command, samples)
	isAhead := oldestTime > r.LastBarrier().Watermark+awaitedSpan
	// A tenant with at most an equal part of a share has not filled it.
	exceedsNodeShare, exceedsPartitionShare := true, true
	if len(write.deltas) > 0 {
		id, isKnown := r.findWriteTenant(&write, samples)
		exceedsNodeShare = isKnown && !r.set.deltaUsage.isWithinFairShare(id, shareBytes)
		exceedsPartitionShare = isKnown && !r.deltaUsage.isWithinFairShare(id, partitionDeltaShareBytes)
	}
	exceedsShares := func(count int64) bool {
		return exceedsNodeShare && deltaBytes > count*shareBytes || exceedsPartitionShare && partitionBytes > count*partitionDeltaShareBytes
	}
	isFull := partitionBytes > maxPartitionDeltaBytes || exceedsPartitionShare && partitionBytes > maxPartitionDeltaBytes-reservedDeltaBytes
	canWait := oldestTime > r.GetOldestAcceptedTime()+awaitedSpan
	if hasDeltas && (exceedsShares(1) && isAhead || (exceedsShares(2) || isFull) && canWait || partitionBytes > maxAwaitedDeltaBytes) {
		return ErrWindowFull.Errorf("%w", replica.ErrOverloaded.Errorf(
			"the OTLP deltas of the lateness window take %d bytes on this node, whose share is %d, and %d in partition %d, whose share is %d; "+
				"retry later, export less often, raise --memory-limit or lower --max-lateness", deltaBytes, shareBytes, partitionBytes, r.id, partitionDeltaShareBytes))
	}
	if hasOtherState && otherBytes > shareBytes && isAhead {
		return ErrWindowFull.Errorf("the OTLP streams and pairs of the lateness window take %d bytes on this node, whose share is %d, and the write is ahead of the watermark; "+
			"retry later, or raise --memory-limit", otherBytes, shareBytes)
	}
	return nil
}

// describeWrite takes the arguments of CheckDeltaCapacity. The watermark does not await the state of a restore, so that counts as the newest.
func describeWrite(command []byte, samples *Samples) (write writeCommand, oldestTime int64, hasDeltas, hasOtherState bool) {
	write = writeCommand{flags: samples.Flags, timestamps: samples.Timestamps, deltas: samples.Deltas, instruments: samples.Instruments, senders: samples.Senders}
	if len(command) > 0 {
		decoder := wire.NewDecoder(command)
		if kind := decodeCommandHeader(decoder); kind != kindWrite3 {
			return writeCommand{}, math.MaxInt64, kind == kindStateRestore, false
		}
		write = writeCommand{}
		write.decode(decoder, kindWrite3)
	}
	if len(write.timestamps) == 0 {
		return write, 0, false, false
	}
	return write, slices.Min(write.timestamps), len(write.deltas) > 0, len(write.instruments)+len(write.senders) > 0 && write.flags&store.BypassLateness == 0
}
