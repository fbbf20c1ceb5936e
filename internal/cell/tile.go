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
// Each group's row takes the smallest of four forms. A row moves to a larger form when a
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
	// columns has one element per pane, with a slot for each of narrowCount narrow rows and slotCount
	// varying ones. A pane close and an incremental read therefore touch consecutive memory.
	columns                []tileColumn
	narrowCount, slotCount int
	// generalCells holds the general rows.
	generalCells pagedRows
}

type rowForm uint8

const (
	// constantRow has equal cells with no residual.
	constantRow rowForm = iota
	// narrowRow is a varyingRow of values that a float32 holds, such as counts and sizes of whole pages.
	narrowRow
	// varyingRow has packed cells with equal counts.
	varyingRow
	generalRow
)

// maxVaryingCount keeps the sums of many series in general rows. Their counts change
// within most tiles, and the vector kernels merge general rows several times faster.
const maxVaryingCount = 32

type tileRow struct {
	// word is the valueBits of a constant row, the slot of a narrow or varying one, or the index of a general one.
	word uint64
	// paneMask has a bit for each pane with a cell.
	paneMask uint32
	// count is that of every cell, unless the row is general. It is 0 until the first cell.
	count uint16
	form  rowForm
}

// tileColumn holds one pane of the narrow and varying rows. Slots past the end of an array are 0.
type tileColumn struct {
	narrowValues []float32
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
		total += 8*cap(column.valueBits) + 4*(cap(column.narrowValues)+cap(column.residualBits))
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
	resized := make([]T, length, AddChurnMargin(length))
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

// setSlot writes one of slotCount slots of a column. Its array grows eightfold, up to a slot
// for each row, because rows gain their slots one at a time. trimColumns frees the excess.
func setSlot[T any](t *tile, array *[]T, slot, slotCount int, value T) {
	if slot >= len(*array) {
		length := slotCount
		if length > cap(*array) {
			length = max(length, min(8*cap(*array), len(t.rows)))
		}
		*array = growTo(*array, length)
	}
	(*array)[slot] = value
}

// setPackedCell writes a cell of a narrow or varying row.
func (t *tile) setPackedCell(row tileRow, pane int, packed packedCell) {
	column, slot := &t.columns[pane], int(row.word)
	if row.form == narrowRow {
		setSlot(t, &column.narrowValues, slot, t.narrowCount, float32(math.Float64frombits(packed.valueBits)))
		return
	}
	setSlot(t, &column.valueBits, slot, t.slotCount, packed.valueBits)
	if packed.residualBits != 0 || slot < len(column.residualBits) {
		setSlot(t, &column.residualBits, slot, t.slotCount, packed.residualBits)
	}
}

// getValueBits reads a cell that a row has, unless the row is general.
func (t *tile) getValueBits(row tileRow, pane int) uint64 {
	switch row.form {
	case constantRow:
		return row.word
	case narrowRow:
		return math.Float64bits(float64(t.columns[pane].narrowValues[row.word]))
	}
	return t.columns[pane].valueBits[row.word]
}

func isNarrow(valueBits uint64) bool {
	return math.Float64bits(float64(float32(math.Float64frombits(valueBits)))) == valueBits
}

// trimColumns frees the room that setSlot has left.
func (t *tile) trimColumns() {
	for i := range t.columns {
		column := &t.columns[i]
		column.narrowValues = trimSlots(column.narrowValues, t.narrowCount)
		column.valueBits, column.residualBits = trimSlots(column.valueBits, t.slotCount), trimSlots(column.residualBits, t.slotCount)
	}
}

func trimSlots[T any](array []T, slotCount int) []T {
	if len(array) > slotCount+slotCount/8 {
		return resize(array, slotCount)
	}
	return array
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
	areNarrow := row.form == narrowRow || row.form == constantRow && (keptMask == 0 || isNarrow(row.word))
	for i, packed := range cells {
		if packed.count == 0 {
			continue
		}
		if next.paneMask == 0 && next.form == constantRow {
			next.word, next.count = packed.valueBits, uint16(packed.count)
		}
		areNarrow = areNarrow && packed.residualBits == 0 && isNarrow(packed.valueBits)
		if next.form != constantRow || packed.valueBits != next.word || packed.residualBits != 0 {
			next.form = varyingRow
			if areNarrow {
				next.form = narrowRow
			}
		}
		if packed.count != int32(next.count) || next.form != constantRow && packed.count > maxVaryingCount {
			return false
		}
		next.paneMask |= 1 << (s.firstPane + i)
	}
	if next.form != row.form {
		slotCount := &s.slotCount
		if next.form == narrowRow {
			slotCount = &s.narrowCount
		}
		next.word, *slotCount = uint64(*slotCount), *slotCount+1
		for rest := keptMask; rest != 0; rest &= rest - 1 {
			pane := bits.TrailingZeros32(rest)
			s.setPackedCell(next, pane, packedCell{valueBits: s.getValueBits(*row, pane)})
		}
	}
	for i := 0; next.form != constantRow && i < len(cells); i++ {
		s.setPackedCell(next, s.firstPane+i, cells[i])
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
		case row.form != varyingRow:
			cells[i] = packedCell{valueBits: s.getValueBits(row, pane), count: int32(row.count)}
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
	mask, stride := uint64(row.paneMask)>>s.firstPane, s.stride
	if mask == 0 || row.form == constantRow { // Info series and ended rows read no column.
		choices := [2]float64{matrix.Absent, math.Float64frombits(row.word)}
		for i := range points {
			points[i], mask = choices[mask&1], mask>>stride
		}
		return true
	}
	for i, pane := 0, s.firstPane; i < len(points); i, pane, mask = i+1, pane+stride, mask>>stride {
		if mask&1 == 0 {
			points[i] = matrix.Absent
		} else {
			points[i] = math.Float64frombits(s.getValueBits(row, pane))
		}
	}
	return true
}
