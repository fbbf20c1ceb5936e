package graph

import (
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/operator/vector"
)

// semiJoinOperator is "and" or "unless". Its rows are those of its left input.
type semiJoinOperator struct {
	matching
	keepsMatched bool
	rows         vector.Rows
}

func (o *semiJoinOperator) setInputRows(inputs []vector.Rows) { o.rows = inputs[0] }

func (o *semiJoinOperator) getRows() vector.Rows { return o.rows }

func (o *semiJoinOperator) updateStep(step *stepState, inputs []*column) error {
	return updateGroups(o, step, inputs)
}

func (o *semiJoinOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	left, right := o.listMembers(group, update.inputs)
	o.sides[0].clearGroup(group, update.output)
	isKept := o.keepsMatched == (len(right) > 0)
	if isKept {
		update.output.selectMembers(update.inputs[0], left...)
	}
	if len(left) < largeGroupSize {
		return nil, nil
	}
	return semiJoinState{isKept}, nil
}

// semiJoinState follows all changes that leave the right rows of the group as they are.
type semiJoinState struct{ isKept bool }

func (s semiJoinState) applyChanges(changes []change, update *stepUpdate) bool {
	for _, change := range changes {
		if change.input == 1 && isPresent(change.oldPoint) != isPresent(change.newPoint) {
			return false
		} else if change.input == 0 && s.isKept {
			update.output.setPoint(change.row, change.newPoint)
		}
	}
	return true
}

// unionOperator is "or". Rows with equal labels are in one match group, so they never
// both reach the output.
type unionOperator struct {
	matching
	output      unitedRows
	outputIndex labelIndex
	outputs     membership
	// outputRows is indexed by side and input row.
	outputRows [2][]int32
}

// unitedRows takes the labels of each output row from one row of one side.
type unitedRows struct {
	sides   [2]vector.Rows
	origins []rowOrigin
}

type rowOrigin struct{ side, row int32 }

func (u unitedRows) RowCount() int { return len(u.origins) }

func (u unitedRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return u.sides[u.origins[row].side].ReadLabels(buffer, int(u.origins[row].row))
}

func (o *unionOperator) setInputRows(inputs []vector.Rows) { o.output.sides = [2]vector.Rows(inputs) }

func (o *unionOperator) bindRow(side int, row int32, set []labels.Label) error {
	outputRow := o.outputIndex.insertLabels(set)
	err := o.matching.bindRow(side, row, set)
	o.outputRows[side] = padTo(o.outputRows[side], int(row)+1, noRow)
	o.outputRows[side][row] = outputRow
	if int(outputRow) == len(o.output.origins) {
		o.output.origins = append(o.output.origins, rowOrigin{int32(side), row})
		o.outputs.addRow(outputRow, o.findGroup(side, row))
	}
	return err
}

func (o *unionOperator) getRows() vector.Rows { return o.output }

func (o *unionOperator) updateStep(step *stepState, inputs []*column) error {
	return updateGroups(o, step, inputs)
}

func (o *unionOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	side := 0
	if left, _ := o.listMembers(group, update.inputs); len(left) == 0 {
		side = 1
	}
	o.outputs.clearGroup(group, update.output)
	for _, member := range o.members[side] {
		update.output.setPoint(o.outputRows[side][member.row], member.point)
	}
	return nil, nil
}

func (o *unionOperator) measureBytes() int64 {
	return o.matching.measureBytes() + o.outputIndex.MeasureBytes() + o.outputs.measureBytes() +
		8*int64(cap(o.output.origins)) + 4*int64(cap(o.outputRows[0])+cap(o.outputRows[1]))
}
