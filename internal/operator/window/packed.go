package window

import (
	"math"
	"slices"
	"unsafe"

	"panedb/internal/sliceutil"
	"panedb/internal/store/cpu"
)

// packedValues is a row-major array of floats, with one row per kept sample of a run.
// Its format is the smallest that gives back every bit:
//
//	elementBytes  data                      value
//	0             bases                     base
//	1, 2, 4       bases, slopes, deltas     (base + slope*ordinal + delta) / divisor
//	8             values
//
// Each column has a float64 base and, for a counter, a float32 slope. They take headerBytes.
type packedValues struct {
	data                                    []byte
	columnCount                             int32
	elementBytes, headerBytes, divisorIndex uint8
}

const constantBytes, slopeBytes, floatBytes = 0, 4, 8

// packingDivisors are the usual resolutions of counters and gauges.
var packingDivisors = [...]float64{1, 1e2, 1e3, 1e6}

var zeroSlopes [2 * maxRunLength]float32

// viewAs reinterprets data, which must be aligned for T.
func viewAs[T any](data []byte) []T {
	var element T
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(data))), len(data)/int(unsafe.Sizeof(element)))
}

// allocateBytes returns an empty slice that is aligned for a float64.
func allocateBytes(memory *slab, capacity int) []byte {
	words := allocate[uint64](memory, (capacity+7)/8)
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), 8*cap(words))[:0]
}

// getRowOffset returns the position of a row in data.
func (p *packedValues) getRowOffset(row int) int {
	return (int(p.headerBytes) + row*int(p.elementBytes)) * int(p.columnCount)
}

func (p *packedValues) hasSlopes() bool { return p.headerBytes > floatBytes }

func (p *packedValues) getBases() []float64 { return viewAs[float64](p.data[:8*p.columnCount]) }

func (p *packedValues) getSlopes() []float32 {
	if !p.hasSlopes() {
		return zeroSlopes[:p.columnCount]
	}
	return viewAs[float32](p.data[8*p.columnCount : 12*p.columnCount])
}

// getElements returns count elements of a row, from firstColumn on.
func (p *packedValues) getElements(row, firstColumn, count int) []byte {
	return p.data[p.getRowOffset(row)+firstColumn*int(p.elementBytes):][:count*int(p.elementBytes)]
}

func predictValue(base float64, slope float32, ordinal float64) float64 {
	return base + float64(float64(slope)*ordinal)
}

// packValue returns the delta of value, and the bits that unpacking it gets wrong.
func packValue(value, predicted, divisor float64) (delta int32, changedBits uint64) {
	if divisor == 1 {
		delta = int32(value - predicted)
		return delta, math.Float64bits(predicted+float64(delta)) ^ math.Float64bits(value)
	}
	delta = int32(math.RoundToEven(value*divisor) - predicted)
	return delta, math.Float64bits((predicted+float64(delta))/divisor) ^ math.Float64bits(value)
}

// getValues returns len(buffer) values of a kept sample from firstColumn on. It may use buffer.
func (r *run) getValues(sample, firstColumn int, buffer []float64) []float64 {
	p := &r.values
	switch p.elementBytes {
	case constantBytes:
		return viewAs[float64](p.data)[firstColumn:][:len(buffer)]
	case floatBytes:
		return viewAs[float64](p.data)[sample*int(p.columnCount)+firstColumn:][:len(buffer)]
	case 1:
		unpackDeltas[int8](r, sample, firstColumn, buffer)
	case 2:
		unpackDeltas[int16](r, sample, firstColumn, buffer)
	default:
		unpackDeltas[int32](r, sample, firstColumn, buffer)
	}
	return buffer
}

func unpackDeltas[T int8 | int16 | int32](r *run, sample, firstColumn int, output []float64) {
	p := &r.values
	deltas, bases := viewAs[T](p.data[p.getRowOffset(sample):])[firstColumn:][:len(output)], viewAs[float64](p.data)[firstColumn:][:len(output)]
	slopes, ordinal, divisor := p.getSlopes()[firstColumn:][:len(output)], float64(r.samples.get(sample).getOrdinal()), packingDivisors[p.divisorIndex]
	if prefersVectors(len(output)) {
		unpackVectors(output, bases, slopes, p.getElements(sample, firstColumn, len(output)), ordinal, divisor)
		return
	}
	for i, delta := range deltas {
		output[i] = predictValue(bases[i], slopes[i], ordinal) + float64(delta)
		if divisor != 1 {
			output[i] /= divisor
		}
	}
}

// findExtremes sets output to the extreme of each column over the row first and the rows from from to last, without
// unpacking the others. It reports false for floats. The values must have no slopes, so that they ascend with their deltas.
func (p *packedValues) findExtremes(output []float64, first, from, last int, inversion int64) bool {
	switch p.elementBytes {
	case floatBytes:
		return false
	case constantBytes:
		for column, value := range p.getBases() {
			output[column] = decodeKey(encodeKey(value, inversion), inversion)
		}
	case 1:
		findExtremeDeltas[int8](p, output, first, from, last, int8(inversion))
	case 2:
		findExtremeDeltas[int16](p, output, first, from, last, int16(inversion))
	default:
		findExtremeDeltas[int32](p, output, first, from, last, int32(inversion))
	}
	return true
}

