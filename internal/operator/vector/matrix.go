package vector

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/matrix"
)

// The functions of this file are the final operators. Their results may have
// rows with no point, and may share arrays with their inputs.

// StoredRows is Rows whose labels are in memory.
type StoredRows []labels.Labels

// RowCount implements Rows.
func (r StoredRows) RowCount() int { return len(r) }

// ReadLabels implements Rows.
func (r StoredRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	buffer = buffer[:0]
	r[row].Range(func(label labels.Label) { buffer = append(buffer, label) })
	return buffer
}

func getPoints(m *matrix.Matrix) Points { return Points{m.Values, m.Steps.Count} }

func collectLabels(rowCount int, read func(buffer []labels.Label, row int) []labels.Label) []labels.Labels {
	result := make([]labels.Labels, rowCount)
	var set []labels.Label
	for row := range result {
		set = read(set, row)
		result[row] = labels.New(set...)
	}
	return result
}

// bindLabeledMapping is BindMapping, and also returns the labels of the output rows. It calls transform once per row.
func bindLabeledMapping(rows StoredRows, transform Transform) (Mapping, []labels.Labels) {
	var hasher Hasher
	var set []labels.Label
	var outputs []labels.Labels
	var builder labels.ScratchBuilder
	targets, index := make([]int32, len(rows)), newLabelIndex(len(rows))
	for row := range targets {
		set = transform(rows.ReadLabels(set, row))
		if targets[row] = index.Insert(hasher.Hash(set)); int(targets[row]) < len(outputs) {
			continue
		}
		builder.Reset()
		for _, label := range set {
			builder.Add(label.Name, label.Value)
		}
		outputs = append(outputs, builder.Labels())
	}
	return newMapping(targets, len(outputs)), outputs
}

// relabelMatrix returns points under the transformed labels of input.
func relabelMatrix(input *matrix.Matrix, points Points, transform Transform) (*matrix.Matrix, error) {
	mapping, rows := bindLabeledMapping(StoredRows(input.Labels), transform)
	merged, err := mapping.Merge(points, nil)
	if err != nil {
		return nil, err
	}
	return &matrix.Matrix{Steps: input.Steps, Labels: rows, Values: merged.Values}, nil
}

// Binary applies an arithmetic, comparison or set operator to two vectors.
func Binary(op parser.ItemType, matching *parser.VectorMatching, returnBool bool, left, right *matrix.Matrix) (*matrix.Matrix, error) {
	operation, leftRows, rightRows := Operation{op, returnBool}, StoredRows(left.Labels), StoredRows(right.Labels)
	binding, err := BindBinary(operation, matching, leftRows, rightRows)
	if err != nil {
		return nil, err
	}
	points, err := binding.Apply(operation, Operand{Rows: leftRows, Points: getPoints(left)}, Operand{Rows: rightRows, Points: getPoints(right)}, nil)
	if err != nil {
		return nil, err
	}
	rows := collectLabels(binding.RowCount(), func(buffer []labels.Label, row int) []labels.Label {
		return binding.ReadLabels(buffer, row, leftRows, rightRows)
	})
	return &matrix.Matrix{Steps: left.Steps, Labels: rows, Values: points.Values}, nil
}

// BinaryScalar applies an arithmetic or comparison operator to a vector and a
// scalar, which has one value per step.
func BinaryScalar(op parser.ItemType, returnBool bool, input *matrix.Matrix, scalar []float64, scalarOnLeft bool) (*matrix.Matrix, error) {
	operation := Operation{op, returnBool}
	points := operation.ApplyScalar(getPoints(input), scalar, scalarOnLeft, nil)
	if operation.DropsName() {
		return relabelMatrix(input, points, DropName)
	}
	return &matrix.Matrix{Steps: input.Steps, Labels: input.Labels, Values: points.Values}, nil
}

// Call applies a function for which IsElementwise is true; see ApplyFunction.
func Call(name string, input *matrix.Matrix, scalars ...[]float64) (*matrix.Matrix, error) {
	return relabelMatrix(input, ApplyFunction(name, getPoints(input), input.Steps, scalars, nil), DropName)
}

// Negate applies the unary minus.
func Negate(input *matrix.Matrix) (*matrix.Matrix, error) { return Call(NegateFunction, input) }

// Relabel applies a Transform, such as DropName, to every row.
func Relabel(input *matrix.Matrix, transform Transform) (*matrix.Matrix, error) {
	return relabelMatrix(input, getPoints(input), transform)
}

// Aggregate applies an aggregation for which IsAggregation is true.
func Aggregate(op parser.ItemType, grouping []string, without bool, input *matrix.Matrix) (*matrix.Matrix, error) {
	if !IsAggregation(op) {
		return nil, ErrInvalidArgument.Errorf("aggregation %q has no native operator", op)
	}
	mapping, rows := bindLabeledMapping(StoredRows(input.Labels), NewGrouping(grouping, without))
	points := mapping.Aggregate(op, getPoints(input), nil, nil)
	return &matrix.Matrix{Steps: input.Steps, Labels: rows, Values: points.Values}, nil
}
