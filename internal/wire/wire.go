// Package wire encodes the primitive values of panedb's disk and network
// formats. Integers are varints or little-endian; byte strings have a uvarint
// length prefix.
//
// A Decoder never panics on malformed input. It keeps its first error and
// returns zero values from then on, so a caller checks Err once, at the end.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unsafe"

	"panedb/internal/literalset"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sys/cpu"
)

// ErrMalformed is in the chain of every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Encoder appends values to Bytes. The zero value is ready for use.
type Encoder struct{ Bytes []byte }

// Byte appends one byte.
func (e *Encoder) Byte(value byte) { e.Bytes = append(e.Bytes, value) }

// Bool appends 0 or 1.
func (e *Encoder) Bool(value bool) {
	if value {
		e.Byte(1)
	} else {
		e.Byte(0)
	}
}

// Uvarint appends an unsigned varint.
func (e *Encoder) Uvarint(value uint64) { e.Bytes = binary.AppendUvarint(e.Bytes, value) }

// Varint appends a zigzag varint.
func (e *Encoder) Varint(value int64) { e.Bytes = binary.AppendVarint(e.Bytes, value) }

// Count appends the number of elements that follow.
func (e *Encoder) Count(count int) { e.Uvarint(uint64(count)) }

// Uint32 appends four bytes.
func (e *Encoder) Uint32(value uint32) { e.Bytes = binary.LittleEndian.AppendUint32(e.Bytes, value) }

// Uint64 appends eight bytes.
func (e *Encoder) Uint64(value uint64) { e.Bytes = binary.LittleEndian.AppendUint64(e.Bytes, value) }

// Float64 appends the bits of value.
func (e *Encoder) Float64(value float64) { e.Uint64(math.Float64bits(value)) }

// Float64s appends the bits of each value, with no count.
func (e *Encoder) Float64s(values []float64) {
	if !cpu.IsBigEndian {
		e.Bytes = append(e.Bytes, borrowBytes(values)...)
		return
	}
	for _, value := range values {
		e.Float64(value)
	}
}

// Blob appends a length and the bytes.
func (e *Encoder) Blob(value []byte) {
	e.Count(len(value))
	e.Bytes = append(e.Bytes, value...)
}

// Text appends a length and the string.
func (e *Encoder) Text(value string) {
	e.Count(len(value))
	e.Bytes = append(e.Bytes, value...)
}

// Texts appends a count and each string.
func (e *Encoder) Texts(values []string) {
	e.Count(len(values))
	for _, value := range values {
		e.Text(value)
	}
}

// Labels appends a count and each name and value.
func (e *Encoder) Labels(set labels.Labels) {
	e.Count(set.Len())
	set.Range(func(label labels.Label) {
		e.Text(label.Name)
		e.Text(label.Value)
	})
}

// Matchers appends a count and each type, name and value.
func (e *Encoder) Matchers(matchers []*labels.Matcher) {
	e.Count(len(matchers))
	for _, matcher := range matchers {
		e.Byte(byte(matcher.Type))
		e.Text(matcher.Name)
		e.Text(matcher.Value)
	}
}

// Decoder reads the values that an Encoder wrote.
type Decoder struct {
	// Reads advance offset instead of reslicing data, which would be a GC write barrier.
	data    []byte
	offset  int
	err     error
	builder labels.ScratchBuilder
}

// NewDecoder returns a Decoder over data, which it does not copy.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Finish returns the first error, or an error if unread bytes remain.
func (d *Decoder) Finish() error {
	if len(d.Rest()) > 0 {
		d.Failf("%d trailing bytes", len(d.Rest()))
	}
	return d.err
}

// Rest returns the unread bytes without consuming them.
func (d *Decoder) Rest() []byte { return d.data[d.offset:] }

// Failf records an error unless there is one already, and ends the input.
func (d *Decoder) Failf(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	d.data, d.offset = nil, 0
}

// Version reads one byte and fails unless it is the expected format version.
func (d *Decoder) Version(format string, expected byte) {
	if version := d.Byte(); version != expected {
		d.Failf("%s has format version %d, this release reads version %d", format, version, expected)
	}
}

