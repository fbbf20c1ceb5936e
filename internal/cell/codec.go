package cell

import (
	"math"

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
func (t *Table) Encode(encoder *wire.Encoder) { t.EncodeFor(encoder, nil) }

// EncodeFor is Encode for a Receiver that has the labels of the known groups.
func (t *Table) EncodeFor(encoder *wire.Encoder, known KnownGroups) {
	encoder.Byte(tableFormatVersion)
	encoder.Bool(t != nil)
	if t == nil {
		return
	}
	encoder.Byte(byte(t.spec.Merge))
	encoder.Count(max(t.spec.K, 0))
	EncodeSteps(encoder, t.steps)
	groups, indexes := t.listOccupiedGroups()
	headers, size := t.listRowHeaders(indexes)
	groups.encode(encoder, known, size)
	for i, group := range indexes {
		header := rowHeader{count: 1}
		if headers != nil {
			header = headers[i]
			header.encode(encoder)
		}
		ReserveBytes(encoder, encodedCellBytes[t.spec.Merge]*header.countCells())
		page, first := t.cells.locate(int(group))
		page.encode(encoder, first+int(header.from), first+int(header.from)+header.countCells())
	}
}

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
	const headerBytes = 4
	if t.steps.Count == 1 {
		return nil, len(groups) * encodedCellBytes[t.spec.Merge]
	}
	headers = make([]rowHeader, len(groups))
	packed := make([]packedCell, t.steps.Count*min(len(groups), 1))
	for i, group := range groups {
		page, first := t.cells.locate(int(group))
		from, to := t.getOccupiedRange(int(group))
		headers[i] = rowHeader{int32(from), int32(to - from), isConstant(page, first+from, packed[:to-from])}
		size += headerBytes + headers[i].countCells()*encodedCellBytes[t.spec.Merge]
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
	defer d.update(func() { d.translations = nil })
	return (&Receiver{dictionary: d}).mergeTableBody(nil, decoder, maxDecodedCells)
}

// MergeEncoded is MergeTable for what EncodeFor wrote. If the decoder fails, it returns nil, and total is invalid.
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
