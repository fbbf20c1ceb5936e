package cell

import (
	"math"
	"slices"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/wire"
)

const tableFormatVersion = 3

// maxDecodedCells bounds the allocation that a malformed table can cause.
const maxDecodedCells = 1 << 28

// Encode appends the table, which may be nil. Empty groups, and the empty cells
// at both ends of a row, are omitted. A constant row has one cell.
//
//	table = version(1 byte) false
//	      | version(1 byte) true merge(1 byte) uvarint(K) steps groups row*
//	steps = varint(start) varint(interval) uvarint(count)
//	row   = cell                                                                (in a table of one step)
//	      | uvarint(first step) uvarint(2*step count + is constant) cell*
func (t *Table) Encode(encoder *wire.Encoder) { t.PrepareEncoding(nil).Encode(encoder) }

// TableEncoding is a Table that has been measured, so that a message of many tables is allocated once.
type TableEncoding struct {
	// Bytes is the size that the encoding seldom exceeds.
	Bytes int

	table   *Table
	known   KnownGroups
	groups  groupList
	indexes []int32
	headers []rowHeader
}

// PrepareEncoding begins Encode for a Receiver that has the labels of the known groups. t must not change afterwards.
func (t *Table) PrepareEncoding(known KnownGroups) TableEncoding {
	e := TableEncoding{table: t, known: known}
	if t != nil {
		e.groups, e.indexes = t.listOccupiedGroups()
		e.headers, e.Bytes = t.listRowHeaders(e.indexes)
		e.Bytes += e.groups.estimateBytes(known)
	}
	return e
}

// Encode appends the table.
func (e TableEncoding) Encode(encoder *wire.Encoder) {
	t := e.table
	if t == nil {
		encoder.Byte(tableFormatVersion)
		encoder.Bool(false)
		return
	}
	encodeTableHeader(encoder, t.spec, t.steps)
	ReserveBytes(encoder, e.Bytes)
	e.groups.encode(encoder, e.known)
	for i, group := range e.indexes {
		header := rowHeader{count: 1}
		if e.headers != nil {
			header = e.headers[i]
			header.encode(encoder)
		}
		ReserveBytes(encoder, encodedCellBytes[t.spec.Merge]*header.countCells())
		page, first := t.cells.locate(int(group))
		page.encode(encoder, first+int(header.from), first+int(header.from)+header.countCells())
	}
}

func encodeTableHeader(encoder *wire.Encoder, spec Spec, steps matrix.Steps) {
	encoder.Byte(tableFormatVersion)
	encoder.Bool(true)
	encoder.Byte(byte(spec.Merge))
	encoder.Count(max(spec.K, 0))
	EncodeSteps(encoder, steps)
}

// EncodePanes appends consecutive panes as Table.Encode does, at the epoch with the given number. It
// copies one row at a time. It reports false, and encoder is invalid, unless h holds them until the end.
func (h *History) EncodePanes(encoder *wire.Encoder, epoch uint64, panes matrix.Steps) (isComplete bool) {
	reader, numbers, size := h.beginEncoding(epoch, panes)
	if reader == nil {
		return false
	}
	encodeTableHeader(encoder, h.spec, panes)
	view := reader.dictionary.labels.GetView()
	groups := groupList{count: len(numbers), getSet: func(i int) labelset.Set { return view.GetSet(numbers[i]) }}
	ReserveBytes(encoder, groups.estimateBytes(nil)+size)
	groups.encode(encoder, nil)
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	packed := make([]packedCell, panes.Count)
	reader.cellCount = yieldCellCount // A write may have come since beginEncoding.
	for _, number := range numbers {
		if reader.countRows(1) != nil {
			return false
		}
		// The row is empty if its first cell came after the epoch.
		cells, header := reader.mergeSources(reader.listGroups([]int32{number})), rowHeader{count: 1}
		if from, to := findOccupiedRange(cells, 0, panes.Count); from < to {
			header = rowHeader{int32(from), int32(to - from), isConstant(cells, from, packed[:to-from])}
		}
		if panes.Count > 1 {
			header.encode(encoder)
		}
		ReserveBytes(encoder, encodedCellBytes[h.spec.Merge]*header.countCells())
		cells.encode(encoder, int(header.from), int(header.from)+header.countCells())
	}
	return true
}

