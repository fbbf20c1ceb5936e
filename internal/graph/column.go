package graph

import (
	"math"
	"math/bits"
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// pageLength is the number of rows in a page, the unit of sharing between columns.
const pageLength = 128

// column holds the points of one node at one step, by row. It is immutable. Columns
// of different steps and epochs share their equal pages, so two of them are compared
// mostly by address, and a series that never changes takes no memory per step.
type column struct {
	// A page is nil if it has no point. The first page may be short.
	pages [][]float64
	// ownBytes is the size of the pages that no column of another step shares.
	ownBytes int64
}

var emptyColumn = &column{}

func newScalarColumn(value float64) *column { return &column{pages: [][]float64{{value}}} }

func (c *column) getPage(index int) []float64 {
	if index < len(c.pages) {
		return c.pages[index]
	}
	return nil
}

// getPoint returns matrix.Absent for any row without a point, and for noRow.
func (c *column) getPoint(row int32) float64 {
	return getPagePoint(c.getPage(int(uint32(row)/pageLength)), int(uint32(row)%pageLength))
}

func getPagePoint(page []float64, offset int) float64 {
	if offset < len(page) {
		return page[offset]
	}
	return math.Float64frombits(matrix.AbsentBits)
}

func (c *column) isEmpty() bool { return !slices.ContainsFunc(c.pages, hasPoint) }

func (c *column) measureBytes() int64 {
	const headerBytes = 24
	return c.ownBytes + headerBytes*int64(len(c.pages)+2)
}

func hasPoint(page []float64) bool { return vector.FindPoint(page) < len(page) }

func isSamePoint(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func isSharedPage(a, b []float64) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// visitChanges calls visit for each row whose point differs, until that returns false.
// It reports whether it reached the end.
func visitChanges(before, after *column, visit func(row int32, oldPoint, newPoint float64) bool) bool {
	for index := 0; before != after && index < max(len(before.pages), len(after.pages)); index++ {
		oldPage, newPage := before.getPage(index), after.getPage(index)
		if isSharedPage(oldPage, newPage) {
			continue
		}
		for offset := range max(len(oldPage), len(newPage)) {
			oldPoint, newPoint := getPagePoint(oldPage, offset), getPagePoint(newPage, offset)
			if !isSamePoint(oldPoint, newPoint) && !visit(int32(index*pageLength+offset), oldPoint, newPoint) {
				return false
			}
		}
	}
	return true
}

// visitPresenceChanges calls visit for each row that has a point in exactly one column.
func visitPresenceChanges(before, after *column, visit func(row int32)) {
	for index := range max(len(before.pages), len(after.pages)) {
		oldPage, newPage := before.getPage(index), after.getPage(index)
		if isSharedPage(oldPage, newPage) {
			continue
		}
		for offset := range max(len(oldPage), len(newPage)) {
			if isPresent(getPagePoint(oldPage, offset)) != isPresent(getPagePoint(newPage, offset)) {
				visit(int32(index*pageLength + offset))
			}
		}
	}
}

// rowMask is a set of rows.
type rowMask []uint64

// findPresentRows returns the rows that have a point in any of the columns.
func findPresentRows(columns []*column, rowCount int) rowMask {
	mask, previous := make(rowMask, (rowCount+63)/64), emptyColumn
	for _, current := range columns {
		for index, page := range current.pages {
			if isSharedPage(page, previous.getPage(index)) {
				continue
			}
			for offset, point := range page {
				if !matrix.IsAbsent(point) {
					mask.addRow(int32(index*pageLength + offset))
				}
			}
		}
		previous = current
	}
	return mask
}

func (m rowMask) addRow(row int32) { m[row>>6] |= 1 << (row & 63) }

// removeRow reports whether the row was in the set.
func (m rowMask) removeRow(row int32) bool {
	word := m[row>>6]
	m[row>>6] &^= 1 << (row & 63)
	return word != m[row>>6]
}

func (m rowMask) countRows() (count int) {
	for _, word := range m {
		count += bits.OnesCount64(word)
	}
	return count
}

func (m rowMask) listRows() (rows []int32) {
	for index, word := range m {
		for ; word != 0; word &= word - 1 {
			rows = append(rows, int32(64*index+bits.TrailingZeros64(word)))
		}
	}
	return rows
}

// columnWriter builds a column. It copies a page of its base before the first write.
type columnWriter struct {
	column
	base *column
	// hasWritten reports that pages is no longer the array of base.
	hasWritten bool
}

func newColumnWriter(base *column) *columnWriter {
	return &columnWriter{column: column{pages: base.pages}, base: base}
}

func (w *columnWriter) setPoint(row int32, point float64) {
	index, offset := int(uint32(row)/pageLength), int(uint32(row)%pageLength)
	if w.base == emptyColumn && index < len(w.pages) && offset < len(w.pages[index]) {
		w.pages[index][offset] = point
		return
	}
	page := w.getPage(index)
	if isSamePoint(getPagePoint(page, offset), point) {
		return
	}
	if offset >= len(page) || isSharedPage(page, w.base.getPage(index)) {
		length := pageLength
		if index == 0 {
			length = max(len(page), 1<<bits.Len(uint(offset|3)))
		}
		copied := make([]float64, length)
		matrix.FillAbsent(copied[copy(copied, page):])
		page = copied
		w.setPage(index, page)
	}
	page[offset] = point
}

// setPage takes ownership of page.
func (w *columnWriter) setPage(index int, page []float64) {
	if !w.hasWritten {
		w.pages, w.hasWritten = slices.Clone(w.pages), true
	}
	for len(w.pages) <= index {
		w.pages = append(w.pages, nil)
	}
	w.pages[index] = page
}

// finishColumn returns the column, which shares its equal pages with similar. It is
// similar itself if they are all equal.
func (w *columnWriter) finishColumn(similar *column) *column {
	if !w.hasWritten {
		return w.base
	}
	result, isEqual := &column{pages: w.pages}, true
	for index := range max(len(w.pages), len(similar.pages)) {
		switch page, other := w.getPage(index), similar.getPage(index); {
		case isSharedPage(page, other):
		case page == nil:
			isEqual = false
		case !hasPoint(page):
			w.pages[index], isEqual = nil, isEqual && other == nil
		case slices.EqualFunc(page, other, isSamePoint):
			w.pages[index] = other
		default:
			result.ownBytes, isEqual = result.ownBytes+8*int64(len(page)), false
		}
	}
	if isEqual {
		return similar
	}
	return result
}
