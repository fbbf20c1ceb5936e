package api

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

const (
	// floatBufferBytes is the space that putFloat may overwrite. Its text is at most 25 bytes.
	floatBufferBytes = 48
	// maxFractionDigits is enough for the shortest form of any float64 from 1e-6.
	maxFractionDigits = 22
	eightZeroDigits   = 0x3030303030303030
)

// normalizedPowers[n] is 10^n shifted so that its top bit is set. It is exact, as 5^n < 2^64.
var normalizedPowers = func() (powers [maxFractionDigits + 1]uint64) {
	for n, power := 0, uint64(1); n < len(powers); n, power = n+1, 5*power {
		powers[n] = power << bits.LeadingZeros64(power)
	}
	return powers
}()

// appendFloat prints a sample value as Prometheus does: the shortest digits
// that round-trip, with an exponent only below 1e-6 and from 1e21.
func appendFloat(buffer []byte, value float64) []byte {
	buffer = slices.Grow(buffer, floatBufferBytes)
	return buffer[:len(buffer)+putFloat((*[floatBufferBytes]byte)(buffer[len(buffer):cap(buffer)]), value)]
}

// putFloat writes the text of appendFloat to output, and returns its length.
// Magnitudes from 1e-6 to 2^53 take a path that is several times faster than
// strconv's (journal/json-encoding.md).
func putFloat(output *[floatBufferBytes]byte, value float64) (length int) {
	magnitude := math.Abs(value)
	if !(magnitude >= 1e-6 && magnitude < 1<<53) {
		format := byte('f')
		if magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
			format = 'e'
		}
		return len(strconv.AppendFloat(output[:0], value, format, -1, 64))
	}
	decimal, fractionDigits := uint64(int64(magnitude)), 0
	if float64(int64(decimal)) != magnitude {
		decimal, fractionDigits = findShortestDecimal(magnitude)
	}
	// digits[:24] is decimal with leading zeros. The rest lets fixed-size copies overrun.
	var digits [48]byte
	high, middle, low := decimal/1e16, spreadDigits(decimal/1e8%1e8), spreadDigits(decimal%1e8)
	binary.LittleEndian.PutUint64(digits[0:], high<<56|eightZeroDigits)
	binary.LittleEndian.PutUint64(digits[8:], middle|eightZeroDigits)
	binary.LittleEndian.PutUint64(digits[16:], low|eightZeroDigits)
	first, end := 7, 24-bits.LeadingZeros64(low)/8
	if high == 0 {
		if first = 8 + bits.TrailingZeros64(middle)/8; middle == 0 {
			first = 16 + bits.TrailingZeros64(low)/8
		}
	}
	if low == 0 {
		end -= bits.LeadingZeros64(middle) / 8
	}
	point := 24 - fractionDigits
	first = min(first, point-1)

	output[0] = '-'
	length = int(math.Float64bits(value) >> 63)
	*(*[16]byte)(output[length:]) = [16]byte(digits[first:])
	if length += point - first; fractionDigits == 0 {
		return length
	}
	output[length] = '.'
	*(*[24]byte)(output[length+1:]) = [24]byte(digits[point:])
	return length + 1 + end - point
}

// spreadDigits returns the 8 decimal digits of number, the first in the lowest byte.
func spreadDigits(number uint64) uint64 {
	fours := number/10000 | number%10000<<32
	hundreds := fours * 10486 >> 20 & 0x0000007f_0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (twos-10*tens)<<8
}

// findShortestDecimal returns the number decimal / 10^fractionDigits that has the
// fewest significant digits among those that round to value, and is the closest
// of them. value must be at least 1e-6 and not an integer. This is Giulietti's
// Schubfach method, whose products are exact in this range.
func findShortestDecimal(value float64) (decimal uint64, fractionDigits int) {
	const hiddenBit = 1 << 52
	significand, exponent := math.Float64bits(value)&(hiddenBit-1)|hiddenBit, int(math.Float64bits(value)>>52)-1075
	// The rounding interval, in quarters of a unit in the last place, spans 1 to 10 decimal units.
	below, scaledLog10 := 4*significand-2, exponent*1262611 // log10(2) * 2^22
	if significand == hiddenBit {
		below, scaledLog10 = below+1, scaledLog10-524031 // log10(4/3) * 2^22
	}
	fractionDigits = -(scaledLog10 >> 22)
	power, shift := normalizedPowers[fractionDigits], uint(exponent+fractionDigits*1741647>>19+1)&63 // log2(10) * 2^19
	// scale converts to quarters of a decimal unit, and sets the lowest bit if it is inexact.
	scale := func(quarters uint64) uint64 {
		high, low := bits.Mul64(power, quarters<<shift)
		return high | (low|-low)>>63
	}
	lower, center, upper := scale(below)+significand&1, scale(4*significand), scale(4*significand+2)-significand&1

	// Each choice is arithmetic, because a branch here would be unpredictable.
	isBelow := func(left, right uint64) uint64 { return (left - right) >> 63 }
	decimal = center / 4
	isNearerAbove := isBelow(4*decimal+2, center+decimal&1)
	decimal += (isBelow(4*decimal, lower) | isNearerAbove) &^ isBelow(upper, 4*decimal+4)
	shorter := upper / 40 * 10
	return shorter ^ (shorter^decimal)&-isBelow(4*shorter, lower), fractionDigits
}
