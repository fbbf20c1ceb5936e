package exactsum

import (
	"math"
	"unsafe"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// Vector is an array of exact sums, each with a count of contributions. An
// element takes 20 bytes until it spills. An element whose count is zero has
// no point. The zero value is an empty array.
//
// Methods that only read a Vector are safe for concurrent use.
type Vector struct {
	// The sum of element i is high[i] + low[i]. If high[i] is NaN, the element
	// has spilled, and low[i] is its index in spills.
	high, low []float64
	counts    []int32
	spills    []wide
	// freeSpills lists the unused indexes of spills.
	freeSpills []int
}

// Len returns the number of elements.
func (v *Vector) Len() int { return len(v.counts) }

// Grow appends count empty elements.
func (v *Vector) Grow(count int) {
	v.high = matrix.Extend(v.high, count)
	v.low = matrix.Extend(v.low, count)
	v.counts = matrix.Extend(v.counts, count)
}

// Bytes returns the approximate heap size.
func (v *Vector) Bytes() int {
	const typicalDigitBytes = 64
	return 8*cap(v.high) + 8*cap(v.low) + 4*cap(v.counts) + cap(v.spills)*(int(unsafe.Sizeof(wide{}))+typicalDigitBytes)
}

// Counts returns the count of every element. The caller must not modify it.
func (v *Vector) Counts() []int32 { return v.counts }

// Prefetch starts to load count elements, from first on, into the CPU cache.
func (v *Vector) Prefetch(first, count int) {
	source := v.slice(first, first+count)
	prefetchElements(&source, count)
}

// Clear empties the elements with indexes in [from, to).
func (v *Vector) Clear(from, to int) {
	for index := from; len(v.spills) > len(v.freeSpills) && index < to; index++ {
		v.releaseSpill(index)
	}
	clear(v.high[from:to])
	clear(v.low[from:to])
	clear(v.counts[from:to])
}

// Add adds one term to an element and increments its count.
func (v *Vector) Add(index int, term float64) {
	v.counts[index]++
	v.addUncounted(index, term)
}

// AddRange adds terms[i] to the element first+i, except where the term is
// matrix.Absent.
func (v *Vector) AddRange(first int, terms []float64) {
	for len(terms) > 0 {
		target := v.slice(first, first+len(terms))
		added := addRange(&target, terms)
		if added == len(terms) {
			return
		}
		v.Add(first+added, terms[added])
		first, terms = first+added+1, terms[added+1:]
	}
}

// AddRows is AddRange for the given rows of terms, which is row-major with width columns.
func (v *Vector) AddRows(first int, terms []float64, width int, rows []int32) {
	// A few elements that need more than two words leave the others to the kernel.
	const scalarLength = 8
	for done := 0; done < width && len(rows) > 0; {
		target := v.slice(first+done, first+width)
		count, isSupported := addRowVectors(&target, terms[done:], width, rows)
		end := width
		done += count
		if isSupported {
			end = min(done+scalarLength, width)
		}
		for i := 0; i < len(rows) && done < end; i++ {
			v.AddRange(first+done, terms[int(rows[i])*width:][done:end])
		}
		done = end
	}
}

// AddScattered adds terms[i] to the element first+rows[i]*stride, except where
// the term is matrix.Absent or the row is negative.
func (v *Vector) AddScattered(first, stride int, rows []int32, terms []float64) {
	highs, lows, counts := v.high, v.low[:len(v.high)], v.counts[:len(v.high)]
	for i, term := range terms[:len(rows)] {
		if rows[i] < 0 || matrix.IsAbsent(term) {
			continue
		}
		index := first + int(rows[i])*stride
		counts[index]++
		high, carry := twoSum(highs[index], term)
		if low, residual := twoSum(lows[index], carry); residual == 0 {
			highs[index], lows[index] = high, low
		} else {
			v.addUncounted(index, term)
		}
	}
}

// AddSum adds all terms of sum to one element, as one contribution.
func (v *Vector) AddSum(index int, sum *Sum) {
	v.Add(index, sum.high)
	v.addUncounted(index, sum.low)
	if !sum.overflow.isEmpty() {
		v.spill(index).merge(&sum.overflow, 1)
	}
}

// SplitSum returns the rounded sum of an element and the exact rounding error. The
// error is NaN if the element has spilled or its sum overflows.
func (v *Vector) SplitSum(index int) (rounded, residual float64) {
	return twoSum(v.high[index], v.low[index])
}

// AddSplitSum adds a result of SplitSum to an element, as count contributions.
func (v *Vector) AddSplitSum(index int, rounded, residual float64, count int32) {
	v.counts[index] += count
	high, carry := twoSum(v.high[index], rounded)
	low, firstError := twoSum(v.low[index], carry)
	low, secondError := twoSum(low, residual)
	if firstError == 0 && secondError == 0 {
		v.high[index], v.low[index] = high, low
		return
	}
	v.addUncounted(index, rounded)
	v.addUncounted(index, residual)
}

// Merge adds the element from+i*stride of source to the element first+i, for
// each i below count. The source must not be v.
func (v *Vector) Merge(first int, source *Vector, from, stride, count int) {
	v.combine(first, source, from, stride, count, 1)
}

// Retract is the inverse of Merge.
func (v *Vector) Retract(first int, source *Vector, from, stride, count int) {
	v.combine(first, source, from, stride, count, -1)
}

func (v *Vector) combine(first int, source *Vector, from, stride, count int, sign int32) {
	for count > 0 {
		target, part := v.slice(first, first+count), source.slice(from, from+(count-1)*stride+1)
		merged := mergeRange(&target, &part, stride, sign)
		if merged == count {
			return
		}
		v.combineElement(first+merged, source, from+merged*stride, sign)
		first, from, count = first+merged+1, from+(merged+1)*stride, count-merged-1
	}
}

func (v *Vector) combineElement(index int, source *Vector, from int, sign int32) {
	v.counts[index] += sign * source.counts[from]
	if math.IsNaN(source.high[from]) {
		v.spill(index).merge(&source.spills[int(source.low[from])], int64(sign))
	} else {
		v.addUncounted(index, float64(sign)*source.high[from])
		v.addUncounted(index, float64(sign)*source.low[from])
	}
	if sign < 0 {
		v.unspill(index)
	}
}

func (v *Vector) addUncounted(index int, term float64) {
	high, low, exact := addTerm(v.high[index], v.low[index], term)
	if !exact {
		// Moving the low word's leading bits to the high word may make room.
		high, low = twoSum(v.high[index], v.low[index])
		high, low, exact = addTerm(high, low, term)
	}
	if !exact {
		v.spill(index).add(term, 1)
		return
	}
	v.high[index], v.low[index] = high, low
}

// spill moves an element to a wide accumulator, if it has none, and returns it.
func (v *Vector) spill(index int) *wide {
	if math.IsNaN(v.high[index]) {
		return &v.spills[int(v.low[index])]
	}
	spillIndex := len(v.spills)
	if last := len(v.freeSpills) - 1; last >= 0 {
		spillIndex, v.freeSpills = v.freeSpills[last], v.freeSpills[:last]
	} else {
		v.spills = append(v.spills, wide{})
	}
	accumulator := &v.spills[spillIndex]
	accumulator.add(v.high[index], 1)
	accumulator.add(v.low[index], 1)
	v.high[index], v.low[index] = math.NaN(), float64(spillIndex)
	return accumulator
}

// unspill returns a spilled element to two words if its value fits them.
func (v *Vector) unspill(index int) {
	if !math.IsNaN(v.high[index]) {
		return
	}
	if high, low, exact := v.spill(index).toWords(); exact {
		v.releaseSpill(index)
		v.high[index], v.low[index] = high, low
	}
}

func (v *Vector) releaseSpill(index int) {
	if math.IsNaN(v.high[index]) {
		spillIndex := int(v.low[index])
		v.spills[spillIndex].reset()
		v.freeSpills = append(v.freeSpills, spillIndex)
	}
}

// Round sets results[i] to the correctly rounded sum of the element
// from+i*stride, or to matrix.Absent if its count is zero.
func (v *Vector) Round(results []float64, from, stride int) {
	for len(results) > 0 {
		source := v.slice(from, from+(len(results)-1)*stride+1)
		rounded := roundRange(results, &source, stride)
		if rounded == len(results) {
			return
		}
		results[rounded] = v.Divide(from+rounded*stride, 1)
		results, from = results[rounded+1:], from+(rounded+1)*stride
	}
}

// Mean is like Round, but divides each sum by its count before it rounds.
func (v *Vector) Mean(results []float64, from, stride int) {
	for i := range results {
		index := from + i*stride
		if count := int64(uint32(v.counts[index])); count == 0 {
			results[i] = matrix.Absent
		} else {
			results[i] = v.Divide(index, count)
		}
	}
}

// Divide returns the sum of one element divided by a positive divisor,
// correctly rounded.
func (v *Vector) Divide(index int, divisor int64) float64 {
	if math.IsNaN(v.high[index]) {
		return v.spills[int(v.low[index])].divide(divisor)
	}
	return DivideWords(v.high[index], v.low[index], divisor)
}

// The forms of an encoded element.
const (
	formOneWord = iota
	formTwoWords
	formWide
	formZero
	formBits = 2
)

// Encode appends the elements with indexes in [from, to), unrounded. The
// enclosing format carries the version and the number of elements.
//
//	element  = uvarint(count<<2 + form) body
//	body     = high | high low | wide | nothing       (forms 0 to 3)
//	wide     = varint(NaNs) varint(+Infs) varint(-Infs) uvarint(first) uvarint(n) n*varint(digit)
func (v *Vector) Encode(encoder *wire.Encoder, from, to int) {
	for index := from; index < to; index++ {
		header := uint64(uint32(v.counts[index])) << formBits
		switch high, low := v.high[index], v.low[index]; {
		case math.IsNaN(high):
			encoder.Uvarint(header + formWide)
			v.spills[int(low)].encode(encoder)
		case low != 0:
			encoder.Uvarint(header + formTwoWords)
			encoder.Float64(high)
			encoder.Float64(low)
		case high != 0:
			encoder.Uvarint(header + formOneWord)
			encoder.Float64(high)
		default:
			encoder.Uvarint(header + formZero)
		}
	}
}

// Decode reads what Encode wrote into the empty elements in [from, to).
func (v *Vector) Decode(decoder *wire.Decoder, from, to int) {
	for index := from; index < to && decoder.Err() == nil; index++ {
		header := decoder.Uvarint()
		v.counts[index] = int32(header >> formBits)
		var high, low float64
		switch header & (1<<formBits - 1) {
		case formWide:
			v.spill(index).decode(decoder)
			continue
		case formTwoWords:
			high, low = decoder.Float64(), decoder.Float64()
		case formOneWord:
			high = decoder.Float64()
		}
		if high*0 != 0 || low*0 != 0 {
			decoder.Failf("exact sum has the non-finite words %v and %v", high, low)
			return
		}
		v.high[index], v.low[index] = high, low
	}
}

func (w *wide) encode(encoder *wire.Encoder) {
	var buffer [digitCount + 1]int64
	reduced := wide{digits: append(buffer[:0], w.digits...), first: w.first}
	reduced.propagateCarries()
	encoder.Varint(w.nanCount)
	encoder.Varint(w.positiveInfinityCount)
	encoder.Varint(w.negativeInfinityCount)
	encoder.Count(reduced.first)
	encoder.Count(len(reduced.digits))
	for _, digit := range reduced.digits {
		encoder.Varint(digit)
	}
}

func (w *wide) decode(decoder *wire.Decoder) {
	w.nanCount, w.positiveInfinityCount, w.negativeInfinityCount = decoder.Varint(), decoder.Varint(), decoder.Varint()
	first, count := decoder.Uvarint(), decoder.Count()
	if first > digitCount || int(first)+count > digitCount {
		decoder.Failf("exact sum has %d digits from index %d; the limit is %d", count, first, digitCount)
		return
	}
	w.first, w.pending = int(first), 1
	for range count {
		w.digits = append(w.digits, int64(int32(decoder.Varint())))
	}
}
