package graph

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/operator/vector"
)

// matching is the binding of a vector-vector operator: its groups are the match groups.
type matching struct {
	signature vector.Transform
	index     vector.LabelIndex
	rows      [2]vector.Rows
	sides     [2]membership
	// members holds the rows of the current group that have a point.
	members [2][]member
}

func newMatching(clause *parser.VectorMatching) matching {
	return matching{signature: vector.NewGrouping(clause.MatchingLabels, !clause.On)}
}

func (m *matching) bindInputs(inputs []vector.Rows) error {
	for side, rows := range inputs {
		m.rows[side] = rows
		m.sides[side].bindRows(rows, m.signature, &m.index)
	}
	return nil
}

func (m *matching) getGroupCount() int { return m.index.GetCount() }

func (m *matching) findGroup(input int, row int32) int32 { return m.sides[input].groups[row] }

func (m *matching) listMembers(group int32, inputs []*column) (first, second []member) {
	m.members[0] = m.sides[0].listMembers(m.members[0], group, inputs[0])
	m.members[1] = m.sides[1].listMembers(m.members[1], group, inputs[1])
	return m.members[0], m.members[1]
}

func (m *matching) measureBytes() int64 {
	return m.index.MeasureBytes() + m.sides[0].measureBytes() + m.sides[1].measureBytes() + 16*int64(cap(m.members[0])+cap(m.members[1]))
}

// joinOperator is an arithmetic or comparison operator between vectors. Its first input
// is the "many" side. It must not match on a label that the operation drops, so that each
// output row belongs to one group.
//
// An output row is created when its pair first has a point: under churn, most rows of
// one match group never exist at the same time.
type joinOperator struct {
	matching
	operation vector.Operation
	output    joinedRows

	// pairs holds the last match of each "many" row.
	pairs       []pair
	outputIndex vector.LabelIndex
	outputs     membership
	// lastVisits holds, per output row, the visitCount of the last evaluateGroup that set it.
	lastVisits []uint32
	visitCount uint32

	hasher vector.Hasher
	buffer []labels.Label
}

type pair struct{ oneRow, outputRow int32 }

// joinedRows computes the labels of each output row from its first pair of input rows.
type joinedRows struct {
	clause    *parser.VectorMatching
	dropsName bool
	sides     [2]vector.Rows
	inputRows [][2]int32
}

func (j joinedRows) RowCount() int { return len(j.inputRows) }

func (j joinedRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return j.readPairLabels(buffer, j.inputRows[row])
}

func (j joinedRows) readPairLabels(buffer []labels.Label, rows [2]int32) []labels.Label {
	return vector.JoinLabels(j.sides[0].ReadLabels(buffer, int(rows[0])), j.clause, j.dropsName, j.sides[1], int(rows[1]))
}

func newJoinOperator(operation vector.Operation, clause *parser.VectorMatching) *joinOperator {
	return &joinOperator{
		matching: newMatching(clause), operation: operation, output: joinedRows{clause: clause, dropsName: operation.DropsName()},
		buffer: make([]labels.Label, 0, labelBufferLength),
	}
}

func (o *joinOperator) bindInputs(inputs []vector.Rows) error {
	o.output.sides = [2]vector.Rows(inputs)
	o.pairs = append(o.pairs, slices.Repeat([]pair{{noRow, noRow}}, inputs[0].RowCount()-len(o.pairs))...)
	return o.matching.bindInputs(inputs)
}

func (o *joinOperator) getRows() vector.Rows { return o.output }

func (o *joinOperator) updateStep(step *stepState, inputs []*column) error {
	return updateGroups(o, step, inputs)
}

func (o *joinOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	many, one := o.listMembers(group, update.inputs)
	o.outputs.clearGroup(group, update.output)
	switch {
	case len(one) == 0:
		return nil, nil
	case len(one) > 1 || len(many) > 1 && o.output.clause.Card == parser.CardOneToOne:
		return nil, errUnsupported
	}
	o.visitCount++
	if o.visitCount == 0 {
		clear(o.lastVisits)
		o.visitCount++
	}
	for _, member := range many {
		row := o.setPair(member, one[0], update.output)
		if o.lastVisits[row] == o.visitCount {
			return nil, errUnsupported
		}
		o.lastVisits[row] = o.visitCount
	}
	if len(many) < largeGroupSize {
		return nil, nil
	}
	return &joinState{o, one[0]}, nil
}

