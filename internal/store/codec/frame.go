// Package codec compresses sequences of timestamps and sample values losslessly.
//
// A sequence is a concatenation of independent frames of MaxFrameLength elements,
// except the last, so that a reader skips the frames outside its range. The caller
// stores the length of the sequence.
//
//	numeric frame: | packing code u8 | sizes u8 | scale u8? | shift u8? | first | base | delta? |
//	               | packed residuals | patches? | exceptions? |
//	opaque frame:  | 255 | size uvarint | caller's bytes |
//
//	sizes:      bits 0-2 size code of first, 3-5 that of base and delta, 6 has scale, 7 has shift
//	scale:      bits 0-4 scale, 5 has patches, 6 has exceptions
//	patches:    | (count - 1) * 8 + size code, u8 | (index u8, residual) ... |
//	exceptions: | count u8 | (index u8, bits u64) ... |
//
// first, base, delta and the residual of a patch are zigzag integers of 0 to 6 bytes, or
// of 8 for the size code 7.
//
// A float is mapped to an integer: value * 10^scale if dividing gives back the same
// bits, else its bit pattern (scale 31). Floats that do not fit the scale of their
// frame are exceptions. A frame with a NaN always has the exceptions flag.
//
// An integer is first + offset << shift. The offsets are differenced order (0 to 2) times,
// and each difference is stored as a residual above base, in width bits. For order 1 the
// first offset is 0, and for order 2 the second is delta. Outliers, such as a counter
// reset, are patches. packingCode gives order and width.
//
// The file that holds the frames carries the version and the checksum. Decoders
// return ErrMalformed for invalid input and never read outside it.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// MaxFrameLength is the largest number of elements in a frame.
const MaxFrameLength = 128

// ErrMalformed reports an invalid frame.
var ErrMalformed = errors.New("malformed frame")

// Version identifies a frame format.
type Version uint8

const (
	// Version1 is described in frame_v1.go. It is only read.
	Version1 Version = 1
	// CurrentVersion is the format that Encoder writes.
	CurrentVersion Version = 2
)

const (
	opaqueCode = 255

	flagScale = 1 << 6
	flagShift = 1 << 7

	scaleMask      = 31
	flagPatches    = 1 << 5
	flagExceptions = 1 << 6

	// scaleBits marks a frame whose integers are float bit patterns.
	scaleBits     = 31
	maxPatchCount = 32
	exceptionSize = 9

	// maxLoadWidth is the widest residual that one unaligned 8-byte load covers.
	// Wider residuals are stored in 64 bits. maxNarrowWidth is the same for 4 bytes.
	maxLoadWidth   = 56
	maxNarrowWidth = 25
)

var powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// packingCode numbers, for each order, first the narrow widths and then all widths. A narrow
// frame has no patches, its offsets fit an int32, and its integers are exact as a float64.
type packingCode uint8

const (
	narrowCodeCount  = maxNarrowWidth + 1
	codesPerOrder    = narrowCodeCount + maxLoadWidth + 2
	packingCodeCount = 3 * codesPerOrder
)

func newPackingCode(order, width int, isNarrow bool) packingCode {
	if !isNarrow {
		width = narrowCodeCount + min(width, maxLoadWidth+1)
	}
	return packingCode(order*codesPerOrder + width)
}

func (c packingCode) splitFields() (order, width int, isNarrow bool) {
	order, width = int(c/codesPerOrder), int(c%codesPerOrder)
	switch {
	case width < narrowCodeCount:
		return order, width, true
	case width == codesPerOrder-1:
		return order, 64, false
	}
	return order, width - narrowCodeCount, false
}

// getFieldSize returns the bytes of the size code in the low 3 bits of code.
func getFieldSize(code byte) int { return int(code&7 + (code&7+1)>>3) }

// getSizeCode returns the smallest size code that holds the bits of field.
func getSizeCode(field uint64) byte { return byte(min((bits.Len64(field)+7)>>3, 7)) }

func encodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }
func decodeZigzag(field uint64) int64 { return int64(field>>1) ^ -int64(field&1) }

// Frame is one parsed frame of a sequence.
type Frame struct {
	// Count is the number of elements.
	Count int
	// IsOpaque is true if AppendOpaque wrote the frame.
	IsOpaque bool
	// Payload holds the caller's bytes, or the packed residuals. Decoders may load, but
	// do not use, bytes up to its capacity.
	Payload []byte

	order, width, shift, scale int
	// For order 0 the integers are base + residual << shift. Otherwise those are their
	// differences, and first and delta start the running sums.
	first, delta, base  int64
	patches, exceptions []byte
	// patchSize is the size of the residual of a patch, or varintSize.
	patchSize int
}

