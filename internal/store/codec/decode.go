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
		unpack(&job)
	}
	for exceptions := f.exceptions; len(exceptions) > 0; exceptions = exceptions[exceptionSize:] {
		if index := int(exceptions[0]); index < len(output) {
			output[index] = int64(binary.LittleEndian.Uint64(exceptions[1:]))
		}
	}
	return (f.scale == scaleBits || len(f.exceptions) > 0) && slices.ContainsFunc(output, isNaNPattern), nil
}

func isNaNPattern(pattern int64) bool { return math.IsNaN(math.Float64frombits(uint64(pattern))) }

// unpackPatched runs job with the patches of f.
func (f *Frame) unpackPatched(job *unpackJob) {
	unpack(&unpackJob{output: job.output, packed: job.packed, width: job.width, shift: job.shift, base: job.base})
	for patches := (fieldReader{data: f.patches}); patches.position < len(f.patches); {
		index, residual := int(patches.readByte()), patches.readSigned(f.patchSize)
		if index < len(job.output) {
			job.output[index] += residual << job.shift
		}
	}
	job.packed = unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(job.output))), 8*cap(job.output))[:8*len(job.output)]
	job.width, job.shift, job.base = 64, 0, 0
	unpack(job)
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
