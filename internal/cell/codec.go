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
			t.cells.encode(encoder, group*t.steps.Count+from, group*t.steps.Count+to)
		}
	}
	encoder.Count(0)
}

// DecodeTable reads what Encode wrote. It returns nil if the decoder fails.
func DecodeTable(decoder *wire.Decoder) *Table { return decodeTable(decoder, maxDecodedCells) }

func decodeTable(decoder *wire.Decoder, maxCells int) *Table {
	decoder.Version("cell table", tableFormatVersion)
	if !decoder.Bool() {
		return nil
	}
	spec := Spec{Merge: Merge(decoder.Byte()), K: int(min(decoder.Uvarint(), math.MaxInt))}
	if !spec.Merge.IsValid() {
		decoder.Failf("cell table has the unknown merge function %d", spec.Merge)
	}
	table := NewTable(spec, DecodeSteps(decoder))
	stepCount := table.steps.Count
	for count := decoder.Count(); count > 0; count = decoder.Count() {
		from := decoder.Uvarint()
		if count > stepCount || from > uint64(stepCount-count) || (len(table.groups)+1)*stepCount > maxCells {
			decoder.Failf("row %d has %d cells from step %d in a table of %d steps", len(table.groups), count, from, stepCount)
			break
		}
		first := table.AppendGroups(decoder.Labels())*stepCount + int(from)
		table.cells.decode(decoder, first, first+count)
	}
	if decoder.Err() != nil {
		return nil
	}
	return table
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
