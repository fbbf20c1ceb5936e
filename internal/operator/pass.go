package operator

import (
	"errors"

	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
)

// value is the result of a node in one shard.
type value struct {
	vector.Points
	// residuals is set only for an unrounded sum_over_time.
	residuals *window.Residuals
	// isShared says that the points stay unchanged for the rest of the pass.
	isShared bool
}

type nodeResult struct {
	value
	err    error
	isDone bool
}

// pass evaluates the nodes of a program over one shard, at one epoch.
type pass struct {
	*binder
	steps       matrix.Steps
	stage       *stage
	unit        *unit
	epochReader *store.Reader
	scanner     scanner
	results     []nodeResult
	// shared lasts for the pass, and temporary for one job. Reusing the memory of
	// the previous job keeps hundreds of thresholds within the L1 cache.
	shared, temporary vector.Arena
	scalars           [][]float64

	// These evaluate subqueries.
	nested     *pass
	timestamps []int64
	kernel     window.Kernel
	series     window.Series
}

func (p *pass) start(b *binder, nodes *stage, u *unit, reader *store.Reader, steps matrix.Steps) {
	p.binder, p.stage, p.unit, p.epochReader, p.steps = b, nodes, u, reader, steps
	p.shared.Reset()
	p.results = sliceutil.Resize(p.results, len(nodes.nodes))
	clear(p.results)
	p.scanner.scanSources(b, nodes, reader, steps, &p.shared)
}

// detachUnit drops the references to the call, and returns the size of the arenas.
func (p *pass) detachUnit() (arenaBytes int) {
	for ; p != nil; p = p.nested {
		p.stage, p.unit, p.epochReader = nil, nil, nil
		arenaBytes += p.shared.Bytes() + p.temporary.Bytes()
	}
	return arenaBytes
}

// evaluateJob returns the rows of a job, valid until the next job is evaluated.
func (p *pass) evaluateJob(j *job) (value, error) {
	p.temporary.Reset()
	return p.evaluateNode(j.rootIndex, j.CombinesSeries && p.unit.shard.lacksPartitionLabel())
}

func newGatherError() error {
	return ErrNeedsGather.Errorf("the expression combines series that may be in different partitions")
}

// evaluateNode fails with ErrNeedsGather if mustBeEmpty is set and a leaf has a point.
func (p *pass) evaluateNode(index int, mustBeEmpty bool) (value, error) {
	n, result := &p.stage.nodes[index], &p.results[index]
	if result.isDone && !mustBeEmpty {
		return result.value, result.err
	}
	var inputs [2]value
	var err error
	for i := 0; i < len(n.Inputs) && n.nested == nil && err == nil; i++ {
		inputs[i], err = p.evaluateNode(n.inputIndexes[i], mustBeEmpty)
	}
	if err != nil {
		return value{}, err
	}
	arena := &p.temporary
	if n.isShared {
		arena = &p.shared
	}
	p.work.addPoints(len(inputs[0].Values), nodeWeights[n.Kind])
	output, err := p.applyOperator(n, inputs[0], inputs[1], mustBeEmpty, arena)
	if err == nil && mustBeEmpty && vector.FindPoint(output.Values) < len(output.Values) {
		return value{}, newGatherError()
	}
	if n.isShared {
		output.isShared = true
		*result = nodeResult{output, err, true}
	}
	return output, err
}

func (p *pass) applyOperator(n *programNode, left, right value, mustBeEmpty bool, arena *vector.Arena) (value, error) {
	switch n.Kind {
	case local.LeafNode:
		return p.scanner.readLeaf(p.binder, p.stage, n, p.steps.Count, arena)
	case local.SubqueryNode:
		return p.applySubquery(n, mustBeEmpty, arena)
	case local.FunctionNode:
		return value{Points: vector.ApplyFunction(n.Function, left.Points, p.steps, p.evaluateScalars(n.Scalars), arena)}, nil
	case local.ScalarNode:
		return value{Points: n.Operation.ApplyScalar(left.Points, p.evaluateScalars(n.Scalars)[0], n.ScalarOnLeft, arena)}, nil
	case local.AggregateNode:
		return value{Points: p.getBinding(n.shapeIndex).mapping.Aggregate(n.Operation.Op, left.Points, left.residuals, arena)}, nil
	case local.BinaryNode:
		return p.applyBinary(n, left, right, arena)
	}
	if n.Shape.IsOneToOne() {
		return left, nil
	}
	return mergeRows(&p.getBinding(n.shapeIndex).mapping, left, arena)
}

func (p *pass) evaluateScalars(scalars []local.Scalar) [][]float64 {
	p.scalars = p.scalars[:0]
	for _, s := range scalars {
		values := p.temporary.Allocate(p.steps.Count)
		for step := range values {
			if step > 0 && s.IsConstant {
				values[step] = values[0]
			} else {
				values[step] = s.Evaluate(p.steps.Time(step))
			}
		}
		p.scalars = append(p.scalars, values)
	}
	return p.scalars
}

func (p *pass) applyBinary(n *programNode, left, right value, arena *vector.Arena) (value, error) {
	bound, inputs := p.getBinding(n.shapeIndex), p.program.shapes[n.shapeIndex].inputIndexes
	if bound.err != nil {
		return value{}, bound.err
	}
	points, err := bound.binary.Apply(n.Operation,
		vector.Operand{Rows: &p.rows[inputs[0]], Points: left.Points, IsPartial: true},
		vector.Operand{Rows: &p.rows[inputs[1]], Points: right.Points, IsPartial: true}, arena)
	if errors.Is(err, vector.ErrUndecided) {
		err = newGatherError()
	}
	return value{Points: points}, err
}

func mergeRows(mapping *vector.Mapping, input value, arena *vector.Arena) (value, error) {
	points, err := mapping.Merge(input.Points, arena)
	if err != nil || input.residuals == nil {
		return value{Points: points}, err
	}
	low, err := mapping.Merge(vector.Points{Values: input.residuals.Low, StepCount: input.StepCount}, arena)
	return value{Points: points, residuals: &window.Residuals{Low: low.Values, Terms: input.residuals.Terms}}, err
}
