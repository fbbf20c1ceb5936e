package codec

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// DecodeIntegers sets output to the first len(output) elements of the frame.
func (f Frame) DecodeIntegers(output []int64) error {
	_, _, err := f.decodeIntegers(output)
	return err
}

// DecodeFloats sets output to the first len(output) elements of the frame.
// mayHaveNaN is false only if none of them is a NaN.
func (f Frame) DecodeFloats(output []float64) (mayHaveNaN bool, err error) {
	// The integers are decoded into output and converted in place.
	integers := unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(output))), len(output))
	scale, exceptions, err := f.decodeIntegers(integers)
	switch {
	case err != nil:
		return false, err
	case scale == 0:
		for index, integer := range integers {
			output[index] = float64(integer)
		}
	case scale < len(powersOfTen):
		power := powersOfTen[scale]
		for index, integer := range integers {
			output[index] = float64(integer) / power
		}
	case scale == scaleBits:
		for _, value := range output {
			if value != value {
				return true, nil
			}
		}
	default:
		return false, ErrMalformed
	}
	for ; len(exceptions) >= 9; exceptions = exceptions[9:] {
		if index := int(exceptions[0]); index < len(output) {
			output[index] = math.Float64frombits(binary.LittleEndian.Uint64(exceptions[1:]))
			mayHaveNaN = mayHaveNaN || math.IsNaN(output[index])
		}
	}
	return mayHaveNaN, nil
}

// decodeIntegers fills output and returns the scale and the exception records.
func (f Frame) decodeIntegers(output []int64) (scale int, exceptions []byte, err error) {
	body := f.body
	flags, position := body[0], 1
	order := int(flags & orderMask)
	if order == orderOpaque || order > f.Count || len(output) > f.Count || len(body) < 2+int(flags>>2&1+flags>>3&1+flags>>4&1) {
		return 0, nil, ErrMalformed
	}
	var shift, width uint
	if flags&flagScale != 0 {
		scale, position = int(body[position]), position+1
	}
	if flags&flagShift != 0 {
		shift, position = uint(body[position]), position+1
	}
	if flags&flagWidth != 0 {
		width, position = uint(body[position]), position+1
	}
	for index := range order {
		var initial int64
		if initial, position = readVarint(body, position); index < len(output) {
			output[index] = initial
		}
	}
	base, position := readVarint(body, position)
	packedEnd := position + ((f.Count-order)*int(width)+7)/8
	if packedEnd > len(body) || (width > maxLoadWidth && width != 64) {
		return 0, nil, ErrMalformed
	}
	residuals := output[min(order, len(output)):]
	if order == 1 && flags&flagPatches == 0 && len(output) > 0 {
		unpackSums(residuals, padPacked(body, position, packedEnd), width, shift, base, output[0])
		position = packedEnd
	} else {
		unpack(residuals, padPacked(body, position, packedEnd), width, shift, base)
		if position = packedEnd; flags&flagPatches != 0 {
			position = applyPatches(residuals, body, position, shift)
		}
		for level := min(order, len(output)) - 1; level >= 0; level-- {
			accumulate(output[level:])
		}
	}
	if flags&flagExceptions != 0 && position < len(body) {
		exceptions = body[position+1:]
		position += 1 + 9*int(body[position])
	}
	if position != len(body) {
		return 0, nil, ErrMalformed
	}
	return scale, exceptions, nil
}

// readVarint returns the varint at position and the position after it, which is
// beyond len(data) if the varint is truncated.
func readVarint(data []byte, position int) (int64, int) {
	var value uint64
	for shift := uint(0); position < len(data); shift += 7 {
		next := data[position]
		value |= uint64(next&0x7f) << (shift & 63)
		if position++; next < 0x80 {
			return int64(value>>1) ^ -int64(value&1), position
		}
	}
	return 0, len(data) + 1
}

// padPacked returns a pointer to body[start:end] followed by 8 readable bytes.
func padPacked(body []byte, start, end int) unsafe.Pointer {
	if end+8 <= cap(body) {
		return unsafe.Pointer(&body[start : end+8][0])
	}
	padded := make([]byte, end-start+8)
	copy(padded, body[start:end])
	return unsafe.Pointer(&padded[0])
}

func loadBits(packed unsafe.Pointer, offset uint) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(packed, offset>>3))[:]) >> (offset & 7)
}

func unpack(output []int64, packed unsafe.Pointer, width, shift uint, base int64) {
	if width == 0 {
		for index := range output {
			output[index] = base
		}
		return
	}
	mask, step, offset := uint64(1)<<width-1, int64(1)<<(shift&63), uint(0)
	for index := range output {
		output[index] = base + int64(loadBits(packed, offset)&mask)*step
		offset += width
	}
}

// unpackSums is unpack followed by accumulate, starting from sum.
func unpackSums(output []int64, packed unsafe.Pointer, width, shift uint, base, sum int64) {
	mask, step, offset := uint64(1)<<width-1, int64(1)<<(shift&63), uint(0)
	for index := range output {
		sum += base + int64(loadBits(packed, offset)&mask)*step
		output[index] = sum
		offset += width
	}
}

func accumulate(values []int64) {
	var sum int64
	for index, value := range values {
		sum += value
		values[index] = sum
	}
}

// applyPatches applies the patches at position and returns the position after them.
func applyPatches(residuals []int64, body []byte, position int, shift uint) int {
	if position >= len(body) {
		return len(body) + 1
	}
	patchCount := int(body[position])
	position++
	for range patchCount {
		if position >= len(body) {
			return len(body) + 1
		}
		index := int(body[position])
		var offset int64
		if offset, position = readVarint(body, position+1); index < len(residuals) {
			residuals[index] += offset << (shift & 63)
		}
	}
	return position
}
