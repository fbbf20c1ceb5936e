package exactsum

import (
	"math"
	"math/bits"
	"slices"
)

const (
	digitBits = 32
	digitMask = 1<<digitBits - 1
	// digitCount digits span 2^-1074 to 2^1166: every float64, and the carries
	// of more terms than a machine can add.
	digitCount = 70
	// carryInterval bounds the additions between carry propagations, so that
	// no int64 digit overflows.
	carryInterval = 1 << 29
)

// wide is a fixed-point accumulator in units of 2^-1074. It stores only the
// occupied range of its base-2^32 digits.
type wide struct {
	// digits[i] has the weight 2^(32*(first+i)). Digits are signed.
	digits []int64
	first  int
	// pending bounds the magnitude of every digit, in units of 2^32.
	pending int

	nanCount, positiveInfinityCount, negativeInfinityCount int64
}

func (w *wide) reset() { *w = wide{digits: w.digits[:0]} }

func (w *wide) isFinite() bool {
	return w.nanCount|w.positiveInfinityCount|w.negativeInfinityCount == 0
}

func (w *wide) isEmpty() bool { return len(w.digits) == 0 && w.isFinite() }

// splitFloat returns the three signed digits of a finite value and the index
// of the lowest.
func splitFloat(value float64) (index int, digits [3]int64) {
	valueBits := math.Float64bits(value)
	mantissa, position := valueBits&(1<<52-1), int(valueBits>>52&0x7ff)
	if position > 0 {
		mantissa |= 1 << 52
		position--
	}
	shift := uint(position % digitBits)
	upper := mantissa >> (digitBits - shift)
	sign := int64(valueBits)>>63 | 1
	return position / digitBits, [3]int64{
		sign * int64(mantissa<<shift&digitMask), sign * int64(upper&digitMask), sign * int64(upper>>digitBits),
	}
}

// add adds term if sign is 1, and retracts it if sign is -1.
func (w *wide) add(term float64, sign int64) {
	switch {
	case term == 0:
	case math.IsNaN(term):
		w.nanCount += sign
	case term > math.MaxFloat64:
		w.positiveInfinityCount += sign
	case term < -math.MaxFloat64:
		w.negativeInfinityCount += sign
	default:
		index, digits := splitFloat(term)
		w.addDigits(index, digits[:], sign, 1)
	}
}

// merge adds other if sign is 1, and retracts it if sign is -1.
func (w *wide) merge(other *wide, sign int64) {
	w.nanCount += sign * other.nanCount
	w.positiveInfinityCount += sign * other.positiveInfinityCount
	w.negativeInfinityCount += sign * other.negativeInfinityCount
	if len(other.digits) > 0 {
		w.addDigits(other.first, other.digits, sign, other.pending)
	}
}

func (w *wide) addDigits(first int, digits []int64, sign int64, pending int) {
	w.extendRange(first, first+len(digits))
	target := w.digits[first-w.first:]
	for i, digit := range digits {
		target[i] += sign * digit
	}
	w.pending += pending
	if w.pending >= carryInterval {
		w.propagateCarries()
	}
}

// extendRange makes the digits with indexes in [from, to) addressable.
func (w *wide) extendRange(from, to int) {
	if len(w.digits) == 0 {
		w.first = from
	}
	if from < w.first {
		var zeros [digitCount]int64
		w.digits = slices.Insert(w.digits, 0, zeros[:w.first-from]...)
		w.first = from
	}
	for w.first+len(w.digits) < to {
		w.digits = append(w.digits, 0)
	}
}

// propagateCarries reduces every digit to the range [-2^31, 2^31).
func (w *wide) propagateCarries() {
	var carry int64
	for i, digit := range w.digits {
		digit += carry
		w.digits[i] = int64(int32(digit))
		carry = (digit - w.digits[i]) >> digitBits
	}
	if carry != 0 && w.first+len(w.digits) < digitCount {
		w.digits = append(w.digits, carry)
	}
	w.pending = 1
}

