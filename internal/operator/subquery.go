package operator

import (
	"context"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
	"panedb/internal/syncutil"
)

// A subquery is a nested pass over the same shard at its own steps. Its points never leave
// the shard, and exist only for the time in which the shard's series have samples.

func (c *expressionCompiler) compileSubquery(tree *parser.SubqueryExpr, spec window.Spec, isUnrounded bool) (*node, error) {
	if tree.Timestamp != nil || tree.StartOrEnd != 0 || c.spec.Merge == cell.Sketch {
		return nil, newNotLocalError(tree)
	}
	subquery, firstLeaf := compiler.NewSubquery(tree), len(c.leaves)
	input, err := c.compileVector(tree.Expr, false)
	if err != nil {
		return nil, err
	}
	for _, leaf := range c.leaves[firstLeaf:] {
		leaf.ages = ageRange{leaf.ages.minAge + subquery.Offset, leaf.ages.maxAge + subquery.Offset + subquery.Range - 1}
	}
	spec.Width, spec.Offset, c.hasSubquery = subquery.Range, subquery.Offset, true
	id := newIdentity("subquery %v %d %t %x", spec, subquery.Step, isUnrounded, input.id)
	return &node{id: id, kind: subqueryNode, inputs: []*node{input}, shape: input.shape, window: spec, isUnrounded: isUnrounded, subquery: subquery}, nil
}

// getAges bounds the ages of the samples that n reads, relative to its own steps.
func (n *node) getAges() ageRange {
	var ages ageRange
	if len(n.inputs) > 0 {
		ages = emptyAges
	}
	for _, input := range n.inputs {
		ages = ages.unite(input.getAges())
	}
	return ageRange{ages.minAge + n.window.Offset, ages.maxAge + n.window.Offset + max(n.window.Width-1, 0)}
}

// getInputSteps returns the steps at which n needs its inputs, if no series has a sample outside lifetime.
func (n *node) getInputSteps(steps matrix.Steps, lifetime timeRange) matrix.Steps {
	if n.kind != subqueryNode || steps.Count == 0 {
		return steps
	}
	return n.inputs[0].getAges().selectAffected(n.subquery.GetInputSteps(steps), lifetime)
}

// countPoints returns the most steps that n or any node below it has.
func (n *node) countPoints(steps matrix.Steps, lifetime timeRange) int {
	count, inputSteps := steps.Count, n.getInputSteps(steps, lifetime)
	for _, input := range n.inputs {
		count = max(count, input.countPoints(inputSteps, lifetime))
	}
	return count
}

// countPoints returns the points of one series in the largest intermediate result of f, and at least 1.
func (f *family) countPoints(steps matrix.Steps, lifetime timeRange) int {
	count := max(steps.Count, 1)
	for _, root := range f.subqueryRoots {
		count = max(count, root.countPoints(steps, lifetime))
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
	rowCount, steps := p.getBinding(n.shapeIndex).rowCount, n.getInputSteps(p.steps, p.unit.getLifetime())
	output := value{Points: vector.Points{Values: arena.Allocate(rowCount * p.steps.Count), StepCount: p.steps.Count}}
	matrix.FillAbsent(output.Values)
	if n.isUnrounded {
		output.residuals = &window.Residuals{Low: arena.Allocate(len(output.Values))}
		matrix.FillAbsent(output.residuals.Low)
	}
	if rowCount == 0 || steps.Count == 0 {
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
	p.kernel.Reset(n.window, p.steps)
	p.attachKernel(&p.kernel)
	for row := range rowCount {
		points := input.Row(row)
		p.progress.row, p.progress.rowCount = row, rowCount
		from, to := vector.FindPointRange(points)
		if from == to {
			continue
		}
		p.series.Reset(p.timestamps[from:to], points[from:to], uint64(from)<<30|uint64(to), true)
		if n.isUnrounded {
			p.kernel.EvaluateUnrounded(&p.series, output.Row(row), output.residuals, row*p.steps.Count)
		} else {
			p.kernel.Evaluate(&p.series, output.Row(row))
		}
	}
	size := window.ScanSize{SeriesCount: rowCount, BatchCount: 1, SampleCount: len(input.Values)}
	p.work.addKernel(n.window.Function.GetCost(), n.window.Width, p.steps.Count, size, getStepRange(steps), 1)
	return output, nil
}
