package graph

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/labelset"
	"panedb/internal/operator/vector"
)

// indexOperator passes its input on, and numbers the values of one label. All filters on
// that label share it, so only it reads the labels of a large input.
type indexOperator struct {
	name   string
	index  vector.LabelIndex
	output indexedRows
}

// indexedRows is the rows of an indexOperator. Both lists are only appended to.
type indexedRows struct {
	vector.Rows
	values  []string
	entries []indexEntry
}

// indexEntry is a row, and the index of its label's value in indexedRows.values.
type indexEntry struct{ row, valueIndex int32 }

func (o *indexOperator) setInputRows(inputs []vector.Rows) { o.output.Rows = inputs[0] }

func (o *indexOperator) bindRow(_ int, row int32, set []labels.Label) error {
	value := labelset.GetLabel(set, o.name)
	valueIndex := o.index.Insert(xxh3.HashString128(value))
	o.output.values = padTo(o.output.values, int(valueIndex)+1, value)
	o.output.entries = append(o.output.entries, indexEntry{row, valueIndex})
	return nil
}

func (o *indexOperator) updateStep(step *stepState, inputs []*column) error {
	step.output = inputs[0]
	return nil
}

func (o *indexOperator) getRows() vector.Rows { return o.output }

func (o *indexOperator) measureBytes() int64 {
	return o.index.MeasureBytes() + int64(16*cap(o.output.values)+8*cap(o.output.entries))
}

// filterOperator keeps the rows of an indexOperator that pass a matcher. It has no state
// for the others, so many small filters can share one large input.
type filterOperator struct {
	matcher *labels.Matcher
	output  mappedRows
	// passingValues holds indexes of the first valueCount values of the input.
	passingValues          rowMask
	valueCount, entryCount int
}

func (o *filterOperator) setInputRows(inputs []vector.Rows) {
	input := inputs[0].(indexedRows)
	o.output.input, o.output.transform = input.Rows, vector.KeepAll
	for ; o.valueCount < len(input.values); o.valueCount++ {
		if o.matcher.Matches(input.values[o.valueCount]) {
			o.passingValues.addRow(int32(o.valueCount))
		}
	}
	for _, entry := range input.entries[o.entryCount:] {
		if o.passingValues.hasRow(entry.valueIndex) {
			o.output.inputRows = append(o.output.inputRows, entry.row)
		}
	}
	o.entryCount = len(input.entries)
}

func (o *filterOperator) getRows() vector.Rows { return o.output }

func (o *filterOperator) measureBytes() int64 {
	return int64(4*cap(o.output.inputRows) + 8*cap(o.passingValues))
}

func (o *filterOperator) updateStep(step *stepState, inputs []*column) error {
	output, previous := newColumnWriter(step.output), emptyColumn
	if step.inputs != nil {
		previous = step.inputs[0]
	}
	for row, inputRow := range o.output.inputRows {
		index, offset := locateRow(inputRow)
		if current := inputs[0].getPage(index); current != previous.getPage(index) {
			output.setPoint(int32(row), current.getPoint(offset))
		}
	}
	step.output = output.finishColumn(step.output)
	return nil
}
