package partition

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The log holds commands in this format. Unmarked integers are uvarints.
//
//	command    = version:byte kind:byte fields             see kind.go
//	barrier    = epochNumber retentionCutoff:varint request [faultEnd:varint]     see watermark.Request
//	metadata   = count (family type help unit)*            each a length and bytes
//	write      = flags:byte keys sampleCount values timestamps references histograms [deltas]
//	senderWrite = write senders
//	write3     = flags:byte options:byte keys sampleCount values timestamps references histograms
//	             [deltas] [instruments] [senders] [mergeTags]     see writeOptions
//	deletion   = count matchers* minTime:varint maxTime:varint
//	senders    = (delta:varint runLength)*                 equal sender IDs
//	deltas     = (delta:varint runLength)*                 equal DeltaTags, if flags has holdsDeltas
//	instruments = (delta:varint runLength)*                equal fingerprints
//	mergeTags  = (delta:varint runLength)*                 equal MergeTags
//	keys       = length s2(keyCount (length key)*)         length 0 if there are none
//	values     = (lengths:byte bytes bytes)*               two values, see appendValues
//	timestamps = (delta:varint runLength)*                 equal timestamps
//	references = (delta:varint runLength)*                 consecutive references
//	histograms = count (sampleIndex histogram)*
//
// A reference below keyCount is an index into the keys. Any other reference is
// keyCount plus a series ID. The write-ahead log checksums the entry.
const commandVersion = 1

// commandHeaderLength covers the version and the kind.
const commandHeaderLength = 2

func appendCommandHeader(buffer []byte, kind byte) *wire.Encoder {
	return &wire.Encoder{Bytes: append(buffer, commandVersion, kind)}
}

func decodeCommandHeader(decoder *wire.Decoder) (kind byte) {
	decoder.Version("the command", commandVersion)
	return decoder.Byte()
}

// UsesVersion3 is the flag of Samples that are encoded in the formats of topology.ClusterVersion3.
const UsesVersion3 store.Flags = 1 << 4

// writeOptions follow flags that have UsesVersion3. The bits from replicaDeltasShift on are a topology.ReplicaDeltas.
type writeOptions byte

const (
	holdsSenders writeOptions = 1 << iota
	holdsInstruments
	holdsRestoredSenders
	allowsInterleaving // from topology.ClusterVersion6 on
	holdsMergeTags     // likewise
	mergesStreams      // from topology.ClusterVersion7 on; see splitSharedBit
	replicaDeltasShift = 6
)

func newWriteOptions(senders []SenderID, instruments []uint64, mergeTags []MergeTag, replicaDeltas topology.ReplicaDeltas, isRestore, mayInterleave, isMerging bool) writeOptions {
	options := writeOptions(replicaDeltas) << replicaDeltasShift
	if len(senders) > 0 {
		options |= holdsSenders
	}
	if len(instruments) > 0 {
		options |= holdsInstruments
	}
	if len(mergeTags) > 0 {
		options |= holdsMergeTags
	}
	if isRestore {
		options |= holdsRestoredSenders
	}
	if mayInterleave {
		options |= allowsInterleaving
	}
	if isMerging {
		options |= mergesStreams
	}
	return options
}

// splitSharedBit returns the meaning of mergesStreams. A write with FromArchive has no streams, so there it is Samples.HasWholeRuns.
func (o writeOptions) splitSharedBit(flags store.Flags) (isMerging, hasWholeRuns bool) {
	return o&mergesStreams != 0 && flags&FromArchive == 0, o&mergesStreams != 0 && flags&FromArchive != 0
}

func (o writeOptions) getReplicaDeltas() topology.ReplicaDeltas {
	return topology.ReplicaDeltas(o >> replicaDeltasShift)
}

// writeCommand is the content of a write. Its slices are reused.
type writeCommand struct {
	kind  byte // set by decode
	flags store.Flags
	keys  [][]byte
	// references, timestamps and values are parallel. histograms is empty or
	// parallel to them, with nil for a float sample.
	references    []store.SeriesID
	timestamps    []int64
	values        []float64
	histograms    []*histogram.FloatHistogram
	senders       []SenderID // empty or parallel too
	deltas        []DeltaTag // likewise
	instruments   []uint64   // likewise
	mergeTags     []MergeTag // likewise
	replicaDeltas topology.ReplicaDeltas
	isRestore     bool
	mayInterleave bool
	mergesStreams bool
	hasWholeRuns  bool
	// isElected is set for the due samples of an election. No log has it.
	isElected bool
}

