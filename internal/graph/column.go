package graph

import (
	"math/bits"
	"slices"
	"unsafe"
)

// column holds the points of one node at one step, by row. It is immutable. Columns of
// different steps, epochs and nodes share equal values, so two of them are compared mostly
// by address, and a series that never changes takes two bits per step.
type column struct {
	// A page without a point is the zero value.
	pages []page
	// ownBytes is the size of the values that were allocated for this column.
	ownBytes int64
}

var emptyColumn = &column{}

func newScalarColumn(value float64) *column { return &column{pages: []page{{&value, 1}}} }

func (c *column) getPage(index int) page {
	if index < len(c.pages) {
		return c.pages[index]
	}
	return page{}
}

// getPoint returns matrix.Absent for any row without a point, and for noRow.
func (c *column) getPoint(row int32) float64 {
	index, offset := locateRow(row)
	return c.getPage(index).getPoint(offset)
}

func (c *column) isEmpty() bool {
	return !slices.ContainsFunc(c.pages, func(member page) bool { return member.mask != 0 })
}

func (c *column) measureBytes() int64 {
	return c.ownBytes + int64(unsafe.Sizeof(page{}))*int64(cap(c.pages)+2)
}

// visitChanges calls visit for each row whose point differs.
func visitChanges(before, after *column, visit func(row int32)) {
	for index := 0; before != after && index < max(len(before.pages), len(after.pages)); index++ {
		if oldPage, newPage := before.getPage(index), after.getPage(index); oldPage != newPage {
			for offset := range iterateBits(oldPage.findChanges(newPage)) {
				visit(getRow(index, offset))
			}
		}
	}
}

// hasFewChanges reports whether following the changes is cheaper than evaluating pageCount pages.
func hasFewChanges(before, after *column, pageCount int) bool {
	const maxChangesPerPage = pageLength / 16
	remaining := maxChangesPerPage * pageCount
	for index := 0; before != after && remaining >= 0 && index < max(len(before.pages), len(after.pages)); index++ {
		if oldPage, newPage := before.getPage(index), after.getPage(index); oldPage != newPage {
			remaining -= bits.OnesCount64(oldPage.findChanges(newPage))
		}
	}
	return remaining >= 0
}

// columnWriter builds a column. It copies the values of a page before their first write.
type columnWriter struct {
	column
	base *column
	// capacities holds, for each page, the length of its values if the writer may modify
	// them, or 0. While it is nil, pages is the array of base.
	capacities []uint8
}

func newColumnWriter(base *column) *columnWriter {
	return &columnWriter{column: column{pages: base.pages}, base: base}
}

// reservePages makes at least count pages writable.
func (w *columnWriter) reservePages(count int) {
	if w.capacities == nil {
		count = max(count, len(w.pages))
		w.pages, w.capacities = append(make([]page, 0, count), w.pages...), make([]uint8, count)
	}
	if count > len(w.pages) {
		w.pages, w.capacities = padTo(w.pages, count, page{}), padTo(w.capacities, count, 0)
	}
}

// setPage sets a page whose values are shared.
func (w *columnWriter) setPage(index int, shared page) {
	if shared.mask == 0 {
		shared.values = nil
	}
	if shared != w.getPage(index) {
		w.reservePages(index + 1)
		w.ownBytes -= 8 * int64(w.capacities[index])
		w.pages[index], w.capacities[index] = shared, 0
	}
}

// allocatePage sets a page to a copy of values, with space for capacity rows.
func (w *columnWriter) allocatePage(index int, values []float64, mask uint64, capacity int) {
	copied := make([]float64, capacity)
	copy(copied, values)
	w.reservePages(index + 1)
	w.ownBytes += 8 * int64(capacity-int(w.capacities[index]))
	w.pages[index], w.capacities[index] = page{&copied[0], mask}, uint8(capacity)
}

// shareValues sets a page to the points in mask, if onesPage or one of similar has them.
func (w *columnWriter) shareValues(index int, points []float64, mask uint64, similar [2]page) (isSet bool) {
	for _, candidate := range [...]page{onesPage, similar[0], similar[1]} {
		if candidate.hasValues(points, mask) {
			w.setPage(index, page{candidate.values, mask})
			return true
		}
	}
	return false
}

// setPoints replaces a page. It allocates nothing if one of similar has its values.
func (w *columnWriter) setPoints(index int, points []float64, similar [2]page) {
	if mask := findPresentPoints(points); mask == 0 {
		w.setPage(index, page{})
	} else if !w.shareValues(index, points, mask, similar) {
		w.allocatePage(index, points, mask, bits.Len64(mask))
	}
}

func (w *columnWriter) setPoint(row int32, point float64) {
	index, offset := locateRow(row)
	current := w.getPage(index)
	switch {
	case isSamePoint(current.getPoint(offset), point):
		return
	case !isPresent(point):
		w.reservePages(index + 1)
		w.pages[index].mask &^= 1 << offset
		return
	case index >= len(w.capacities) || offset >= int(w.capacities[index]):
		capacity := pageLength
		if index == 0 { // Most nodes have only a few rows.
			capacity = max(bits.Len64(current.mask), 1<<bits.Len(uint(offset|3)))
		}
		w.allocatePage(index, current.getValues(), current.mask, capacity)
	}
	w.pages[index].mask |= 1 << offset
	w.pages[index].getValues()[offset] = point
}

// selectMembers sets some rows to their points in input, and shares its values where it can.
func (w *columnWriter) selectMembers(input *column, members ...member) {
	for _, selected := range members {
		index, offset := locateRow(selected.row)
		if current, values := w.getPage(index), input.pages[index].values; current.mask == 0 || current.values == values {
			w.setPage(index, page{values, current.mask | 1<<offset})
		} else {
			w.setPoint(selected.row, selected.point)
		}
	}
}

// finishColumn returns the column, which shares its equal values with similar. It is
// similar itself if all points are equal.
func (w *columnWriter) finishColumn(similar *column) *column {
	if w.capacities == nil {
		return w.base
	}
	isEqual := true
	for index := range max(len(w.pages), len(similar.pages)) {
		current, other := w.getPage(index), similar.getPage(index)
		if current != other && (current.mask == 0 || w.capacities[index] > 0) {
			w.shareValues(index, current.getValues(), current.mask, [2]page{other})
		}
		isEqual = isEqual && w.getPage(index) == other
	}
	if isEqual {
		return similar
	}
	return &column{w.pages, w.ownBytes}
}
