package graph

import (
	"math/bits"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// matching is the binding of a vector-vector operator: its groups are the match groups.
type matching struct {
	signature vector.Transform
	index     labelIndex
	sides     [2]membership
	// members holds the rows of the current group that have a point.
	members [2][]member
}

func newMatching(clause *parser.VectorMatching) matching {
	return matching{signature: vector.NewGrouping(clause.MatchingLabels, !clause.On)}
}

func (m *matching) bindRow(input int, row int32, set []labels.Label) error {
	m.sides[input].addRow(row, m.index.insertLabels(m.signature(set)))
	return nil
}

func (m *matching) getGroupCount() int { return m.index.GetCount() }

func (m *matching) findGroup(input int, row int32) int32 { return m.sides[input].groups[row] }

func (m *matching) listSideMembers(side int, group int32, inputs []*column) []member {
	m.members[side] = m.sides[side].listMembers(m.members[side], group, inputs[side])
	return m.members[side]
}

func (m *matching) listMembers(group int32, inputs []*column) (first, second []member) {
	return m.listSideMembers(0, group, inputs), m.listSideMembers(1, group, inputs)
}

func (m *matching) measureBytes() int64 {
	return m.index.MeasureBytes() + m.sides[0].measureBytes() + m.sides[1].measureBytes() + 16*int64(cap(m.members[0])+cap(m.members[1]))
}

// The inputs of a joinOperator.
const manySide, oneSide = 0, 1

// joinOperator is an arithmetic or comparison operator between vectors. It must not match
// on a label that the operation drops, so that each output row belongs to one group.
//
// Each page of "many" rows has a page of output rows with the same offsets, so a product
// with an info series shares the values of its input. A group is irregular once that fails:
// two of its "many" rows have had the same output labels, or one has had two label sets.
type joinOperator struct {
	matching
	operation vector.Operation
	output    joinedRows

	// pairs holds the last match of each "many" row.
	pairs []pair
	// outputPages is indexed by page of "many" rows. Further pages hold the output rows that have
	// no aligned position. nextOverflowRow is a free one, unless it is a multiple of pageLength.
	outputPages                      []int32
	outputPageCount, nextOverflowRow int32
	// irregularRows holds the "many" rows of irregularGroups that have had a match.
	irregularGroups, irregularRows rowMask

	// outputIndex has the outputs of indexedGroups, whose labels may collide. outputRows is indexed by its numbers.
	indexedGroups rowMask
	// metadata is that of the first "many" row.
	metadata    schema.Metadata
	outputIndex labelIndex
	outputRows  []int32
	// irregularOutputs lists the output rows of each irregular group.
	irregularOutputs map[int32][]int32
	buffer           []labels.Label
}

type pair struct{ oneRow, outputRow int32 }

// joinedRows computes the labels of each output row from its first pair of input rows.
type joinedRows struct {
	clause    *parser.VectorMatching
	dropsName bool
	sides     [2]vector.Rows
	inputRows [][2]int32
}

func (j *joinedRows) RowCount() int { return len(j.inputRows) }

func (j *joinedRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return j.readPairLabels(buffer, j.inputRows[row])
}

func (j *joinedRows) readPairLabels(buffer []labels.Label, rows [2]int32) []labels.Label {
	return vector.JoinLabels(j.sides[manySide].ReadLabels(buffer, int(rows[manySide])), j.clause, j.dropsName, j.sides[oneSide], int(rows[oneSide]))
}

func newJoinOperator(operation vector.Operation, clause *parser.VectorMatching) *joinOperator {
	return &joinOperator{
		matching: newMatching(clause), operation: operation, output: joinedRows{clause: clause, dropsName: operation.DropsName()},
		irregularOutputs: map[int32][]int32{}, buffer: make([]labels.Label, 0, labelBufferLength),
	}
}

func (o *joinOperator) bindRow(input int, row int32, set []labels.Label) error {
	if input == oneSide {
		return o.matching.bindRow(input, row, set)
	}
	metadata := schema.Metadata{Name: labelset.GetLabel(set, model.MetricNameLabel), Type: model.MetricType(labelset.GetLabel(set, model.MetricTypeLabel)), Unit: labelset.GetLabel(set, model.MetricUnitLabel)}
	if len(o.pairs) == 0 {
		o.metadata = metadata
	}
	losesLabels := metadata != o.metadata || slices.ContainsFunc(set, func(label labels.Label) bool { return slices.Contains(o.output.clause.Include, label.Name) })
	o.pairs = padTo(o.pairs, int(row)+1, pair{noRow, noRow})
	for ; len(o.outputPages)*pageLength < len(o.pairs); o.outputPageCount++ {
		o.outputPages = append(o.outputPages, o.outputPageCount)
	}
	err := o.matching.bindRow(input, row, set)
	if losesLabels || o.output.clause.Card == parser.CardOneToOne && o.sides[manySide].nextRows[row] != noRow {
		o.indexGroup(o.findGroup(manySide, row))
	}
	return err
}

// indexGroup adds the outputs of a group, which are distinct so far, to outputIndex.
func (o *joinOperator) indexGroup(group int32) {
	if o.indexedGroups.hasRow(group) {
		return
	}
	o.indexedGroups.addRow(group)
	for row := range o.sides[manySide].iterateGroup(group) {
		if matched := o.pairs[row]; matched.oneRow != noRow {
			o.insertOutputLabels(row, matched.oneRow)
			o.outputRows = append(o.outputRows, matched.outputRow)
		}
	}
}

func (o *joinOperator) insertOutputLabels(manyRow, oneRow int32) (number int32) {
	o.buffer = o.output.readPairLabels(o.buffer, [2]int32{manyRow, oneRow})
	return o.outputIndex.insertLabels(o.buffer)
}

func (o *joinOperator) addOutput(row, manyRow, oneRow int32) {
	o.output.inputRows = padTo(o.output.inputRows, int(row)+1, [2]int32{noRow, noRow})
	o.output.inputRows[row] = [2]int32{manyRow, oneRow}
}

func (o *joinOperator) setInputRows(inputs []vector.Rows) { o.output.sides = [2]vector.Rows(inputs) }

func (o *joinOperator) getRows() vector.Rows { return new(o.output) }

func (o *joinOperator) updateStep(step *stepState, inputs []*column) error {
	previous := step.inputs
	if previous == nil {
		previous = []*column{emptyColumn, emptyColumn}
	}
	if err := o.checkCardinality(previous, inputs); err != nil {
		return err
	}
	output, changedPages := newColumnWriter(step.output), o.findChangedPages(previous, inputs)
	if len(changedPages) > 0 {
		output.reservePages(int(o.outputPageCount))
	}
	var irregularGroups rowMask
	for index := range changedPages.iterateRows {
		o.joinPage(int(index), inputs, output)
		for offset := range iterateBits(o.irregularRows.getWord(int(index))) {
			irregularGroups.addRow(o.findGroup(manySide, getRow(int(index), offset)))
		}
	}
	for group := range irregularGroups.iterateRows {
		if err := o.joinIrregularGroup(group, inputs, output); err != nil {
			return err
		}
	}
	step.output = output.finishColumn(step.output)
	return nil
}

// checkCardinality looks for duplicates in the groups that have gained a point.
func (o *joinOperator) checkCardinality(previous, inputs []*column) error {
	isOneToOne := o.output.clause.Card == parser.CardOneToOne
	for side, input := range inputs {
		if input == previous[side] || side == manySide && !isOneToOne {
			continue
		}
		for index, current := range input.pages {
			for offset := range iterateBits(current.mask &^ previous[side].getPage(index).mask) {
				group := o.findGroup(side, getRow(index, offset))
				if count := len(o.listSideMembers(oneSide, group, inputs)); count > 1 || count == 1 && isOneToOne && len(o.listSideMembers(manySide, group, inputs)) > 1 {
					return errUnsupported
				}
			}
		}
	}
	return nil
}

// findChangedPages returns the indexes of the pages of "many" rows whose results may differ.
func (o *joinOperator) findChangedPages(previous, inputs []*column) (indexes rowMask) {
	isSparse := hasFewChanges(previous[oneSide], inputs[oneSide], len(inputs[oneSide].pages))
	for index := range o.outputPages {
		if !isSparse || previous[manySide].getPage(index) != inputs[manySide].getPage(index) {
			indexes.addRow(int32(index))
		}
	}
	if indexes.countRows() < len(o.outputPages) {
		visitChanges(previous[oneSide], inputs[oneSide], func(oneRow int32) {
			for row := range o.sides[manySide].iterateGroup(o.findGroup(oneSide, oneRow)) {
				indexes.addRow(row / pageLength)
			}
		})
	}
	return indexes
}

// joinPage replaces the output page of one page of "many" rows. It omits irregular rows.
func (o *joinOperator) joinPage(index int, inputs []*column, output *columnWriter) {
	var buffer [pageLength]float64
	many := inputs[manySide].getPage(index)
	points := buffer[:bits.Len64(many.mask)]
	matrix.FillAbsent(points)
	for offset := range iterateBits(many.mask &^ o.irregularRows.getWord(index)) {
		row := getRow(index, offset)
		points[offset] = inputs[oneSide].getPoint(o.pairs[row].oneRow)
		if !isPresent(points[offset]) {
			points[offset] = o.findRegularMatch(row, inputs)
		}
	}
	left, right := vector.OrderSides(o.output.clause, many.getValues(), points)
	o.operation.ApplyPairs(points, left, right)
	outputIndex := int(o.outputPages[index])
	output.setPoints(outputIndex, points, [2]page{many, output.getPage(outputIndex)})
}

// findRegularMatch binds a "many" row to its match. It returns the point of that, or
// matrix.Absent if there is none or the row has become irregular.
func (o *joinOperator) findRegularMatch(row int32, inputs []*column) float64 {
	one := o.listSideMembers(oneSide, o.findGroup(manySide, row), inputs)
	if len(one) > 0 {
		o.bindPair(row, one[0].row)
	}
	if len(one) == 0 || o.irregularRows.hasRow(row) {
		return matrix.Absent
	}
	return one[0].point
}

func (o *joinOperator) joinIrregularGroup(group int32, inputs []*column, output *columnWriter) error {
	for _, row := range o.irregularOutputs[group] {
		output.setPoint(row, matrix.Absent)
	}
	many, one := o.listMembers(group, inputs)
	if len(one) == 0 {
		return nil
	}
	// Equal output labels are an error even if a comparison removes their points.
	for _, member := range many {
		o.bindPair(member.row, one[0].row)
		if isPresent(output.getPoint(o.pairs[member.row].outputRow)) {
			return errUnsupported
		}
		output.setPoint(o.pairs[member.row].outputRow, member.point)
	}
	for _, member := range many {
		output.setPoint(o.pairs[member.row].outputRow, o.operation.ApplyPair(vector.OrderSides(o.output.clause, member.point, one[0].point)))
	}
	return nil
}

// bindPair sets the element of pairs for manyRow.
func (o *joinOperator) bindPair(manyRow, oneRow int32) {
	if o.pairs[manyRow].oneRow == oneRow {
		return
	}
	index, offset := locateRow(manyRow)
	group, alignedRow := o.findGroup(manySide, manyRow), getRow(int(o.outputPages[index]), offset)
	isFirstMatch := o.pairs[manyRow].oneRow == noRow
	if isFirstMatch && !o.indexedGroups.hasRow(group) {
		o.addOutput(alignedRow, manyRow, oneRow)
		o.pairs[manyRow] = pair{oneRow, alignedRow}
		return
	}
	o.indexGroup(group)
	number := o.insertOutputLabels(manyRow, oneRow)
	isNew := int(number) == len(o.outputRows)
	if isNew {
		row := alignedRow
		if !isFirstMatch {
			row = o.allocateOverflowRow()
		}
		o.outputRows = append(o.outputRows, row)
		o.addOutput(row, manyRow, oneRow)
	}
	row := o.outputRows[number]
	if row != alignedRow || o.irregularGroups.hasRow(group) {
		o.markIrregular(group)
		o.irregularRows.addRow(manyRow)
		if isNew {
			o.irregularOutputs[group] = append(o.irregularOutputs[group], row)
		}
	}
	o.pairs[manyRow] = pair{oneRow, row}
}

func (o *joinOperator) allocateOverflowRow() int32 {
	if o.nextOverflowRow%pageLength == 0 {
		o.nextOverflowRow = o.outputPageCount * pageLength
		o.outputPageCount++
	}
	o.nextOverflowRow++
	return o.nextOverflowRow - 1
}

func (o *joinOperator) markIrregular(group int32) {
	if o.irregularGroups.hasRow(group) {
		return
	}
	o.irregularGroups.addRow(group)
	for row := range o.sides[manySide].iterateGroup(group) {
		if outputRow := o.pairs[row].outputRow; outputRow != noRow {
			o.irregularRows.addRow(row)
			o.irregularOutputs[group] = append(o.irregularOutputs[group], outputRow)
		}
	}
}

func (o *joinOperator) measureBytes() int64 {
	const irregularGroupBytes = 64
	return o.matching.measureBytes() + o.outputIndex.MeasureBytes() +
		int64(8*(cap(o.pairs)+cap(o.output.inputRows))+4*cap(o.outputRows)+irregularGroupBytes*len(o.irregularOutputs))
}
