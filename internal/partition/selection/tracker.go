package selection

import (
	"slices"
	"sync/atomic"

	"panedb/internal/store"
	"panedb/internal/store/source"
	"panedb/internal/wire"
)

// Durations in milliseconds. They are part of the meaning of the log.
const (
	// MaxClockSkew is the least time from a call to the savepoint at which it selects.
	MaxClockSkew = 5_000
	// SavepointDelay is the time after its start at which a call that is still running, or has failed, asks for savepoints.
	SavepointDelay = 10_000
	// MinReplyDelay is the time after its start until which it keeps asking. It exceeds maxClockGap.
	MinReplyDelay = 15_000
	// maxClockAge bounds how far the clock is behind a write.
	maxClockAge = 3_000
	// maxClockGap exceeds the time between barriers, and that of a failover plus maxClockAge.
	maxClockGap = 10_000
	// savepointLifetime counts from the next barrier. It exceeds the time for which a failed call can be repeated.
	savepointLifetime = 20 * 60_000
)

// Each savepoint keeps blocks from merging. Calls may use only a part of the limit, so that an outage still gets one.
const maxSavepoints, maxRequestedSavepoints = 80, 64

// Tracker is replicated state. Its methods are writer methods of Store, except for IsClockBehind.
type Tracker struct {
	Store *store.Store
	// Arrivals has an encoding of its own.
	Arrivals ArrivalLog
	// clock is 0 until the log has had a command of topology.ClusterVersion6.
	clock atomic.Int64
	// hasLoss is set from a forced recovery to the next command of AdvanceClock. It counts as a gap.
	hasLoss    atomic.Bool
	savepoints []savepoint
	guards     []*pointGuard
}

type savepoint struct {
	id store.Savepoint
	// createdAt is the time of its command, and previousClock the clock before that.
	createdAt, previousClock int64
	// expiresAt is 0 until the next barrier.
	expiresAt int64
}

// IsClockBehind reports that a command for AdvanceClock must precede a write that is proposed at now.
func (t *Tracker) IsClockBehind(now int64) bool {
	return now-t.clock.Load() > maxClockAge || t.hasLoss.Load()
}

// ObserveLoss follows a forced recovery, after which deletions begin again.
func (t *Tracker) ObserveLoss() { t.hasLoss.Store(!t.IsEmpty()) }

// AdvanceClock creates a savepoint after a gap, or if a call has asked for one.
func (t *Tracker) AdvanceClock(now int64, isRequested bool) {
	previous := t.clock.Load()
	// A recent savepoint is late enough for the call too.
	isRequested = isRequested && !slices.ContainsFunc(t.savepoints, func(saved savepoint) bool {
		return saved.createdAt > now-maxClockAge && saved.createdAt <= now+maxClockAge
	})
	hasGap := t.hasLoss.Swap(false) || now-previous > maxClockGap
	if hasGap && len(t.savepoints) < maxSavepoints || isRequested && len(t.savepoints) < maxRequestedSavepoints {
		t.savepoints = append(t.savepoints, savepoint{id: t.Store.CreateSavepoint(), createdAt: now, previousClock: previous})
	}
	t.clock.Store(max(previous, now))
}

// ApplyBarrier takes the clock of a barrier. It leaves a gap to the next write, since an idle partition needs no savepoint.
func (t *Tracker) ApplyBarrier(now int64) {
	previous := t.clock.Load()
	isUpgraded, wasWrong := previous == 0 && t.Store.GetNextSeriesID() > 0, previous-now > maxClockGap
	if isUpgraded || wasWrong || now > previous && now-previous <= maxClockGap && !t.hasLoss.Load() {
		t.clock.Store(max(now, 1))
	}
	t.Arrivals.applyClock(t.clock.Load())
	remaining := t.savepoints[:0]
	for _, saved := range t.savepoints {
		if saved.expiresAt == 0 {
			saved.expiresAt = now + savepointLifetime
		}
		if now < saved.expiresAt {
			remaining = append(remaining, saved)
		} else {
			t.Store.ReleaseSavepoint(saved.id)
		}
	}
	t.savepoints = remaining
}

// findSavepoint returns the point at which a call selects its samples, or 0 for the present.
// isExact is false if writes that followed its first reply can precede that point.
func (t *Tracker) findSavepoint(calledAt int64) (id store.Savepoint, isExact bool) {
	found := savepoint{previousClock: t.clock.Load()}
	// One that is ahead of the clock is from a leader whose own was wrong.
	if index := slices.IndexFunc(t.savepoints, func(saved savepoint) bool {
		return saved.createdAt >= calledAt+MaxClockSkew && saved.createdAt <= found.previousClock
	}); index >= 0 {
		found = t.savepoints[index]
	}
	return found.id, found.previousClock <= calledAt+MinReplyDelay
}

// IsEmpty reports that the log has had no command of topology.ClusterVersion6.
func (t *Tracker) IsEmpty() bool { return t.clock.Load() == 0 }

// Encode appends:
//
//	clock:varint hasLoss:byte count (id createdAt:varint previousClock:varint expiresAt:varint)* count guard*
//	guard = deletionID matcherSets minTime:varint maxTime:varint isRestored:byte samples
func (t *Tracker) Encode(encoder *wire.Encoder) {
	encoder.Varint(t.clock.Load())
	encoder.Bool(t.hasLoss.Load())
	wire.EncodeList(encoder, t.savepoints, func(encoder *wire.Encoder, saved savepoint) {
		encoder.Uvarint(uint64(saved.id))
		encoder.Varint(saved.createdAt)
		encoder.Varint(saved.previousClock)
		encoder.Varint(saved.expiresAt)
	})
	wire.EncodeList(encoder, t.guards, func(encoder *wire.Encoder, guard *pointGuard) {
		encoder.Uvarint(guard.deletionID)
		wire.EncodeList(encoder, guard.matcherSets, (*wire.Encoder).Matchers)
		encoder.Varint(guard.minTime)
		encoder.Varint(guard.maxTime)
		encoder.Bool(guard.isRestored)
		guard.samples.Encode(encoder)
	})
}

// Decode is the inverse of Encode. It does not use Store.
func (t *Tracker) Decode(decoder *wire.Decoder) {
	t.clock.Store(decoder.Varint())
	t.hasLoss.Store(decoder.Bool())
	t.savepoints = wire.DecodeList(decoder, func(decoder *wire.Decoder) savepoint {
		return savepoint{store.Savepoint(decoder.Uvarint()), decoder.Varint(), decoder.Varint(), decoder.Varint()}
	})
	t.guards = wire.DecodeList(decoder, func(decoder *wire.Decoder) *pointGuard {
		return &pointGuard{
			deletionID: decoder.Uvarint(), matcherSets: wire.DecodeList(decoder, (*wire.Decoder).Matchers),
			minTime: decoder.Varint(), maxTime: decoder.Varint(), isRestored: decoder.Bool(), samples: source.DecodeSampleSet(decoder),
		}
	})
}