// evaluateRows checks for duplicates only in the groups that have gained or lost a point
// since the last evaluation.
func (o *joinOperator) evaluateRows(update *stepUpdate) (isDone bool, err error) {
	previous := update.step.inputs
	if previous == nil {
		previous = []*column{emptyColumn, emptyColumn}
	}
	changedGroups := findPresentRows(nil, o.getGroupCount())
	for side, input := range update.inputs {
		visitPresenceChanges(previous[side], input, func(row int32) { changedGroups.addRow(o.findGroup(side, row)) })
	}
	for index, page := range update.inputs[0].pages {
		o.joinPage(int32(index*pageLength), page, update)
	}
	for _, group := range changedGroups.listRows() {
		if _, err := o.evaluateGroup(group, update); err != nil {
			return true, err
		}
	}
	return true, nil
}

// joinPage applies the operation to the "many" rows of one page, from firstRow on.
func (o *joinOperator) joinPage(firstRow int32, page []float64, update *stepUpdate) {
	var manyPoints, onePoints, results [pageLength]float64
	var outputRows [pageLength]int32
	count := 0
	for offset, point := range page {
		if !isPresent(point) {
			continue
		}
		row := firstRow + int32(offset)
		onePoint := update.inputs[1].getPoint(o.pairs[row].oneRow)
		if !isPresent(onePoint) {
			o.members[1] = o.sides[1].listMembers(o.members[1], o.findGroup(0, row), update.inputs[1])
			if len(o.members[1]) == 0 {
				continue
			}
			onePoint = o.members[1][0].point
			o.bindPair([2]int32{row, o.members[1][0].row})
		}
		manyPoints[count], onePoints[count], outputRows[count] = point, onePoint, o.pairs[row].outputRow
		count++
	}
	left, right := vector.OrderSides(o.output.clause, manyPoints[:count], onePoints[:count])
	o.operation.ApplyPairs(results[:count], left, right)
	for i, row := range outputRows[:count] {
		update.output.setPoint(row, results[i])
	}
}

// setPair applies the operation to a pair, and returns its output row.
func (o *joinOperator) setPair(many, one member, output *columnWriter) int32 {
	matched := &o.pairs[many.row]
	if matched.oneRow != one.row {
		o.bindPair([2]int32{many.row, one.row})
	}
	left, right := vector.OrderSides(o.output.clause, many.point, one.point)
	output.setPoint(matched.outputRow, o.operation.ApplyPair(left, right))
	return matched.outputRow
}

func (o *joinOperator) bindPair(rows [2]int32) {
	o.buffer = o.output.readPairLabels(o.buffer, rows)
	row := o.outputIndex.Insert(o.hasher.Hash(o.buffer))
	if int(row) == len(o.lastVisits) {
		o.output.inputRows, o.lastVisits = append(o.output.inputRows, rows), append(o.lastVisits, 0)
		o.outputs.appendRow(o.findGroup(0, rows[0]))
	}
	o.pairs[rows[0]] = pair{rows[1], row}
}

func (o *joinOperator) measureBytes() int64 {
	return o.matching.measureBytes() + o.outputIndex.MeasureBytes() + o.outputs.measureBytes() + 8*int64(cap(o.pairs)) + 12*int64(cap(o.lastVisits))
}

// joinState follows new values of "many" rows that were matched before.
type joinState struct {
	operator *joinOperator
	one      member
}

func (s *joinState) applyChanges(changes []change, update *stepUpdate) bool {
	for _, change := range changes {
		if change.input != 0 || !isPresent(change.oldPoint) || !isPresent(change.newPoint) {
			return false
		}
		s.operator.setPair(member{change.row, change.newPoint}, s.one, update.output)
	}
	return true
}
