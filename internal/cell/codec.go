package cell

import (
	"math"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

const tableFormatVersion = 1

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
	for group, set := range t.groups {
		if from, to := t.getOccupiedRange(group); from < to {
			encoder.Count(to - from)
			encoder.Count(from)
			encoder.Labels(set)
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
			page, first := t.cells.locate(t.AppendGroups(decoder.Labels()))
			page.decode(decoder, first+int(offset), first+int(offset)+count)
			continue
		}
		page, first := t.cells.locate(t.Group(decoder.Labels()))
		if resetScratch(&scratch, t.spec, stepCount).decode(decoder, 0, count); decoder.Err() == nil {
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
