package cell

import "math/bits"

const (
	// maxPageCells keeps a page of sums under 1 MB.
	maxPageCells = 1 << 15
	// Rows of up to maxUnpagedLength cells are all in one page, which Table.AddColumn scatters into.
	maxUnpagedLength = 16
)

// pagedRows is an array of rows of cells. It grows without copying more than one page.
type pagedRows struct {
	spec                Spec
	rowLength, rowCount int
	// Each page but the last holds 1<<pageShift rows.
	pages     []storage
	pageShift int
}

func newPagedRows(spec Spec, rowLength int) pagedRows {
	r := pagedRows{spec: spec, rowLength: rowLength, pages: []storage{newStorage(spec)}, pageShift: bits.UintSize - 2}
	if rowLength > maxUnpagedLength {
		r.pageShift = getPageShift(rowLength)
	}
	return r
}

func getPageShift(rowLength int) int { return bits.Len(uint(max(maxPageCells/rowLength, 1))) - 1 }

// locate returns the page of a row and the index in it of the row's first cell.
func (r *pagedRows) locate(row int) (page storage, first int) {
	return r.pages[row>>r.pageShift], row & (1<<r.pageShift - 1) * r.rowLength
}

// growTo appends empty rows until there are at least rowCount.
func (r *pagedRows) growTo(rowCount int) {
	for r.rowCount < rowCount {
		index := r.rowCount >> r.pageShift
		if index == len(r.pages) {
			r.pages = append(r.pages, newStorage(r.spec))
		}
		end := min(rowCount, (index+1)<<r.pageShift)
		r.pages[index].grow((end - r.rowCount) * r.rowLength)
		r.rowCount = end
	}
}

// growByPages is growTo for rows that come one at a time. It doubles the first page,
// since append's growth by a quarter would allocate five times its size, and then adds whole ones.
func (r *pagedRows) growByPages(rowCount int) {
	if pageRows := 1 << r.pageShift; rowCount > pageRows {
		rowCount = (rowCount + pageRows - 1) &^ (pageRows - 1)
	} else if rowCount == r.rowCount+1 {
		rowCount = 1 << bits.Len(uint(r.rowCount))
	}
	r.growTo(rowCount)
}

func (r *pagedRows) getBytes() (total int) {
	for _, page := range r.pages {
		total += page.getBytes()
	}
	return total
}
