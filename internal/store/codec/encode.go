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
	integers [MaxFrameLength]int64
	// differences holds the first and second differences of a frame.
	differences [2][MaxFrameLength]int64
	exceptions  []byte
	patches     []byte
	body        [maxBodySize]byte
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
	integers := e.integers[:len(values)]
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

// convertDecimals converts values at scale and returns scale, or returns the
// larger scale that one of the values requires.
func (e *Encoder) convertDecimals(integers []int64, values []float64, scale int) int {
	e.exceptions = e.exceptions[:0]
	for index := 0; index < len(values); index++ {
		index += scaleDecimals(integers[index:], values[index:], powersOfTen[scale])
		if index == len(values) {
			break
		}
		value := values[index]
		for larger := scale + 1; larger < len(powersOfTen) && math.Abs(value)*powersOfTen[larger] < maxScaledInteger; larger++ {
			if _, exact := scaleDecimal(value, powersOfTen[larger]); exact {
				return larger
			}
		}
		if exceptionCount := len(e.exceptions) / 9; exceptionCount > 1+index/2 {
			return scaleBits
		}
		e.exceptions = binary.LittleEndian.AppendUint64(append(e.exceptions, byte(index)), math.Float64bits(value))
		integers[index] = 0
		if index > 0 {
			integers[index] = integers[index-1]
		}
	}
	return scale
}

// packing describes how the residuals of a frame are stored.
type packing struct {
	order, shift, width int
	base                int64
	hasPatches          bool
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
		residuals = e.differences[layout.order-1][:len(integers)-layout.order]
	}
	if layout.order == 2 {
		body = binary.AppendVarint(body, e.differences[0][0])
	}
	body = binary.AppendVarint(body, layout.base)
	var patchCount int
	if layout.hasPatches {
		patchCount = e.extractPatches(residuals, layout)
	}
	if layout.width > 0 {
		body = e.packResiduals(body, residuals, layout)
	}
	if patchCount > 0 {
		flags, body = flags|flagPatches, append(append(body, byte(patchCount)), e.patches...)
	}
	if len(e.exceptions) > 0 {
		flags, body = flags|flagExceptions, append(append(body, byte(len(e.exceptions)/9)), e.exceptions...)
	}
	body[0] = flags
	output = binary.AppendUvarint(append(output, byte(len(integers))), uint64(len(body)))
	return append(output, body...)
}

// extractPatches moves the residuals that exceed the width to e.patches and counts them.
func (e *Encoder) extractPatches(residuals []int64, layout packing) (patchCount int) {
	e.patches = e.patches[:0]
	base, shift, limit := layout.base, layout.shift&63, uint64(1)<<layout.width
	for index, residual := range residuals {
		if uint64(residual-base)>>shift >= limit {
			e.patches = binary.AppendVarint(append(e.patches, byte(index)), (residual-base)>>shift)
			residuals[index] = base
			patchCount++
		}
	}
	return patchCount
}

// packResiduals appends the bit-packed residuals to body, a prefix of e.body.
func (e *Encoder) packResiduals(body []byte, residuals []int64, layout packing) []byte {
	base, width, shift := layout.base, uint(layout.width), uint(layout.shift)&63
	size := len(body) + (len(residuals)*layout.width+7)/8
	position := len(body)
	var pending uint64
	var pendingBits uint
	// Narrow residuals are combined in fours, which shortens the dependency chain.
	for ; width <= maxLoadWidth/4 && len(residuals) >= 4; residuals = residuals[4:] {
		low := uint64(residuals[0]-base)>>shift | uint64(residuals[1]-base)>>shift<<(width&63)
		high := uint64(residuals[2]-base)>>shift | uint64(residuals[3]-base)>>shift<<(width&63)
		pending |= (low | high<<(2*width&63)) << (pendingBits & 7)
		binary.LittleEndian.PutUint64(e.body[position:position+8], pending)
		pendingBits += 4 * width
		position, pending, pendingBits = position+int(pendingBits>>3), pending>>(pendingBits&56), pendingBits&7
	}
	for _, residual := range residuals {
		pending |= uint64(residual-base) >> shift << (pendingBits & 7)
		binary.LittleEndian.PutUint64(e.body[position:position+8], pending)
		pendingBits += width
		position, pending, pendingBits = position+int(pendingBits>>3), pending>>(pendingBits&120), pendingBits&7
	}
	return e.body[:size]
}

// choosePacking returns the smallest packing. It leaves its residuals in e.differences.
func (e *Encoder) choosePacking(integers []int64) packing {
	count := len(integers)
	var first, second differenceSummary
	if count > 1 {
		computeDifferences(e.differences[0][:], integers, &first)
	}
	if first.changedBits == 0 {
		return packing{base: integers[0]}
	}
	deltas, shift := e.differences[0][:count-1], bits.TrailingZeros64(first.changedBits)
	best := packRange(1, first.minDelta, first.maxDelta, shift, count-1)
	// Outliers are searched for if a few differences are negative, as at a counter
	// reset, or if the mean difference is far below the middle of their range.
	hasFewNegative := first.negativeCount > 0 && first.negativeCount <= 1+count/8
	isSkewed := float64(integers[count-1]-integers[0]) < float64(count-1)*(0.7*float64(first.minDelta)+0.3*float64(first.maxDelta))
	if hasFewNegative {
		best = choosePatches(best, deltas, int64(first.minUnsignedDelta))
	} else if isSkewed {
		best = choosePatches(best, deltas, first.minDelta)
	}
	best.cost += 8 * varintSize(best.base)
	if plain := packRange(0, first.minValue, first.maxValue, shift, count); plain.cost < best.cost {
		best = plain
	}
	// The second order needs one more varint, which short frames do not repay.
	if count >= 32 && best.width > 2 {
		computeDifferences(e.differences[1][:], deltas, &second)
		smooth := packRange(2, second.minDelta, second.maxDelta, shift, count-2)
		smooth.cost += 8 * (varintSize(smooth.base) + varintSize(deltas[0]))
		if smooth.cost < best.cost {
			best = smooth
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
	return packing{order: order, shift: shift, width: width, base: low, cost: width * count}
}

// choosePatches returns best, or a smaller packing of deltas from base with patches.
func choosePatches(best packing, deltas []int64, base int64) packing {
	patchCost := 8 * (2 + best.width/7)
	if best.cost <= 2*patchCost {
		return best
	}
	// Offsets wider than the first candidate are counted together, one above it.
	width, shift := min(best.width, maxLoadWidth), best.shift&63
	var countByWidth [64]uint8
	for _, delta := range deltas {
		countByWidth[min(bits.Len64(uint64(delta-base)>>shift), width+1)&63]++
	}
	for patchCount := int(countByWidth[width+1]); width >= 0 && patchCount*patchCost < best.cost; width-- {
		if cost := 8 + width*len(deltas) + patchCount*patchCost; cost < best.cost {
			best.width, best.base, best.cost, best.hasPatches = width, base, cost, true
		}
		patchCount += int(countByWidth[width])
	}
	return best
}

func varintSize(value int64) int { return (bits.Len64(uint64(value<<1^value>>63)|1) + 6) / 7 }
