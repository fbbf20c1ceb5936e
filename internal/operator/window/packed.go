package window

import (
	"math"
	"slices"
	"unsafe"

	"panedb/internal/sliceutil"
	"panedb/internal/store/cpu"
)

// packedValues is a row-major array of floats. It takes 32 bits for each if, at one
// decimal scale, the values of every column are integers close to each other.
type packedValues struct {
	columnCount int
	// If divisor is 0, floats has the values. Otherwise it has one base per column,
	// and a value is (base + delta) / divisor.
	divisor float64
	floats  []float64
	deltas  []int32
}

// packingDivisors are the usual resolutions of counters and gauges.
var packingDivisors = [...]float64{1, 1e2, 1e3, 1e6}

// packValues returns column-major values in memory, with room for rowCapacity rows.
func packValues(values []float64, columnCount, rowCapacity int, memory *slab, scratch *packedValues) packedValues {
	p, rowCount := packedValues{columnCount: columnCount}, len(values)/columnCount
	for _, divisor := range packingDivisors {
		if rowCount > 0 && scratch.packColumns(values, columnCount, divisor) {
			p.divisor, p.floats = divisor, append(allocate[float64](memory, columnCount), scratch.floats...)
			p.deltas = append(allocate[int32](memory, rowCapacity*columnCount), scratch.deltas...)
			return p
		}
	}
	p.floats = allocate[float64](memory, rowCapacity*columnCount)[:len(values)]
	for row := range rowCount {
		for column := range columnCount {
			p.floats[row*columnCount+column] = values[column*rowCount+row]
		}
	}
	return p
}

// packColumns sets floats and deltas, and reports whether they give back every bit.
func (p *packedValues) packColumns(values []float64, columnCount int, divisor float64) bool {
	rowCount := len(values) / columnCount
	p.floats, p.deltas = sliceutil.Resize(p.floats, columnCount), sliceutil.Resize(p.deltas, len(values))
	for column := range columnCount {
		input, deltas := values[column*rowCount:][:rowCount], p.deltas[column:]
		base := math.RoundToEven(input[rowCount-1] * divisor)
		var difference uint64
		for row, value := range input {
			delta, changedBits := packValue(value, base, divisor)
			deltas[row*columnCount], difference = delta, difference|changedBits
		}
		p.floats[column] = base
		if difference != 0 {
			return false
		}
	}
	return true
}

// packValue returns the delta of value, and the bits that unpacking it gets wrong.
func packValue(value, base, divisor float64) (delta int32, changedBits uint64) {
	if divisor == 1 {
		delta = int32(value - base)
		return delta, math.Float64bits(base+float64(delta)) ^ math.Float64bits(value)
	}
	delta = int32(math.RoundToEven(value*divisor) - base)
	return delta, math.Float64bits((base+float64(delta))/divisor) ^ math.Float64bits(value)
}

func prefetchSlice[T any](elements []T) {
	if len(elements) > 0 {
		cpu.PrefetchRange(unsafe.Pointer(&elements[0]), len(elements)*int(unsafe.Sizeof(elements[0])))
	}
}

func (p *packedValues) prefetchBases() {
	if p.divisor != 0 {
		prefetchSlice(p.floats)
	}
}

// prefetchRow does nothing for a row outside the capacity.
func (p *packedValues) prefetchRow(row int) {
	switch from, to := row*p.columnCount, (row+1)*p.columnCount; {
	case row < 0:
	case p.divisor == 0 && to <= cap(p.floats):
		prefetchSlice(p.floats[from:to])
	case to <= cap(p.deltas):
		prefetchSlice(p.deltas[from:to])
	}
}

// addRows appends count rows with undefined values.
func (p *packedValues) addRows(count int) {
	count *= p.columnCount
	if p.divisor == 0 {
		p.floats = slices.Grow(p.floats, count)[:len(p.floats)+count]
	} else {
		p.deltas = slices.Grow(p.deltas, count)[:len(p.deltas)+count]
	}
}

// setValues sets a row from firstColumn on, and reports whether the values fit.
func (p *packedValues) setValues(row, firstColumn int, values []float64) bool {
	if p.divisor == 0 {
		copy(p.floats[row*p.columnCount+firstColumn:], values)
		return true
	}
	bases, deltas := p.floats[firstColumn:][:len(values)], p.deltas[row*p.columnCount+firstColumn:][:len(values)]
	var difference uint64
	for i, value := range values {
		delta, changedBits := packValue(value, bases[i], p.divisor)
		deltas[i], difference = delta, difference|changedBits
	}
	return difference == 0
}

// getValues returns len(buffer) values of a row from firstColumn on. It may use buffer.
func (p *packedValues) getValues(row, firstColumn int, buffer []float64) []float64 {
	if p.divisor == 0 {
		return p.floats[row*p.columnCount+firstColumn:][:len(buffer)]
	}
	bases, deltas := p.floats[firstColumn:][:len(buffer)], p.deltas[row*p.columnCount+firstColumn:][:len(buffer)]
	for i := unpackVectors(buffer, bases, deltas, p.divisor); i < len(buffer); i++ {
		buffer[i] = (bases[i] + float64(deltas[i])) / p.divisor
	}
	return buffer
}
