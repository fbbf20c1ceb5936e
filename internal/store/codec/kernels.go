package codec

import (
	"encoding/binary"
	"math"
)

// This file holds the portable versions of the encoder's loops. kernels_amd64.s has
// vector versions with equal results.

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
	// The fields of a large struct would stay in memory.
	minValue, maxValue, minDelta, maxDelta := previous, previous, int64(math.MaxInt64), int64(math.MinInt64)
	minUnsignedDelta, changedBits, negativeCount := uint64(math.MaxUint64), uint64(0), 0
	for index, value := range values[1:] {
		delta := value - previous
		deltas[index], previous = delta, value
		minValue, maxValue = min(minValue, value), max(maxValue, value)
		minDelta, maxDelta, minUnsignedDelta = min(minDelta, delta), max(maxDelta, delta), min(minUnsignedDelta, uint64(delta))
		changedBits |= uint64(delta)
		negativeCount += int(uint64(delta) >> 63)
	}
	*summary = differenceSummary{minValue, maxValue, minDelta, maxDelta, minUnsignedDelta, changedBits, negativeCount}
}

// packPadding is how many bytes after its result packResiduals may overwrite.
const packPadding = 16

// packResidualsPortable writes (difference - base) >> shift, which must fit width bits, for each of differences.
func packResidualsPortable(output []byte, differences []int64, base int64, shift, width uint) {
	var pending uint64
	var position, pendingBits uint
	// Narrow residuals are combined in fours, which shortens the dependency chain.
	for shift &= 63; width <= maxLoadWidth/4 && len(differences) >= 4; differences = differences[4:] {
		low := uint64(differences[0]-base)>>shift | uint64(differences[1]-base)>>shift<<(width&63)
		high := uint64(differences[2]-base)>>shift | uint64(differences[3]-base)>>shift<<(width&63)
		pending |= (low | high<<(2*width&63)) << (pendingBits & 7)
		binary.LittleEndian.PutUint64(output[position:position+8], pending)
		pendingBits += 4 * width
		position, pending, pendingBits = position+pendingBits>>3, pending>>(pendingBits&56), pendingBits&7
	}
	for _, difference := range differences {
		pending |= uint64(difference-base) >> (shift & 63) << (pendingBits & 7)
		binary.LittleEndian.PutUint64(output[position:position+8], pending)
		pendingBits += width
		position, pending, pendingBits = position+pendingBits>>3, pending>>(pendingBits&120), pendingBits&7
	}
}
