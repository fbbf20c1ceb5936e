package partition

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/wire"
)

// GetClass returns a number that is equal for Samples that can be the parts of one write, or 0 if s must stay by
// itself. The runs of an archive have a meaning, and so has the end of a write between two senders of a pair.
func (s *Samples) GetClass() uint64 {
	if s.HasRepeats || s.Flags&(FromArchive|store.Imported) != 0 {
		return 0
	}
	options := newWriteOptions(s.Senders, s.Instruments, s.MergeTags, s.ReplicaDeltas, s.IsRestore, s.MayInterleave, s.MergesStreams)
	class := 1 | uint64(min(len(s.Histograms), 1))<<1 | uint64(addDeltaFlag(s.Flags, s.Deltas))<<8 | uint64(options)<<16
	if len(s.Deltas) > 0 { // CheckDeltaCapacity admits a whole write for its oldest sample.
		class |= uint64(uint8(s.Timestamps[0]/awaitedSpan)) << 24
	}
	if len(s.Senders) > 0 {
		class |= uint64(s.Senders[0]) << 32
	}
	return class
}

// AppendParts returns the concatenation of count parts, which have one class and no keys. It
// appends their columns to those of s, which serves only as memory.
func (s *Samples) AppendParts(count int, getPart func(index int) *Samples) Samples {
	joined := *getPart(0)
	joined.Hashes = appendColumns(&s.Hashes, count, func(index int) []serieskey.Hash { return getPart(index).Hashes })
	joined.Timestamps = appendColumns(&s.Timestamps, count, func(index int) []int64 { return getPart(index).Timestamps })
	joined.Values = appendColumns(&s.Values, count, func(index int) []float64 { return getPart(index).Values })
	joined.Histograms = appendColumns(&s.Histograms, count, func(index int) []*histogram.FloatHistogram { return getPart(index).Histograms })
	joined.Senders = appendColumns(&s.Senders, count, func(index int) []SenderID { return getPart(index).Senders })
	joined.Deltas = appendColumns(&s.Deltas, count, func(index int) []DeltaTag { return getPart(index).Deltas })
	joined.Instruments = appendColumns(&s.Instruments, count, func(index int) []uint64 { return getPart(index).Instruments })
	joined.MergeTags = appendColumns(&s.MergeTags, count, func(index int) []MergeTag { return getPart(index).MergeTags })
	return joined
}

// appendColumns returns the elements that it appends to memory. If one column is empty, all are.
func appendColumns[T any](memory *[]T, count int, getColumn func(index int) []T) []T {
	start := len(*memory)
	for index := range count {
		if *memory = append(*memory, getColumn(index)...); len(*memory) == start {
			return nil
		}
	}
	return slices.Clip((*memory)[start:])
}

// Reset empties the columns that AppendParts fills, and keeps their memory.
func (s *Samples) Reset() {
	*s = Samples{
		Hashes: s.Hashes[:0], Timestamps: s.Timestamps[:0], Values: s.Values[:0],
		Senders: s.Senders[:0], Deltas: s.Deltas[:0], Instruments: s.Instruments[:0], MergeTags: s.MergeTags[:0],
	}
}

// SelectPart returns the result of the part whose samples begin at index start of the write. It needs r.Outcomes.
func (r *WriteResult) SelectPart(start int, part *Samples) WriteResult {
	selected := summarizeOutcomes(r.Outcomes[start:start+len(part.Values)], part.Histograms, true)
	if selected == nil {
		return WriteResult{}
	}
	selected.Watermark, selected.Lateness = r.Watermark, r.Lateness
	return *selected
}

// EncodeOutcomes appends r.Outcomes, or nothing if that is empty.
func (r *WriteResult) EncodeOutcomes(encoder *wire.Encoder) { encodeRuns(encoder, r.Outcomes, 0) }

// DecodeOutcomes reads what EncodeOutcomes wrote for sampleCount samples.
func (r *WriteResult) DecodeOutcomes(decoder *wire.Decoder, sampleCount int) {
	r.Outcomes = make([]store.Outcome, sampleCount)
	decodeRuns(decoder, r.Outcomes, 0)
}
