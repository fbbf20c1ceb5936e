package query

import (
	"errors"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/matrix"
)

// A range whose inputs do not fit in memory is evaluated in slices of time. Each refusal
// divides their length by sliceDivisor, while that leaves minSliceLength steps or they span minDividedSpan milliseconds.
const (
	sliceDivisor   = 4
	minSliceLength = 8
	minDividedSpan = 3600_000
)

func isMemoryError(err error) bool {
	return errors.Is(err, ErrMemoryLimit) || errors.Is(err, budget.ErrExhausted)
}

// evaluateSlices returns the value of a scalar or vector root.
func (v *evaluation) evaluateSlices(root *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	var parts []*matrix.Matrix
	for from, length := 0, steps.Count; from < steps.Count; {
		slice := steps.Slice(from, min(from+length, steps.Count))
		part, err := evaluateRoot(v, root, slice, v.evaluate)
		switch {
		case isMemoryError(err) && (length >= sliceDivisor*minSliceLength || int64(length-1)*steps.Interval >= minDividedSpan):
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

// evaluateRoot reads the summaries of root, and calls evaluate. If a maintained answer
// cannot be refreshed, it does both again with all steps.
func evaluateRoot[T any](v *evaluation, root *compiler.Node, steps matrix.Steps, evaluate func(*compiler.Node, matrix.Steps) (T, error)) (T, error) {
	for {
		result, err := runIsolated(v, func() (empty T, _ error) {
			if err := v.listReads(root, steps); err != nil {
				return empty, err
			}
			if err := v.readSummaries(); err != nil {
				return empty, err
			}
			return evaluate(root, steps)
		})
		if !errors.Is(err, graph.ErrNeedsAllSteps) {
			return result, err
		}
		v.request.readsAllSteps = true
	}
}

// runIsolated calls evaluate, and then releases its reads and their memory. After an
// error it leaves no annotation, because some annotations count their occurrences.
func runIsolated[T any](v *evaluation, evaluate func() (T, error)) (_ T, err error) {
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
