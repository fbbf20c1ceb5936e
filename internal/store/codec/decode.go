package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

// DecodeIntegers sets output to the first len(output) elements of the frame.
func (f Frame) DecodeIntegers(output []int64) error {
	_, err := f.decode(output, false)
	return err
}

// DecodeFloats sets output to the first len(output) elements of the frame.
// mayHaveNaN is false only if none of them is a NaN.
func (f Frame) DecodeFloats(output []float64) (mayHaveNaN bool, err error) {
	return f.decode(castToIntegers(output), true)
}

// decode fills output with integers, or with the bits of floats.
func (f Frame) decode(output []int64, asFloats bool) (mayHaveNaN bool, err error) {
	body := f.body
	flags, position, scale := body[0], 1, 0
	var job unpackJob
	job.order = int(flags & orderMask)
	if job.order == orderOpaque || job.order > f.Count || len(output) > f.Count || len(body) < 2+int(flags>>2&1+flags>>3&1+flags>>4&1) {
		return false, ErrMalformed
	}
	if flags&flagScale != 0 {
		scale, position = int(body[position]), position+1
	}
	if flags&flagShift != 0 {
		job.shift, position = uint64(body[position]&63), position+1
	}
	if flags&flagWidth != 0 {
		job.width, position = uint64(body[position]), position+1
	}
	if asFloats && scale < len(powersOfTen) {
		job.divisor = powersOfTen[scale]
	}
	if job.order >= 1 {
		job.value, position = readVarint(body, position)
		if len(output) > 0 {
			output[0] = convertInteger(job.value, job.divisor)
		}
	}
	if job.order == 2 {
		job.delta, position = readVarint(body, position)
		job.value += job.delta
		if len(output) > 1 {
			output[1] = convertInteger(job.value, job.divisor)
		}
	}
	job.base, position = readVarint(body, position)
	end := position + ((f.Count-job.order)*int(job.width)+7)/8
	if end > len(body) || (job.width > maxLoadWidth && job.width != 64) {
		return false, ErrMalformed
	}
	job.output, job.packed = output[min(job.order, len(output)):], body[position:end]
	if flags&flagPatches != 0 {
		end = unpackPatched(&job, body, end)
	} else {
		unpack(&job)
	}
	if end == len(body) && scale < len(powersOfTen) {
		return false, nil
	}
	return applyExceptions(output, body, end, scale)
}

// unpackPatched runs job with the patches at position, and returns the position after them.
func unpackPatched(job *unpackJob, body []byte, position int) int {
	unpack(&unpackJob{output: job.output, packed: job.packed, width: job.width, shift: job.shift, base: job.base})
	position = applyPatches(job.output, body, position, job.shift)
	job.packed = unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(job.output))), 8*cap(job.output))[:8*len(job.output)]
	job.width, job.shift, job.base = 64, 0, 0
	unpack(job)
	return position
}

// applyExceptions finishes a frame that has exceptions at position or holds bit patterns.
func applyExceptions(output []int64, body []byte, position, scale int) (mayHaveNaN bool, err error) {
	if scale == scaleBits && position == len(body) {
		for _, pattern := range output {
			mayHaveNaN = mayHaveNaN || math.IsNaN(math.Float64frombits(uint64(pattern)))
		}
		return mayHaveNaN, nil
	}
	if scale >= len(powersOfTen) || body[0]&flagExceptions == 0 || position >= len(body) || position+1+9*int(body[position]) != len(body) {
		return false, ErrMalformed
	}
	for exceptions := body[position+1:]; len(exceptions) > 0; exceptions = exceptions[9:] {
		if index, pattern := int(exceptions[0]), binary.LittleEndian.Uint64(exceptions[1:]); index < len(output) {
			output[index] = int64(pattern)
			mayHaveNaN = mayHaveNaN || math.IsNaN(math.Float64frombits(pattern))
		}
	}
	return mayHaveNaN, nil
}

// readVarint returns the varint at position and the position after it, which is
// beyond len(data) if the varint is truncated. Up to 8 bytes are decoded without a
// branch on the length, which differs unpredictably between series.
func readVarint(data []byte, position int) (int64, int) {
	if position+8 <= cap(data) {
		word := binary.LittleEndian.Uint64(data[position : position+8])
		if stops := ^word & 0x8080808080808080; stops != 0 {
			word &= stops ^ (stops - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			word = word&0x000000000fffffff | word&0x0fffffff00000000>>4
			return int64(word>>1) ^ -int64(word&1), position + (bits.TrailingZeros64(stops)+1)/8
		}
	}
	value, size := binary.Varint(data[min(position, len(data)):])
	if size <= 0 {
		return 0, len(data) + 1
	}
	return value, position + size
}

// applyPatches applies the patches at position and returns the position after them.
func applyPatches(residuals []int64, body []byte, position int, shift uint64) int {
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
		offset, position = readVarint(body, position+1)
		if index < len(residuals) {
			residuals[index] += offset << (shift & 63)
		}
	}
	return position
}

// ReadUvarint returns the uvarint at offset and the offset after it. Unlike binary.Uvarint
// it has no overflow check, so that the compiler inlines it.
func ReadUvarint(data []byte, offset int) (value uint64, next int) {
	for shift := 0; offset < len(data); shift += 7 {
		part := data[offset]
		offset++
		value |= uint64(part&0x7f) << (shift & 63)
		if part < 0x80 {
			break
		}
	}
	return value, offset
}
