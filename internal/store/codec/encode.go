package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// MaxFrameSize bounds a numeric frame: a header, a residual and an exception for each
// element, and patches. An Encoder grows its output unless that much is free.
const MaxFrameSize = 32 + MaxFrameLength*(8+exceptionSize) + maxPatchCount*9 + packPadding

// maxScaledInteger keeps the rounding error of value * 10^scale below 0.5.
const maxScaledInteger = 1 << 50

// Encoder holds the buffers for encoding. The zero value is ready to use.
type Encoder struct {
	integers [MaxFrameLength]int64
	// differences holds the first and second differences of a frame.
	differences [2][MaxFrameLength]int64
	exceptions  []byte
	patches     []byte
}

// AppendIntegers appends values as a sequence of frames.
func (e *Encoder) AppendIntegers(output []byte, values []int64) []byte {
	for len(values) > 0 {
		count := min(len(values), MaxFrameLength)
		output = e.appendFrame(output, values[:count], 0)
		values = values[count:]
	}
	return output
}

// AppendFloats appends values as a sequence of frames.
func (e *Encoder) AppendFloats(output []byte, values []float64) []byte {
	for len(values) > 0 {
		count := min(len(values), MaxFrameLength)
		output = e.appendFloatFrame(output, values[:count])
		values = values[count:]
	}
	return output
}

func (e *Encoder) appendFloatFrame(output []byte, values []float64) []byte {
	patterns := castToIntegers(values)
	if patterns[0] == patterns[len(patterns)-1] && patterns[0] == convertInteger(int64(values[0]), 1) && slices.Equal(patterns[1:], patterns[:len(patterns)-1]) {
		// The frame of a constant does not depend on its length.
		e.exceptions, e.integers[0] = e.exceptions[:0], int64(values[0])
		return e.appendFrame(output, e.integers[:1], 0)
	}
	return e.appendFrame(output, e.integers[:len(values)], e.convertFloats(values))
}

