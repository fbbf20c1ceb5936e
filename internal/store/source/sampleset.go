package source

import (
	"maps"
	"slices"

	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// maxSampleSetTimestamps bounds a SampleSet, and so the manifest. It must be equal on all replicas.
const maxSampleSetTimestamps = 16 << 10

// SampleSet holds series by timestamp. Its lists are immutable, so maps.Clone gives a snapshot.
type SampleSet map[int64]runs.List

// AddSamples adds the samples of ids at timestamp, unless it returns false because the set is full.
func (s SampleSet) AddSamples(timestamp int64, ids runs.List) (isAdded bool) {
	known, isKnown := s[timestamp]
	if isAdded = isKnown || len(s) < maxSampleSetTimestamps; isAdded {
		s[timestamp] = runs.Unite([]runs.List{known, ids})
	}
	return isAdded
}

// ListTimestamps returns them in ascending order.
func (s SampleSet) ListTimestamps() []int64 { return slices.Sorted(maps.Keys(s)) }

// Encode appends: count (timestamp:varint length IDs)*
func (s SampleSet) Encode(encoder *wire.Encoder) {
	wire.EncodeList(encoder, s.ListTimestamps(), func(encoder *wire.Encoder, timestamp int64) {
		encoder.Varint(timestamp)
		encoder.Blob(s[timestamp].AppendEncoded(nil))
	})
}

// DecodeSampleSet is the inverse of SampleSet.Encode.
func DecodeSampleSet(decoder *wire.Decoder) SampleSet {
	decoded := SampleSet{}
	for range decoder.Count() {
		timestamp := decoder.Varint()
		decoded[timestamp] = runs.Decode(decoder.Blob())
	}
	return decoded
}
