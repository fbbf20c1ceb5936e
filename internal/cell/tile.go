package cell

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"panedb/internal/matrix"
)

// tile holds the cells of one aligned run of panes. A pane that it does not hold is empty.
//
// Each group's row takes the smallest of three forms. A row moves to a larger form when a
// cell needs it, so the tiles of the live tail are as compact as the settled ones.
type tile struct {
	// start is the time of the first pane.
	start int64
	// heldSince has, per pane, the number of the oldest epoch at which its cells are
	// valid, or 0 if the tile does not hold the pane.
	heldSince []uint64
	// rows is indexed by group. It may be shorter than the list of groups.
	rows []tileRow
	// rowCount is the number of groups that have had a cell.
	rowCount int
	// columns has one element per pane, with a slot for each of slotCount varying rows. A pane
	// close and an incremental read therefore touch consecutive memory.
	columns   []tileColumn
	slotCount int
	// generalCells holds the general rows.
	generalCells pagedRows
}

type rowForm uint8

const (
	// constantRow has equal cells with no residual.
	constantRow rowForm = iota
	// varyingRow has packed cells with equal counts.
	varyingRow
	generalRow
)

// maxVaryingCount keeps the sums of many series in general rows. Their counts change
// within most tiles, and the vector kernels merge general rows several times faster.
const maxVaryingCount = 32

type tileRow struct {
	// word is the valueBits of a constant row, the slot of a varying one, or the index of a general one.
	word uint64
	// paneMask has a bit for each pane with a cell.
	paneMask uint32
	// count is that of every cell, unless the row is general. It is 0 until the first cell.
	count uint16
	form  rowForm
}

// tileColumn holds one pane of the varying rows. Slots past the end of an array are 0.
type tileColumn struct {
	valueBits    []uint64
	residualBits []uint32
}

// packBuffer holds the cells of one row of a tile.
type packBuffer [maxTilePanes]packedCell

func newTile(spec Spec, start int64, paneCount int) *tile {
	t := &tile{start: start, heldSince: make([]uint64, paneCount), columns: make([]tileColumn, paneCount), generalCells: newPagedRows(spec, paneCount)}
	t.generalCells.pageShift = getPageShift(paneCount)
	return t
}

func (t *tile) isEmpty() bool { return slices.Max(t.heldSince) == 0 }

// emptyTileBytes is a tile, its pointer and its empty storage.
const emptyTileBytes = int(unsafe.Sizeof(tile{})) + 128

// EmptyPaneBytes is about what a long History takes for each pane, even without groups.
const EmptyPaneBytes = int64(tilePaneBytes+emptyTileBytes/maxTilePanes) * 9 / 8

const tileRowBytes, tilePaneBytes = int(unsafe.Sizeof(tileRow{})), int(unsafe.Sizeof(tileColumn{})) + 8

func (t *tile) getBytes() int {
	total := emptyTileBytes + t.generalCells.getBytes() + tileRowBytes*cap(t.rows) + tilePaneBytes*len(t.columns)
	for _, column := range t.columns {
		total += 8*cap(column.valueBits) + 4*cap(column.residualBits)
	}
	return total
}

func (t *tile) getRow(group int) tileRow {
	if group >= len(t.rows) {
		return tileRow{}
	}
	return t.rows[group]
}

// locateGeneralRow returns the page of a group and the index of its first cell. page is nil unless the row is general.
func (t *tile) locateGeneralRow(group int) (page storage, first int) {
	if row := t.getRow(group); row.form == generalRow {
		return t.generalCells.locate(int(row.word))
	}
	return nil, 0
}

// resize returns a copy of elements with the given length, and a little room for the groups that churn adds.
func resize[T any](elements []T, length int) []T {
	resized := make([]T, length, length+length/32)
	copy(resized, elements)
	return resized
}

// growTo returns elements with at least the given length.
func growTo[T any](elements []T, length int) []T {
	if length > cap(elements) {
		return resize(elements, length)
	}
	return elements[:max(length, len(elements))]
}

func (t *tile) reserveRows(groupCount int) { t.rows = growTo(t.rows, groupCount) }

// setSlot sets one element of a column's array. An array that outgrows its capacity grows eightfold, until trimColumns.
func setSlot[T any](t *tile, array *[]T, slot int, value T) {
	if slot >= len(*array) {
		length := t.slotCount
		if length > cap(*array) {
			length = max(length, min(8*cap(*array), len(t.rows)))
		}
		*array = growTo(*array, length)
	}
	(*array)[slot] = value
}

func (t *tile) setVaryingCell(pane, slot int, packed packedCell) {
	column := &t.columns[pane]
	setSlot(t, &column.valueBits, slot, packed.valueBits)
	if packed.residualBits != 0 || slot < len(column.residualBits) {
		setSlot(t, &column.residualBits, slot, packed.residualBits)
	}
}

// trimColumns frees the room that setSlot has left.
func (t *tile) trimColumns() {
	maxLength := t.slotCount + t.slotCount/8
	for i := range t.columns {
		column := &t.columns[i]
		if len(column.valueBits) > maxLength {
			column.valueBits = resize(column.valueBits, t.slotCount)
		}
		if len(column.residualBits) > maxLength {
			column.residualBits = resize(column.residualBits, t.slotCount)
		}
	}
}