// convertFloats fills e.integers and e.exceptions and returns the scale byte.
func (e *Encoder) convertFloats(values []float64) byte {
	integers := e.integers[:len(values)]
	for scale := 0; scale != scaleBits; {
		required := e.convertDecimals(integers, values, scale)
		if required == scale {
			return byte(scale + flagExceptions*min(len(e.exceptions), 1))
		}
		scale = required
	}
	e.exceptions = e.exceptions[:0]
	copy(integers, castToIntegers(values))
	if slices.ContainsFunc(integers, isNaNPattern) {
		return scaleBits | flagExceptions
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
			// Only a product within its rounding error of an integer is worth a division.
			const roundingBias, maxRelativeError = 1 << 52, 1.0 / (1 << 51)
			scaled := float64(math.Abs(value) * powersOfTen[larger])
			if math.Abs(scaled+roundingBias-roundingBias-scaled) > scaled*maxRelativeError {
				continue
			}
			if _, exact := scaleDecimal(value, powersOfTen[larger]); exact {
				return larger
			}
		}
		if exceptionCount := len(e.exceptions) / exceptionSize; exceptionCount > 1+index/2 {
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
	order, width int
	// base is not shifted.
	base       int64
	hasPatches bool
	// cost is the estimated size in bits.
	cost int
}

// appendFrame appends one frame. scale is its scale byte without flagPatches.
func (e *Encoder) appendFrame(output []byte, integers []int64, scale byte) []byte {
	summary := differenceSummary{minValue: integers[0], maxValue: integers[0]}
	if len(integers) > 1 {
		computeDifferences(e.differences[0][:], integers, &summary)
	}
	layout, shift := packing{base: summary.minValue}, uint(bits.TrailingZeros64(summary.changedBits)&63)
	if summary.changedBits != 0 {
		e.choosePacking(&layout, integers, &summary, shift)
	}
	first, differences := encodeZigzag(summary.minValue), integers
	var base, delta uint64
	if layout.order > 0 {
		first, base = encodeZigzag(integers[0]), encodeZigzag(layout.base>>shift)
		differences = e.differences[layout.order-1][:len(integers)-layout.order]
	}
	if layout.order == 2 {
		delta = encodeZigzag(e.differences[0][0] >> shift)
	}
	e.patches = e.patches[:0]
	if layout.hasPatches {
		e.extractPatches(differences, &layout, shift)
		scale |= flagPatches
	}
	const maxExactInteger = 1 << 53
	isNarrow := !layout.hasPatches && layout.width <= maxNarrowWidth && summary.minValue >= -maxExactInteger &&
		summary.maxValue <= maxExactInteger && (summary.maxValue-summary.minValue)>>shift <= math.MaxInt32

	output = slices.Grow(output, MaxFrameSize)
	frame, size := (*[MaxFrameSize]byte)(output[len(output):cap(output)]), 2
	sizes := getSizeCode(first) | getSizeCode(base|delta)<<3
	if scale != 0 {
		sizes, frame[size], size = sizes|flagScale, scale, size+1
	}
	if shift != 0 {
		sizes, frame[size], size = sizes|flagShift, byte(shift), size+1
	}
	frame[0], frame[1] = byte(newPackingCode(layout.order, layout.width, isNarrow)), sizes
	binary.LittleEndian.PutUint64(frame[size:], first)
	size += getFieldSize(sizes)
	binary.LittleEndian.PutUint64(frame[size:], base)
	size += getFieldSize(sizes >> 3)
	if layout.order == 2 {
		binary.LittleEndian.PutUint64(frame[size:], delta)
		size += getFieldSize(sizes >> 3)
	}
	if layout.width > 0 {
		packResiduals(frame[size:], differences, layout.base, shift, uint(layout.width))
		size += (len(differences)*layout.width + 7) >> 3
	}
	output = output[:len(output)+size]
	if layout.hasPatches {
		output = append(output, e.patches...)
	}
	if scale&flagExceptions != 0 {
		output = append(append(output, byte(len(e.exceptions)/exceptionSize)), e.exceptions...)
	}
	return output
}

// extractPatches moves the differences that exceed the width to e.patches.
func (e *Encoder) extractPatches(differences []int64, layout *packing, shift uint) {
	var indexes [maxPatchCount + 1]uint8
	count := 0
	for index, difference := range differences {
		indexes[count] = uint8(index)
		if uint64(difference-layout.base)>>(shift&63)>>(layout.width&63) != 0 {
			count++
		}
	}
	var usedBits uint64
	for _, index := range indexes[:count] {
		usedBits |= encodeZigzag((differences[index] - layout.base) >> shift)
	}
	sizeCode := getSizeCode(usedBits)
	e.patches = append(e.patches, byte(count-1)<<3|sizeCode)
	for _, index := range indexes[:count] {
		extended := binary.LittleEndian.AppendUint64(append(e.patches, index), encodeZigzag((differences[index]-layout.base)>>shift))
		e.patches, differences[index] = extended[:len(extended)-8+getFieldSize(sizeCode)], layout.base
	}
}

// choosePacking sets best to the smallest packing of integers, whose differences are in
// e.differences[0] and are not all 0. It leaves the second differences in e.differences[1].
func (e *Encoder) choosePacking(best *packing, integers []int64, summary *differenceSummary, shift uint) {
	count := len(integers)
	deltas := e.differences[0][:count-1]
	best.order, best.base, best.width = 1, summary.minDelta, getWidth(summary.minDelta, summary.maxDelta, shift)
	best.cost = best.width * len(deltas)
	// Outliers are searched for if a few differences are negative, as at a counter
	// reset, or if the mean difference is far below the middle of their range.
	hasFewNegative := summary.negativeCount > 0 && summary.negativeCount <= 1+count/8 && summary.negativeCount < len(deltas)
	isSkewed := float64(integers[count-1]-integers[0]) < float64(count-1)*(0.7*float64(summary.minDelta)+0.3*float64(summary.maxDelta))
	if hasFewNegative {
		best.choosePatches(deltas, int64(summary.minUnsignedDelta), shift)
	} else if isSkewed {
		best.choosePatches(deltas, summary.minDelta, shift)
	}
	best.cost += 8 * int(getSizeCode(encodeZigzag(best.base>>shift)))
	if width := getWidth(summary.minValue, summary.maxValue, shift); width*count < best.cost {
		best.order, best.base, best.width, best.cost, best.hasPatches = 0, summary.minValue, width, width*count, false
	}
	// The second order needs one more field, which short frames do not repay.
	if count >= 32 && best.width > 2 {
		var second differenceSummary
		computeDifferences(e.differences[1][:], deltas, &second)
		width := getWidth(second.minDelta, second.maxDelta, shift)
		if width*(count-2)+16*int(getSizeCode(encodeZigzag(second.minDelta>>shift)|encodeZigzag(deltas[0]>>shift))) < best.cost {
			best.order, best.base, best.width, best.hasPatches = 2, second.minDelta, width, false
		}
	}
}

// getWidth returns the width of residuals in [low, high].
func getWidth(low, high int64, shift uint) int {
	if width := bits.Len64(uint64(high-low) >> (shift & 63)); width <= maxLoadWidth {
		return width
	}
	return 64
}

// choosePatches replaces p by a smaller packing of deltas from base, if patches allow one.
func (p *packing) choosePatches(deltas []int64, base int64, shift uint) {
	// A list of patches needs its header, and often the scale byte.
	const listCost = 16
	patchCost := 8 * (2 + p.width/8)
	if p.cost <= listCost+patchCost {
		return
	}
	// Residuals wider than the first candidate are counted together, one above it. Neighbors
	// use different counters, so that an increment does not wait for the previous one.
	width := min(p.width, maxLoadWidth)
	var counts [64][4]uint8
	for index, delta := range deltas {
		counts[min(bits.Len64(uint64(delta-base)>>(shift&63)), width+1)&63][index&3]++
	}
	for patchCount := 0; width >= 0; width-- {
		wider := &counts[width+1]
		patchCount += int(wider[0] + wider[1] + wider[2] + wider[3])
		if patchCount > maxPatchCount || patchCount*patchCost >= p.cost {
			return
		}
		if cost := listCost + width*len(deltas) + patchCount*patchCost; cost < p.cost {
			p.width, p.base, p.cost, p.hasPatches = width, base, cost, patchCount > 0
		}
	}
}