func findExtremeDeltas[T int8 | int16 | int32](p *packedValues, output []float64, first, from, last int, inversion T) {
	deltas, stride, divisor := viewAs[T](p.data[p.getRowOffset(0):]), int(p.columnCount), packingDivisors[p.divisorIndex]
	for column, base := range p.getBases() {
		largest := deltas[first*stride+column] ^ inversion
		for row := from; row <= last; row++ {
			largest = max(largest, deltas[row*stride+column]^inversion)
		}
		output[column] = (base + float64(largest^inversion)) / divisor
	}
}

// storeDeltas sets the row-major elements from column-major deltas of rowCount rows.
func (p *packedValues) storeDeltas(elements []byte, deltas []int32, rowCount int) {
	switch p.elementBytes {
	case 1:
		transposeColumns(viewAs[int8](elements), deltas, rowCount)
	case 2:
		transposeColumns(viewAs[int16](elements), deltas, rowCount)
	default:
		transposeColumns(viewAs[int32](elements), deltas, rowCount)
	}
}

func transposeColumns[To, From int8 | int16 | int32 | float64](rows []To, columns []From, rowCount int) {
	for row := range rowCount {
		output, index := rows[row*(len(rows)/rowCount):][:len(rows)/rowCount], row
		for column := range output {
			output[column] = To(columns[index])
			index += rowCount
		}
	}
}

// findElementBytes returns the size of an integer that holds each of deltas times margin.
func findElementBytes(deltas []int32, margin int32) uint8 {
	var magnitude int32
	for _, delta := range deltas {
		magnitude |= delta ^ delta>>31
	}
	switch {
	case magnitude <= math.MaxInt8/margin:
		return 1
	case magnitude <= math.MaxInt16/margin:
		return 2
	}
	return 4
}

// addRows appends count rows with arbitrary values that fit the format.
func (p *packedValues) addRows(count int) {
	length, addedBytes := len(p.data), count*int(p.columnCount)*int(p.elementBytes)
	if length+addedBytes > cap(p.data) {
		p.data = append(allocateBytes(&slab{isSealed: true}, length+max(2*addedBytes, length/4)), p.data...)
	}
	p.data = p.data[:length+addedBytes]
	clear(p.data[length:])
}

func prefetchSlice[T any](elements []T) {
	if len(elements) > 0 {
		cpu.PrefetchRange(unsafe.Pointer(&elements[0]), len(elements)*int(unsafe.Sizeof(elements[0])))
	}
}

// prefetchRows starts to load the header and two rows, which may be outside the array.
func (p *packedValues) prefetchRows(first, second int) {
	const cacheLineBytes = 64
	data := p.data[:cap(p.data)]
	if len(data) == 0 {
		return
	}
	headerBytes, rowBytes := p.getRowOffset(0), int(p.elementBytes)*int(p.columnCount)
	firstRow := unsafe.Pointer(&data[min(uint(headerBytes+first*rowBytes), uint(len(data)-1))])
	secondRow := unsafe.Pointer(&data[min(uint(headerBytes+second*rowBytes), uint(len(data)-1))])
	if rowBytes <= cacheLineBytes/2 && headerBytes <= cacheLineBytes/2 {
		// Such a header mostly shares a line with the end of run.samples.
		cpu.Prefetch(firstRow, secondRow)
		return
	}
	prefetchSlice(data[:headerBytes])
	cpu.PrefetchRange(firstRow, rowBytes)
	cpu.PrefetchRange(secondRow, rowBytes)
}

// packer writes packedValues. It reuses its buffers.
type packer struct {
	// memory and isCounter describe the Lookahead of the runs.
	memory    *slab
	isCounter bool

	ordinals, bases, columns, row []float64
	slopes                        []float32
	samples                       []keptSample
	deltas                        []int32 // column-major
}

// minPackedSampleCount is the number of samples from which their spread predicts that of later ones.
const minPackedSampleCount = 3

// packValues returns the column-major values of samples, with room for rowCapacity rows.
func (k *packer) packValues(values []float64, samples []keptSample, columnCount, rowCapacity int) packedValues {
	p, rowCount := k.selectFormat(values, samples), len(samples)
	p.columnCount = int32(columnCount)
	p.data = allocateBytes(k.memory, p.getRowOffset(rowCapacity))[:p.getRowOffset(rowCount)]
	switch p.elementBytes {
	case floatBytes:
		transposeColumns(viewAs[float64](p.data), values, rowCount)
	case constantBytes:
		bases := p.getBases()
		for column := range bases {
			bases[column] = values[column*rowCount]
		}
	default:
		copy(p.getBases(), k.bases)
		if p.hasSlopes() {
			copy(p.getSlopes(), k.slopes)
		}
		p.storeDeltas(p.data[p.getRowOffset(0):], k.deltas, rowCount)
	}
	return p
}

