package graph

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"panedb/internal/matrix"
)

// pageLength is the number of rows in a page, the unit of sharing between columns.
const pageLength = 64

// page holds the points of pageLength consecutive rows. Pages that differ only in which rows
// are present share their values, so neither churn nor a selecting operator copies any.
type page struct {
	// values has an element for each row up to the last present one. Those of absent rows are arbitrary.
	values *float64
	// mask has one bit for each row that has a point.
	mask uint64
}

// onesPage has the values of every info series.
var onesPage = page{&slices.Repeat([]float64{1}, pageLength)[0], math.MaxUint64}

func (p page) getValues() []float64 { return unsafe.Slice(p.values, bits.Len64(p.mask)) }

func (p page) getPoint(offset int) float64 {
	if p.mask>>offset&1 == 0 {
		return math.Float64frombits(matrix.AbsentBits)
	}
	return *(*float64)(unsafe.Add(unsafe.Pointer(p.values), 8*offset))
}

// readPoints returns the values with matrix.Absent for absent rows. It may use buffer.
func (p page) readPoints(buffer *[pageLength]float64) []float64 {
	values := p.getValues()
	if bits.OnesCount64(p.mask) == len(values) {
		return values
	}
	copy(buffer[:], values)
	for offset := range iterateBits(^p.mask & (1<<len(values) - 1)) {
		buffer[offset] = matrix.Absent
	}
	return buffer[:len(values)]
}

// findChanges returns the mask of the rows whose points differ.
func (p page) findChanges(other page) uint64 {
	changes := p.mask ^ other.mask
	if p.values != other.values {
		values, otherValues := p.getValues(), other.getValues()
		for offset := range iterateBits(p.mask & other.mask) {
			if !isSamePoint(values[offset], otherValues[offset]) {
				changes |= 1 << offset
			}
		}
	}
	return changes
}

// hasValues reports whether the values of p equal points in the rows of mask.
func (p page) hasValues(points []float64, mask uint64) bool {
	values := p.getValues()
	if len(values) < bits.Len64(mask) {
		return false
	}
	for mask != 0 { // Each run of present rows is compared at once.
		from := bits.TrailingZeros64(mask)
		to := from + bits.TrailingZeros64(^(mask >> from))
		if !isSamePoint(values[from], points[from]) || getBytes(values[from:to]) != getBytes(points[from:to]) {
			return false
		}
		mask &= math.MaxUint64 << to
	}
	return true
}

// getBytes returns the memory of points, which is not empty.
func getBytes(points []float64) string {
	return unsafe.String((*byte)(unsafe.Pointer(&points[0])), 8*len(points))
}

func findPresentPoints(points []float64) uint64 {
	absentMask := uint64(math.MaxUint64) << len(points)
	for offset, point := range points {
		if !isPresent(point) {
			absentMask |= 1 << (offset % pageLength)
		}
	}
	return ^absentMask
}

func isPresent(point float64) bool { return !matrix.IsAbsent(point) }

func isSamePoint(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// iterateBits yields the offsets of the set bits in ascending order.
func iterateBits(mask uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for mask != 0 && yield(bits.TrailingZeros64(mask)) {
			mask &= mask - 1
		}
	}
}

// locateRow returns the page index and the offset of a row. The index of noRow is in no column.
func locateRow(row int32) (index, offset int) {
	return int(uint32(row) / pageLength), int(uint32(row) % pageLength)
}

func getRow(index, offset int) int32 { return int32(index*pageLength + offset) }

func countPages(rowCount int) int { return (rowCount + pageLength - 1) / pageLength }

// getPageElements returns the part of an array, indexed by row, that belongs to one page.
func getPageElements[E any](elements []E, index int) []E {
	return elements[index*pageLength : min((index+1)*pageLength, len(elements))]
}

// rowMask is a set of rows, with one word per page. The zero value is empty.
type rowMask []uint64

// findPresentRows returns the rows that have a point in any of the columns.
func findPresentRows(columns []*column) (mask rowMask) {
	for _, current := range columns {
		mask = padTo(mask, len(current.pages), 0)
		for index, present := range current.pages {
			mask[index] |= present.mask
		}
	}
	return mask
}

func (m rowMask) getWord(index int) uint64 {
	if index < len(m) {
		return m[index]
	}
	return 0
}

func (m rowMask) hasRow(row int32) bool {
	index, offset := locateRow(row)
	return m.getWord(index)>>offset&1 != 0
}

func (m *rowMask) addRow(row int32) {
	index, offset := locateRow(row)
	*m = padTo(*m, index+1, 0)
	(*m)[index] |= 1 << offset
}

func (m rowMask) removeRow(row int32) {
	index, offset := locateRow(row)
	m[index] &^= 1 << offset
}

func (m rowMask) countRows() (count int) {
	for _, word := range m {
		count += bits.OnesCount64(word)
	}
	return count
}

func (m rowMask) iterateRows(yield func(int32) bool) {
	for index, word := range m {
		for offset := range iterateBits(word) {
			if !yield(getRow(index, offset)) {
				return
			}
		}
	}
}

// padTo appends filler until slice has at least length elements.
func padTo[S ~[]E, E any](slice S, length int, filler E) S {
	slice = slices.Grow(slice, max(length-len(slice), 0))
	for len(slice) < length {
		slice = append(slice, filler)
	}
	return slice
}
