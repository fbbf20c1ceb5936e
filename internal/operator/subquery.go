package operator

import (
	"context"

	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
	"panedb/internal/syncutil"
)

// A subquery is a nested pass over the same shard at its own steps. Its points never leave
// the shard, and exist only for the time in which the shard's series have samples.

// countPoints returns the points of one series in the largest intermediate result of f, and at least 1.
func (f *family) countPoints(steps matrix.Steps, lifetime local.TimeRange) int {
	count := max(steps.Count, 1)
	for _, root := range f.subqueryRoots {
		count = max(count, root.CountSteps(steps, lifetime))
	}
	return count
}

// evaluateSubqueryInput divides the steps among several nested passes if the shard has too many series for one.
func (p *pass) evaluateSubqueryInput(n *programNode, steps matrix.Steps, mustBeEmpty bool) (vector.Points, error) {
	if p.nested == nil {
		p.nested = new(pass)
	}
	p.nested.scanner.counters = p.scanner.counters
	rowCount, passStepCount := p.getBinding(n.shapeIndex).rowCount, p.unit.getPassStepCount()
	var result vector.Points
	if passStepCount < steps.Count {
		if rowCount > minShardSeries && rowCount*steps.Count > p.unit.family.passPointCount {
			return result, ErrNeedsGather.Errorf("the subquery combines %d rows at %d steps, which do not fit one pass", rowCount, steps.Count)
		}
		result = vector.Points{Values: make([]float64, rowCount*steps.Count), StepCount: steps.Count}
	}
	for from := 0; from < steps.Count && !syncutil.IsClosed(p.interrupt); from += passStepCount {
		p.nested.start(p.binder, n.nested, p.unit, p.epochReader, steps.Slice(from, min(from+passStepCount, steps.Count)))
		p.nested.temporary.Reset()
		part, err := p.nested.evaluateNode(n.inputIndexes[0], mustBeEmpty)
		if err != nil || passStepCount >= steps.Count {
			return part.Points, err
		}
		for row := range rowCount {
			copy(result.Row(row)[from:], part.Row(row))
		}
	}
	if syncutil.IsClosed(p.interrupt) {
		return result, context.Canceled
	}
	return result, nil
}

func (p *pass) applySubquery(n *programNode, mustBeEmpty bool, arena *vector.Arena) (value, error) {
	rowCount, steps := p.getBinding(n.shapeIndex).rowCount, n.GetInputSteps(p.steps, p.unit.getLifetime())
	output := value{Points: vector.Points{Values: arena.Allocate(rowCount * p.steps.Count), StepCount: p.steps.Count}}
	matrix.FillAbsent(output.Values)
	if n.IsUnrounded {
		output.residuals = &window.Residuals{Low: arena.Allocate(len(output.Values))}
		matrix.FillAbsent(output.residuals.Low)
	}
	if steps.Count == 0 { // An input without rows can still fail, or need the series of other partitions.
		return output, nil
	}
	input, err := p.evaluateSubqueryInput(n, steps, mustBeEmpty)
	if err != nil {
		return value{}, err
	}
	p.timestamps = sliceutil.Resize(p.timestamps, steps.Count)
	for step := range p.timestamps {
		p.timestamps[step] = steps.Time(step)
	}
	p.kernel.Reset(n.Window, p.steps)
	p.attachKernel(&p.kernel)
	for row := range rowCount {
		points := input.Row(row)
		p.progress.row, p.progress.rowCount = row, rowCount
		from, to := vector.FindPointRange(points)
		if from == to {
			continue
		}
		p.series.Reset(p.timestamps[from:to], points[from:to], uint64(from)<<30|uint64(to), true)
		if n.IsUnrounded {
			p.kernel.EvaluateUnrounded(&p.series, output.Row(row), output.residuals, row*p.steps.Count)
		} else {
			p.kernel.Evaluate(&p.series, output.Row(row))
		}
	}
	size := window.ScanSize{SeriesCount: rowCount, BatchCount: 1, SampleCount: len(input.Values)}
	p.work.addKernel(n.Window.Function.GetCost(), n.Window.Width, p.steps.Count, size, local.GetStepRange(steps), 1)
	return output, nil
}
