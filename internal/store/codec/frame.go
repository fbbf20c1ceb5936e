// Package codec compresses sequences of timestamps and sample values losslessly.
//
// A sequence is a concatenation of independent frames of MaxFrameLength elements,
// except the last, so that a reader skips the frames outside its range:
//
//	frame: | count u8 | body size uvarint | body |
//
//	numeric body:
//	| flags u8 | scale u8? | shift u8? | width u8? | initial values varint x order |
//	| base varint | packed residuals | patches? | exceptions? |
//
//	opaque body: | flags u8 = 3 | caller's bytes |
//
// A float is mapped to an integer: value * 10^scale if dividing gives back the
// same bits, else its bit pattern (scale 255). Floats that do not fit the scale
// of their frame are exceptions: | count u8 | (index u8, bits u64) ... |.
//
// The integers are differenced order (0 to 2) times, and each residual is stored
// as (residual - base) >> shift in width bits. Outliers, such as a counter reset,
// are patches: | count u8 | (index u8, (residual - base) >> shift varint) ... |.
//
// The file that holds the frames carries the version and the checksum. Decoders
// return ErrMalformed for invalid input and never read outside it.
package codec

import (
	"encoding/binary"
	"errors"
)

// MaxFrameLength is the largest number of elements in a frame.
const MaxFrameLength = 128

// ErrMalformed reports an invalid frame.
var ErrMalformed = errors.New("malformed frame")

const (
	orderMask      = 3
	orderOpaque    = 3
	flagScale      = 1 << 2
	flagShift      = 1 << 3
	flagWidth      = 1 << 4
	flagPatches    = 1 << 5
	flagExceptions = 1 << 6

	// scaleBits marks a frame whose integers are float bit patterns.
	scaleBits = 255
	// maxLoadWidth is the widest residual that one unaligned 8-byte load covers.
	// Wider residuals are stored in 64 bits.
	maxLoadWidth = 56
)

var powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// Frame is one frame of a sequence.
type Frame struct {
	// Count is the number of elements.
	Count int
	// body is not empty. Decoders may load, but do not use, bytes up to its capacity.
	body []byte
}

// NextFrame splits the first frame from data. Count is 0 if data is malformed.
func NextFrame(data []byte) (frame Frame, rest []byte) {
	if len(data) < 3 || data[0] > MaxFrameLength {
		return Frame{}, nil
	}
	size, start := int(data[1]), 2
	if size >= 0x80 {
		wideSize, length := binary.Uvarint(data[1:])
		if length <= 0 || wideSize > uint64(len(data)) {
			return Frame{}, nil
		}
		size, start = int(wideSize), 1+length
	}
	if size == 0 || start+size > len(data) {
		return Frame{}, nil
	}
	return Frame{Count: int(data[0]), body: data[start : start+size]}, data[start+size:]
}

// IsOpaque reports whether AppendOpaque wrote the frame.
func (f Frame) IsOpaque() bool { return f.body[0]&orderMask == orderOpaque }

// Payload returns the bytes of an opaque frame.
func (f Frame) Payload() []byte { return f.body[1:] }

// AppendOpaque appends a frame of count elements that the caller has encoded.
func AppendOpaque(output []byte, count int, payload []byte) []byte {
	output = binary.AppendUvarint(append(output, byte(count)), uint64(len(payload)+1))
	return append(append(output, orderOpaque), payload...)
}
