package store

import (
	"math"

	"panedb/internal/changelist"
	"panedb/internal/store/source"
	"panedb/internal/wire"
)

// Before version 4, a manifest has rewrites without metrics, and other changes without times.
// A tag is the number of the barrier before a change.
//
//	changes: | count | rewrite ... | pending rewrite | other epoch | last epoch | list of (metric hash u32, epoch) |
//	rewrite: | first tag | last tag | min time | max time |

// encodeLegacyChanges widens the late samples to all metrics.
func encodeLegacyChanges(encoder *wire.Encoder, state checkpointState) {
	encodeRewrite := func(firstTag, lastTag uint64, times source.TimeRange) {
		encoder.Uvarint(firstTag)
		encoder.Uvarint(lastTag)
		encoder.Varint(times.MinTime)
		encoder.Varint(times.MaxTime)
	}
	wire.EncodeList(encoder, state.epochs.changes.ListRewrites(), func(_ *wire.Encoder, change changelist.Change) {
		encodeRewrite(change.FirstEpoch-1, change.LastEpoch-1, source.TimeRange{MinTime: change.MinTime, MaxTime: change.MaxTime})
	})
	if state.hasPendingLoss {
		encodeRewrite(0, math.MaxUint64, source.TimeRange{MinTime: minTimestamp, MaxTime: math.MaxInt64})
	} else {
		encodeRewrite(0, 0, source.EmptyTimeRange)
	}
	lastEpoch := state.epochs.changes.ListAll().GetLastEpoch()
	encoder.Uvarint(lastEpoch)
	encoder.Uvarint(lastEpoch)
	encoder.Count(0)
}

func decodeLegacyChanges(decoder *wire.Decoder, state *checkpointState) {
	decodeRewrite := func() changelist.Change {
		return changelist.Change{FirstEpoch: decoder.Uvarint() + 1, LastEpoch: decoder.Uvarint() + 1, MinTime: decoder.Varint(), MaxTime: decoder.Varint(), IsRewrite: true}
	}
	changes, nextEpoch := &state.epochs.changes, state.epochs.getLast().number+1
	for range decoder.Count() {
		changes.AddCommon(decodeRewrite())
	}
	if pending := decodeRewrite(); pending.LastEpoch == 0 { // Its last tag is math.MaxUint64.
		state.hasPendingLoss = true
	} else if pending.MinTime <= pending.MaxTime {
		pending.FirstEpoch, pending.LastEpoch = nextEpoch, nextEpoch
		changes.AddCommon(pending)
	}
	if lastEpoch := max(decoder.Uvarint(), decoder.Uvarint()); lastEpoch > 0 {
		changes.AddCommon(changelist.NewUnknownChange(lastEpoch))
	}
	for range decoder.Count() {
		decoder.Uint32()
		decoder.Uvarint()
	}
}

func (s *Store) needsLegacyManifest() bool {
	if s.options.NeedsLegacyManifest == nil {
		return s.options.HasLegacyIDs
	}
	return s.options.NeedsLegacyManifest()
}
