package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// maxBodySize bounds a numeric body: a header, and for each element a residual,
// a patch and an exception.
const maxBodySize = 64 + MaxFrameLength*(8+11+9)

// maxScaledInteger keeps the rounding error of value * 10^scale below 0.5.
const maxScaledInteger = 1 << 50

// Encoder holds the buffers for encoding. The zero value is ready to use.
type Encoder struct {
	integers   [MaxFrameLength]int64
	residuals  [MaxFrameLength]int64
	exceptions []byte
	patches    []byte
	body       [maxBodySize]byte
}

// AppendIntegers appends values as a sequence of frames.
func (e *Encoder) AppendIntegers(output []byte, values []int64) []byte {
	for len(values) > 0 {
		count := min(len(values), MaxFrameLength)
		e.exceptions = e.exceptions[:0]
		output = e.appendFrame(output, values[:count], 0)
		values = values[count:]
	}
	return output
}

// AppendFloats appends values as a sequence of frames.
func (e *Encoder) AppendFloats(output []byte, values []float64) []byte {
	for len(values) > 0 {
		count := min(len(values), MaxFrameLength)
		scale := e.convertFloats(values[:count])
		output = e.appendFrame(output, e.integers[:count], scale)
		values = values[count:]
	}
	return output
}

// convertFloats fills e.integers and e.exceptions and returns the scale.
func (e *Encoder) convertFloats(values []float64) int {
	e.exceptions = e.exceptions[:0]
	integers := e.integers[:len(values)]
	if convertWholeNumbers(integers, values) {
		return 0
	}
	for scale := 0; scale != scaleBits; {
		required := e.convertDecimals(integers, values, scale)
		if required == scale {
			return scale
		}
		scale = required
	}
	e.exceptions = e.exceptions[:0]
	for index, value := range values {
		integers[index] = int64(math.Float64bits(value))
	}
	return scaleBits
}

func convertWholeNumbers(integers []int64, values []float64) bool {
	for index, value := range values {
		integer := int64(value)
		if math.Float64bits(float64(integer)) != math.Float64bits(value) {
			return false
		}
		integers[index] = integer
	}
	return true
}

// convertDecimals converts values at scale and returns scale, or returns the
// larger scale that one of the values requires.
func (e *Encoder) convertDecimals(integers []int64, values []float64, scale int) int {
	e.exceptions = e.exceptions[:0]
	power, previous := powersOfTen[scale], int64(0)
	for index, value := range values {
		if integer, exact := scaleDecimal(value, power); exact {
			integers[index], previous = integer, integer
			continue
		}
		for larger := scale + 1; larger < len(powersOfTen) && math.Abs(value)*powersOfTen[larger] < maxScaledInteger; larger++ {
			if _, exact := scaleDecimal(value, powersOfTen[larger]); exact {
				return larger
			}
		}
		if exceptionCount := len(e.exceptions) / 9; exceptionCount > 1+index/2 {
			return scaleBits
		}
		e.exceptions = binary.LittleEndian.AppendUint64(append(e.exceptions, byte(index)), math.Float64bits(value))
		integers[index] = previous
	}
	return scale
}

func scaleDecimal(value, power float64) (integer int64, exact bool) {
	integer = int64(math.RoundToEven(value * power))
	return integer, math.Float64bits(float64(integer)/power) == math.Float64bits(value)
}

// packing describes how the residuals of a frame are stored.
type packing struct {
	order, shift, width int
	base                int64
	// cost is the estimated size in bits.
	cost int
}

// appendFrame appends one frame, with e.exceptions.
func (e *Encoder) appendFrame(output []byte, integers []int64, scale int) []byte {
	layout := e.choosePacking(integers)
	flags := byte(layout.order)
	body := e.body[:1]
	if scale != 0 {
		flags, body = flags|flagScale, append(body, byte(scale))
	}
	if layout.shift != 0 {
		flags, body = flags|flagShift, append(body, byte(layout.shift))
	}
	if layout.width != 0 {
		flags, body = flags|flagWidth, append(body, byte(layout.width))
	}
	residuals := integers
	if layout.order >= 1 {
		body = binary.AppendVarint(body, integers[0])
		residuals = e.residuals[1:len(integers)]
	}
	if layout.order == 2 {
		body = binary.AppendVarint(body, residuals[0])
		for index := len(residuals) - 1; index > 0; index-- {
			residuals[index] -= residuals[index-1]
		}
		residuals = residuals[1:]
	}
	body = binary.AppendVarint(body, layout.base)
	e.patches = e.patches[:0]
	if layout.cost != 0 {
		var patchCount int
		if body, patchCount = e.packResiduals(body, residuals, layout); patchCount > 0 {
			flags, body = flags|flagPatches, append(append(body, byte(patchCount)), e.patches...)
		}
	}
	if len(e.exceptions) > 0 {
		flags, body = flags|flagExceptions, append(append(body, byte(len(e.exceptions)/9)), e.exceptions...)
	}
	body[0] = flags
	output = binary.AppendUvarint(append(output, byte(len(integers))), uint64(len(body)))
	return append(output, body...)
}

