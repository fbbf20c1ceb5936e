// Package labelset stores many label sets compactly, in memory that the garbage collector does not scan.
//
// A List numbers label sets. A private one holds their bytes. A shared one holds, for each label, a
// reference to the process's pool, which has each pair of a name and a value once: about 3 bytes in
// place of 25. Compact drops the pairs that no List uses any more.
//
// Nothing is ever overwritten or freed explicitly. A View, a Set and the strings read from it
// stay valid for as long as they are reachable, whatever happens to their List.
package labelset

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/wire"
)

// This fails to compile unless labels.Labels has the size of one string.
var _ = [1]bool{}[unsafe.Sizeof(labels.Labels{})-unsafe.Sizeof("")]

// Set is a label set in one of two forms. The zero value is the empty set.
//
//	plain  = pair*                                     (the memory of labels.Labels)
//	pooled = ( uvarint(reference to pairs) | uvarint(noReference) pair )*
//	pair   = size name size value
//	size   = 1 byte below 255 | 255 and 3 bytes, little-endian
type Set struct {
	record string
	// pairs is nil in the plain form.
	pairs *pairTable
}

// FromLabels returns a Set that aliases set.
func FromLabels(set labels.Labels) Set { return Set{record: *(*string)(unsafe.Pointer(&set))} }

// FromBytes returns a Set that aliases a plain form, which must be valid.
func FromBytes(plain []byte) Set { return Set{record: wire.BorrowString(plain)} }

func convertToLabels(plain string) labels.Labels { return *(*labels.Labels)(unsafe.Pointer(&plain)) }

// LocateText returns the bounds of the name or value whose size is at offset.
func LocateText(data string, offset int) (start, end int) {
	if size := int(data[offset]); size < 255 || offset+4 > len(data) {
		return offset + 1, offset + 1 + size
	}
	return offset + 4, offset + 4 + (int(data[offset+1]) | int(data[offset+2])<<8 | int(data[offset+3])<<16)
}

// getFirstPair returns the pair that data begins with.
func getFirstPair(data string) string {
	_, nameEnd := LocateText(data, 0)
	_, valueEnd := LocateText(data, nameEnd)
	return data[:valueEnd]
}

func splitPair(pair string) (name, value string) {
	nameStart, nameEnd := LocateText(pair, 0)
	valueStart, _ := LocateText(pair, nameEnd)
	return pair[nameStart:nameEnd], pair[valueStart:]
}

func cutUvarint(data string) (value uint32, rest string) {
	for i := 0; ; i++ {
		if value |= uint32(data[i]&0x7f) << (7 * i); data[i] < 0x80 {
			return value, data[i+1:]
		}
	}
}

// takePair removes the first pair of a Set that is not empty.
func (s *Set) takePair() (pair string) {
	if reference := s.takeReference(); reference != noReference {
		return s.pairs.getPair(reference)
	}
	pair = getFirstPair(s.record)
	s.record = s.record[len(pair):]
	return pair
}

// takeReference returns noReference if the record continues with a pair.
func (s *Set) takeReference() (reference uint32) {
	if s.pairs != nil {
		reference, s.record = cutUvarint(s.record)
	}
	return reference
}

// MeasurePlainBytes returns the size of the plain form.
func (s Set) MeasurePlainBytes() (size int) {
	if s.pairs == nil {
		return len(s.record)
	}
	for s.record != "" {
		size += len(s.takePair())
	}
	return size
}

// AppendPlain appends the plain form.
func (s Set) AppendPlain(buffer []byte) []byte {
	if s.pairs == nil {
		return append(buffer, s.record...)
	}
	for s.record != "" {
		buffer = append(buffer, s.takePair()...)
	}
	return buffer
}

// GetLabels allocates only for the pooled form. An Expander is cheaper for many sets.
func (s Set) GetLabels() labels.Labels {
	if s.pairs == nil {
		return convertToLabels(s.record)
	}
	return convertToLabels(wire.BorrowString(s.AppendPlain(make([]byte, 0, s.MeasurePlainBytes()))))
}

// ReadLabels overwrites buffer with the labels, in order.
func (s Set) ReadLabels(buffer []labels.Label) []labels.Label {
	buffer = buffer[:0]
	for s.record != "" {
		name, value := splitPair(s.takePair())
		buffer = append(buffer, labels.Label{Name: name, Value: value})
	}
	return buffer
}

// GetValue returns the value of the label with a name, or "".
func (s Set) GetValue(name string) string {
	for s.record != "" {
		if pairName, value := splitPair(s.takePair()); pairName == name {
			return value
		}
	}
	return ""
}

// SelectLabels returns the labels whose names isKept accepts. The result aliases *buffer, which it overwrites.
func (s Set) SelectLabels(buffer *[]byte, isKept func(name string) bool) Set {
	*buffer = (*buffer)[:0]
	for s.record != "" {
		record := s.record
		if name, _ := splitPair(s.takePair()); isKept(name) {
			*buffer = append(*buffer, record[:len(record)-len(s.record)]...)
		}
	}
	return Set{wire.BorrowString(*buffer), s.pairs}
}

// Compare orders sets as labels.Compare does.
func Compare(a, b Set) int {
	for a.record != "" && b.record != "" {
		if left, right := a.takePair(), b.takePair(); left != right {
			leftName, leftValue := splitPair(left)
			rightName, rightValue := splitPair(right)
			return cmp.Or(strings.Compare(leftName, rightName), strings.Compare(leftValue, rightValue))
		}
	}
	return cmp.Compare(len(a.record), len(b.record))
}

// Encode appends the plain form.
//
//	labels = uvarint(bytes) plain
func (s Set) Encode(encoder *wire.Encoder) {
	if s.pairs == nil {
		encoder.Text(s.record)
		return
	}
	// Moving the bytes is cheaper than a measurement.
	var size [binary.MaxVarintLen64]byte
	start, extended := len(encoder.Bytes), s.AppendPlain(encoder.Bytes)
	encoder.Bytes = slices.Insert(extended, start, binary.AppendUvarint(size[:0], uint64(len(extended)-start))...)
}

// Decode reads what Set.Encode wrote. The result aliases the decoder's input.
func Decode(decoder *wire.Decoder) Set {
	set, offset, textCount := FromBytes(decoder.Blob()), 0, 0
	for ; offset < len(set.record); textCount++ {
		_, offset = LocateText(set.record, offset)
	}
	if offset != len(set.record) || textCount%2 != 0 {
		decoder.Failf("a label set of %d bytes has %d texts that end at byte %d", len(set.record), textCount, offset)
		return Set{}
	}
	return set
}

// Expander is Set.GetLabels with one allocation for several sets. The zero value is ready for use.
type Expander struct{ chunk, plain []byte }

// Expand returns the labels of s.
func (e *Expander) Expand(s Set) labels.Labels {
	if s.pairs == nil {
		return convertToLabels(s.record)
	}
	if e.plain = s.AppendPlain(e.plain[:0]); len(e.plain) > cap(e.chunk)-len(e.chunk) {
		e.chunk = make([]byte, 0, max(len(e.plain), min(2*cap(e.chunk), 1<<recordChunkShift)))
	}
	e.chunk = append(e.chunk, e.plain...)
	return convertToLabels(wire.BorrowString(e.chunk[len(e.chunk)-len(e.plain):]))
}