// varintSize stands for the size of a field that is a varint.
const varintSize = -1

// fieldReader reads data from position on. A read past the end gives zero values,
// and leaves position above len(data).
type fieldReader struct {
	data     []byte
	position int
}

func (r *fieldReader) readByte() byte {
	r.position++
	if r.position > len(r.data) {
		return 0
	}
	return r.data[r.position-1]
}

func (r *fieldReader) readBytes(size int) []byte {
	r.position += size
	if r.position > len(r.data) {
		return nil
	}
	return r.data[r.position-size : r.position]
}

func (r *fieldReader) readUnsigned(size int) uint64 {
	if size != varintSize && r.position+8 <= len(r.data) {
		r.position += size
		return binary.LittleEndian.Uint64(r.data[r.position-size:]) & (1<<uint(8*size) - 1)
	}
	if size != varintSize {
		var field [8]byte
		copy(field[:], r.readBytes(size))
		return binary.LittleEndian.Uint64(field[:])
	}
	value, size := binary.Uvarint(r.data[min(r.position, len(r.data)):])
	r.position += size
	if size <= 0 {
		r.position = len(r.data) + 1
	}
	return value
}

func (r *fieldReader) readSigned(size int) int64 { return decodeZigzag(r.readUnsigned(size)) }

// readBlob reads | size uvarint | bytes |.
func (r *fieldReader) readBlob() []byte {
	return r.readBytes(int(min(r.readUnsigned(varintSize), uint64(len(r.data)))))
}

// Parse sets f to the first frame of a sequence of length elements, and returns the rest
// of data. In Version1 the sequence may be shorter.
func (f *Frame) Parse(version Version, data []byte, length int) (rest []byte, err error) {
	*f = Frame{Count: min(length, MaxFrameLength)}
	reader, isValid := fieldReader{data: data}, false
	if version == Version1 {
		isValid = f.readVersion1(&reader)
	} else {
		isValid = f.readFields(&reader)
	}
	if !isValid || reader.position > len(data) || f.Count < 1 || (f.scale >= len(powersOfTen) && f.scale != scaleBits) {
		return nil, ErrMalformed
	}
	return data[reader.position:], nil
}

func (f *Frame) readFields(reader *fieldReader) (isValid bool) {
	code := packingCode(reader.readByte())
	if code == opaqueCode {
		f.IsOpaque, f.Payload = true, reader.readBlob()
		return true
	}
	f.order, f.width, _ = code.splitFields()
	if code >= packingCodeCount || f.order > f.Count {
		return false
	}
	sizes, scale := reader.readByte(), byte(0)
	if sizes&flagScale != 0 {
		scale = reader.readByte()
	}
	if sizes&flagShift != 0 {
		f.shift = int(reader.readByte() & 63)
	}
	f.scale, f.first = int(scale&scaleMask), reader.readSigned(getFieldSize(sizes))
	f.base = reader.readSigned(getFieldSize(sizes>>3)) << f.shift
	switch f.order {
	case 0:
		f.base += f.first
	case 2:
		f.delta = reader.readSigned(getFieldSize(sizes>>3)) << f.shift
	}
	f.readResiduals(reader)
	if scale&flagPatches != 0 {
		header := reader.readByte()
		f.patchSize = getFieldSize(header)
		f.patches = reader.readBytes(int(header>>3+1) * (1 + f.patchSize))
	}
	if scale&flagExceptions != 0 {
		f.readExceptions(reader)
	}
	return true
}

func (f *Frame) readResiduals(reader *fieldReader) {
	f.Payload = reader.readBytes(((f.Count-f.order)*f.width + 7) >> 3)
}

func (f *Frame) readExceptions(reader *fieldReader) {
	f.exceptions = reader.readBytes(exceptionSize * int(reader.readByte()))
}

// StartsWithOpaqueFrame reports whether the first frame of a sequence of length elements is from AppendOpaque.
func StartsWithOpaqueFrame(version Version, data []byte, length int) bool {
	if version == CurrentVersion {
		return len(data) > 0 && data[0] == opaqueCode
	}
	var frame Frame
	_, err := frame.Parse(version, data, length)
	return err == nil && frame.IsOpaque
}

// AppendOpaque appends a frame that the caller has encoded.
func AppendOpaque(output, payload []byte) []byte {
	return append(binary.AppendUvarint(append(output, opaqueCode), uint64(len(payload))), payload...)
}