// beginEncoding returns the groups that may have cells in panes, and the approximate size of their rows. reader is nil unless h holds the panes.
func (h *History) beginEncoding(epoch uint64, panes matrix.Steps) (reader *rowReader, numbers []int32, size int) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	view := h.NewView(Projection{})
	if view.findCovered(epoch, panes) != panes {
		return nil, nil, 0
	}
	reader, numbers = newRowReader(view, nil, epoch, panes), make([]int32, 0, len(h.numbers))
	reader.mayYield = true
	for group, number := range h.numbers {
		if !reader.mayHaveCells(number) {
			continue
		}
		cellCount := 1
		if slices.ContainsFunc(reader.segments, func(s segment) bool { return s.getRow(group).form != constantRow }) {
			cellCount = panes.Count
		}
		numbers, size = append(numbers, number), size+rowHeaderBytes+cellCount*encodedCellBytes[h.spec.Merge]
	}
	return reader, numbers, size
}

const rowHeaderBytes = 4

// encodedCellBytes is the size that the encoding of a cell seldom exceeds.
var encodedCellBytes = [...]int{Rows: 9, Sum: 18, Count: 2, Min: 9, Max: 9, TopK: 64, BottomK: 64, Sketch: 64}

// rowHeader describes the count steps of an encoded row, from the index from on.
type rowHeader struct {
	from, count int32
	isConstant  bool
}

func (h rowHeader) countCells() int {
	if h.isConstant {
		return 1
	}
	return int(h.count)
}

func (h rowHeader) encode(encoder *wire.Encoder) {
	length := 2 * int(h.count)
	if h.isConstant {
		length++
	}
	encoder.Count(int(h.from))
	encoder.Count(length)
}

func decodeRowHeader(decoder *wire.Decoder, stepCount int) rowHeader {
	if stepCount == 1 {
		return rowHeader{count: 1}
	}
	from, length := decoder.Uvarint(), decoder.Uvarint()
	if length < 2 || from > uint64(stepCount) || length/2 > uint64(stepCount)-from {
		decoder.Failf("a row has %d cells from step %d in a table of %d steps", length/2, from, stepCount)
	}
	return rowHeader{int32(from), int32(length / 2), length%2 == 1}
}

// listRowHeaders returns the headers of some groups, or nil in a table of one step, and the approximate size of their rows.
func (t *Table) listRowHeaders(groups []int32) (headers []rowHeader, size int) {
	if t.steps.Count == 1 {
		return nil, len(groups) * encodedCellBytes[t.spec.Merge]
	}
	headers = make([]rowHeader, len(groups))
	packed := make([]packedCell, t.steps.Count*min(len(groups), 1))
	for i, group := range groups {
		page, first := t.cells.locate(int(group))
		from, to := t.getOccupiedRange(int(group))
		headers[i] = rowHeader{int32(from), int32(to - from), isConstant(page, first+from, packed[:to-from])}
		size += rowHeaderBytes + headers[i].countCells()*encodedCellBytes[t.spec.Merge]
	}
	return headers, size
}

// isConstant reports whether len(buffer) cells, from the index first on, are packed and equal.
func isConstant(cells storage, first int, buffer []packedCell) bool {
	last := len(buffer) - 1
	if last == 0 || !cells.pack(buffer[:1], first) || !cells.pack(buffer[last:], first+last) || buffer[0] != buffer[last] || !cells.pack(buffer, first) {
		return false
	}
	for _, packed := range buffer {
		if packed != buffer[0] {
			return false
		}
	}
	return true
}

// DecodeTable reads what Encode wrote. It returns nil if the decoder fails.
func DecodeTable(decoder *wire.Decoder) *Table {
	if !decodeTableHeader(decoder) {
		return nil
	}
	d := NewDictionary()
	defer d.update(func(*labelset.Writer) { d.translations = nil })
	return (&Receiver{dictionary: d}).mergeTableBody(nil, decoder, maxDecodedCells)
}

