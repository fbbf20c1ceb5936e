package query

import (
	"context"
	"errors"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/matrix"
	"panedb/internal/work"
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

// visitSlices calls visit with the steps that remain, until there are none or they cannot
// finish in time. visit returns how many of them it has finished.
func (v *evaluation) visitSlices(steps matrix.Steps, visit func(remaining matrix.Steps) (int, error)) error {
	return work.RunWithProgress(v.ctx, 1, func(ctx context.Context, progress *work.Progress) error {
		for from := 0; from < steps.Count && ctx.Err() == nil; {
			part := progress.BeginPart(1)
			count, err := visit(steps.Slice(from, steps.Count))
			if err != nil {
				return err
			}
			from += count
			part.ReportProgress(float64(count) / float64(steps.Count))
		}
		return ctx.Err()
	})
}

// divideSlice returns the length to try after err in a slice of length steps, or 0 to fail.
func divideSlice(err error, length int, interval int64) int {
	if !isMemoryError(err) || length < sliceDivisor*minSliceLength && int64(length-1)*interval < minDividedSpan {
		return 0
	}
	return (length + sliceDivisor - 1) / sliceDivisor
}

// evaluateSlices returns the value of a scalar or vector root.
func (v *evaluation) evaluateSlices(root *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	whole, err := evaluateRoot(v, root, steps, v.evaluate)
	length := divideSlice(err, steps.Count, steps.Interval)
	if length == 0 {
		return whole, err
	}
	var parts []*matrix.Matrix
	err = v.evaluateEachSlice(root, steps, length, func(part *matrix.Matrix) error {
		if getMatrixBytes(part.RowCount(), steps.Count) > v.engine.config.Limits.MaxMemoryBytes {
			return v.engine.config.Limits.newMemoryError()
		}
		parts = append(parts, part)
		return v.reserveMemory(part.MeasureBytes())
	})
	if err != nil {
		return nil, err
	}
	if err := v.checkMemory(getMatrixBytes(len(matrix.UniteRows(parts)), steps.Count)); err != nil {
		return nil, err
	}
	return matrix.Concatenate(steps, parts), nil
}

// evaluateEachSlice calls accept, in time order, with the value of root in slices of at most length steps.
func (v *evaluation) evaluateEachSlice(root *compiler.Node, steps matrix.Steps, length int, accept func(part *matrix.Matrix) error) error {
	return v.visitSlices(steps, func(remaining matrix.Steps) (int, error) {
		slice := remaining.Slice(0, min(length, remaining.Count))
		part, err := evaluateRoot(v, root, slice, v.evaluate)
		if divided := divideSlice(err, length, steps.Interval); divided > 0 {
			length = divided
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		return slice.Count, accept(part)
	})
}

// evaluateRoot reads the summaries of root, and calls evaluate. If a maintained answer
// cannot be refreshed, it does both again with all steps, and if long subqueries do not fit, with those in slices.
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
		switch {
		case errors.Is(err, graph.ErrNeedsAllSteps):
			v.request.readsAllSteps = true
		case isMemoryError(err) && v.shouldSliceSubqueries(root, steps):
			v.slicesSubqueries, v.request.readsAllSteps = true, true
		default:
			return result, err
		}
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
