package codec

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"
)

// DecodeIntegers sets output to the first len(output) elements of the frame.
func (f *Frame) DecodeIntegers(output []int64) error {
	_, err := f.decode(output, false)
	return err
}

// DecodeFloats sets output to the first len(output) elements of the frame.
func (f *Frame) DecodeFloats(output []float64) error {
	_, err := f.decode(castToIntegers(output), true)
	return err
}

// decode fills output with integers, or with the bits of floats.
func (f *Frame) decode(output []int64, asFloats bool) (hasNaN bool, err error) {
	if f.IsOpaque || len(output) > f.Count {
		return false, ErrMalformed
	}
	var job unpackJob
	job.output, job.packed = output[min(f.order, len(output)):], f.Payload
	job.width, job.shift, job.order = uint64(f.width), uint64(f.shift), f.order
	job.base, job.value, job.delta = f.base, f.first+f.delta, f.delta
	if asFloats && f.scale != scaleBits {
		job.divisor = powersOfTen[f.scale]
	}
	for index := range min(f.order, len(output)) {
		output[index] = convertInteger(f.first+int64(index)*f.delta, job.divisor)
	}
	if len(f.patches) > 0 {
		f.unpackPatched(&job)
	} else {
		unpackResiduals(&job)
	}
	return f.applyExceptions(output, 0), nil
}

// applyExceptions completes output, which has the elements of the frame with indexes from firstIndex on.
func (f *Frame) applyExceptions(output []int64, firstIndex int) (hasNaN bool) {
	for exceptions := f.exceptions; len(exceptions) > 0; exceptions = exceptions[exceptionSize:] {
		if index := int(exceptions[0]) - firstIndex; index >= 0 && index < len(output) {
			output[index] = int64(binary.LittleEndian.Uint64(exceptions[1:]))
			hasNaN = hasNaN || isNaNPattern(output[index])
		}
	}
	return hasNaN || f.scale == scaleBits && slices.ContainsFunc(output, isNaNPattern)
}

func isNaNPattern(pattern int64) bool { return math.IsNaN(math.Float64frombits(uint64(pattern))) }

// unpackPatched runs job with the patches of f.
func (f *Frame) unpackPatched(job *unpackJob) {
	unpackResiduals(&unpackJob{output: job.output, packed: job.packed, width: job.width, shift: job.shift, base: job.base})
	for patches := (fieldReader{data: f.patches}); patches.position < len(f.patches); {
		index, residual := int(patches.readByte()), patches.readSigned(f.patchSize)
		if index < len(job.output) {
			job.output[index] += residual << job.shift
		}
	}
	job.packed = unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(job.output))), 8*cap(job.output))[:8*len(job.output)]
	job.width, job.shift, job.base = 64, 0, 0
	unpackResiduals(job)
}

// unpackJob describes the decoding of len(output) residuals.
type unpackJob struct {
	output []int64
	// packed holds at least width bits for each residual. It may alias output if width is 64.
	packed       []byte
	width, shift uint64
	base         int64
	// order is the number of running sums. They start from value and, for order 2, delta.
	order        int
	value, delta int64
	// divisor, if not 0, turns each integer into the bits of float64(integer) / divisor.
	divisor float64
}

func unpackResiduals(job *unpackJob) {
	output, width, base, value, delta := job.output, job.width, job.base, job.value, job.delta
	packed := job.packed
	if len(packed)+8 > cap(packed) {
		packed = append(make([]byte, 0, len(packed)+8), packed...)
	}
	start := unsafe.Pointer(unsafe.SliceData(packed))
	mask, step, offset := uint64(1)<<width-1, int64(1)<<job.shift, uint64(0)
	switch job.order {
	case 0:
		for index := range output {
			output[index] = base + int64(loadBits(start, offset)&mask)*step
			offset += width
		}
	case 1:
		for index := range output {
			value += base + int64(loadBits(start, offset)&mask)*step
			output[index] = value
			offset += width
		}
	default:
		for index := range output {
			delta += base + int64(loadBits(start, offset)&mask)*step
			value += delta
			output[index] = value
			offset += width
		}
	}
	if divisor := job.divisor; divisor != 0 {
		for index, integer := range output {
			output[index] = convertInteger(integer, divisor)
		}
	}
}

// loadBits returns at least maxLoadWidth bits from a bit offset. It reads 8 bytes.
func loadBits(packed unsafe.Pointer, offset uint64) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(packed, offset>>3))[:]) >> (offset & 7)
}

// convertInteger applies unpackJob.divisor to one integer.
func convertInteger(integer int64, divisor float64) int64 {
	switch divisor {
	case 0:
		return integer
	case 1:
		return int64(math.Float64bits(float64(integer)))
	default:
		return int64(math.Float64bits(float64(integer) / divisor))
	}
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

// ReadVarint is ReadUvarint for a signed varint.
func ReadVarint(data []byte, offset int) (value int64, next int) {
	field, next := ReadUvarint(data, offset)
	return decodeZigzag(field), next
}