func (w *writeCommand) appendTo(buffer []byte) []byte {
	kind := kindWrite
	if w.flags&UsesVersion3 != 0 {
		kind = kindWrite3
	} else if len(w.senders) > 0 {
		kind = kindSenderWrite
	}
	encoder := appendCommandHeader(buffer, kind)
	encoder.Byte(byte(addDeltaFlag(w.flags, w.deltas)))
	if kind == kindWrite3 {
		encoder.Byte(byte(newWriteOptions(w.senders, w.instruments, w.mergeTags, w.replicaDeltas, w.isRestore, w.mayInterleave, w.mergesStreams || w.hasWholeRuns)))
	}
	encodeKeys(encoder, w.keys)
	encoder.Count(len(w.values))
	encoder.Bytes = appendValues(encoder.Bytes, w.values)
	encodeRuns(encoder, w.timestamps, 0)
	encodeRuns(encoder, w.references, 1)
	EncodeHistograms(encoder, w.histograms)
	encodeRuns(encoder, w.deltas, 0)
	encodeRuns(encoder, w.instruments, 0)
	encodeRuns(encoder, w.senders, 0)
	encodeRuns(encoder, w.mergeTags, 0)
	return encoder.Bytes
}

// reset empties w and keeps the capacity of its columns.
func (w *writeCommand) reset() {
	*w = writeCommand{
		references: w.references[:0], timestamps: w.timestamps[:0], values: w.values[:0],
		senders: w.senders[:0], deltas: w.deltas[:0], instruments: w.instruments[:0], mergeTags: w.mergeTags[:0],
	}
}

// decode reads the fields after the header. It appends the samples, and replaces the other fields.
func (w *writeCommand) decode(decoder *wire.Decoder, kind byte) {
	w.kind, w.flags = kind, store.Flags(decoder.Byte())
	var options writeOptions
	if kind == kindWrite3 {
		options = writeOptions(decoder.Byte())
	} else if kind != kindWrite {
		options = holdsSenders
	}
	if (kind == kindWrite3) != (w.flags&UsesVersion3 != 0) {
		decoder.Failf("flags %#x in a write of kind %d", w.flags, kind)
	}
	w.replicaDeltas, w.isRestore, w.keys = options.getReplicaDeltas(), options&holdsRestoredSenders != 0, decodeKeys(decoder)
	w.mayInterleave = options&allowsInterleaving != 0
	w.mergesStreams, w.hasWholeRuns = options.splitSharedBit(w.flags)
	start, count := len(w.values), decodeValueCount(decoder)
	w.values = slices.Grow(w.values, count)[:start+count]
	w.timestamps = slices.Grow(w.timestamps, count)[:start+count]
	w.references = slices.Grow(w.references, count)[:start+count]
	decodeValues(decoder, w.values[start:])
	decodeRuns(decoder, w.timestamps[start:], 0)
	decodeRuns(decoder, w.references[start:], 1)
	if added := DecodeHistograms(decoder, count); len(added)+len(w.histograms) > 0 {
		w.histograms = append(w.histograms, make([]*histogram.FloatHistogram, start+count-len(w.histograms))...)
		copy(w.histograms[start:], added)
	}
	w.deltas = appendOptionalRuns(decoder, w.deltas, count, w.flags&holdsDeltas != 0)
	w.instruments = appendOptionalRuns(decoder, w.instruments, count, options&holdsInstruments != 0)
	w.senders = appendOptionalRuns(decoder, w.senders, count, options&holdsSenders != 0)
	w.mergeTags = appendOptionalRuns(decoder, w.mergeTags, count, options&holdsMergeTags != 0)
}

// appendOptionalRuns appends to column the count numbers that follow, if isPresent.
func appendOptionalRuns[T ~uint64 | uint32](decoder *wire.Decoder, column []T, count int, isPresent bool) []T {
	if !isPresent {
		return column
	}
	start := len(column)
	column = slices.Grow(column, count)[:start+count]
	decodeRuns(decoder, column[start:], 0)
	return column
}

// encodeRuns appends numbers as runs in which each one is the previous plus step.
func encodeRuns[T int64 | ~uint64 | uint32 | store.Outcome](encoder *wire.Encoder, numbers []T, step T) {
	var previous T
	buffer := encoder.Bytes
	for start := 0; start < len(numbers); {
		end := start + 1
		for end < len(numbers) && numbers[end] == numbers[end-1]+step {
			end++
		}
		delta := int64(numbers[start]) - int64(previous)
		if zigzag := uint64(delta<<1 ^ delta>>63); zigzag|uint64(end-start) < 0x80 {
			buffer = append(buffer, byte(zigzag), byte(end-start))
		} else {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, zigzag), uint64(end-start))
		}
		previous, start = numbers[end-1], end
	}
	encoder.Bytes = buffer
}

// shortRunLength numbers are written for every short run, so that its length decides no branch.
const shortRunLength = 4