// packResiduals appends the bit-packed residuals to body, a prefix of e.body, and
// collects those that exceed the width in e.patches.
func (e *Encoder) packResiduals(body []byte, residuals []int64, layout packing) (_ []byte, patchCount int) {
	width, shift := uint(layout.width), uint(layout.shift)&63
	if width == 64 {
		for _, residual := range residuals {
			body = binary.LittleEndian.AppendUint64(body, uint64(residual-layout.base)>>shift)
		}
		return body, 0
	}
	limit, size := uint64(1)<<(width&63), len(body)
	var pending uint64
	var pendingBits uint
	for index, residual := range residuals {
		offset := uint64(residual-layout.base) >> shift
		if offset >= limit {
			e.patches = binary.AppendVarint(append(e.patches, byte(index)), (residual-layout.base)>>shift)
			patchCount++
			offset = 0
		}
		pending |= offset << (pendingBits & 63)
		pendingBits += width
		binary.LittleEndian.PutUint64(e.body[size:size+8], pending)
		size += int(pendingBits >> 3)
		pending >>= pendingBits & 56
		pendingBits &= 7
	}
	return e.body[:size+int(pendingBits+7)/8], patchCount
}

// choosePacking returns the smallest packing, with cost 0 for a constant frame.
// It leaves the first differences in e.residuals[1:].
func (e *Encoder) choosePacking(integers []int64) packing {
	count := len(integers)
	deltas := e.residuals[1:count]
	previous, minValue, maxValue := integers[0], integers[0], integers[0]
	var changedBits int64
	for index, value := range integers[1:] {
		deltas[index] = value - previous
		changedBits |= value - previous
		minValue, maxValue, previous = min(minValue, value), max(maxValue, value), value
	}
	if changedBits == 0 {
		return packing{base: minValue}
	}
	shift := bits.TrailingZeros64(uint64(changedBits))
	best := packDeltas(deltas, shift)
	best.cost += 8 * varintSize(best.base)
	if plain := packRange(0, minValue, maxValue, shift, count); plain.cost < best.cost {
		best = plain
	}
	// The second order needs one more varint, which short frames do not repay.
	if count >= 32 && best.width > 2 {
		low, high := int64(math.MaxInt64), int64(math.MinInt64)
		for index, delta := range deltas[1:] {
			low, high = min(low, delta-deltas[index]), max(high, delta-deltas[index])
		}
		second := packRange(2, low, high, shift, count-2)
		if second.cost += 8 * (varintSize(low) + varintSize(deltas[0])); second.cost < best.cost {
			best = second
		}
	}
	return best
}

// packRange returns the packing, without patches, of count residuals in [low, high].
func packRange(order int, low, high int64, shift, count int) packing {
	width := bits.Len64(uint64(high-low) >> (shift & 63))
	if width > maxLoadWidth {
		width = 64
	}
	return packing{order: order, shift: shift, width: width, base: low, cost: 1 + width*count}
}

// packDeltas returns the smallest first-order packing, with patches if they pay.
func packDeltas(deltas []int64, shift int) packing {
	low, high, lowNonNegative, negativeCount := deltas[0], deltas[0], uint64(math.MaxUint64), 0
	for _, delta := range deltas {
		low, high, lowNonNegative = min(low, delta), max(high, delta), min(lowNonNegative, uint64(delta))
		negativeCount += int(uint64(delta) >> 63)
	}
	best := packRange(1, low, high, shift, len(deltas))
	patchCost := 8 * (2 + best.width/7)
	if best.cost <= 2*patchCost {
		return best
	}
	base := low
	if negativeCount > 0 && negativeCount <= 1+len(deltas)/8 {
		base = int64(lowNonNegative)
	}
	var countByWidth [128]uint8
	for _, delta := range deltas {
		countByWidth[bits.Len64(uint64(delta-base)>>(shift&63))]++
	}
	patchCount := 0
	width := min(best.width, maxLoadWidth)
	if base != low || best.width > maxLoadWidth {
		for _, count := range countByWidth[width+1 : 65] {
			patchCount += int(count)
		}
	}
	for ; width >= 0 && patchCount*patchCost < best.cost; width-- {
		if cost := 9 + width*len(deltas) + patchCount*patchCost; cost < best.cost {
			best.width, best.base, best.cost = width, base, cost
		}
		patchCount += int(countByWidth[width])
	}
	return best
}

func varintSize(value int64) int { return (bits.Len64(uint64(value<<1^value>>63)|1) + 6) / 7 }
