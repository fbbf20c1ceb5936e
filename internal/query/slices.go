package query

import (
	"errors"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/matrix"
)

// A range whose inputs do not fit in memory is evaluated in slices of time. Each refusal
// divides their length by sliceDivisor, while that leaves minSliceLength steps.
const (
	sliceDivisor   = 4
	minSliceLength = 8
)

// evaluateSlices returns the value of a scalar or vector root.
func (v *evaluation) evaluateSlices(root *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	var parts []*matrix.Matrix
	for from, length := 0, steps.Count; from < steps.Count; {
		slice := steps.Slice(from, min(from+length, steps.Count))
		part, err := v.runIsolated(func() (*matrix.Matrix, error) { return v.evaluateSlice(root, slice) })
		switch {
		case errors.Is(err, graph.ErrNeedsAllSteps):
			v.request.readsAllSteps = true
		case (errors.Is(err, ErrMemoryLimit) || errors.Is(err, budget.ErrExhausted)) && length >= sliceDivisor*minSliceLength:
			length = (length + sliceDivisor - 1) / sliceDivisor
		case err != nil || slice == steps:
			return part, err
		case getMatrixBytes(part.RowCount(), steps.Count) > v.engine.config.Limits.MaxMemoryBytes:
			return nil, v.engine.config.Limits.newMemoryError()
		default:
			if err := v.reserveMemory(part.MeasureBytes()); err != nil {
				return nil, err
			}
			parts, from = append(parts, part), from+slice.Count
		}
	}
	if err := v.checkMemory(getMatrixBytes(len(matrix.UniteRows(parts)), steps.Count)); err != nil {
		return nil, err
	}
	return matrix.Concatenate(steps, parts), nil
}

func (v *evaluation) evaluateSlice(root *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	if err := v.listReads(root, steps); err != nil {
		return nil, err
	}
	if err := v.readSummaries(); err != nil {
		return nil, err
	}
	return v.evaluate(root, steps)
}

// runIsolated calls evaluate, and then releases its reads and their memory. After an
// error it leaves no annotation, because some annotations count their occurrences.
func (v *evaluation) runIsolated(evaluate func() (*matrix.Matrix, error)) (_ *matrix.Matrix, err error) {
	usedBefore, earlier := v.memory.GetBytes(), v.annotations
	v.annotations = nil
	defer func() {
		if err == nil {
			earlier.Merge(v.annotations)
		}
		v.annotations = earlier
		v.readSet, v.results, v.subtrees, v.fetching = readSet{}, nil, nil, nil
		v.memory.Shrink(v.memory.GetBytes() - usedBefore)
	}()
	return evaluate()
}