// decodeShortRuns is the inner loop of decodeRuns, and makes no calls. It decodes the leading runs of data that take two
// bytes and have at most shortRunLength numbers. It returns the bytes and the numbers that they cover, and the last number.
func decodeShortRuns[T int64 | ~uint64 | uint32 | store.Outcome](data []byte, numbers []T, previous, step T) (size, count int, last T) {
	for size+2 <= len(data) && count+shortRunLength <= len(numbers) {
		zigzag, length := uint64(data[size]), int(data[size+1])
		if zigzag >= 0x80 || uint(length-1) >= shortRunLength {
			break
		}
		first, run := previous+T(zigzag>>1^-(zigzag&1)), (*[shortRunLength]T)(numbers[count:count+shortRunLength:len(numbers)])
		run[0], run[1], run[2], run[3] = first, first+step, first+2*step, first+3*step
		size, count, previous = size+2, count+length, first+T(length-1)*step
	}
	return size, count, previous
}

// decodeRuns fills numbers.
func decodeRuns[T int64 | ~uint64 | uint32 | store.Outcome](decoder *wire.Decoder, numbers []T, step T) {
	var previous T
	for {
		var size, count int
		size, count, previous = decodeShortRuns(decoder.Rest(), numbers, previous, step)
		if decoder.Next(size); count == len(numbers) {
			return
		}
		numbers = numbers[count:]
		zigzag, length := decoder.Uvarint(), decoder.Uvarint()
		if length == 0 || length > uint64(len(numbers)) {
			decoder.Failf("run length %d with %d samples remaining", length, len(numbers))
			return
		}
		next := previous + T(zigzag>>1^-(zigzag&1))
		for index := range numbers[:length] {
			numbers[index] = next
			next += step
		}
		previous, numbers = next-step, numbers[length:]
	}
}

// appendValues appends each value in big-endian order without its trailing
// zero bytes, of which small integers have many. One byte holds the lengths of
// two values, the first in its low half. An odd count is padded with a 0.
func appendValues(buffer []byte, values []float64) []byte {
	offset := len(buffer)
	buffer = slices.Grow(buffer, (len(values)+1)/2*maxPairBytes)
	buffer = buffer[:cap(buffer)]
	for index := 0; index < len(values); index += 2 {
		first, second := math.Float64bits(values[index]), uint64(0)
		if index+1 < len(values) {
			second = math.Float64bits(values[index+1])
		}
		firstLength, secondLength := 8-bits.TrailingZeros64(first)/8, 8-bits.TrailingZeros64(second)/8
		buffer[offset] = byte(firstLength | secondLength<<4)
		binary.BigEndian.PutUint64(buffer[offset+1:], first)
		binary.BigEndian.PutUint64(buffer[offset+1+firstLength:], second)
		offset += 1 + firstLength + secondLength
	}
	return buffer[:offset]
}

// decodeValueCount reads the number of values that follow, and checks that it
// is safe to allocate for.
func decodeValueCount(decoder *wire.Decoder) int {
	count := decoder.Uvarint()
	if count > 2*uint64(len(decoder.Rest())) {
		decoder.Failf("%d values do not fit in %d bytes", count, len(decoder.Rest()))
		return 0
	}
	return int(count)
}

// decodeValues fills values.
func decodeValues(decoder *wire.Decoder, values []float64) {
	data, offset := decoder.Rest(), 0
	var padded [maxPairBytes]byte
	for index := 0; index < len(values); index += 2 {
		pair := &padded
		if offset+len(padded) <= len(data) {
			pair = (*[maxPairBytes]byte)(data[offset : offset+len(padded) : len(data)])
		} else {
			copy(padded[:], data[min(offset, len(data)):])
		}
		firstLength, secondLength := int(pair[0]&15), int(pair[0]>>4)
		if firstLength > 8 || secondLength > 8 {
			decoder.Failf("value lengths %d and %d", firstLength, secondLength)
			return
		}
		values[index] = math.Float64frombits(binary.BigEndian.Uint64(pair[1:9]) & valueMasks[firstLength])
		if index+1 < len(values) {
			values[index+1] = math.Float64frombits(binary.BigEndian.Uint64(pair[1+firstLength:9+firstLength]) & valueMasks[secondLength])
		}
		offset += 1 + firstLength + secondLength
	}
	decoder.Next(offset)
}

// maxPairBytes is the size of two values without trailing zeros, and of their lengths.
const maxPairBytes = 17

// valueMasks keeps the first index bytes of a big-endian number.
var valueMasks = func() (masks [9]uint64) {
	for length := range masks {
		masks[length] = ^(math.MaxUint64 >> (8 * uint(length)))
	}
	return masks
}()
