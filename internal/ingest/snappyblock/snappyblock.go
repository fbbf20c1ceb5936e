// Package snappyblock decodes the snappy block format, faster than the library for remote write bodies.
//
// Most elements of such a body copy 30 to 64 bytes of the previous series' labels. The library moves
// those 8 bytes at a time, with a branch on the length. This decoder always moves 64 bytes,
// and lets the next element overwrite the excess. The library decodes any input that it does not accept,
// so results and errors are the library's.
package snappyblock

import (
	"encoding/binary"

	"github.com/klauspost/compress/snappy"
)

// The low two bits of an element's first byte.
const (
	tagLiteral = iota
	tagCopy1
	tagCopy2
	tagCopy4
)

// maxInlineLiteral is the longest literal whose length is in its first byte.
const maxInlineLiteral = 60

// Decode is snappy.Decode. It returns a prefix of buffer if the capacity of that suffices.
func Decode(buffer, input []byte) ([]byte, error) {
	size, headerSize := binary.Uvarint(input)
	if hasKernel && headerSize > 0 && headerSize <= binary.MaxVarintLen32 && size <= uint64(cap(buffer)) && decodeElements(buffer[:size:size], input[headerSize:]) {
		return buffer[:size], nil
	}
	return snappy.Decode(buffer[:cap(buffer)], input)
}

// decodeElements reports whether input is standard snappy that fills output exactly.
func decodeElements(output, input []byte) bool {
	for read, written := 0, 0; ; {
		if read, written = decodeShortElements(output, input, read, written); read == len(input) {
			return written == len(output)
		}
		if read, written = decodeElement(output, input, read, written); read < 0 {
			return false
		}
	}
}

// decodeElement returns the offsets after the element at input[read], or -1 if that is invalid.
func decodeElement(output, input []byte, read, written int) (int, int) {
	tag := int(input[read])
	length, operandSize := tag>>2+1, [...]int{tagLiteral: 0, tagCopy1: 1, tagCopy2: 2, tagCopy4: 4}[tag&3]
	if tag&3 == tagLiteral {
		operandSize = max(length-maxInlineLiteral, 0)
	}
	if read += 1 + operandSize; read > len(input) {
		return -1, 0
	}
	operand := 0
	for index := range operandSize {
		operand = operand<<8 | int(input[read-1-index])
	}
	switch tag & 3 {
	case tagLiteral:
		if operandSize > 0 {
			length = operand + 1
		}
		if length <= 0 || length > len(input)-read || length > len(output)-written {
			return -1, 0
		}
		return read + length, written + copy(output[written:], input[read:read+length])
	case tagCopy1:
		length, operand = 4+tag>>2&7, tag>>5<<8|operand
	}
	if operand <= 0 || operand > written || length > len(output)-written {
		return -1, 0
	}
	for start, end := written-operand, written+length; written < end; {
		written += copy(output[written:end], output[start:written])
	}
	return read, written
}
