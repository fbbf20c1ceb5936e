package partition

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/serieskey"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

const hashBytes = 16

// Samples are the samples of one request for one partition, before their series
// are resolved. The slices are parallel; Histograms, Senders, Deltas, Instruments, MergeTags and Keys may be empty.
type Samples struct {
	Flags      store.Flags
	Hashes     []serieskey.Hash
	Timestamps []int64
	Values     []float64
	// Histograms holds nil for a float sample.
	Histograms []*histogram.FloatHistogram
	Senders    []SenderID
	Deltas     []DeltaTag
	// Instruments holds the fingerprint of each sample's OTLP instrument, or 0. It needs UsesVersion3, and so does ReplicaDeltas.
	Instruments   []uint64
	ReplicaDeltas topology.ReplicaDeltas
	// MergeTags needs topology.ClusterVersion6.
	MergeTags []MergeTag
	// IsRestore means that Senders are the result of Replica.FindSenders in the source of a backup. It needs UsesVersion3.
	IsRestore bool
	// MayInterleave is that of pair.ImportedRun. It needs topology.ClusterVersion6.
	MayInterleave bool
	// HasWholeRuns sets pair.ImportedRun.IsWhole. It needs FromArchive and topology.ClusterVersion7.
	HasWholeRuns bool
	// MergesStreams is set if several OTLP streams can share a series. It needs topology.ClusterVersion7; see delta_sums.go.
	MergesStreams bool
	// Keys holds validated series keys. It is needed only for new series; the
	// other elements are empty.
	Keys [][]byte
	// HasRepeats is a hint that series have several samples. They must then have equal Keys.
	HasRepeats bool

	// distances caches getRepeatDistances.
	distances []uint32
}

// Encode appends the samples, with the columns encoded as in a write command:
//
//	samples = flags:byte count values timestamps hasRepeats:byte [distances] (low:8 high:8)*
//	          histograms [deltas] options:byte [senders] [instruments] [mergeTags] keys
//
// Without UsesVersion3, the only option is holdsSenders.
// With distances, the hashes and keys are those of each series' first sample.
func (s *Samples) Encode(encoder *wire.Encoder) {
	encoder.Byte(byte(addDeltaFlag(s.Flags, s.Deltas)))
	encoder.Count(len(s.Values))
	encoder.Bytes = appendValues(encoder.Bytes, s.Values)
	encodeRuns(encoder, s.Timestamps, 0)
	distances := s.getRepeatDistances()
	encoder.Bool(s.HasRepeats)
	encodeRuns(encoder, distances, 0)
	hashes := selectFirsts(s.Hashes, distances)
	buffer := slices.Grow(encoder.Bytes, hashBytes*len(hashes))
	for _, hash := range hashes {
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, hash.Lo), hash.Hi)
	}
	encoder.Bytes = buffer
	EncodeHistograms(encoder, s.Histograms)
	encodeRuns(encoder, s.Deltas, 0)
	encoder.Byte(byte(newWriteOptions(s.Senders, s.Instruments, s.MergeTags, s.ReplicaDeltas, s.IsRestore, s.MayInterleave, s.MergesStreams || s.HasWholeRuns)))
	encodeRuns(encoder, s.Senders, 0)
	encodeRuns(encoder, s.Instruments, 0)
	encodeRuns(encoder, s.MergeTags, 0)
	encodeKeys(encoder, selectFirsts(s.Keys, distances))
}

// Decode reads what Encode wrote, reusing the slices of s.
func (s *Samples) Decode(decoder *wire.Decoder) {
	s.Flags = store.Flags(decoder.Byte())
	count := decodeValueCount(decoder)
	s.Values, s.Timestamps, s.Hashes = sliceutil.Resize(s.Values, count), sliceutil.Resize(s.Timestamps, count), sliceutil.Resize(s.Hashes, count)
	decodeValues(decoder, s.Values)
	decodeRuns(decoder, s.Timestamps, 0)
	distances := appendOptionalRuns[uint32](decoder, nil, count, decoder.Bool())
	s.distances = distances
	seriesCount := countFirsts(decoder, distances, count)
	data := decoder.Next(hashBytes * seriesCount)
	for index := range len(data) / hashBytes {
		hash := data[index*hashBytes:][:hashBytes]
		s.Hashes[index] = serieskey.Hash{Lo: binary.LittleEndian.Uint64(hash), Hi: binary.LittleEndian.Uint64(hash[8:])}
	}
	s.Histograms = DecodeHistograms(decoder, count)
	s.Deltas = appendOptionalRuns(decoder, s.Deltas[:0], count, s.Flags&holdsDeltas != 0)
	options := writeOptions(decoder.Byte())
	s.Senders = appendOptionalRuns(decoder, s.Senders[:0], count, options&holdsSenders != 0)
	s.Instruments = appendOptionalRuns(decoder, s.Instruments[:0], count, options&holdsInstruments != 0)
	s.MergeTags = appendOptionalRuns(decoder, s.MergeTags[:0], count, options&holdsMergeTags != 0)
	s.ReplicaDeltas, s.IsRestore, s.MayInterleave = options.getReplicaDeltas(), options&holdsRestoredSenders != 0, options&allowsInterleaving != 0
	s.MergesStreams, s.HasWholeRuns = options.splitSharedBit(s.Flags)
	s.Keys = decodeKeys(decoder)
	if s.Keys != nil && len(s.Keys) != seriesCount {
		decoder.Failf("%d keys for %d series", len(s.Keys), seriesCount)
	}
	if decoder.Err() == nil {
		s.Hashes, s.Keys = expandFirsts(s.Hashes[:seriesCount], distances), expandFirsts(s.Keys, distances)
	}
}

