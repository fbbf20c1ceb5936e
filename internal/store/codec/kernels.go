package codec

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// This file holds the portable versions of the inner loops. kernels_amd64.s has
// AVX-512 versions with equal results.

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

func unpackPortable(job *unpackJob) {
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

// scaleDecimal returns value * power as an integer, and whether decoding it gives value.
func scaleDecimal(value, power float64) (integer int64, exact bool) {
	integer = int64(math.RoundToEven(value * power))
	return integer, convertInteger(integer, power) == int64(math.Float64bits(value))
}

// scaleDecimalsPortable applies scaleDecimal to values up to the first inexact one,
// and returns its index or len(values). It may overwrite the later integers.
func scaleDecimalsPortable(integers []int64, values []float64, power float64) int {
	for index, value := range values {
		integer, exact := scaleDecimal(value, power)
		if !exact {
			return index
		}
		integers[index] = integer
	}
	return len(values)
}

// differenceSummary describes a sequence and its differences.
type differenceSummary struct {
	minValue, maxValue int64
	minDelta, maxDelta int64
	// minUnsignedDelta is the least non-negative difference, if there is one.
	minUnsignedDelta uint64
	// changedBits is the bitwise or of the differences.
	changedBits   uint64
	negativeCount int
}

// computeDifferencesPortable sets deltas[i] to values[i+1] - values[i]. values has
// at least 2 elements.
func computeDifferencesPortable(deltas, values []int64, summary *differenceSummary) {
	previous := values[0]
	s := differenceSummary{minValue: previous, maxValue: previous, minDelta: math.MaxInt64, maxDelta: math.MinInt64, minUnsignedDelta: math.MaxUint64}
	for index, value := range values[1:] {
		delta := value - previous
		deltas[index], previous = delta, value
		s.minValue, s.maxValue = min(s.minValue, value), max(s.maxValue, value)
		s.minDelta, s.maxDelta, s.minUnsignedDelta = min(s.minDelta, delta), max(s.maxDelta, delta), min(s.minUnsignedDelta, uint64(delta))
		s.changedBits |= uint64(delta)
		s.negativeCount += int(uint64(delta) >> 63)
	}
	*summary = s
}

// packPadding is how many bytes after its result packResiduals may overwrite.
const packPadding = 16

// packResidualsPortable writes (difference - base) >> shift, which must fit width bits, for each of differences.
func packResidualsPortable(output []byte, differences []int64, base int64, shift, width uint) {
	var pending uint64
	var position, pendingBits uint
	for _, difference := range differences {
		pending |= uint64(difference-base) >> (shift & 63) << (pendingBits & 7)
		binary.LittleEndian.PutUint64(output[position:position+8], pending)
		pendingBits += width
		position, pending, pendingBits = position+pendingBits>>3, pending>>(pendingBits&120), pendingBits&7
	}
}
