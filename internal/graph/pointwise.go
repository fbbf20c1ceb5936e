package graph

import (
	"math"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// unboundOperator is the binding of an operator whose rows are those of its first input.
type unboundOperator struct{ rows vector.Rows }

func (o *unboundOperator) setInputRows(inputs []vector.Rows) { o.rows = inputs[0] }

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
		scalars[i] = inputs[i+1].pages[0].getValues()
		hasSameScalars = hasSameScalars && isSamePoint(scalars[i][0], step.inputs[i+1].getPoint(0))
	}
	previous, output := emptyColumn, newColumnWriter(emptyColumn)
	if hasSameScalars {
		previous, output = step.inputs[0], newColumnWriter(step.output)
	}
	arena := arenas.Get().(*vector.Arena)
	defer arenas.Put(arena)
	for index := range max(len(previous.pages), len(inputs[0].pages)) {
		current := inputs[0].getPage(index)
		if current == previous.getPage(index) {
			continue
		}
		arena.Reset()
		points := vector.Points{Values: current.readPoints((*[pageLength]float64)(arena.Allocate(pageLength))), StepCount: 1}
		output.setPoints(index, o.apply(points, scalars, arena).Values, [2]page{step.output.getPage(index), current})
	}
	step.output = output.finishColumn(step.output)
	return nil
}

// scalarOperator is a scalar that depends on the time, or on a whole input.
type scalarOperator func(time int64, inputs []*column) float64

var scalarRows vector.Rows = vector.StoredRows{labels.EmptyLabels()}

func (scalarOperator) setInputRows([]vector.Rows) {}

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
	for _, current := range inputs[0].pages {
		for offset := range iterateBits(current.mask) {
			result, count = current.getPoint(offset), count+1
			if count > 1 {
				return math.NaN()
			}
		}
	}
	return result
}

// relabelOperator transforms labels. Rows that become equal are merged into the first of
// them, and must not have a point at the same step.
type relabelOperator struct {
	grouping
	boundCount int
}

// transformedRows has the row numbers of its input.
type transformedRows struct {
	vector.Rows
	transform vector.Transform
}

func (t transformedRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return t.transform(t.Rows.ReadLabels(buffer, row))
}

func (o *relabelOperator) getRows() vector.Rows {
	return transformedRows{o.output.input, o.output.transform}
}

func (o *relabelOperator) bindRow(input int, row int32, set []labels.Label) error {
	o.boundCount++
	return o.grouping.bindRow(input, row, set)
}

func (o *relabelOperator) updateStep(step *stepState, inputs []*column) error {
	if isIdentity := o.getGroupCount() == o.boundCount; isIdentity {
		step.output = inputs[0]
		return nil
	}
	return updateGroups(o, step, inputs)
}

func (o *relabelOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	members := o.listGroupMembers(group, update)
	switch row := o.output.inputRows[group]; len(members) {
	case 0:
		update.output.setPoint(row, matrix.Absent)
	case 1:
		update.output.setPoint(row, members[0].point)
	default:
		return nil, errUnsupported
	}
	return nil, nil
}
