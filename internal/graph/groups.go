package graph

import "slices"

// groupOperator is an operator whose input and output rows fall into independent groups.
type groupOperator interface {
	getGroupCount() int
	findGroup(input int, row int32) int32
	// evaluateGroup sets all output rows of a group. It returns a state only for a
	// group of at least largeGroupSize members.
	evaluateGroup(group int32, update *stepUpdate) (groupState, error)
}

// rowOperator is a groupOperator that can evaluate a whole column in the order of its
// rows, which is several times faster, but creates no groupState.
type rowOperator interface {
	// evaluateRows reports false if it has done nothing.
	evaluateRows(update *stepUpdate) (isDone bool, err error)
}

// largeGroupSize is the number of members from which a group keeps a groupState.
const largeGroupSize = 64

// groupState lets a large group follow a few changes without reading its other members.
type groupState interface {
	// applyChanges updates the output. If it returns false, the group is evaluated again.
	applyChanges(changes []change, update *stepUpdate) bool
}

// change is one input point that differs from that of the last evaluation.
type change struct {
	group, row         int32
	input              int
	oldPoint, newPoint float64
}

// stepUpdate is one call of updateStep on a groupOperator.
type stepUpdate struct {
	step   *stepState
	inputs []*column
	output *columnWriter
	buffer *memberBuffer
}

// updateGroups is updateStep for a groupOperator.
func updateGroups(operator groupOperator, step *stepState, inputs []*column) error {
	update := &stepUpdate{step: step, inputs: inputs, buffer: memberBuffers.Get().(*memberBuffer)}
	defer memberBuffers.Put(update.buffer)
	update.buffer.offsets = update.buffer.offsets[:0]
	var err error
	if changes, isSparse := listChanges(operator, step.inputs, inputs); isSparse {
		err = update.applyChanges(operator, changes)
	} else {
		err = update.evaluateAllGroups(operator)
	}
	step.output = update.output.finishColumn(step.output)
	return err
}

// listChanges returns the changes by group, unless it is cheaper to evaluate every group.
func listChanges(operator groupOperator, before, after []*column) (changes []change, isSparse bool) {
	for input, current := range after {
		if before == nil || !hasFewChanges(before[input], current, max(len(current.pages), operator.getGroupCount()/pageLength)) {
			return nil, false
		}
	}
	for input, current := range after {
		visitChanges(before[input], current, func(row int32) {
			changes = append(changes, change{operator.findGroup(input, row), row, input, before[input].getPoint(row), current.getPoint(row)})
		})
	}
	slices.SortFunc(changes, func(a, b change) int { return int(a.group - b.group) })
	return changes, true
}

func (u *stepUpdate) evaluateAllGroups(operator groupOperator) error {
	u.output, u.step.groupStates = newColumnWriter(emptyColumn), nil
	hasSmallGroups := len(u.inputs[0].pages)*pageLength < operator.getGroupCount()*largeGroupSize
	if byRows, isRowOperator := operator.(rowOperator); isRowOperator && (hasSmallGroups || !u.step.isKept) {
		isDone, err := byRows.evaluateRows(u)
		if isDone || err != nil {
			return err
		}
	}
	if grouped, hasOneInput := operator.(interface{ sortMembers(*stepUpdate) }); hasOneInput {
		grouped.sortMembers(u)
	}
	for group := range int32(operator.getGroupCount()) {
		if err := u.evaluateGroup(operator, group); err != nil {
			return err
		}
	}
	return nil
}

func (u *stepUpdate) applyChanges(operator groupOperator, changes []change) error {
	u.output = newColumnWriter(u.step.output)
	for len(changes) > 0 {
		group, count := changes[0].group, 1
		for count < len(changes) && changes[count].group == group {
			count++
		}
		state := u.step.groupStates[group]
		if state == nil || !state.applyChanges(changes[:count], u) {
			delete(u.step.groupStates, group)
			if err := u.evaluateGroup(operator, group); err != nil {
				return err
			}
		}
		changes = changes[count:]
	}
	return nil
}

func (u *stepUpdate) evaluateGroup(operator groupOperator, group int32) error {
	state, err := operator.evaluateGroup(group, u)
	if state != nil {
		if u.step.groupStates == nil {
			u.step.groupStates = map[int32]groupState{}
		}
		u.step.groupStates[group] = state
	}
	return err
}
