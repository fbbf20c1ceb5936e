package remotewrite

import (
	"bytes"
	"encoding/binary"
	"math"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/ingest/batch"
	"panedb/internal/serieskey"
)

// labelWindow is long enough for any offset that a label's one-byte lengths give,
// so indexing it needs no bounds check.
type labelWindow [windowBytes]byte

const windowBytes = 5 + math.MaxUint8 + 4

// The first five bytes of a label of 128 bytes to 16 KiB, as a little-endian number, are its
// tag, two bytes of its size, the tag of its name and the length of its name.
const (
	longLabelMask   = 0x80_ff_80_80_ff
	longLabelHeader = serieskey.NameTag<<24 | 0x80<<8 | serieskey.LabelTag
)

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
	// replicaLengths has bit n%64 set if a replica label has a name of n bytes.
	replicaLengths uint64
	output         *batch.Batch
	// replicas spans the replica labels of the last key, from its start. It is empty if there are none.
	replicas batch.Span
}

func newKeyScanner(output *batch.Batch) keyScanner {
	s := keyScanner{partitionLabel: output.PartitionLabel(), partitionPrefix: batch.GetNamePrefix(output.PartitionLabel()), output: output}
	for _, name := range output.GetReplicaLabels() {
		s.replicaLengths |= 1 << (len(name) % 64)
	}
	return s
}

// scanKey returns the length of the longest prefix of message that is a series
// key, and the value of the partition label in that prefix. It may read, but
// ignores, the capacity of message beyond its length.
func (s *keyScanner) scanKey(message []byte) (keyLength int, instance []byte) {
	var previousName []byte
	s.replicas = batch.Span{}
	for previousPrefix := uint64(0); ; previousPrefix = batch.GetNamePrefix(previousName) {
		end, lastStart, candidateStart := s.skipPlainLabels(message, keyLength, previousPrefix)
		if end > len(message) {
			return 0, nil // The last label is truncated.
		}
		if candidateStart >= 0 {
			if name, value := splitPlainLabel(message[candidateStart:]); string(name) == s.partitionLabel {
				instance = value
			}
		}
		if end == len(message) || message[end] != serieskey.LabelTag {
			return end, instance
		}
		if end > keyLength {
			previousName, _ = splitPlainLabel(message[lastStart:])
		}
		name, value, next := splitCanonicalLabel(message, end)
		if len(value) == 0 || bytes.Compare(name, previousName) <= 0 {
			return end, instance
		}
		if string(name) == s.partitionLabel {
			instance = value
		}
		if s.output.IsReplicaLabel(name) {
			if s.replicas.Length == 0 {
				s.replicas.Offset = uint32(end)
			}
			s.replicas.Length = uint32(next) - s.replicas.Offset
		}
		previousName, keyLength = name, next
	}
}

// skipPlainLabels is the inner loop of scanKey, and makes no calls. From message[start], it skips the
// canonical labels of under 16 KiB whose names are under 128 bytes, and whose order shows in the first 8 bytes of
// those. It stops before a possible replica label. It returns where it stopped, which can be past the
// end of message, the start of the last label skipped, and that of the label with s.partitionPrefix or -1.
func (s *keyScanner) skipPlainLabels(message []byte, start int, previousPrefix uint64) (end, lastStart, soughtStart int) {
	base, limit := unsafe.Pointer(unsafe.SliceData(message)), min(len(message), cap(message)-windowBytes)
	soughtStart = -1
	for start < limit {
		w := (*labelWindow)(unsafe.Add(base, start))
		var prefix uint64
		var nameLength, size int
		if header := binary.LittleEndian.Uint64(w[:]); header&shortLabelMask == shortLabelHeader {
			nameLength, size = int(uint32(header)>>24), int(byte(header>>8))
			if valueLength := size - 4 - nameLength; valueLength <= 0 || int(binary.LittleEndian.Uint16(w[4+nameLength:])) != valueLength<<8+serieskey.ValueTag {
				break
			}
			prefix, size = binary.BigEndian.Uint64(w[4:]), size+2
		} else {
			nameLength, size = int(byte(header>>32)), int(header>>8&0x7f|header>>9&0x3f80)
			valueLength, valueHeader := size-4-nameLength, int(binary.LittleEndian.Uint32(w[5+nameLength:]))
			if header&longLabelMask != longLabelHeader || size < 0x80 || valueLength <= 0 {
				break
			}
			if valueLength >= 0x80 { // Its length takes a second byte.
				if valueLength--; valueLength < 0x80 || valueHeader&0xffffff != valueLength>>7<<16|(valueLength&0x7f|0x80)<<8|serieskey.ValueTag {
					break
				}
			} else if valueHeader&0xffff != valueLength<<8|serieskey.ValueTag {
				break
			}
			prefix, size = binary.BigEndian.Uint64(w[5:]), size+3
		}
		if prefix &= namePrefixMasks[nameLength]; prefix <= previousPrefix || s.replicaLengths>>(nameLength&63)&1 != 0 && s.output.MayBeReplicaLabel(prefix) {
			break
		}
		if prefix == s.partitionPrefix {
			soughtStart = start
		}
		previousPrefix, lastStart, start = prefix, start, start+size
	}
	return start, lastStart, soughtStart
}

// splitPlainLabel reads a label that skipPlainLabels has skipped.
func splitPlainLabel(label []byte) (name, value []byte) {
	if label[1] >= 0x80 {
		name, value, _, _ = serieskey.Next(label)
		return name, value
	}
	nameEnd := 4 + int(label[3])
	return label[4:nameEnd], label[nameEnd+2 : 2+int(label[1])]
}

// splitCanonicalLabel reads the label at message[start]. It returns empty
// results unless the label has its canonical encoding.
func splitCanonicalLabel(message []byte, start int) (name, value []byte, end int) {
	if label := message[start:]; cap(label) >= windowBytes {
		if w := (*labelWindow)(label[:windowBytes]); w.isShortLabel() && 2+int(w[1]) <= len(label) {
			name, value = splitPlainLabel(label)
			return name, value, start + 2 + int(w[1])
		}
	}
	name, value, rest, ok := serieskey.Next(message[start:])
	end = start + 1 + protowire.SizeBytes(2+protowire.SizeBytes(len(name))+protowire.SizeBytes(len(value)))
	if !ok || end != len(message)-len(rest) {
		return nil, nil, 0
	}
	return name, value, end
}