// WriteEncoder turns Samples into a write command. The zero value is ready for
// use, and reuses its memory between calls.
type WriteEncoder struct {
	ids     []store.SeriesID
	idWords []store.IDWord
	command writeCommand
	buffer  []byte
}

// FindNewSeries resolves the hashes of samples in replica, and returns the
// indexes of the samples whose series it does not hold. Series IDs are equal on
// all replicas and never reused, so a replica that is behind can only report
// too many.
func (e *WriteEncoder) FindNewSeries(replica *Replica, samples *Samples) (indexes []int) {
	e.ids = sliceutil.Resize(e.ids, len(samples.Hashes))
	replica.store.Resolve(samples.Hashes, samples.Keys, e.ids)
	if replica.store.Err() != nil {
		// A key is valid for a known series too, so the other replicas still apply the write.
		for index := range e.ids {
			e.ids[index] = store.NoSeries
		}
	}
	for index, id := range e.ids {
		if id == store.NoSeries {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// Encode returns the command for the samples of the last FindNewSeries, which
// need a key at each index that it returned. The command is valid until the
// next call. Its result is nil if every sample is saved, else a *WriteResult.
func (e *WriteEncoder) Encode(samples *Samples, newSeriesIndexes []int) []byte {
	e.command = writeCommand{
		flags: samples.Flags, references: e.ids,
		timestamps: samples.Timestamps, values: samples.Values, histograms: samples.Histograms, senders: samples.Senders, deltas: samples.Deltas,
		instruments: samples.Instruments, mergeTags: samples.MergeTags, replicaDeltas: samples.ReplicaDeltas,
		isRestore: samples.IsRestore, mayInterleave: samples.MayInterleave, mergesStreams: samples.MergesStreams, hasWholeRuns: samples.HasWholeRuns,
	}
	if len(newSeriesIndexes) > 0 {
		e.referToKeys(samples, newSeriesIndexes)
	}
	e.buffer = e.command.appendTo(e.buffer[:0])
	e.command = writeCommand{}
	return e.buffer
}

// EncodeNewSeries is Encode for samples that all have a key. It needs no FindNewSeries.
func (e *WriteEncoder) EncodeNewSeries(samples *Samples) []byte {
	e.ids = sliceutil.Resize(e.ids, len(samples.Hashes))
	indexes := make([]int, len(e.ids))
	for index := range indexes {
		indexes[index], e.ids[index] = index, store.NoSeries
	}
	return e.Encode(samples, indexes)
}

// referToKeys lists each new series once, and turns e.ids into references.
func (e *WriteEncoder) referToKeys(samples *Samples, newSeriesIndexes []int) {
	keyIndexes, references := make(map[serieskey.Hash]uint64, min(len(newSeriesIndexes), 2048)), make([]uint64, len(e.ids))
	for _, index := range newSeriesIndexes {
		if earlier := samples.FindEarlierSample(index); earlier >= 0 && e.ids[earlier] == store.NoSeries {
			references[index] = references[earlier]
			continue
		}
		keyIndex, found := keyIndexes[samples.Hashes[index]]
		if !found {
			keyIndex = uint64(len(e.command.keys))
			keyIndexes[samples.Hashes[index]], e.command.keys = keyIndex, append(e.command.keys, samples.Keys[index])
		}
		references[index] = keyIndex
	}
	if samples.Flags&UsesVersion3 == 0 {
		e.replaceOverflowingIDs(references)
	}
	for index, id := range e.ids {
		if id == store.NoSeries {
			e.ids[index] = references[index]
		} else {
			e.ids[index] = id + uint64(len(e.command.keys))
		}
	}
}

// SampleCount counts the samples of a write that had one outcome.
type SampleCount struct {
	Total      int
	Histograms int // those of Total that are native histograms
	FirstIndex int // the index in Samples of the first one
}

func (c *SampleCount) addSample(index int, isHistogram bool) {
	if c.Total == 0 {
		c.FirstIndex = index
	}
	c.Total++
	if isHistogram {
		c.Histograms++
	}
}

// WriteResult lists the samples of a write that were not saved.
type WriteResult struct {
	Conflict, TooLate SampleCount
	// Retry counts the samples that must be resolved and written again.
	Retry SampleCount
	// Collision counts the samples of a series that has another OTLP instrument, and Ambiguous the deltas
	// that need a topology.ReplicaDeltas or, with FromArchive, the samples that pair.Tracker.ClassifyImportedRun refuses.
	// Both are 0 before topology.ClusterVersion3.
	Collision, Ambiguous SampleCount
	// Refused has, for Samples with UsesVersion3, the ascending indexes of all counted samples but those of Retry.
	Refused []int
	// Outcomes has the outcome of each sample, for SelectPart.
	Outcomes []store.Outcome
	// Deduplicated counts the samples of standby senders.
	Deduplicated int
	// Watermark and Lateness define the window that a too-late sample is outside of.
	Watermark, Lateness int64
}
