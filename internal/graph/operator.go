package graph

import (
	"errors"
	"maps"
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
	"panedb/internal/work"
)

// errUnsupported reports data that only the ordinary evaluator handles: histograms,
// and whatever PromQL may treat as an error or a warning.
var errUnsupported = errors.New("the data needs the ordinary evaluator")

// operator is one PromQL operator with its label work. Its node's mutex guards it.
type operator interface {
	// bindInputs extends the mappings by the rows that were appended since the last call.
	bindInputs(inputs []vector.Rows) error
	// updateStep sets step.output to the result for inputs. Unless step.inputs is nil,
	// step.output is the result for those, possibly at another time.
	updateStep(step *stepState, inputs []*column) error
	// getRows returns an immutable view of all output rows so far.
	getRows() vector.Rows
	measureBytes() int64
}

// stepState is the last evaluation of an operator at one time.
type stepState struct {
	time   int64
	inputs []*column
	output *column
	// groupStates has the large groups that have been evaluated at this time.
	groupStates map[int32]groupState
	repairs     map[int32]vector.BucketRepair
	// isCopied reports that inputs and output are still those of another time.
	isCopied bool
	// With isKept, the step stays through the watermark expiry.
	isKept bool
	expiry int64
	bytes  int64
}

// stepOverheadBytes approximates a stepState or a sourceStep, with its map entry.
const stepOverheadBytes = 160

// operatorState is an operator, bound to one numbering of each input, and its recent steps.
type operatorState struct {
	operator        operator
	numbering       uint64
	inputRows       []vector.Rows
	inputNumberings []uint64
	steps           map[int64]*stepState
	// latest is the base of the next new step.
	latest *stepState
}

func newOperatorState(operator operator, inputs []table) *operatorState {
	state := &operatorState{operator: operator, numbering: lastNumbering.Add(1), steps: map[int64]*stepState{}, latest: &stepState{output: emptyColumn}}
	for _, input := range inputs {
		state.inputRows, state.inputNumberings = append(state.inputRows, vector.StoredRows(nil)), append(state.inputNumberings, input.numbering)
	}
	return state
}

func (s *operatorState) isBoundTo(inputs []table) bool {
	return slices.EqualFunc(s.inputNumberings, inputs, func(numbering uint64, input table) bool { return numbering == input.numbering })
}

func (s *operatorState) bindInputs(inputs []table, counts *work.Counts) error {
	for i, input := range inputs {
		// A concurrent refresh may have bound a longer view of the same rows.
		if addedCount := input.rows.RowCount() - s.inputRows[i].RowCount(); addedCount >= 0 {
			s.inputRows[i] = input.rows
			counts[work.SeriesBound] += int64(addedCount)
		}
	}
	return s.operator.bindInputs(s.inputRows)
}

// updateSteps returns the state of each step, given its input columns.
func (s *operatorState) updateSteps(request stepRequest, getInputs func(index int) []*column, counts *work.Counts) ([]*stepState, error) {
	steps := make([]*stepState, request.Count)
	for index := range steps {
		time, inputs := request.Time(index), getInputs(index)
		step := s.steps[time]
		if step == nil {
			step = &stepState{time: time, inputs: s.latest.inputs, output: s.latest.output, repairs: maps.Clone(s.latest.repairs), isCopied: true}
			s.latest = step
		}
		if expiry, isKept := request.getExpiry(time); isKept {
			s.steps[time], step.expiry, step.isKept = step, max(step.expiry, expiry), true
		}
		if step.isCopied || !slices.Equal(step.inputs, inputs) {
			if err := s.updateStep(step, inputs, counts); err != nil {
				return nil, err
			}
		}
		steps[index] = step
	}
	return steps, nil
}

func (s *operatorState) updateStep(step *stepState, inputs []*column, counts *work.Counts) error {
	const groupStateBytes = 256
	previous := step.output
	if err := s.operator.updateStep(step, inputs); err != nil {
		return err
	}
	for i, input := range inputs {
		if i >= len(step.inputs) || step.inputs[i] != input {
			counts[work.CellsMerged] += cellsPerPoint * input.ownBytes / 8
		}
	}
	bytes := 8*int64(len(inputs)) + groupStateBytes*int64(len(step.groupStates))
	if step.output != previous && !slices.Contains(inputs, step.output) {
		bytes += step.output.measureBytes()
	}
	step.inputs, step.isCopied, step.bytes = slices.Clone(inputs), false, max(step.bytes, bytes)
	return nil
}

func (s *operatorState) measureBytes() int64 {
	// The oldest step owns the pages that it shared with earlier ones.
	bytes := s.operator.measureBytes() + 8*int64(s.operator.getRows().RowCount())
	for _, step := range s.steps {
		bytes += stepOverheadBytes + step.bytes
	}
	return bytes
}

// stepRequest asks a node for its columns at some steps.
type stepRequest struct {
	matrix.Steps
	watermark int64
	// retention is how far behind the watermark the next refresh will ask for steps.
	retention int64
	isFirst   bool
}

// New panels come together, and those over recorded names need the steps that are not stored
// yet. So a first evaluation leaves its steps up to sharedStepAge for sharedStepTime.
const (
	sharedStepAge  = 16 * 60_000
	sharedStepTime = 60_000
)

// getExpiry returns the last watermark at which a step is useful, and whether to keep
// it. Steps that are not multiples of their interval are unlikely to repeat.
func (r stepRequest) getExpiry(time int64) (expiry int64, isKept bool) {
	expiry = time + r.retention
	if r.isFirst && time >= r.watermark-sharedStepAge {
		expiry = max(expiry, r.watermark+sharedStepTime)
	}
	return expiry, expiry >= r.watermark && time%r.Interval == 0
}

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
}

// updateGroups is updateStep for a groupOperator.
func updateGroups(operator groupOperator, step *stepState, inputs []*column) error {
	update := &stepUpdate{step: step, inputs: inputs}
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
	const maxChangesPerPage = pageLength / 16
	if before == nil {
		return nil, false
	}
	for input := range after {
		limit := len(changes) + maxChangesPerPage*max(len(after[input].pages), operator.getGroupCount()/pageLength)
		isSparse = visitChanges(before[input], after[input], func(row int32, oldPoint, newPoint float64) bool {
			changes = append(changes, change{operator.findGroup(input, row), row, input, oldPoint, newPoint})
			return len(changes) <= limit
		})
		if !isSparse {
			return nil, false
		}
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
