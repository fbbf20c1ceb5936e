package graph

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
)

// windowOperator is a range-vector function over a subquery. The inputs of a step are
// the subquery's columns in its window. Its rows still have their metric names.
type windowOperator struct {
	unboundOperator
	spec     window.Spec
	subquery compiler.Subquery

	kernel     window.Kernel
	series     window.Series
	timestamps []int64
	values     []float64
	result     [1]float64
}

func (o *windowOperator) updateStep(step *stepState, inputs []*column) error {
	if len(inputs) == 1 && o.spec.Function.KeepsName() { // The first or last of one point.
		step.output = inputs[0]
		return nil
	}
	steps := matrix.Steps{Start: step.time, Interval: 1, Count: 1}
	inputSteps := o.subquery.GetInputSteps(steps)
	o.kernel.Reset(o.spec, steps)
	o.timestamps, o.values = sliceutil.Resize(o.timestamps, len(inputs)), sliceutil.Resize(o.values, len(inputs))
	for i := range inputs {
		o.timestamps[i] = inputSteps.Time(i)
	}
	base, rows := o.findChangedRows(step, inputs)
	output := newColumnWriter(base)
	for row := range rows.iterateRows {
		for i, input := range inputs {
			o.values[i] = input.getPoint(row)
		}
		const timestampToken = 1
		o.series.Reset(o.timestamps, o.values, timestampToken, true)
		o.kernel.Evaluate(&o.series, o.result[:])
		output.setPoint(row, o.result[0])
	}
	step.output = output.finishColumn(step.output)
	return nil
}

// findChangedRows returns a column, and the rows in which the result may differ from it.
func (o *windowOperator) findChangedRows(step *stepState, inputs []*column) (*column, rowMask) {
	// The functions from Changes on ignore timestamps, so equal windows give equal results.
	isSameWindow := o.spec.Function >= window.Changes && slices.Equal(step.inputs, inputs)
	if step.isCopied && !isSameWindow {
		return emptyColumn, findPresentRows(inputs)
	}
	var rows rowMask
	for i, input := range inputs {
		visitChanges(step.inputs[i], input, rows.addRow)
	}
	return step.output, rows
}

// counterCheckOperator passes its input on, unless a rate of it would have an annotation.
type counterCheckOperator struct{ unboundOperator }

func (*counterCheckOperator) bindRow(_ int, _ int32, set []labels.Label) error {
	if !compiler.MayBeCounter(labelset.GetLabel(set, model.MetricNameLabel)) {
		return errUnsupported
	}
	return nil
}

func (*counterCheckOperator) updateStep(step *stepState, inputs []*column) error {
	step.output = inputs[0]
	return nil
}
