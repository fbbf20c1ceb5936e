package cell

import (
	"math"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

const tableFormatVersion = 2

// maxDecodedCells bounds the allocation that a malformed table can cause.
const maxDecodedCells = 1 << 28

// Encode appends the table, which may be nil. Empty groups, and the empty cells
// at both ends of a row, are omitted.
//
//	table = version(1 byte) false
//	      | version(1 byte) true merge(1 byte) uvarint(K) steps row* uvarint(0)
//	steps = varint(start) varint(interval) uvarint(count)
//	row   = uvarint(cell count) uvarint(first step) labels cell*
func (t *Table) Encode(encoder *wire.Encoder) {
	encoder.Byte(tableFormatVersion)
	encoder.Bool(t != nil)
	if t == nil {
		return
	}
	encoder.Byte(byte(t.spec.Merge))
	encoder.Count(max(t.spec.K, 0))
	EncodeSteps(encoder, t.steps)
	labelBytes := 0
	for _, set := range t.groups {
		labelBytes += int(set.ByteSize())
	}
	ReserveBytes(encoder, labelBytes+len(t.groups)*(8+t.CellBytes()/max(t.cells.rowCount, 1)))
	for group, set := range t.groups {
		if from, to := t.getOccupiedRange(group); from < to {
			encoder.Count(to - from)
			encoder.Count(from)
			EncodeLabels(encoder, set)
			page, first := t.cells.locate(group)
			page.encode(encoder, first+from, first+to)
		}
	}
	encoder.Count(0)
}

// DecodeTable reads what Encode wrote. It returns nil if the decoder fails.
func DecodeTable(decoder *wire.Decoder) *Table { return mergeEncoded(nil, decoder, maxDecodedCells) }

// MergeEncoded is MergeTables(total, DecodeTable(decoder)), without an intermediate table
// if the steps are equal. If the decoder fails, it returns nil, and total is invalid.
func MergeEncoded(total *Table, decoder *wire.Decoder) *Table {
	return mergeEncoded(total, decoder, maxDecodedCells)
}

func mergeEncoded(total *Table, decoder *wire.Decoder, maxCells int) *Table {
	decoder.Version("cell table", tableFormatVersion)
	if decoder.Bool() {
		spec, steps := Spec{Merge: Merge(decoder.Byte()), K: int(min(decoder.Uvarint(), math.MaxInt))}, DecodeSteps(decoder)
		switch {
		case !spec.Merge.IsValid() || total != nil && total.spec.Merge != spec.Merge:
			decoder.Failf("cell table has the unknown or unexpected merge function %d", spec.Merge)
		case total != nil && total.steps == steps:
			total.decodeRows(decoder, maxCells)
		default:
			table := NewTable(spec, steps)
			table.decodeRows(decoder, maxCells)
			total = MergeTables(total, table)
		}
	}
	if decoder.Err() != nil {
		return nil
	}
	return total
}

// decodeRows adds encoded rows that have the steps of t.
func (t *Table) decodeRows(decoder *wire.Decoder, maxCells int) {
	// Two parts of one Rows result have different rows, so no labels are hashed.
	stepCount, isAppending := t.steps.Count, len(t.groups) == 0 || t.spec.Merge == Rows
	var scratch storage
	for count := decoder.Count(); count > 0; count = decoder.Count() {
		offset := decoder.Uvarint()
		if count > stepCount || offset > uint64(stepCount-count) || (len(t.groups)+1)*stepCount > maxCells {
			decoder.Failf("row %d has %d cells from step %d in a table of %d steps", len(t.groups), count, offset, stepCount)
			return
		}
		if isAppending {
			page, first := t.cells.locate(t.AppendGroups(DecodeLabels(decoder)))
			page.decode(decoder, first+int(offset), first+int(offset)+count)
			continue
		}
		page, first := t.cells.locate(t.Group(DecodeLabels(decoder)))
		resetScratch(&scratch, t.spec, stepCount).decode(decoder, 0, count)
		if decoder.Err() == nil {
			page.merge(first+int(offset), scratch, 0, 1, count)
		}
	}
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
		encoder.Bytes = matrix.Extend(encoder.Bytes, max(bytes, len(encoder.Bytes)))[:len(encoder.Bytes)]
	}
}

// This fails to compile unless labels.Labels has the size of one string.
var _ = [1]bool{}[unsafe.Sizeof(labels.Labels{})-unsafe.Sizeof("")]

// EncodeLabels appends a label set as it is in memory.
//
//	labels = uvarint(bytes) ( size name size value )*
//	size   = 1 byte below 255 | 255 and 3 bytes, little-endian
func EncodeLabels(encoder *wire.Encoder, set labels.Labels) {
	encoder.Text(*(*string)(unsafe.Pointer(&set)))
}

// DecodeLabels reads what EncodeLabels wrote.
func DecodeLabels(decoder *wire.Decoder) labels.Labels {
	data, offset, textCount := decoder.Text(), 0, 0
	for ; offset < len(data); textCount++ {
		if size := int(data[offset]); size < 255 || offset+4 > len(data) {
			offset += 1 + size
		} else {
			offset += 4 + (int(data[offset+1]) | int(data[offset+2])<<8 | int(data[offset+3])<<16)
		}
	}
	if offset != len(data) || textCount%2 != 0 {
		decoder.Failf("a label set of %d bytes has %d texts that end at byte %d", len(data), textCount, offset)
		return labels.EmptyLabels()
	}
	return *(*labels.Labels)(unsafe.Pointer(&data))
}
