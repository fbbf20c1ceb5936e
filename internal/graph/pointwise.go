package graph

import (
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// unboundOperator is the binding of an operator whose rows are those of its first input.
type unboundOperator struct{ rows vector.Rows }

func (o *unboundOperator) bindInputs(inputs []vector.Rows) error {
	o.rows = inputs[0]
	return nil
}

func (o *unboundOperator) getRows() vector.Rows { return o.rows }

func (o *unboundOperator) measureBytes() int64 { return 0 }

// pageFunction maps the points of a page, given one value for each scalar argument.
type pageFunction func(points vector.Points, scalars [][]float64, arena *vector.Arena) vector.Points

// pointOperator maps each point of its first input. The other inputs are scalars.
type pointOperator struct {
	unboundOperator
	apply pageFunction
}

var arenas = sync.Pool{New: func() any { return new(vector.Arena) }}

func (o *pointOperator) updateStep(step *stepState, inputs []*column) error {
	scalars, hasSameScalars := make([][]float64, len(inputs)-1), step.inputs != nil
	for i := range scalars {
		scalars[i] = inputs[i+1].pages[0][:1]
		hasSameScalars = hasSameScalars && isSamePoint(scalars[i][0], step.inputs[i+1].getPoint(0))
	}
	previous, output := emptyColumn, newColumnWriter(emptyColumn)
	if hasSameScalars {
		previous, output = step.inputs[0], newColumnWriter(step.output)
	}
	arena := arenas.Get().(*vector.Arena)
	defer arenas.Put(arena)
	for index := range max(len(previous.pages), len(inputs[0].pages)) {
		page := inputs[0].getPage(index)
		if isSharedPage(page, previous.getPage(index)) {
			continue
		}
		arena.Reset()
		if points := o.apply(vector.Points{Values: page, StepCount: 1}, scalars, arena).Values; hasPoint(points) {
			output.setPage(index, slices.Clone(points))
		} else if output.getPage(index) != nil {
			output.setPage(index, nil)
		}
	}
	step.output = output.finishColumn(step.output)
	return nil
}

// scalarOperator is a scalar that depends on the time, or on a whole input.
type scalarOperator func(time int64, inputs []*column) float64

var scalarRows vector.Rows = vector.StoredRows{labels.EmptyLabels()}

func (scalarOperator) bindInputs([]vector.Rows) error { return nil }

func (scalarOperator) getRows() vector.Rows { return scalarRows }

func (scalarOperator) measureBytes() int64 { return 0 }

func (o scalarOperator) updateStep(step *stepState, inputs []*column) error {
	if value := o(step.time, inputs); !isSamePoint(value, step.output.getPoint(0)) {
		step.output = newScalarColumn(value)
	}
	return nil
}

// findOnlyPoint is scalar().
func findOnlyPoint(_ int64, inputs []*column) float64 {
	result, count := math.NaN(), 0
	visitChanges(emptyColumn, inputs[0], func(_ int32, _, point float64) bool {
		result, count = point, count+1
		return count == 1
	})
	if count > 1 {
		return math.NaN()
	}
	return result
}

// relabelOperator transforms labels. Rows that become equal are merged, and must not
// have a point at the same step.
type relabelOperator struct{ grouping }

func (o *relabelOperator) updateStep(step *stepState, inputs []*column) error {
	if isIdentity := o.getGroupCount() == len(o.groups); isIdentity {
		step.output = inputs[0]
		return nil
	}
	return updateGroups(o, step, inputs)
}

func (o *relabelOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	o.members = o.listMembers(o.members, group, update.inputs[0])
	switch len(o.members) {
	case 0:
		update.output.setPoint(group, matrix.Absent)
	case 1:
		update.output.setPoint(group, o.members[0].point)
	default:
		return nil, errUnsupported
	}
	return nil, nil
}

// filterOperator keeps the rows that pass a matcher. It has no state for the others, so
// many small filters can share one large input.
type filterOperator struct {
	matcher    *labels.Matcher
	output     mappedRows
	boundCount int
}

func (o *filterOperator) bindInputs(inputs []vector.Rows) error {
	o.output.input, o.output.transform = inputs[0], vector.KeepAll
	var set []labels.Label
	for rowCount := inputs[0].RowCount(); o.boundCount < rowCount; o.boundCount++ {
		set = inputs[0].ReadLabels(set, o.boundCount)
		if o.matcher.Matches(vector.GetLabel(set, o.matcher.Name)) {
			o.output.inputRows = append(o.output.inputRows, int32(o.boundCount))
		}
	}
	return nil
}

func (o *filterOperator) getRows() vector.Rows { return o.output }

func (o *filterOperator) measureBytes() int64 { return 4 * int64(cap(o.output.inputRows)) }

func (o *filterOperator) updateStep(step *stepState, inputs []*column) error {
	output, kept := newColumnWriter(step.output), o.output.inputRows
	if step.isCopied || len(kept) <= len(inputs[0].pages) {
		for row, inputRow := range kept {
			output.setPoint(int32(row), inputs[0].getPoint(inputRow))
		}
	} else {
		visitChanges(step.inputs[0], inputs[0], func(inputRow int32, _, point float64) bool {
			if row, isKept := slices.BinarySearch(kept, inputRow); isKept {
				output.setPoint(int32(row), point)
			}
			return true
		})
	}
	step.output = output.finishColumn(step.output)
	return nil
}