// MergeEncoded is MergeTable for what a TableEncoding wrote. If the decoder fails, it returns nil, and total is invalid.
func (r *Receiver) MergeEncoded(total *Table, decoder *wire.Decoder) *Table {
	if !decodeTableHeader(decoder) && decoder.Err() == nil {
		return total
	}
	return r.mergeTableBody(total, decoder, maxDecodedCells)
}

func decodeTableHeader(decoder *wire.Decoder) (hasTable bool) {
	decoder.Version("cell table", tableFormatVersion)
	return decoder.Bool()
}

func (r *Receiver) mergeTableBody(total *Table, decoder *wire.Decoder, maxCells int) *Table {
	spec, steps := Spec{Merge: Merge(decoder.Byte()), K: int(min(decoder.Uvarint(), math.MaxInt))}, DecodeSteps(decoder)
	numbers, nextGroup := r.decodeGroups(decoder), 0
	switch {
	case !spec.Merge.IsValid():
		decoder.Failf("cell table has the unknown merge function %d", spec.Merge)
	case len(numbers)*steps.Count > maxCells:
		decoder.Failf("cell table has %d groups of %d steps; the limit is %d cells", len(numbers), steps.Count, maxCells)
	case total != nil && (total.spec != spec || total.steps != steps):
		decoder.Failf("cell table has %v at steps %v; expected %v at %v", spec, steps, total.spec, total.steps)
	case total != nil:
		nextGroup = total.GroupCount()
	}
	if decoder.Err() != nil {
		return nil
	}
	total = r.dictionary.extendTable(total, spec, steps, numbers)
	var scratch storage
	for _, number := range numbers {
		header := decodeRowHeader(decoder, steps.Count)
		if decoder.Err() != nil {
			return nil
		}
		group := total.findNumber(number)
		page, first := total.cells.locate(group)
		// New groups were created in the order of numbers, and are still empty.
		isEmpty := group == nextGroup
		nextGroup = max(nextGroup, group+1)
		first += int(header.from)
		if isEmpty && !header.isConstant {
			page.decode(decoder, first, first+int(header.count))
			continue
		}
		if scratch == nil {
			resetScratch(&scratch, spec, steps.Count)
		}
		scratch.decode(decoder, 0, header.countCells())
		if decoder.Err() == nil {
			// A stride of 0 repeats the one cell of a constant row.
			page.merge(first, scratch, 0, min(header.countCells()-1, 1), int(header.count))
			scratch.clear(0, header.countCells())
		}
	}
	if decoder.Err() != nil {
		return nil
	}
	return total
}

// maxStepCount bounds decoded steps. It is far above any query's step count.
const maxStepCount = 1 << 24

// EncodeSteps appends steps.
func EncodeSteps(encoder *wire.Encoder, steps matrix.Steps) {
	encoder.Varint(steps.Start)
	encoder.Varint(steps.Interval)
	encoder.Count(steps.Count)
}

// DecodeSteps reads what EncodeSteps wrote.
func DecodeSteps(decoder *wire.Decoder) matrix.Steps {
	start, interval, count := decoder.Varint(), decoder.Varint(), decoder.Uvarint()
	if interval <= 0 && count > 0 || count > maxStepCount {
		decoder.Failf("steps have interval %d and count %d", interval, count)
		return matrix.Steps{Interval: 1}
	}
	return matrix.Steps{Start: start, Interval: interval, Count: int(count)}
}

// ReserveBytes makes room for that many more bytes. It at least doubles the buffer, where append
// would allocate five times the size of a large message.
func ReserveBytes(encoder *wire.Encoder, bytes int) {
	if cap(encoder.Bytes)-len(encoder.Bytes) < bytes {
		encoder.Bytes = matrix.Extend(encoder.Bytes, max(bytes+bytes/64, len(encoder.Bytes)))[:len(encoder.Bytes)]
	}
}