// dropPanes empties the panes in a mask, and ends their coverage.
func (t *tile) dropPanes(mask uint32) {
	for rest := mask; rest != 0; rest &= rest - 1 {
		pane := bits.TrailingZeros32(rest)
		t.heldSince[pane], t.columns[pane] = 0, tileColumn{}
	}
	if mask == 0 || t.isEmpty() {
		return
	}
	for group := range t.rows {
		row := &t.rows[group]
		for rest := row.paneMask & mask; row.form == generalRow && rest != 0; rest &= rest - 1 {
			page, first := t.locateGeneralRow(group)
			page.clear(first+bits.TrailingZeros32(rest), first+bits.TrailingZeros32(rest)+1)
		}
		row.paneMask &^= mask
	}
}

func hasCells(segments []segment, group int) bool {
	for i := range segments {
		if segments[i].getRow(group).paneMask&segments[i].paneMask != 0 {
			return true
		}
	}
	return false
}

// setCells replaces the cells of a group, in a segment of consecutive panes, by those of source from the index from on.
func (s *segment) setCells(group int, source storage, from int, buffer *packBuffer) {
	if group >= len(s.rows) {
		s.reserveRows(group + 1)
	}
	row := &s.rows[group]
	wasUnused := row.count == 0
	if row.form == generalRow || !source.pack(buffer[:s.count], from) || !s.setPackedCells(row, buffer[:s.count]) {
		s.setGeneralCells(group, source, from, buffer)
	}
	if wasUnused && row.count != 0 {
		s.rowCount++
	}
}

// setPackedCells reports false, and changes nothing, if the row must become general.
func (s *segment) setPackedCells(row *tileRow, cells []packedCell) bool {
	keptMask := row.paneMask &^ s.paneMask
	next := tileRow{row.word, keptMask, row.count, row.form}
	for i, packed := range cells {
		if packed.count == 0 {
			continue
		}
		if next.paneMask == 0 && next.form == constantRow {
			next.word, next.count = packed.valueBits, uint16(packed.count)
		}
		if packed.valueBits != next.word || packed.residualBits != 0 {
			next.form = varyingRow
		}
		if packed.count != int32(next.count) || next.form == varyingRow && packed.count > maxVaryingCount {
			return false
		}
		next.paneMask |= 1 << (s.firstPane + i)
	}
	if next.form != row.form {
		next.word, s.slotCount = uint64(s.slotCount), s.slotCount+1
		for rest := keptMask; rest != 0; rest &= rest - 1 {
			s.setVaryingCell(bits.TrailingZeros32(rest), int(next.word), packedCell{valueBits: row.word})
		}
	}
	for i := 0; next.form == varyingRow && i < len(cells); i++ {
		s.setVaryingCell(s.firstPane+i, int(next.word), cells[i])
	}
	*row = next
	return true
}

func (s *segment) setGeneralCells(group int, source storage, from int, buffer *packBuffer) {
	row, addedMask := &s.rows[group], uint32(0)
	for i := range s.count {
		if !source.isEmpty(from + i) {
			addedMask |= 1 << (s.firstPane + i)
		}
	}
	if row.paneMask|addedMask == 0 {
		return
	}
	if row.form != generalRow {
		index := s.generalCells.rowCount
		s.generalCells.growTo(index + 1)
		page, first := s.generalCells.locate(index)
		whole := segment{tile: s.tile, count: len(s.columns), stride: 1, paneMask: math.MaxUint32}
		whole.copyCells(page, first, group, buffer)
		*row = tileRow{uint64(index), row.paneMask, 1, generalRow}
	}
	page, first := s.locateGeneralRow(group)
	if row.paneMask&s.paneMask != 0 {
		page.clear(first+s.firstPane, first+s.firstPane+s.count)
	}
	page.merge(first+s.firstPane, source, from, 1, s.count)
	row.paneMask = row.paneMask&^s.paneMask | addedMask
}

// copyCells adds the cells of a group to those of target from first on.
func (s *segment) copyCells(target storage, first, group int, buffer *packBuffer) {
	row := s.getRow(group)
	if row.paneMask&s.paneMask == 0 {
		return
	}
	if row.form == generalRow {
		page, from := s.locateGeneralRow(group)
		target.merge(first, page, from+s.firstPane, s.stride, s.count)
		return
	}
	cells := buffer[:s.count]
	for i := range cells {
		switch pane := s.firstPane + i*s.stride; {
		case row.paneMask>>pane&1 == 0:
			cells[i] = packedCell{}
		case row.form == constantRow:
			cells[i] = packedCell{valueBits: row.word, count: int32(row.count)}
		default:
			column := &s.columns[pane]
			cells[i] = packedCell{valueBits: column.valueBits[row.word], count: int32(row.count)}
			if row.word < uint64(len(column.residualBits)) {
				cells[i].residualBits = column.residualBits[row.word]
			}
		}
	}
	target.addPacked(first, cells)
}

// finalizeCells is storage.finalize for the cells of a group. The function of output is OutputValue.
func (s *segment) finalizeCells(points []float64, group int, output Output) bool {
	row := s.getRow(group)
	if row.form == generalRow {
		page, first := s.locateGeneralRow(group)
		return page.finalize(points, first+s.firstPane, s.stride, output)
	}
	for i := range points {
		switch pane := s.firstPane + i*s.stride; {
		case row.paneMask>>pane&1 == 0:
			points[i] = matrix.Absent
		case row.form == constantRow:
			points[i] = math.Float64frombits(row.word)
		default:
			points[i] = math.Float64frombits(s.columns[pane].valueBits[row.word])
		}
	}
	return true
}
