package remotewrite

import (
	"bytes"
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/ingest/batch"
	"panedb/internal/serieskey"
)

// labelWindow is long enough for any offset that a label's one-byte lengths give,
// so indexing it needs no bounds check.
type labelWindow [windowBytes]byte

const windowBytes = 4 + math.MaxUint8 + 2

// isShortLabel reports whether w starts with a canonical label that is under 128 bytes.
func (w *labelWindow) isShortLabel() bool {
	nameLength := int(w[3])
	valueLength := int(w[1]) - 4 - nameLength
	return binary.LittleEndian.Uint32(w[:])&shortLabelMask == shortLabelHeader && valueLength > 0 &&
		w[4+nameLength] == serieskey.ValueTag && int(w[5+nameLength]) == valueLength
}

func (w *labelWindow) getNamePrefix() uint64 {
	return binary.BigEndian.Uint64(w[4:]) & namePrefixMasks[w[3]]
}

// namePrefixMasks keeps the first min(index, 8) bytes of a big-endian number.
var namePrefixMasks = func() (masks [math.MaxUint8 + 1]uint64) {
	for length := range masks {
		masks[length] = ^(math.MaxUint64 >> (8 * uint(length)))
	}
	return masks
}()

// keyScanner finds the series key at the start of a TimeSeries message.
type keyScanner struct {
	partitionLabel  string
	partitionPrefix uint64
	output          *batch.Batch
	// firstReplica is the offset of the first replica label in the last key, or -1.
	firstReplica int
}

func newKeyScanner(output *batch.Batch) keyScanner {
	return keyScanner{partitionLabel: output.PartitionLabel(), partitionPrefix: batch.GetNamePrefix(output.PartitionLabel()), output: output}
}

// scanKey returns the length of the longest prefix of message that is a series
// key, and the value of the partition label in that prefix. It may read, but
// ignores, the capacity of message beyond its length.
func (s *keyScanner) scanKey(message []byte) (keyLength int, instance []byte) {
	var previousName []byte
	s.firstReplica = -1
	for previousPrefix := uint64(0); ; previousPrefix = batch.GetNamePrefix(previousName) {
		end, lastStart, candidateStart := s.skipPlainLabels(message, keyLength, previousPrefix)
		if candidateStart >= 0 {
			if name, value := splitShortLabel(message[candidateStart:]); string(name) == s.partitionLabel {
				instance = value
			}
		}
		if end == len(message) || message[end] != serieskey.LabelTag {
			return end, instance
		}
		if end > keyLength {
			previousName, _ = splitShortLabel(message[lastStart:])
		}
		name, value, next := splitCanonicalLabel(message, end)
		if len(value) == 0 || bytes.Compare(name, previousName) <= 0 {
			return end, instance
		}
		if string(name) == s.partitionLabel {
			instance = value
		}
		if s.firstReplica < 0 && s.output.IsReplicaLabel(name) {
			s.firstReplica = end
		}
		previousName, keyLength = name, next
	}
}

// skipPlainLabels is the inner loop of scanKey, and makes no calls. From
// message[start], it skips the canonical labels that are under 128 bytes and whose
// order shows in the first 8 bytes of their names. It stops before a possible replica
// label. It returns where it stopped, the start of the last label skipped, and that of
// the label with s.partitionPrefix or -1.
func (s *keyScanner) skipPlainLabels(message []byte, start int, previousPrefix uint64) (end, lastStart, soughtStart int) {
	limit := min(len(message), cap(message)-windowBytes)
	soughtStart = -1
	for start < limit {
		window := (*labelWindow)(message[start : start+windowBytes : start+windowBytes])
		prefix, next := window.getNamePrefix(), start+2+int(window[1])
		if !window.isShortLabel() || next > len(message) || prefix <= previousPrefix || s.output.MayBeReplicaLabel(prefix) {
			break
		}
		if prefix == s.partitionPrefix {
			soughtStart = start
		}
		previousPrefix, lastStart, start = prefix, start, next
	}
	return start, lastStart, soughtStart
}

// splitShortLabel reads a label that skipPlainLabels has skipped.
func splitShortLabel(label []byte) (name, value []byte) {
	nameEnd := 4 + int(label[3])
	return label[4:nameEnd], label[nameEnd+2 : 2+int(label[1])]
}

// splitCanonicalLabel reads the label at message[start]. It returns empty
// results unless the label has its canonical encoding.
func splitCanonicalLabel(message []byte, start int) (name, value []byte, end int) {
	name, value, rest, ok := serieskey.Next(message[start:])
	end = start + 1 + protowire.SizeBytes(2+protowire.SizeBytes(len(name))+protowire.SizeBytes(len(value)))
	if !ok || end != len(message)-len(rest) {
		return nil, nil, 0
	}
	return name, value, end
}