// divide returns the sum divided by count, correctly rounded.
func (w *wide) divide(count int64) float64 {
	switch {
	case w.nanCount != 0 || w.positiveInfinityCount != 0 && w.negativeInfinityCount != 0:
		return math.NaN()
	case w.positiveInfinityCount != 0:
		return math.Inf(1)
	case w.negativeInfinityCount != 0:
		return math.Inf(-1)
	}
	var digits digitBuffer
	digits.addDigits(w.first, w.digits)
	return digits.divide(count)
}

// toWords returns the sum as two words, if it has such a representation.
func (w *wide) toWords() (high, low float64, exact bool) {
	if !w.isFinite() {
		return 0, 0, false
	}
	var rest digitBuffer
	rest.addDigits(w.first, w.digits)
	var words [3]float64
	for i := range words {
		consumed := rest
		words[i] = consumed.divide(1)
		if math.IsInf(words[i], 0) {
			return 0, 0, false
		}
		rest.addFloat(-words[i])
	}
	return words[0], words[1], words[2] == 0
}

// guardDigits is the number of digits below 2^-1074 in a digitBuffer. With
// them, a quotient by any int64 keeps more than 54 significant bits.
const guardDigits = 4

// digitBuffer is stack-allocated scratch space for rounding.
type digitBuffer struct {
	digits [guardDigits + digitCount + 2]int64
	// Digits outside [from, to) are zero.
	from, to int
}

func (b *digitBuffer) addFloat(value float64) {
	if value != 0 {
		index, digits := splitFloat(value)
		b.addDigits(index, digits[:])
	}
}

func (b *digitBuffer) addDigits(first int, digits []int64) {
	first += guardDigits
	if b.to == 0 || first < b.from {
		b.from = first
	}
	b.to = max(b.to, first+len(digits))
	for i, digit := range digits {
		b.digits[first+i] += digit
	}
}

// divide returns the value divided by count, correctly rounded. It overwrites
// the buffer.
func (b *digitBuffer) divide(count int64) float64 {
	if b.to == 0 {
		return 0
	}
	b.to++
	negative := b.normalize(1)
	if negative {
		b.normalize(-1)
	}
	b.from -= guardDigits
	var remainder uint64
	for i := b.to - 1; count > 1 && i >= b.from; i-- {
		var quotient uint64
		quotient, remainder = bits.Div64(remainder>>digitBits, remainder<<digitBits|uint64(b.digits[i]), uint64(count))
		b.digits[i] = int64(quotient)
	}
	magnitude := b.roundMagnitude(remainder != 0)
	if negative {
		return -magnitude
	}
	return magnitude
}

// normalize multiplies the value by sign, reduces its digits to [0, 2^32) in
// two's complement, and reports whether the result is negative.
func (b *digitBuffer) normalize(sign int64) (negative bool) {
	var carry int64
	for i := b.from; i < b.to; i++ {
		carry += sign * b.digits[i]
		b.digits[i] = carry & digitMask
		carry >>= digitBits
	}
	return carry < 0
}

// roundMagnitude rounds normalized, non-negative digits to nearest even.
// inexact reports a non-zero fraction below the lowest digit.
func (b *digitBuffer) roundMagnitude(inexact bool) float64 {
	top := b.to - 1
	for top >= b.from && b.digits[top] == 0 {
		top--
	}
	if top < b.from {
		return 0
	}
	bitLength := top*digitBits + bits.Len64(uint64(b.digits[top]))
	// unit is the bit position of the result's last place. kept holds the
	// result's mantissa followed by the rounding bit.
	unit := max(bitLength-53, guardDigits*digitBits)
	index, shift := (unit-1)/digitBits, uint((unit-1)%digitBits)
	kept := uint64(b.digits[index])>>shift | uint64(b.digits[index+1])<<(digitBits-shift)
	if index+2 <= top {
		kept |= uint64(b.digits[index+2]) << (2*digitBits - shift)
	}
	inexact = inexact || b.digits[index]&(1<<shift-1) != 0
	for i := b.from; i < index; i++ {
		inexact = inexact || b.digits[i] != 0
	}
	mantissa := kept >> 1
	if kept&1 != 0 && (inexact || mantissa&1 != 0) {
		mantissa++
	}
	// The mantissa's implicit bit adds one to the exponent field.
	resultBits := uint64(unit-guardDigits*digitBits)<<52 + mantissa
	return math.Float64frombits(min(resultBits, math.Float64bits(math.Inf(1))))
}
