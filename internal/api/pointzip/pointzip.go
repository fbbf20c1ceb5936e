// Package pointzip writes the gzip format, with an encoder for the JSON of range
// queries. It encodes any text correctly, but only that text well.
//
// Most of such an answer is digits that match nothing. So the encoder looks for a
// match only outside numbers and at their start, and its Huffman codes are fixed,
// which saves a second pass (journal/json-encoding.md).
package pointzip

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
)

const (
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// A long match is the text between two values, `"],[1800000000,"`, in an earlier row.
	longMatchLength, longHashBits   = 16, 14
	shortMatchLength, shortHashBits = 8, 12
	hashMultiplier                  = 0x9e3779b97f4a7c15
	// maxOverheadBytes covers a block's header and end, and the overrun of a bitWriter.
	maxOverheadBytes = 256
)

// Encoder compresses one stream after another. The zero value is ready for use.
type Encoder struct {
	isStarted      bool
	checksum, size uint32
	// pending holds the bits of an incomplete byte between two calls.
	pending code
	// The tables hold the low 16 bits of the last offset with each hash.
	longOffsets  [1 << longHashBits]uint16
	shortOffsets [1 << shortHashBits]uint16
}

// Append appends the next part of a stream, for text, to output. isLast ends the stream.
func (e *Encoder) Append(output, text []byte, isLast bool) []byte {
	if !e.isStarted {
		*e = Encoder{isStarted: true}
		output = append(output, gzipHeader...)
	}
	e.checksum, e.size = crc32.Update(e.checksum, crc32.IEEETable, text), e.size+uint32(len(text))
	output = slices.Grow(output, 2*len(text)+maxOverheadBytes)
	buffer, w := output[:cap(output)], bitWriter{offset: len(output)}
	lastBlockFlag := code{length: 1}
	if isLast {
		lastBlockFlag.bits = 1
	}
	w = w.write(buffer, e.pending).write(buffer, lastBlockFlag)
	for _, field := range blockHeader {
		w = w.write(buffer, field)
	}
	w = e.writeSymbols(buffer, w, text).write(buffer, literalCodes[endOfBlock])
	if e.pending, e.isStarted = (code{uint32(w.bits), w.length}), !isLast; !isLast {
		return buffer[:w.offset]
	}
	output = buffer[:w.offset+int(w.length+7)/8]
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(output, e.checksum), e.size)
}

// bitWriter is a position in a buffer. It is passed by value to stay in registers.
type bitWriter struct {
	offset int
	// bits holds the length bits, fewer than 8, that are at offset.
	bits   uint64
	length uint32
}

// write overwrites 8 bytes of buffer.
func (w bitWriter) write(buffer []byte, c code) bitWriter {
	pending, length := w.bits|uint64(c.bits)<<(w.length&7), w.length+c.length
	binary.LittleEndian.PutUint64(buffer[w.offset:], pending)
	return bitWriter{w.offset + int(length/8), pending >> (length & 56), length % 8}
}

func (e *Encoder) writeSymbols(buffer []byte, w bitWriter, text []byte) bitWriter {
	offset := 0
	for offset+longMatchLength <= len(text) {
		if length, distance := e.findMatch(text, offset); length > 0 {
			w = w.write(buffer, lengthCodes[length]).write(buffer, getDistanceCode(distance))
			offset += length
			continue
		}
		if !isInNumber(text[offset]) {
			w = w.write(buffer, literalCodes[text[offset]])
			offset++
		}
		w, offset = writeNumber(buffer, w, text, offset)
	}
	for _, character := range text[offset:] {
		w = w.write(buffer, literalCodes[character])
	}
	return w
}

func isInNumber(character byte) bool { return character-'0' <= 9 || character == '.' }

// pairCodes has the code of two characters of a number, by their low four bits.
var pairCodes = func() (codes [256]code) {
	const characters = "0123456789."
	for _, first := range characters {
		for _, second := range characters {
			codes[first&15|second&15<<4] = literalCodes[first].append(int(literalCodes[second].bits), int(literalCodes[second].length))
		}
	}
	return codes
}()

// writeNumber writes the digits and decimal points at offset, and returns their end.
func writeNumber(buffer []byte, w bitWriter, text []byte, offset int) (bitWriter, int) {
	const ones = 0x0101010101010101
	for offset+8 <= len(text) {
		word := binary.LittleEndian.Uint64(text[offset:])
		// The high bit of a byte is set if it is below '.', above '9' or '/'. A borrow or
		// a carry only starts at such a byte.
		slashes := word ^ '/'*ones
		if ((word-'.'*ones)|(word+(127-'9')*ones)|word|(slashes-ones)&^slashes)&(128*ones) != 0 {
			break
		}
		word &= 15 * ones
		word |= word >> 4
		low, high := pairCodes[byte(word)], pairCodes[byte(word>>32)]
		second, fourth := pairCodes[byte(word>>16)], pairCodes[byte(word>>48)]
		w = w.write(buffer, code{low.bits | second.bits<<(low.length&31), low.length + second.length})
		w = w.write(buffer, code{high.bits | fourth.bits<<(high.length&31), high.length + fourth.length})
		offset += 8
	}
	for ; offset < len(text) && isInNumber(text[offset]); offset++ {
		w = w.write(buffer, literalCodes[text[offset]])
	}
	return w, offset
}

// findMatch records the text at offset, and returns an earlier occurrence or a length of 0.
func (e *Encoder) findMatch(text []byte, offset int) (length, distance int) {
	first, second := binary.LittleEndian.Uint64(text[offset:]), binary.LittleEndian.Uint64(text[offset+8:])
	long := &e.longOffsets[(first*hashMultiplier+second)*hashMultiplier>>(64-longHashBits)]
	short := &e.shortOffsets[first*hashMultiplier>>(64-shortHashBits)]
	longDistance, shortDistance := clampDistance(uint16(offset)-*long, offset), clampDistance(uint16(offset)-*short, offset)
	*long, *short = uint16(offset), uint16(offset)
	if binary.LittleEndian.Uint64(text[offset-longDistance:]) == first {
		distance = longDistance
	} else if binary.LittleEndian.Uint64(text[offset-shortDistance:]) == first {
		distance = shortDistance
	}
	if distance == 0 {
		return 0, 0
	}
	return measureMatch(text[offset:], text[offset-distance:]), distance
}

// clampDistance turns an invalid distance into a valid one, unless offset is 0, without the
// unpredictable branch that would reject it.
func clampDistance(distance uint16, offset int) int {
	clamped := int((distance-1)%maxMatchDistance) + 1
	excess := clamped - offset
	return offset + excess&(excess>>63)
}

// measureMatch returns the length of the common prefix, which has at least shortMatchLength bytes.
func measureMatch(text, earlier []byte) int {
	length := shortMatchLength
	for ; length+8 <= len(text) && length < maxMatchLength; length += 8 {
		if difference := binary.LittleEndian.Uint64(text[length:]) ^ binary.LittleEndian.Uint64(earlier[length:]); difference != 0 {
			length += bits.TrailingZeros64(difference) / 8
			break
		}
	}
	return min(length, maxMatchLength)
}