// Next returns the next size bytes, which alias the input, or nil on error.
func (d *Decoder) Next(size int) []byte {
	if uint(size) > uint(len(d.Rest())) {
		d.Failf("need %d bytes, %d remain", size, len(d.Rest()))
		return nil
	}
	value := d.Rest()[:size:size]
	d.offset += size
	return value
}

// Byte reads one byte.
func (d *Decoder) Byte() byte {
	if data := d.Next(1); data != nil {
		return data[0]
	}
	return 0
}

// Bool reads one byte as a boolean.
func (d *Decoder) Bool() bool { return d.Byte() != 0 }

// Uvarint reads an unsigned varint.
func (d *Decoder) Uvarint() uint64 {
	value, size := binary.Uvarint(d.Rest())
	if size <= 0 {
		d.Failf("truncated or oversized varint")
		return 0
	}
	d.offset += size
	return value
}

// Varint reads a zigzag varint.
func (d *Decoder) Varint() int64 {
	value := d.Uvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// Count reads the number of elements that follow. Each element must take at
// least one byte, so the result is safe to allocate for.
func (d *Decoder) Count() int {
	count := d.Uvarint()
	if count > uint64(len(d.Rest())) {
		d.Failf("count %d exceeds the %d remaining bytes", count, len(d.Rest()))
		return 0
	}
	return int(count)
}

// Uint32 reads four bytes.
func (d *Decoder) Uint32() uint32 {
	if data := d.Next(4); data != nil {
		return binary.LittleEndian.Uint32(data)
	}
	return 0
}

// Uint64 reads eight bytes.
func (d *Decoder) Uint64() uint64 {
	if data := d.Next(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

// Float64 reads eight bytes as a float.
func (d *Decoder) Float64() float64 { return math.Float64frombits(d.Uint64()) }

// Float64s fills values.
func (d *Decoder) Float64s(values []float64) {
	data := d.Next(8 * len(values))
	if !cpu.IsBigEndian {
		copy(borrowBytes(values), data)
		return
	}
	for i := range len(data) / 8 {
		values[i] = math.Float64frombits(binary.LittleEndian.Uint64(data[8*i:]))
	}
}

// Blob reads a length and that many bytes, which alias the input.
func (d *Decoder) Blob() []byte { return d.Next(d.Count()) }

// Text reads a string.
func (d *Decoder) Text() string { return string(d.Blob()) }

// Texts reads a list of strings. An empty list is nil.
func (d *Decoder) Texts() []string {
	var values []string
	for range d.Count() {
		values = append(values, d.Text())
	}
	return values
}

// Labels reads a label set.
func (d *Decoder) Labels() labels.Labels {
	d.builder.Reset()
	for range d.Count() {
		d.builder.Add(BorrowString(d.Blob()), BorrowString(d.Blob()))
	}
	return d.builder.Labels()
}

// Matchers reads and compiles a list of matchers.
func (d *Decoder) Matchers() []*labels.Matcher {
	var matchers []*labels.Matcher
	for range d.Count() {
		matchType, name, value := labels.MatchType(d.Byte()), d.Text(), d.Text()
		if matchType > labels.MatchNotRegexp {
			d.Failf("matcher type %d", int(matchType))
			return nil
		}
		matcher, err := literalset.NewMatcher(matchType, name, value)
		if err != nil {
			d.Failf("matcher on %q: %v", name, err)
			return nil
		}
		matchers = append(matchers, matcher)
	}
	return matchers
}

// borrowBytes returns the memory of values.
func borrowBytes(values []float64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 8*len(values))
}

// BorrowString returns data as a string without copying. The string is valid
// only while data is unchanged.
func BorrowString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// WideUint32 extends a field of Uint32 that never held escape. It appends a value of
// over 32 bits, and escape itself, as escape and a Uvarint.
func (e *Encoder) WideUint32(value uint64, escape uint32) {
	if value>>32 == 0 && uint32(value) != escape {
		e.Uint32(uint32(value))
		return
	}
	e.Uint32(escape)
	e.Uvarint(value)
}

// WideUint32 reads what Encoder.WideUint32 wrote.
func (d *Decoder) WideUint32(escape uint32) uint64 {
	if value := d.Uint32(); value != escape {
		return uint64(value)
	}
	return d.Uvarint()
}