// selectFormat returns packedValues without data. For a format with deltas, it leaves them in k.
func (k *packer) selectFormat(values []float64, samples []keptSample) packedValues {
	if len(samples) >= minPackedSampleCount && hasConstantColumns(values, len(samples)) {
		return packedValues{elementBytes: constantBytes, headerBytes: floatBytes}
	}
	k.ordinals = sliceutil.Resize(k.ordinals, len(samples))
	for row, sample := range samples {
		k.ordinals[row] = float64(sample.getOrdinal())
	}
	for index, divisor := range packingDivisors {
		if len(samples) == 0 || !k.computeDeltas(values, divisor) {
			continue
		}
		p := packedValues{elementBytes: 4, headerBytes: floatBytes, divisorIndex: uint8(index)}
		if k.isCounter {
			p.headerBytes += slopeBytes
		}
		if len(samples) >= minPackedSampleCount {
			const extensionMargin = 2
			p.elementBytes = findElementBytes(k.deltas, extensionMargin)
		}
		return p
	}
	return packedValues{elementBytes: floatBytes}
}

func hasEqualBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func hasConstantColumns(values []float64, rowCount int) bool {
	for start := 0; start < len(values); start += rowCount {
		if column := values[start:][:rowCount]; !slices.EqualFunc(column[1:], column[:rowCount-1], hasEqualBits) {
			return false
		}
	}
	return true
}

// computeDeltas sets bases, slopes and deltas, and reports whether they give back every bit.
func (k *packer) computeDeltas(values []float64, divisor float64) bool {
	rowCount, ordinals := len(k.ordinals), k.ordinals
	k.bases, k.slopes, k.deltas = k.bases[:0], k.slopes[:0], sliceutil.Resize(k.deltas, len(values))
	var slopeFactor float64
	if k.isCounter && rowCount > 1 {
		slopeFactor = divisor / (ordinals[rowCount-1] - ordinals[0])
	}
	for start := 0; start < len(values); start += rowCount {
		column, deltas := values[start:][:rowCount], k.deltas[start:][:rowCount]
		slope := float32(math.RoundToEven((column[rowCount-1] - column[0]) * slopeFactor))
		base := predictValue(math.RoundToEven(column[rowCount-1]*divisor), slope, -ordinals[rowCount-1])
		if math.IsNaN(base) || math.IsInf(base, 0) || !packColumn(deltas, column, ordinals, base, slope, divisor) {
			return false
		}
		k.bases, k.slopes = append(k.bases, base), append(k.slopes, slope)
	}
	return true
}

// packColumn sets deltas, and reports whether they give back every bit of values.
func packColumn(deltas []int32, values, ordinals []float64, base float64, slope float32, divisor float64) bool {
	if isExact, hasRun := packColumnVectors(deltas, values, ordinals, base, float64(slope), divisor); hasRun {
		return isExact
	}
	var difference uint64
	for row, value := range values {
		delta, changedBits := packValue(value, predictValue(base, slope, ordinals[row]), divisor)
		deltas[row], difference = delta, difference|changedBits
	}
	return difference == 0
}

// setValues sets a kept sample of r from firstColumn on. It changes the format if they do not fit.
func (k *packer) setValues(r *run, sample, firstColumn int, values []float64) {
	if k.trySetValues(r, sample, firstColumn, values) {
		return
	}
	rowCount, columnCount := r.samples.getCount(), int(r.values.columnCount)
	k.columns, k.row = sliceutil.Resize(k.columns, rowCount*columnCount), sliceutil.Resize(k.row, columnCount)
	for row := range rowCount {
		for column, value := range r.getValues(row, 0, k.row) {
			k.columns[column*rowCount+row] = value
		}
	}
	for i, value := range values {
		k.columns[(firstColumn+i)*rowCount+sample] = value
	}
	k.samples = r.samples.appendTo(k.samples[:0])
	r.values = k.packValues(k.columns, k.samples, columnCount, rowCount*cap(r.samples.words)/len(r.samples.words))
}

// trySetValues is setValues in the present format. It reports whether the values fit.
func (k *packer) trySetValues(r *run, sample, firstColumn int, values []float64) bool {
	p := &r.values
	if p.elementBytes == constantBytes {
		return slices.EqualFunc(p.getBases()[firstColumn:][:len(values)], values, hasEqualBits)
	}
	elements := p.getElements(sample, firstColumn, len(values))
	if p.elementBytes == floatBytes {
		copy(viewAs[float64](elements), values)
		return true
	}
	k.deltas = sliceutil.Resize(k.deltas, len(values))
	bases, slopes, deltas := p.getBases()[firstColumn:][:len(values)], p.getSlopes()[firstColumn:][:len(values)], k.deltas[:len(values)]
	ordinal, divisor := float64(r.samples.get(sample).getOrdinal()), packingDivisors[p.divisorIndex]
	var difference uint64
	for i, value := range values {
		delta, changedBits := packValue(value, predictValue(bases[i], slopes[i], ordinal), divisor)
		deltas[i], difference = delta, difference|changedBits
	}
	if difference != 0 || findElementBytes(deltas, 1) > p.elementBytes {
		return false
	}
	p.storeDeltas(elements, deltas, 1)
	return true
}
